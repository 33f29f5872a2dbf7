package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/raftlog"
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

// NeedTimeNamespaces skips a test where LoseTime cannot work.
func NeedTimeNamespaces(t testing.TB) {
	if output, err := exec.Command("unshare", "--time", "--monotonic=-1", "cmp", "/proc/self/ns/time", "/proc/self/ns/time_for_children").CombinedOutput(); err != nil {
		t.Skipf("no process can be given a clock of its own: %v: %s", err, output)
	}
}

// LoseTime puts the uptime of a stopped node's machine back by whole seconds, as resuming a snapshot does. It works once for a node.
// A negative loss sets it forward.
func (c *Cluster) LoseTime(id int, lost time.Duration) {
	p := c.processes[id]
	p.Command = append([]string{"unshare", "--time", fmt.Sprint("--monotonic=", -int(lost.Seconds()))}, p.Command...)
}

// CopyMemory takes the part of a machine's snapshot that is not on its disks. Put back with
// them, it leaves a stopped node no way to know that it was rolled back: it is as if a hypervisor
// had restored the files' change times, and set the machine's clock forward. LoseTime leaves the clock behind.
func CopyMemory(t testing.TB, configDir string) (restore func()) {
	restoreFiles := CopyMemoryFiles(t, configDir)
	return func() {
		restoreFiles()
		for _, path := range replica.MemoryFiles(MarkFile(configDir)) {
			if !strings.Contains(path, "-leads") && !strings.Contains(path, "-pulse") { // a mark with no stamp passes, as one with its old change time would
				Must(t, os.Truncate(path, int64(raftlog.MarkBytes+len(MarkFile(configDir)))))
			}
		}
	}
}

// CopyMemoryFiles is CopyMemory by a program that copies files.
func CopyMemoryFiles(t testing.TB, configDir string) (restore func()) {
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
