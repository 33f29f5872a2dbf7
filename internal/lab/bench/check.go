package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/cohort"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

const (
	mostProblems = 10
	// Coverage is judged only on enough cells that 95% cannot look like 93% by
	// chance, even when a query's cells share their noise in pairs.
	leastCoverage, leastCells = 0.93, 20_000
)

// Checks says what was verified after the timed run.
type Checks struct {
	Answers int `json:"answers"` // distinct jobs whose shape and charge were checked
	Retries int `json:"retries"` // repeated lines that got the same bytes
	Blocks  int `json:"blocks"`  // whose spend rose by the answers' charges
	// Cells were compared with exact values, and Covered of them had those in
	// their 95% intervals.
	Cells    int      `json:"cells"`
	Covered  int      `json:"covered"`
	Wrong    int      `json:"wrong"`
	Problems []string `json:"problems,omitempty"` // the first few
}

func (c *Checks) fail(format string, args ...any) {
	if c.Wrong++; len(c.Problems) < mostProblems {
		c.Problems = append(c.Problems, fmt.Sprintf(format, args...))
	}
}

// Err is nil unless a check failed.
func (c *Checks) Err() error {
	if c.Wrong == 0 {
		return nil
	}
	return fmt.Errorf("%d checks failed", c.Wrong)
}

func (c *Checks) add(match comparison, job string) {
	if c.Cells, c.Covered = c.Cells+match.cells, c.Covered+match.covered; match.problem != "" {
		c.fail("%s: %s", job, match.problem)
	}
}

func (c *Checks) judgeCoverage() {
	if c.Cells >= leastCells && float64(c.Covered) < leastCoverage*float64(c.Cells) {
		c.fail("only %d of %d intervals hold the exact value", c.Covered, c.Cells)
	}
}

// answer is the part of a reply that is checked.
type answer struct {
	ID        string
	Columns   []string
	Rows      [][]any
	Intervals [][]*[2]*float64
	Charged   privacy.Rho
	Reused    bool
	Receipt   struct {
		Release struct {
			CatalogVersion uint64 `json:"catalog_version"`
		}
	}
}

// checker checks answers on all cores, and adds up what they cost.
type checker struct {
	*replay
	truth *truth // nil if the rows are not known
	// hasSlices is false if the dataset's reuse has every job charged to the base.
	hasSlices bool
	// The versions of the last load that began new counters for slices, before the run and after it.
	foldBefore, foldAfter uint64

	mutex sync.Mutex
	Checks
	// The claims of the jobs that paid, and of those whose outcome is unknown.
	charged, unsure []budget.Claim
}

func (r *replay) check(ctx context.Context, before client.Budget, foldBefore uint64) (Checks, error) {
	after, err := r.cluster.Budget(ctx, r.Dataset, r.days)
	if err != nil {
		return Checks{}, err
	}
	folds, err := r.readFolds(ctx)
	if err != nil {
		return Checks{}, err
	}
	policy, err := r.cluster.Policy(ctx, r.Dataset)
	if err != nil && !isForbidden(err) {
		return Checks{}, err
	}
	c := &checker{replay: r, hasSlices: err != nil || policy.Reuse == "anyone"} // which is the default
	c.foldBefore, c.foldAfter = foldBefore, folds.Newest()
	for _, table := range r.dataset.Schema.Tables { // JSON leaves the mark out
		table.ReservesShapes = r.dataset.HasShapes
	}
	if r.Rows > 0 {
		if c.truth, err = newTruth(ctx, r.cluster, r.dataset, r.Rows, r.Seed); err != nil {
			return Checks{}, err
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, o := range c.distinctJobs() {
		group.Go(func() error { return c.checkJob(o) })
	}
	if err := group.Wait(); err != nil {
		return Checks{}, err
	}
	c.judgeCoverage()
	c.checkSpend(folds, before, after)
	return c.Checks, nil
}

// distinctJobs compares retries, and returns each job's most definite outcome.
func (c *checker) distinctJobs() map[[2]string]*outcome {
	jobs := map[[2]string]*outcome{}
	for i := range c.outcomes {
		o := &c.outcomes[i]
		key := [2]string{o.Analyst, o.ID}
		switch earlier := jobs[key]; {
		case earlier == nil || !earlier.answered():
			jobs[key] = o
		case !o.answered():
		case bytes.Equal(earlier.reply.Body, o.reply.Body):
			c.Retries++
		default:
			c.fail("job %s got two different answers", o.id)
		}
	}
	return jobs
}

// lanesOf stands in for a dataset's lanes, if it has any. No price depends on the gates, so it compiles nothing.
func lanesOf(dataset client.Dataset) query.Lanes {
	if dataset.Engine != apitypes.EngineLanes {
		return nil
	}
	return func([]*schema.Schema, *cohort.Program, func() error) (int64, error) { return 1, nil }
}

func (c *checker) checkJob(o *outcome) error {
	if status := o.reply.Status; status >= http.StatusBadRequest && status < http.StatusInternalServerError && status != http.StatusTooManyRequests {
		return nil // nothing was charged
	}
	statement, err := query.Parse(o.SQL)
	if err != nil {
		return err
	}
	plan, err := query.Prepare(statement.On(lanesOf(c.dataset)), c.dataset.Schema, o.request.Days(), privacy.Ask{Rho: o.Rho, Epsilon: o.Epsilon, Error: o.Error})
	if err != nil {
		return err
	}
	var got answer
	var match comparison
	if o.answered() {
		if err := json.Unmarshal(o.reply.Body, &got); err != nil {
			return fmt.Errorf("job %s: %w", o.id, err)
		}
		if match, err = c.truth.compare(statement, o.request.Days(), got); err != nil {
			return err
		}
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	claims, cost := &c.unsure, plan.Cost
	if o.answered() {
		if got.Reused {
			cost = 0
		}
		claims, c.Answers = &c.charged, c.Answers+1
		if got.ID != o.id || got.Charged != cost || got.Reused && !c.Reuse || len(got.Columns) == 0 || len(got.Rows) != len(got.Intervals) {
			c.fail("job %s should cost %s, and its reply is %.300s", o.id, cost, o.reply.Body)
		}
		c.add(match, fmt.Sprintf("job %s (%s, %s)", o.id, o.SQL, o.request.Days()))
	}
	claim := budget.Claim{Days: plan.Days, Cost: cost, Sliced: plan.Sliced(), Wide: budget.Wide(plan.Wide)}
	if claim.Sliced.Version = got.Receipt.Release.CatalogVersion; !o.answered() {
		claim.Sliced.Version = c.foldAfter
	}
	if !c.hasSlices || !o.answered() && c.foldBefore != c.foldAfter { // nothing says between which loads that one may have been charged
		claim = claim.Whole()
	}
	if cost > 0 {
		*claims = append(*claims, claim)
	}
	return nil
}
