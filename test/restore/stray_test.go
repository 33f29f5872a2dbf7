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
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all")
	cluster.AwaitHealthy()
	files := map[string][]byte{}
	await(t, func() error {
		if parcels, _ := filepath.Glob(folder + "/segments/*/load_*/*"); len(parcels) > 0 { // the patterns are well formed
			return errors.New("the first load is not merged")
		}
		return nil
	})
	paths, _ := filepath.Glob(folder + "/segments/*/checkpoint_*/*")
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil {
			files[path] = data
		}
	}

	// Some files outlast a reload. Once another has gone, the next routine tidying is due in an hour.
	cluster.LoadMore("visits", visitsOn(loaded))
	var path string
	isDeleted := func() error {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("the vault still has a replaced file: %v", err)
		}
		return nil
	}
	await(t, func() error {
		for path = range files {
			if isDeleted() == nil {
				return nil
			}
		}
		return errors.New("the vault has all of the old files")
	})
	await(t, func() error { // that tidying may yet delete the folder
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, files[path], 0o600))
	})
	await(t, isDeleted)
}
