package simulation

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"

	"ration/internal/cluster/replica/raftlog"
)

var errDisk = errors.New("the simulated disk failed")

// A disk is a node's data folder.
type disk struct {
	files  map[string]*file
	stores map[uint64]savepoint // as of the last flush
}

func newDisk() *disk { return &disk{files: map[string]*file{}, stores: map[uint64]savepoint{}} }

// clone is a backup of what has been synced.
func (d *disk) clone() *disk {
	backup := &disk{files: map[string]*file{}, stores: maps.Clone(d.stores)}
	for name, f := range d.files {
		backup.files[name] = f.clone()
	}
	return backup
}

func (d *disk) names() []string { return slices.Sorted(maps.Keys(d.files)) }

func (d *disk) hasSynced(data []byte) bool {
	for _, f := range d.files {
		if bytes.Contains(f.synced, data) {
			return true
		}
	}
	return false
}

// A file has what reads see, and what would survive a power cut.
type file struct {
	cached, synced []byte
	unsynced       []write
	atomic         bool // it fits one sector, so a write is never torn
}

type write struct {
	offset int
	data   []byte
}

func (w write) onto(content []byte) []byte {
	if missing := w.offset + len(w.data) - len(content); missing > 0 {
		content = append(content, make([]byte, missing)...)
	}
	copy(content[w.offset:], w.data)
	return content
}

func (f *file) clone() *file {
	return &file{cached: slices.Clone(f.synced), synced: slices.Clone(f.synced), atomic: f.atomic}
}

func (f *file) sync() {
	for _, write := range f.unsynced {
		f.synced = write.onto(f.synced)
	}
	f.unsynced = nil
}

// losePower keeps all, none, the start or the end of each unsynced write.
func (f *file) losePower(w *world) {
	for _, whole := range f.unsynced {
		cut := pick(w.random, 0, len(whole.data), w.random.IntN(len(whole.data)+1))
		if f.atomic {
			cut = pick(w.random, 0, len(whole.data))
		}
		start, end := write{whole.offset, whole.data[:cut]}, write{whole.offset + cut, whole.data[cut:]}
		f.synced = pick(w.random, start, end).onto(f.synced)
	}
	*f = *f.clone()
}

// A handle is a process's raftlog.File. Each change is a point at which the
// process may crash, or be told of a failure that may not have been one.
type handle struct {
	*file
	process *process
}

func (h handle) ReadAt(buffer []byte, offset int64) (int, error) {
	count := copy(buffer, h.cached[min(int(offset), len(h.cached)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (h handle) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), h.process.change(func() {
		written := write{int(offset), slices.Clone(data)}
		h.cached, h.unsynced = written.onto(h.cached), append(h.unsynced, written)
	})
}

func (h handle) SyncData() error {
	err := h.process.change(h.sync)
	if err != nil {
		h.unsynced = nil // as in Linux, the pages stay readable and count as clean
	}
	return err
}

func (handle) Close() error { return nil }

// folder is a process's raftlog.Folder.
type folder struct{ *process }

func (f folder) List() ([]string, error) { return f.disk.names(), nil }

func (f folder) Open(name string) (raftlog.File, int64, error) {
	if f.disk.files[name] == nil {
		if err := f.change(func() { f.disk.files[name] = &file{} }); err != nil {
			return nil, 0, err
		}
	}
	return handle{f.disk.files[name], f.process}, int64(len(f.disk.files[name].cached)), nil
}

func (f folder) Remove(name string) error { return f.change(func() { delete(f.disk.files, name) }) }

func (p *process) change(apply func()) error {
	p.burnFuse()
	failed := p.failingDisk > 0 && p.chance(0.5)
	if !failed || p.chance(0.5) {
		apply()
	}
	p.burnFuse()
	if failed {
		return errDisk
	}
	return nil
}
