package pipeline

import (
	"hash/maphash"
	"sync/atomic"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

const (
	// keptPlans of up to mostKeptPlanBytes each are at most 32 MiB, and usually a tenth of that.
	keptPlans, mostKeptPlanBytes = 1024, 32 << 10
)

// planKey is all that a plan follows from, beside a schema.
type planKey struct {
	sql    string
	days   day.Range
	ask    privacy.Ask
	limits query.Limits
	// upgraded is set once no node of release 0.3.0 is left.
	upgraded bool
	// datasets counts them, since a new one can take over a table's name.
	datasets int
}

type keptPlan struct {
	planKey
	schema *schema.Dataset
	plan   *query.Plan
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

// find returns nil if no plan is kept for a key. The plan's schema may be out of date.
func (p *plans) find(key planKey) *keptPlan {
	if kept := p.slot(key).Load(); kept != nil && kept.planKey == key {
		return kept
	}
	return nil
}

func (p *plans) keep(key planKey, schema *schema.Dataset, plan *query.Plan) {
	if plan.Work.PlanBytes <= mostKeptPlanBytes {
		p.slot(key).Store(&keptPlan{key, schema, plan})
	}
}
