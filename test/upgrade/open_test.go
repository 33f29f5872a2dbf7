package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

func TestEveryReleasesFolderOpens(t *testing.T) { forEachRelease(t, visitsArchives, checkArchive) }

func forEachRelease(t *testing.T, folder string, check func(t *testing.T, path string)) {
	t.Parallel()
	paths, _ := filepath.Glob(archiveOf(folder, "*"))
	if len(paths) == 0 {
		t.Fatal(folder, "has no archive")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { check(t, path) })
	}
}

func checkArchive(t *testing.T, path string) { checkCluster(t, startArchive(t, path)) }

func readRecord(t *testing.T, cluster *clustertest.Cluster) (old record) {
	text, err := os.ReadFile(filepath.Join(cluster.Dir, recordFile))
	clustertest.Must(t, err)
	clustertest.Must(t, json.Unmarshal(text, &old))
	return old
}

func awaitOwnData(t *testing.T, cluster *clustertest.Cluster) {
	cluster.AwaitHealthy()
	// The other two nodes could hide one that fails to read its disk.
	if aside, _ := filepath.Glob(filepath.Join(cluster.Dir, "data/*/replica/set-aside")); len(aside) > 0 {
		t.Errorf("nodes gave up their data: %q", aside)
	}
}

// checkCluster compares a cluster that has just started with the record in its folder.
func checkCluster(t *testing.T, cluster *clustertest.Cluster) {
	old := readRecord(t, cluster)
	awaitOwnData(t, cluster)
	analyst := cluster.Admin.WithToken(old.AnalystToken)
	checkCatalog(t, cluster.Admin, old)
	checkJobs(t, analyst, old)
	cluster.Run("cluster", "rotate-key")
	awaitNoFiles(t, cluster.Dir, ".block")
	checkJobs(t, analyst, old)
	checkBalances(t, analyst, old)
	checkNewJobs(t, analyst, old)
	checkReuse(t, analyst, old)
	checkAWaitingJobRuns(t, cluster.Admin, old)
	if receipts := cluster.Run("audit", "receipts", "visits"); !strings.Contains(receipts, `-reused"`) {
		t.Error("the auditor is not shown the old release's free job")
	}

	checkAudit(cluster, "visits", "--earlier", filepath.Join(cluster.Dir, exportFile))
	checkAudit(cluster, "scarce")
	awaitNoFiles(t, cluster.Dir, ".parcel")
}

// checkAudit verifies a new export against the old release's answers.
func checkAudit(cluster *clustertest.Cluster, dataset string, flags ...string) {
	export := filepath.Join(cluster.Dir, dataset)
	cluster.Run("audit", "export", dataset, "--out", export)
	cluster.Run(append([]string{"audit", "verify", export, "--answers", filepath.Join(cluster.Dir, answersFile)}, flags...)...)
}

func checkCatalog(t *testing.T, admin *client.Client, old record) {
	if limit := old.Policy.DefaultLimit; limit != nil && *limit == 0 {
		old.Policy.DefaultLimit = nil // release 0.1 showed no limit as 0
	}
	if policy, err := admin.Policy(t.Context(), "scarce"); err != nil || !reflect.DeepEqual(policy, old.Policy) {
		t.Errorf("the policy was %+v, and is %+v, %v", old.Policy, policy, err)
	}
	if reply, err := admin.WithToken(old.RevokedToken).SubmitRaw(t.Context(), "revoked", exactQuery, 0); reply.Status != http.StatusUnauthorized {
		t.Errorf("a revoked token got %d, %v", reply.Status, err)
	}
}

func checkRetry(t *testing.T, analyst *client.Client, job endedJob) {
	reply, err := analyst.SubmitRaw(t.Context(), job.ID, job.Request, 0)
	if err != nil || reply.Status != job.Status || string(reply.Body) != job.Body {
		t.Errorf("job %s got %d %s\nand now gets %d %s, %v", job.ID, job.Status, job.Body, reply.Status, reply.Body, err)
	}
}

