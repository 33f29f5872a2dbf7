package replica

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/cluster/replica/raftlog"
)

func TestAMachinesMemoryKeepsNodesApartAndForgetsDeletedOnes(t *testing.T) {
	if err := makeMemoryFolder(); err != nil {
		t.Skip(err)
	}
	open := func(markFile string) *machineMemory {
		memory := &machineMemory{markFile: markFile, logger: slog.Default()}
		t.Cleanup(func() {
			memory.close()
			_ = ClearMemory(markFile)
		})
		return memory
	}
	// They are copies of one node, and so have the same disk.
	const stopped, deleted, hidden = 0, 1, 2
	var paths []string
	for i := range 3 {
		paths = append(paths, filepath.Join(t.TempDir(), "mark"))
		if err := os.WriteFile(paths[i], nil, 0o600); err != nil {
			t.Fatal(err)
		}
		memory := open(paths[i])
		memory.Keep(raftlog.Mark{Disk: 7, Boot: 1, Sequence: uint64(i + 1)})
		if i != hidden { // it runs on, as if in another container
			memory.close()
		}
		if i != stopped {
			_ = os.Remove(paths[i]) // the last check shows a failure
		}
	}
	if mark := open(paths[stopped]).Recall(7); mark.Sequence != stopped+1 {
		t.Errorf("a stopped node recalls %+v", mark)
	}
	if mark := open(paths[stopped]).Recall(8); mark != (raftlog.Mark{}) {
		t.Errorf("another disk recalls %+v", mark)
	}
	forgetDeletedNodes(memoryFolder(), 0)
	if left, running := MemoryFiles(paths[deleted]), MemoryFiles(paths[hidden]); len(left) != 0 || len(running) != 1 {
		t.Errorf("a deleted node has %q, and a running one %q", left, running)
	}
}

func TestTheMarkOfAStoppedNodeInAnotherContainerIsKept(t *testing.T) {
	folder := t.TempDir()
	path := filepath.Join(folder, "other")
	if err := os.WriteFile(path, append(raftlog.Mark{Disk: 7}.Append(nil), filepath.Join(folder, "unseen", "mark")...), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, spare := range []int{spareMemoryFiles, 0} {
		forgetDeletedNodes(folder, spare)
		if _, err := os.Stat(path); (err == nil) != (spare > 0) {
			t.Errorf("with %d files to spare, it gives %v", spare, err)
		}
	}
}
