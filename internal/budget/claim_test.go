package budget

import (
	"testing"

	"ration/internal/privacy"
)

func TestCostsFillTheCapExactly(t *testing.T) {
	b := openBook(privacy.One, &Settings{Immediate: true})
	for _, cost := range []privacy.Rho{privacy.One / 10, privacy.One / 10 * 9} {
		if verdict := b.Charge(unsliced(1, days(20, 40), cost)); verdict != nil {
			t.Fatal(verdict)
		}
	}
	verdict := b.Charge(unsliced(2, days(0, 25), 1))
	if verdict.GetObstacle() != Obstacle_OBSTACLE_NEVER_FITS || verdict.Range() != days(20, 25) || b.Blocks(days(0, 0))[0].Spent != 0 {
		t.Errorf("one unit more: %v", verdict)
	}
}

func TestObstacles(t *testing.T) {
	b := openBook(100, &Settings{Immediate: true, Limits: map[uint32]int64{7: 10}})
	b.Hold(unsliced(1, days(3, 4), 60))
	for _, test := range []struct {
		claim Claim
		want  Obstacle
		free  int64
	}{
		{unsliced(2, days(0, 9), 41), Obstacle_OBSTACLE_SHORT, 40},
		{unsliced(2, days(0, 9), 101), Obstacle_OBSTACLE_NEVER_FITS, 100},
		{unsliced(2, days(0, 9), 0), Obstacle_OBSTACLE_NEVER_FITS, 100},
		{unsliced(2, days(0, 9), -1), Obstacle_OBSTACLE_NEVER_FITS, 100},
		{unsliced(7, days(0, 9), 11), Obstacle_OBSTACLE_OVER_LIMIT, 10},
		{unsliced(2, days(90, 100), 1), Obstacle_OBSTACLE_MISSING_DAY, 0},
		{unsliced(2, days(-500, 0), 1), Obstacle_OBSTACLE_MISSING_DAY, 0},
	} {
		if verdict := b.Hold(test.claim); verdict.GetObstacle() != test.want || verdict.Free != test.free || verdict.Steps != 0 {
			t.Errorf("%+v: got %v, want %v with %d free", test.claim, verdict, test.want, test.free)
		}
	}
}

func TestAHoldThatMayAbortRefusesNobodyForGood(t *testing.T) {
	b, claim := openBook(100, &Settings{Immediate: true, DefaultLimit: new(int64(10))}), unsliced(1, days(3, 4), 6)
	b.Hold(claim)
	if verdict := b.Check(claim); verdict.GetObstacle() != Obstacle_OBSTACLE_SHORT {
		t.Errorf("while held: %v", verdict)
	}
	b.Settle(claim)
	if verdict := b.Check(claim); verdict.GetObstacle() != Obstacle_OBSTACLE_OVER_LIMIT {
		t.Errorf("once spent: %v", verdict)
	}
}

func TestSpendCannotBeReleased(t *testing.T) {
	b, claim := openBook(100, &Settings{Immediate: true}), unsliced(1, days(3, 4), 60)
	b.Charge(claim)
	defer func() {
		if recover() == nil || b.Blocks(claim.Days)[0].Spent != 60 {
			t.Error("a charge was refunded")
		}
	}()
	b.Refund(claim)
}

func BenchmarkChargeThreeYears(b *testing.B) {
	for name, settings := range map[string]*Settings{"unlocked": {Immediate: true}, "advance": {Analysts: 900}} {
		b.Run(name, func(b *testing.B) {
			book := openBook(privacy.MaxRho, settings)
			book.Open(days(0, 1094), 1, 1094)
			for b.Loop() {
				if verdict := book.Charge(unsliced(1, days(0, 1094), 1)); verdict != nil {
					b.Fatal(verdict)
				}
			}
		})
	}
}

func TestASavepointOverTheCapIsNotRestored(t *testing.T) {
	large := openBook(500, &Settings{Immediate: true})
	large.Charge(unsliced(1, days(3, 4), 500))
	refused := 0
	large.Savepoint(func(key, value []byte) {
		if NewBook(100, 0, 1).Restore(key, value) != nil {
			refused++
		}
	})
	// The header, and four runs that are unlocked past the cap.
	if refused != 5 {
		t.Errorf("%d records were refused", refused)
	}
}

func TestTheBookEnforcesTheCapAndTheLimitWhateverThePolicy(t *testing.T) {
	b := openBook(100, &Settings{Policy: PolicyDPFT, Limits: map[uint32]int64{2: 0}})
	claim := unsliced(1, days(3, 4), 60)
	if b.Fits(claim) || b.Charge(claim) != nil {
		t.Fatal("a claim on locked budget should be against advice, and yet be charged")
	}
	for want, claim := range map[Obstacle]Claim{Obstacle_OBSTACLE_NEVER_FITS: claim, Obstacle_OBSTACLE_OVER_LIMIT: unsliced(2, days(0, 0), 1)} {
		if verdict := b.Charge(claim); verdict.GetObstacle() != want {
			t.Errorf("%v got %v", claim, verdict)
		}
	}
}

func TestAdviceCountsProposals(t *testing.T) {
	b, claim := openBook(100, &Settings{Immediate: true}), unsliced(1, days(20, 40), 60)
	b.Propose(claim)
	if verdict := b.Check(claim); verdict == nil || verdict.Final() || b.Bar(claim) != nil {
		t.Errorf("behind a proposal the verdict is %v", verdict)
	}
	b.Withdraw(claim)
	if !b.Fits(claim) {
		t.Error("a withdrawn proposal still counts")
	}
}
