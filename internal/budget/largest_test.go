package budget

import (
	"testing"

	"ration/internal/privacy"
)

// Another value has used all but a little of the day, so only the price of time limits a job.
func TestAJobOfTheLargestCostFitsThoughItsPriceOfTimeIsRounded(t *testing.T) {
	b := openBook(privacy.One, &Settings{Immediate: true})
	if verdict := b.Grant(onValues(1, days(0, 0), privacy.One-privacy.One/1000, 1, 7, 7)); verdict != nil {
		t.Fatal(verdict)
	}
	for _, scans := range []privacy.Rho{1, 16} {
		job := func(cost privacy.Rho) Claim {
			claim := onValues(2, days(0, 0), cost, 1, 8, 8)
			claim.Sliced.Cost = cost - scans*(cost/scans/100)
			return claim
		}
		for quoted := privacy.One / 10_000; quoted < privacy.One/10_000+1600; quoted += 13 {
			if largest := b.LargestCost(job(quoted)); !b.Fits(job(largest)) || b.Fits(job(largest+largest/10_000)) {
				t.Fatalf("a quote for %s in %d scans says that %s is available", quoted, scans, largest)
			}
		}
	}
}
