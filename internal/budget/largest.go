package budget

import (
	"sort"

	"ration/internal/privacy"
)

// baseRounding is more than rounding can take off a job's part on the base. A job has up to 16 scans,
// and each one's share of the cost is rounded, as is its price of time.
const baseRounding = 32

// LargestCost returns the most that a claim could cost and still fit, with the same analyst, days and slice.
// A dearer claim is taken to put the same fraction on the base, before rounding, or
// all of its extra cost in its wide part. That is no less than a dearer job would.
func (b *Book) LargestCost(claim Claim) privacy.Rho {
	return privacy.Rho(sort.Search(int(b.cap), func(fitting int) bool {
		cost := privacy.Rho(fitting + 1)
		if cost <= claim.Cost {
			return !b.Fits(claim.Cheaper(cost))
		}
		dearer := claim
		dearer.Cost, dearer.Sliced.Cost = cost, scale(cost, int64(max(0, claim.Sliced.Cost-baseRounding)), int64(claim.Cost))
		if claim.IsWide() {
			dearer.Wide.Cost = cost - (claim.Cost - claim.Wide.Cost)
		}
		return !b.Fits(dearer)
	}))
}
