package query

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// An error is promised before any row is read. That of a count or a sum is its noise's own.
// That of a mean or a rate falls as its group grows, so the analyst states the least group
// that it must hold for. A smaller group gets a wider interval, which is just as honest.

// maxGroupSize is far above any dataset's rows, and exact as a JSON number.
const maxGroupSize = 1_000_000_000_000

// errorTarget works out how much noise each statistic may have for an error that was asked for.
type errorTarget struct {
	draft
	aggregates []aggregate
}

// aimAtError refuses a query whose error cannot be known in advance. If the ask has a
// least group size, it gives each of the statistics' sensitivities its HalfWidth.
func (p *errorTarget) aimAtError(ask privacy.Ask, sensitivities []privacy.Sensitivity) {
	const instead = "give the cost as rho or epsilon instead"
	if ask.MinGroupSize < 0 || ask.MinGroupSize > maxGroupSize || ask.MinGroupSize > 0 && ask.Error == "" {
		syntax.Refuse(syntax.BadCost, syntax.Nowhere, "min_group_size is a number of rows from 1 to %d, and goes only with error", maxGroupSize)
	}
	if ask.Error == "" {
		return
	}
	for _, a := range p.aggregates {
		if a.Kind == answer.Spread || a.Kind == answer.Quantile {
			syntax.Refuse(syntax.ErrorTarget, a.offset, "an error can be promised for counts, sums, means and rates only, because this one's depends on the data: %s", instead)
		}
	}
	var quotients []quotientOfTotals
	for _, o := range p.result.Columns {
		i, plain := p.result.PlainTotal(o)
		if plain && p.aggregates[i].Centred && ask.MinGroupSize == 0 {
			syntax.Refuse(syntax.ErrorTarget, o.Value.Offset, "this sum is derived from the query's mean of the same rows, so its error cannot be promised: "+
				"take the mean out, or %s", instead)
		}
		if plain || !o.Noisy {
			continue
		}
		q, ok := p.asQuotient(o)
		if !ok {
			syntax.Refuse(syntax.ErrorTarget, o.Value.Offset, "an error can be promised for plain counts and sums, means, and rates such as "+
				"100.0 * COUNT(*) FILTER (WHERE ...) / COUNT(*), whose divisor counts all of the dividend's rows: select those and do other arithmetic afterwards, or %s", instead)
		}
		if ask.MinGroupSize == 0 {
			syntax.Refuse(syntax.ErrorTarget, o.Value.Offset, "the error of a mean or a rate depends on the size of its group: "+
				"give min_group_size, the fewest rows of a group that the error must hold for, or %s", instead)
		}
		quotients = append(quotients, q)
	}
	target, err := ask.Error.Float64()
	if ask.MinGroupSize == 0 || err != nil || !(target > 0) { // Calibrate refuses a bad error
		return
	}
	if quotients == nil {
		syntax.Refuse(syntax.ErrorTarget, syntax.Nowhere, "min_group_size is for means and rates, and the query selects none: leave it out")
	}
	setHalfWidths(sensitivities, quotients, target, float64(ask.MinGroupSize))
	p.result.QuotientError = target
}

// quotientOfTotals is a mean or a rate: one statistic over another that counts rows.
type quotientOfTotals struct {
	sum, rows  int     // indexes of statistics
	mostPerRow float64 // the most that a row adds to sum, in size
	unit       float64 // what 1 in the result comes to in sum/rows
	// combined says how two equal margins add up in the result's interval: as squares
	// for a mean (see centredMeans), and plainly for a rate (see appendDerived).
	combined float64
}

func (p *errorTarget) asQuotient(o answer.Column) (q quotientOfTotals, ok bool) {
	m, ok := o.Value.AsMonomial()
	isKey := func(slot int) bool { return slot >= p.result.KeySlot(0) }
	if !ok || len(m.Above) != 1 || len(m.Below) > 1 || slices.ContainsFunc(slices.Concat(m.Above, m.Below), isKey) {
		return q, false
	}
	above := &p.aggregates[m.Above[0]-p.FirstSlot()]
	unit := float64(above.Scale) / math.Abs(m.Factor)
	if !(unit > 0 && unit < math.Inf(1)) {
		return q, false
	}
	if len(m.Below) == 0 {
		return quotientOfTotals{above.Sum, above.Rows, float64(above.High - above.Low), 2 * unit, math.Sqrt2}, above.Kind == answer.Mean
	}
	below := &p.aggregates[m.Below[0]-p.FirstSlot()]
	q = quotientOfTotals{above.Sum, below.Sum, float64(max(1, -above.Low, above.High)), unit, 2}
	// Rows for each patient have no bound, so they make no rate.
	return q, below.Kind == answer.Count && !above.Centred && (above.Patients || !below.Patients) && p.isAmong(above, below)
}

// isAmong reports whether every row that adds to a total is one that a count counts.
func (p *errorTarget) isAmong(total, count *aggregate) bool {
	counted := p.rowsWithValue(count, p.condition(count.filter))
	strays := func(rows *scan.Filter) bool { return !p.implies(p.all(p.where, cmp.Or(rows, everyRow)), counted) }
	// The terms leave out the rows that add 0, but not always those that are NULL.
	return !slices.ContainsFunc(p.result.Statistics[total.Sum].Terms, func(t answer.Term) bool { return strays(p.Scan.Measures[t.Measure].Where) }) ||
		!strays(p.rowsWithValue(total, p.condition(total.filter)))
}

// setHalfWidths makes the interval of each quotient reach at most target to either side, in groups
// of so many rows. Totals that no quotient reads get the widest noise that any other has for its size.
//
// If rows has a margin of m and sum one of mostPerRow·m, the interval reaches at most
// combined·mostPerRow·m / (size − 2m), as long as the noises stay within those margins.
func setHalfWidths(sensitivities []privacy.Sensitivity, quotients []quotientOfTotals, target, size float64) {
	narrow := func(statistic int, margin float64) {
		halfWidth := math.Floor(margin) - 1 // the function margin adds up to 1
		if s := &sensitivities[statistic]; s.HalfWidth == 0 || halfWidth < s.HalfWidth {
			s.HalfWidth = halfWidth
		}
	}
	for _, q := range quotients {
		allowed := float64(target * q.unit)
		margin := allowed * size / (float64(q.combined*q.mostPerRow) + float64(2*allowed))
		if !(margin >= 2) {
			syntax.Refuse(syntax.ErrorTarget, syntax.Nowhere, "groups of %.0f rows are too small for this error, which would need exact counts: raise the error or min_group_size", size)
		}
		narrow(q.rows, margin)
		narrow(q.sum, max(1, q.mostPerRow)*margin)
	}
	widest := 0.0
	for _, s := range sensitivities {
		widest = max(widest, s.HalfWidth/s.Bound(privacy.Gaussian))
	}
	for i := range sensitivities {
		if s := &sensitivities[i]; s.HalfWidth == 0 {
			s.HalfWidth = math.Ceil(widest * s.Bound(privacy.Gaussian))
		}
	}
}
