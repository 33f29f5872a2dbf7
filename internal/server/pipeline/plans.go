package pipeline

import (
	"hash/maphash"
	"sync/atomic"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

const (
	// keptPlans of up to mostKeptPlanBytes each are at most 32 MiB, and usually a tenth of that.
	keptPlans, mostKeptPlanBytes = 1024, 32 << 10
)

// planKey is all that a plan follows from, but for the days of its dataset's slabs.
type planKey struct {
	sql               string
	days              day.Range // as they were sent
	ask               privacy.Ask
	limits            query.Limits
	daily, hasProject bool
	// release is that of the oldest node.
	release catalog.Release
	// meanings decides the schema, unless that is given.
	meanings uint64
	schema   *schema.Dataset
	// viewsOf and viewsVersion name the views of a user who has had any, unless the definitions are given.
	viewsOf      uint32
	viewsVersion catalog.ScopeVersion
	pins         string
	today        day.Day
	definitions  string
}

func keyOfPlan(view *catalog.View, request apitypes.JobRequest) planKey {
	return planKey{
		sql: request.SQL, days: request.Days(), ask: askOf(request), limits: limitsOf(request), daily: request.Daily, hasProject: request.Project != "",
		release: view.Release, meanings: view.Meanings(),
	}
}

type keptPlan struct {
	key     planKey
	plan    *query.Plan
	days    day.Range // with both ends
	views   []syntax.View
	dataset uint32
	schema  *schema.Dataset
	slabs   day.Range // see daysOfSlabs
}

// plans keeps recent plans, since dashboards repeat their questions. A key has one slot, and
// a newer plan takes it. Plans are immutable and depend on no row, so jobs can share one.
type plans struct {
	slots [keptPlans]atomic.Pointer[keptPlan]
}

var planSeed = maphash.MakeSeed()

func (p *plans) slot(key planKey) *atomic.Pointer[keptPlan] {
	return &p.slots[maphash.Comparable(planSeed, key)%keptPlans]
}

// find returns a kept plan with its dataset in a view. Its request has only the range and the views. It returns nil if no plan is kept for a key.
func (p *plans) find(view *catalog.View, key planKey) *resolved {
	kept := p.slot(key).Load()
	if kept == nil || kept.key != key {
		return nil
	}
	dataset := view.DatasetByID(kept.dataset)
	if dataset == nil || dataset.Schema != kept.schema || daysOfSlabs(dataset) != kept.slabs || !sharesPlans(dataset) {
		return nil
	}
	return &resolved{Plan: kept.plan, asked: apitypes.JobRequest{From: kept.days.First, To: kept.days.Last, Views: kept.views}, dataset: dataset}
}

// as gives a kept plan to a request with its key.
func (r resolved) as(request apitypes.JobRequest) resolved {
	request.From, request.To, request.Views = r.asked.From, r.asked.To, r.asked.Views
	return resolved{Plan: r.Plan, asked: request, dataset: r.dataset}
}

func (p *plans) keep(key planKey, r resolved) {
	if r.Work.PlanBytes <= mostKeptPlanBytes && sharesPlans(r.dataset) {
		p.slot(key).Store(&keptPlan{key, r.Plan, r.asked.Days(), r.asked.Views, r.dataset.ID, r.dataset.Schema, daysOfSlabs(r.dataset)})
	}
}

// sharedIfAllowed lets all users share what is worked out for a statement, such as its sets of concepts, if they share its plan.
func sharedIfAllowed(statement *query.Statement, dataset *catalog.Dataset) *query.Statement {
	if statement != nil && dataset != nil && sharesPlans(dataset) {
		return statement.Shared()
	}
	return statement
}

// A kept plan is quicker, which shows that somebody asked. A steward can forbid that.
func sharesPlans(dataset *catalog.Dataset) bool {
	return dataset.Settings.GetReuse() == budget.Reuse_REUSE_ANYONE
}
