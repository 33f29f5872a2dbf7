package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// curves gives each group's Kaplan-Meier curve, its Aalen-Johansen risk of the event, and a log-rank test against the first group.
//
// A patient is in one cell of a histogram: by group, by how their follow-up ended, and by the step in which it did. A curve needs running
// sums of those counts, whose noise would grow with the steps. So each series of counts is released through the square root of the matrix
// of running sums, and the noise of a running sum then grows only as their logarithm. A patient's vector is a column of that root.
type curves struct {
	followUp
	competing *Input // may be nil
	by        groups
	every     int64 // days in a step, but for the last
	steps     int
	root      []int64 // the root's first column, which has a place for each step and one for the patients who outlast them
	pass      Pass
}

// How follow-up ends. Each ending is a series of a group's histogram.
const (
	censored = iota
	hadEvent
	hadCompeting
)

// mostCurvePoints bounds the steps of all groups. The work on a result grows as their square.
const mostCurvePoints = 2400

func newCurves(c *call) Method {
	k := &curves{followUp: c.followUp(), competing: c.optional("competing").mustBeTest(), by: c.groups("by")}
	const usualSteps = 24
	for _, k.every = range []int64{1, 7, 30, 90, 365, 1826, 3653} {
		if k.until <= usualSteps*k.every {
			break
		}
	}
	k.every = c.whole("every", k.every)
	if k.steps = int((k.until + k.every - 1) / k.every); k.steps*max(2, k.by.count()) > mostCurvePoints {
		syntax.Refuse(syntax.TooLarge, c.Offset, "these curves may have %d steps each, and would have %d: raise every, or lower until", mostCurvePoints/max(2, k.by.count()), k.steps)
	}
	var squaredBound float64
	for i, entry := 0, float64(one); i <= k.steps; i++ {
		k.root, squaredBound = append(k.root, int64(entry)), squaredBound+square(entry)
		entry = entry * float64(2*i+1) / float64(2*i+2)
	}
	cells := k.by.count() * k.endings() * len(k.root)
	k.pass = Pass{Cells: cells, Released: cells, Bound: math.Sqrt(squaredBound), Share: 1}
	return k
}

func (k *curves) endings() int {
	if k.competing == nil {
		return hadCompeting
	}
	return hadCompeting + 1
}

func (k *curves) weigh(add func(released, total int, weight int64)) {
	for cell := range k.pass.Cells {
		for later, weight := range k.root[:len(k.root)-cell%len(k.root)] {
			add(cell+later, k.pass.Total(cell, Patients), weight)
		}
	}
}

func (k *curves) Passes() []Pass { return []Pass{k.pass} }
func (k *curves) MostRows() int  { return k.by.count() * k.steps }

func (k *curves) Row([]Noisy) Row {
	ending := number(censored)
	if k.competing != nil {
		ending = choose(k.competing.value, number(hadCompeting), ending)
	}
	step := apply(cohort.FloorDivide, apply(cohort.Greatest, apply(cohort.Subtract, k.time.value, number(1)), number(0)), number(k.every))
	// Many patients are censored on the very last day, where a cohort caps its times. They have outlasted the step, and not just half of it.
	ending = choose(k.event.value, number(hadEvent), ending)
	isWithin := apply(cohort.Less, k.time.value, choose(apply(cohort.Equal, ending, number(censored)), number(k.until), number(k.until+1)))
	place := choose(isWithin, digits(ending, len(k.root), step), number(int64(k.steps)))
	return Row{Cell: choose(k.isKnown(), digits(k.by.index(), k.endings()*len(k.root), place), null), Weigh: k.weigh}
}

func (k *curves) Accuracy() Accuracy {
	return Accuracy{"risk", k.pass.Bound / one / one, math.Sqrt(usualRisk * (1 - usualRisk)), "it is a tenth at the last step, and few are censored before that"}
}

func (k *curves) Columns() []Column {
	columns := append(k.by.columns(), Column{Name: "day", Type: expr.Integer}, estimated("at_risk"), estimated("survival"), estimated("risk"))
	if k.by != nil {
		columns = append(columns, Column{Name: "log_rank_p", Type: expr.Float})
	}
	return columns
}

// A histogram is one group's counts, series after series.
type histogram []float64

