package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// curves060 has one place for each step, and supposes that censored times are spread evenly in it.
type curves060 struct{ *series }

func newCurves060(c *call) Method {
	k := c.series()
	k.layOut(k.steps)
	return curves060{k}
}

func (k curves060) Row([]Noisy) Row {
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

func (k curves060) riskSets(h histogram, sets []riskSet) []riskSet {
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
		sets[step] = riskSet{entering: entering, atRisk: entering - left*(days-1)/(2*days), events: events, ended: ended}
	}
	return sets
}

// trace060 appends a histogram's quantities, step by step.
func trace060(values []float64, sets []riskSet) []float64 {
	survival, atRisk := 1.0, 0.0
	for _, s := range sets {
		if s.atRisk > fewestAtRisk {
			survival, atRisk = survival*(1-s.ended/s.atRisk), atRisk+survival*s.events/s.atRisk
		}
		values = append(values, s.entering, 1-survival, atRisk)
	}
	return values
}

func (k curves060) Result(passes []Noisy) (table Table) {
	vector, noise := passes[0].counts()
	counts, smooth := k.histograms(vector)
	var tally noiseTally
	var sets []riskSet
	curve := func(values []float64, h histogram) []float64 {
		sets = k.riskSets(h, sets)
		return trace060(values, sets)
	}
	for group := range counts {
		steps := slices.Collect(slices.Chunk(k.estimates(curve, counts[group], smooth[group], noise), quantities))
		measurable := slices.IndexFunc(steps, func(step []estimate) bool { return !isMeasurable(step[followed]) })
		if measurable < 0 {
			measurable = k.steps
		}
		failures, risks := risingShares060(steps[:measurable], failed), risingShares060(steps[:measurable], risk)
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

// risingShares060 returns a quantity's cells, whose values never fall. Each interval is about the raw estimate, whose errors are known.
func risingShares060(steps [][]estimate, quantity int) (cells []Cell) {
	raw := make([]float64, len(steps))
	for i, step := range steps {
		raw[i] = step[quantity].value
	}
	for i, value := range rising(raw, nil) {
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
func (k curves060) logRank(group int, counts, smooth []histogram, noise float64) []Cell {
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
func (k curves060) runningVariance() float64 { return float64(k.endings()) * square(k.pass.Bound/one) }

// An outcome computes some quantities from the histograms of one or two groups, side by side.
type outcome func(values []float64, h histogram) []float64

// estimates returns an outcome with its two variances, which follow from its derivatives. Counts are sampled as Poisson's are,
// about some smoothed ones. The noise of each released coordinate moves a series' later counts by a column of the root's inverse.
func (k *series) estimates(of outcome, h, smooth histogram, noise float64) []estimate {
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
