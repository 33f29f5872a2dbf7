package audit

import (
	"cmp"
	"io"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
)

// Folds are the loads after which a dataset's days began new counters for slices.
type Folds struct{ folds }

// ReadFolds reads only the changes with which an export begins, and checks no signature.
func ReadFolds(export io.Reader) (Folds, error) {
	v := newVerifier(standardSortLimits)
	defer v.close()
	var fault error
	err := eachLine(export, parseLine, func(number int, text []byte, l *line) bool {
		if l.kind == "shard" || l.kind == "absent" {
			return false
		}
		if fault = l.err; fault == nil {
			fault = v.take(number, text, l)
		}
		return fault == nil
	})
	return Folds{v.folds}, cmp.Or(fault, err)
}

// Newest returns the catalog's version at the last of them, or 0.
func (f Folds) Newest() uint64 {
	if len(f.list) == 0 {
		return 0
	}
	return f.list[len(f.list)-1].version
}

// Spend returns what some claims spend on each day: on its base, and in all. A sliced part's Version is its receipt's catalog version.
func (f Folds) Spend(claims []budget.Claim) (base, all map[day.Day]privacy.Rho) {
	onBase, inAll, counters := totals{}, totals{}, meter{}
	for _, claim := range claims {
		job := f.termsOf(claim.Days, claim.Cost, claim.Sliced, claim.Wide)
		onBase.addBase(job)
		counters.add(&f.folds, job, inAll)
	}
	return onBase.byDay(), inAll.byDay()
}