// riskSet is one step of a histogram.
type riskSet struct {
	entering float64 // patients who were followed into it
	// atRisk counts those who were censored in it for the part of its days that they were followed, if those ends are spread evenly.
	atRisk, events, ended float64
}

func (k *curves) riskSets(h histogram, sets []riskSet) []riskSet {
	sets = slices.Grow(sets[:0], k.steps)[:k.steps]
	entering := h[k.steps]
	for step := k.steps - 1; step >= 0; step-- {
		left, events := h[step], h[hadEvent*len(k.root)+step]
		ended := events
		if k.competing != nil {
			ended += h[hadCompeting*len(k.root)+step]
		}
		days := float64(k.dayOf(step) - int64(step)*k.every)
		entering += left + ended
		sets[step] = riskSet{entering, entering - left*(days-1)/(2*days), events, ended}
	}
	return sets
}

func (k *curves) dayOf(step int) int64 { return min(k.until, int64(step+1)*k.every) }

// The quantities of a group's curve, each of which has a value for every step.
const (
	followed = iota
	failed   // 1 − survival
	risk
	quantities
)

// trace appends a histogram's quantities, step by step.
func trace(values []float64, sets []riskSet) []float64 {
	survival, atRisk := 1.0, 0.0
	for _, s := range sets {
		if s.atRisk > fewestAtRisk {
			survival, atRisk = survival*(1-s.ended/s.atRisk), atRisk+survival*s.events/s.atRisk
		}
		values = append(values, s.entering, 1-survival, atRisk)
	}
	return values
}

// fewestAtRisk is below any true number that is not 0.
const fewestAtRisk = 0.25

// An outcome computes some quantities from the histograms of one or two groups, side by side.
type outcome func(values []float64, h histogram) []float64

// estimates returns an outcome with its two variances, which follow from its derivatives. Counts are sampled as Poisson's are,
// about some smoothed ones. The noise of each released coordinate moves a series' later counts by a column of the root's inverse.
func (k *curves) estimates(of outcome, h, smooth histogram, noise float64) []estimate {
	const nudge = 1e-3
	base := of(nil, h)
	estimates, moved, values := make([]estimate, len(base)), slices.Clone(h), []float64(nil)
	vary := func(cell int, direction []float64, add func(e *estimate, squaredSlope float64)) {
		direction = direction[:min(len(direction), len(k.root)-cell%len(k.root))]
		for later, by := range direction {
			moved[cell+later] += float64(nudge * by)
		}
		values = of(values[:0], moved)
		for i, value := range values {
			add(&estimates[i], square((value-base[i])/nudge))
		}
		copy(moved[cell:cell+len(direction)], h[cell:])
	}
	inverse := k.inverseRoot()
	for cell := range h {
		vary(cell, inverse, func(e *estimate, squaredSlope float64) { e.noise += float64(noise * squaredSlope) })
		vary(cell, inverse[:1], func(e *estimate, squaredSlope float64) { e.sampling += float64(smooth[cell] * squaredSlope) })
	}
	for i, value := range base {
		estimates[i].value = value
	}
	return estimates
}

func (k *curves) inverseRoot() []float64 {
	inverse := []float64{1}
	for i := 1; i < len(k.root); i++ {
		inverse = append(inverse, inverse[i-1]*float64(2*i-3)/float64(2*i))
	}
	return inverse
}

// histograms undoes the root. It also returns the nearest counts that are not negative.
func (k *curves) histograms(vector []float64) (counts, smooth []histogram) {
	inverse := k.inverseRoot()
	var all, allSmooth histogram
	for series := range slices.Chunk(vector, len(k.root)) {
		sums, sum := make([]float64, len(series)), 0.0
		for step := range series {
			count := 0.0
			for back, by := range inverse[:step+1] {
				count += float64(by * series[step-back])
			}
			sum += count
			all, sums[step] = append(all, count), sum
		}
		before := 0.0
		for _, sum := range rising(sums) {
			allSmooth, before = append(allSmooth, max(0, sum)-before), max(0, sum)
		}
	}
	size := k.endings() * len(k.root)
	return slices.Collect(slices.Chunk(all, size)), slices.Collect(slices.Chunk(allSmooth, size))
}

