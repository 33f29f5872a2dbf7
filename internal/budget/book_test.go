package budget

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ration/internal/day"
	"ration/internal/privacy"
)

func days(first, last day.Day) day.Range { return day.Range{First: first, Last: last} }

func unsliced(analyst Analyst, days day.Range, cost privacy.Rho) Claim {
	return Claim{Analyst: analyst, Days: days, Cost: cost}
}

// openBook returns a book of all shards with days 0 to 99 loaded.
func openBook(limit privacy.Rho, settings *Settings) *Book {
	b := NewBook(limit, 0, 1)
	b.Configure(settings)
	b.Open(days(0, 99), 1, 99)
	return b
}

func TestReloadKeepsSpend(t *testing.T) {
	b := openBook(privacy.One, &Settings{Immediate: true})
	b.Charge(unsliced(1, days(5, 6), 7))
	b.Open(days(6, 6), 9, 99)
	if block := b.Blocks(days(6, 6))[0]; block.Spent != 7 || block.Version != 9 || b.Version(days(0, 5)) != 1 || b.Version(days(0, 99)) != 9 {
		t.Errorf("after a reload: %+v", block)
	}
}

func saveIn(store map[string][]byte, b *Book) (records int) {
	b.Savepoint(func(key, value []byte) {
		if records++; value == nil {
			delete(store, string(key))
		} else {
			store[string(key)] = value
		}
	})
	return records
}

// TestShardsAgreeWithOneBook drives a book of all days, three shards of it, and
// a plain tally with the same random calls, hostile steps among them. The shards
// are restored from their savepoints as they go.
func TestShardsAgreeWithOneBook(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		limit := []privacy.Rho{1, 1000, privacy.One, privacy.MaxRho}[seed%4]
		settings := &Settings{Analysts: uint32(random.IntN(30)), Weights: map[uint32]uint32{1: MaxWeight, 2: 1}, Limits: map[uint32]int64{3: int64(limit / 50)}}
		whole, shards, stores := NewBook(limit, 0, 1), make([]*Book, 3), make([]map[string][]byte, 3)
		for i := range shards {
			shards[i], stores[i] = NewBook(limit, i, len(shards)), map[string][]byte{}
		}
		each := func(call func(*Book)) {
			for _, b := range append(shards, whole) {
				call(b)
			}
		}
		each(func(b *Book) { b.Configure(settings) })
		amount := func() int64 { return random.Int64N(int64(limit)>>random.IntN(12) + 1) }
		someDays := func() day.Range {
			first := day.Day(random.IntN(200) - 100)
			return days(first, first+day.Day(random.IntN(60)))
		}
		var holds []Claim
		spent := map[day.Day]privacy.Rho{}
		for turn := range uint64(600) {
			claim := unsliced(Analyst(random.IntN(5)), someDays(), privacy.Rho(amount()))
			switch action := random.IntN(20); {
			case action == 0 || turn < 8:
				each(func(b *Book) { b.Open(claim.Days, turn+1, claim.Days.Last) })
			case action == 1:
				step := &Step{Number: turn, First: int32(claim.Days.First), Outlook: &Outlook{FreshLevel: amount(), Analysts: []uint32{0, 1}, Rates: []uint64{random.Uint64(), 5}}}
				for range claim.Days.Len() {
					step.Unlocked, step.Levels = append(step.Unlocked, random.Int64()-amount()), append(step.Levels, random.Int64()>>random.IntN(64))
				}
				step.Asks = []*Ask{{Analyst: 4, First: -50, Last: 50, Cost: amount()}}
				each(func(b *Book) { b.Unlock(step) })
			case action == 2:
				for i, b := range shards {
					if turn > seed*20 {
						b.Compact()
					}
					saveIn(stores[i], b)
					shards[i] = NewBook(limit, i, len(shards))
					for key, value := range stores[i] {
						if err := shards[i].Restore([]byte(key), value); err != nil {
							t.Fatal(err)
						}
					}
				}
			case action < 7 && len(holds) > 0:
				claim, holds = holds[0], holds[1:]
				if action < 5 {
					each(func(b *Book) { b.Refund(claim) })
					break
				}
				each(func(b *Book) { b.Settle(claim) })
				for d := claim.Days.First; d <= claim.Days.Last; d++ {
					spent[d] += claim.Cost
				}
			default:
				var merged *Verdict
				var snapshots []*Snapshot
				for _, b := range shards {
					merged, snapshots = Merge(merged, b.Check(claim)), append(snapshots, b.Export(claim.Days, []Analyst{claim.Analyst}))
				}
				verdict := whole.Check(claim)
				if assembled := Assemble(snapshots...).Check(claim); !proto.Equal(merged, verdict) || !proto.Equal(assembled, verdict) {
					t.Fatalf("seed %d, %+v: one book says %v, shards %v, their snapshots %v", seed, claim, verdict, merged, assembled)
				}
				if verdict == nil {
					each(func(b *Book) { b.Hold(claim) })
					holds = append(holds, claim)
				}
			}
			for block := range whole.All(whole.Span()) {
				if block.Held < 0 || block.Spent != spent[block.Day] || block.Held+block.Spent > block.Unlocked || block.Unlocked > limit {
					t.Fatalf("seed %d, turn %d: %+v, with %v charged", seed, turn, block, spent[block.Day])
				}
			}
		}
		if limit > 1 && slices.Max(append(slices.Collect(maps.Values(spent)), 0)) == 0 {
			t.Errorf("seed %d: nothing was ever charged", seed)
		}
	}
}
