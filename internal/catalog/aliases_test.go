package catalog

import (
	"math/rand/v2"
	"testing"
)

func TestAnOldIDRanksBelowItsPairsOtherAndNoMergeReordersAPerson(t *testing.T) {
	const ids, firstHash = 12, 1 << 40
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var aliases *Aliases
		var pairs []Pair
		compare := func(a *Aliases, id, other uint64) int {
			return a.Ranks().Compare(a.OriginOf(id).Key, a.OriginOf(other).Key)
		}
		for len(pairs) < ids-1 {
			pair := Pair{From: aliases.Kept(firstHash + random.Uint64N(ids)), Into: firstHash + random.Uint64N(ids)}
			if aliases.Kept(pair.Into) == pair.From {
				continue
			}
			before := aliases
			pairs, aliases = append(pairs, pair), aliases.With([]Pair{pair}, 0, true)
			for _, pair := range pairs {
				if compare(aliases, pair.From, pair.Into) >= 0 {
					t.Fatalf("after %v, the pair %v is out of order", pairs, pair)
				}
			}
			for id, kept := range before.Index() {
				for other := range before.Index() {
					if before.Kept(other) == kept && compare(before, id, other) != compare(aliases, id, other) {
						t.Fatalf("the last of %v has swapped %d and %d", pairs, id, other)
					}
				}
			}
		}
	}
}
