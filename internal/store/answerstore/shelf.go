package answerstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/time/rate"

	"ration/internal/cluster/database"
	"ration/internal/stall"
	"ration/internal/tally"
)

const (
	indexName = "index"

	// Pebble takes its memtables out of the cache's size.
	memtables       = 4
	memtableBytes   = 4 << 20
	indexCacheBytes = memtables*memtableBytes + 16<<20
	filterBits      = 10

	// maxDamaged bounds the keys that wait for repair. The scrub finds the rest again.
	maxDamaged = 1 << 16
)

// shelf is a node's own copies, from when they are opened until the index fails
// or is closed. It is safe for concurrent use.
type shelf struct {
	folder   uint64 // its ID
	segments *segments
	db       *database.DB
	index    *index
	logger   *slog.Logger
	nudge    func() // asks for a round of maintenance

	scrubDue chan struct{} // has room for one request

	ctx  context.Context // its cause is why the shelf must be closed
	fail context.CancelCauseFunc

	writing stall.Mutex // held to change the segments or the index
	buffer  []byte      // for the writer

	refused atomic.Pointer[[]record] // the last arrivals that the disk did not take, until it does

	mutex   sync.Mutex
	damaged map[recordKey]bool // could not be read. They stay in the index, since the fault may pass.

	damageAlarm rate.Sometimes
}

// openShelf reads only the records that the index has not seen. An error that is
// database.ErrDamaged calls for the index to be deleted, and so rebuilt.
func openShelf(ctx context.Context, config Config, segmentBytes uint32, nudge func()) (*shelf, error) {
	s := &shelf{
		segments: &segments{fs: config.FS, dir: config.Dir, maxBytes: segmentBytes},
		logger:   config.Logger, nudge: nudge, damaged: map[recordKey]bool{}, scrubDue: make(chan struct{}, 1),
		damageAlarm: rate.Sometimes{Interval: readWarningGap},
	}
	var err error
	s.folder, err = makeFolder(config.FS, config.Dir)
	if err != nil {
		return nil, err
	}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	options := &pebble.Options{
		CacheSize: indexCacheBytes, MemTableSize: memtableBytes, MemTableStopWritesThreshold: memtables,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBits)
	options.Experimental.SpanPolicyFunc = splitAtKinds
	// Hashes don't compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	s.db, err = database.Open(config.FS, config.FS.PathJoin(config.Dir, indexName), options, config.Logger, s.fail)
	if err != nil {
		s.fail(err)
		return nil, err
	}
	if err := s.catchUp(); err != nil {
		s.fail(err)
		return nil, errors.Join(database.Classify(err), s.close())
	}
	return s, nil
}

func (s *shelf) catchUp() error {
	numbers, err := s.segments.list()
	if err != nil {
		return err
	}
	s.index, err = newIndex(s.db.DB)
	if err != nil {
		return err
	}
	usages := s.index.segmentUsages()
	for _, segment := range numbers {
		s.segments.newest = segment
		if err := s.catchUpWith(segment, int(usages[segment].indexed)); err != nil {
			return err
		}
		delete(usages, segment)
	}
	if len(usages) > 0 {
		// They may be put back, so a new file takes a higher number, which outlasts the index.
		s.segments.newest = max(s.segments.newest, slices.Max(slices.Collect(maps.Keys(usages))))
		return cmp.Or(s.segments.begin(), fmt.Errorf("%w: %d files of answers are gone", database.ErrDamaged, len(usages)))
	}
	return nil
}

func (s *shelf) catchUpWith(segment uint32, indexed int) error {
	path := s.segments.path(segment)
	info, err := s.segments.fs.Stat(path)
	switch {
	case err != nil:
		return err
	case info.Size() < int64(indexed):
		return fmt.Errorf("%w: %s was cut short", database.ErrDamaged, path)
	case info.Size() == int64(indexed):
		return context.Cause(s.ctx)
	}
	data, err := s.segments.readAll(segment)
	if err != nil {
		return err
	}
	if err := s.segments.makeDurable(segment, indexed, data[indexed:]); err != nil {
		return err
	}
	v := s.visit()
	defer v.close()
	for offset, r := range intactRecords(data[indexed:]) {
		if err := s.point(v, r.key(), location{segment, uint32(indexed + offset), uint32(len(r))}); err != nil {
			return err
		}
	}
	s.index.markIndexed(segment, uint32(len(data)))
	return context.Cause(s.ctx)
}

func (s *shelf) close() error { return errors.Join(s.segments.close(), s.db.Close()) }

// checked ends the shelf at an error of the index, and returns the error.
func (s *shelf) checked(err error) error {
	if err != nil {
		s.fail(database.Classify(err))
	}
	return err
}

// point records where a key is now, which may be nowhere. The caller is the writer.
func (s *shelf) point(v *visit, key recordKey, to location) error {
	from, err := v.cursor.find(key)
	if err == nil && from != to {
		err = s.index.move(&v.cursor, key, from, to)
	}
	s.mutex.Lock()
	delete(s.damaged, key)
	s.mutex.Unlock()
	return s.checked(err)
}

