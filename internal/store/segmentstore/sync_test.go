package segmentstore

import (
	"crypto/sha256"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/admission/admissiontest"
)

// A forgetfulDisk reports a failed sync once, as Linux does. What that sync should have stored then counts as clean,
// and later syncs succeed without it, until it is written again.
type forgetfulDisk struct {
	*vfs.MemFS
	syncsLeft atomic.Int64 // one fails when this reaches 0
	clean     sync.Map     // has the paths of such files and folders
}

func (d *forgetfulDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return forgetfulFile{file, d, name}, err
}

func (d *forgetfulDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.Open(name, options...)
	return forgetfulFile{file, d, name}, err
}

func (d *forgetfulDisk) OpenDir(name string) (vfs.File, error) {
	file, err := d.MemFS.OpenDir(name)
	return forgetfulFile{file, d, name}, err
}

func (d *forgetfulDisk) Rename(from, to string) error {
	d.clean.Delete(to)
	d.clean.Delete(d.PathDir(to))
	if _, isClean := d.clean.LoadAndDelete(from); isClean {
		d.clean.Store(to, nil)
	}
	return d.MemFS.Rename(from, to)
}

type forgetfulFile struct {
	vfs.File
	disk *forgetfulDisk
	path string
}

func (f forgetfulFile) Sync() error {
	if f.disk.syncsLeft.Add(-1) == 0 {
		f.disk.clean.Store(f.path, nil)
		return syscall.EIO
	}
	if _, isClean := f.disk.clean.Load(f.path); isClean {
		return nil
	}
	return f.File.Sync()
}

func TestAFileThatIsConfirmedAfterAFailedSyncOutlivesAPowerCut(t *testing.T) {
	data := []byte("rows")
	k := key{name: sha256.Sum256(data)}
	start := func(disk vfs.FS) *localFiles {
		config := Config{Disk: disk, Dir: "/blocks", Logger: slog.New(slog.DiscardHandler), Admission: admissiontest.New(1)}
		return must(openLocalFiles(config, time.Minute, newAlarm()))
	}
	store := func(s *localFiles) error {
		if err := s.write(k, data); err != nil {
			return err
		}
		return s.secureAll(k)
	}
	for _, fault := range []struct {
		name     string
		sync     int64
		restarts bool
	}{{"of the file", 1, false}, {"of the file, and a restart", 1, true}, {"of its folder", 2, false}} {
		disk := &forgetfulDisk{MemFS: vfs.NewCrashableMem()}
		s := start(disk)
		if disk.syncsLeft.Store(fault.sync); store(s) == nil {
			t.Fatalf("a failed sync %s was not reported", fault.name)
		}
		if fault.restarts {
			s = start(disk)
		}
		if s.secureAll(k) != nil && store(s) != nil {
			t.Fatalf("after a failed sync %s, the next try fails too", fault.name)
		}
		if _, err := start(disk.CrashClone(vfs.CrashCloneCfg{})).read(k); err != nil {
			t.Errorf("after a failed sync %s, the confirmed file is lost: %v", fault.name, err)
		}
	}
}
