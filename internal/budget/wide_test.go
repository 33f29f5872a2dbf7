package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

const shareCap = 1_000_000

var (
	shareLoaded = day.Range{First: 0, Last: 59}
	shareReach  = day.Range{First: -400, Last: 500}
)

// shareBook has sixty loaded days, and a patient share of a half.
func shareBook(settings *Settings) *Book {
	b := NewBook(shareCap, 0, 1)
	settings.PatientPercent = 50
	b.Configure(settings)
	b.Open(shareLoaded, 1, shareLoaded.Last)
	b.Prepare(shareReach)
	return b
}

func wideClaim(analyst Analyst, first, last day.Day, cost privacy.Rho) Claim {
	return Claim{Analyst: analyst, Days: day.Range{First: first, Last: last}, Cost: cost + 1, Wide: Wide{day.Range{First: first - 364, Last: last + 364}, cost}}
}

func blockOn(b *Book, d day.Day) Block {
	one := day.Range{First: d, Last: d}
	return slices.Concat(b.Blocks(one), slices.Collect(b.Unloaded(one)), []Block{{}})[0]
}

func TestWideClaimsMatchAPlainTallyThroughLoadsAndSavepoints(t *testing.T) {
	for seed := range uint64(20) {
		random, b, stored := rand.New(rand.NewPCG(seed, 0)), shareBook(&Settings{Immediate: true}), map[string][]byte{}
		used, wide, newest := map[day.Day]privacy.Rho{}, map[day.Day]privacy.Rho{}, shareLoaded.Last
		tally := func(claim Claim, times privacy.Rho) (fits bool) {
			fits = true
			for d := claim.Charged().First; d <= claim.Charged().Last; d++ {
				if wide[d], used[d] = wide[d]+times*claim.Wide.Cost, used[d]+times*claim.Wide.Cost; claim.Days.Contains(d) {
					used[d] += times * (claim.Cost - claim.Wide.Cost)
				}
				fits = fits && used[d] <= shareCap && wide[d] <= shareCap/2
			}
			return fits
		}
		var holds []Claim
		for range 200 {
			first := day.Day(random.IntN(int(newest)))
			claim := wideClaim(1, first, min(newest, first+day.Day(random.IntN(9))), 1+privacy.Rho(random.IntN(shareCap/20)))
			switch choice := random.IntN(10); {
			case choice == 0 && newest < 120:
				newest += 5
				b.Open(day.Range{First: newest - 4, Last: newest}, 2, newest)
			case choice == 1:
				b.Savepoint(func(key, value []byte) { stored[string(key)] = value })
				b = NewBook(shareCap, 0, 1)
				for key, value := range stored {
					if err := b.Restore([]byte(key), value); err != nil {
						t.Fatal(err)
					}
				}
			case choice == 2 && len(holds) > 0:
				b.Refund(holds[0])
				tally(holds[0], -1)
				holds = holds[1:]
			case choice == 3 && len(holds) > 0:
				b.Settle(holds[0])
				holds = holds[1:]
			default:
				if choice < 7 {
					claim.Cost, claim.Wide = 4*claim.Cost, Wide{}
				}
				fits, advised := tally(claim, 1), b.Fits(claim)
				if verdict := b.Hold(claim); fits != (verdict == nil) || fits != advised {
					t.Fatalf("seed %d: %+v fits: %v, is advised: %v, and gets %v", seed, claim, fits, advised, verdict)
				} else if fits {
					holds = append(holds, claim)
				} else {
					tally(claim, -1)
				}
			}
		}
		accounts := Assemble(b.Export(shareReach, []Analyst{1}))
		for r, i := range accounts.everyDay(shareReach) {
			if own := accounts.accountsOf(1).on(r); own.takenWide(i) != wide[r.day(i)] || own.used[i] != used[r.day(i)] {
				t.Fatalf("seed %d: on day %d the analyst has %d, %d of it wide", seed, r.day(i), own.used[i], own.takenWide(i))
			}
		}
		for d := shareReach.First; d <= shareReach.Last; d++ {
			if block := blockOn(b, d); block.Held+block.Spent != used[d] || block.Wide+block.WideHeld != wide[d] || block.Unlocked < used[d] {
				t.Fatalf("seed %d: %+v should have %d in use, %d of it wide", seed, block, used[d], wide[d])
			}
		}
	}
}

func TestAVerdictOnAWideClaimNamesWhatBlocksIt(t *testing.T) {
	for name, c := range map[string]struct {
		before   func(*Book)
		obstacle Obstacle
		tightest day.Day
		inShare  bool
	}{
		"a neighbour's cap": {func(b *Book) { b.Charge(Claim{Analyst: 2, Days: day.Range{First: 3, Last: 3}, Cost: shareCap - 99}) }, Obstacle_OBSTACLE_NEVER_FITS, 3, false},
		"a spent share":     {func(b *Book) { b.Charge(wideClaim(2, 59, 59, shareCap/2-99)) }, Obstacle_OBSTACLE_NEVER_FITS, 59 - 364, true},
		"a held share":      {func(b *Book) { b.Hold(wideClaim(2, 59, 59, shareCap/2-99)) }, Obstacle_OBSTACLE_SHORT, 59 - 364, true},
		"a limit": {func(b *Book) {
			b.Charge(Claim{Analyst: 1, Days: day.Range{First: 5, Last: 5}, Cost: 101})
			b.Settings().Limits = map[uint32]int64{1: 200}
		}, Obstacle_OBSTACLE_OVER_LIMIT, 5, false},
	} {
		b := shareBook(&Settings{Immediate: true})
		c.before(b)
		for _, verdict := range []*Verdict{b.Check(wideClaim(1, 40, 50, 100)), b.Bar(wideClaim(1, 40, 50, 100))} {
			if verdict.GetObstacle() != c.obstacle || day.Day(verdict.Tightest) != c.tightest || verdict.InShare != c.inShare || verdict.Free != 99 {
				t.Errorf("%s: the verdict is %v", name, verdict)
			}
		}
		if got := b.LargestCost(wideClaim(1, 40, 50, 10)); got != 100 {
			t.Errorf("%s: the largest cost is %d", name, got)
		}
	}
}

