package budget

import (
	"slices"
	"testing"

	"ration/internal/privacy"
)

// contendedBook has a share of 1,000 and a level of 4,000. Everybody sends a job a day, and 200 analysts each ask about one value of column 1.
func contendedBook() *Book {
	b, votes := openBook(1_000_000, &Settings{Analysts: 1000}), &Votes{Column: 1}
	for value := range uint32(200) {
		votes.Values = append(votes.Values, value)
	}
	b.Unlock(&Step{Number: 1, Unlocked: make([]int64, 100), Levels: slices.Repeat([]int64{4000}, 100), Outlook: &Outlook{BaseRate: 999, Votes: []*Votes{votes}}})
	return b
}

func TestASliceIsCheapOnlyWhereOthersShareItsColumn(t *testing.T) {
	b := contendedBook()
	for name, test := range map[string]struct {
		claim Claim
		fits  bool
	}{
		"one value of many":           {onValues(1, days(0, 6), 20_000, 1, 7, 7), true},
		"half of the values":          {onValues(1, days(0, 6), 20_000, 1, 0, 99), false},
		"a column that nobody wants":  {onValues(1, days(0, 6), 20_000, 2, 7, 7), false},
		"all rows":                    {unsliced(1, days(0, 6), 20_000), false},
		"a share of a strange column": {onValues(1, days(0, 99), 1000, 2, 7, 7), true},
	} {
		snapshot := b.Export(test.claim.Days, []Analyst{1})
		b.ExportCounters(snapshot, test.claim.Days, Outlines(test.claim))
		if b.Fits(test.claim) != test.fits || (Assemble(snapshot).HowMany(test.claim) > 0) != test.fits {
			t.Errorf("%s: the shard or a quote does not say %t", name, test.fits)
		}
	}
}

func TestAValueGetsDearerAsItFills(t *testing.T) {
	b := contendedBook()
	for analyst := range Analyst(500) {
		b.Grant(onValues(analyst, days(0, 6), 30_000, 1, 7, 7))
	}
	if spent := b.Blocks(days(0, 0))[0].Spent; spent < 30_000 || spent > 150_000 {
		t.Errorf("one value took %d of a million", spent)
	}
	if !b.Fits(onValues(1, days(0, 6), 60_000, 1, 8, 8)) {
		t.Error("another value cannot use the room under the first")
	}
}

func TestAShareOfEachValueIsModest(t *testing.T) {
	b := contendedBook()
	for value := range uint32(20) {
		claim := onValues(1, days(0, 6), 900, 2, value, value)
		if verdict := b.Grant(claim); verdict != nil {
			t.Fatalf("value %d: %v", value, verdict)
		}
		ask := &Ask{Analyst: 1, Last: 6, Cost: 900, Slice: []byte(claim.Sliced.Slice), SlicedCost: 899}
		b.Unlock(&Step{Number: uint64(value) + 2, Unlocked: make([]int64, 7), Levels: slices.Repeat([]int64{1}, 7), Asks: []*Ask{ask}})
	}
}

func TestOneOfManyAnalystsCannotTakeAWholeAdvance(t *testing.T) {
	for _, cost := range []privacy.Rho{privacy.One / 4, privacy.One / 20, privacy.One / 1000} {
		b := openBook(privacy.One, &Settings{Analysts: 900})
		for b.Grant(unsliced(1, days(0, 6), cost)) == nil {
		}
		if verdict := b.Check(unsliced(2, days(0, 6), privacy.One/20)); verdict != nil {
			t.Errorf("after jobs of %v, the next analyst gets %v", cost, verdict)
		}
	}
}

func TestAWaitCountsTheJobsAhead(t *testing.T) {
	b, claim := openBook(1_000_000, &Settings{Policy: PolicyDPFT}), unsliced(1, days(20, 40), 1500)
	b.Unlock(&Step{Number: 1, Unlocked: slices.Repeat([]int64{1000}, 100)})
	want := func(ahead uint32) {
		t.Helper()
		snapshot := b.Export(claim.Days, nil)
		b.ExportQueue(snapshot, claim.Days)
		if own, quoted := b.Check(claim).Ahead, Assemble(snapshot).Check(claim).Ahead; own != ahead || quoted != ahead {
			t.Errorf("the shard says %d jobs and a quote %d, want %d", own, quoted, ahead)
		}
	}
	b.Enqueue(unsliced(2, days(20, 40), 900_000))
	b.Enqueue(unsliced(2, days(41, 50), 1500))
	want(0)
	var leaves []func()
	for range 100 {
		leaves = append(leaves, b.Enqueue(unsliced(2, days(30, 50), 1500)))
	}
	want(100)
	for _, leave := range leaves {
		leave()
	}
	want(0)
}
