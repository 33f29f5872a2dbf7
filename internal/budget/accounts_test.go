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
