package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// curves gives each group's Kaplan-Meier curve, its Aalen-Johansen risk of the event, and a log-rank test against the first group.
//
// It counts on a finer grid than it shows. The order of events and censoring is unknown within a place of several days,
// so the intervals and the test allow for any order. Day 0 and each step's last day have places of their own, since follow-up often ends there.
type curves struct {
	*series
	lastDays   []int64 // of each place
	lastPlaces []int   // of each step
}

func newCurves(c *call) Method {
	// The work on a result grows as the square of a group's places, so many steps or groups get fewer parts.
	const usualParts, placesInGroup, placesInAll = 12, 600, 12_000
	k := &curves{series: c.series(), lastDays: []int64{0}}
	parts := int64(min(max(min(placesInGroup, placesInAll/k.by.count())/k.steps-1, 1), usualParts))
	widest, day := max(1, (k.every-1+parts-1)/parts), int64(0)
	for step := range k.steps {
		last := k.dayOf(step)
		for day < last-1 { // the first places are narrower still, since hazards are often highest there
			day = min(day+min(max(day/parts, 1), widest), last-1)
			k.lastDays = append(k.lastDays, day)
		}
		day, k.lastPlaces, k.lastDays = last, append(k.lastPlaces, len(k.lastDays)), append(k.lastDays, last)
	}
	k.layOut(len(k.lastDays))
	return k
}

func (k *curves) Row([]Noisy) Row {
	place := k.time.value
	if int64(len(k.lastDays)) <= k.until {
		place = &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{clamp(place, 0, k.until)}}
		for i, last := range k.lastDays {
			place.Spans = append(place.Spans, cohort.Span{First: last + 1 - k.daysIn(i), Last: last, Value: int64(i)})
		}
	}
	ending := number(censored)
	if k.competing != nil {
		ending = choose(k.competing.value, number(hadCompeting), ending)
	}
	ending = choose(k.event.value, number(hadEvent), ending)
	cell := choose(k.endsInTime(), digits(ending, len(k.root), place), number(int64(len(k.lastDays))))
	return Row{Cell: choose(k.isKnown(), digits(k.by.index(), k.endings()*len(k.root), cell), null), Weigh: k.weigh}
}

func (k *curves) daysIn(place int) int64 {
	if place == 0 {
		return 1
	}
	return k.lastDays[place] - k.lastDays[place-1]
}

// An order says when the censored patients of a place leave it. On any one day, events come first.
type order int

const (
	evenly order = iota
	beforeEvents
	afterEvents
)

// gone returns how many of the patients who leave a place of some days are not at risk in it.
func (o order) gone(leaving, days float64) float64 {
	switch {
	case days > 1 && o == beforeEvents:
		return leaving
	case days > 1 && o == evenly:
		return leaving * (days - 1) / (2 * days)
	}
	return 0
}

func (k *curves) riskSets(h histogram, o order) []riskSet {
	return k.someRiskSets(h, o, 0, len(k.lastDays)-1, h[len(k.lastDays)], nil)
}

// someRiskSets returns those of some places, given the patients who enter the next. It reuses sets.
func (k *curves) someRiskSets(h histogram, o order, first, last int, entering float64, sets []riskSet) []riskSet {
	sets = slices.Grow(sets[:0], last+1-first)[:last+1-first]
	for place := last; place >= first; place-- {
		left, events := h[place], h[hadEvent*len(k.root)+place]
		ended := events
		if k.competing != nil {
			ended += h[hadCompeting*len(k.root)+place]
		}
		entering += left + ended
		days := float64(k.daysIn(place))
		sets[place-first] = riskSet{entering, entering - o.gone(left, days), events, ended, entering - o.gone(left+(ended-events), days)}
	}
	return sets
}

// through returns the shares of those who enter some places who survive them, and who have the event there.
// The curve stays level after the places that are clear of the noise.
func through(sets []riskSet, clear int) (survival, risk float64) {
	survival = 1
	for _, s := range sets[:min(max(clear, 0), len(sets))] {
		if s.atRisk > fewestAtRisk {
			survival, risk = survival*(1-s.ended/s.atRisk), risk+survival*s.events/s.atRisk
		}
	}
	return survival, risk
}

// trace returns the quantities of each step.
func (k *curves) trace(sets []riskSet, clear int) (values []float64) {
	survival, risk, first := 1.0, 0.0, 0
	for _, last := range k.lastPlaces {
		kept, added := through(sets[first:last+1], clear-first)
		survival, risk = float64(survival*kept), risk+float64(survival*added)
		values, first = append(values, sets[first].entering, 1-survival, risk), last+1
	}
	return values
}