func checkJobs(t *testing.T, analyst *client.Client, old record) {
	for _, job := range old.Ended {
		checkRetry(t, analyst, job)
	}
	for _, paid := range old.Unfinished {
		job, err := analyst.Submit(t.Context(), paid.ID, paid.Request, time.Minute)
		clustertest.Must(t, err)
		var count int
		for _, row := range job.Rows {
			n, _ := strconv.Atoi(fmt.Sprint(row[len(row)-1]))
			count += n
		}
		// Its days had 400 rows at its charge, and were then replaced by 800.
		if job.State != apitypes.Answered || paid.ID == "unfinished-replaced" && (count < 300 || count > 500) {
			t.Errorf("job %s was paid for, and now gets %s", paid.ID, job.Raw)
		}
	}
	for _, waiting := range old.Waiting {
		clustertest.Await(t, func() error {
			want := apitypes.Waiting
			if !waiting.Expires.IsZero() && time.Now().After(waiting.Expires) {
				want = apitypes.Expired
			}
			if job, err := analyst.Job(t.Context(), waiting.ID, 0); err != nil || job.State != want {
				return fmt.Errorf("job %s should be %s: %+v, %v", waiting.ID, want, job, err)
			}
			return nil
		})
	}
	list, err := analyst.Jobs(t.Context(), "", 100)
	if want := len(old.Ended) + len(old.Waiting) + len(old.Unfinished); err != nil || len(list.Jobs) != want {
		t.Errorf("want a list of %d jobs, got %+v, %v", want, list, err)
	}
}

func checkBalances(t *testing.T, analyst *client.Client, old record) {
	for dataset, want := range old.Blocks {
		got := blocksOf(t, analyst, dataset)
		for i := range min(len(got), len(want)) {
			// Time unlocks more, and what an analyst may draw follows the scheduler's levels.
			got[i].Unlocked = min(got[i].Unlocked, want[i].Unlocked)
			got[i].Available, got[i].Share = want[i].Available, want[i].Share
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s had %+v\nand now has %+v", dataset, want, got)
		}
	}
}

// checkNewJobs shows that old blocks are scanned alike.
func checkNewJobs(t *testing.T, analyst *client.Client, old record) {
	exact, err := analyst.Query(t.Context(), exactQuery)
	if clustertest.Must(t, err); exact.Reused || !bytes.Equal(encode(t, exact.Rows), encode(t, old.ExactRows)) {
		t.Errorf("the blocks held %v\nand now give %s", old.ExactRows, exact.Raw)
	}
	clustertest.MustBeExact(t, exact.Raw)
}

// checkReuse asks old questions under new IDs. Release 0.1.0 kept only grouped ones.
func checkReuse(t *testing.T, analyst *client.Client, old record) {
	grouped := old.Ended[0]
	if old.HasStrayGroups {
		mustReuse(t, analyst, grouped.Request)
	} else {
		clustertest.Await(t, func() error { // for the end of the upgrade
			again, err := analyst.Query(t.Context(), grouped.Request)
			if clustertest.Must(t, err); again.Reused {
				return fmt.Errorf("an answer that may lack a group is still reused: %s", again.Raw)
			}
			return nil
		})
	}
	checkRetry(t, analyst, grouped)

	requests := map[string]client.JobRequest{}
	for _, job := range old.Ended {
		requests[job.ID] = job.Request
	}
	for _, job := range old.Unfinished {
		requests[job.ID] = job.Request
	}
	if ungrouped, has := requests["unfinished-laplace"]; has {
		mustReuse(t, analyst, ungrouped)
	} else if len(old.Unfinished) > 0 {
		t.Error("the archive has no ungrouped question, so nothing shows reuse after its upgrade")
	}
}

func mustReuse(t *testing.T, analyst *client.Client, request client.JobRequest) {
	t.Helper()
	again, err := analyst.Query(t.Context(), request)
	if clustertest.Must(t, err); !again.Reused {
		t.Errorf("an old question was paid for again: %s", again.Raw)
	}
}

// While a node is down the upgrade can't finish, so GROUP BY has no stray groups yet, and its old answers still do.
func TestEveryReleasesGroupedAnswerIsReusedUntilTheUpgradeEnds(t *testing.T) {
	forEachRelease(t, visitsArchives, func(t *testing.T, path string) {
		folder := t.TempDir()
		unpack(t, path, folder)
		cluster := clustertest.Start(t, clustertest.Options{CopyOf: os.DirFS(folder), Down: nodes, Configure: func(config *node.Config) {
			config.NeverRolledBack = true // so that two nodes vote without the third
		}})
		old := readRecord(t, cluster)
		mustReuse(t, cluster.Admin.WithToken(old.AnalystToken), old.Ended[0].Request)
	})
}

// checkAWaitingJobRuns unlocks the cap, which has room for one of the waiting jobs.
func checkAWaitingJobRuns(t *testing.T, admin *client.Client, old record) {
	clustertest.Must(t, admin.UnlockEarly(t.Context(), "scarce", days, 1))
	clustertest.Await(t, func() (last error) {
		for _, waiting := range old.Waiting {
			job, err := admin.WithToken(old.AnalystToken).Job(t.Context(), waiting.ID, 0)
			if err == nil && job.State == apitypes.Answered && len(job.Rows) > 0 {
				return nil
			}
			if err != nil || job.State != apitypes.Expired {
				last = fmt.Errorf("job %s is %+v, %v", waiting.ID, job, err)
			}
		}
		return last
	})
}
