package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault"
)

// readable returns the files in a vault that a configuration folder opens, each with its tag, and counts the others.
func readable(t *testing.T, config string) (files map[string]vault.Tag, closed int) {
	store, err := node.OpenVault(config)
	must(t, err)
	files = map[string]vault.Tag{}
	for name, err := range store.List(t.Context(), "") {
		must(t, err)
		if _, tag, err := store.Get(t.Context(), name); err == nil {
			files[name] = tag
		} else if errors.Is(err, vault.ErrNoKey) {
			closed++
		}
	}
	return files, closed
}

func TestARemovedNodeReadsNothingThatIsWrittenLater(t *testing.T) {
	t.Parallel()
	for _, isAttachedLater := range []bool{false, true} {
		t.Run(fmt.Sprint("attached later: ", isAttachedLater), func(t *testing.T) {
			t.Parallel()
			url := "file://" + t.TempDir()
			cluster, w := start(t, clustertest.Options{Nodes: 4, Vault: map[bool]string{false: url}[isAttachedLater]})
			w.mustAnswer(cluster, loaded, smallCost)
			cluster.Run("cluster", "drain", "1")
			cluster.Run("cluster", "remove", "1")
			var before map[string]vault.Tag
			if isAttachedLater {
				cluster.Run("vault", "attach", url, "--dir", cluster.Dir)
				must(t, node.UpdateVaultConfig(cluster.ConfigDir(1), vault.Config{URL: url}))
			} else {
				before, _ = readable(t, cluster.ConfigDir(1))
			}
			newDay := cluster.LoadMore("visits", visitsOn(day.Range{First: late.Last + 1, Last: late.Last + 1}))
			w.mustAnswer(cluster, newDay, smallCost)
			cluster.AwaitHealthy()

			after, closed := readable(t, cluster.ConfigDir(1))
			for name, tag := range after {
				if before[name] != tag && name != "label" && name != "keys" && !strings.HasPrefix(name, "probes/") {
					t.Errorf("the removed node reads %s", name)
				}
			}
			if closed == 0 {
				t.Error("no file is closed to the removed node")
			}
			refused(t, cluster, "key was replaced", "vault", "drill", "--config", cluster.ConfigDir(1))
			loseDisks(t, cluster, 2, 3, 4)
			restore(cluster, "--all")
			cluster.AwaitHealthy()
			w.checkOldIDs(cluster.Admin)
			w.mustAnswer(cluster, day.Range{First: early.First, Last: newDay.Last}, smallCost)
		})
	}
}

// The only member is at last a node that the operator's copy of the cluster's folder has never heard of.
func TestAFolderFromBeforeEveryMemberRestores(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	cluster, w := start(t, clustertest.Options{Nodes: 1, Vault: "file://" + path})
	for id := 1; id <= 2; id++ {
		w.mustAnswer(cluster, loaded, smallCost)
		cluster.Run("cluster", "add", "--dir", cluster.Dir, "--replace", fmt.Sprint(id))
		cluster.Restart(id + 1)
		cluster.Run("cluster", "remove", fmt.Sprint(id))
		cluster.Wait(id)
		cluster.Admin = cluster.Through(id + 1)
	}
	w.mustAnswer(cluster, loaded, smallCost)
	must(t, os.Remove(filepath.Join(path, "keys")))
	await(t, func() error { return cluster.Command("vault", "drill", "--config", cluster.ConfigDir(3)).Run() })
	cluster.AwaitHealthy()

	cluster.Kill(3)
	must(t, errors.Join(os.RemoveAll(cluster.Node(3).Dir), os.RemoveAll(cluster.ConfigDir(2)), os.RemoveAll(cluster.ConfigDir(3))))
	must(t, os.Remove(filepath.Join(cluster.ConfigDir(1), "removed")))
	cluster.Run("vault", "admit", "--dir", cluster.Dir)
	refused(t, cluster, "key was replaced", "vault", "drill", "--config", cluster.ConfigDir(1))
	cluster.Restart(3)
	cluster.Run("restore", "--config", cluster.ConfigDir(3), "--all", "--yes", "--wait", clustertest.Patience.String())
	cluster.AwaitHealthy()
	w.checkOldIDs(cluster.Admin)
	w.mustAnswer(cluster, loaded, smallCost)
}

func TestAMemberThatIsDownAtARemovalStillOpensTheVault(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4, Vault: "file://" + t.TempDir()})
	cluster.Run("cluster", "drain", "4")
	for _, id := range []int{1, 2} { // so that each has had a link to node 3
		await(t, func() error {
			if status, err := cluster.Through(id).Status(t.Context()); !status.Healthy {
				return fmt.Errorf("the problems are %q, %v", status.Problems, err)
			}
			return nil
		})
	}
	cluster.Kill(3)
	cluster.Run("cluster", "remove", "4", "--lose", "answers,blocks,replicas")
	cluster.Run("vault", "drill", "--config", cluster.ConfigDir(3))
}

func TestAdmittingPassesOverTheVaultThatARemovedNodeHad(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 2, Replicas: 1, Vault: "file://" + t.TempDir()})
	own := t.TempDir() // the operator's copy, in which no node notes its removal
	clustertest.Must(t, os.CopyFS(filepath.Join(own, "config"), os.DirFS(filepath.Join(cluster.Dir, "config"))))
	clustertest.Must(t, os.Link(filepath.Join(cluster.Dir, "secrets.json"), filepath.Join(own, "secrets.json")))
	cluster.Run("cluster", "drain", "1")
	cluster.Run("cluster", "remove", "1")
	clustertest.Must(t, os.WriteFile(filepath.Join(own, "config/node1/vault.yaml"), []byte("url: file://"+t.TempDir()), 0o600))
	cluster.Run("vault", "admit", "--dir", own)
}
