package answerstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"ration/internal/tally"
)

// The first byte of a key in the index's database.
const (
	tagAnswer  = 'a' // then a recordKey; holds a location
	tagSegment = 's' // then a segment's number; holds its usage
	tagTally   = 't' // then a period; holds its stripeTallies
)

// Changes wait in memory until they concern this many answers.
const maxRecentAnswers = 4096

// usage describes a segment.
type usage struct {
	indexed uint32 // the index has seen every record that ends here or before
	live    uint32 // the bytes of the records that it points to
}

// index finds records, and tallies their keys. All of it follows from the
// segments, so nothing waits for it to be durable: its changes reach Pebble in
// whole batches, and a restart reads again what lies past each segment's usage.
// It is safe for concurrent use.
type index struct {
	db *pebble.DB

	mutex        sync.Mutex
	usages       map[uint32]usage // of every segment
	commits      uint64
	newestMillis uint64 // no key in db is later, so most new keys need no look there

	// Changes that db lacks:
	recent        map[recordKey]location // the zero location is a deletion
	recentTallies map[tally.Period]stripeTallies
	recentUsages  map[uint32]bool
}

func answerKey(key recordKey) []byte {
	return key.appendTo(append(make([]byte, 0, 1+keyBytes), tagAnswer))
}

func segmentKey(segment uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{tagSegment}, segment)
}

func tallyKey(p tally.Period) []byte {
	return binary.BigEndian.AppendUint64([]byte{tagTally, byte(p.Level)}, p.Number)
}

// splitAtKinds ends Pebble's files where the answers, and each level of tallies, end.
// Each kind grows at its own end, and a file that had two would overlap all between.
func splitAtKinds(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	switch {
	case len(start) == 0:
		end = []byte{tagAnswer + 1}
	case start[0] == tagTally && len(start) > 1:
		end = []byte{tagTally, start[1] + 1}
	default:
		end = []byte{start[0] + 1}
	}
	return pebble.SpanPolicy{}, end, nil
}

func encodeNumbers(numbers ...uint32) []byte {
	data := make([]byte, 0, 4*len(numbers))
	for _, number := range numbers {
		data = binary.BigEndian.AppendUint32(data, number)
	}
	return data
}

func numberAt(data []byte, position int) uint32 { return binary.BigEndian.Uint32(data[4*position:]) }

func decodeLocation(data []byte) location {
	return location{numberAt(data, 0), numberAt(data, 1), numberAt(data, 2)}
}

func newIndex(db *pebble.DB) (*index, error) {
	x := &index{
		db: db, usages: map[uint32]usage{},
		recent: map[recordKey]location{}, recentTallies: map[tally.Period]stripeTallies{}, recentUsages: map[uint32]bool{},
	}
	answers, err := db.NewIter(&pebble.IterOptions{UpperBound: []byte{tagAnswer + 1}})
	if err != nil {
		return nil, err
	}
	if answers.Last() {
		x.newestMillis = uint64(decodeKey(answers.Key()[1:]).millis)
	}
	err = x.each([]byte{tagSegment}, []byte{tagSegment + 1}, func(key, value []byte) bool {
		x.usages[numberAt(key[1:], 0)] = usage{indexed: numberAt(value, 0), live: numberAt(value, 1)}
		return true
	})
	return x, errors.Join(err, answers.Close())
}

// each visits the committed pairs from lower up to upper, until visit returns false.
func (x *index) each(lower, upper []byte, visit func(key, value []byte) bool) error {
	iterator, err := x.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for more := iterator.First(); more && visit(iterator.Key(), iterator.Value()); {
		more = iterator.Next()
	}
	return iterator.Close()
}

