package query

import (
	"errors"

	"ration/internal/privacy"
	"ration/internal/query/syntax"
)

// exposure returns how far a patient can move the time of the plan's scan.
func (p *planner) exposure() privacy.Exposure {
	return privacy.Exposure{Shift: p.Scan.Shift(p.table), Days: mergedDays(p.table.Unit, p.Days, nil)}
}

// timePrice returns the rule that gives the part of a charge that pays for the scan's time.
func (p *planner) timePrice() privacy.TimePrice {
	return p.exposure().Price(p.table.Cap, p.table.DayCap(), breadthOf(p.table, p.Slice))
}

// timePrice030 returns the rule of release 0.3.0, which had only day blocks.
func (p *planner) timePrice030() privacy.TimePrice {
	onBlocks, exposure := *p.table, p.exposure()
	onBlocks.OnSegments = false
	exposure.Shift = p.Scan.Shift(&onBlocks)
	return exposure.BriefPrice()
}

// price sets the plan's cost, and the noise and the jitter that the cost pays for.
func (p *planner) price(ask privacy.Ask, forTime privacy.TimePrice) {
	if forTime.TooSlow() {
		syntax.Refuse(syntax.TooSlow, syntax.Nowhere, "one patient could move this query's running time so far that hiding it would take too long: "+
			"ask for fewer days or fewer aggregates; each COUNT(DISTINCT ...) weighs most")
	}
	sensitivities := p.calibrate(ask, forTime)
	if ask.Error != "" && p.hasPickedIntervals() {
		ask = p.payForPicking(ask, func(narrower privacy.Ask) { sensitivities = p.calibrate(narrower, forTime) })
	}
	p.TimeCost, p.Scan.Jitter = forTime.Part(p.Cost), forTime.Jitter(p.Cost)
	p.nameQuestion(ask, sensitivities, forTime)
}

// calibrate sets the Cost and the Noises, and returns the sensitivities that they are for.
func (p *planner) calibrate(ask privacy.Ask, forTime privacy.TimePrice) []privacy.Sensitivity {
	sensitivities := make([]privacy.Sensitivity, len(p.statistics))
	for i := range p.statistics {
		sensitivities[i] = p.statistics[i].sensitivity
	}
	p.aimAtError(ask, sensitivities)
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
