package replica

import (
	"fmt"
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
	}
	if mark := open(paths[stopped]).Recall(7); mark.Sequence != stopped+1 {
		t.Errorf("a stopped node recalls %+v", mark)
	}
	if mark := open(paths[stopped]).Recall(8); mark != (raftlog.Mark{}) {
		t.Errorf("another disk recalls %+v", mark)
	}
	links := t.TempDir() // since other tests' nodes share the machine's folder
	link := func(node int) string { return filepath.Join(links, fmt.Sprint(node)) }
	for node, path := range paths {
		if err := os.Symlink(MemoryFiles(path)[0], link(node)); err != nil {
			t.Fatal(err)
		}
	}
	_, _ = os.Remove(paths[deleted]), os.Remove(paths[hidden]) // the last check shows a failure
	forgetDeletedNodes(links, 0)
	for node := range paths {
		if _, err := os.Stat(link(node)); (err != nil) != (node == deleted) {
			t.Errorf("the file of node %d gives %v", node, err)
		}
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