// read returns a key's record, or nil if the shelf has no intact one.
func (s *shelf) read(v *visit, key recordKey) record {
	at, err := v.cursor.find(key)
	if s.checked(err) != nil || at == (location{}) {
		return nil
	}
	r, err := v.reader.read(key, at)
	if err == nil {
		return r
	}
	now, findErr := v.cursor.find(key)
	if s.checked(findErr) != nil {
		return nil
	}
	if now != at {
		return s.read(v, key) // it was moved meanwhile
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.damaged[key] || len(s.damaged) >= maxDamaged {
		return nil
	}
	s.damaged[key] = true
	s.damageAlarm.Do(func() {
		s.logger.Error("an answer is unreadable, and will be fetched again", "file", s.segments.path(at.segment), "error", err)
	})
	s.nudge()
	if errors.Is(err, os.ErrNotExist) {
		s.scrubSoon()
	}
	return nil
}

// readEach passes on the intact records of the keys, until use returns false.
func (s *shelf) readEach(keys []recordKey, use func(record) bool) {
	v := s.visit()
	defer v.close()
	for _, key := range keys {
		r := s.read(v, key)
		if r != nil && !use(r) {
			return
		}
	}
}

// intact returns the keys whose records can be read.
func (s *shelf) intact(keys []recordKey) (intact []recordKey) {
	s.readEach(keys, func(r record) bool {
		intact = append(intact, r.key())
		return true
	})
	return intact
}

// intactTallies returns the index's tallies, less the records that are known to be unreadable.
func (s *shelf) intactTallies(chosen selection, level int) (map[tally.Period]tally.Tally, error) {
	tallies, err := s.index.tallies(chosen, level)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.damaged {
		if p := tally.PeriodOf(level, uint64(key.millis)); tallies[p].Count > 0 && chosen.stripes.has(key.stripe()) {
			tallies[p] = tallies[p].Plus(tallyOf(key).Negated())
		}
	}
	return tallies, nil
}

// lacking returns the keys that are not in the index.
func (s *shelf) lacking(keys []recordKey) (lacking []recordKey, err error) {
	v := s.visit()
	defer v.close()
	for _, key := range keys {
		at, err := v.cursor.find(key)
		if err != nil {
			return nil, s.checked(err)
		}
		if at == (location{}) {
			lacking = append(lacking, key)
		}
	}
	return lacking, nil
}

// stillDamaged returns the keys that could not be read, and still cannot.
func (s *shelf) stillDamaged() []recordKey {
	list := func() []recordKey {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return slices.SortedFunc(maps.Keys(s.damaged), compareKeys)
	}
	v := s.visit()
	defer v.close()
	for _, key := range list() {
		at, err := v.cursor.find(key)
		if s.checked(err) == nil && (at == location{} || s.read(v, key) != nil) {
			s.mutex.Lock()
			delete(s.damaged, key)
			s.mutex.Unlock()
		}
	}
	return list()
}

// write syncs those of the records of which the shelf has no intact copy.
func (s *shelf) write(records []record) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	v := s.visit()
	defer v.close()
	records = slices.Clone(records)
	slices.SortFunc(records, func(a, b record) int { return bytes.Compare(a[keyAt:encodingAt], b[keyAt:encodingAt]) })
	records = slices.CompactFunc(records, func(a, b record) bool { return a.key() == b.key() })
	lacking := slices.DeleteFunc(records, func(r record) bool { return s.read(v, r.key()) != nil })
	return s.append(v, lacking)
}

// append writes records with one sync. The caller is the writer.
func (s *shelf) append(v *visit, records []record) error {
	if s.ctx.Err() != nil || len(records) == 0 {
		return context.Cause(s.ctx)
	}
	data := s.buffer[:0]
	for _, r := range records {
		data = append(data, r...)
	}
	if len(data) <= maxMessageBytes {
		s.buffer = data
	}
	at, err := s.appendHere(data)
	if errors.Is(err, errDisplaced) {
		s.logger.Warn("going on in a new file, and checking every answer", "cause", err)
		s.scrubSoon()
		at, err = s.appendHere(data)
	}
	if err != nil {
		return err
	}
	beginsSegment := at.offset == 0
	for _, r := range records {
		at = location{at.segment, at.end(), uint32(len(r))}
		if err := s.point(v, r.key(), at); err != nil {
			return err
		}
	}
	if !beginsSegment {
		return nil
	}
	// A flush for each segment bounds what a restart has to read.
	if err := s.index.commit(); err != nil {
		return s.checked(err)
	}
	_, err = s.db.AsyncFlush()
	return s.checked(err)
}

// checkFolder fails unless the folder is the one that the index describes.
func (s *shelf) checkFolder() error {
	fs := s.segments.fs
	_, err := fs.Stat(fs.PathJoin(s.segments.dir, fmt.Sprintf(idNamePattern, s.folder)))
	if errors.Is(err, os.ErrNotExist) {
		return errors.New("the folder of answers was emptied, moved or replaced: put it back, or restart the node")
	}
	return err
}

// mayReindex reports whether a new index would leave out only what is gone for good. It reads every file.
func (s *shelf) mayReindex() bool {
	for segment := range s.index.segmentUsages() {
		if _, err := s.segments.readAll(segment); err != nil && !errors.Is(err, os.ErrNotExist) {
			return false
		}
	}
	return s.checkFolder() == nil
}

// appendHere writes into no other folder.
func (s *shelf) appendHere(data []byte) (location, error) {
	if err := s.checkFolder(); err != nil {
		return location{}, err
	}
	return s.segments.append(data)
}

// remove takes keys out of the index, and leaves their space to reclaim. A crash
// may bring them back.
func (s *shelf) remove(keys []recordKey) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	v := s.visit()
	defer v.close()
	for _, key := range keys {
		if s.ctx.Err() != nil || s.point(v, key, location{}) != nil {
			break
		}
	}
	return context.Cause(s.ctx)
}
