package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/privacy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault/vaulttest"
)

// stores are the folders of a vault of three.
type stores []string

func newStores(t *testing.T) stores { return stores{t.TempDir(), t.TempDir(), t.TempDir()} }

func (s stores) urls() (urls []string) {
	for _, folder := range s {
		urls = append(urls, "file://"+folder)
	}
	return urls
}

func takeAway(t *testing.T, folder string) (mount func()) {
	must(t, os.Rename(folder, folder+".away"))
	return func() { must(t, os.Rename(folder+".away", folder)) }
}

// replaceWith puts another folder in a store's place, while the nodes write to it.
func replaceWith(t *testing.T, folder, other string) {
	must(t, os.Rename(folder, filepath.Join(t.TempDir(), "lost")))
	must(t, os.Rename(other, folder))
}

// checkExact requires each day to have spent what its answers cost, and no more. No job may be under way.
func (w *witness) checkExact(cluster *clustertest.Cluster) {
	w.t.Helper()
	budget, err := cluster.Admin.Budget(w.t.Context(), "visits", loaded)
	must(w.t, err)
	for _, block := range budget.Blocks {
		var released privacy.Rho
		for _, each := range w.answers {
			if each.request.From <= block.Day && block.Day <= each.request.To {
				released += each.Charged
			}
		}
		if block.Spent != released || block.WrittenOff != 0 {
			w.t.Errorf("answers for %s were released on %+v", released, block)
		}
	}
	w.checkOldIDs(cluster.Admin)
}

func (w *witness) answerSome(cluster *clustertest.Cluster) {
	for range 3 {
		w.mustAnswer(cluster, early, smallCost)
		w.mustAnswer(cluster, loaded, smallCost)
	}
}

func TestAnyTwoOfThreeStoresSufficeAndAnOldOneIsNotBelieved(t *testing.T) {
	t.Parallel()
	s := newStores(t)
	cluster, w := start(t, clustertest.Options{Shards: 2, Vault: strings.Join(s.urls(), " ")})
	w.answerSome(cluster)

	mount := takeAway(t, s[0])
	cluster.LoadMore("visits", visitsOn(late))
	w.answerSome(cluster)
	awaitProblem(t, cluster.Admin, "cannot use the vault's store file://"+s[0])
	refused(t, cluster, "store 1 is down", "vault", "drill", "--config", cluster.ConfigDir(1))
	mount()
	cluster.AwaitHealthy()

	replaceWith(t, s[1], t.TempDir())
	w.answerSome(cluster)
	awaitProblem(t, cluster.Admin, "store file://"+s[1])
	cluster.AwaitHealthy()
	drill := []string{"vault", "drill", "--config", cluster.ConfigDir(1)}
	clustertest.Await(t, func() error { // a copy may be on its way
		if output := cluster.Run(drill...); strings.Contains(output, "in only two of the three") {
			return errors.New(output)
		}
		return nil
	})

	each(nodes, cluster.Kill)
	pack := filesUnder(t, s[0], "answers")[0]
	putBack := takeAway(t, filepath.Join(s[0], pack))
	if output := cluster.Run(drill...); !strings.Contains(output, "in only two of the three") {
		t.Errorf("without one copy, the drill says %s", output)
	}
	putOtherBack := takeAway(t, filepath.Join(s[1], pack))
	refused(t, cluster, "only one store has 1 of", drill...)
	putBack()
	putOtherBack()
	rollBack := backUp(t, s[2])
	each(nodes, cluster.Restart)
	w.answerSome(cluster)
	mount = takeAway(t, s[0])
	w.answerSome(cluster) // which only the second store will have
	each(nodes, cluster.Kill)
	mount()
	rollBack()
	mount = takeAway(t, s[1])
	refused(t, cluster, "rolled back", "restore", "--config", cluster.ConfigDir(1), "--all")
	mount()
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all", "--without-store", "3")
	cluster.AwaitHealthy()
	w.checkExact(cluster)

	each(nodes, cluster.Kill)
	defer takeAway(t, s[1])() // the other two have been behind and old
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all", "--without-store", "2")
	w.answerSome(cluster)
	w.checkExact(cluster)
}

// The first and the third store agree on an old record, and no node is left that knows better.
func TestARestoreWaitsForAStoreThatMayAloneHaveTheLatestCharges(t *testing.T) {
	t.Parallel()
	s := newStores(t)
	cluster, w := start(t, clustertest.Options{Shards: 2, Vault: strings.Join(s.urls(), " ")})
	w.answerSome(cluster)
	each(nodes, cluster.Kill)
	mountFirst, rollBack := takeAway(t, s[0]), backUp(t, s[2])
	each(nodes, cluster.Restart)
	w.answerSome(cluster)
	each(nodes, cluster.Kill)
	mountFirst()
	rollBack()
	mountSecond := takeAway(t, s[1])
	loseDisks(t, cluster, nodes...)
	command := []string{"restore", "--config", cluster.ConfigDir(1), "--all", "--yes"}
	refused(t, cluster, "--without-store 2", command...)
	refused(t, cluster, "store 2", append(command, "--without-store", "3")...)
	lostAt := time.Now().Add(3 * time.Minute).Format(time.RFC3339) // as if the cluster had run for that long after the backup
	refused(t, cluster, "before --lost-at", append(command, "--without-store", "2", "--lost-at", lostAt)...)

	mountSecond()
	refused(t, cluster, "--without-store 3", command...) // which the second store shows to be old
	cluster.Run(append(command, "--without-store", "3")...)
	cluster.AwaitHealthy()
	w.checkExact(cluster)
}

