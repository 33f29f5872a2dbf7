package segmentstore

import (
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ration/internal/durable"
	"ration/internal/segment"
	"ration/internal/store/scanning"
)

const (
	// parallelSyncs lets the file system commit several syncs together.
	parallelSyncs = 16
	// unfinishedSuffix ends the name of a file that is being written.
	unfinishedSuffix = ".unfinished"
)

var (
	errAbsent     = errors.New("the node has no sound copy of a file")
	errDamaged    = errors.New("a file does not match its name")
	errSyncFailed = errors.New("the disk has failed a sync")
)

// localFiles is the folder with a node's own copies. It is safe for concurrent use.
type localFiles struct {
	disk     vfs.FS
	dir      string
	logger   *slog.Logger
	memory   *scanning.Memory
	reader   scanning.Reader[span, section]
	onDamage alarm

	ahead      int // in segments: see readAhead
	prefetches errgroup.Group
	coldPlaces *semaphore.Weighted

	// clock counts rounds of maintenance, and wantedBytes the bytes that found no room in memory during this one.
	clock, wantedBytes atomic.Int64
	// lentBytes is what the legs of scans hold beyond the cache.
	lentBytes      atomic.Int64
	mostLentBytes  int64
	overtakenReads atomic.Int64 // that go on, though another node has sent their bytes
	overdueReads   atomic.Int64 // of those
	legs           atomic.Int64 // under way
	lastShortage   atomic.Pointer[time.Time]
	// See slowdisk.go for these.
	lastReadWasSlow, lastReadWasSluggish atomic.Bool
	wonAt                                atomic.Pointer[time.Time]
	// failedSyncs counts the failures that may have hit any file which was not yet known to be durable.
	failedSyncs atomic.Int64

	// changing is held while a file gets its name or is deleted. So a deletion never takes a file that was just written.
	changing   sync.Mutex
	closed     bool         // guarded by changing
	hungWrites atomic.Int64 // that have outlasted their tasks

	mutex  sync.RWMutex
	copies map[key]*fileCopy
	// tasks has the numbers of the tasks that are under way, and condemned the last task to begin before each file was found useless.
	tasks     map[uint64]bool
	lastTask  uint64
	condemned map[key]uint64
}

// fileCopy is this node's copy of a file.
type fileCopy struct {
	key       key
	sizeBytes int64
	// damaged says that the last read failed. The file stays until it is replaced,
	// since the fault may pass and the copy may be the last one.
	damaged atomic.Bool
	synced  atomic.Bool
	// written is localFiles.failedSyncs from before this process last wrote the file, or nil if an earlier process did.
	written atomic.Pointer[int64]
	checked atomic.Pointer[check]     // nil until the whole file was read or written
	renewed atomic.Pointer[time.Time] // when a parcel's load last showed signs of life

	header   atomic.Pointer[segment.Segment]
	sections sectionList
}

// check records when a file was last found sound, and its date then.
type check struct{ at, modified time.Time }

// openLocalFiles lists the files and reads none of them.
func openLocalFiles(config Config, patience time.Duration, onDamage alarm) (*localFiles, error) {
	s := &localFiles{
		disk: config.Disk, dir: config.Dir, logger: config.Logger, memory: config.Memory, onDamage: onDamage,
		copies: map[key]*fileCopy{}, tasks: map[uint64]bool{}, condemned: map[key]uint64{},
	}
	s.reader.Patience, s.ahead = patience, segmentsAhead+config.Admission.Cores.Count()
	s.coldPlaces = semaphore.NewWeighted(int64(min(coldPlacesPerCore*config.Admission.Cores.Count(), mostColdPlaces)))
	s.prefetches.SetLimit(mostPrefetches)
	if err := durable.MakeFolder(s.disk, s.dir); err != nil {
		return nil, err
	}
	names, err := s.disk.List(s.dir)
	for _, name := range names {
		if k, ok := parseFileName(name); ok {
			if info, err := s.disk.Stat(s.path(k)); err == nil {
				s.copies[k] = newCopy(k, info.Size())
			}
		} else if strings.HasSuffix(name, unfinishedSuffix) {
			err = errors.Join(err, s.disk.Remove(s.disk.PathJoin(s.dir, name)))
		}
	}
	return s, err
}

func newCopy(k key, sizeBytes int64) *fileCopy {
	c := &fileCopy{key: k, sizeBytes: sizeBytes}
	c.renew()
	return c
}

// renew starts a parcel's lease afresh. So does a restart, and no jump of the clock can end one.
func (c *fileCopy) renew() { c.renewed.Store(new(time.Now())) }

func (s *localFiles) path(k key) string { return s.disk.PathJoin(s.dir, k.fileName()) }

