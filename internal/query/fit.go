package query

import (
	"math"
	"slices"

	"ration/internal/column"
)

// Fit is what a table's cells say of a question, for one day.
//
// A count of women can be read from the cell for women. It is also the total, which other tables
// give, less the cells for everybody else. Those three have independent noises, and a Blend uses all.
type Fit struct {
	// own is the question itself, and rest is what its total has besides. A table
	// that cannot tell them apart has only the total. Each may be nil.
	own, rest, total *cellSum
}

// Alone reports whether the table can answer the question without any other.
func (f *Fit) Alone() bool { return f != nil && f.own != nil }

// cellSum writes each of a question's statistics as a weighted sum of a table's cells.
// On the exact cells that sum is the exact statistic, so on noisy ones it is unbiased.
type cellSum struct {
	addends []addend
	// spread has, for each statistic, the largest variance of any group, if a count's noise has variance 1.
	spread []float64
}

type addend struct {
	cell, group        int32
	statistic, measure int16
	weight             float64
}

// Fit returns nil unless all rows of each of the table's cells count alike for the question, or for its total.
func (q *Question) Fit(t *Table) *Fit {
	if q.measures > t.measures || q.measures > 1 && q.summed != t.summed {
		return nil
	}
	alone := true
	for index, starts := range q.starts {
		if at := t.axisOf(index); at < 0 || !t.axes[at].separates(starts) {
			if index != q.split {
				return nil
			}
			alone = false
		}
	}
	var fit Fit
	splits := q.split != noColumn && q.UnreadCells(t) <= MostUnreadCells
	if alone {
		fit.own = q.sumCells(t, noColumn, (*fitter).addOwn)
	}
	if splits && fit.own != nil {
		fit.rest = q.sumCells(t, q.split, (*fitter).addRest)
	}
	if splits && !alone {
		fit.total = q.sumCells(t, q.split, (*fitter).addTotal)
	}
	if fit == (Fit{}) {
		return nil
	}
	return &fit
}

// MostUnreadCells passes over a total that would add up so many cells that it says next to nothing.
const MostUnreadCells = 32

// UnreadCells returns how many cells a table has for each combination of the question's columns.
func (q *Question) UnreadCells(t *Table) int {
	cells := 1
	for _, a := range t.axes {
		if q.starts[a.column] == nil {
			cells *= len(a.starts)
		}
	}
	return cells
}

// sumCells calls add for each cell that may count, whatever its class of one open column.
// It returns nil if that takes too many steps.
func (q *Question) sumCells(t *Table, open int, add func(f *fitter, cell int)) *cellSum {
	f := fitter{Question: q, table: t, open: open, add: add, codes: make([]uint32, len(t.schema.Columns)), stepsPerCell: 1 + q.tests}
	for _, s := range q.plan.statistics {
		f.stepsPerCell += len(s.terms)
	}
	f.walk(0, 0)
	if f.steps > maxFitSteps {
		return nil
	}
	return &cellSum{f.addends, f.spreads()}
}

type fitter struct {
	*Question
	table               *Table
	open                int
	add                 func(f *fitter, cell int)
	codes               []uint32 // of the first row that the present cell could hold
	addends             []addend
	steps, stepsPerCell int
}

var everyCode = []column.Span{{Last: math.MaxUint32}}

// walk visits the cells, but for the classes that a condition on one column rules out.
func (f *fitter) walk(depth, cell int) {
	if depth == len(f.table.axes) {
		f.add(f, cell)
		return
	}
	a, spans := &f.table.axes[depth], everyCode
	own := slices.IndexFunc(f.where, func(c *column.Filter) bool { return c.Op == column.OpIn && c.Column == a.column })
	if own >= 0 && a.column != f.open {
		spans = f.where[own].Spans
	}
	for _, span := range spans {
		class, _ := slices.BinarySearch(a.starts, span.First)
		for ; class < len(a.starts) && a.starts[class] <= span.Last && f.steps <= maxFitSteps; class++ {
			f.codes[a.column] = a.starts[class]
			f.walk(depth+1, cell*len(a.starts)+class)
		}
	}
}