// traceWithErrors is trace for an arm's counts.
func (k *curves) traceWithErrors(a arm, noise float64) (estimates []estimate) {
	survival, risk := newSloping(1, a.counts), newSloping(0, a.counts)
	k.eachStep(a.counts, quantities, func(values []float64, first int, sets [][]riskSet) {
		values[0] = sets[0][0].entering
		values[1], values[2] = through(sets[0], len(a.entering)-first)
	}, func(step []sloping) {
		entering, kept, added := step[0], step[1], step[2]
		added.mix(survival.value, added, added.value, survival)
		risk.mix(1, risk, 1, added)
		survival.mix(survival.value, kept, kept.value, survival)
		survival.value, risk.value = float64(survival.value*kept.value), risk.value+float64(survival.value*added.value)
		failure := sloping{1 - survival.value, survival.slopes}
		estimates = append(estimates, entering.estimate(a.smooth, noise), failure.estimate(a.smooth, noise), risk.estimate(a.smooth, noise))
	})
	return estimates
}

// enteringNoise returns the variance of those who enter each place, in units of the released noise's.
func (k *curves) enteringNoise() []float64 {
	variances := make([]float64, len(k.lastDays))
	for place := range variances {
		for released := range k.root {
			weight := k.root[len(k.root)-1-released]
			if released < place {
				weight -= k.root[place-1-released]
			}
			variances[place] += float64(float64(k.endings()) * square(float64(weight)/one))
		}
	}
	return variances
}

// An arm is one group's counts.
type arm struct {
	counts, smooth histogram
	// entering has the patients of each of its first places, as far as they stand clear of the noise.
	entering []estimate
}

func (k *curves) Result(passes []Noisy) (table Table) {
	vector, noise := passes[0].counts()
	counts, smooth := k.histograms(vector)
	arms, variances := make([]arm, len(counts)), k.enteringNoise()
	var tally noiseTally
	for group := range arms {
		a := &arms[group]
		a.counts, a.smooth = counts[group], smooth[group]
		for place, s := range k.riskSets(a.counts, evenly) {
			entering := estimate{value: s.entering, noise: noise * variances[place]}
			if !isMeasurable(entering) {
				break
			}
			a.entering = append(a.entering, entering)
		}
		tests := slices.Repeat([]Cell{{Value: expr.Null}}, k.steps)
		if group > 0 {
			k.logRank(tests, arms[0], *a, variances, noise)
		}
		for step, cells := range k.curveOf(*a, noise, &tally) {
			row := slices.Concat(k.by.cells(group), []Cell{{Value: expr.Whole(k.dayOf(step))}}, cells)
			if k.by != nil {
				row = append(row, tests[step])
			}
			table.Rows = append(table.Rows, row)
		}
	}
	if table.Notes = tally.notes("risk"); tally.all == 0 {
		table.Notes = []string{"Too few patients are followed to the end of the first step to stand clear of the noise. Lower until or every, or pay more."}
	}
	return table
}

// curveOf returns the patients, the survival and the risk of each step.
func (k *curves) curveOf(a arm, noise float64, tally *noiseTally) (rows [][]Cell) {
	under := func(o order) []float64 { return k.trace(k.riskSets(a.smooth, o), len(a.entering)) }
	estimates, shown := k.traceWithErrors(a, noise), under(evenly)
	biases := biasesOf(slices.Clone(shown), under(beforeEvents), under(afterEvents))
	failures, risks := k.risingShares(a, estimates, shown, biases, failed), k.risingShares(a, estimates, shown, biases, risk)
	for step, last := range k.lastPlaces {
		patients, failure, own := estimates[step*quantities+followed], failures[step], risks[step]
		patients.sampling = 0 // it is a fact of these patients
		// Anything may have become of the patients whom the curve has lost sight of. That is worth showing only if few survived so long.
		const mostUnseen = 0.1
		if isLost := last >= len(a.entering); isLost && failure.Low >= 1-mostUnseen {
			failure.High, own.High = 1, min(1, own.High+1-failure.Low)
		} else if isLost {
			rows = append(rows, []Cell{patients.notNegative(), unknown, unknown})
			continue
		}
		tally.add(estimates[step*quantities+risk])
		rows = append(rows, []Cell{patients.notNegative(), between(1-failure.Value.Float(), 1-failure.High, 1-failure.Low), own})
	}
	return rows
}

// biasesOf returns how far each of some values is from the further of its two extremes.
func biasesOf(values, one, other []float64) []float64 {
	for i, value := range values {
		values[i] = max(math.Abs(one[i]-value), math.Abs(other[i]-value))
	}
	return values
}

