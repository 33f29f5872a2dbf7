package query

import (
	"math"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// statisticPlanner chooses the scan's measures, and the statistics that the aggregates are estimated from. The scan must have its keys.
type statisticPlanner struct {
	draft
	aggregates []aggregate
	merged     int // see mergedDays
	// rounded names the columns of a derived table that hold their values only to the nearest unit.
	rounded []string
}

func (p *planner) statisticPlanner() *statisticPlanner {
	return &statisticPlanner{p.draft(), p.binding.aggregates, mergedDays(p.table.Unit, p.Days, p.Scan.Keys), p.rounded}
}

// planAggregates chooses the measures and statistics.
func (p *statisticPlanner) planAggregates() {
	for i := range p.aggregates {
		a := &p.aggregates[i]
		when := p.condition(a.filter)
		switch a.Kind {
		case answer.Count:
			p.planCount(a, when)
			continue
		case answer.Quantile:
			p.planQuantile(i, when)
			continue
		}
		q := (&quantifier{p.draft}).quantify(a.argument, when, a.Kind == answer.Spread)
		a.Bounds = q.Bounds
		// A sum beside a mean of the same rows comes from the mean's statistics, for free.
		a.Centred = slices.ContainsFunc(p.aggregates, func(other aggregate) bool {
			return (other.Kind == answer.Mean || other.Kind == answer.Spread) && a.sameRows(&other)
		})
		if !a.Centred {
			a.Sum = p.sumOf(q)
			continue
		}
		if a.Kind == answer.Sum {
			p.rules.ChangedIn(expr.Sampler030)
			a.RoundsDown = !p.rules.Has(expr.Sampler030)
		}
		if a.Rows, a.Sum = p.rowsOf(q), p.centredOf(q, false); a.Kind == answer.Spread {
			a.Squares = p.centredOf(q, true)
		}
	}
}

// rowsWithValue returns the rows that pass when, and on which an aggregate's argument is not NULL.
func (x *evaluator) rowsWithValue(a *aggregate, when *scan.Filter) *scan.Filter {
	if a.argument == nil {
		return when
	}
	if form, ok := x.linearize(a.argument, true); ok {
		return x.all(when, x.defined(form))
	}
	return x.all(when, x.filter(expr.NullTest(a.argument), expr.False))
}

func (p *statisticPlanner) planCount(a *aggregate, when *scan.Filter) {
	when = p.rowsWithValue(a, when)
	if a.Scale = 1; a.Patients {
		a.Sum = p.distinctOf(when)
	} else {
		a.Sum = p.countOf(when)
	}
}

// perRow is the sensitivity of a statistic to which a row adds at most amount
// in size, in one group. All the rows of a patient-day can fall in the same
// group, so the L2 bound is no smaller than the L1 bound.
func (p *statisticPlanner) perRow(amount float64) privacy.Sensitivity {
	bound := amount * float64(p.Schema.Unit.RowsPerDay)
	return privacy.Sensitivity{L1: bound, L2: bound, Days: p.merged}
}

// measure returns the index of a measure, which it adds to the scan if it is new.
func (p *statisticPlanner) measure(m scan.Measure) int {
	m.Where = orNil(p.beyondWhere(m.Where))
	i := slices.IndexFunc(p.Scan.Measures, func(other scan.Measure) bool {
		return m.Kind == other.Kind && m.Column == other.Column && p.sameKey(m.Bins, other.Bins) && p.sameFilter(m.Where, other.Where)
	})
	if i < 0 {
		if i = len(p.Scan.Measures); i == maxMeasures {
			refuseMeasures(syntax.Nowhere)
		}
		p.Scan.Measures = append(p.Scan.Measures, m)
	}
	return i
}

// statistic returns the index of a statistic, which it adds if it is new.
// Aggregates that need the same one share its noise and its cost.
func (p *statisticPlanner) statistic(terms []answer.Term, sensitivity privacy.Sensitivity) int {
	if len(terms) == 0 { // always 0, but a scan needs a measure and a job has a cost
		terms = []answer.Term{{Measure: p.measure(scan.Measure{Kind: scan.Count, Where: everyRow})}}
	}
	i := slices.IndexFunc(p.result.Statistics, func(s answer.Statistic) bool { return s.Sensitivity == sensitivity && slices.Equal(s.Terms, terms) })
	if i < 0 {
		i, p.result.Statistics = len(p.result.Statistics), append(p.result.Statistics, answer.Statistic{Terms: terms, Sensitivity: sensitivity})
	}
	return i
}

func (p *statisticPlanner) plain(kind scan.Kind, when *scan.Filter, sensitivity privacy.Sensitivity) int {
	return p.statistic([]answer.Term{{Measure: p.measure(scan.Measure{Kind: kind, Where: when}), Weight: privacy.Int128Of(1)}}, sensitivity)
}

func (p *statisticPlanner) countOf(when *scan.Filter) int {
	return p.plain(scan.Count, when, p.perRow(1))
}

// distinctOf counts patients. Without one of their days, a patient leaves at
// most one group for each of that day's rows, and leaves each only once.
// A cell counts a patient once however many days they have, so days never merge.
func (p *statisticPlanner) distinctOf(when *scan.Filter) int {
	touched := p.Schema.Unit.RowsPerDay
	groups := 1
	for _, key := range p.Scan.Keys {
		if key.Column != scan.DayColumn { // the rows of a day agree on it
			groups *= key.Groups
		}
	}
	touched = min(touched, groups)
	return p.plain(scan.Distinct, when, privacy.Sensitivity{L1: float64(touched), L2: math.Sqrt(float64(touched)), Days: min(1, p.merged)})
}

// polynomial is what a row adds to a statistic, in y = slope·units + shift:
// y itself, or with squared set, 2y² − width².
type polynomial struct {
	slope, shift, width int64
	squared             bool
}

func (f polynomial) at(units int64) privacy.Int128 {
	y := f.slope*units + f.shift
	if f.squared {
		return answer.Product(2*y, y).Add(answer.Product(-f.width, f.width))
	}
	return privacy.Int128Of(y)
}

// terms expands the total of f over a quantity's rows into counts, sums of
// codes and sums of their squares.
func (p *statisticPlanner) terms(q quantity, f polynomial) (terms []answer.Term) {
	add := func(m scan.Measure, weight privacy.Int128) {
		if weight != (privacy.Int128{}) {
			terms = append(terms, answer.Term{Measure: p.measure(m), Weight: weight})
		}
	}
	for _, part := range q.parts {
		if part.bins != nil {
			histogram := p.measure(scan.Measure{Kind: scan.Histogram, Where: part.when, Bins: part.bins})
			for bin, v := range part.table {
				if !v.IsNull() {
					terms = append(terms, answer.Term{Measure: histogram, Bin: bin, Weight: f.at(q.Units(v))})
				}
			}
			continue
		}
		constant, rows := q.Units(part.form.constant), p.all(part.when, p.defined(part.form))
		add(scan.Measure{Kind: scan.Count, Where: rows}, f.at(constant))
		if len(part.form.terms) == 1 {
			rows = part.when // a sum skips its own column's NULL
		}
		for _, t := range part.form.terms {
			// y = a + b·code, so 2y² = 2a² + 4ab·code + 2b²·code².
			a, b := f.slope*constant+f.shift, f.slope*q.Units(t.factor)
			sum := scan.Measure{Kind: scan.Sum, Where: rows, Column: t.variable - 1}
			if !f.squared {
				add(sum, privacy.Int128Of(b))
				continue
			}
			add(sum, answer.Product(4*a, b))
			sum.Kind = scan.SumOfSquares
			add(sum, answer.Product(2*b, b))
		}
	}
	return terms
}

// rowsOf counts the rows on which a quantity is not NULL.
func (p *statisticPlanner) rowsOf(q quantity) int {
	filters := make([]*scan.Filter, len(q.parts))
	for i, part := range q.parts {
		if part.bins != nil {
			return p.statistic(p.terms(q, polynomial{shift: 1}), p.perRow(1))
		}
		filters[i] = p.all(part.when, p.defined(part.form))
	}
	return p.countOf(p.any(filters...))
}

func (p *statisticPlanner) sumOf(q quantity) int {
	sensitivity := p.perRow(float64(max(-q.Low, q.High)))
	sensitivity.Places = q.Places()
	return p.statistic(p.terms(q, polynomial{slope: 1}), sensitivity)
}

// centredOf sums y = 2·units − (low + high), which lies within ±(high − low).
// A mean needs a count anyway, and for a range that starts at 0 this halves
// the sum's noise. With squared set it sums 2y² − (high − low)², which is y²
// centred in the same way.
func (p *statisticPlanner) centredOf(q quantity, squared bool) int {
	width := q.High - q.Low
	amount := float64(width)
	if squared {
		amount *= amount
	}
	return p.statistic(p.terms(q, polynomial{2, -(q.Low + q.High), width, squared}), p.perRow(amount))
}
