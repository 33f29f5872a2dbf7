package catalog

import (
	"cmp"
	"slices"
	"sync"

	"ration/internal/apitypes"
)

// A Pair says that the patient with one hash is now the patient with another.
type Pair = apitypes.Pair

// Aliases has the IDs of a dataset that were merged into others. It is secret, and immutable. A nil one has none.
type Aliases struct {
	version uint64  // of the last merge
	merges  []merge // in order. No two pairs have the same From.

	indexing sync.Once // so that a replay of the log indexes only the last
	into     map[uint64]uint64
	isKept   map[uint64]bool
	origins  map[uint64]Origin
}

type merge struct {
	pairs          []Pair
	carriesHistory bool // see bucket.CarriesHistory
}

// An Origin says which ID a row of a table of patients came under. journal/one-history.md has the rules.
type Origin struct {
	// Key is a kept ID's hash, or an old ID's rank.
	Key uint64
	// IsBorrowed says that release 0.6.0 merged the ID. Its rows have the key of the ID that they went to.
	IsBorrowed bool
}

// With returns the Aliases after a merge. Each pair gives an ID that was kept until then to another person.
func (a *Aliases) With(pairs []Pair, version uint64, carriesHistory bool) *Aliases {
	if len(pairs) == 0 {
		return a
	}
	next := &Aliases{version: version}
	if a != nil {
		next.merges = slices.Clip(a.merges)
	}
	next.merges = append(next.merges, merge{pairs, carriesHistory})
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
		a.into, a.isKept, a.origins = map[uint64]uint64{}, map[uint64]bool{}, map[uint64]Origin{}
		a.rankOldIDs()
		for _, merge := range slices.Backward(a.merges) {
			for _, pair := range slices.Backward(merge.pairs) {
				kept := a.follow(pair.From)
				a.into[pair.From], a.isKept[kept] = kept, true
				if !merge.carriesHistory {
					a.origins[pair.From] = Origin{Key: cmp.Or(a.origins[pair.Into].Key, pair.Into), IsBorrowed: true}
				}
			}
		}
	})
	return a.into
}

// rankOldIDs gives each old ID its key, and the ID that was kept when it was merged. It ranks above all earlier ones,
// unless it is the first ID of a chain and its pair names an old ID. Then it ranks below them all.
func (a *Aliases) rankOldIDs() {
	const middleKey = 1 << 31
	number, wasKept := uint64(0), map[uint64]bool{}
	for _, merge := range a.merges {
		for _, pair := range merge.pairs {
			number++
			kept, key := a.follow(pair.Into), middleKey+number
			if kept != pair.Into && !wasKept[pair.From] {
				key = middleKey - number
			}
			a.into[pair.From], a.origins[pair.From], wasKept[kept] = kept, Origin{Key: key}, true
		}
	}
}

// follow returns the end of an ID's chain, while the index is being built.
func (a *Aliases) follow(patient uint64) uint64 {
	for next, isMerged := a.into[patient]; isMerged; next, isMerged = a.into[patient] {
		patient = next
	}
	return patient
}

// Kept returns the ID under which a patient's rows are stored.
func (a *Aliases) Kept(patient uint64) uint64 {
	if kept, isMerged := a.Index()[patient]; isMerged {
		return kept
	}
	return patient
}

// OriginOf returns the Origin of the rows that come under an ID.
func (a *Aliases) OriginOf(patient uint64) Origin {
	if _, isMerged := a.Index()[patient]; isMerged {
		return a.origins[patient]
	}
	return Origin{Key: patient}
}

// IsKept reports whether other IDs lead to one.
func (a *Aliases) IsKept(patient uint64) bool { return a.Index() != nil && a.isKept[patient] }
