package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// onValues returns a claim whose cost is on some values of a column, but for one unit.
func onValues(analyst Analyst, days day.Range, cost privacy.Rho, column, first, last uint32) Claim {
	claim := unsliced(analyst, days, cost)
	claim.Sliced = slicing.Part{Slice: slicing.New(column, slicing.Range{First: first, Last: last}), Cost: cost - 1, Version: 1}
	return claim
}

func TestDisjointSlicesShareACapAndALimit(t *testing.T) {
	b := openBook(1000, &Settings{Immediate: true, DefaultLimit: new(int64(900))})
	for facility := range uint32(200) {
		if verdict := b.Grant(onValues(1, days(20, 40), 601, 1, facility, facility)); verdict != nil {
			t.Fatalf("facility %d: %v", facility, verdict)
		}
	}
	if spent, own := b.Blocks(days(30, 30))[0].Spent, b.Spend(1, days(30, 30))[0]; spent != 800 || own != 800 {
		t.Errorf("the day has spent %d, and the analyst %d", spent, own)
	}
	for _, test := range []struct {
		claim Claim
		want  Obstacle
	}{
		{onValues(2, days(30, 30), 201, 1, 7, 7), Obstacle_OBSTACLE_NEVER_FITS},
		{onValues(2, days(30, 30), 201, 2, 300, 300), Obstacle_OBSTACLE_NEVER_FITS},
		{onValues(1, days(30, 30), 701, 1, 300, 300), Obstacle_OBSTACLE_OVER_LIMIT},
		{onValues(2, days(30, 30), 800, 1, 300, 300), Obstacle_OBSTACLE_UNSPECIFIED},
		{onValues(3, days(30, 30), 2, 1, 400, 400), Obstacle_OBSTACLE_NEVER_FITS}, // the day has reached its cap
	} {
		if verdict := b.Charge(test.claim); verdict.GetObstacle() != test.want {
			t.Errorf("%+v: got %v", test.claim, verdict)
		}
	}
}

func TestAClaimWithNothingOnTheBaseIsRefused(t *testing.T) {
	b, claim := openBook(1000, &Settings{Immediate: true}), onValues(1, days(1, 1), 10, 1, 1, 1)
	for _, claim.Sliced.Cost = range []privacy.Rho{-1, 0, 10, 11} {
		if verdict := b.Charge(claim); verdict.GetObstacle() != Obstacle_OBSTACLE_NEVER_FITS {
			t.Errorf("%d of 10 on the slice: %v", claim.Sliced.Cost, verdict)
		}
	}
}

func TestAnAnalystsCountersAreBounded(t *testing.T) {
	b := openBook(privacy.One, &Settings{Immediate: true})
	for code := range uint32(2*mostOwnRanges + 1) {
		b.Charge(onValues(1, days(1, 1), 1_000_001, 1, 2*code, 2*code))
	}
	const base = 2*mostOwnRanges + 1
	if spent, own := b.Blocks(days(1, 1))[0].Spent, b.Spend(1, days(1, 1))[0]; spent != base+1_000_000 || own != base+3_000_000 {
		t.Errorf("the day has spent %d, and the analyst %d", spent, own)
	}
}

// history is the naive twin of a book with slices. It works a day's spend out afresh from all claims and folds.
type history struct {
	spent, held []Claim
	folds       []fold
}

func (h *history) total(d day.Day, claims []Claim) (total privacy.Rho) {
	type generationColumn struct{ generation, column uint64 }
	counters := map[generationColumn]*[12]privacy.Rho{}
	for _, claim := range claims {
		if !claim.Days.Contains(d) {
			continue
		}
		total += claim.Cost - claim.Sliced.Cost
		key := generationColumn{column: uint64(claim.Sliced.Slice.Column())}
		for _, f := range h.folds {
			if f.days.Contains(d) && f.version <= claim.Sliced.Version {
				key.generation = f.version
			}
		}
		if counters[key] == nil {
			counters[key] = new([12]privacy.Rho)
		}
		for _, r := range claim.Sliced.Slice.Ranges() {
			for value := r.First; value <= r.Last; value++ {
				counters[key][value] += claim.Sliced.Cost
			}
		}
	}
	for _, column := range counters {
		total += slices.Max(column[:])
	}
	return total
}

func ownClaims(analyst Analyst, claims []Claim) []Claim {
	return slices.DeleteFunc(slices.Clone(claims), func(c Claim) bool { return c.Analyst != analyst })
}

func restart(t *testing.T, b *Book, store map[string][]byte) *Book {
	b.Savepoint(func(key, value []byte) {
		if store[string(key)] = value; value == nil {
			delete(store, string(key))
		}
	})
	restored := NewBook(b.cap, b.shard, b.shards)
	for key, value := range store {
		if err := restored.Restore([]byte(key), value); err != nil {
			t.Fatal(err)
		}
	}
	return restored
}

