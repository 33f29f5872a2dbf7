package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

// Reads are rare here, so notes pile up, overflow and cross savepoints.
func TestAccountsAgreeWithAPlainTally(t *testing.T) {
	const limit, loaded = 1_000_000, 100
	random, store := rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
	b := openBook(privacy.One, &Settings{Immediate: true, Limits: map[uint32]int64{0: limit}})
	var used [3][loaded]privacy.Rho
	var proposals []Claim
	for range 20_000 {
		first := day.Day(random.IntN(loaded))
		claim := unsliced(Analyst(random.IntN(len(used))), days(first, min(loaded-1, first+day.Day(random.IntN(3)*20))), 1+privacy.Rho(random.IntN(9)))
		switch action := random.IntN(200); {
		case action == 0:
			b.Savepoint(func(key, value []byte) { store[string(key)] = value })
			b, proposals = NewBook(privacy.One, 0, 1), nil
			for key, value := range store {
				if err := b.Restore([]byte(key), value); err != nil {
					t.Fatal(err)
				}
			}
		case action == 1:
			b.WithdrawAll()
			proposals = nil
		case action == 2:
			if got := b.Spend(claim.Analyst, days(0, loaded-1)); !slices.Equal(got, used[claim.Analyst][:]) {
				t.Fatalf("analyst %d has %v, and was charged %v", claim.Analyst, got, used[claim.Analyst])
			}
		case action == 3:
			if most := slices.Max(used[claim.Analyst][:]); b.mostTaken(claim.Analyst) < most {
				t.Fatalf("analyst %d has %d on one day, and is said to have at most %d", claim.Analyst, most, b.mostTaken(claim.Analyst))
			}
		case action < 10:
			room := limit - used[0][first]
			for _, proposal := range proposals {
				if proposal.Analyst == 0 && proposal.Days.First <= first && first <= proposal.Days.Last {
					room -= proposal.Cost
				}
			}
			if !b.Fits(unsliced(0, days(first, first), room)) || b.Fits(unsliced(0, days(first, first), room+1)) {
				t.Fatalf("the limit should leave %d on day %d", room, first)
			}
		case action < 70:
			b.Propose(claim)
			proposals = append(proposals, claim)
		case action < 120 && len(proposals) > 0:
			b.Withdraw(proposals[0])
			proposals = proposals[1:]
		default:
			if verdict := b.Charge(claim); verdict != nil {
				t.Fatal(verdict)
			}
			for d := claim.Days.First; d <= claim.Days.Last; d++ {
				used[claim.Analyst][d] += claim.Cost
			}
		}
	}
}

// A shard's days have gaps here, asks reach the cap, and the book turns compact on the way.
func TestCurvesAgreeWithAPlainTallyAcrossSavepoints(t *testing.T) {
	const limit, shards, shard = 1000, 3, 1
	all := days(-400, 400)
	for seed := range uint64(100) {
		random, store := rand.New(rand.NewPCG(seed, 3)), map[string][]byte{}
		b, want := NewBook(limit, shard, shards), map[day.Day][3]privacy.Rho{}
		for turn := range uint64(200) {
			first := all.First + day.Day(random.IntN(all.Len()))
			some, amount := days(first, first+day.Day(random.IntN(1+random.IntN(600)))).Intersect(all), privacy.Rho(random.IntN(100))
			change := func(to func(old [3]privacy.Rho) [3]privacy.Rho) {
				for r, i := range b.everyDay(some) {
					want[r.day(i)] = to(want[r.day(i)])
				}
			}
			switch random.IntN(8) {
			case 0:
				b.Open(days(first, first), 1, first)
			case 1:
				if turn > seed {
					b.Compact()
				}
				saveIn(store, b)
				b = NewBook(limit, shard, shards)
				for key, value := range store {
					if err := b.Restore([]byte(key), value); err != nil {
						t.Fatal(err)
					}
				}
			case 2, 3, 4:
				b.ask(1, some, amount)
				change(func(old [3]privacy.Rho) [3]privacy.Rho {
					return [3]privacy.Rho{old[0], min(limit, old[1]+amount), old[2]}
				})
			default:
				amount = amount%5 - 2
				b.note(1, note{days: some, used: amount, wide: amount / 2})
				b.post(1)
				change(func(old [3]privacy.Rho) [3]privacy.Rho {
					return [3]privacy.Rho{old[0] + amount, old[1], old[2] + amount/2}
				})
			}
			for _, each := range []*Book{b, Assemble(b.Export(all, []Analyst{1}))} {
				accounts := each.accountsOf(1)
				for r, i := range each.everyDay(all) {
					if own := accounts.on(r); want[r.day(i)] != [3]privacy.Rho{own.used[i], own.asked[i], own.wide[i]} {
						t.Fatalf("seed %d, turn %d: day %d should have %v, in %+v", seed, turn, r.day(i), want[r.day(i)], own)
					}
				}
			}
		}
	}
}

func TestAClaimOnACenturyTakesAsLittleAsOneOnAWeek(t *testing.T) {
	const analysts = 50
	century, store := days(-25_000, 20_000), map[string][]byte{}
	b := NewBook(privacy.One, 0, 1)
	b.Configure(&Settings{Immediate: true})
	b.Open(century, 1, century.Last)
	claimAll := func() {
		for analyst := range Analyst(analysts) {
			b.Charge(unsliced(analyst, century, 1))
			b.recordAsk(unsliced(analyst, century, 1))
			b.post(analyst)
		}
	}
	claimAll()
	old := saveIn(store, b) // as release 0.6.0 has them
	b.Compact()
	for range 1 + old/mostOldDeletions {
		saveIn(store, b)
	}
	claimAll()
	most := len(b.runs) + 3*analysts + 1
	if written := saveIn(store, b); written > most || len(store) > most {
		t.Errorf("a savepoint wrote %d records, and the store has %d", written, len(store))
	}
	if steps, states := len(b.peekAccounts(1).asked.starts), len(b.Export(century, []Analyst{1}).Analysts); steps != 2 || states > 3 {
		t.Errorf("an analyst has %d steps, and is exported in %d states", steps, states)
	}
}
