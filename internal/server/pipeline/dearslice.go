package pipeline

import (
	"context"

	"ration/internal/admission"
	"ration/internal/budget"
	"ration/internal/catalog"
)

// dropSliceThatHinders takes a job whose slice makes it dearer, and returns it with no slice if it would
// then wait no longer, or keep within its MaxCost. The ledger's word is only advice here, so without it the job keeps its slice.
func (pl *planner) dropSliceThatHinders(ctx context.Context, user *catalog.User, sliced prepared) (prepared, error) {
	onSlice, err := pl.Ledger.Check(ctx, user, sliced.dataset, sliced.request(user, ""))
	isTooDear := sliced.asked.MaxCost > 0 && sliced.Cost > sliced.asked.MaxCost // its quote may have had no room for the slice
	if !isTooDear && (err != nil || onSlice.Verdict == nil) {
		return sliced, nil //nolint:nilerr // The job's own call to the ledger will meet the fault.
	}
	unsliced := sliced
	err = pl.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, err := parse(sliced.asked, planning)
		if err == nil {
			unsliced.Plan, err = planStatement(pl.Catalog.View(), statement.Unsliced(), sliced.dataset, sliced.asked)
		}
		return err
	})
	if err != nil {
		return sliced, refusal(err)
	} else if isTooDear {
		return unsliced, nil
	}
	if onBase, err := pl.Ledger.Check(ctx, user, sliced.dataset, unsliced.request(user, "")); err == nil && waitsNoLonger(onBase.Verdict, onSlice.Verdict) {
		return unsliced, nil
	}
	return sliced, nil
}

// waitsNoLonger reports whether one claim runs now and the other does not, may wait where the other is refused, or needs no more unlock steps.
// A waiting job keeps its price, so of two claims that must both wait, the cheaper has the better chance.
func waitsNoLonger(one, other *budget.Verdict) bool {
	return other != nil && !one.Final() && (one == nil || other.Final() || one.Steps <= other.Steps)
}
