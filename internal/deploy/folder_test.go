package deploy

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"ration/internal/server/node"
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

func TestALocalClusterThatGrewUnmarkedIsMarkedWhenItStarts(t *testing.T) {
	options := Options{Dir: t.TempDir(), Nodes: 1}
	folder, err := OpenLocal(options)
	must(t, err)
	must(t, folder.writeNode(folder.ConfigDir(2), 2, Site{Host: loopback, Port: 7402, PeerPort: 7403}, nil))
	_, err = OpenLocal(Options{Dir: options.Dir})
	must(t, err)
	_, err = os.Stat(filepath.Join(folder.ConfigDir(1), node.FoundedFile))
	must(t, err)
}
