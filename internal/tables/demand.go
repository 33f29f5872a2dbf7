package tables

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

// journal/shared-tables.md says what each of these is worth.
const (
	// Demand is each analyst's newest JobsPerAnalyst jobs of the last DemandDays.
	DemandDays     = 7
	JobsPerAnalyst = 16
	// A job counts only if leastAskers have asked with its columns and bands. A table that is
	// cut to fit one-off questions answers those, and no later one.
	leastAskers = 3
	// mostCandidates bounds the time of a choice.
	mostCandidates = 256
	// A table with over mostFiner times the cells that a job needs adds too much noise to count for it.
	mostFiner = 16
	// A table is bought for as many days back as this part of the jobs that it answers reach.
	reachCovered = 0.95
)

// Ask is a recent job that allowed reuse, whatever became of it.
type Ask struct {
	Analyst budget.Analyst
	Plan    *query.Plan
	// Newest was the dataset's newest day when it came.
	Newest day.Day
}

// Demand is all that a choice goes by.
type Demand struct {
	Schema   *schema.Schema
	Settings *budget.Settings
	Asks     []Ask
	Settling Settling
}

type ask struct {
	*query.Question
	own     *query.Table // that answers it best
	analyst budget.Analyst
	reach   int     // days from its first to the newest
	width   float64 // see Question.Width
	// paid is what jobs like it would take of each block over its life, without tables.
	paid float64
	// progress is the precision that the tables so far give it, over what it needs.
	progress query.Precision
	slope    float64 // see spread
}

func (a *ask) answered() bool { return a.progress.Combined() >= 1 }

// candidate is a table that may be bought. Its amounts are in rho for each day.
type candidate struct {
	table *query.Table
	// gains has the asks that it bears on.
	gains    []gain
	timeCost float64
	// spent, and what the last choice spent, include what the steward has declared.
	declared, last, spent float64
}

// gain is the progress that a rho of a table's noise gives an ask.
type gain struct {
	*ask
	perRho query.Precision
}

// asks returns the jobs that tables could answer, if enough analysts ask alike, and
// the tables that those call for, the one with most askers first.
func (d Demand) asks() (asks []*ask, wanted []*query.Table) {
	tables, askers, asked := map[string]*query.Table{}, map[string]map[budget.Analyst]bool{}, map[[32]byte]bool{}
	for _, job := range d.Asks {
		question := job.Plan.Question()
		if question == nil {
			continue
		}
		own := question.Table()
		if own == nil {
			continue
		}
		if tables[own.Name] == nil {
			tables[own.Name], askers[own.Name] = own, map[budget.Analyst]bool{}
		}
		a := &ask{Question: question, own: tables[own.Name], analyst: job.Analyst, reach: int(job.Newest-job.Plan.Days.First) + 1}
		a.width = question.Width(func(of day.Day) float64 { return d.Settling.variance(int(job.Newest - of)) })
		if !asked[job.Plan.Fingerprint] { // or else reuse answers it
			a.paid = job.Plan.Cost.Float64() * float64(job.Plan.Days.Len()) / DemandDays
		}
		askers[own.Name][job.Analyst], asked[job.Plan.Fingerprint], asks = true, true, append(asks, a)
	}
	maps.DeleteFunc(tables, func(name string, _ *query.Table) bool { return len(askers[name]) < leastAskers })
	wanted = slices.SortedFunc(maps.Values(tables), func(a, b *query.Table) int {
		return cmp.Or(len(askers[b.Name])-len(askers[a.Name]), cmp.Compare(a.Name, b.Name))
	})
	return slices.DeleteFunc(asks, func(a *ask) bool { return tables[a.own.Name] == nil }), wanted
}

// withJoins puts after each table the one that joins its bands with those of all before it.
func withJoins(tables []*query.Table) (all []*query.Table) {
	var joined []*query.Table
	for _, table := range tables {
		all = append(all, table)
		at := slices.IndexFunc(joined, func(other *query.Table) bool { return other.Join(table) != nil })
		if at < 0 {
			joined = append(joined, table)
			continue
		}
		joined[at] = joined[at].Join(table)
		all = append(all, joined[at])
	}
	return all
}

// choice has the candidates that demand may spend on, with the steward's orders already spent.
type choice struct {
	asks       []*ask
	candidates []*candidate
	budget     float64 // what declared tables leave
}

func newChoice(d Demand) *choice {
	asks, wanted := d.asks()
	c := &choice{asks: asks, budget: d.Settings.ChosenLimit(d.Schema.DayCap()).Float64()}
	made := map[string]*candidate{}
	wanted, last := withJoins(wanted), map[string]float64{}
	for _, order := range d.Settings.GetTables().GetChosen() {
		if table, err := query.ParseTable(order.Table, d.Schema); err == nil {
			wanted, last[table.Name] = slices.Insert(wanted, min(len(wanted), mostCandidates-budget.MaxTableOrders), table), privacy.Rho(order.Cost).Float64()
		}
	}
	for _, table := range wanted {
		if made[table.Name] == nil && len(made) < mostCandidates && !slices.ContainsFunc(d.Settings.GetTables().GetForbidden(), table.Has) {
			made[table.Name] = newCandidate(table, asks, d.Schema.DayCap())
			made[table.Name].last = last[table.Name]
			c.candidates = append(c.candidates, made[table.Name])
		}
	}
	for _, order := range d.Settings.GetTables().GetDeclared() {
		cost := privacy.Rho(order.Cost).Float64()
		c.budget = max(0, c.budget-cost)
		table, err := query.ParseTable(order.Table, d.Schema)
		if err != nil {
			continue // an update of the schema has made it too large
		}
		declared := made[table.Name]
		if declared == nil {
			declared = newCandidate(table, asks, d.Schema.DayCap())
		}
		declared.declared, declared.last = cost, max(cost, declared.last)
		declared.spend(cost)
	}
	return c
}

func newCandidate(table *query.Table, asks []*ask, limit privacy.Rho) *candidate {
	made := &candidate{table: table}
	plan, err := table.Prepare(0, limit)
	if err != nil {
		return made // its time alone would take the whole cap, so it gains nothing
	}
	made.timeCost = plan.LeastTimeCost.Float64()
	varianceAtOne := plan.Noises[0].Variance() * (plan.Cost - plan.TimeCost).Float64()
	for _, a := range asks {
		if table.Cells > mostFiner*a.own.Cells {
			continue
		}
		if fit := a.Fit(table); fit != nil {
			made.gains = append(made.gains, gain{a, a.Progress(fit, varianceAtOne*a.width)})
		}
	}
	return made
}

// forNoise returns the part of an amount that buys noise. The rest pays for time.
func (c *candidate) forNoise(amount float64) float64 {
	return max(0, amount-max(c.timeCost, privacy.TimeShare*amount))
}

// spend sets what each day spends on the table.
func (c *candidate) spend(amount float64) {
	more := c.forNoise(amount) - c.forNoise(c.spent)
	for i := 0; more != 0 && i < len(c.gains); i++ {
		g := &c.gains[i]
		g.progress = g.progress.Plus(more, g.perRho)
	}
	c.spent = amount
}

// reach returns for how many days back the table is worth buying.
func (c *candidate) reach() uint32 {
	reaches := []int{1}
	for _, g := range c.gains {
		if g.answered() {
			reaches = append(reaches, g.reach)
		}
	}
	slices.Sort(reaches)
	return uint32(reaches[int(reachCovered*float64(len(reaches)))])
}
