// Package tally sums up sets of answers by period of time, so that two sets can be compared without listing them.
//
// The ledger lists every stored answer, and each node knows which it has. If their tallies of a period are
// equal, so are their sets. If not, they compare the shorter periods within it, and at last the keys.
package tally

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// KeyBytes is the size of a Key.
const KeyBytes = 8 + sha256.Size

// A Key names a stored answer by the time of its charge, its stripe, and the rest of its hash. Keys sort by time.
type Key [KeyBytes]byte

// NewKey takes the stripe as the ledger has it: one more than its number, or 0 if it is the hash's first byte.
func NewKey(millis int64, hash []byte, stripe uint16) (key Key) {
	binary.BigEndian.PutUint64(key[:], uint64(millis))
	copy(key[8:], hash)
	if stripe != 0 {
		key[8] = byte(stripe - 1)
	}
	return key
}

// Millis returns the time of the answer's charge.
func (k Key) Millis() uint64 { return binary.BigEndian.Uint64(k[:]) }

// Tally returns the Tally of this key alone. It is stored and sent, so it must never change.
func (k Key) Tally() Tally { return Tally{1, xxhash.Sum64(k[:])} }

// A Tally sums up a set of keys. Sums wrap, so a key can be taken out again.
type Tally struct{ Count, Sum uint64 }

// Plus returns the Tally of two sets that share no key.
func (t Tally) Plus(other Tally) Tally { return Tally{t.Count + other.Count, t.Sum + other.Sum} }

// Negated returns what to add to take the set out of another.
func (t Tally) Negated() Tally { return Tally{-t.Count, -t.Sum} }

// Time is cut into periods at several levels, each period into 64 of the level
// below: about 0.5 s, 33 s, 35 minutes, 37 hours and 99 days.
const (
	Levels        = 5
	TopLevel      = Levels - 1
	shortestShift = 9
	levelShift    = 6
)

// A Period is a span of time. Numbers count from 1970.
type Period struct {
	Level  int
	Number uint64
}

// AllTime is the one period above TopLevel.
var AllTime = Period{Level: Levels}

func shiftOf(level int) int {
	if level >= Levels {
		return 64
	}
	return shortestShift + level*levelShift
}

// PeriodOf returns the period of a level in which a time lies.
func PeriodOf(level int, millis uint64) Period { return Period{level, millis >> shiftOf(level)} }

// Millis returns the period's first and last time.
func (p Period) Millis() (first, last uint64) {
	return p.Number << shiftOf(p.Level), (p.Number+1)<<shiftOf(p.Level) - 1
}
