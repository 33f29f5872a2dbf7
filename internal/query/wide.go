package query

import (
	"math"
	"slices"
	"sync"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
)

// The daily price has each day pay for all that a patient with only that day could lose. But a count of patients
// loses a patient only once, however many days they have. So such a job may pay a wide charge: a small part of that one
// loss, on every day within a year of those that it reads. docs/privacy.md has the proof, under "The wide charge".

// A WideCharge is what pays for a plan's noises in place of their daily price.
type WideCharge struct {
	Days day.Range
	Cost privacy.Rho // on each
}

const (
	// A job goes wide if it then takes less than this part of the budget that it would take at the daily price.
	// The gain must be large, since it takes budget from days that it does not read.
	wideWeight = 1.0 / 4
	// Few analysts spread their jobs evenly over more than 32 slices, so a narrower one saves no more.
	leastBreadth = 1.0 / 32
)

// sliceWeight is wideWeight for a job that could have a slice.
func sliceWeight(dearer, breadth float64) float64 {
	return min(wideWeight, dearer*max(breadth, leastBreadth))
}

// wholeDaysOfScan returns the wholeDays of a plain scan.
func (p *Plan) wholeDaysOfScan() (wholeDays []float64) {
	return p.wholeDaysAmong(func(key int) int { return p.Scan.Keys[key].Groups })
}

// wholeDaysAmong is wholeDaysOfScan if each key has so many groups.
func (p *Plan) wholeDaysAmong(groupsOf func(key int) int) (wholeDays []float64) {
	groups := sync.OnceValue(func() float64 { return groupsReached(p.Scan, groupsOf) })
	for _, s := range p.result.Statistics {
		days := float64(p.table.Unit.MostDays(p.Days.Len()))
		if p.countsPatients(s) { // a patient is in each group once, and a day has paid for L1 groups
			days = min(days, groups()/s.Sensitivity.L1)
		}
		wholeDays = append(wholeDays, days)
	}
	return wholeDays
}

// wholeDaysWithoutStrays returns what wholeDays would be if no key had a stray group. It may choose a charge, and must never price one.
func (p *Plan) wholeDaysWithoutStrays() []float64 {
	switch {
	case !p.result.IsStray(p.Scan.Groups() - 1):
		return p.wholeDays
	case p.Program != nil:
		return p.declaredDays
	}
	return p.wholeDaysAmong(func(key int) int { return p.result.Dimensions[key].DeclaredGroups() })
}

// groupsReached bounds the groups that the rows which pass a scan's filter can be in.
func groupsReached(spec *scan.Scan, groupsOf func(key int) int) float64 {
	steps, groups := mostSliceSteps, 1.0
	passing := codesPassing(spec.Where, &steps)
	for i, key := range spec.Keys {
		reached := float64(groupsOf(i))
		if spans, isRestricted := passing[key.Column]; isRestricted && key.Reads(key.Column) {
			codes := 0.0
			for _, span := range spans {
				codes += float64(span.Last-span.First) + 1
			}
			reached = min(reached, codes)
		}
		groups *= reached
	}
	return groups
}

// wholePatientLoss returns the most that a patient with all their days can lose to the noises of one unsliced scan.
func (p *Plan) wholePatientLoss() privacy.Rho { return p.lossOver(p.wholeDays) }

func (p *Plan) lossOver(wholeDays []float64) privacy.Rho {
	var loss float64
	for i := range p.Noises {
		loss += math.Ceil(max(1, wholeDays[i]) * float64(privacy.Price(p.table.Cap, p.Noises[i:i+1])))
	}
	return privacy.Rho(min(loss, math.MaxInt64/2))
}

// wideCost returns what one unsliced scan adds to a wide charge.
func (p *Plan) wideCost() privacy.Rho { return p.wideCostOf(p.wholePatientLoss()) }

func (p *Plan) wideCostOf(loss privacy.Rho) privacy.Rho {
	return p.forTime.ChargeFor(loss.Float64() / float64(p.table.Unit.WideDivisor()))
}

// wideCharge returns that of a priced plan with no slice.
func (p *Plan) wideCharge(dataset *schema.Dataset) (wide WideCharge) {
	readsSpans := slices.ContainsFunc(p.Reads(), func(read TableDays) bool { return dataset.Tables[read.Table].HasSpans() })
	wide.Days = schema.WideDays(p.Days, readsSpans)
	for _, part := range p.Parts() {
		wide.Cost = min(wide.Cost+part.wideCost(), privacy.MaxRho+1)
	}
	return wide
}

// wideBeats reports whether a priced plan with no slice may have a wide charge, and would then take less than a part of the budget that it takes now.
// That comparison leaves stray groups out, so that they make a wide charge dearer, and don't move the whole price to the days that are read.
func (p *Plan) wideBeats(dataset *schema.Dataset, weight float64) bool {
	if dataset.Unit.PatientShare == 0 || !dataset.Unit.ProtectsPatient() {
		return false
	}
	wide := p.wideCharge(dataset)
	fits := wide.Cost <= dataset.DayCap()/100*privacy.Rho(dataset.Unit.SharePercent())
	var withoutStrays float64
	for _, part := range p.Parts() {
		withoutStrays += float64(part.wideCostOf(part.lossOver(part.wholeDaysWithoutStrays())))
	}
	return fits && withoutStrays*float64(wide.Days.Len()) < weight*float64(p.Cost-p.TimeCost)*float64(p.Days.Len())
}

// widen gives a priced plan a wide charge, if that is worth it. The noises stay. Time stays on the days
// that are read, and gets its usual part of the lower charge, so the jitter grows.
func (p *Plan) widen(dataset *schema.Dataset) {
	forTime := func(part *Plan) privacy.Rho { return part.forTime.Beside(part.wideCost()) }
	isTooSlow := func(part *Plan) bool {
		cheaper := *part.Scan
		cheaper.Jitter = part.forTime.JitterOf(forTime(part))
		return cheaper.InLanes() && cheaper.JitterFor(part.gates) > privacy.MostJitter
	}
	if p.Slice != "" || !p.wideBeats(dataset, wideWeight) || slices.ContainsFunc(p.Parts(), isTooSlow) {
		return
	}
	var timeCost privacy.Rho
	for _, part := range p.Parts() {
		part.wholeLoss, part.TimeCost = part.wholePatientLoss(), forTime(part)
		part.Scan.Jitter, timeCost = part.forTime.JitterOf(part.TimeCost), timeCost+part.TimeCost
	}
	p.Wide = p.wideCharge(dataset)
	p.Cost, p.TimeCost = p.Wide.Cost+timeCost, timeCost
}
