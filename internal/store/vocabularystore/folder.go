package vocabularystore

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/durable"
	"ration/internal/pagecache"
	"ration/internal/vocabulary"
)

// scrubAge is how soon a piece is read from the disk again.
const scrubAge = 6 * time.Hour

var (
	errDamaged = errors.New("a piece of a vocabulary does not match its name")
	errNoRoom  = errors.New("the disk is too full for a vocabulary")
)

func nameOf(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:])
}

// folder has a node's own pieces. It is safe for concurrent use.
type folder struct {
	dir    string
	opened time.Time
	pieces sync.Map // from a name to the *piece that last matched it

	// leases has when each piece was last renewed. Its mutex is held while a file is deleted, so a renewal keeps whatever is found after it.
	mutex  sync.Mutex
	leases map[string]time.Time
}

// piece is a file that has matched its name.
type piece struct {
	path    string
	info    os.FileInfo // as it was then
	sums    vocabulary.Sums
	checked atomic.Pointer[time.Time]
	doubted atomic.Bool
}

func newFolder(dir string) *folder {
	return &folder{dir: dir, opened: time.Now(), leases: map[string]time.Time{}}
}

func (p *piece) is(info os.FileInfo) bool {
	return os.SameFile(info, p.info) && info.Size() == p.info.Size() && info.ModTime().Equal(p.info.ModTime())
}

func (p *piece) isUnchanged() bool {
	info, err := os.Stat(p.path)
	return err == nil && p.is(info) && !p.doubted.Load()
}

// sound returns nil unless the folder has a piece. It reads the file only if that has changed since it last matched.
func (f *folder) sound(name string) *piece {
	if p, found := f.pieces.Load(name); found && p.(*piece).isUnchanged() {
		return p.(*piece)
	}
	p, _ := f.check(name, io.Discard)
	return p
}

// check copies a piece to a writer, and fails unless it matches its name.
func (f *folder) check(name string, to io.Writer) (*piece, error) {
	p, hash := &piece{path: filepath.Join(f.dir, name)}, sha256.New()
	file, err := os.Open(p.path)
	if err == nil {
		defer file.Close()
		if p.info, err = file.Stat(); err == nil {
			_, err = io.Copy(io.MultiWriter(hash, &p.sums, to), file)
		}
	}
	if err == nil && hex.EncodeToString(hash.Sum(nil)) != name {
		err = errDamaged
	}
	known, found := f.pieces.Load(name)
	switch {
	case err != nil && found:
		known.(*piece).doubted.Store(true)
		f.pieces.CompareAndDelete(name, known)
		fallthrough
	case err != nil:
		return nil, err
	case found && known.(*piece).isUnchanged(): // mappings hold that one, and learn of damage through it
		p = known.(*piece)
	default:
		f.pieces.Store(name, p)
	}
	p.checked.Store(new(time.Now()))
	return p, nil
}

func (f *folder) read(name string) ([]byte, error) {
	var data bytes.Buffer
	_, err := f.check(name, &data)
	return data.Bytes(), err
}

// write stores bytes that match their name, which is durable only after sync. It leaves the ledger some of the disk.
func (f *folder) write(name string, data []byte) (*piece, error) {
	const mostReservedBytes, reservedParts = 1 << 30, 20
	if err := durable.MakeFolder(vfs.Default, f.dir); err != nil {
		return nil, err
	}
	if usage, err := vfs.Default.GetDiskUsage(f.dir); err == nil && usage.AvailBytes < uint64(len(data))+min(mostReservedBytes, usage.TotalBytes/reservedParts) {
		return nil, errNoRoom
	}
	if err := durable.WriteFile(filepath.Join(f.dir, name), data); err != nil {
		return nil, err
	}
	return f.check(name, io.Discard)
}

func (f *folder) sync() error { return durable.SyncFolder(vfs.Default, f.dir) }

func (f *folder) renew(names ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range names {
		f.leases[name] = time.Now()
	}
}

// sweep deletes the files that are not wanted, unless they were renewed or written, or the folder was opened, since a time.
func (f *folder) sweep(wanted map[string]bool, since time.Time) {
	if f.opened.After(since) {
		return
	}
	entries, _ := os.ReadDir(f.dir) // there is none until a vocabulary comes
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || wanted[entry.Name()] || info.ModTime().After(since) {
			continue
		}
		f.mutex.Lock()
		if !f.leases[entry.Name()].After(since) && os.Remove(filepath.Join(f.dir, entry.Name())) == nil {
			delete(f.leases, entry.Name())
			f.pieces.Delete(entry.Name())
		}
		f.mutex.Unlock()
	}
}

// scrub reads one piece that is due from the disk itself.
func (f *folder) scrub() {
	for name, p := range f.pieces.Range {
		if checked := p.(*piece).checked.Load(); checked != nil && time.Since(*checked) > scrubAge {
			pagecache.Drop(vfs.Default, p.(*piece).path)
			_, _ = f.check(name.(string), io.Discard) // which notes any damage
			return
		}
	}
}
