package answerstore

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A realShelf is on the real file system, where a file is not the same as its copy.
type realShelf struct {
	*shelf
	t      *testing.T
	dir    string
	random *rand.Rand
}

func newRealShelf(t *testing.T) *realShelf {
	s := &realShelf{t: t, dir: filepath.Join(t.TempDir(), "answers"), random: rand.New(rand.NewPCG(1, 1))}
	s.restart()
	t.Cleanup(func() { _ = s.close() })
	return s
}

func (s *realShelf) restart() {
	if s.shelf != nil {
		must(s.t, s.close())
	}
	var err error
	s.shelf, err = openShelf(s.t.Context(), Config{FS: vfs.Default, Dir: s.dir, Logger: slog.New(slog.DiscardHandler)}, testLimits.segmentBytes, func() {})
	must(s.t, err)
}

func (s *realShelf) newRecord() record {
	key, answer := testAnswer(s.random, 100)
	return newRecord(key.recordKey(), answer)
}

func (s *realShelf) store() record {
	r := s.newRecord()
	must(s.t, errors.Join(s.write([]record{r}), s.db.Flush(nil)))
	return r
}

func (s *realShelf) want(records ...record) {
	s.t.Helper()
	found := 0
	s.readEach(keysOf(records), func(record) bool { found++; return true })
	if found != len(records) {
		s.t.Fatalf("%d of %d confirmed records can be read", found, len(records))
	}
}

func (s *realShelf) replace(segment uint32, data []byte) {
	must(s.t, errors.Join(os.WriteFile(s.dir+".copy", data, 0o600), os.Rename(s.dir+".copy", s.segments.path(segment))))
}

func TestWhatIsConfirmedAfterTheOpenFileIsDisplacedCanBeRead(t *testing.T) {
	for name, displace := range map[string]func(*realShelf, record){
		"deleted":  func(s *realShelf, _ record) { must(s.t, os.Remove(s.segments.path(1))) },
		"replaced": func(s *realShelf, first record) { s.replace(1, first) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newRealShelf(t)
			displace(s, s.store())
			s.want(s.store(), s.store())
		})
	}
}

func TestAFileThatIsPutBackIsNeitherOverwrittenNorDeleted(t *testing.T) {
	t.Run("as the next file", func(t *testing.T) {
		s := newRealShelf(t)
		old := s.newRecord()
		s.replace(1, old)
		later := s.store()
		s.restart()
		s.want(old, later)
	})
	t.Run("over a closed file", func(t *testing.T) {
		s := newRealShelf(t)
		first, second, lost := s.newRecord(), s.newRecord(), s.store()
		s.restart()
		s.replace(1, slices.Concat(first, second))
		must(t, errors.Join(s.write([]record{lost}), s.reclaim()))
		s.restart()
		s.want(first, second, lost)
	})
	t.Run("into the open file", func(t *testing.T) {
		s := newRealShelf(t)
		old := []record{s.newRecord(), s.newRecord(), s.newRecord()}
		s.store()
		must(t, os.WriteFile(s.segments.path(1), slices.Concat(old...), 0o600))
		later := s.store()
		s.restart()
		s.scrub()
		s.want(append(old, later)...)
	})
	t.Run("after a start without it", func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.put(1, 5)
		c.settle()
		disk, path := c.disks[1], (&segments{fs: c.disks[1], dir: testDir}).path(1)
		must(t, c.stores[1].withShelf(func(s *shelf) error { return s.db.Flush(nil) }))
		c.stores[1].Close()
		must(t, disk.Rename(path, "/data/away"))
		c.open(1, disk)
		c.put(1, 5)
		must(t, disk.Rename("/data/away", path))
		c.open(1, disk)
		c.getAll(1)
	})
	t.Run("over the open file", func(t *testing.T) {
		s := newRealShelf(t)
		old, lost := s.newRecord(), s.store()
		s.replace(1, old)
		must(t, errors.Join(s.write([]record{lost}), s.reclaim()))
		s.restart()
		s.want(old, lost)
	})
}

func TestNothingIsConfirmedWhileTheFolderIsAnother(t *testing.T) {
	s := newRealShelf(t) // its index has no table yet, which it could miss by itself
	must(t, errors.Join(os.Rename(s.dir, s.dir+".away"), os.Mkdir(s.dir, 0o700)))
	if s.write([]record{s.newRecord()}) == nil {
		t.Fatal("a record was confirmed")
	}
	must(t, errors.Join(os.Remove(s.dir), os.Rename(s.dir+".away", s.dir)))
	s.want(s.store())
}

func TestTheAnswersOfADeletedFileAreAllFetchedAgain(t *testing.T) {
	for name, notice := range map[string]func(*cluster){
		"at a write": func(c *cluster) { c.put(1, 1) },
		"at a read": func(c *cluster) {
			for key := range c.answers {
				c.has(2, key)
				break
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 3)
			c.put(1, 20)
			c.settle()
			wanted, earlier := c.segmentBytes(2), maps.Clone(c.answers)
			must(t, c.disks[2].Remove((&segments{fs: c.disks[2], dir: testDir}).path(1)))
			notice(c)
			for key, answer := range c.answers {
				if earlier[key] == nil { // its bytes must not stand in for an answer that is still on its way
					wanted += int64(len(answer))
				}
			}
			c.eventually("the answers are written again", func() bool { return c.segmentBytes(2) >= wanted })
			c.settle()
		})
	}
}

func TestAFileThatIsAwayForAMomentKeepsItsAnswers(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.put(1, 20)
	c.settle()
	disk := c.disks[1]
	path := (&segments{fs: disk, dir: testDir}).path(1)
	must(t, disk.Rename(path, "/data/away"))
	for key := range c.answers {
		c.has(1, key)
	}
	c.eventually("the node has noticed", func() bool {
		status := c.stores[1].Status()
		return status.Version > 0 && status.Answers-status.Missing == 0
	})
	must(t, disk.Rename("/data/away", path))
	c.put(1, 20)
	c.open(1, disk)
	c.getAll(1)
}

func TestNothingIsDeletedWhileTheFolderIsAnother(t *testing.T) {
	s := newRealShelf(t)
	handedOver := s.newRecord()
	must(t, errors.Join(s.write([]record{handedOver}), s.remove(keysOf([]record{handedOver}))))
	must(t, errors.Join(os.Rename(s.dir, s.dir+".away"), os.Mkdir(s.dir, 0o700)))
	// The index keeps working, as it does if the other folder has one too.
	must(t, os.Symlink(filepath.Join(s.dir+".away", indexName), filepath.Join(s.dir, indexName)))
	s.replace(1, s.newRecord())
	err := s.reclaim()
	if _, gone := os.Stat(s.segments.path(1)); gone != nil || err == nil {
		t.Fatalf("reclaiming gave %v, and the other folder's file %v", err, gone)
	}
}
