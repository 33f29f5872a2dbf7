package database

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A guard is a file system that hides from Pebble the errors that it cannot take.
//
// Pebble 2.1 recovers from a failed write to a table. But it exits when a write to
// its manifest or a sync of its folder fails, panics when one to a blob file does,
// and leaves compactions running on closed caches when Open fails in its last steps.
//
// So at the first such error the guard reports it, and freezes the folder: from
// then on these operations seem to succeed and do nothing. The folder stays as a
// crash at that moment would have left it, which the next Open recovers from.
type guard struct {
	vfs.FS
	fail func(error)

	mutex   sync.Mutex
	cause   error           // why the folder is frozen, or nil
	spoiled map[string]bool // files that lack some of their writes
	orphans map[string]bool // tables made since, which the manifest on disk does not name
	listing []string        // the last one that succeeded
}

const (
	tableSuffix = ".sst"
	logSuffix   = ".log" // Pebble makes one at each Open, though it logs nothing
)

func newGuard(fs vfs.FS, fail func(error)) *guard {
	return &guard{FS: fs, fail: fail, spoiled: map[string]bool{}, orphans: map[string]bool{}}
}

func (g *guard) failure() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.cause
}

// try carries out an operation on a file unless the folder is frozen, and reports
// whether it succeeded.
func (g *guard) try(name string, operation func() error) bool {
	err := g.failure()
	if err == nil {
		err = operation()
	}
	if err == nil {
		return true
	}
	g.fail(err)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.cause == nil {
		g.cause = err
	}
	g.spoiled[name] = true
	return false
}

func (g *guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, tableSuffix) {
		return g.create(name, func() (vfs.File, error) { return g.FS.Create(name, category) })
	}
	// Flushes must go on, or a writer that waits for one would keep the DB from closing.
	g.mutex.Lock()
	if g.cause != nil {
		g.orphans[name] = true
	}
	g.mutex.Unlock()
	return g.FS.Create(name, category)
}

func (g *guard) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.create(name, func() (vfs.File, error) { return g.FS.ReuseForWrite(old, name, category) })
}

func (g *guard) create(name string, create func() (vfs.File, error)) (file vfs.File, err error) {
	created := g.try(name, func() error {
		file, err = create()
		return err
	})
	if !created {
		file = vfs.NewMemFile(nil)
	}
	return guardedFile{file, g, name}, nil
}

// Open keeps a spoiled file from being taken for damage.
func (g *guard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	g.mutex.Lock()
	spoiled, cause := g.spoiled[name], g.cause
	g.mutex.Unlock()
	if spoiled {
		return nil, cause
	}
	return g.FS.Open(name, options...)
}

func (g *guard) OpenDir(name string) (vfs.File, error) {
	dir, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedFile{dir, g, name}, nil
}

func (g *guard) Rename(old, name string) error {
	g.try(name, func() error { return g.FS.Rename(old, name) })
	return nil
}

func (g *guard) Remove(name string) error {
	g.mutex.Lock()
	needed := g.cause != nil && !g.orphans[name] && !strings.HasSuffix(name, logSuffix)
	g.mutex.Unlock()
	if needed {
		return nil
	}
	return g.FS.Remove(name)
}

// List hides an error once it has an earlier listing to give, as it has in Open's last steps.
func (g *guard) List(dir string) ([]string, error) {
	names, err := g.FS.List(dir)
	g.mutex.Lock()
	if err == nil {
		g.listing = names
	}
	names = g.listing
	g.mutex.Unlock()
	if err == nil || names == nil {
		return names, err
	}
	g.try(dir, func() error { return err })
	return names, nil
}

type guardedFile struct {
	vfs.File
	guard *guard
	name  string
}

func (f guardedFile) Write(data []byte) (int, error) {
	f.guard.try(f.name, func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f guardedFile) Sync() error {
	f.guard.try(f.name, f.File.Sync)
	return nil
}

func (f guardedFile) SyncData() error {
	f.guard.try(f.name, f.File.SyncData)
	return nil
}

func (f guardedFile) SyncTo(length int64) (complete bool, _ error) {
	f.guard.try(f.name, func() (err error) {
		complete, err = f.File.SyncTo(length)
		return err
	})
	return complete, nil
}

// Preallocate is only a hint, and takes room that a full disk lacks.
func (f guardedFile) Preallocate(_, _ int64) error { return nil }

func (f guardedFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.guard.try(f.name, func() error { return err })
	}
	return nil
}
