package ingest

import (
	"encoding/binary"

	"ration/internal/schema"
)

// recentCodes remembers the codes of a field's short texts that were read without a problem. Reading
// each afresh is otherwise the largest cost of a row. Each goroutine has its own for each field.
type recentCodes [1 << recentBits]recentCode

type recentCode struct {
	key  recentKey // zero if the entry is free
	code uint32
}

// A recentKey has a text's bytes, and in its last byte one more than their number.
type recentKey struct{ low, high uint64 }

const recentBits, recentKeyBytes = 11, 16

// hasFewTexts reports whether a field is worth its recentCodes.
func (f *field) hasFewTexts() bool {
	return f.column != nil && (f.column.Type == schema.Category || f.column.Type == schema.Boolean ||
		f.column.Type == schema.Integer && f.column.Size() <= 1<<recentBits)
}

// recentMasks has, for each length, the bits of a key that a text fills.
var recentMasks = func() (masks [recentKeyBytes]recentKey) {
	for length := range masks {
		masks[length] = recentKey{1<<(8*length) - 1, 1<<(8*max(0, length-8)) - 1}
	}
	return masks
}()

// keyOf takes a short text's length, and bytes that start with it.
func keyOf(padded *[recentKeyBytes]byte, length int) recentKey {
	mask := &recentMasks[length%recentKeyBytes]
	return recentKey{binary.LittleEndian.Uint64(padded[:]) & mask.low, binary.LittleEndian.Uint64(padded[8:])&mask.high | uint64(length+1)<<56}
}

func padded(text []byte) *[recentKeyBytes]byte {
	var room [recentKeyBytes]byte
	copy(room[:], text)
	return &room
}

// place returns one of the two entries that may hold a key. The other is its neighbour.
func (k recentKey) place() uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15 // spreads keys over the top bits
	mixed := (k.high + k.low) * goldenRatio
	return (mixed ^ mixed>>32) * goldenRatio >> (64 - recentBits)
}

// recall fills in the codes of the selected rows from the first on. It returns the first whose text it doesn't know.
func (r *recentCodes) recall(codes []uint32, texts [][]byte, selected []int32, first int) int {
	for i := first; i < len(selected); i++ {
		text := texts[selected[i]]
		if len(text) >= recentKeyBytes {
			return i
		}
		var key recentKey
		if cap(text) >= recentKeyBytes {
			key = keyOf((*[recentKeyBytes]byte)(text[:recentKeyBytes]), len(text))
		} else {
			key = keyOf(padded(text), len(text))
		}
		entry := &r[key.place()]
		if entry.key != key {
			if entry = &r[key.place()^1]; entry.key != key {
				return i
			}
		}
		codes[i] = entry.code
	}
	return len(selected)
}

func (r *recentCodes) remember(text []byte, code uint32) {
	if len(text) < recentKeyBytes {
		key := keyOf(padded(text), len(text))
		entry := &r[key.place()]
		if entry.key != (recentKey{}) {
			r[key.place()^1] = *entry
		}
		*entry = recentCode{key, code}
	}
}
