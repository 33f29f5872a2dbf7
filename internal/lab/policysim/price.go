package policysim

import (
	"errors"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/lab/workload"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

// mostPrices bounds the memory of a pricer. Requests come again within a day, or not at all.
const mostPrices = 50_000

type request struct {
	sql  string
	days day.Range
	ask  privacy.Ask
}

func (r request) plan(dataset *schema.Dataset) (*query.Plan, error) {
	statement, err := query.Parse(r.sql)
	if err != nil {
		return nil, err
	}
	return query.Prepare(statement, dataset, r.days, r.ask)
}

// price is what a request would be charged. Its Claim has no analyst, and no cost if the planner refuses it.
type price struct {
	budget.Claim
	timeCost privacy.Rho
	request  request
}

// A pricer prices the jobs of one trace. Under a patient's cap it plans their SQL on the
// synthetic visits, as a node would. Otherwise it takes each job's cost as it stands.
type pricer struct {
	limit   privacy.Cap
	dataset *schema.Dataset // nil if jobs are not planned
	known   map[request]price
}

func newPricer(header workload.Header) (*pricer, error) {
	limit, err := header.Cap.Resolve()
	if err != nil || header.DaysPerYear == 0 {
		return &pricer{limit: limit}, err
	}
	table, err := schema.Parse(synth.SchemaFile(header.DaysPerYear))
	if err != nil {
		return nil, err
	}
	table.Cap, table.Unit.PatientShare = limit, header.PatientShare
	return &pricer{limit, schema.Of(table), map[request]price{}}, table.Validate()
}

func (p *pricer) dayCap() privacy.Rho {
	if p.dataset == nil {
		return p.limit.Rho
	}
	return p.dataset.DayCap()
}

func (p *pricer) price(job workload.Job) (price, error) {
	asked := request{job.SQL, day.Range{First: day.Day(job.First), Last: day.Day(job.Last)}, privacy.Ask{Rho: job.Rho, Epsilon: job.Epsilon, Error: job.Error}}
	if p.dataset == nil {
		cost, _, err := privacy.Calibrate(p.limit, asked.ask, nil, privacy.TimePrice{})
		return price{Claim: budget.Claim{Days: asked.days, Cost: cost}}, err
	}
	if found, known := p.known[asked]; known {
		return found, nil
	}
	plan, err := asked.plan(p.dataset)
	if _, refused := errors.AsType[*query.Error](err); refused {
		return price{Claim: budget.Claim{Days: asked.days}}, nil
	}
	if err != nil {
		return price{}, err
	}
	if len(p.known) == mostPrices {
		clear(p.known)
	}
	p.known[asked] = price{budget.Claim{Days: plan.Days, Cost: plan.Cost, Sliced: plan.Sliced(), Wide: budget.Wide(plan.Wide)}, plan.TimeCost, asked}
	return p.known[asked], nil
}
