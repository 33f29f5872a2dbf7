package query

import (
	"errors"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/schema"
)

// ErrOutdated says that a waiting job cannot be answered rightly for the price that an earlier release gave it.
var ErrOutdated = errors.New("the job was priced under rules that are wrong for it")

// ReplanWaiting takes a job that an older sampler priced, and that still waits. It returns the sampler to charge the job
// under, and the plan that its request would get today, whose Searches and Fingerprint are to replace the job's.
// If the error is ErrOutdated or a refusal, the job must end uncharged.
func ReplanWaiting(statement *Statement, dataset *schema.Dataset, ask privacy.Ask, priced Charge) (sampler uint32, today *Plan, err error) {
	if today, err = Prepare(statement, dataset, priced.Days, ask); err != nil {
		return 0, nil, err
	}
	priced.Waited = priced.Sampler == expr.Sampler010
	older, err := PrepareCharged(statement, dataset, priced)
	if err == nil && older.rules.Has(today.rules.Oldest()) {
		return priced.Sampler, today, nil
	}
	var mended *Plan
	if err == nil {
		priced.Sampler, priced.Waited = statement.sampler, false
		mended, err = PrepareCharged(statement, dataset, priced)
	}
	if errors.Is(err, errOtherNoise) ||
		err == nil && (!slices.EqualFunc(mended.Parts(), older.Parts(), isCoveredBy) || mended.PicksRows() && ask.Error != "") {
		return 0, nil, ErrOutdated
	}
	return statement.sampler, today, err
}

// isCoveredBy reports whether the price of an older plan covers a mended one. That may have been a wide charge, which grows with the groups that a patient can be in.
func isCoveredBy(mended, older *Plan) bool {
	wholeDays := func(p *Plan) []float64 {
		if p.Program == nil {
			return p.wholeDaysOfScan()
		}
		return p.wholeDays
	}
	return sameNoises(mended, older) && (mended.Scan.Groups() <= older.Scan.Groups() ||
		slices.EqualFunc(wholeDays(mended), wholeDays(older), func(now, paid float64) bool { return now <= paid }))
}

func sameNoises(a, b *Plan) bool {
	return slices.EqualFunc(a.result.Aggregates, b.result.Aggregates, sameNoise)
}

// sameNoise reports whether two aggregates read the same statistics in the same units, so that one's noise fits the other.
func sameNoise(a, b *answer.Aggregate) bool {
	return a.Scale == b.Scale && a.Rows == b.Rows && a.Sum == b.Sum && a.Squares == b.Squares
}
