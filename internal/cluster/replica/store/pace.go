package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction keeps a core busy for seconds, at the same moment on every replica of a shard.
// On a small machine that doubles the time of every job meanwhile. So it rests after each
// slice of work, unless it is falling behind.
const (
	compactionSlice = time.Millisecond
	restsPerSlice   = 4
	// A compaction is behind once so many tables were flushed while it wrote without a break.
	flushesAhead    = 32
	compactionBreak = time.Second
)

// pacedFS slows the files that compactions write.
type pacedFS struct {
	vfs.FS
	closing *atomic.Bool // Close waits for compactions
	flushes atomic.Int64 // since compactions last had a break
	wroteAt atomic.Pointer[time.Time]
}

func newPacedFS(fs vfs.FS, closing *atomic.Bool) *pacedFS {
	paced := &pacedFS{FS: fs, closing: closing}
	paced.wroteAt.Store(new(time.Time))
	return paced
}

func (p *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	switch {
	case err != nil:
		return nil, err
	case category == "pebble-memtable-flush":
		p.flushes.Add(1)
	case category == "pebble-compaction":
		if time.Since(*p.wroteAt.Load()) > compactionBreak {
			p.flushes.Store(0)
		}
		return &pacedFile{File: file, fs: p, restedAt: time.Now()}, nil
	}
	return file, nil
}

type pacedFile struct {
	vfs.File
	fs       *pacedFS
	restedAt time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if time.Since(f.restedAt) >= compactionSlice {
		if f.fs.flushes.Load() < flushesAhead && !f.fs.closing.Load() {
			time.Sleep(restsPerSlice * compactionSlice)
		}
		f.restedAt = time.Now()
		f.fs.wroteAt.Store(new(f.restedAt))
	}
	return f.File.Write(data)
}
