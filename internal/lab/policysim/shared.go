package policysim

import (
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/schema"
	"ration/internal/sharedtable"
)

// sharedTables are those of one replay. They are chosen and bought once a day, as a day is loaded.
type sharedTables struct {
	dataset *schema.Dataset
	byName  map[string]*free.SharedTable
	held    [][]free.Purchase       // by day
	recent  [][]sharedtable.Request // by analyst
	today   map[request]tried
}

// tried is a request with what shared tables do for it.
type tried struct {
	plan   *query.Plan
	isFree bool
}

// newSharedTables returns nil if a replay has none.
func newSharedTables(w *Workload, settings *budget.Settings) *sharedTables {
	if w.dataset == nil || !settings.FollowsDemand() {
		return nil
	}
	return &sharedTables{
		dataset: w.dataset, byName: map[string]*free.SharedTable{}, recent: make([][]sharedtable.Request, len(w.Analysts)), today: map[request]tried{},
	}
}

func (s *sharedTables) try(asked request) tried {
	found, known := s.today[asked]
	if known {
		return found
	}
	found.plan, _ = asked.plan(s.dataset) // Load has planned it
	if question, days := free.QuestionOf(found.plan, s.dataset), found.plan.Days; question != nil && int(days.Last) < len(s.held) {
		blend := question.Blend(s.held[days.First : days.Last+1])
		found.isFree = blend != nil && blend.Suffices()
	}
	s.today[asked] = found
	return found
}

// answer counts a job as demand, and reports whether shared tables answer it.
func (s *sharedTables) answer(job *Job, newest int) bool {
	found := s.try(job.request)
	own := append(s.recent[job.Analyst], sharedtable.Request{Analyst: job.Analyst, Plan: found.plan, Newest: day.Day(newest)})
	s.recent[job.Analyst] = own[max(0, len(own)-sharedtable.JobsPerAnalyst):]
	return found.isFree
}

func (r *replay) buySharedTables() {
	s, settings := r.shared, r.book.Settings()
	settings.Sharing.Chosen, settings.Sharing.Warrants = sharedtable.Choose(s.dataset, settings, slices.DeleteFunc(slices.Concat(s.recent...), func(job sharedtable.Request) bool {
		return r.newest-int(job.Newest) > sharedtable.DemandDays
	}))
	clear(s.today)
	s.held = append(s.held, make([][]free.Purchase, r.newest+1-len(s.held))...)
	settling := max(r.replacedDays, r.lateDays)
	clear(s.held[max(0, r.newest-settling):])
	orders := settings.Orders()
	for _, block := range r.book.Blocks(r.book.Span()) {
		of := sharedtable.Day{Block: block, Age: r.newest - int(block.Day), Settling: settling, Purchases: s.held[block.Day]}
		for _, lack := range of.Lacks(settings, orders) {
			if s.byName[lack.Name] == nil {
				s.byName[lack.Name], _ = free.ParseSharedTable(lack.Name, s.dataset) // Choose has named it
			}
			plan, err := s.byName[lack.Name].Prepare(block.Day, lack.Cost)
			if err == nil && r.book.Grant(budget.Claim{Analyst: budget.Buyer, Days: plan.Days, Cost: plan.Cost}) == nil {
				s.held[block.Day] = append(s.held[block.Day], free.Purchase{Shared: s.byName[lack.Name], Cost: plan.Cost, Variance: plan.Noises[0].Variance()})
				r.SharedSpend[block.Day] += plan.Cost
			}
		}
	}
}