// group returns that of the present codes, or −1.
func (f *fitter) group() (group int) {
	f.steps += f.stepsPerCell
	if !passesAll(f.where, f.codes) {
		return -1
	}
	for i := range f.plan.Scan.Keys {
		key, digit := &f.plan.Scan.Keys[i], 0
		if !isDayKey(key) {
			digit = groupOf(key, f.codes)
		}
		if digit < 0 {
			return -1
		}
		group = group*key.Groups + digit
	}
	return group
}

func (f *fitter) addOwn(cell int) {
	group := f.group()
	for i := 0; group >= 0 && i < len(f.plan.statistics); i++ {
		for measure, weight := range f.weights(&f.plan.statistics[i]) {
			if weight != 0 {
				f.addends = append(f.addends, addend{int32(cell), int32(group), int16(i), int16(measure), weight})
			}
		}
	}
}

// addTotal adds the cell once to each group that its rows would be in with some code of the split column.
func (f *fitter) addTotal(cell int) {
	before, code := len(f.addends), f.codes[f.split]
	for _, f.codes[f.split] = range f.starts[f.split] {
		f.addOwn(cell)
		last := len(f.addends) - 1
		if last > before && slices.Contains(f.addends[before:last], f.addends[last]) {
			f.addends = f.addends[:last]
		}
	}
	f.codes[f.split] = code
}

// addRest adds what addTotal does and addOwn does not.
func (f *fitter) addRest(cell int) {
	before := len(f.addends)
	f.addOwn(cell)
	own := slices.Clone(f.addends[before:])
	f.addends = f.addends[:before]
	f.addTotal(cell)
	rest := slices.DeleteFunc(f.addends[before:], func(a addend) bool { return slices.Contains(own, a) })
	f.addends = f.addends[:before+len(rest)]
}

// weights returns what a statistic takes of each measure of the present cell. With those called
// N, S and Q, the codes sum to (wN + S)/2 and their squares to (3w²N + 4wS + Q)/8.
func (f *fitter) weights(s *statistic) (weights [3]float64) {
	for _, t := range s.terms {
		m := &f.plan.Scan.Measures[t.measure]
		if !passes(m.Where, f.codes) || m.Buckets != nil && groupOf(m.Buckets, f.codes) != t.bucket {
			continue
		}
		weight := t.weight.Float64()
		if m.Kind == column.Count || m.Kind == column.Histogram {
			weights[0] += weight
			continue
		}
		switch w := float64(f.table.width()); {
		case float64(f.codes[m.Column]) > w: // sums skip NULL
		case m.Kind == column.Sum:
			weights[0] += float64(weight * w / 2)
			weights[1] += float64(weight / 2)
		default:
			weights[0] += float64(weight * 3 * w * w / 8)
			weights[1] += float64(weight * w / 2)
			weights[2] += float64(weight / 8)
		}
	}
	return weights
}

func (f *fitter) spreads() []float64 {
	statistics := len(f.plan.statistics)
	largest, variances := make([]float64, statistics), make([]float64, statistics*f.plan.Scan.Groups())
	reads := make([]uint8, statistics) // a bit for each measure
	for _, a := range f.addends {
		deviation, variance := a.weight*f.table.reach(int(a.measure)), &variances[int(a.group)*statistics+int(a.statistic)]
		*variance += float64(deviation * deviation)
		largest[a.statistic] = max(largest[a.statistic], *variance)
		reads[a.statistic] |= 1 << a.measure
	}
	// The interval of a mean or a variance takes its k statistics to be independent. If they
	// share cells, any weighted sum of them still has at most k times the variance that it would then.
	factor := 1.0
	for _, a := range f.plan.aggregates {
		switch {
		case a.kind == spread && reads[a.squares]&(reads[a.rows]|reads[a.sum])|reads[a.rows]&reads[a.sum] != 0:
			factor = 3
		case a.centred && reads[a.rows]&reads[a.sum] != 0:
			factor = max(factor, 2)
		}
	}
	for i := range largest {
		// A statistic that no cell adds to is exactly 0, but weights need a variance to divide by.
		largest[i] = max(factor*largest[i], 1e-30)
	}
	return largest
}
