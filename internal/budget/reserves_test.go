package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

// projectOn returns an open project of analyst 1.
func projectOn(id uint64, first, last day.Day, cost, wideCost privacy.Rho) *Project {
	project := &Project{Id: id, First: int32(first), Last: int32(last), Cost: int64(cost), Open: true, Members: []uint32{1}}
	if wideCost > 0 {
		project.WideFirst, project.WideLast, project.WideCost = int32(first-364), int32(last+364), int64(wideCost)
	}
	return project
}

func (c Claim) of(project uint64) Claim {
	c.Project = project
	return c
}

func reopened(t *testing.T, b *Book, stored map[string][]byte) *Book {
	b.Savepoint(func(key, value []byte) { stored[string(key)] = value })
	next := NewBook(b.cap, 0, 1)
	for key, value := range stored {
		if err := next.Restore([]byte(key), value); err != nil {
			t.Fatal(err)
		}
	}
	return next
}

// plainReserves is the naive twin of a book with projects. Each amount is a pair: all of it, and its wide part.
type plainReserves struct {
	used map[day.Day][2]privacy.Rho
	left map[uint64]map[day.Day][2]privacy.Rho // by project
}

func addClaim(to map[day.Day][2]privacy.Rho, claim Claim, times privacy.Rho) {
	for d := claim.Charged().First; d <= claim.Charged().Last && to != nil; d++ {
		to[d] = [2]privacy.Rho{to[d][0] + times*claim.CostOn(d), to[d][1] + times*claim.Wide.Cost}
	}
}

func (p plainReserves) move(claim Claim, times privacy.Rho) {
	addClaim(p.used, claim, times)
	addClaim(p.left[claim.Project], claim, -times)
}

func (p plainReserves) reserved(d day.Day) (sum [2]privacy.Rho) {
	for _, left := range p.left {
		sum = [2]privacy.Rho{sum[0] + left[d][0], sum[1] + left[d][1]}
	}
	return sum
}

func (p plainReserves) isSound() bool {
	for d := shareReach.First; d <= shareReach.Last; d++ {
		if used, reserved := p.used[d], p.reserved(d); used[0]+reserved[0] > shareCap || used[1]+reserved[1] > shareCap/2 {
			return false
		}
		for _, left := range p.left {
			if min(left[d][0], left[d][1]) < 0 {
				return false
			}
		}
	}
	return true
}

func randomClaim(random *rand.Rand, within day.Range) Claim {
	first := within.First + day.Day(random.IntN(within.Len()))
	claim := wideClaim(1, first, min(within.Last, first+day.Day(random.IntN(30))), 1+privacy.Rho(random.IntN(shareCap/7)))
	if random.IntN(2) == 0 {
		claim.Wide, claim.Cost = Wide{}, 3*claim.Cost
	}
	return claim
}

func randomProject(random *rand.Rand, id uint64) *Project {
	first, cost := day.Day(random.IntN(50)), 1+privacy.Rho(random.IntN(shareCap/3))
	return projectOn(id, first, first+day.Day(random.IntN(60)), cost, cost*privacy.Rho(random.IntN(3))/2)
}

