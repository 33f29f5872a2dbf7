package restore

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault"
	"ration/internal/vault/vaulttest"
)

func TestNoDayPassesItsCapThoughEveryOldGroupComesBack(t *testing.T) {
	t.Parallel()
	store := vaulttest.MinIO(t)
	proxy := vaulttest.NewProxy(t, store)
	cluster, w := start(t, clustertest.Options{Shards: 2, Vault: vaulttest.URL(proxy.Address, ""), Allowance: "0.1"})
	leaver, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "leaver", Roles: []string{"analyst"}})
	must(t, err)
	proxy.Set(vaulttest.Conditions{LoseEvery: 17})

	// crash kills every node. A copy of their machines runs on as another cluster, which reads the vault and is then cut off.
	oldMachines, forgotten := map[*clustertest.Cluster]*vaulttest.Proxy{}, &witness{t: t, answers: map[string]answer{}}
	crash := func(lastStep func()) {
		w.killOutsideAnOutage(cluster, lastStep)
		folder, link := t.TempDir(), vaulttest.NewProxy(t, store)
		must(t, os.CopyFS(folder, os.DirFS(cluster.Dir)))
		for _, id := range nodes {
			must(t, node.UpdateVaultConfig(filepath.Join(folder, "config", fmt.Sprint("node", id)), vault.Config{URL: vaulttest.URL(link.Address, "")}))
		}
		link.Set(vaulttest.Conditions{CutWrites: true})
		old := clustertest.Start(t, clustertest.Options{CopyOf: os.DirFS(folder)})
		forgotten.mustAnswer(old, loaded, smallCost)
		link.Set(vaulttest.Conditions{Cut: true})
		oldMachines[old] = link
	}
	stopLoad := w.load(cluster)
	crash(func() {})
	loseDisks(t, cluster, 1, 2)
	cluster.Restart(3)
	plan := refused(t, cluster, "--yes", "restore", "--config", cluster.ConfigDir(3), "--shard", "1")
	if !strings.Contains(plan, late.Last.String()) || strings.Contains(plan, early.First.String()) {
		t.Errorf("the plan does not name the days of shard 1:\n%s", plan)
	}
	restore(cluster, "--catalog")
	restore(cluster, "--shard", "0")
	w.awaitMore(10)
	restore(cluster, "--shard", "1")
	w.mustAnswer(cluster, loaded, largeCost)
	cluster.AwaitHealthy()

	newDay := day.Range{First: late.Last + 1, Last: late.Last + 1}
	cluster.LoadMore("visits", visitsOn(newDay))
	crash(func() { // so a revocation that was confirmed too soon has no time to reach the vault
		_, err := cluster.Admin.RevokeTokens(t.Context(), "leaver")
		must(t, err)
	})
	each(nodes, cluster.Reinstall)
	each(nodes, cluster.Restart)
	restore(cluster, "--all")
	w.awaitMore(40)
	stopLoad()
	cluster.AwaitHealthy()
	w.checkOldIDs(cluster.Admin)
	w.mustAnswer(cluster, newDay, smallCost)
	if status := w.ask(t.Context(), cluster.Admin.WithToken(leaver.Token), loaded, smallCost); status != http.StatusUnauthorized {
		t.Errorf("a revoked token got %d", status)
	}
	w.spendAll(cluster)

	// Each of the old clusters now spends its allowance.
	maps.Copy(w.answers, forgotten.answers)
	for old, link := range oldMachines {
		w.mustAnswer(old, loaded, largeCost)
		for w.try(old, loaded, largeCost) {
		}
		link.Set(vaulttest.Conditions{})
		awaitProblem(t, old.Admin, "shard 1 decides nothing, because a restore has replaced it")
		if w.try(old, late, smallCost) {
			t.Error("a fenced shard answered")
		}
		each(nodes, old.Kill)
	}
	w.checkCaps(cluster, 0.8)
	w.checkAudit(cluster)
}

// killOutsideAnOutage kills every node at a moment when the vault must have every answered job.
// A stall of the machine is an outage, and a restore may forget the jobs that end in one.
func (w *witness) killOutsideAnOutage(cluster *clustertest.Cluster, lastStep func()) {
	await(w.t, func() error {
		outages := countOutages(cluster)
		if status, err := cluster.Admin.Status(w.t.Context()); err != nil || len(status.Vault.OutOfReach) > 0 || slices.ContainsFunc(status.Nodes, isDown) {
			return fmt.Errorf("an outage may be under way: %q, %v", status.Problems, err)
		}
		w.mustAnswer(cluster, loaded, smallCost) // which follows all earlier jobs to the vault
		lastStep()
		if each(nodes, cluster.Kill); countOutages(cluster) == outages {
			return nil
		}
		each(nodes, cluster.Restart)
		return errors.New("an outage began just before the kill")
	})
}

func isDown(node apitypes.NodeStatus) bool { return !node.Up }

func TestAMachineFromBeforeAWholeRestoreStops(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir(), Allowance: "none", TLS: true})
	w.mustAnswer(cluster, loaded, largeCost)
	each(nodes, cluster.Kill)
	oldData, oldConfig := backUp(t, cluster.Node(3).Dir), backUp(t, cluster.ConfigDir(3))
	loseDisks(t, cluster, nodes...) // the order itself says that their disks are new
	restore(cluster, "--all")
	cluster.AwaitHealthy()

	cluster.Kill(3)
	oldData()
	oldConfig()
	cluster.Reboot(3)
	cluster.Restart(3)
	if code := cluster.Wait(3); code != node.ExitRemoved {
		t.Errorf("the old machine ended with %d", code)
	}
	w.checkOldIDs(cluster.Admin)
	w.spendAll(cluster)
	w.checkCaps(cluster, 0.99)
}

