package catalog

import (
	"slices"
	"sync"

	"ration/internal/apitypes"
)

// A Pair says that the patient with one hash is now the patient with another.
type Pair = apitypes.Pair

// Aliases has the IDs of a dataset that were merged into others. It is secret, and immutable. A nil one has none.
type Aliases struct {
	version uint64   // of the last merge
	merges  [][]Pair // in order. No pair's From is in a later pair.

	indexing sync.Once // so that a replay of the log indexes only the last
	into     map[uint64]uint64
	isKept   map[uint64]bool
}

// With returns the Aliases after a merge. Each pair joins two IDs that were kept until then.
func (a *Aliases) With(pairs []Pair, version uint64) *Aliases {
	if len(pairs) == 0 {
		return a
	}
	next := &Aliases{version: version}
	if a != nil {
		next.merges = slices.Clip(a.merges)
	}
	next.merges = append(next.merges, pairs)
	return next
}

// ChangedSince reports whether IDs were merged after a version.
func (a *Aliases) ChangedSince(version uint64) bool { return a != nil && a.version > version }

// Index returns the kept ID of each one that was merged, through any chain. The caller must not change it.
func (a *Aliases) Index() map[uint64]uint64 {
	if a == nil {
		return nil
	}
	a.indexing.Do(func() {
		a.into, a.isKept = map[uint64]uint64{}, map[uint64]bool{}
		for _, pairs := range slices.Backward(a.merges) {
			for _, pair := range pairs {
				kept, isMerged := a.into[pair.Into]
				if !isMerged {
					kept = pair.Into
				}
				a.into[pair.From], a.isKept[kept] = kept, true
			}
		}
	})
	return a.into
}

// Kept returns the ID under which a patient's rows are stored.
func (a *Aliases) Kept(patient uint64) uint64 {
	if kept, isMerged := a.Index()[patient]; isMerged {
		return kept
	}
	return patient
}

// IsKept reports whether other IDs lead to one.
func (a *Aliases) IsKept(patient uint64) bool { return a.Index() != nil && a.isKept[patient] }
