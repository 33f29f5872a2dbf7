package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

func TestFirstQueryOnFreshDataRuns(t *testing.T) {
	for _, analysts := range []uint32{0, 1, 10, 10_000} {
		b := openBook(privacy.One, &Settings{Analysts: analysts})
		if b.Fits(unsliced(1, days(0, 99), privacy.One/2)) {
			t.Errorf("%d analysts: half of the cap was open at once", analysts)
		}
		if verdict := b.Grant(unsliced(1, days(0, 99), privacy.One/10)); verdict != nil {
			t.Errorf("%d analysts: %v", analysts, verdict)
		}
	}
}

func TestAWaitingJobDoesNotCountAgainstItself(t *testing.T) {
	b, claim := openBook(1000, &Settings{Analysts: 20}), unsliced(1, days(0, 9), 120)
	b.Unlock(&Step{Number: 1, Unlocked: make([]int64, 10), Levels: slices.Repeat([]int64{1}, 10), Outlook: &Outlook{BaseRate: 1000}, Asks: []*Ask{{Analyst: 1, Last: 9, Cost: 120}}})
	if b.Fits(claim) {
		t.Fatal("it fits a share of 50")
	}
	b.Configure(&Settings{Analysts: 20, Weights: map[uint32]uint32{1: 4 * OrdinaryWeight}})
	if verdict := b.Grant(claim); verdict != nil || b.Fits(claim) {
		t.Fatalf("with a share of %d it gets %v, and a second fits: %v", b.Share(1), verdict, b.Fits(claim))
	}
}

func TestReleaseUndoesAnAdvance(t *testing.T) {
	b, claim := openBook(1000, nil), unsliced(1, days(5, 5), 30)
	before := b.Blocks(claim.Days)[0]
	b.Hold(claim)
	if block := b.Blocks(claim.Days)[0]; block.Unlocked != 30 || block.Advanced != 30 {
		t.Errorf("while held: %+v", block)
	}
	b.Refund(claim)
	if after := b.Blocks(claim.Days)[0]; after != before {
		t.Errorf("got %+v, want %+v", after, before)
	}
}

func TestWhatALevelAllows(t *testing.T) {
	// The share is 1,000 and the level 16,000. Analysts 1 and 2 send ten jobs a
	// day, and have asked for more than their share of the days from 50 on.
	b := openBook(1_000_000, &Settings{Analysts: 999, Weights: map[uint32]uint32{2: 200}})
	b.Unlock(&Step{
		Number: 1, Unlocked: make([]int64, 100), Levels: slices.Repeat([]int64{16_000}, 100),
		Outlook: &Outlook{Analysts: []uint32{1, 2}, Rates: []uint64{9999, 9999}},
		Asks:    []*Ask{{Analyst: 1, First: 50, Last: 99, Cost: 5000}, {Analyst: 2, First: 50, Last: 99, Cost: 5000}},
	})
	largest := func(claim Claim) privacy.Rho { return privacy.Rho(b.Check(claim).GetFree()) }
	if got := largest(unsliced(1, days(0, 9), 100_000)); got != 16_000 {
		t.Errorf("having asked nothing, an analyst can have %d, want the level", got)
	}
	if got := largest(unsliced(1, days(60, 69), 100_000)); got != 2000 {
		t.Errorf("with a large appetite, an analyst can have %d, want an eighth of the level", got)
	}
	b.Grant(unsliced(1, days(60, 69), 2000))
	b.Grant(unsliced(2, days(60, 69), 4000))
	for analyst, want := range map[Analyst]privacy.Rho{1: 160, 2: 320} {
		if got := largest(unsliced(analyst, days(60, 69), 100_000)); got != want || !b.Fits(unsliced(analyst, days(60, 69), want)) {
			t.Errorf("past the floor, analyst %d can have %d, want %d", analyst, got, want)
		}
	}
}

func TestOpenLevelLeavesRoomForModestClaims(t *testing.T) {
	b := openBook(1000, &Settings{Analysts: 100})
	b.Unlock(&Step{Number: 1, Unlocked: []int64{0}, Levels: []int64{int64(OpenLevel)}})
	for b.Grant(unsliced(1, days(0, 0), 1)) == nil {
	}
	if spent := b.Blocks(days(0, 0))[0].Spent; spent != 250 || !b.Fits(unsliced(2, days(0, 0), 10)) {
		t.Errorf("one analyst drew %d of 1000 within a step", spent)
	}
}

func TestAvailableIsTheLargestCostThatFits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, limit := range []privacy.Rho{privacy.One, privacy.MaxRho} {
		b := openBook(limit, &Settings{Analysts: 50})
		for number := range uint64(300) {
			b.Unlock(&Step{
				Number: number + 1, Unlocked: slices.Repeat([]int64{int64(limit) / 1000 * int64(number)}, 100),
				Levels:  slices.Repeat([]int64{1 + random.Int64N(int64(limit)/10)}, 100),
				Outlook: &Outlook{Analysts: []uint32{1, 2}, Rates: []uint64{100, 100_000}, BaseRate: number % 3},
			})
			claim := Claim{Analyst: Analyst(random.IntN(4)), Days: days(day.Day(random.IntN(50)), day.Day(50+random.IntN(50)))}
			available := b.Available(claim.Analyst, claim.Days)
			for i, block := range b.Blocks(claim.Days) {
				if free := block.Unlocked - block.Held - block.Spent; free < 0 || free > available[i] || block.Unlocked > limit {
					t.Fatalf("%+v has %v available", block, available[i])
				}
			}
			// Rounding an appetite down can let a little more through.
			claim.Cost = slices.Min(available)
			if over := (unsliced(claim.Analyst, claim.Days, claim.Cost+RateDays)); b.Fits(over) || claim.Cost > 0 && !b.Fits(claim) {
				t.Fatalf("%+v is not the largest that fits", claim)
			}
			claim.Cost /= 20
			b.Hold(claim)
		}
	}
}

func TestSharesDivideWhatSharedTablesLeave(t *testing.T) {
	b, today := openBook(1000, &Settings{Analysts: 10, Sharing: &Sharing{Percent: MaxSharedPercent}}), days(0, 0)
	b.Unlock(&Step{Number: 1, Unlocked: []int64{0}, Levels: []int64{1}, Outlook: &Outlook{BaseRate: 1000}})
	b.Charge(unsliced(Buyer, today, 700))
	if share := b.ShareOn(1, today); share != 30 {
		t.Fatalf("the share is %d", share)
	}
	for analyst := range Analyst(10) {
		if verdict := b.Grant(unsliced(analyst, today, 30)); verdict != nil {
			t.Errorf("analyst %d: %v", analyst, verdict)
		}
	}
}

func TestASliceOnlyAddsRoom(t *testing.T) {
	b := openBook(1_000_000, &Settings{Analysts: 999})
	b.Unlock(&Step{
		Number: 1, Unlocked: make([]int64, 100), Levels: slices.Repeat([]int64{16_000}, 100),
		Outlook: &Outlook{BaseRate: 1_000_000, Votes: []*Votes{{Column: 1, Values: []uint32{1, 2, 2}}}},
	})
	open := slices.Min(b.Available(1, days(0, 99)))
	if verdict := b.Check(onValues(1, days(0, 99), open, 1, 1, 1)); open != 16_000 || verdict != nil {
		t.Errorf("%d is open, and a slice gets %v", open, verdict)
	}
}
