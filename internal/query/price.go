package query

import (
	"errors"
	"math"
	"slices"
	"time"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/slicing"
)

// rowOrigin is where the rows of a plan's scan come from: a stored table, or a program that derives them. The two are priced differently.
type rowOrigin interface {
	// complete finishes a plan that has its scan and its statistics.
	complete()
	// exposure returns how far a patient can move the plan's running time.
	exposure() privacy.Exposure
	// reservesShapes reports whether the job must leave room for the shapes of slabs.
	reservesShapes() bool
	// bestSlice returns the slice on which the plan would take the least of a cap, if any, and how many times
	// dearer the same noise is there. breadth is as for breadthOf.
	bestSlice() (_ slicing.Slice, dearer float64)
	breadth(slicing.Slice) float64
	// restrictTo makes the plan fit to be charged on a slice.
	restrictTo(slicing.Slice) error
}

// storedRows is the source of a plain scan.
type storedRows struct{ *planner }

func (p storedRows) complete() {
	if p.mayUseLanes && slices.ContainsFunc(p.Scan.Measures, func(m scan.Measure) bool { return m.Kind == scan.Distinct }) {
		p.Scan.Gates = privacy.NominalGates
	}
	p.weigh()
	if p.table.Unit.ProtectsPatient() {
		p.wholeDays = p.wholeDaysOfScan()
	}
}

func (p storedRows) reservesShapes() bool { return p.table.ReservesShapes }

func (p storedRows) breadth(slice slicing.Slice) float64 { return breadthOf(p.table, slice) }

func (p storedRows) exposure() privacy.Exposure {
	return privacy.Exposure{Shift: p.Scan.Shift(p.table), Days: mergedDays(p.table.Unit, p.Days, nil)}
}

// pricer gives a plan that has its scan and its statistics a cost, noises and a jitter, and names the stored answers that would do as well.
type pricer struct {
	*Plan
	source rowOrigin
	target errorTarget
}

func (p *planner) pricer() *pricer {
	return &pricer{p.Plan, p.source, errorTarget{p.draft(), p.binding.aggregates}}
}

// timePrice returns the rule that gives the part of a charge that pays for the scan's time.
func (p *pricer) timePrice() privacy.TimePrice {
	if p.Scan.InLanes() {
		return p.reserving(privacy.PriceInLanes(p.table.Cap, p.table.DayCap(), p.source.breadth(p.Slice), p.Days.Len()))
	}
	return p.timePriceOf(p.source.exposure())
}

func (p *pricer) timePriceOf(exposure privacy.Exposure) privacy.TimePrice {
	return p.reserving(exposure.Price(p.table.Cap, p.table.DayCap(), p.source.breadth(p.Slice)))
}

func (p *pricer) reserving(price privacy.TimePrice) privacy.TimePrice {
	if price = price.Reserving(p.table.Sizing()); p.source.reservesShapes() {
		return price.ReservingShapes()
	}
	return price
}

// exposureOnBlocks returns what earlier releases took a scan of day blocks to expose.
func (p *pricer) exposureOnBlocks() privacy.Exposure {
	exposure := p.source.exposure()
	exposure.Shift = p.Scan.ShiftOnBlocks(p.table)
	return exposure
}

// timePrice030 returns the rule of release 0.3.0, which had only day blocks.
func (p *pricer) timePrice030() privacy.TimePrice { return p.exposureOnBlocks().BriefPrice() }

// dearestTimePrice030 allows for the instructions of day blocks, which can no longer be counted, and were a few more than those of segments.
func (p *pricer) dearestTimePrice030() privacy.TimePrice {
	exposure, onBlocks := p.source.exposure(), *p.Scan
	onBlocks.Instructions += onBlocks.Instructions / 4
	exposure.Shift = onBlocks.ShiftOnBlocks(p.table)
	return exposure.BriefPrice()
}

// chargedJitter returns the jitter that a charge paid for. One from before its dataset's
// migration paid for the shift of day blocks, and that of segments can be larger.
func (p *pricer) chargedJitter(charge Charge) time.Duration {
	jitter := p.timePrice().Jitter(charge.Cost)
	switch {
	case p.Program != nil:
	case charge.Sampler <= expr.Sampler030:
		return max(jitter, p.source.exposure().JitterAt(p.timePrice030().Part(charge.Cost).Float64()))
	case p.table.OnBlocks:
		paid := p.exposureOnBlocks()
		longer := float64(p.source.exposure().Shift) / float64(paid.Shift)
		return max(jitter, time.Duration(math.Ceil(longer*float64(p.timePriceOf(paid).Jitter(charge.Cost)))))
	}
	return jitter
}

// price sets the plan's cost, and the noise and the jitter that the cost pays for.
func (p *pricer) price(ask privacy.Ask, forTime privacy.TimePrice) {
	if forTime.TooSlow() {
		instead := "ask for fewer days or fewer aggregates; each COUNT(DISTINCT ...) weighs most"
		if p.Program != nil {
			instead = "ask for fewer days, write EXISTS in place of a join, or allow fewer days between the joined rows" + p.whyNoLanes(p.source.reservesShapes())
		}
		syntax.Refuse(syntax.TooSlow, syntax.Nowhere, "one patient could move this query's running time so far that hiding it would take too long: %s", instead)
	}
	sensitivities := p.calibrate(ask, forTime)
	if ask.Error != "" && p.PicksRows() {
		ask = p.payForPicking(ask, func(narrower privacy.Ask) { sensitivities = p.calibrate(narrower, forTime) })
	}
	p.forTime, p.TimeCost, p.Scan.Jitter = forTime, forTime.Part(p.Cost), forTime.Jitter(p.Cost)
	p.pricedError = ask.Error
	p.nameQuestion(ask, sensitivities)
}

// calibrate sets the Cost and the Noises, and returns the sensitivities that they are for.
func (p *pricer) calibrate(ask privacy.Ask, forTime privacy.TimePrice) []privacy.Sensitivity {
	sensitivities := make([]privacy.Sensitivity, len(p.result.Statistics))
	for i := range p.result.Statistics {
		sensitivities[i] = p.result.Statistics[i].Sensitivity
	}
	p.target.aimAtError(ask, sensitivities)
	var err error
	p.Cost, p.Noises, err = privacy.Calibrate(p.table.Cap, ask, sensitivities, forTime)
	if errors.As(err, new(privacy.TooLittle)) {
		syntax.Refuse(syntax.CostTooLow, syntax.Nowhere, "%v", err)
	}
	if err != nil {
		syntax.Refuse(syntax.BadCost, syntax.Nowhere, "%v", err)
	}
	return sensitivities
}