// risingShares returns a quantity's cells, whose values never fall. Those are from the smoothed counts, which have about half of the noise's variance
// where events are few. Each interval is about the raw estimate, whose errors are known.
func (k *curves) risingShares(a arm, estimates []estimate, shown, biases []float64, quantity int) []Cell {
	cells := slices.Repeat([]Cell{unknown}, k.steps)
	if a.entering == nil {
		return cells
	}
	raw, precisions := make([]float64, k.steps), make([]float64, k.steps)
	for step, last := range k.lastPlaces {
		e, started, left := estimates[step*quantities+quantity], a.entering[0], a.entering[min(last, len(a.entering)-1)]
		value, survival := min(max(e.value, 0), 1), min(max(1-estimates[step*quantities+failed].value, 0), 1)
		// These are as many patients as would give a plain share the same variance. If few are left, one event more would move it far.
		patients := min(started.value, left.value/survival)
		if value > 0 && value < 1 && e.sampling > 0 {
			patients = min(max(value*(1-value)/(e.sampling+float64(square(survival/left.value)/2)), patients/2), started.value)
		}
		divisor := min(started.noise/square(started.value), left.noise/square(left.value))
		ends := fieller(value, e.noise+float64(divisor*square(value)), 1/patients-float64(2*divisor*value), divisor-1/patients)
		bias := biases[step*quantities+quantity]
		cells[step].Low, cells[step].High = value-reachWith(value-ends.Low, bias), value+reachWith(ends.High-value, bias)
		raw[step], precisions[step] = shown[step*quantities+quantity], 1/(e.noise+e.sampling+square(1/started.value))
	}
	for step, value := range rising(raw, precisions) {
		cells[step] = between(min(max(value, 0), 1), cells[step].Low, cells[step].High).cut(0, 1)
	}
	return cells
}

// logRank sets, for each step, the p-value of the test between two groups up to that step.
func (k *curves) logRank(tests []Cell, first, own arm, variances []float64, noise float64) {
	if first.entering == nil || own.entering == nil {
		return
	}
	// It goes on while the two together are clear of the noise. A small group would be lost just where noise had added to its events.
	firsts, owns, clear := k.riskSets(first.counts, evenly), k.riskSets(own.counts, evenly), 0
	for clear < len(firsts) && isMeasurable(estimate{value: firsts[clear].entering + owns[clear].entering, noise: 2 * noise * variances[clear]}) {
		clear++
	}
	type term func(first, own riskSet, atRisk float64) float64
	// addUp takes the risk sets of both groups from some place on.
	addUp := func(of term, from int, firsts, owns []riskSet) (sum float64) {
		for i := range min(len(firsts), clear-from) {
			if atRisk := firsts[i].exposed + owns[i].exposed; atRisk > fewestAtRisk {
				sum += of(firsts[i], owns[i], atRisk)
			}
		}
		return sum
	}
	// summed returns a term's sum up to each step.
	summed := func(of term, firsts, owns []riskSet) (sums []float64) {
		sum, from := 0.0, 0
		for _, last := range k.lastPlaces {
			sum += addUp(of, from, firsts[from:last+1], owns[from:last+1])
			sums, from = append(sums, sum), last+1
		}
		return sums
	}
	smoothed := func(of term, firstOrder, ownOrder order) []float64 {
		return summed(of, k.riskSets(first.smooth, firstOrder), k.riskSets(own.smooth, ownOrder))
	}
	excess := func(first, own riskSet, atRisk float64) float64 {
		return own.events - (own.events+first.events)*own.exposed/atRisk
	}
	variance := func(first, own riskSet, atRisk float64) float64 {
		events := first.events + own.events
		return events * first.exposed * own.exposed * (atRisk - events) / (square(atRisk) * max(1, atRisk-1))
	}
	// The noise in a place's events is also in its patients at risk. Their covariance adds this to the excess.
	shared := func(first, own riskSet, atRisk float64) float64 {
		return 2 / math.Pi * noise * (own.exposed - first.exposed) / square(atRisk)
	}
	counts, smooth := slices.Concat(first.counts, own.counts), slices.Concat(first.smooth, own.smooth)
	var estimates []estimate
	sum := newSloping(0, counts)
	k.eachStep(counts, 1, func(values []float64, from int, sets [][]riskSet) { values[0] = addUp(excess, from, sets[0], sets[1]) }, func(step []sloping) {
		sum.mix(1, sum, 1, step[0])
		sum.value += step[0].value
		estimates = append(estimates, sum.estimate(smooth, noise))
	})
	sampling, drifts := smoothed(variance, evenly, evenly), summed(shared, firsts, owns)
	biases := biasesOf(smoothed(excess, evenly, evenly), smoothed(excess, beforeEvents, afterEvents), smoothed(excess, afterEvents, beforeEvents))
	for step, e := range estimates {
		if deviation := math.Sqrt(sampling[step] + e.noise); deviation > 0 {
			z, bias := math.Abs(e.value-drifts[step])/deviation, biases[step]/deviation
			tests[step].Value = expr.Real(beyond(z-bias) + beyond(z+bias))
		}
	}
}

// beyond returns the chance that a standard normal number is above z.
func beyond(z float64) float64 {
	if z < 0 {
		return 1 - float64(twoSided(z)/2)
	}
	return float64(twoSided(z) / 2)
}
