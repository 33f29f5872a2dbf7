package answerstore

import (
	"github.com/cockroachdb/pebble/v2"
)

// A cursor looks up many keys of an index with one Pebble iterator, which costs
// far more to make than to move. It is for one goroutine.
type cursor struct {
	index    *index
	iterator *pebble.Iterator // nil until it is needed
	commits  uint64           // of the index's commits, those that iterator sees
}

// find returns where a key's record is, which may be nowhere.
func (c *cursor) find(key Key) (location, error) {
	x := c.index
	x.mutex.Lock()
	at, isRecent := x.recent[key]
	isNew, commits := uint64(key.Millis) > x.newestMillis, x.commits
	x.mutex.Unlock()
	if isRecent || isNew {
		return at, nil
	}
	value, err := c.get(answerKey(key), commits)
	if value == nil {
		return location{}, err
	}
	return decodeLocation(value), nil
}

// get returns a value as of some commit or a later one, or nil. The value is valid
// until the next call.
func (c *cursor) get(key []byte, commits uint64) ([]byte, error) {
	if c.iterator == nil || c.commits < commits {
		c.close()
		iterator, err := c.index.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if err != nil {
			return nil, err
		}
		c.iterator, c.commits = iterator, commits
	}
	if !c.iterator.SeekPrefixGE(key) {
		return nil, c.iterator.Error()
	}
	return c.iterator.ValueAndErr()
}

func (c *cursor) close() {
	if c.iterator != nil {
		_ = c.iterator.Close() // get has returned any error
		c.iterator = nil
	}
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
