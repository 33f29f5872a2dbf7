package expr

// A sampler is a numbered set of rules that turn a query, its rows and a seed into an answer's bytes.
// Each is named for the release that brought it.
const (
	Sampler010 = 1
	Sampler030 = 2
	Sampler040 = 3
)

// Rules says which sampler a query is planned under, and collects the samplers that changed its answer.
// Code that mends an answer takes two steps. It calls ChangedIn for each query that the mend affects,
// which keeps new jobs from reusing the older answers. It then does the new thing only if Has says so,
// because a job that was charged under an older sampler must keep its bytes.
type Rules struct {
	Sampler uint32
	changed [Sampler040 + 1]bool
}

// Has reports whether the query gets the mends of a sampler.
func (r *Rules) Has(sampler uint32) bool { return r.Sampler >= sampler }

// ChangedIn records that the samplers before this one answer the query wrongly.
func (r *Rules) ChangedIn(sampler uint32) { r.changed[sampler] = true }

// Oldest returns the oldest sampler whose answer to the query is as right as that of r.Sampler.
func (r *Rules) Oldest() uint32 {
	sampler := min(r.Sampler, Sampler040)
	for sampler > Sampler010 && !r.changed[sampler] {
		sampler--
	}
	return sampler
}

// Outdated reports whether a later sampler than r.Sampler mends the query's answer.
func (r *Rules) Outdated() bool {
	newest := Rules{Sampler040, r.changed}
	return newest.Oldest() > r.Sampler
}
