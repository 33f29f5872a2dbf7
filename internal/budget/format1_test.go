package budget

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

// The digest is what release 0.2.0's Grant decides for these claims. It replays 0.1.0's logs as that wrote them.
func TestFormat1DecidesAsItsWriterDid(t *testing.T) {
	const limit, days, want = 1_000_000, 60, "23521 54d97bb955207a1b"
	decisions, granted := sha256.New(), 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		book := NewBook(limit, 0, 1)
		book.Configure(&Settings{Analysts: 1 + random.Uint32N(60), Weights: map[uint32]uint32{1: 300}, Limits: map[uint32]int64{2: limit / 20}})
		book.Open(day.Range{Last: days - 1}, 1, days-1)
		step := &Step{}
		for range 200 {
			first := day.Day(random.IntN(days))
			claim := Claim{Analyst: Analyst(1 + random.IntN(12)), Days: day.Range{First: first, Last: first + day.Day(random.IntN(days-int(first)))}}
			claim.Cost = privacy.Rho(1 + random.IntN(limit>>random.IntN(10)))
			verdict := book.CheckFormat1(claim)
			if verdict == nil {
				book.Charge(claim)
				granted++
			}
			fmt.Fprint(decisions, verdict.GetObstacle())
			step.Asks = append(step.Asks, &Ask{Analyst: uint32(claim.Analyst), First: int32(first), Last: int32(claim.Days.Last), Cost: int64(claim.Cost)})
			if random.IntN(20) == 0 {
				step.Number, step.Outlook = step.Number+1, &Outlook{Analysts: []uint32{3, 4}, Rates: []uint64{50, 5000}, BaseRate: random.Uint64N(500)}
				for range days {
					step.Unlocked, step.Levels = append(step.Unlocked, random.Int64N(limit)), append(step.Levels, 1+random.Int64N(limit>>(seed%6)))
				}
				book.Unlock(step)
				step = &Step{Number: step.Number}
			}
		}
	}
	if got := fmt.Sprintf("%d %.8x", granted, decisions.Sum(nil)); got != want {
		t.Errorf("the grants and the digest of all decisions are %s, want %s", got, want)
	}
}