func TestAVaultGrowsAndReplacesAStoreAndAnErasureWaitsForAllThree(t *testing.T) {
	t.Parallel()
	s := newStores(t)
	cluster, w := start(t, clustertest.Options{Shards: 2, Vault: s.urls()[0]})
	name := func(urls ...string) []string {
		return append([]string{"vault", "stores", "--dir", cluster.Dir}, urls...)
	}
	refused(t, cluster, "must keep it", name(newStores(t).urls()...)...)
	stopLoad := w.load(cluster)
	cluster.Run(name(s.urls()[2], s.urls()[1], s.urls()[0])...)
	cluster.AwaitHealthy()
	w.awaitMore(20)

	takeAway(t, s[0])
	s[0] = t.TempDir()
	cluster.Run(name(s.urls()...)...)
	cluster.AwaitHealthy()
	w.awaitMore(20)
	stopLoad()

	mount, patients := takeAway(t, s[1]), filepath.Join(t.TempDir(), "patients.csv")
	must(t, os.WriteFile(patients, []byte("patient_id\nP1\n"), 0o600))
	cluster.Run("erase", "visits", "--patients", patients)
	await(t, func() error {
		erasure, err := cluster.Admin.Erasure(t.Context(), "visits")
		if erasure.Complete {
			t.Fatal("an erasure is complete without one store")
		}
		if !strings.Contains(erasure.VaultFault, "one of the vault's stores") {
			return fmt.Errorf("%+v, %v", erasure, err)
		}
		return nil
	})
	mount()
	await(t, func() error {
		if erasure, err := cluster.Admin.Erasure(t.Context(), "visits"); !erasure.Complete {
			return fmt.Errorf("%+v, %v", erasure, err)
		}
		return nil
	})
	if rows := filesUnder(t, s[1], "segments"); len(rows) == 0 || !slices.Equal(rows, filesUnder(t, s[0], "segments")) {
		t.Errorf("the store that was away has %v", rows)
	}

	each(nodes, cluster.Kill)
	defer takeAway(t, s[2])()
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all", "--without-store", "3")
	w.answerSome(cluster)
	w.checkOldIDs(cluster.Admin)
	w.checkCaps(cluster, 0)
}

func TestAFileInOneStoreIsCopiedAfterACrashAndByARebuild(t *testing.T) {
	t.Parallel()
	s := newStores(t)
	cluster, w := start(t, clustertest.Options{Vault: strings.Join(s.urls(), " ")})
	w.answerSome(cluster)
	drill := []string{"vault", "drill", "--config", cluster.ConfigDir(1)}
	var pack string
	await(t, func() error {
		if packs, _ := filepath.Glob(s[0] + "/answers/*/*/*"); len(packs) > 0 { // the pattern is well formed
			pack = strings.TrimPrefix(packs[0], s[0])
			return nil
		}
		return fs.ErrNotExist
	})
	each(nodes, cluster.Kill)
	must(t, errors.Join(os.RemoveAll(s[1]+pack), os.RemoveAll(s[2]+pack)))
	each(nodes, cluster.Restart)
	cluster.AwaitHealthy()
	cluster.Run(drill...)

	must(t, errors.Join(os.WriteFile(s[1]+pack, nil, 0o600), os.WriteFile(s[2]+pack, nil, 0o600)))
	cluster.Run("vault", "rebuild", "--lost")
	cluster.AwaitHealthy()
	cluster.Run(drill...)
}

func TestOnlyAChangeOfStoresThatSucceedsReachesTheClustersFolder(t *testing.T) {
	t.Parallel()
	s := newStores(t)
	cluster, _ := start(t, clustertest.Options{Vault: strings.Join(s.urls(), " ")})
	kept := t.TempDir() // which no node writes to
	secrets, err := os.ReadFile(filepath.Join(cluster.Dir, "secrets.json"))
	must(t, errors.Join(err, os.WriteFile(filepath.Join(kept, "secrets.json"), secrets, 0o600),
		os.CopyFS(filepath.Join(kept, "config"), os.DirFS(filepath.Join(cluster.Dir, "config")))))
	dir := filepath.Join(kept, "config", "node1")
	before, err := node.ReadVaultConfig(dir)
	must(t, err)
	command := []string{"vault", "stores", "--dir", kept, s.urls()[0], s.urls()[1]}
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	attempt := cluster.Command(append(command, vaulttest.URL(server.Listener.Addr().String(), "v"))...)
	attempt.Env = append(attempt.Env, vaulttest.Environment...)
	if output, err := attempt.CombinedOutput(); !strings.Contains(string(output), "were not changed") {
		t.Fatalf("%s, %v", output, err)
	}
	_, offer := os.Stat(filepath.Join(dir, node.VaultOfferFile))
	if after, err := node.ReadVaultConfig(dir); after != before || offer == nil {
		t.Errorf("a refused change has left %+v, or its offer: %v", after, err)
	}
	cluster.Run(append(command, "file://"+t.TempDir())...)
	if after, err := node.ReadVaultConfig(dir); after.AsOf == 0 { // or a node would take the URLs in it for old ones
		t.Errorf("the file has %+v, %v", after, err)
	}
}

func filesUnder(t *testing.T, store, folder string) (names []string) {
	must(t, fs.WalkDir(os.DirFS(store), folder, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}
