package upgrade

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

// startArchive starts today's binary on a copy of an archive's cluster. Its tokens and certificates never expire.
func startArchive(t *testing.T, path string) *clustertest.Cluster {
	folder := t.TempDir()
	unpack(t, path, folder)
	return startCopy(t, folder)
}

func unpack(t *testing.T, path, folder string) {
	archive, err := zip.OpenReader(path)
	clustertest.Must(t, err)
	defer archive.Close()
	clustertest.Must(t, os.CopyFS(folder, archive))
}

func startCopy(t *testing.T, folder string) *clustertest.Cluster {
	return clustertest.Start(t, clustertest.Options{CopyOf: os.DirFS(folder), Configure: func(config *node.Config) {
		config.Disks = node.LastingDisks // so that no folder is taken for a new one
	}})
}

// filesUnder lists the files in a folder, at any depth, whose names end in a suffix.
func filesUnder(folder, suffix string) (paths []string) {
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return nil // the nodes delete files meanwhile
	})
	return paths
}

func awaitNoFiles(t *testing.T, folder, suffix string) {
	t.Helper()
	clustertest.Await(t, func() error {
		if left := filesUnder(folder, suffix); left != nil {
			return fmt.Errorf("%d files are left, such as %s", len(left), left[0])
		}
		return nil
	})
}

func TestAMigrationSurvivesTheDeathOfAllNodesAtEachStep(t *testing.T) {
	forEachRelease(t, visitsArchives, func(t *testing.T, path string) {
		cluster := startArchive(t, path)
		for _, firstSign := range []string{".parcel", ".segment", ".manifest"} {
			deadline := time.Now().Add(clustertest.Patience)
			for filesUnder(cluster.Dir, firstSign) == nil && filesUnder(cluster.Dir, ".block") != nil {
				if time.Sleep(time.Millisecond); time.Now().After(deadline) {
					t.Fatalf("no %s file appeared", firstSign)
				}
			}
			for id := 1; id <= nodes; id++ {
				cluster.Kill(id)
			}
			for id := 1; id <= nodes; id++ {
				cluster.Restart(id)
			}
		}
		awaitNoFiles(t, cluster.Dir, ".block")
		checkCluster(t, cluster)
	})
}

// The blocks are away until one node is down. Each is then sound on only one of the other two.
func TestAMigrationNeedsOnlyOneSoundCopyOfEachBlock(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	unpack(t, archiveOf(visitsArchives, "0.3.0"), folder)
	for _, path := range filesUnder(folder, ".block") {
		clustertest.Must(t, os.Rename(path, path+".away"))
	}
	cluster := startCopy(t, folder)
	cluster.Kill(3)
	for id := 1; id <= nodes; id++ {
		for i, path := range filesUnder(filepath.Join(cluster.Dir, "data", fmt.Sprint("node", id)), ".away") {
			file, err := os.ReadFile(path)
			if clustertest.Must(t, err); i%2 == id%2 {
				file[len(file)/2]++
			}
			clustertest.Must(t, errors.Join(os.WriteFile(path, file, 0o600), os.Rename(path, strings.TrimSuffix(path, ".away"))))
		}
	}
	awaitNoFiles(t, filepath.Join(cluster.Dir, "data", "node1"), ".block")
	cluster.Restart(3)
	checkCluster(t, cluster)
}

