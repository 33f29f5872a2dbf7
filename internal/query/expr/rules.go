package expr

import "ration/internal/query/memo"

// A sampler is a numbered set of rules that turn a query, its rows and a seed into an answer's bytes.
// Each is named for the release that brought it.
const (
	Sampler010 = 1
	Sampler030 = 2
	Sampler040 = 3
	Sampler050 = 4
	Sampler060 = 5
	Sampler070 = 6

	// NewestSampler is that of new jobs, once every node knows it.
	NewestSampler = Sampler070
)

// Rules says which sampler a query is planned under, and collects the samplers that changed its answer.
// Code that mends an answer takes two steps. It calls ChangedIn for each query that the mend affects,
// which keeps new jobs from reusing the older answers. It then does the new thing only if Has says so,
// because a job that was charged under an older sampler must keep its bytes.
type Rules struct {
	Sampler uint32
	// Audience shares what is worked out for the query. It changes no plan.
	Audience memo.Audience
	changed  [NewestSampler + 1]bool
}

// Has reports whether the query gets the mends of a sampler.
func (r *Rules) Has(sampler uint32) bool { return r.Sampler >= sampler }

// ChangedIn records that the samplers before this one answer the query wrongly.
func (r *Rules) ChangedIn(sampler uint32) { r.changed[sampler] = true }

// Mends takes both steps: it is ChangedIn, and then Has.
func (r *Rules) Mends(sampler uint32) bool {
	r.ChangedIn(sampler)
	return r.Has(sampler)
}

// Inherit takes the changes that were recorded for a part of the query. Queries of several parts are no older than Sampler040.
func (r *Rules) Inherit(part *Rules) {
	for sampler := Sampler050; sampler <= NewestSampler; sampler++ {
		r.changed[sampler] = r.changed[sampler] || part.changed[sampler]
	}
}

// Oldest returns the oldest sampler whose answer to the query is as right as that of r.Sampler.
func (r *Rules) Oldest() uint32 {
	sampler := min(r.Sampler, NewestSampler)
	for sampler > Sampler010 && !r.changed[sampler] {
		sampler--
	}
	return sampler
}

// Outdated reports whether a later sampler than r.Sampler mends the query's answer.
func (r *Rules) Outdated() bool {
	newest := Rules{Sampler: NewestSampler, changed: r.changed}
	return newest.Oldest() > r.Sampler
}