func TestReservesMatchAPlainTallyThroughEndsAndSavepoints(t *testing.T) {
	var paid, keptOut int
	for seed := range uint64(12) {
		random, b, stored := rand.New(rand.NewPCG(seed, 0)), shareBook(&Settings{Immediate: true}), map[string][]byte{}
		plain := plainReserves{map[day.Day][2]privacy.Rho{}, map[uint64]map[day.Day][2]privacy.Rho{}}
		var listed []*Project
		var holds []Claim
		for version := uint64(1); version < 120; version++ {
			switch choice := random.IntN(12); {
			case choice == 0 || version == 1:
				project := randomProject(random, version)
				listed, plain.left[version] = append(slices.Clone(listed), project), map[day.Day][2]privacy.Rho{}
				if addClaim(plain.left[version], project.Reserve(), 1); !plain.isSound() {
					delete(plain.left, version)
				}
			case choice == 1 && len(listed) > 1:
				delete(plain.left, listed[0].Id)
				listed = listed[1:]
			case choice == 2:
				b = reopened(t, b, stored)
			case choice <= 5 && len(holds) > 0:
				b.Refund(holds[0])
				plain.move(holds[0], -1)
				holds = holds[1:]
			case choice == 6 && len(holds) > 0:
				b.Settle(holds[0])
				holds = holds[1:]
			default:
				claim := randomClaim(random, shareLoaded)
				if project := listed[random.IntN(len(listed))]; choice > 8 {
					claim = randomClaim(random, project.Days().Intersect(shareLoaded)).of(project.Id)
				}
				plain.move(claim, 1)
				fits := plain.isSound() && (claim.Project == 0 || plain.left[claim.Project] != nil)
				copied := Assemble(b.Export(shareReach, []Analyst{1}))
				if b.Fits(claim) != fits || copied.Fits(claim) != fits || (b.Check(claim) == nil) != fits {
					t.Fatalf("seed %d: %+v fits: %v, but the advice is %v", seed, claim, fits, b.Check(claim))
				}
				switch verdict := b.Hold(claim); {
				case (verdict == nil) != fits:
					t.Fatalf("seed %d: %+v fits: %v, but the book says %v", seed, claim, fits, verdict)
				case fits:
					holds, paid = append(holds, claim), paid+int(min(1, claim.Project))
				case verdict.Reserved:
					keptOut++
					fallthrough
				default:
					plain.move(claim, -1)
				}
			}
			b.Projects().Follow(listed, version-1)
			for _, block := range b.Blocks(shareLoaded) {
				if reserved := plain.reserved(block.Day); block.Held+block.Spent != plain.used[block.Day][0] || block.Reserved != reserved[0] ||
					block.WideReserved != reserved[1] || block.Unlocked != shareCap-reserved[0] {
					t.Fatalf("seed %d: want %v in use and %v reserved, got %+v", seed, plain.used[block.Day], reserved, block)
				}
			}
		}
	}
	if paid < 50 || keptOut < 50 {
		t.Errorf("projects paid for only %d claims, and kept %d out", paid, keptOut)
	}
}

func TestAProjectIsOnlyForItsMembersAndDaysWhileItIsOpen(t *testing.T) {
	b, project := shareBook(&Settings{Analysts: 1000, DefaultLimit: new(int64(1))}), projectOn(7, 10, 20, shareCap/2, shareCap/4)
	within := Claim{Analyst: 1, Days: day.Range{First: 10, Last: 20}, Cost: shareCap / 2, Project: 7}
	stranger, beside := within, within.on(day.Range{First: 20, Last: 21})
	stranger.Analyst, beside.Cost, project.Open = 2, 1, false
	b.Projects().Follow([]*Project{project}, 0)
	refused := func(name string, claim Claim) {
		if verdict := b.Charge(claim); verdict.GetObstacle() != Obstacle_OBSTACLE_NOT_IN_PROJECT {
			t.Errorf("%s gets %v", name, verdict)
		}
	}
	refused("a claim before the opening", within)
	project.Open = true
	refused("a stranger", stranger)
	refused("a claim that reads a neighbour", beside)
	refused("another project's claim", within.of(8))

	before := blockOn(b, 10)
	if verdict := b.Grant(within); verdict != nil { // though the day is locked, and the claim is far above the analyst's limit
		t.Fatal(verdict)
	}
	if block := blockOn(b, 10); block.Projects != within.Cost || block.Unlocked-block.Spent != before.Unlocked || block.Advanced != 0 || b.Spend(1, within.Days)[0] != 0 {
		t.Errorf("the day went from %+v to %+v", before, block)
	}
	b.Projects().Follow(nil, 7)
	b.Projects().Follow([]*Project{projectOn(7, 10, 20, 1, 0)}, 8) // as after the catalog has lost the end
	within.Cost = 1
	refused("a claim after the end", within)
}

func TestNoPolicyAndNoPurchaseTakesAReserve(t *testing.T) {
	for _, policy := range Policies {
		b := shareBook(&Settings{Policy: policy, Analysts: 8, Sharing: &Sharing{Percent: MaxSharedPercent}})
		b.Projects().Follow([]*Project{projectOn(1, 0, 99, shareCap/2, shareCap/4)}, 0)
		b.UnlockEarly(shareLoaded, million/2)
		for cost := privacy.Rho(shareCap / 4); cost > 0; cost /= 2 {
			for _, analyst := range []Analyst{2, 3, 4, 5, 6, 7, 8, Buyer} {
				b.Grant(wideClaim(analyst%Buyer, 0, 59, cost))
				b.Grant(Claim{Analyst: analyst, Days: shareLoaded, Cost: cost})
			}
		}
		if block := blockOn(b, 0); block.Spent != shareCap/2 {
			t.Errorf("under %s, the others leave %+v", policy, block)
		}
		for _, claim := range []Claim{wideClaim(1, 0, 59, shareCap/4), {Analyst: 1, Days: shareLoaded, Cost: shareCap/4 - 1}} {
			if verdict := b.Grant(claim.of(1)); verdict != nil {
				t.Errorf("under %s, the project gets %v", policy, verdict)
			}
		}
	}
}

