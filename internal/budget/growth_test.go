package budget

import (
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

func TestOneAnalystCannotSwellTheDaysCounters(t *testing.T) {
	for width, mostSteps := range map[uint32]int64{1: mostGrowth / smallParts, 1022: mostGrowth / growthParts} {
		onCode := func(analyst Analyst, days day.Range, code uint32) Claim {
			return onValues(analyst, days, 2, 1, 1024*code+1, 1024*code+width)
		}
		b := openBook(privacy.One, &Settings{Immediate: true})
		for code := range uint32(mostSteps) {
			b.Charge(onCode(1, days(1, 1), code))
		}
		if steps := b.byKey[counterKey{tally: tallyUsed, column: 1}].Steps(); steps > mostSteps+int64(2*width) {
			t.Errorf("slices of %d values: the counters have %d steps", width, steps)
		}
		for _, book := range []*Book{b, Assemble(b.Export(b.Span(), []Analyst{1, 2}))} {
			if !book.OnBase(onCode(1, days(1, 1), 1)) || book.OnBase(onCode(2, days(1, 1), 1)) || book.OnBase(onCode(1, days(50, 60), 1)) {
				t.Errorf("slices of %d values: it is not just that analyst who loses slices, on just that run", width)
			}
		}
	}
}

func TestABusyAnalystKeepsSmallSlices(t *testing.T) {
	for _, test := range []struct {
		name          string
		values, width uint32
		mornings      day.Day
	}{{"20,000 codes", 20_000, 1, 1}, {"200 facilities each day for ten weeks", 200, 1, 70}, {"7,000 ranges of ten codes", 7_000, 10, 1}} {
		b := openBook(privacy.One, &Settings{Immediate: true})
		for first := range test.mornings {
			for value := range test.values {
				claim := onValues(1, day.Range{First: first, Last: first + 29}, 1000+privacy.Rho(first), 1, value*test.width, (value+1)*test.width-1)
				if b.OnBase(claim) || b.Charge(claim) != nil {
					t.Errorf("%s: value %d gets no slice on morning %d", test.name, value, first)
					break
				}
			}
		}
	}
}

func TestAnAnalystHasSlicesAgainOnceTheirJobsEndInALaterRun(t *testing.T) {
	const shards = 2
	b := NewBook(privacy.One, 0, shards)
	b.Configure(&Settings{Immediate: true})
	b.Open(days(0, 4*day.RunDays), 1, 4*day.RunDays)
	for code := uint32(0); !b.OnBase(onValues(1, days(1, 1), 2, 1, 1, 1022)); code++ {
		b.Charge(onValues(1, days(1, 1), 2, 1, 1024*code+1, 1024*code+1022))
	}
	snapshot := b.Export(b.Span(), []Analyst{1})
	b.ExportCounters(snapshot, b.Span(), nil)
	for _, book := range []*Book{b, Assemble(snapshot)} {
		for last, want := range map[day.Day]bool{shards*day.RunDays - 1: true, shards * day.RunDays: false} {
			if book.OnBase(onValues(1, day.Range{Last: last}, 2, 1, 1, 1022)) != want {
				t.Errorf("a claim up to day %d is on the base: %v", last, !want)
			}
		}
	}
}

func TestACopyOfSeveralShardsKeepsTheSliceWhereItsShardWould(t *testing.T) {
	both := days(day.RunDays-1, day.RunDays)
	var books [2]*Book
	for shard := range books {
		books[shard] = NewBook(privacy.One, shard, len(books))
		books[shard].Configure(&Settings{Immediate: true})
		books[shard].Open(both, 1, both.Last)
	}
	wide := onValues(1, both, privacy.One/2, 1, 1, 1022)
	for code := uint32(1); !books[0].OnBase(wide); code++ {
		books[0].Charge(onValues(1, days(both.First, both.First), 2, 1, 1024*code+1, 1024*code+1022))
	}
	books[1].Charge(onValues(2, days(both.Last, both.Last), privacy.One/10*6, 1, 5000, 5000))
	var snapshots []*Snapshot
	for _, b := range books {
		snapshot := b.Export(both, []Analyst{1})
		b.ExportCounters(snapshot, both, Outlines(wide))
		if snapshots = append(snapshots, snapshot); b.Grant(wide) != nil {
			t.Fatal("a shard does not take the claim")
		}
	}
	all := Assemble(snapshots...)
	if bar, verdict := all.Bar(wide), all.Grant(wide); bar != nil || verdict != nil {
		t.Fatalf("the copy says %v and %v", bar, verdict)
	}
	for shard, block := range all.Blocks(both) {
		if want := books[shard].Blocks(both)[0].Spent; block.Spent != want {
			t.Errorf("the copy has spent %v on shard %d, and not %v", block.Spent, shard, want)
		}
	}
}
