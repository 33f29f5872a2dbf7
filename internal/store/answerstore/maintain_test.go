package answerstore

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// rewrite changes every file in a folder that has the suffix.
func rewrite(t *testing.T, disk vfs.FS, dir, suffix string, change func([]byte) []byte) {
	names, err := disk.List(dir)
	must(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
	if len(names) == 0 {
		t.Fatalf("%s has no %s", dir, suffix)
	}
	for _, name := range names {
		file, err := disk.Open(dir + "/" + name)
		must(t, err)
		data, err := io.ReadAll(file)
		must(t, errors.Join(err, file.Close()))
		file, err = disk.Create(dir+"/"+name, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(change(data))
		must(t, errors.Join(err, file.Close()))
	}
}

func flipBits(data []byte) []byte {
	for i := 10; i < len(data); i += 5000 {
		data[i] ^= 1
	}
	return data
}

func TestHarmedDiskIsRepaired(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, disk, old *vfs.MemFS) *vfs.MemFS{
		"emptied": func(t *testing.T, _, _ *vfs.MemFS) *vfs.MemFS { return emptyDisk(t) },
		"old":     func(_ *testing.T, _, old *vfs.MemFS) *vfs.MemFS { return old },
		"flipped bits in answers": func(t *testing.T, disk, _ *vfs.MemFS) *vfs.MemFS {
			rewrite(t, disk, testDir, ".answers", flipBits)
			return disk
		},
		"answers cut short": func(t *testing.T, disk, _ *vfs.MemFS) *vfs.MemFS {
			rewrite(t, disk, testDir, ".answers", func(data []byte) []byte { return data[:len(data)/2] })
			return disk
		},
		"a segment deleted": func(t *testing.T, disk, _ *vfs.MemFS) *vfs.MemFS {
			must(t, disk.Remove((&segments{fs: disk, dir: testDir}).path(1)))
			return disk
		},
		"flipped bits everywhere": func(t *testing.T, disk, _ *vfs.MemFS) *vfs.MemFS {
			rewrite(t, disk, testDir, ".answers", flipBits)
			rewrite(t, disk, testDir+"/index", ".sst", flipBits)
			return disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 3)
			c.put(1, 300)
			c.settle()
			old := c.synced(2)
			c.put(1, pageKeys+300)
			c.settle()
			must(t, c.stores[2].withShelf(func(s *shelf) error { return s.db.Flush(nil) }))
			c.stores[2].Close()
			c.open(2, harm(t, c.disks[2], old))
			c.settle()
		})
	}
}

func TestIndexIsRebuiltWithoutPeers(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.put(1, 500)
	c.stores[1].Close()
	must(t, c.disks[1].RemoveAll(testDir+"/index"))
	c.open(1, c.disks[1])
	c.getAll(1)
}

func TestScrubFindsDamageThatNobodyReads(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.limits.scrub = 50 * time.Millisecond
	c.open(2, c.disks[2])
	c.put(1, 100)
	c.settle()
	before := c.segmentBytes(2)
	file, err := c.disks[2].OpenReadWrite((&segments{fs: c.disks[2], dir: testDir}).path(1), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("damage"), int64(answerAt))
	must(t, errors.Join(err, file.Close()))
	c.eventually("the answer is written again", func() bool { return c.segmentBytes(2) > before })
	c.settle()
}

func TestAnswersFollowTheNodes(t *testing.T) {
	c := newCluster(t, 6, 3)
	c.setState(catalog.Draining, 4, 5, 6)
	c.put(1, pageKeys+300)
	c.settle()

	c.setState(catalog.Active, 4, 5, 6)
	c.getAll(1)
	c.settle()

	c.isolate(6, true)
	c.setState(catalog.Lost, 6)
	c.settle(6)
	c.isolate(6, false)
	c.setState(catalog.Active, 6)
	c.setState(catalog.Draining, 1, 2, 3)
	c.getAll(1)
	c.settle()
	for _, node := range []transport.NodeID{1, 2, 3} {
		c.eventually("a drained node's space is free", func() bool { return c.segmentBytes(node) == 0 })
	}
}

