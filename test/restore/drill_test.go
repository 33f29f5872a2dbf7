package restore

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault"
)

// overtaken is a vault that holds up its reads of rows, and names the first.
type overtaken struct {
	vault.Store
	first  chan string
	resume context.Context
}

func (o overtaken) Get(ctx context.Context, name string) ([]byte, vault.Tag, error) {
	if strings.HasPrefix(name, "segments/") {
		select {
		case o.first <- name:
		default:
		}
		<-o.resume.Done()
	}
	return o.Store.Get(ctx, name)
}

func TestADrillThatALoadOvertakesMissesNothing(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, clustertest.Options{Nodes: 1, Vault: "file://" + t.TempDir()})
	restorer, err := node.OpenRestorer(cluster.ConfigDir(1))
	must(t, err)
	held, resume := context.WithCancel(t.Context())
	store := overtaken{restorer.Store, make(chan string, 1), held}
	restorer.Store = store
	var drilling sync.WaitGroup
	defer drilling.Wait()
	defer resume()
	drilling.Go(func() {
		defer close(store.first)
		if drill, err := restorer.Drill(t.Context()); err != nil || drill.Blocks == 0 {
			t.Errorf("the drill read %d files of rows: %v", drill.Blocks, err)
		}
	})
	name := <-store.first
	cluster.LoadMore("visits", visitsOn(loaded))
	await(t, func() error {
		if _, _, err := store.Store.Get(t.Context(), name); !vault.IsLost(err) {
			return fmt.Errorf("%s is not deleted: %v", name, err)
		}
		return nil
	})
}