// withoutPath returns the cause of a disk's error, which lacks the file's secret name.
func withoutPath(err error) error {
	if cause, ok := errors.AsType[*os.PathError](err); ok {
		return cause.Err
	}
	if cause, ok := errors.AsType[*os.LinkError](err); ok {
		return cause.Err
	}
	return err
}

// find returns a copy that is not known to be damaged, or nil.
func (s *localFiles) find(k key) *fileCopy {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if c := s.copies[k]; c != nil && !c.damaged.Load() {
		return c
	}
	return nil
}

func (s *localFiles) has(k key) bool { return s.find(k) != nil }

func (s *localFiles) lacks(file liveFile) bool { return !s.has(file.key) }

// hasAnyCopy is true of a damaged copy too.
func (s *localFiles) hasAnyCopy(k key) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.copies[k] != nil
}

// findAll returns the copies that this node has of some files.
func (s *localFiles) findAll(files []liveFile) (copies []*fileCopy) {
	for _, file := range files {
		if c := s.find(file.key); c != nil {
			copies = append(copies, c)
		}
	}
	return copies
}

// list returns every copy, damaged ones too.
func (s *localFiles) list() []*fileCopy {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.copies))
}

// claim is find for a task that has a new use for a file. The file then stays until that task has ended.
func (s *localFiles) claim(k key) *fileCopy {
	s.mutex.Lock()
	delete(s.condemned, k)
	s.mutex.Unlock()
	return s.find(k)
}

// write stores a file whose bytes match its key. Its name is durable only after sync.
func (s *localFiles) write(k key, data []byte) error {
	if c := s.claim(k); c != nil && s.isUnchanged(c) {
		c.renew()
		return nil
	}
	return s.writeCopy(newCopy(k, int64(len(data))), data)
}

// writeCopy names a file only once its bytes are on the disk. So a failed write leaves nothing that a later sync,
// by this process or the next, could pass: Linux reports such a failure once, and then counts the pages as clean.
func (s *localFiles) writeCopy(c *fileCopy, data []byte) error {
	unfinished := s.disk.PathJoin(s.dir, rand.Text()+unfinishedSuffix)
	err := s.create(unfinished, data)
	if err == nil {
		err = s.install(unfinished, c)
	}
	if err != nil {
		_ = s.disk.Remove(unfinished) // or else the next start does
		return withoutPath(err)
	}
	return nil
}

func (s *localFiles) create(path string, data []byte) error {
	file, err := s.disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if file.Fd() != vfs.InvalidFd {
		_ = syscall.Fchmod(int(file.Fd()), 0o600) // where that fails, the folder's own mode keeps others out
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (s *localFiles) install(unfinished string, c *fileCopy) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if s.closed {
		return os.ErrClosed
	}
	failures := s.failedSyncs.Load()
	info, err := s.disk.Stat(unfinished)
	if err == nil {
		err = s.disk.Rename(unfinished, s.path(c.key))
	}
	if err != nil {
		return err
	}
	c.written.Store(&failures)
	c.checked.Store(&check{time.Now(), info.ModTime()})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.copies[c.key] = c
	delete(s.condemned, c.key)
	return nil
}

// close waits for the files that are getting their names, and refuses any more.
func (s *localFiles) close() {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.closed = true
}

// sync makes copies durable.
func (s *localFiles) sync(copies []*fileCopy) error {
	copies = those(copies, func(c *fileCopy) bool { return !c.synced.Load() })
	if len(copies) == 0 {
		return nil
	}
	failures := s.failedSyncs.Load()
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncs)
	for _, c := range copies {
		syncs.Go(func() error { return s.syncBytes(c, failures) })
	}
	if err := syncs.Wait(); err != nil {
		return withoutPath(err)
	}
	if err := s.syncOpened(s.disk.OpenDir(s.dir)); err != nil {
		return withoutPath(err)
	}
	if s.failedSyncs.Load() != failures {
		return errSyncFailed
	}
	for _, c := range copies {
		c.synced.Store(true)
	}
	return nil
}

// syncBytes leaves only a copy's name to be synced. If any sync has failed since the file was written, it writes the file again.
func (s *localFiles) syncBytes(c *fileCopy, failures int64) error {
	switch written := c.written.Load(); {
	case written != nil && *written >= failures:
		return nil
	case failures == 0: // release 0.4.0 named files before it synced them
		return s.syncOpened(s.disk.Open(s.path(c.key)))
	}
	data, err := s.readCopy(c)
	if err != nil {
		return err
	}
	return s.writeCopy(c, data)
}

func (s *localFiles) syncOpened(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	if err = file.Sync(); err != nil {
		s.failedSyncs.Add(1)
	}
	return errors.Join(err, file.Close())
}