// The script beside the archive says what release 0.3.0 loaded into it.
func TestKeptDaysAndLostDaysMigrateAndReachTheVault(t *testing.T) {
	t.Parallel()
	cluster, vault := startArchive(t, "testdata/kept-days/0.3.0-with-public-test-keys.zip"), t.TempDir()
	load := func(dataset string, first, last int, rows string, flags ...string) (string, error) {
		path := filepath.Join(t.TempDir(), "rows.csv")
		text := "patient_id,visit_date,urgent\n" + strings.NewReplacer(":", ",2026-10-0", " ", ",true\n").Replace(rows+" ")
		clustertest.Must(t, os.WriteFile(path, []byte(text), 0o600))
		args := []string{"load", dataset, path, "--from", fmt.Sprint("2026-10-0", first), "--to", fmt.Sprint("2026-10-0", last)}
		output, err := cluster.Command(append(args, flags...)...).CombinedOutput()
		return string(output), err
	}
	mustLoad := func(dataset string, first, last int, rows string, flags ...string) {
		t.Helper()
		if output, err := load(dataset, first, last, rows, flags...); err != nil {
			t.Fatal(output)
		}
	}
	wantCounts := func(dataset string, counts ...int) {
		t.Helper()
		job, err := cluster.Admin.Query(t.Context(), client.JobRequest{
			SQL: "SELECT visit_date, COUNT(*) FROM " + dataset + " GROUP BY 1", From: client.Date(2026, 10, 1), To: client.Date(2026, 10, len(counts)), Rho: "1000",
		})
		clustertest.Must(t, err)
		clustertest.MustBeExact(t, job.Raw)
		for i, count := range counts {
			if fmt.Sprint(job.Rows[i][1]) != fmt.Sprint(count) {
				t.Fatalf("%s has %v, and should have %v", dataset, job.Rows, counts)
			}
		}
	}

	cluster.Run("vault", "attach", "file://"+vault, "--dir", cluster.Dir)
	clustertest.Await(t, func() error {
		if blocks := filesUnder(cluster.Dir, ".block"); len(blocks) != 2 {
			return fmt.Errorf("only the dataset with a lost day should keep its blocks: %q", blocks)
		}
		return nil
	})
	// Former patient 1 may have their own two days again, and no other. Doubted patient 3 may have none.
	mustLoad("restored", 1, 6, "1:2 1:6 2:6 3:4 3:6 4:6 5:6", "--append")
	wantCounts("restored", 1, 1, 0, 1, 0, 3)

	if status, err := cluster.Admin.Status(t.Context()); err != nil || !status.Vault.Backfilling {
		t.Fatalf("the vault counts as filled without the dataset that can't migrate yet: %v", err)
	}
	waiting := client.JobRequest{SQL: "SELECT COUNT(*) FROM holed", From: client.Date(2026, 10, 1), To: client.Date(2026, 10, 1), Rho: "1000"}
	if job, err := cluster.Admin.Submit(t.Context(), "waiting", waiting, 0); err != nil || job.State != apitypes.Waiting {
		t.Fatalf("a job should wait for the migration: %+v, %v", job, err)
	}
	clustertest.Await(t, func() error {
		if status, _ := cluster.Command("status").CombinedOutput(); !strings.Contains(string(status), "every copy of holed from 2026-10-02 to 2026-10-02 is lost") {
			return fmt.Errorf("the status does not name the lost day: %s", status)
		}
		return nil
	})
	for _, flag := range []string{"--append", "--dry-run", "--restore=all"} {
		if output, err := load("holed", 2, 2, "1:2", flag); err == nil || !strings.Contains(output, "is lost") || filesUnder(cluster.Dir, ".block") == nil {
			t.Fatalf("a load with %s gave up the lost day: %s", flag, output)
		}
	}
	mustLoad("holed", 2, 2, "1:2", "--restore", "all", "--allow-fewer")
	mustLoad("holed", 4, 4, "1:4 2:4")
	wantCounts("holed", 1, 1, 1, 1)
	if job, err := cluster.Admin.Job(t.Context(), "waiting", time.Minute); err != nil || fmt.Sprint(job.Rows) != "[[1]]" {
		t.Errorf("the job that waited got %+v, %v", job, err)
	}
	awaitNoFiles(t, cluster.Dir, ".block")
	cluster.AwaitHealthy()
	cluster.Run("vault", "drill", "--config", cluster.ConfigDir(1))
}