func TestAVaultAttachedLaterRestoresWhatCameBefore(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Shards: 2})
	stopLoad := w.load(cluster)
	folder := t.TempDir()
	cluster.Run("vault", "attach", "file://"+folder, "--dir", cluster.Dir, "--allowance", "none")
	cluster.AwaitHealthy()
	w.awaitMore(10)
	each(nodes, cluster.Kill)
	stopLoad()

	// The old machines live on and reach the vault, but the order is not theirs.
	old := clustertest.Start(t, clustertest.Options{CopyOf: os.DirFS(cluster.Dir)})
	each(nodes, func(id int) { must(t, os.RemoveAll(cluster.Node(id).Dir)) })
	up := func() (stop func() string) { return runUp(t, cluster, "--vault", "file://"+folder, "--restore") }
	up()()
	awaitProblem(t, old.Admin, "a restore has replaced it")
	stop := up()
	defer func() {
		if said := stop(); !strings.Contains(said, "nothing is restored") {
			t.Errorf("a repeated command restored again:\n%s", said)
		}
	}()
	cluster.AwaitHealthy()
	w.checkOldIDs(cluster.Admin)
	w.spendAll(cluster)
	w.checkCaps(cluster, 0.95)
}

func TestADeadShardIsRestartedWithoutAVault(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Shards: 2, Replicas: 1})
	refused(t, cluster, "not known to have lost", "cluster", "restart-shard", "1", "--yes")
	keeper := int(cluster.AwaitHealthy().Shards[1].Leader)
	stopLoad := w.load(cluster)
	cluster.Kill(keeper)
	stopLoad()
	replicas := cluster.Node(keeper).Dir + "/replica"
	must(t, os.RemoveAll(replicas))
	cluster.Restart(keeper)
	awaitProblem(t, cluster.Admin, "frozen")

	refused(t, cluster, "2 days of visits", "cluster", "restart-shard", "1")
	cluster.Run("cluster", "restart-shard", "1", "--yes")
	await(t, func() error {
		holds, err := cluster.Admin.Holds(t.Context())
		if len(holds.Holds)+len(holds.Unreachable) > 0 {
			return errors.New("holds are in doubt")
		}
		return err
	})
	if status := w.ask(t.Context(), cluster.Admin, late, smallCost); status != http.StatusUnprocessableEntity {
		t.Errorf("a job on a forfeited day got %d", status)
	}
	newDay := day.Range{First: late.Last + 1, Last: late.Last + 1}
	cluster.LoadMore("visits", visitsOn(newDay))
	w.mustAnswer(cluster, newDay, largeCost)
	w.mustAnswer(cluster, early, largeCost)
	w.checkCaps(cluster, 0)
}

func TestAGrownClusterIsRestoredWhileItLivesAndWithoutItsFirstNode(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Shards: 2, Vault: "file://" + t.TempDir(), Allowance: "none"})
	cluster.Run("cluster", "add", "--dir", cluster.Dir)
	cluster.Restart(4)
	cluster.AwaitHealthy()
	stopLoad := w.load(cluster)
	restore(cluster, "--all")
	w.awaitMore(20)
	cluster.AwaitHealthy()

	cluster.Kill(1)
	loseDisks(t, cluster, 2, 3, 4)
	restore(cluster, "--all")
	w.awaitMore(20)
	stopLoad()
	cluster.Run("cluster", "drain", "1")
	cluster.Run("cluster", "remove", "1", "--wait", clustertest.Patience.String())
	cluster.AwaitHealthy()
	w.checkOldIDs(cluster.Admin)
	w.spendAll(cluster)
	w.checkCaps(cluster, 0.95)
	w.checkAudit(cluster)
}

func TestARestoreThatStoppedAfterTheCatalogCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir(), Allowance: "none"})
	w.mustAnswer(cluster, loaded, largeCost)
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--catalog")
	restore(cluster, "--catalog")
	restore(cluster, "--all")
	w.checkOldIDs(cluster.Admin)
	w.spendAll(cluster)
	w.checkCaps(cluster, 0.99)
}

func TestOldMachinesStopBesideTheirReplacements(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir()})
	w.mustAnswer(cluster, loaded, smallCost)
	each([]int{1, 2}, cluster.Kill)
	old := filepath.Join(t.TempDir(), "config")
	config, err := node.ReadConfig(cluster.ConfigDir(1))
	config.DataDir, config.OrderFile = filepath.Join(t.TempDir(), "data"), ""
	config.Listen, config.PeerListen, config.PostgresListen = "127.0.0.1:0", "127.0.0.1:0", ""
	must(t, errors.Join(err, os.CopyFS(old, os.DirFS(cluster.ConfigDir(1))), os.CopyFS(config.DataDir, os.DirFS(cluster.Node(1).Dir)), deploy.WriteConfig(old, config)))
	each([]int{1, 2}, cluster.Reinstall)
	each([]int{1, 2}, cluster.Restart)
	restore(cluster, "--all")
	cluster.AwaitHealthy()

	machine := cluster.Command("node", "--config", old)
	must(t, machine.Start())
	defer time.AfterFunc(clustertest.Patience, func() { _ = machine.Process.Kill() }).Stop()
	if err := machine.Wait(); machine.ProcessState.ExitCode() != node.ExitRemoved {
		t.Errorf("the old machine ended with %v", err)
	}
	cluster.AwaitHealthy()
	w.checkOldIDs(cluster.Admin)
	w.mustAnswer(cluster, loaded, smallCost)
}