// secure returns those of the keys whose files are intact, and makes these durable.
func (s *localFiles) secure(keys []key) (secured []key, err error) {
	var copies []*fileCopy
	for _, k := range keys {
		if c := s.claim(k); c != nil && s.isSound(c) {
			c.renew()
			secured, copies = append(secured, k), append(copies, c)
		}
	}
	if err := s.sync(copies); err != nil {
		return nil, err
	}
	return secured, nil
}

// secureAll is secure for files that must all be there.
func (s *localFiles) secureAll(keys ...key) error {
	secured, err := s.secure(keys)
	if err == nil && len(secured) < len(keys) {
		return errAbsent
	}
	return err
}

// isUnchanged reports whether a copy was found sound, and has had the same size and date since.
func (s *localFiles) isUnchanged(c *fileCopy) bool {
	last := c.checked.Load()
	if last == nil {
		return false
	}
	info, err := s.disk.Stat(s.path(c.key))
	return err == nil && info.Size() == c.sizeBytes && info.ModTime().Equal(last.modified)
}

func (s *localFiles) isSound(c *fileCopy) bool {
	if s.isUnchanged(c) {
		return true
	}
	_, err := s.readCopy(c)
	return err == nil
}

// read returns a whole file, which has matched its name.
func (s *localFiles) read(k key) ([]byte, error) {
	if c := s.find(k); c != nil {
		return s.readCopy(c)
	}
	return nil, errAbsent
}

// readPiece returns up to mostBytes of a file from an offset, and the file's size. The first piece waits for a check of
// the whole file, so that its node learns of any damage. Whoever joins the pieces must check them against the name.
func (s *localFiles) readPiece(k key, offset, mostBytes int64) (piece []byte, sizeBytes int64, err error) {
	c := s.find(k)
	if c == nil || offset < 0 || offset > c.sizeBytes {
		return nil, 0, errAbsent
	}
	length := min(mostBytes, c.sizeBytes-offset)
	if offset == 0 {
		data, err := s.readCopy(c)
		return data[:min(len(data), int(length))], c.sizeBytes, err
	}
	read, err := s.reader.Read(span{c, int(offset), pieceOf(int(length))}, scanning.LastResortChecks, func(step func()) (*section, error) {
		data := make([]byte, length)
		if _, err := s.readAt(c, data, int(offset), step); err != nil {
			return nil, s.noteDamage(c, err)
		}
		return &section{data: data}, nil
	})
	if err != nil {
		return nil, 0, err
	}
	return read.data, c.sizeBytes, nil
}

func (s *localFiles) readCopy(c *fileCopy) ([]byte, error) {
	whole, err := s.reader.Read(span{c, 0, wholeFile}, scanning.LastResortChecks, func(step func()) (*section, error) {
		data := make([]byte, c.sizeBytes)
		modified, err := s.readAt(c, data, 0, step)
		if err == nil && !c.key.matches(data) {
			err = errDamaged
		}
		if err != nil {
			return nil, s.noteDamage(c, err)
		}
		c.checked.Store(&check{time.Now(), modified})
		c.damaged.Store(false)
		return &section{data: data}, nil
	})
	if err != nil {
		return nil, err
	}
	return whole.data, nil
}

// readAt fills data from a file, and returns the file's date.
func (s *localFiles) readAt(c *fileCopy, data []byte, offset int, step func()) (modified time.Time, err error) {
	var options []vfs.OpenOption
	if int64(len(data)) < c.sizeBytes { // or else the system reads on, into columns that the scan doesn't want
		options = append(options, vfs.RandomReadsOption)
	}
	file, err := s.disk.Open(s.path(c.key), options...)
	if err != nil {
		return modified, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return modified, err
	}
	if info.Size() != c.sizeBytes {
		return modified, errDamaged
	}
	data = data[:min(len(data), int(c.sizeBytes)-offset)] // a packed section is longer in memory
	return info.ModTime(), scanning.ReadInSteps(io.NewSectionReader(file, int64(offset), int64(len(data))), data, step)
}

// noteDamage has a copy fetched again, and returns the cause without the file's name.
func (s *localFiles) noteDamage(c *fileCopy, cause error) error {
	cause = withoutPath(cause)
	wasSound := c.checked.Swap(nil) != nil
	if !c.damaged.Swap(true) && s.hasAnyCopy(c.key) {
		report := s.logger.Warn // release 0.4.0 left spare copies unsynced, which a power cut may well have damaged
		if wasSound && c.synced.Load() {
			report = s.logger.Error
		}
		report("a file of rows is unreadable, and will be fetched again", "dataset", c.key.dataset, "error", cause)
		s.onDamage.ring()
	}
	return cause
}
