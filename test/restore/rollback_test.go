package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"ration/client"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault/vaulttest"
)

func TestRolledBackMachinesSpendNothingTwice(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"backup", "snapshot with memory"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir()})
			each(nodes, cluster.Kill)
			putBack := []func(){backUp(t, filepath.Join(cluster.Dir, "data")), backUp(t, filepath.Join(cluster.Dir, "config"))}
			for _, id := range nodes {
				if kind == "backup" {
					putBack = append(putBack, func() { cluster.Reboot(id) })
				} else {
					putBack = append(putBack, clustertest.CopyMemory(t, cluster.ConfigDir(id)))
				}
			}
			each(nodes, cluster.Restart)
			w.spendAll(cluster)
			each(nodes, cluster.Kill)
			for _, step := range putBack {
				step()
			}
			each(nodes, cluster.Restart)
			if w.try(cluster, loaded, largeCost) {
				t.Fatal("the cap was spent again")
			}
			awaitProblem(t, cluster.Admin, "shard 0 decides nothing")
			restore(cluster, "--all")
			w.checkOldIDs(cluster.Admin)
			w.spendAll(cluster)
			w.checkCaps(cluster, 0.99)
		})
	}
}

func TestASecondFoundingDecidesNothing(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir(), Allowance: "none"})
	w.mustAnswer(cluster, loaded, largeCost)
	each(nodes, cluster.Kill)
	each(nodes, func(id int) {
		cluster.Reinstall(id)
		cluster.Reboot(id)
		_, err := node.NewDisks(cluster.ConfigDir(id), node.Order{Found: true})
		must(t, err)
	})
	each(nodes, cluster.Restart)
	await(t, func() error { return logged(cluster, "the vault has fenced") })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := cluster.Admin.AddUser(ctx, client.NewUser{Name: "second", Roles: []string{"analyst"}}); err == nil {
		t.Fatal("the second catalog took a change")
	}
	restore(cluster, "--all")
	w.checkOldIDs(cluster.Admin)
	w.spendAll(cluster)
	w.checkCaps(cluster, 0.99)
}

func TestAnOldCopyOfTheVaultIsRefused(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + folder, Allowance: "none"})
	cluster.AwaitMerged(3) // so that the copy is old only in the shard's record
	each(nodes, cluster.Kill)
	oldVault := backUp(t, folder)
	each(nodes, cluster.Restart)
	stopLoad := w.load(cluster)
	w.awaitMore(80)
	stopLoad()
	cluster.AwaitHealthy()
	each(nodes, cluster.Kill)
	trueVault := backUp(t, folder)
	oldVault()
	loseDisks(t, cluster, 1, 2)
	cluster.Restart(3)
	refused(t, cluster, "node 3 has seen a later record", "restore", "--config", cluster.ConfigDir(1), "--all", "--yes")

	each(nodes, cluster.Kill)
	trueVault()
	each(nodes, cluster.Restart)
	restore(cluster, "--all")
	w.checkOldIDs(cluster.Admin)
}

func TestADrillChangesNothingAndFindsWhatIsMissing(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + folder})
	w.mustAnswer(cluster, loaded, largeCost)
	drill := []string{"vault", "drill", "--config", cluster.ConfigDir(2)}
	cluster.Run(drill...)
	w.mustAnswer(cluster, loaded, largeCost)
	each(nodes, cluster.Kill)

	contents := func() map[string][]byte {
		files := map[string][]byte{}
		must(t, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			files[path], _ = os.ReadFile(path) // a folder has no content
			return err
		}))
		return files
	}
	before := contents()
	if cluster.Run(drill...); !reflect.DeepEqual(before, contents()) {
		t.Error("the drill changed the vault")
	}
	whole := backUp(t, folder)
	for lost, words := range map[string]string{"segments": "lacks the rows", "groups/1/state": "shard 0 cannot", "groups/0": "the catalog cannot"} {
		must(t, os.RemoveAll(filepath.Join(folder, lost)))
		refused(t, cluster, words, drill...)
		whole()
	}
}

