package query

import (
	"encoding/json"
	"math"
	"strconv"

	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A query picks rows if a noisy value decides which rows it shows, through HAVING, or through ORDER BY with
// LIMIT or OFFSET. It then tends to show the rows whose noise was largest, which ordinary intervals miss. So
// its intervals are widened until those of all groups, shown or not, hold together in 95% of answers. They
// then hold whichever rows are picked. See journal/picked-rows.md.

// widenPickedIntervals widens the intervals of a query that picks rows.
func (p *planner) widenPickedIntervals() {
	if p.statement.jointParts == 0 && !p.picksRows() {
		return
	}
	p.rules.ChangedIn(expr.Sampler040)
	if !p.rules.Has(expr.Sampler040) {
		return
	}
	for i := range p.binding.aggregates {
		p.binding.aggregates[i].Picked, p.binding.aggregates[i].Joint = true, p.Scan.Groups()*len(p.binding.aggregates)*max(1, p.statement.jointParts)
	}
	p.note(answer.PickedNote)
}

func (p *planner) picksRows() bool {
	if p.result.Having != nil && p.result.Having.Find(p.result.IsNoisy) != nil {
		return true
	}
	if p.result.Skip == 0 && p.result.Limit >= p.Scan.Groups() {
		return false
	}
	sortedKeys := map[int]bool{}
	for _, o := range p.result.Order {
		if o.Value.Find(p.result.IsNoisy) != nil {
			return len(sortedKeys) < p.result.Slots-len(p.binding.aggregates) // after all the keys, no tie is left to break
		}
		if o.Value.Op == expr.Variable {
			sortedKeys[o.Value.Reads] = true
		}
	}
	return false
}

// payForPicking takes a plan that is priced for an error, and lowers its noise until the widened intervals
// are as narrow as the ordinary ones were. It returns the narrowest error that it asked for.
func (p *pricer) payForPicking(ask privacy.Ask, calibrate func(privacy.Ask)) privacy.Ask {
	const mostTries = 128
	promised, quotientError := p.Noises, p.result.QuotientError
	target, _ := ask.Error.Float64() // which pricing has checked
	byCost := false
	for range mostTries {
		shrink, widest := 1.0, 0
		for i, noise := range p.Noises {
			if needed := (promised[i].HalfWidth95() + 1) / (math.Floor(p.result.Aggregates[0].Margin(noise)) + 1); needed < shrink {
				shrink, widest = needed, i
			}
		}
		if shrink == 1 {
			p.result.QuotientError = quotientError
			return ask
		}
		// No error buys less noise than that whose ordinary half-width is 0, so from there on the cost is raised.
		if byCost = byCost || p.Noises[widest].HalfWidth95() == 0; byCost {
			calibrate(privacy.Ask{Rho: json.Number((p.Cost + p.Cost/8).String())})
			continue
		}
		target *= min(shrink, 0.998) // a half-width falls in whole steps, which a smaller change may take long to reach
		ask.Error = json.Number(strconv.FormatFloat(target, 'g', 12, 64))
		calibrate(ask)
	}
	syntax.Refuse(syntax.ErrorTarget, syntax.Nowhere, "so small an error cannot be promised for rows that HAVING or LIMIT picks by noisy values: raise it, or give the cost as rho or epsilon")
	return ask
}

// PricedError returns the error that buys the plan's noise if no rows are picked. It is empty if the cost was not given as an error.
func (p *Plan) PricedError() json.Number { return p.pricedError }
