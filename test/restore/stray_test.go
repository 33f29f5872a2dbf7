package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestARestoredClusterDeletesAnOldFileThatReturnsToTheVault(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	cluster, _ := start(t, clustertest.Options{Vault: "file://" + folder})
	var path string
	var data []byte
	await(t, func() (err error) {
		paths, _ := filepath.Glob(folder + "/segments/*/checkpoint_*/*") // the pattern is well formed
		if len(paths) == 0 {
			return errors.New("the vault has no merged rows")
		}
		path = paths[0]
		data, err = os.ReadFile(path)
		return err
	})
	isDeleted := func() error {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("the vault still has a replaced file: %v", err)
		}
		return nil
	}
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all")
	cluster.AwaitHealthy()
	cluster.LoadMore("visits", visitsOn(loaded))
	await(t, isDeleted) // so the tidying for the last checkpoint has listed the vault, and the next is due in an hour

	await(t, func() error { // that tidying may yet delete the folder
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
	})
	await(t, isDeleted)
}