func TestSlicedShardsAgreeWithTheirHistory(t *testing.T) {
	const limit, ownLimit, lastDay = 1500, 700, 69
	refusals := 0
	for seed := range uint64(12) {
		random, h := rand.New(rand.NewPCG(seed, 1)), history{}
		shards, stores := make([]*Book, 1+seed%2), []map[string][]byte{{}, {}}
		for i := range shards {
			shards[i] = NewBook(limit, i, len(shards))
			shards[i].Configure(&Settings{Immediate: true, DefaultLimit: new(int64(ownLimit))})
			shards[i].Open(days(0, lastDay), 1, lastDay)
		}
		each := func(call func(*Book)) {
			for _, b := range shards {
				call(b)
			}
		}
		for version := uint64(2); version < 150; version++ {
			first, value := day.Day(random.IntN(lastDay)), random.Uint32N(10)
			claim := onValues(Analyst(random.IntN(3)), days(first, first+day.Day(random.IntN(lastDay-int(first)))),
				2+privacy.Rho(random.IntN(150)), 1+random.Uint32N(2), value, value+random.Uint32N(3))
			if claim.Sliced.Version = version; random.IntN(8) == 0 {
				claim = claim.Whole()
			}
			switch action := random.IntN(20); {
			case action < 2:
				each(func(b *Book) { b.Fold(claim.Days, version) })
				h.folds = append(h.folds, fold{version: version, days: claim.Days})
			case action < 4:
				for i := range shards {
					shards[i] = restart(t, shards[i], stores[i])
				}
			case action < 9 && len(h.held) > 0:
				at := random.IntN(len(h.held))
				claim = h.held[at]
				if h.held = slices.Delete(h.held, at, at+1); action < 7 {
					each(func(b *Book) { b.Refund(claim) })
				} else {
					each(func(b *Book) { b.Settle(claim) })
					h.spent = append(h.spent, claim)
				}
			default:
				if !h.checkVerdict(t, shards, claim, ownLimit) {
					refusals++
				} else if action < 15 {
					each(func(b *Book) { b.Hold(claim) })
					h.held = append(h.held, claim)
				} else {
					each(func(b *Book) { b.Charge(claim) })
					h.spent = append(h.spent, claim)
				}
			}
			each(func(b *Book) { h.checkBalances(t, b, claim.Analyst) })
			if t.Failed() {
				t.Fatalf("seed %d, version %d, %+v", seed, version, claim)
			}
		}
		for i, b := range shards {
			for _, claim := range h.held {
				b.Refund(claim)
			}
			b.Fold(slicing.AllDays, 1000)
			if b = restart(t, b, stores[i]); len(b.byKey)+len(b.keptFolds)+len(b.slicedHolds) > 0 {
				t.Fatalf("seed %d: a fold with no hold left %+v", seed, b.counters)
			}
		}
	}
	if refusals < 50 {
		t.Errorf("only %d claims met the cap or a limit", refusals)
	}
}

// checkVerdict reports whether a claim fits.
func (h *history) checkVerdict(t *testing.T, shards []*Book, claim Claim, ownLimit privacy.Rho) bool {
	passes := func(claims []Claim) bool {
		for d := claim.Days.First; d <= claim.Days.Last; d++ {
			if h.total(d, claims) > shards[0].cap || h.total(d, ownClaims(claim.Analyst, claims)) > ownLimit {
				return true
			}
		}
		return false
	}
	fits, never := !passes(slices.Concat(h.spent, h.held, []Claim{claim})), passes(slices.Concat(h.spent, []Claim{claim}))
	var merged *Verdict
	var snapshots []*Snapshot
	for _, b := range shards {
		snapshot := b.Export(claim.Days, []Analyst{claim.Analyst})
		b.ExportCounters(snapshot, claim.Days, Outlines(claim))
		b.ExportOwnCounters(snapshot, claim.Days, Outlines(claim), claim.Analyst)
		merged, snapshots = Merge(merged, b.Bar(claim)), append(snapshots, snapshot)
	}
	for _, verdict := range []*Verdict{merged, Assemble(snapshots...).Check(claim)} {
		if (verdict == nil) != fits || verdict.Final() && !never || len(h.held) == 0 && verdict.Final() != never {
			t.Errorf("the verdict is %v; fits: %t, never: %t", verdict, fits, never)
		}
	}
	return fits
}

func (h *history) checkBalances(t *testing.T, b *Book, analyst Analyst) {
	used := slices.Concat(h.spent, h.held)
	own, spend := ownClaims(analyst, used), b.Spend(analyst, b.Span())
	for i, block := range b.Blocks(b.Span()) {
		if block.Spent != h.total(block.Day, h.spent) || block.Spent+block.Held != h.total(block.Day, used) || spend[i] != h.total(block.Day, own) {
			t.Errorf("%+v, with %d for the analyst", block, spend[i])
		}
	}
}