func TestAnalystsShareWhatProjectsLeaveEqually(t *testing.T) {
	b := shareBook(&Settings{Analysts: 4})
	b.Projects().Follow([]*Project{projectOn(1, 0, 59, shareCap*6/10, 0)}, 0)
	b.Charge(Claim{Analyst: 1, Days: shareLoaded, Cost: shareCap / 10, Project: 1})
	for analyst := Analyst(1); analyst <= 4; analyst++ {
		share, open := b.ShareOn(analyst, shareLoaded), b.Available(analyst, shareLoaded)[0]
		if verdict := b.Grant(Claim{Analyst: analyst, Days: shareLoaded, Cost: open}); share != shareCap/10 || open != share || verdict != nil {
			t.Errorf("analyst %d has a share of %d, and %d open, and gets %v", analyst, share, open, verdict)
		}
	}
}

// The old epoch goes on in an outage, and releases all that its ceilings cover. The new one starts at the head.
func TestARestoreKeepsTheReservesAndCountsAllThatHasLeft(t *testing.T) {
	var released int
	for seed := range uint64(300) {
		random, old := rand.New(rand.NewPCG(seed, 1)), shareBook(&Settings{Immediate: true})
		allowance := []Allowance{{}, {Limited: true, PartsPerMillion: million / 2}, {Limited: true, PartsPerMillion: million / 5}}[seed%3]
		old.ChangeAllowance(allowance, false)
		listed := []*Project{projectOn(1, 0, 59, shareCap/4, shareCap/8), projectOn(2, 0, 59, shareCap/4, 0)}
		old.Projects().Follow(listed, 0)
		held := Claim{Analyst: 1, Days: shareLoaded, Cost: shareCap / 10, Project: 1}
		old.Hold(held)
		ceilings := old.Ceilings(nil)
		old.RaiseCeilings(ceilings)
		stored := map[string][]byte{}
		restored := reopened(t, old, stored)
		restored.UseVault(allowance)

		answered, isHeld := map[day.Day][2]privacy.Rho{}, true
		for range 30 {
			claim := Claim{Analyst: 1, Days: randomClaim(random, shareLoaded).Days, Cost: 1 + privacy.Rho(random.IntN(shareCap/8))}
			switch choice := random.IntN(8); {
			case choice == 0 && len(listed) > 0:
				listed = listed[1:]
				old.Projects().Follow(listed, 2)
				old = reopened(t, old, stored)
				old.UseVault(allowance)
			case choice == 1 && isHeld:
				old.Refund(held)
				isHeld = false
			case choice == 2:
				old.Charge(claim.of(2))
			case old.Charge(claim) == nil && old.UnderCeilings(claim.Days):
				addClaim(answered, claim, 1)
				released++
			}
		}
		if isHeld { // its yes has left, so it may be answered
			addClaim(answered, held, 1)
		}

		restarts := slices.Collect(restored.Restarts(ceilings, []Claim{held}))
		restored.Drop(held)
		restored.WriteOff(restarts, false)
		for _, block := range restored.Blocks(shareLoaded) {
			if block.Spent < answered[block.Day][0] || block.Reserved != shareCap/2-held.Cost {
				t.Fatalf("seed %d: %v was answered, and the restore leaves %+v", seed, answered[block.Day], block)
			}
		}
	}
	if released < 1000 {
		t.Errorf("only %d claims left in outages", released)
	}
}

func TestAProjectsEndTakesNothingFromAnAllowance(t *testing.T) {
	b := shareBook(&Settings{Immediate: true})
	b.ChangeAllowance(Allowance{Limited: true, PartsPerMillion: million / 5}, false)
	b.Projects().Follow([]*Project{projectOn(1, 0, 59, shareCap/2, 0)}, 0)
	b.RaiseCeilings(b.Ceilings(nil))
	b.Projects().Follow(nil, 1)
	if verdict := b.Charge(Claim{Analyst: 1, Days: shareLoaded, Cost: shareCap / 5}); verdict != nil || !b.UnderCeilings(shareLoaded) {
		t.Errorf("a claim within the allowance gets %v, or must wait for the vault", verdict)
	}
}
