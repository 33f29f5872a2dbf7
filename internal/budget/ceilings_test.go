package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

var tenYears = day.Range{Last: 3649}

// pacedBook has ten years of days, each of which unlocks over the default horizon.
func pacedBook() *Book {
	b := NewBook(privacy.One, 0, 1)
	b.Open(tenYears, 1, tenYears.Last)
	for d := range tenYears.Last {
		b.UnlockEarly(day.Range{First: d, Last: d}, uint32(int64(tenYears.Last-d)*million/defaultHorizonDays))
	}
	b.ChangeAllowance(Allowance{}, false)
	return b
}

func TestTenYearsOfCeilingsTakeUnderAByteADay(t *testing.T) {
	size := len(pacedBook().Ceilings(nil))
	if t.Log(size, "bytes"); size > tenYears.Len() {
		t.Fail()
	}
}

func TestTheVaultsCeilingsAreNeverBelowTheLoggedOnesAndFallOnlyWithThem(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := NewBook([]privacy.Rho{997, privacy.One / 26, privacy.MaxRho}[seed%3], int(seed%2), 2)
		b.ChangeAllowance(Allowance{}, false)
		var encoded []byte
		floor := map[day.Day]privacy.Rho{}
		for range 60 {
			first := day.Day(random.IntN(300) - 150)
			days := day.Range{First: first, Last: first + day.Day(random.IntN(40))}
			b.Open(days, 1, days.Last)
			b.Charge(Claim{Analyst: 1, Days: days, Cost: 1 + privacy.Rho(random.Int64N(int64(b.cap/8)))})
			if random.IntN(10) == 0 {
				b.ChangeAllowance(Allowance{random.IntN(3) > 0, random.Uint32N(million / 4)}, false)
				encoded, floor = nil, map[day.Day]privacy.Rho{}
			}
			encoded = b.Ceilings(encoded)
			if again := b.Ceilings(encoded); string(again) != string(encoded) {
				t.Fatalf("seed %d: the ceilings of an idle book change", seed)
			}
			for r, ceilings := range b.ceilingsIn(encoded) {
				for i, ceiling := range ceilings {
					if ceiling < max(r.ceilings[i], floor[r.day(i)]) || ceiling > b.cap {
						t.Fatalf("seed %d: %s has a ceiling of %d, after %d, with %d logged", seed, r.day(i), ceiling, floor[r.day(i)], r.ceilings[i])
					}
					floor[r.day(i)] = ceiling
				}
			}
			b.RaiseCeilings(encoded)
		}
	}
}

func TestAnUnshippedClaimCountsWholeAgainstTheCeiling(t *testing.T) {
	b := NewBook(1000, 0, 1)
	b.Configure(&Settings{Immediate: true})
	b.Open(day.Range{}, 1, 0)
	allowance := Allowance{true, million / 10}
	b.ChangeAllowance(allowance, false)
	onValue := func(value uint32) Claim {
		return Claim{Analyst: 1, Cost: 40, Sliced: slicing.Part{Slice: slicing.New(1, slicing.Range{First: value, Last: value}), Cost: 39}}
	}
	b.Charge(onValue(1))
	b.Charge(onValue(2))

	reopened := NewBook(1000, 0, 1)
	reopened.UseVault(allowance)
	b.Savepoint(func(key, value []byte) {
		if err := reopened.Restore(key, value); value != nil && err != nil {
			t.Fatal(err)
		}
	})
	b = reopened
	b.SetReach(OnAllowance)
	for _, book := range []*Book{b, Assemble(b.Survey(false))} {
		if verdict := book.Check(onValue(3)); !verdict.GetAwaitsVault() || verdict.Free != 20 {
			t.Errorf("a third claim gets %v", verdict)
		}
	}
	b.Charge(onValue(3))
	for range 2 {
		if b.UnderCeilings(day.Range{}) {
			t.Error("120 is within a ceiling of 100")
		}
		b.StartSavingsPeriod()
	}
	if !b.UnderCeilings(day.Range{}) || b.HasSavings() {
		t.Error("shipped claims still count whole")
	}
}

func BenchmarkCeilings(b *testing.B) {
	book := pacedBook()
	for encoded := book.Ceilings(nil); b.Loop(); {
		book.Ceilings(encoded)
	}
}

func BenchmarkUnderCeilings(b *testing.B) {
	for book := pacedBook(); b.Loop(); {
		book.UnderCeilings(day.Range{First: tenYears.Last - 3*365, Last: tenYears.Last})
	}
}

func TestAnUnlimitedAllowanceCountsClaimsByTheirSlices(t *testing.T) {
	b := openBook(1000, &Settings{Policy: PolicyDPFT, Limits: map[uint32]int64{2: 320}})
	b.UnlockEarly(b.Span(), million*3/10)
	b.ChangeAllowance(Allowance{}, false)
	b.Charge(onValues(1, days(0, 0), 281, 1, 1, 1))
	ceilings, shipped := b.Ceilings(nil), restart(t, b, map[string][]byte{})
	b.SetReach(OnAllowance)
	for value := range uint32(5) {
		if verdict := b.Grant(onValues(2, days(0, 0), 281, 1, value+2, value+2)); verdict != nil || !b.UnderCeilings(days(0, 0)) {
			t.Fatalf("the outage holds back a claim that fits what is unlocked: %v", verdict)
		}
	}
	// The restore writes off only 39, and forgets that analyst 2 has spent 285 of their 320.
	shipped.UseVault(Allowance{})
	shipped.WriteOff(slices.Collect(shipped.Restarts(ceilings, nil)), false)
	if verdict := shipped.Bar(unsliced(2, days(0, 0), 36)); verdict.GetObstacle() != Obstacle_OBSTACLE_OVER_LIMIT {
		t.Errorf("after the restore they can pass their limit: %v", verdict)
	}
}

func TestARefundedHoldLeavesNoCeilingRaised(t *testing.T) {
	b := openBook(1000, &Settings{Immediate: true})
	claim := unsliced(1, days(0, 0), 900)
	if verdict := b.Hold(claim); verdict != nil {
		t.Fatal(verdict)
	}
	b.ChangeAllowance(Allowance{true, million / 20}, false)
	ceilings := b.Ceilings(nil)
	b.RaiseCeilings(ceilings)
	b.Refund(claim)
	for restart := range b.Restarts(b.Ceilings(ceilings), nil) {
		if restart.Total != 50 {
			t.Errorf("a restore writes off %d of %s, want the allowance of 50", restart.Total, restart.Day)
		}
	}
}
