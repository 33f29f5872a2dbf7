package answerstore

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
)

// A stripeSet has a bit for each stripe.
type stripeSet [stripes / 8]byte

var everyStripe = stripeSet(bytes.Repeat([]byte{math.MaxUint8}, len(stripeSet{})))

func (s *stripeSet) add(stripe int)      { s[stripe/8] |= 1 << (stripe % 8) }
func (s *stripeSet) has(stripe int) bool { return s[stripe/8]&(1<<(stripe%8)) != 0 }

// A selection is the answers of some stripes between two times, both included.
type selection struct {
	stripes                 stripeSet
	firstMillis, lastMillis uint64
}

func allTime(stripes stripeSet) selection {
	return selection{stripes: stripes, lastMillis: math.MaxUint64}
}

// Time is cut into periods at several levels, each period into 64 of the level
// below: about 0.5 s, 33 s, 35 minutes, 37 hours and 99 days. Two nodes find what
// they differ in by descending only into the periods whose tallies differ.
const (
	levels        = 5
	topLevel      = levels - 1
	shortestShift = 9
	levelShift    = 6
)

type period struct {
	level  int
	number uint64
}

func shiftOf(level int) int { return shortestShift + level*levelShift }

func periodOf(level int, millis uint64) period { return period{level, millis >> shiftOf(level)} }

// within narrows a selection to a period.
func (s selection) within(p period) selection {
	shift := shiftOf(p.level)
	return selection{stripes: s.stripes, firstMillis: p.number << shift, lastMillis: (p.number+1)<<shift - 1}
}

// A tally sums up a set of keys. Sums wrap, so a key can be taken out again.
type tally struct{ count, sum uint64 }

func tallyOf(key recordKey) tally {
	return tally{count: 1, sum: xxhash.Sum64(key.appendTo(make([]byte, 0, keyBytes)))}
}

func (t tally) plus(other tally) tally { return tally{t.count + other.count, t.sum + other.sum} }
func (t tally) negated() tally         { return tally{-t.count, -t.sum} }

// stripeTallies are the tallies of one period that are not empty, in order of stripe
// and as they are stored: each is a stripe, a count and a sum.
type stripeTallies []byte

const (
	countAt    = 1
	sumAt      = countAt + 8
	tallyBytes = sumAt + 8
)

func decodeTally(data []byte) tally {
	return tally{binary.BigEndian.Uint64(data[countAt:]), binary.BigEndian.Uint64(data[sumAt:])}
}

// add changes a stripe's tally in place, as append does.
func (t stripeTallies) add(stripe int, change tally) stripeTallies {
	at := tallyBytes * sort.Search(len(t)/tallyBytes, func(i int) bool { return int(t[i*tallyBytes]) >= stripe })
	if at == len(t) || int(t[at]) != stripe {
		empty := [tallyBytes]byte{byte(stripe)}
		t = slices.Insert(t, at, empty[:]...)
	}
	changed := decodeTally(t[at:]).plus(change)
	if changed.count == 0 {
		return slices.Delete(t, at, at+tallyBytes)
	}
	binary.BigEndian.PutUint64(t[at+countAt:], changed.count)
	binary.BigEndian.PutUint64(t[at+sumAt:], changed.sum)
	return t
}

func (t stripeTallies) total(chosen stripeSet) (total tally) {
	for each := range slices.Chunk(t, tallyBytes) {
		if chosen.has(int(each[0])) {
			total = total.plus(decodeTally(each))
		}
	}
	return total
}
