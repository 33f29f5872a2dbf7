package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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

// startWithFolder returns a cluster of three nodes whose vault has some answers, and that vault's folder.
func startWithFolder(t *testing.T) (_ *clustertest.Cluster, _ *witness, folder string) {
	folder = filepath.Join(t.TempDir(), "vault")
	cluster, w := start(t, clustertest.Options{Vault: "file://" + folder})
	for range 3 {
		w.mustAnswer(cluster, early, smallCost)
	}
	awaitDrill(t, cluster, "and 3 answers")
	return cluster, w, folder
}

func awaitDrill(t *testing.T, cluster *clustertest.Cluster, words string) {
	t.Helper()
	await(t, func() error {
		if output, _ := cluster.Command("vault", "drill", "--config", cluster.ConfigDir(1)).CombinedOutput(); !strings.Contains(string(output), words) {
			return errors.New(string(output))
		}
		return nil
	})
}

func unmount(t *testing.T, folder string) {
	must(t, errors.Join(os.Rename(folder, folder+".away"), os.Mkdir(folder, 0o700)))
}

// spoil applies a change to each file under a folder.
func spoil(t *testing.T, folder string, change func(path string) error) {
	must(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = change(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

func damage(path string) error { return os.WriteFile(path, []byte("damaged"), 0o600) }

func checkWholeRestore(t *testing.T, cluster *clustertest.Cluster, w *witness) {
	t.Helper()
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all")
	cluster.AwaitHealthy()
	w.checkOldIDs(cluster.Admin)
}

func TestADrillFailsIfTheVaultLacksAnswersThatItsLedgerLists(t *testing.T) {
	t.Parallel()
	cluster, _, folder := startWithFolder(t)
	each(nodes, cluster.Kill)
	must(t, os.WriteFile(filepath.Join(folder, "answers", "stray"), nil, 0o600))
	cluster.Run("vault", "drill", "--config", cluster.ConfigDir(1))
	spoil(t, filepath.Join(folder, "answers"), os.Remove)
	refused(t, cluster, "lacks 3 of the answers", "vault", "drill", "--config", cluster.ConfigDir(1))
}

func TestTheNodesPutBackWhatTheVaultLosesOrDamages(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(string) error{"lost": os.Remove, "damaged": damage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, w, folder := startWithFolder(t)
			for _, part := range []string{"answers", "segments", "groups/0/state", "groups/1/state"} {
				spoil(t, filepath.Join(folder, part), change)
			}
			awaitDrill(t, cluster, "can be restored, with")
			checkWholeRestore(t, cluster, w)
		})
	}
}

func TestARebuildMendsARecordThatIsDamagedOrNamesLostFiles(t *testing.T) {
	t.Parallel()
	cluster, w, folder := startWithFolder(t)
	must(t, errors.Join(os.RemoveAll(filepath.Join(folder, "groups/1/state")), damage(filepath.Join(folder, "groups/0/record"))))
	spoil(t, filepath.Join(folder, "segments"), damage)
	cluster.Run("vault", "rebuild", "--lost", "--retry-for", clustertest.Patience.String())
	cluster.AwaitHealthy()
	checkWholeRestore(t, cluster, w)
}

func TestARebuildEndsOnlyOnceADamagedLogIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, w, folder := startWithFolder(t)
	spoil(t, filepath.Join(folder, "groups/1/state"), damage)
	cluster.Run("vault", "rebuild", "--lost", "--retry-for", clustertest.Patience.String())
	cluster.AwaitHealthy()
	checkWholeRestore(t, cluster, w)
}

func TestARebuildRefusesAMountPoint(t *testing.T) {
	t.Parallel()
	cluster, _, folder := startWithFolder(t)
	unmount(t, folder)
	refused(t, cluster, "while nothing is mounted", "vault", "rebuild", "--lost")
	must(t, os.Remove(folder)) // which is still empty
	refused(t, cluster, "may only be unmounted", "vault", "rebuild", "--lost")
	must(t, os.Rename(folder+".away", folder))
	cluster.AwaitHealthy()
}

