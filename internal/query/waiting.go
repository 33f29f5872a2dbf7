package query

import (
	"errors"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/schema"
)

// ErrOutdated says that a waiting job cannot be answered rightly for the price that an earlier release gave it.
var ErrOutdated = errors.New("the job was priced under rules that are wrong for it")

// SamplerForWaiting returns the sampler to charge a job under that an older sampler priced, and that still waits.
// newest is the newest sampler that every node has. If the error is ErrOutdated or a refusal, the job must end uncharged.
func SamplerForWaiting(statement *Statement, table *schema.Schema, ask privacy.Ask, priced Charge, newest uint32) (uint32, error) {
	today, err := planThen(newest, statement, table, priced.Days, func(*planner) {})
	if err != nil {
		return 0, err
	}
	priced.Waited = priced.Sampler == expr.Sampler010
	older, err := PrepareCharged(statement, table, priced)
	if err == nil && older.rules.Has(today.rules.Oldest()) {
		return priced.Sampler, nil
	}
	var mended *Plan
	if err == nil {
		priced.Sampler, priced.Waited = newest, false
		mended, err = PrepareCharged(statement, table, priced)
	}
	if errors.Is(err, errOtherNoise) ||
		err == nil && (!slices.EqualFunc(mended.aggregates, older.aggregates, sameNoise) || mended.hasPickedIntervals() && ask.Error != "") {
		return 0, ErrOutdated
	}
	return newest, err
}

// sameNoise reports whether two aggregates read the same statistics in the same units, so that one's noise fits the other.
func sameNoise(a, b aggregate) bool {
	return a.scale == b.scale && a.rows == b.rows && a.sum == b.sum && a.squares == b.squares
}
