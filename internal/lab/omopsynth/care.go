package omopsynth

import (
	"math"
	"math/bits"

	"ration/internal/day"
)

// getCare adds the visits that have nothing to do with the study.
func (p *patient) getCare() {
	const spread, mostUse, yearlyVisits = 0.9, 12, 2.6
	use := min(mostUse, math.Exp(spread*p.NormFloat64()-spread*spread/2))
	for _, period := range p.periods {
		// A few come two or three times a week for months, as for dialysis.
		if on := period.First + p.wait(0.00007*p.care); on <= period.Last {
			treatment, last, gaps := p.vocabulary.ordinary(p.random, procedures), min(period.Last, on+120+p.wait(4)), []day.Day{2, 2, 3}
			if p.chance(0.5) {
				gaps = []day.Day{3, 4}
			}
			for visits := 0; on <= last; on, visits = on+gaps[visits%len(gaps)], visits+1 {
				p.record(procedureTable, treatment, on, p.addVisit(outpatient, on, on))
			}
		}
	}
	for _, period := range p.periods {
		rate := yearlyVisits * use * p.care
		for on := period.First - 1 + p.wait(rate); on <= period.Last; on += p.wait(rate) {
			p.attend(on, period.Last)
		}
	}
}

// attend adds a visit, and all that is recorded at it.
func (p *patient) attend(on, last day.Day) {
	kind, leaves := int64(outpatient), on
	if p.chance(0.03) {
		kind, leaves = inpatient, min(last, on+min(p.wait(120), 12))
	} else if p.chance(0.07) {
		kind = emergency
	}
	visit := p.addVisit(kind, on, leaves)
	for range 1 + p.zipf(3) {
		condition := p.vocabulary.ordinary(p.random, conditions)
		// A member's diseases are all recorded before the index anyway, so a further record changes no covariate.
		if known := p.diseases >> p.IntN(Diseases); known != 0 && p.chance(0.4) {
			condition = p.leaf(diseaseFamily(bits.Len64(p.diseases) - bits.Len64(known) + bits.TrailingZeros64(known)))
		}
		p.addCondition(condition, on, visit)
	}
	if p.chance(0.45) {
		p.addFills(p.vocabulary.ordinary(p.random, drugs), on, last, visit)
	}
	if p.chance(0.5) || kind == inpatient {
		p.record(procedureTable, p.vocabulary.ordinary(p.random, procedures), on, visit)
	}
	if p.chance(0.02) {
		p.record(deviceTable, p.vocabulary.ordinary(p.random, devices), on, visit, null)
	}
	if p.chance(0.3) {
		p.record(observationTable, p.vocabulary.ordinary(p.random, observations), on, visit, 100*int64(p.IntN(11)), null)
	}
	if kind != inpatient && p.chance(0.35) {
		p.addPanel(1+p.zipf(20), on, visit)
	}
	for ; kind == inpatient && on <= leaves; on++ {
		p.addPanel(1+p.zipf(mostMeasurements), on, visit)
	}
}

// mostMeasurements is the size of the largest panel.
const mostMeasurements = 64

func (p *patient) addPanel(size int, on day.Day, visit int64) {
	first := p.vocabulary.ordinary(p.random, measurements)
	for i := range size {
		test := first.at(firstLeaf + (first.slot+i)%leaves)
		usual := 100 * float64([]int{1, 5, 40, 140, 1000, 250_000}[test.number()%6]) // in hundredths
		value := int64(usual * (1 + 0.2*p.NormFloat64()))
		if p.chance(0.03) {
			value = null
		}
		p.record(measurementTable, test, on, visit, value, milligramsPerDecilitre, int64(0.7*usual), int64(1.3*usual), null)
	}
}