func TestARebuildThatIsCutShortIsFinishedBeforeTheClusterIsHealthy(t *testing.T) {
	t.Parallel()
	cluster, w, folder := startWithFolder(t)
	each(nodes, cluster.Kill)
	// This is the vault of a rebuild that ended just before it told the catalog, once the leaders have shipped.
	store, err := node.OpenVault(cluster.ConfigDir(1))
	must(t, err)
	must(t, errors.Join(os.RemoveAll(filepath.Join(folder, "segments")), os.RemoveAll(filepath.Join(folder, "answers")), store.Put(t.Context(), "unfilled", nil)))
	each(nodes, cluster.Restart)
	cluster.AwaitHealthy()
	checkWholeRestore(t, cluster, w)
}

func TestALostVaultIsRebuiltWithNoToken(t *testing.T) {
	t.Parallel()
	cluster, w, folder := startWithFolder(t)
	cluster.EndsBroken = true
	unmount(t, folder)
	awaitProblem(t, cluster.Admin, "have not reached the vault")
	var replaced client.Credential
	await(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if replaced, _ = cluster.Admin.AddToken(ctx, "admin", client.NewToken{Token: cmp.Or(replaced.Token, apitypes.NewTokenText()), Replace: true}); replaced.Token == "" {
			t.Fatal("the only token that may come into force is not shown")
		}
		if _, err := cluster.Admin.Me(t.Context()); !apitypes.HasCode(err, "token_revoked") {
			return fmt.Errorf("the old token gets %v", err)
		}
		return nil
	})
	cluster.Run("vault", "rebuild", "--lost", "--on-own-disk", "--config", cluster.ConfigDir(2))
	await(t, func() error {
		_, err := cluster.Admin.WithToken(replaced.Token).Me(t.Context())
		return err
	})
	w.checkOldIDs(cluster.Admin.WithToken(replaced.Token))
}

func TestAClusterThatHasRefusedAnOldVaultIsFreedByARebuild(t *testing.T) {
	t.Parallel()
	cluster, w, folder := startWithFolder(t)
	each(nodes, cluster.Kill)
	oldVault := backUp(t, folder)
	each(nodes, cluster.Restart)
	cluster.LoadMore("visits", visitsOn(late))
	stored := &witness{t: t, answers: maps.Clone(w.answers)} // the kill may leave a later job finishing, until the outage ends
	w.mustAnswer(cluster, early, smallCost)
	time.Sleep(time.Second) // so that the leader notes that job's record in its log, before the next job
	w.mustAnswer(cluster, early, smallCost)
	cluster.AwaitHealthy()
	each(nodes, cluster.Kill)
	oldVault()
	each(nodes, cluster.Restart)
	awaitProblem(t, cluster.Admin, "gone back")
	refused(t, cluster, "has seen a later record", "vault", "drill", "--config", cluster.ConfigDir(1))
	said := refused(t, cluster, "rebuild --lost --config", "restore", "--config", cluster.ConfigDir(1), "--all", "--yes")
	restorer, err := node.OpenRestorer(cluster.ConfigDir(1))
	must(t, err)
	for _, group := range restorer.Groups() {
		if record, err := restorer.Read(t.Context(), group); err != nil || record.Epoch != 0 {
			t.Fatalf("a restore was ordered, though the nodes were there to refuse it: %v\n%s", err, said)
		}
	}
	stored.checkOldIDs(cluster.Admin)

	// The command would go on like this if the nodes had been silent just then.
	orders, err := restorer.Order(t.Context(), restorer.Groups())
	must(t, err)
	if err := restorer.Await(t.Context(), orders); err == nil || !strings.Contains(err.Error(), "rebuild --lost --config") {
		t.Fatalf("the order ended with %v", err)
	}
	for _, group := range restorer.Groups() {
		if record, err := restorer.Read(t.Context(), group); err != nil || record.Epoch != 0 {
			t.Fatalf("the refusal has left the order for group %d: %v", group, err)
		}
	}
	stored.checkOldIDs(cluster.Admin)

	each(nodes, cluster.Kill)
	unmount(t, folder)
	each(nodes, cluster.Restart)
	await(t, func() error {
		return cluster.Command("vault", "rebuild", "--lost", "--on-own-disk", "--config", cluster.ConfigDir(1)).Run()
	})
	cluster.AwaitHealthy()
	w.mustAnswer(cluster, loaded, largeCost)
	checkWholeRestore(t, cluster, w)
}
