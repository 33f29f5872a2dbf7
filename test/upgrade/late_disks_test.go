package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/testing/clustertest"
)

// startRelease starts a release's three nodes, after hiding the folders of answers that match the patterns. mount brings those back.
func startRelease(t *testing.T, release string, late ...string) (c *clustertest.Cluster, mount func()) {
	dir := t.TempDir()
	unpack(t, archiveOf(visitsArchives, release), dir)
	var hidden []string
	for _, pattern := range late {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, path := range paths {
			clustertest.Must(t, os.Rename(path, path+".late"))
			// The mount point has what an earlier start without the disk left there.
			clustertest.Must(t, os.MkdirAll(filepath.Join(path, "index"), 0o700))
			clustertest.Must(t, os.WriteFile(filepath.Join(path, "format.1"), nil, 0o600))
			hidden = append(hidden, path[len(dir):])
		}
	}
	c = clustertest.Start(t, clustertest.Options{CopyOf: os.DirFS(dir)})
	return c, func() {
		for id := 1; id <= 3; id++ {
			c.Kill(id)
		}
		for _, path := range hidden {
			clustertest.Must(t, os.RemoveAll(c.Dir+path))
			clustertest.Must(t, os.Rename(c.Dir+path+".late", c.Dir+path))
		}
		for id := 1; id <= 3; id++ {
			c.Restart(id)
		}
	}
}

func replace(c *clustertest.Cluster, old, added int) {
	c.Run("cluster", "add", "--dir", c.Dir, "--replace", fmt.Sprint(old))
	c.Restart(added)
}

func TestDisksThatAreLateInTheUpgradeAreAwaited(t *testing.T) {
	c, mount := startRelease(t, "0.2.0", "data/*/answers")
	replace(c, 1, 4)
	clustertest.Await(t, func() error {
		output, err := c.Command("cluster", "remove", "1", "--wait", "0s").CombinedOutput()
		if err == nil {
			t.Fatalf("the removal gave %s", output)
		}
		if !bytes.Contains(output, []byte("stored answers are on no other running node")) {
			return fmt.Errorf("the removal gave %s", output)
		}
		return nil
	})
	mount()
	c.AwaitHealthy()
	c.Run("cluster", "remove", "1", "--wait", "2m")
}

// The new nodes come while node 3 is down, so the catalog has yet to record the upgrade.
func TestNoDiskIsAwaitedAfterAPlainUpgrade(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0"} {
		t.Run(release, func(t *testing.T) {
			c, _ := startRelease(t, release)
			c.Kill(3)
			for id := 4; id <= 5; id++ {
				c.Run("cluster", "add", "--dir", c.Dir)
				c.Restart(id)
			}
			c.Restart(3)
			c.AwaitHealthy()
			for _, id := range []string{"1", "4"} {
				c.Run("cluster", "drain", id)
				c.Run("cluster", "remove", id, "--wait", "2m")
			}
		})
	}
}