func TestABootedNodeServesAtOnceWithOnePeer(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir()})
	stopLoad := w.load(cluster)
	each([]int{2, 3}, cluster.Kill)
	stopLoad()
	cluster.Reboot(2)
	cluster.Restart(2)
	w.mustAnswer(cluster, loaded, largeCost) // without a vault that takes longer than the client waits
	cluster.Run("user", "add", "newcomer", "--role", "analyst")
	w.checkOldIDs(cluster.Admin)
}

func TestInAnOutageOnlyRevocationsBind(t *testing.T) {
	t.Parallel()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	cluster, w := start(t, clustertest.Options{Nodes: 4, Vault: vaulttest.URL(proxy.Address, ""), Allowance: "unlocked"})
	tokens := map[string]string{}
	for _, name := range []string{"first", "second"} {
		credential, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
		must(t, err)
		tokens[name] = credential.Token
	}
	leader := int(cluster.AwaitHealthy().Catalog.Leader)
	proxy.Set(vaulttest.Conditions{Silent: true})
	unconfirmed := func(change func(context.Context) error) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if change(ctx) == nil {
			t.Fatal("a change was confirmed without the vault")
		}
	}
	unconfirmed(func(ctx context.Context) error {
		_, err := cluster.Admin.AddUser(ctx, client.NewUser{Name: "third", Roles: []string{"analyst"}})
		return err
	})
	for name, token := range tokens {
		await(t, func() error {
			unconfirmed(func(ctx context.Context) error {
				_, err := cluster.Admin.RevokeTokens(ctx, name)
				return err
			})
			for id := 1; id <= 4; id++ {
				if status := w.ask(t.Context(), cluster.Through(id).WithToken(token), loaded, smallCost); status != http.StatusUnauthorized {
					return fmt.Errorf("node %d gives a revoked token %d", id, status)
				}
			}
			return nil
		})
		cluster.Kill(leader)
		cluster.Restart(leader)
	}
	await(t, func() error {
		if !w.try(cluster, loaded, smallCost) {
			return errors.New("no job is answered from the allowance")
		}
		return nil
	})
	if users, err := cluster.Admin.Users(t.Context()); err != nil || len(users) != 3 {
		t.Errorf("in the outage the users are %+v, %v", users, err)
	}

	proxy.Set(vaulttest.Conditions{})
	await(t, func() error {
		users, err := cluster.Admin.Users(t.Context())
		if err == nil && len(users[1].Tokens)+len(users[2].Tokens) > 0 {
			err = errors.New("the revocations are not in the catalog")
		}
		return err
	})
}

// Node 3 is away while nodes 1 and 2 sell the cap. Node 2 is then rolled back, and meets only node 3.
func TestOneRolledBackMachineSpendsNothingTwice(t *testing.T) {
	t.Parallel()
	for _, withMemory := range []bool{false, true} {
		t.Run(fmt.Sprint("with memory ", withMemory), func(t *testing.T) {
			t.Parallel()
			cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir()})
			cluster.AwaitHealthy()
			each([]int{3, 2}, cluster.Kill)
			data, config, memory := backUp(t, cluster.Node(2).Dir), backUp(t, cluster.ConfigDir(2)), clustertest.CopyMemory(t, cluster.ConfigDir(2))
			cluster.Restart(2)
			cluster.Run("user", "add", "newcomer", "--role", "analyst")
			w.spendAll(cluster)
			each([]int{1, 2}, cluster.Kill)
			data()
			config()
			if cluster.Reboot(2); withMemory {
				memory()
			}
			each([]int{2, 3}, cluster.Restart)
			if w.try(cluster, loaded, largeCost) {
				t.Fatal("the cap was spent again")
			}
			// A machine that has booted elects nobody who lacks the vault's head, so node 1 is enough to go on.
			if withMemory {
				awaitProblem(t, cluster.Admin, "shard 0 decides nothing")
			} else {
				awaitProblem(t, cluster.Admin, "the vault has entries that its disks lack")
			}
			if cluster.Restart(1); withMemory {
				restore(cluster, "--all") // node 1 exposes node 2, which may have begun it by then
			}
			w.checkOldIDs(cluster.Admin)
			w.spendAll(cluster)
			w.checkCaps(cluster, 0.99)
			refused(t, cluster, "already", "user", "add", "newcomer", "--role", "analyst")
		})
	}
}
