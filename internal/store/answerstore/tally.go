package answerstore

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"ration/internal/tally"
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

// within narrows a selection to a period.
func (s selection) within(p tally.Period) selection {
	s.firstMillis, s.lastMillis = p.Millis()
	return s
}

func tallyOf(key recordKey) tally.Tally {
	return tally.Key(key.appendTo(make([]byte, 0, keyBytes))).Tally()
}

// stripeTallies are the tallies of one period that are not empty, in order of stripe
// and as they are stored: each is a stripe, a count and a sum.
type stripeTallies []byte

const (
	countAt    = 1
	sumAt      = countAt + 8
	tallyBytes = sumAt + 8
)

func decodeTally(data []byte) tally.Tally {
	return tally.Tally{Count: binary.BigEndian.Uint64(data[countAt:]), Sum: binary.BigEndian.Uint64(data[sumAt:])}
}

// add changes a stripe's tally in place, as append does.
func (t stripeTallies) add(stripe int, change tally.Tally) stripeTallies {
	at := tallyBytes * sort.Search(len(t)/tallyBytes, func(i int) bool { return int(t[i*tallyBytes]) >= stripe })
	if at == len(t) || int(t[at]) != stripe {
		empty := [tallyBytes]byte{byte(stripe)}
		t = slices.Insert(t, at, empty[:]...)
	}
	changed := decodeTally(t[at:]).Plus(change)
	if changed.Count == 0 {
		return slices.Delete(t, at, at+tallyBytes)
	}
	binary.BigEndian.PutUint64(t[at+countAt:], changed.Count)
	binary.BigEndian.PutUint64(t[at+sumAt:], changed.Sum)
	return t
}

func (t stripeTallies) total(chosen stripeSet) (total tally.Tally) {
	for each := range slices.Chunk(t, tallyBytes) {
		if chosen.has(int(each[0])) {
			total = total.Plus(decodeTally(each))
		}
	}
	return total
}
