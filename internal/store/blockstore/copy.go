package blockstore

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/store/scanning"
)

// blockCopy is this node's copy of a block.
//
// Scans read private memory that was checked after it was filled. A mapping of
// the file would be cheaper to set up, but damage done to the file later would
// show through it, into answers.
type blockCopy struct {
	key     key
	shelf   *shelf
	sameDay *blockCopy // the next in the index's list

	// damaged says that the last read failed. The file stays until it is
	// replaced, since the fault may pass and the copy may be the last one.
	damaged atomic.Bool
	checked atomic.Pointer[check] // nil until the file was read or written
	image   atomic.Pointer[image] // nil unless the copy is kept in memory

	digest atomic.Pointer[string] // nil until the file was read or written
	vetted atomic.Bool            // the catalog names that digest
}

// check records when a file was last found sound, and what it looked like.
type check struct {
	at   time.Time
	info os.FileInfo
}

// image is a checked file in memory. Its bytes are valid only while the image
// itself is reachable, so a user ends with runtime.KeepAlive.
type image struct {
	file  []byte
	block *column.DayBlock
}

func (c *blockCopy) path() string { return filepath.Join(c.shelf.dir, c.key.fileName()) }

func onHeap(size int) ([]byte, error) { return make([]byte, size), nil }

// read reads and checks the file, and notes the outcome.
func (c *blockCopy) read(allocate func(size int) ([]byte, error)) ([]byte, error) {
	return c.readWithProgress(allocate, func() {})
}

func (c *blockCopy) readWithProgress(allocate func(size int) ([]byte, error), step func()) (data []byte, err error) {
	defer func() { c.note(err) }()
	file, err := os.Open(c.path())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > MaxBlockBytes+trailerBytes {
		return nil, errDamaged
	}
	if data, err = allocate(int(info.Size())); err != nil {
		return nil, err
	}
	if err := scanning.ReadInSteps(file, data, step); err != nil {
		return nil, err
	}
	if _, err := unseal(c.key, data); err != nil {
		return nil, err
	}
	if c.digest.Load() == nil {
		c.digest.Store(new(digestOf(data)))
	}
	if !c.vet() {
		return nil, errOtherRows
	}
	c.checked.Store(&check{time.Now(), info})
	return data, nil
}

var errOtherRows = errors.New("its load was committed with other rows")

// vet reports whether a copy that has been read or written may be used. An upload that failed
// can leave other rows under a key than were committed, and such a copy counts as damaged.
func (c *blockCopy) vet() bool {
	if c.vetted.Load() {
		return true
	}
	digest, committed := c.shelf.committed(c.key)
	if digest != "" && digest != *c.digest.Load() {
		c.image.Store(nil)
		c.note(errOtherRows)
		return false
	}
	if committed {
		c.vetted.Store(true)
	}
	return true
}

// kept returns the copy's image in memory, or nil.
func (c *blockCopy) kept() *image {
	if kept := c.image.Load(); kept != nil && c.vet() {
		return kept
	}
	return nil
}

// note records the outcome of a read. A copy in memory stays usable regardless.
func (c *blockCopy) note(err error) {
	wasDamaged := c.damaged.Swap(err != nil && c.image.Load() == nil)
	if err == nil {
		return
	}
	// A fault that lasts, as on a full disk, is reported once.
	if wasSound := c.checked.Swap(nil) != nil; wasSound || c.damaged.Load() && !wasDamaged {
		c.shelf.logger.Error("a block is unreadable, and will be rebuilt", "file", c.path(), "error", err)
		c.shelf.nudge()
	}
}

// sound reports whether the file is intact. It reads the file only if the last
// check is older than maxAge, or the file's size or date has changed since.
func (c *blockCopy) sound(maxAge time.Duration) bool {
	if last := c.checked.Load(); last != nil && time.Since(last.at) < maxAge {
		if info, err := os.Stat(c.path()); err == nil && info.Size() == last.info.Size() && info.ModTime().Equal(last.info.ModTime()) {
			return c.vet()
		}
	}
	_, err := c.read(onHeap)
	return err == nil
}

// file returns the checked file, from memory if it is there.
func (c *blockCopy) file() ([]byte, error) {
	if kept := c.kept(); kept != nil {
		defer runtime.KeepAlive(kept)
		return slices.Clone(kept.file), nil
	}
	return c.read(onHeap)
}

// open returns the block. It keeps it in memory if there is room. See reader.Read for mostChecks.
func (c *blockCopy) open(dataset *catalog.Dataset, memory *scanning.Memory, mostChecks int64) (*image, error) {
	if kept := c.kept(); kept != nil {
		return kept, nil
	}
	return c.shelf.reader.Read(c, mostChecks, func(step func()) (*image, error) { return c.load(dataset, memory, step) })
}

// load is the part of open that may hang with the disk. One runs at a time for a copy.
func (c *blockCopy) load(dataset *catalog.Dataset, memory *scanning.Memory, step func()) (*image, error) {
	if kept := c.kept(); kept != nil {
		return kept, nil
	}
	var err error
	opened, keep := new(image), false
	opened.file, err = c.readWithProgress(func(size int) ([]byte, error) {
		if keep = memory.HasRoom(size); keep {
			return scanning.Allocate(memory, opened, size)
		}
		return onHeap(size)
	}, step)
	if err != nil {
		return nil, err
	}
	if opened.block, err = column.Open(dataset.Schema.Tables[0], opened.file[:len(opened.file)-trailerBytes]); err != nil {
		err = errors.Join(errDamaged, err)
		c.note(err)
		return nil, err
	}
	if keep {
		c.image.Store(opened)
	}
	return opened, nil
}
