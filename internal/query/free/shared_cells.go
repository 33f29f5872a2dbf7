package free

import (
	"math"
	"slices"

	"ration/internal/query"
	"ration/internal/query/answer"
	"ration/internal/scan"
)

// Any question can be answered by adding up cells of a shared table that fits it. Where several fit
// a day, their noises are independent, so their results are weighted by the inverses of their variances.

// cellSum writes each of a question's statistics as a weighted sum of a shared table's cells.
// On the exact cells that sum is the exact statistic, so on noisy ones it is unbiased.
type cellSum struct {
	addends []addend
	// spread has, for each statistic, the largest variance of any group, if a count's noise has variance 1.
	spread []float64
	steps  []steps // by statistic
}

type addend struct {
	cell, group        int32
	statistic, measure int16
	weight             float64
}

// blendCells weighs each day's purchases. It reports false if some day has none that fits.
func (b *Blend) blendCells(held [][]Purchase) bool {
	q, statistics := b.question, len(b.question.plan.result.Statistics)
	known := map[*SharedTable]*cellSum{}
	var sums []*cellSum               // by purchase
	var weights []float64             // by purchase and statistic
	variances := map[[2]int]float64{} // by offset and statistic
	for d, offset := range q.offsets {
		if offset < 0 {
			continue
		}
		before := len(weights)
		for index, purchase := range held[d] {
			sum, isKnown := known[purchase.Shared]
			if !isKnown {
				sum = q.sumCells(purchase.Shared)
				known[purchase.Shared] = sum
			}
			if sum == nil {
				continue
			}
			b.use(d, index, len(sum.addends))
			sums = append(sums, sum)
			for _, spread := range sum.spread {
				weights = append(weights, 1/(purchase.Variance*spread))
			}
		}
		if len(weights) == before {
			return false
		}
		for i := range statistics {
			variances[[2]int{offset, i}] += 1 / scaleToOne(weights[before+i:], statistics)
			b.variances[i] = max(b.variances[i], variances[[2]int{offset, i}])
		}
	}
	for used, sum := range sums {
		for i, own := range sum.steps {
			b.steps[i].include(weights[used*statistics+i] * own.least)
			b.steps[i].include(weights[used*statistics+i] * own.largest)
		}
	}
	b.addUp = func(totals []Totals, results [][]float64) {
		for used, sum := range sums {
			offset, weights := q.offsets[b.Used[used].Day], weights[used*statistics:]
			for _, a := range sum.addends {
				results[a.statistic][offset+int(a.group)] += float64(weights[a.statistic] * a.weight * totals[used][a.measure][a.cell])
			}
		}
	}
	return true
}

// scaleToOne divides every stride-th weight by the sum of those, and returns that sum.
func scaleToOne(weights []float64, stride int) (sum float64) {
	for i := 0; i < len(weights); i += stride {
		sum += weights[i]
	}
	for i := 0; i < len(weights); i += stride {
		weights[i] /= sum
	}
	return sum
}

// sumCells returns nil if the shared table does not fit, or if matching its cells takes too many steps.
func (q *Question) sumCells(t *SharedTable) *cellSum {
	if !q.Fits(t) {
		return nil
	}
	f := fitter{Question: q, table: t, cross: t.crossTable(), codes: make([]uint32, len(t.schema.Columns)), stepsPerCell: 1 + q.tests}
	for _, s := range q.plan.result.Statistics {
		f.stepsPerCell += len(s.Terms)
	}
	f.walk(0, 0)
	if f.steps > maxFitSteps {
		return nil
	}
	sum := &cellSum{f.addends, f.spreads(), make([]steps, len(q.plan.result.Statistics))}
	for _, a := range f.addends {
		sum.steps[a.statistic].include(math.Abs(a.weight))
	}
	return sum
}

type fitter struct {
	*Question
	table               *SharedTable
	cross               *query.CrossTable // of the table
	codes               []uint32          // of the first row that the present cell could hold
	addends             []addend
	steps, stepsPerCell int
	mostReaders         int // the most statistics that read one noisy number
}

var everyCode = []scan.Span{{Last: math.MaxUint32}}

// walk visits the cells, but for the classes that a condition on one column rules out.
func (f *fitter) walk(depth, cell int) {
	if depth == len(f.table.axes) {
		f.add(cell)
		return
	}
	a, spans := &f.table.axes[depth], everyCode
	own := slices.IndexFunc(f.where, func(c *scan.Filter) bool { return c.Op == scan.OpIn && c.Column == a.column })
	if own >= 0 {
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
			digit = groupOfCodes(key, f.codes)
		}
		if digit < 0 {
			return -1
		}
		group = group*key.Groups + digit
	}
	return group
}

func (f *fitter) add(cell int) {
	var readers [3]int // by measure
	group := f.group()
	for i := 0; group >= 0 && i < len(f.plan.result.Statistics); i++ {
		for measure, weight := range f.weights(&f.plan.result.Statistics[i]) {
			if weight != 0 {
				f.addends = append(f.addends, addend{int32(cell), int32(group), int16(i), int16(measure), weight})
				readers[measure]++
			}
		}
	}
	f.mostReaders = max(f.mostReaders, slices.Max(readers[:]))
}

// weights returns what a statistic takes of each measure of the present cell. With those called
// N, S and Q, the codes sum to (wN + S)/2 and their squares to (3w²N + 4wS + Q)/8.
func (f *fitter) weights(s *answer.Statistic) (weights [3]float64) {
	for _, t := range s.Terms {
		m := &f.plan.Scan.Measures[t.Measure]
		if !passesCodes(m.Where, f.codes) || m.Bins != nil && groupOfCodes(m.Bins, f.codes) != t.Bin {
			continue
		}
		weight := t.Weight.Float64()
		if m.Kind == scan.Count || m.Kind == scan.Histogram {
			weights[0] += weight
			continue
		}
		switch w := float64(f.cross.Width()); {
		case float64(f.codes[m.Column]) > w: // sums skip NULL
		case m.Kind == scan.Sum:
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
	statistics := len(f.plan.result.Statistics)
	largest, variances := make([]float64, statistics), make([]float64, statistics*f.plan.Scan.Groups())
	for _, a := range f.addends {
		deviation, variance := a.weight*f.cross.MostPerRow(int(a.measure)), &variances[int(a.group)*statistics+int(a.statistic)]
		*variance += float64(deviation * deviation)
		largest[a.statistic] = max(largest[a.statistic], *variance)
	}
	// The interval of a mean or a ratio takes its statistics to be independent. If up to k of them
	// read one noisy number, any weighted sum of them still has at most k times the variance that it would then.
	factor := 1.0
	if !f.plan.result.ShowsOnlyPlainTotals() {
		factor = float64(f.mostReaders)
	}
	for i := range largest {
		// A statistic that no cell adds to is exactly 0, but weights need a variance to divide by.
		largest[i] = max(factor*largest[i], 1e-30)
	}
	return largest
}
