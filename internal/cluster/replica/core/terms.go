package core

import (
	"encoding/binary"
	"slices"
)

// A snapshot replaces a replica's log with a later state, and by itself shows nothing of the entries between. So
// each store lists where its latest terms began, and a snapshot carries that list. A replica can then still
// tell whether the group has its last committed entry. See journal/terms-in-snapshots.md.

// mostTermStarts bounds the list. A replica that has missed more elections than this can't tell.
const mostTermStarts = 1024

// termStartsKey is among shipping's keys, which no machine sees.
var termStartsKey = []byte{0, 't'}

// A termStart says that the entries from Index on have Term, up to the next one's.
type termStart struct{ Index, Term uint64 }

// termStarts are in order, and the last is that of the last applied entry.
type termStarts []termStart

func decodeTermStarts(encoded []byte) termStarts {
	starts := make(termStarts, len(encoded)/binary.Size(termStart{}))
	_, _ = binary.Decode(encoded, binary.LittleEndian, starts) // there are enough bytes
	return starts
}

func (s termStarts) encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, s) // its size is fixed
	return encoded
}

// loadTermStarts begins anew if the list is out of date, as after an earlier release or a restore has used the store.
func (a *application) loadTermStarts() {
	a.termStarts = decodeTermStarts(a.store.Get(termStartsKey))
	if last := len(a.termStarts) - 1; last < 0 || a.termStarts[last].Term != a.appliedTerm || a.termStarts[last].Index > a.applied {
		a.termStarts = termStarts{{a.applied, a.appliedTerm}}
	}
}

// noteTerm follows each applied entry.
func (a *application) noteTerm() {
	if a.termStarts[len(a.termStarts)-1].Term != a.appliedTerm {
		a.termStarts = append(a.termStarts[max(0, len(a.termStarts)+1-mostTermStarts):], termStart{a.applied, a.appliedTerm})
		a.store.Set(termStartsKey, a.termStarts.encode())
	}
}

// lack reports whether the list shows that its history has another entry at an index that it has reached.
func (s termStarts) lack(index, term uint64) bool {
	for _, start := range slices.Backward(s) {
		if start.Index <= index {
			return start.Term != term
		}
	}
	return false
}
