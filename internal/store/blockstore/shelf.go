package blockstore

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"ration/internal/catalog"
	"ration/internal/durable"
	"ration/internal/store/scanning"
)

// parallelWrites lets the file system commit several syncs together.
const parallelWrites = 16

// shelf is a node's own copies: a directory with a file for each.
type shelf struct {
	dir    string
	logger *slog.Logger
	nudge  func() // asks for a round of maintenance
	view   func() *catalog.View
	disk   vfs.FS // tells the free space
	reader scanning.Reader[*blockCopy, image]
	// arrivingBytes counts the drafts' blocks that are being written.
	arrivingBytes atomic.Int64
	// changing is read-locked by writers of files and locked by their remover,
	// so that a removal never takes a file that was just written.
	changing sync.RWMutex
	closed   bool // guarded by changing

	mutex  sync.RWMutex
	copies index
	leases map[uint64]time.Time // by load: when it last showed signs of life
	drafts map[uint64]Draft     // by load, of those that were put since the process started

	// writing has the keys that are being written. With two writers at once, a
	// copy could have the digest of one and the file of the other.
	writing map[key]bool
	written sync.Cond
}

// openShelf lists the files and reads none of them.
func openShelf(dir string, logger *slog.Logger, nudge func(), view func() *catalog.View) (*shelf, error) {
	if err := durable.MakeFolder(vfs.Default, dir); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	s := &shelf{
		dir: dir, logger: logger, nudge: nudge, view: view, disk: vfs.Default,
		copies: index{}, leases: map[uint64]time.Time{}, drafts: map[uint64]Draft{}, writing: map[key]bool{},
	}
	s.written.L = &s.mutex
	for _, file := range files {
		if k, ok := parseFileName(file.Name()); ok {
			s.copies.put(&blockCopy{key: k, shelf: s})
			s.leases[k.load] = time.Now()
		} else if isDraft(file.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, file.Name())))
		}
	}
	// A crash may have left names that are listed but not yet durable.
	return s, errors.Join(err, durable.SyncFolder(vfs.Default, dir))
}

// find returns the copies, not known to be damaged, of some of the keys, and
// the other keys. Both keep the order of the keys.
func (s *shelf) find(keys []key) (found []*blockCopy, absent []key) {
	found = make([]*blockCopy, 0, len(keys))
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for k, c := range s.copies.lookUp(keys) {
		if c != nil && !c.damaged.Load() {
			found = append(found, c)
		} else {
			absent = append(absent, k)
		}
	}
	return found, absent
}

// list returns every copy, damaged ones too.
func (s *shelf) list() []*blockCopy {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(s.copies.all)
}

// write syncs a file for each key, unless the shelf has that file already.
func (s *shelf) write(keys []key, files [][]byte) error {
	if len(keys) != len(files) {
		return errors.New("the keys and the files differ in number")
	}
	defer s.lock(keys)()
	s.changing.RLock()
	defer s.changing.RUnlock()
	if s.closed {
		return os.ErrClosed
	}
	s.renew(keys)
	written := make([]*blockCopy, len(keys))
	var writers errgroup.Group
	writers.SetLimit(parallelWrites)
	for i, k := range keys {
		writers.Go(func() (err error) {
			written[i], err = s.writeOne(k, files[i])
			return err
		})
	}
	failure := writers.Wait()
	if err := durable.SyncFolder(vfs.Default, s.dir); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range written {
		if c != nil {
			s.copies.put(c)
		}
	}
	return failure
}

// close waits for the writes that are under way, and refuses any more.
func (s *shelf) close() {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.closed = true
}

// lock waits until nobody else is writing any of the keys.
func (s *shelf) lock(keys []key) (unlock func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for slices.ContainsFunc(keys, func(k key) bool { return s.writing[k] }) {
		s.written.Wait()
	}
	for _, k := range keys {
		s.writing[k] = true
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, k := range keys {
			delete(s.writing, k)
		}
		s.written.Broadcast()
	}
}

// committed returns catalog.Load.Digest for a key, and whether the node's catalog has its load.
func (s *shelf) committed(k key) (digest string, committed bool) {
	if dataset := s.view().DatasetByID(k.dataset); dataset != nil {
		if load := dataset.LoadOf(k.load, k.day); load != nil {
			return load.Digest(k.day), true
		}
	}
	return "", false
}

// writeOne returns the new copy, or nil if it made none.
func (s *shelf) writeOne(k key, file []byte) (*blockCopy, error) {
	if _, err := unseal(k, file); err != nil {
		return nil, err
	}
	digest := digestOf(file)
	if committed, _ := s.committed(k); committed != "" && committed != digest {
		return nil, ErrAltered
	}
	if found, _ := s.find([]key{k}); len(found) > 0 {
		if old, err := found[0].read(onHeap); err == nil && bytes.Equal(old, file) {
			return nil, nil
		} else if err == nil {
			return nil, ErrAltered
		}
	}
	c := &blockCopy{key: k, shelf: s}
	if err := durable.WriteFile(c.path(), file); err != nil {
		return nil, err
	}
	info, err := os.Stat(c.path())
	if err != nil {
		return nil, err
	}
	c.digest.Store(&digest)
	c.checked.Store(&check{time.Now(), info})
	return c, nil
}

// remove deletes copies, except those that were written anew in the meantime.
func (s *shelf) remove(copies []*blockCopy) {
	for _, c := range copies {
		s.changing.Lock()
		s.mutex.Lock()
		current := s.copies.remove(c)
		s.mutex.Unlock()
		if current {
			if err := os.Remove(c.path()); err != nil && !errors.Is(err, os.ErrNotExist) {
				s.logger.Error("cannot delete a block", "error", err)
			}
		}
		s.changing.Unlock()
	}
}

// renew extends the lease of the keys' loads. Leases run on the monotonic clock
// and start afresh with the process, so no jump in time can end one.
func (s *shelf) renew(keys []key) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, k := range keys {
		s.leases[k.load] = now
	}
}

func (s *shelf) noteDraft(draft Draft) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drafts[draft.ID] = draft
}

// overtaken reports whether the uncommitted load of a key is known to have lost to another.
func (s *shelf) overtaken(view *catalog.View, k key) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	dataset, draft := view.DatasetByID(k.dataset), s.drafts[k.load]
	return dataset != nil && dataset.Overtaken(draft.Days, draft.Base)
}

// idle returns how long ago a load's lease was last renewed.
func (s *shelf) idle(load uint64) time.Duration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return time.Since(s.leases[load])
}

// sound returns, in their order, the keys whose files are intact, and their digests.
func (s *shelf) sound(keys []key) (sound []key, digests [][]byte) {
	copies, _ := s.find(keys)
	for _, c := range copies {
		if c.sound(forever) {
			sound, digests = append(sound, c.key), append(digests, []byte(*c.digest.Load()))
		}
	}
	return sound, digests
}