func TestAWideClaimThatLeavesNoMarkOnItsOwnDaysNeverFits(t *testing.T) {
	b, claim := shareBook(&Settings{Immediate: true}), wideClaim(1, 40, 50, 100)
	if claim.Cost = claim.Wide.Cost; b.Fits(claim) || !b.Charge(claim).Final() {
		t.Error("it fits")
	}
}

func TestHeavyUsersLeavePartOfTheShareToModestOnes(t *testing.T) {
	b := shareBook(&Settings{Analysts: 100})
	for step := range uint64(1000) {
		levels, unlocked := slices.Repeat([]int64{int64(OpenLevel)}, 60), slices.Repeat([]int64{int64(blockOn(b, 0).Spent)}, 60)
		b.Unlock(&Step{Number: step + 1, Levels: levels, Unlocked: unlocked})
		b.Grant(wideClaim(1, 0, 59, shareCap/1000))
	}
	verdict := b.Check(wideClaim(1, 0, 59, shareCap/1000))
	if spent := blockOn(b, 0).Wide; spent < shareCap*42/100 || verdict.Final() || !verdict.GetInShare() || verdict.Steps == 0 {
		t.Errorf("one analyst has spent %d, and is told %v", spent, verdict)
	}
	if verdict := b.Grant(wideClaim(2, 0, 59, shareCap/200)); verdict != nil {
		t.Errorf("a modest claim gets %v", verdict)
	}
	b.Open(day.Range{First: 60, Last: 60}, 2, 60)
	if fresh := blockOn(b, 60); fresh.Spent != blockOn(b, 0).Wide || fresh.Advanced != 0 {
		t.Errorf("a day that is loaded later is %+v", fresh)
	}
}

func TestRestoresWriteWideSpendOffOnDaysThatAreNotLoaded(t *testing.T) {
	b, hold := shareBook(&Settings{Immediate: true}), wideClaim(1, 40, 50, 100)
	b.Hold(hold)
	restarts := slices.Collect(b.Restarts(nil, []Claim{hold}))
	b.Refund(hold)
	b.WriteOff(restarts, false)
	for d, want := range map[day.Day]privacy.Rho{40 - 365: 0, 40 - 364: 100, 0: 100, 50 + 364: 100, 50 + 365: 0} {
		if block := blockOn(b, d); block.Spent != want || block.Wide != want || block.WrittenOff != want {
			t.Errorf("after a restore, day %d is %+v", d, block)
		}
	}
	b.WriteOff(slices.Collect(b.Forfeits(450)), false)
	for d, want := range map[day.Day]privacy.Rho{-364: shareCap / 2, 0: shareCap, 450: shareCap / 2, 451: 0} {
		if block := blockOn(b, d); block.Spent != want || block.Wide != min(want, shareCap/2) {
			t.Errorf("after a restart, day %d is %+v", d, block)
		}
	}
}

func BenchmarkWideClaim(b *testing.B) {
	for name, days := range map[string]day.Day{"three years": 1095, "a lifetime": 36500} {
		b.Run(name, func(b *testing.B) {
			book, claim := NewBook(privacy.One, 0, 1), wideClaim(1, 0, days-1, 1)
			book.Configure(&Settings{Immediate: true, PatientPercent: 50})
			book.Open(claim.Days, 1, claim.Days.Last)
			book.Prepare(claim.Wide.Days)
			for b.Loop() {
				if !book.Fits(claim) {
					b.Fatal("it does not fit")
				}
				book.Propose(claim)
				book.Charge(claim)
				book.Withdraw(claim)
			}
		})
	}
}

func TestOnlyWideChargesAndTheirFeesLeaveADayUnread(t *testing.T) {
	later := day.Range{First: 10, Last: shareLoaded.Last}
	for name, change := range map[string]func(*Book){
		"a wide job": func(b *Book) { b.Charge(wideClaim(1, 20, 30, 1000)) },
		"a hold":     func(b *Book) { b.Hold(Claim{Analyst: 1, Days: day.Range{First: 20, Last: 20}, Cost: 1}) },
		"a restore":  func(b *Book) { b.WriteOff([]Restart{{Day: 20, Total: blockOn(b, 20).Spent + 1, Wide: shareCap}}, true) },
	} {
		b := shareBook(&Settings{Immediate: true})
		b.Charge(wideClaim(1, 0, 9, 1000))
		if b.PayFees(0, 20_000); b.FirstRead(later) != nil || b.FirstRead(shareLoaded) == nil {
			t.Fatalf("the first days that were read are %v and %v", b.FirstRead(later), b.FirstRead(shareLoaded))
		}
		if change(b); b.FirstRead(later) == nil || *b.FirstRead(later) != 20 {
			t.Errorf("after %s, the first day that was read is %v", name, b.FirstRead(later))
		}
	}
}