func (k *curves) Result(passes []Noisy) (table Table) {
	vector, noise := passes[0].counts()
	counts, smooth := k.histograms(vector)
	var tally noiseTally
	var sets []riskSet
	curve := func(values []float64, h histogram) []float64 {
		sets = k.riskSets(h, sets)
		return trace(values, sets)
	}
	for group := range counts {
		steps := slices.Collect(slices.Chunk(k.estimates(curve, counts[group], smooth[group], noise), quantities))
		measurable := slices.IndexFunc(steps, func(step []estimate) bool { return !isMeasurable(step[followed]) })
		if measurable < 0 {
			measurable = k.steps
		}
		failures, risks := risingShares(steps[:measurable], failed), risingShares(steps[:measurable], risk)
		tests := k.logRank(group, counts, smooth, noise)
		for step, e := range steps {
			e[followed].sampling = 0 // it is a fact of these patients
			row := append(k.by.cells(group), Cell{Value: expr.Whole(k.dayOf(step))}, e[followed].notNegative(), unknown, unknown)
			if step < measurable {
				row[len(row)-2], row[len(row)-1] = between(1-failures[step].Value.Float(), 1-failures[step].High, 1-failures[step].Low), risks[step]
				tally.add(e[risk])
			}
			if k.by != nil {
				row = append(row, tests[step])
			}
			table.Rows = append(table.Rows, row)
		}
	}
	table.Notes = tally.notes("risk")
	return table
}

// risingShares returns a quantity's cells, whose values never fall. Each interval is about the raw estimate, whose errors are known.
func risingShares(steps [][]estimate, quantity int) (cells []Cell) {
	raw := make([]float64, len(steps))
	for i, step := range steps {
		raw[i] = step[quantity].value
	}
	for i, value := range rising(raw) {
		// These are as many patients as would give a plain share the same variance. It lies between those who started and those who are left.
		e, patients := steps[i][quantity], steps[i][followed].value
		if value > 0 && value < 1 && e.sampling > 0 {
			patients = min(max(value*(1-value)/e.sampling, min(patients, steps[0][followed].value)/2), steps[0][followed].value)
		}
		ends := share(e.value, patients, e.noise)
		cells = append(cells, between(min(max(value, 0), 1), ends.Low, ends.High).cut(0, 1))
	}
	return cells
}

// logRank returns, for each step, the p-value of the test between a group and the first up to that step.
func (k *curves) logRank(group int, counts, smooth []histogram, noise float64) []Cell {
	tests := slices.Repeat([]Cell{{Value: expr.Null}}, k.steps)
	if group == 0 {
		return tests
	}
	// A step counts only if both groups stand clear of the noise in it, which is settled before any derivative is taken.
	first, own := k.riskSets(smooth[0], nil), k.riskSets(smooth[group], nil)
	steps, variance, variances := 0, 0.0, []float64(nil)
	for ; steps < k.steps && isMeasurable(estimate{value: min(first[steps].atRisk, own[steps].atRisk), noise: noise * k.runningVariance()}); steps++ {
		all, events := first[steps].atRisk+own[steps].atRisk, first[steps].events+own[steps].events
		variance += events * first[steps].atRisk * own[steps].atRisk * (all - events) / (square(all) * max(1, all-1))
		variances = append(variances, variance)
	}
	excess := func(values []float64, both histogram) []float64 {
		first, own = k.riskSets(both[:len(both)/2], first), k.riskSets(both[len(both)/2:], own)
		sum := 0.0
		for step, s := range own[:steps] {
			sum += s.events - (s.events+first[step].events)*s.atRisk/(s.atRisk+first[step].atRisk)
			values = append(values, sum)
		}
		return values
	}
	estimates := k.estimates(excess, slices.Concat(counts[0], counts[group]), slices.Concat(smooth[0], smooth[group]), noise)
	for step := range tests {
		if last := min(step, steps-1); last >= 0 && variances[last]+estimates[last].noise > 0 {
			tests[step].Value = expr.Real(twoSided(estimates[last].value / math.Sqrt(variances[last]+estimates[last].noise)))
		}
	}
	return tests
}

// runningVariance is about that of a running sum of all a group's series, in units of the released noise's.
func (k *curves) runningVariance() float64 { return float64(k.endings()) * square(k.pass.Bound/one) }
