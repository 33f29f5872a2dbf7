package durabletest

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk fails one of its changes. It reports a failed sync once, as Linux does: what that sync should have stored
// stays readable, and no later sync stores it unless it is written again. A failed write stores its first half.
type disk struct {
	*vfs.MemFS
	changesLeft atomic.Int64 // the one that takes this to 0 fails

	mutex sync.Mutex
	files map[string]*[]fate // of each byte, by every name that the file has had
}

type fate byte

const (
	stored fate = iota
	dirty
	forgotten
	rewritten // forgotten, and dirty again
)

func (d *disk) change() error {
	if d.changesLeft.Add(-1) == 0 {
		return syscall.EIO
	}
	return nil
}

func (d *disk) wrap(name string, isNew bool, open func() (vfs.File, error)) (vfs.File, error) {
	if err := d.change(); err != nil {
		return nil, err
	}
	opened, err := open()
	if err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isNew || d.files[name] == nil {
		d.files[name] = new([]fate)
	}
	return &file{File: opened, disk: d, fates: d.files[name]}, nil
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(name, true, func() (vfs.File, error) { return d.MemFS.Create(name, category) })
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	_, err := d.Stat(name)
	return d.wrap(name, err != nil, func() (vfs.File, error) { return d.MemFS.OpenReadWrite(name, category, options...) })
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	return d.wrap(name, false, func() (vfs.File, error) { return d.MemFS.OpenDir(name) })
}

func (d *disk) Rename(from, to string) error {
	if err := d.change(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files[to] = d.files[from]
	return d.MemFS.Rename(from, to)
}

// afterPowerCut keeps some percent of what was never synced, and nothing that was forgotten.
func (d *disk) afterPowerCut(percent int) (_ vfs.FS, err error) {
	after := d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, fates := range d.files {
		info, statErr := after.Stat(name)
		if statErr != nil || info.IsDir() || fates == nil {
			continue
		}
		kept, openErr := after.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		if openErr != nil {
			return nil, openErr
		}
		for offset, each := range (*fates)[:min(len(*fates), int(info.Size()))] {
			if each >= forgotten {
				_, writeErr := kept.WriteAt([]byte{0}, int64(offset))
				err = errors.Join(err, writeErr)
			}
		}
		err = errors.Join(err, kept.Close())
	}
	return after, err
}

type file struct {
	vfs.File
	disk     *disk
	fates    *[]fate
	position int64
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	failure := f.disk.change()
	if failure != nil {
		data = data[:len(data)/2]
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	*f.fates = append(*f.fates, make([]fate, max(0, int(offset)+len(data)-len(*f.fates)))...)
	for i := range data {
		(*f.fates)[int(offset)+i] |= dirty
	}
	count, err := f.File.WriteAt(data, offset)
	return count, errors.Join(failure, err)
}

func (f *file) Sync() error {
	failure := f.disk.change()
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	next := stored
	if failure != nil {
		next = forgotten
	}
	for i, each := range *f.fates {
		if each == dirty || each == rewritten {
			(*f.fates)[i] = next
		}
	}
	if failure != nil {
		return failure
	}
	return f.File.Sync()
}

func (f *file) SyncData() error { return f.Sync() }