// move points a key from where find says that it is to another location. Either
// may be nowhere. Calls must not overlap, and none may follow one that failed.
func (x *index) move(c *cursor, key recordKey, from, to location) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.recent[key] = to
	var change tally.Tally
	if from != (location{}) {
		change = tallyOf(key).Negated()
		old := x.usages[from.segment]
		x.setUsage(from.segment, usage{indexed: old.indexed, live: old.live - from.length})
	}
	if to != (location{}) {
		change = change.Plus(tallyOf(key))
		x.setUsage(to.segment, usage{indexed: to.end(), live: x.usages[to.segment].live + to.length})
	}
	for level := range tally.Levels {
		p := tally.PeriodOf(level, uint64(key.millis))
		tallies, isRecent := x.recentTallies[p]
		if !isRecent && p.Number <= tally.PeriodOf(level, x.newestMillis).Number {
			value, err := c.get(level, tallyKey(p), x.commits)
			if err != nil {
				return err
			}
			tallies = bytes.Clone(value)
		}
		x.recentTallies[p] = tallies.add(key.stripe(), change)
	}
	if len(x.recent) < maxRecentAnswers {
		return nil
	}
	return x.commitLocked()
}

func (x *index) setUsage(segment uint32, u usage) {
	x.usages[segment] = u
	x.recentUsages[segment] = true
}

// forget drops the usage of a segment that has no live record.
func (x *index) forget(segment uint32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	delete(x.usages, segment)
	x.recentUsages[segment] = true
}

func (x *index) segmentUsages() map[uint32]usage {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return maps.Clone(x.usages)
}

// commit gives Pebble the recent changes.
func (x *index) commit() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.commitLocked()
}

func (x *index) commitLocked() error {
	if len(x.recentUsages) == 0 {
		return nil
	}
	batch := x.db.NewBatch()
	defer batch.Close()
	var err error
	write := func(key, value []byte, present bool) {
		if present {
			err = errors.Join(err, batch.Set(key, value, nil))
		} else {
			err = errors.Join(err, batch.Delete(key, nil))
		}
	}
	// Pebble's memtable takes keys in order several times faster.
	for _, key := range slices.SortedFunc(maps.Keys(x.recent), compareKeys) {
		at := x.recent[key]
		write(answerKey(key), encodeNumbers(at.segment, at.offset, at.length), at != location{})
		x.newestMillis = max(x.newestMillis, uint64(key.millis))
	}
	for segment := range x.recentUsages {
		u, present := x.usages[segment]
		write(segmentKey(segment), encodeNumbers(u.indexed, u.live), present)
	}
	for p, tallies := range x.recentTallies {
		write(tallyKey(p), tallies, len(tallies) > 0)
	}
	if err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	x.commits++
	clear(x.recent)
	clear(x.recentTallies)
	clear(x.recentUsages)
	return nil
}

// tallies sums up a selection for each period of a level in which it has answers.
func (x *index) tallies(chosen selection, level int) (map[tally.Period]tally.Tally, error) {
	if err := x.commit(); err != nil {
		return nil, err
	}
	first, last := tally.PeriodOf(level, chosen.firstMillis), tally.PeriodOf(level, chosen.lastMillis)
	found := map[tally.Period]tally.Tally{}
	err := x.each(tallyKey(first), append(tallyKey(last), 0), func(key, value []byte) bool {
		total := stripeTallies(value).total(chosen.stripes)
		if total.Count > 0 {
			found[tally.Period{Level: level, Number: binary.BigEndian.Uint64(key[2:])}] = total
		}
		return true
	})
	return found, err
}

// pageKeys is the most keys that are listed at once.
const pageKeys = 2048

// page returns, in order, the first keys of a selection that follow a page
// before, which may be empty. It returns their locations too.
func (x *index) page(chosen selection, before []recordKey) (keys []recordKey, locations []location, err error) {
	if err := x.commit(); err != nil {
		return nil, nil, err
	}
	lower := answerKey(recordKey{millis: int64(chosen.firstMillis)})
	if len(before) > 0 {
		lower = append(answerKey(before[len(before)-1]), 0)
	}
	err = x.each(lower, []byte{tagAnswer + 1}, func(encoded, value []byte) bool {
		key := decodeKey(encoded[1:])
		if uint64(key.millis) > chosen.lastMillis {
			return false
		}
		if chosen.stripes.has(key.stripe()) {
			keys, locations = append(keys, key), append(locations, decodeLocation(value))
		}
		return len(keys) < pageKeys
	})
	return keys, locations, err
}

// markIndexed notes that a segment has no record before an offset that the index has not seen.
func (x *index) markIndexed(segment, offset uint32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.setUsage(segment, usage{indexed: offset, live: x.usages[segment].live})
}

func (x *index) usage(segment uint32) usage {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.usages[segment]
}
