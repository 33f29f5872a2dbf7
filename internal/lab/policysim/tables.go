package policysim

import (
	"cmp"
	"slices"

	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
	"ration/internal/tables"
)

// request is a job as the planner needs it.
type request struct {
	sql  string
	days day.Range
	ask  privacy.Ask
}

// planner plans each request once for as long as it is likely to come again.
type planner struct {
	schema *schema.Schema
	plans  map[request]*query.Plan
}

func (p *planner) plan(r request) (*query.Plan, error) {
	const mostPlans = 50_000
	if plan := p.plans[r]; plan != nil {
		return plan, nil
	}
	statement, err := query.Parse(r.sql)
	if err != nil {
		return nil, err
	}
	if p.plans == nil || len(p.plans) == mostPlans {
		p.plans = map[request]*query.Plan{}
	}
	p.plans[r], err = query.Prepare(statement, p.schema, r.days, r.ask)
	return p.plans[r], err
}

// price takes a rho or an epsilon as it stands if there is no schema.
func (p *planner) price(limit privacy.Cap, r request) (privacy.Rho, error) {
	if p.schema == nil {
		cost, _, err := privacy.Calibrate(limit, privacy.Ask{Rho: r.ask.Rho, Epsilon: r.ask.Epsilon}, nil, 0)
		return cost, err
	}
	plan, err := p.plan(r)
	if err != nil {
		return 0, err
	}
	return plan.Cost, nil
}

// shared is a replay's shared tables. They are chosen and bought once a day, as a day is loaded.
type shared struct {
	planner
	tables map[string]*query.Table
	held   map[day.Day][]tables.Purchase
	// increments has, for each of held, how many times late rows were added to it.
	increments map[day.Day][]int
	// recent has each analyst's newest jobs, and answers what tables do for each request today.
	recent  [][]*Job
	answers map[request]bool
}

func newShared(w *Workload) *shared {
	return &shared{
		planner: planner{schema: w.schema}, tables: map[string]*query.Table{}, held: map[day.Day][]tables.Purchase{},
		increments: map[day.Day][]int{}, recent: make([][]*Job, len(w.Analysts)), answers: map[request]bool{},
	}
}

// answer counts a job as demand, and reports whether tables answer it.
func (s *shared) answer(job *Job) bool {
	own := append(s.recent[job.Analyst], job)
	s.recent[job.Analyst] = own[max(0, len(own)-tables.JobsPerAnalyst):]
	answered, known := s.answers[*job.request]
	if known || len(s.held) == 0 {
		return answered
	}
	plan, _ := s.plan(*job.request) // Load has planned it
	if question := plan.Question(); question != nil {
		blend := tables.Blend(question, plan.Days, func(d day.Day) []tables.Purchase { return s.held[d] })
		answered = blend != nil && blend.Suffices()
	}
	s.answers[*job.request] = answered
	return answered
}

func (r *replay) buyTables() {
	s, settings := r.shared, r.book.Settings()
	demand := tables.Demand{Schema: s.schema, Settings: settings, Settling: tables.Settling(r.LateDays)}
	for _, job := range slices.Concat(s.recent...) {
		if newest := r.Header.Newest(job.At); r.newest-newest <= tables.DemandDays {
			plan, _ := s.plan(*job.request) // Load has planned it
			demand.Asks = append(demand.Asks, tables.Ask{Analyst: job.Analyst, Plan: plan, Newest: day.Day(newest)})
		}
	}
	settings.Tables = cmp.Or(settings.Tables, &budget.Tables{})
	settings.Tables.Chosen = tables.Choose(demand)
	clear(s.answers)
	for age := range r.newest + 1 {
		of := day.Day(r.newest - age)
		if age > 0 && age <= r.LateDays {
			r.addLateRows(of)
		}
		for _, lack := range tables.Lacks(settings, r.book.Blocks(day.Range{First: of, Last: of})[0], age, demand.Settling, s.held[of]) {
			if s.tables[lack.Table] == nil {
				s.tables[lack.Table], _ = query.ParseTable(lack.Table, s.schema) // Choose has named it
			}
			plan, err := s.tables[lack.Table].Prepare(of, lack.Cost)
			if err == nil && r.chargeTable(of, lack.Cost) {
				s.held[of] = append(s.held[of], tables.Purchase{Table: s.tables[lack.Table], Cost: lack.Cost, Variance: plan.Noises[0].Variance()})
				s.increments[of] = append(s.increments[of], 0)
			}
		}
	}
}

// addLateRows gives each of a day's purchases an increment, or ends it.
func (r *replay) addLateRows(of day.Day) {
	s := r.shared
	held, increments := s.held[of], s.increments[of]
	s.held[of], s.increments[of] = nil, nil
	for i, purchase := range held {
		plan, _ := purchase.Table.Prepare(of, purchase.Cost) // as when it was bought
		if count := increments[i] + 1; count <= tables.MaxIncrements && r.chargeTable(of, plan.IncrementCost()) {
			purchase.Variance += plan.Noises[0].Variance()
			s.held[of], s.increments[of] = append(s.held[of], purchase), append(s.increments[of], count)
		}
	}
}

func (r *replay) chargeTable(of day.Day, cost privacy.Rho) bool {
	if r.book.Grant(budget.Claim{Analyst: budget.SharedTables, Days: day.Range{First: of, Last: of}, Cost: cost}) != nil {
		return false
	}
	r.Tables[of] += cost
	return true
}
