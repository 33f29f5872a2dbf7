package budget

import (
	"iter"

	"ration/internal/day"
	"ration/internal/privacy"
)

// The jobs of a stored dataset left no room for shapes. So before it gets any, each day writes off a fee, which is
// a part of what it has spent. journal/shapes.md shows that the fee frees the whole reserve.

// A Fee is what one day must pay for shapes.
type Fee struct {
	Day    day.Day
	Amount privacy.Rho
	// Fits says that the day has room for it. IsHeld says that a job may yet raise it.
	Fits, IsHeld bool
}

// FeeOn returns the fee on a day's spend, rounded up.
func FeeOn(spent privacy.Rho, partsPerMillion uint32) privacy.Rho {
	return scale(max(0, spent), int64(partsPerMillion), million) + 1
}

// Fees yields the fee of each day that has anything in use, from one on. A wide claim can spend on a day that is not loaded.
func (t *blockTable) Fees(first day.Day, partsPerMillion uint32) iter.Seq[Fee] {
	return func(yield func(Fee) bool) {
		for _, r := range t.runs {
			for i, used := range r.used {
				if used == 0 || r.day(i) < first {
					continue
				}
				amount := FeeOn(used, partsPerMillion)
				if !yield(Fee{r.day(i), amount, amount <= r.unreserved(i, t.cap)-used && r.excess[i] == 0, r.held[i] > 0}) {
					return
				}
			}
		}
	}
}

// PayFees writes off the Fees, which count against no analyst's limit. All of them fitted when the dataset was last charged.
// One that doesn't now fills its day, since the spend that a restore has added meanwhile was no job's.
func (t *blockTable) PayFees(first day.Day, partsPerMillion uint32) {
	for fee := range t.Fees(first, partsPerMillion) {
		r := t.runs[t.position(fee.Day.Run())]
		t.writeOffFee(r, int(fee.Day-r.day(0)), fee.Amount)
	}
}

// PayFeeOn writes off the fee on a claim that PayFees may not have counted. It rounds down, so that a day's fees never pass FeeOn.
func (t *blockTable) PayFeeOn(claim Claim, partsPerMillion uint32) {
	for r, i := range t.everyDay(claim.Charged()) {
		t.writeOffFee(r, i, scale(claim.CostOn(r.day(i)), int64(partsPerMillion), million))
	}
}

func (t *blockTable) writeOffFee(r *run, i int, fee privacy.Rho) {
	paid := min(fee, t.cap-r.used[i])
	r.used[i], r.writtenOff[i], r.changed = r.used[i]+paid, r.writtenOff[i]+paid, true
}
