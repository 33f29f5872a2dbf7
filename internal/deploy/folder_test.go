package deploy

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"ration/internal/cluster/transport"
	"ration/internal/server/node"
	"ration/internal/vault"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var oneSite = []Site{{Host: loopback, Port: 7400, PeerPort: 7401}}

func TestOneOfSeveralInitsAtOnceWritesTheFolder(t *testing.T) {
	for range 10 {
		dir := t.TempDir()
		var winner atomic.Pointer[Folder]
		var inits sync.WaitGroup
		for range 4 {
			inits.Go(func() {
				if folder, err := Init(dir, oneSite, Shape{}); err == nil && winner.Swap(folder) != nil {
					t.Error("two inits succeeded")
				}
			})
		}
		inits.Wait()
		stored, err := Open(dir)
		must(t, err)
		if winner.Load() == nil || stored.ClusterID() != winner.Load().ClusterID() {
			t.Fatal("the folder is not that of an init that succeeded")
		}
	}
}

func TestInitKeepsSecretsWhoseConfigurationsWereMovedAway(t *testing.T) {
	dir := t.TempDir()
	_, err := Init(dir, oneSite, Shape{})
	must(t, err)
	must(t, os.RemoveAll(filepath.Join(dir, "config")))
	if _, err := Init(dir, oneSite, Shape{}); err == nil {
		t.Error("a second init replaced the secrets")
	}
}

func TestOnlyANodeOnThisMachineIsLeftAnOrderAndOnlyOnce(t *testing.T) {
	folder, err := Init(t.TempDir(), []Site{{Host: "a.example.org", Port: 7400, PeerPort: 7401}}, Shape{})
	must(t, err)
	config, err := node.ReadConfig(folder.ConfigDir(1))
	must(t, err)
	if config.OrderFile != "" || config.Disks == node.TemporaryDisks {
		t.Errorf("another machine's node has the settings %+v", config)
	}
	must(t, folder.AddNode(2, oneSite[0], nil))
	must(t, os.Remove(filepath.Join(folder.Dir, orderFile(2)))) // as its first start does
	must(t, folder.AddNode(2, oneSite[0], nil))
	if orders, _ := filepath.Glob(filepath.Join(folder.Dir, "orders", "*")); len(orders) > 0 {
		t.Errorf("there are the orders %q", orders)
	}
}

func TestANewNodeGetsTheVaultOfAMember(t *testing.T) {
	folder, err := Init(t.TempDir(), oneSite, Shape{})
	must(t, err)
	must(t, folder.AddNode(2, oneSite[0], nil))
	must(t, node.UpdateVaultConfig(folder.ConfigDir(1), vault.Config{URL: "file:///old"}))
	must(t, node.UpdateVaultConfig(folder.ConfigDir(2), vault.Config{URL: "file:///moved"}))
	must(t, folder.AddNode(3, oneSite[0], map[transport.NodeID]string{2: "b:1", 3: "c:1"}))
	if config, err := node.ReadVaultConfig(folder.ConfigDir(3)); config.URL != "file:///moved" {
		t.Errorf("with node 1 removed, the new node has %q, %v", config.URL, err)
	}
}
