package catalog

import (
	"cmp"
	"slices"
	"sync"

	"ration/internal/apitypes"
	"ration/internal/bucket"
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
	ranks    bucket.OldIDRanks
}

type merge struct {
	pairs          []Pair
	carriesHistory bool // see bucket.CarriesHistory
}

// An Origin says which ID a row of a table of patients came under. journal/one-history.md has the rules.
type Origin struct {
	// Key is a kept ID's hash, or the number of an old ID's pair.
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

// rankOldIDs gives each old ID its pair's number as its key, and the ID that was kept when it was merged. It ranks above all earlier ones,
// unless its pair names an old ID. Then it goes below them all, and takes along those that were merged into it.
func (a *Aliases) rankOldIDs() {
	const middle = 1 << 31
	lowest, keysOf := uint32(middle), map[uint64][]uint64{} // by the kept ID
	for _, merge := range a.merges {
		for _, pair := range merge.pairs {
			a.ranks = append(a.ranks, middle+uint32(len(a.ranks)))
			kept, key := a.follow(pair.Into), uint64(len(a.ranks))
			moved := append(keysOf[pair.From], key)
			if kept != pair.Into {
				slices.SortFunc(moved, a.ranks.Compare)
				for _, key := range slices.Backward(moved) {
					lowest--
					a.ranks[key-1] = lowest
				}
			}
			a.into[pair.From], a.origins[pair.From], keysOf[kept] = kept, Origin{Key: key}, append(keysOf[kept], moved...)
			delete(keysOf, pair.From)
		}
	}
}

// Ranks orders the keys of old IDs. Later merges never change the order of two IDs that are one person's already.
func (a *Aliases) Ranks() bucket.OldIDRanks {
	if a.Index() == nil {
		return nil
	}
	return a.ranks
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
