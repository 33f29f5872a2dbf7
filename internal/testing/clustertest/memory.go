package clustertest

import (
	"os"
	"path/filepath"
	"testing"

	"ration/internal/cluster/replica"
	"ration/internal/server/node"
)

// MarkFile returns the path of a node's mark_file, if that has not been moved.
func MarkFile(configDir string) string {
	return filepath.Join(configDir, node.DefaultConfig().MarkFile)
}

// Reboot takes from a stopped node's machine what a boot would.
func (c *Cluster) Reboot(id int) {
	c.t.Helper()
	Must(c.t, replica.ClearMemory(MarkFile(c.ConfigDir(id))))
}

// CopyMemory takes the part of a machine's snapshot that is not on its disks. Put back with
// them, it leaves a stopped node no way to know that it was rolled back.
func CopyMemory(t testing.TB, configDir string) (restore func()) {
	copies := map[string][]byte{}
	for _, path := range replica.MemoryFiles(MarkFile(configDir)) {
		var err error
		copies[path], err = os.ReadFile(path)
		Must(t, err)
	}
	return func() {
		Must(t, replica.ClearMemory(MarkFile(configDir)))
		for path, content := range copies {
			Must(t, os.WriteFile(path, content, 0o600))
		}
	}
}