func TestDrainingNodesTakeAnswersUntilTheirReplacementsHaveRun(t *testing.T) {
	c := newCluster(t, 6, 3)
	isolateReplacements := func(isolated bool) {
		for _, node := range []transport.NodeID{4, 5, 6} {
			c.isolate(node, isolated)
		}
		for _, old := range []transport.NodeID{1, 2, 3} {
			c.eventually("the old nodes have noticed", func() bool {
				return !slices.ContainsFunc([]transport.NodeID{4, 5, 6}, func(node transport.NodeID) bool { return c.Transport(old).Up(node) == isolated })
			})
		}
	}
	isolateReplacements(true)
	c.setState(catalog.Draining, 1, 2, 3)
	c.eventually("node 2 has ended a round without claiming to be done", func() bool {
		return c.stores[2].steering.Load().Arranged == c.Catalog(1).View().Arranged && c.stores[2].Status().Version == 0
	})
	c.put(1, 50)
	c.getAll(2)
	isolateReplacements(false)
	c.settle()

	isolateReplacements(true) // the old nodes may still be a shard's majority
	c.put(1, 1)
	if !slices.ContainsFunc([]transport.NodeID{1, 2}, func(old transport.NodeID) bool { return c.stores[old].Status().Surplus > 0 }) {
		t.Error("the old nodes could all be removed with a new answer")
	}
}

func TestADrainingNodeStandsInForAKeeperThatDiesBeforeItsReplacementRuns(t *testing.T) {
	c := newCluster(t, 4, 3)
	c.setState(catalog.Draining, 3)
	c.settle()
	c.isolate(4, true)
	c.isolate(2, true)
	c.put(1, 10)
}

func TestADrainedNodeNeverTakesAnAnswersOnlyCopy(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.setState(catalog.Draining, 2)
	c.settle()
	c.isolate(1, true) // node 2 was found empty, and may be removed at any moment
	key, answer := testAnswer(rand.New(rand.NewPCG(1, 1)), 100)
	if _, err := c.stores[2].putUnder(t.Context(), key, answer); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a write gave %v", err)
	}
}

func TestADrainedNodeTakesNoWriteWhoseOtherCopyMayHaveBeenRemoved(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.setState(catalog.Draining, 4, 5)
	c.settle()
	key, answer := testAnswer(rand.New(rand.NewPCG(1, 1)), 100)
	writeToDrained := func(view *catalog.View) (result error) {
		w := &write{record: newRecord(key.recordKey(), answer), end: func(err error) { result = err }, synced: []transport.NodeID{4}, untried: []transport.NodeID{5}}
		b := c.stores[5].newBatch(view, nil)
		b.addNode(w)
		b.call()
		b.receive(<-b.outcomes)
		return result
	}
	before := c.Catalog(5).View()
	must(t, writeToDrained(before))
	c.setState(catalog.Removed, 4)
	must(t, c.Catalog(5).Await(t.Context(), c.Catalog(1).View().Version))
	if err := writeToDrained(before); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a write to a removed node and a drained one gave %v", err)
	}
}

func TestNoCopyIsDroppedWhileAKeeperLacksIt(t *testing.T) {
	c := newCluster(t, 4, 3)
	c.put(1, 200)
	c.settle()
	var held, unsafe []Key
	for key := range c.answers {
		if c.has(4, key) {
			held = append(held, key)
		}
		if !c.has(3, key) {
			unsafe = append(unsafe, key)
		}
	}
	c.full[3].Store(true)
	c.setState(catalog.Draining, 4)
	c.eventually("node 4 has handed over what it can", func() bool { return c.stores[4].Status().Surplus == len(unsafe) })
	for _, key := range held {
		if c.has(4, key) != slices.Contains(unsafe, key) {
			t.Fatalf("node 4 has an answer: %v; node 3 has it: %v", c.has(4, key), c.has(3, key))
		}
	}
	c.full[3].Store(false)
	c.settle()
}

func TestNodesNeverVouchForEachOther(t *testing.T) {
	c := newCluster(t, 4, 3)
	c.put(1, 50)
	c.settle()
	store, view := c.stores[1], c.Catalog(1).View()
	c.isolate(2, true) // so that node 1 can hand nothing over
	for key, answer := range c.answers {
		keepers := Layout(view).Keepers(key.recordKey().stripe())
		must(t, store.withShelf(func(s *shelf) error {
			must(t, s.write([]record{newRecord(key.recordKey(), answer)}))
			if _, err := store.vouch(s, []recordKey{key.recordKey()}, view.Version+1); err == nil {
				t.Error("a node vouched under a catalog that it has not seen")
			}
			vouched, err := store.vouch(s, []recordKey{key.recordKey()}, view.Arranged)
			if (len(vouched) == 1) != slices.Contains(keepers, 1) {
				t.Errorf("node 1 vouched for %d answers that belong on %v", len(vouched), keepers)
			}
			return err
		}))
	}
}
