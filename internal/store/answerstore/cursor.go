package answerstore

import (
	"github.com/cockroachdb/pebble/v2"

	"ration/internal/tally"
)

// A cursor looks up many keys of an index, best in order. A Pebble iterator costs far
// more to make, or to take to another file, than to move within one. So a cursor keeps
// one for each level of tallies, and one for the answers. It is for one goroutine.
type cursor struct {
	index     *index
	iterators [tally.Levels + 1]*pebble.Iterator // each is nil until it is needed
	commits   uint64                             // of the index's commits, those that all of them see
}

const answersIterator = tally.Levels

// find returns where a key's record is, which may be nowhere.
func (c *cursor) find(key recordKey) (location, error) {
	x := c.index
	x.mutex.Lock()
	at, isRecent := x.recent[key]
	isNew, commits := uint64(key.millis) > x.newestMillis, x.commits
	x.mutex.Unlock()
	if isRecent || isNew {
		return at, nil
	}
	value, err := c.get(answersIterator, answerKey(key), commits)
	if value == nil {
		return location{}, err
	}
	return decodeLocation(value), nil
}

// get returns a value as of some commit or a later one, or nil. The value is valid
// until the next call.
func (c *cursor) get(which int, key []byte, commits uint64) ([]byte, error) {
	if c.commits < commits {
		c.close()
		c.commits = commits
	}
	if c.iterators[which] == nil {
		iterator, err := c.index.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if err != nil {
			return nil, err
		}
		c.iterators[which] = iterator
	}
	iterator := c.iterators[which]
	if !iterator.SeekPrefixGE(key) {
		return nil, iterator.Error()
	}
	return iterator.ValueAndErr()
}

func (c *cursor) close() {
	for _, iterator := range c.iterators {
		if iterator != nil {
			_ = iterator.Close() // get has returned any error
		}
	}
	clear(c.iterators[:])
}

// A visit is one goroutine's use of a shelf. It keeps open what it last read.
type visit struct {
	cursor cursor
	reader reader
}

func (s *shelf) visit() *visit { return &visit{cursor{index: s.index}, reader{segments: s.segments}} }

func (v *visit) close() {
	v.cursor.close()
	v.reader.close()
}
