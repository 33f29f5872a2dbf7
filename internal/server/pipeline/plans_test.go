package pipeline

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/query"
)

func (f *fixture) planOf(request apitypes.JobRequest) *query.Plan {
	f.t.Helper()
	p, err := f.nodes[0].planner.prepare(f.t.Context(), f.user, request)
	f.must(err)
	return p.Plan
}

func TestAPlanIsSharedOnlyByTheSameRequest(t *testing.T) {
	f := newFixture(t, 1, immediate())
	for name, change := range map[string]func(*apitypes.JobRequest){
		"query": func(r *apitypes.JobRequest) { r.SQL += " LIMIT 1" },
		"days":  func(r *apitypes.JobRequest) { r.From++ },
		"cost":  func(r *apitypes.JobRequest) { r.Rho = "0.25" },
		"kind":  func(r *apitypes.JobRequest) { r.Rho, r.Epsilon = "", r.Rho },
	} {
		other, first := count(), f.planOf(count())
		change(&other)
		if f.planOf(count()) != first || f.planOf(other) == first {
			t.Errorf("a repeat is planned again, or one with another %s is not", name)
		}
	}
}

func TestNoPlanIsKeptIfAnalystsMayNotLearnWhatOthersAsk(t *testing.T) {
	f := newFixture(t, 1, &budget.Settings{Immediate: true, Reuse: budget.Reuse_REUSE_OWN})
	if first := f.planOf(count()); f.planOf(count()) == first {
		t.Error("the plan was kept")
	}
}

func TestAKeptPlanIsNotUsedOnceAnalystsMayNotLearnWhatOthersAsk(t *testing.T) {
	f := newFixture(t, 1, immediate())
	first := f.planOf(count())
	_, err := f.catalog.Configure(t.Context(), "admin", "visits", func(settings *budget.Settings) error {
		settings.Reuse = budget.Reuse_REUSE_OWN
		return nil
	})
	f.must(err)
	if f.planOf(count()) == first {
		t.Error("the plan was used again")
	}
}

func TestJobsThatShareAPlanHaveTheirOwnNoise(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	request.SQL, request.Reuse = "SELECT sex, COUNT(*), COUNT(*) / 3.0 FROM visits WHERE sex LIKE 'F%' GROUP BY 1 ORDER BY 2", new(false)
	f.planOf(request)
	// Two draws agree about one time in three, so all of these would by a chance below 1e-12.
	answers := make([]string, 40)
	var jobs sync.WaitGroup
	for i := range answers {
		jobs.Go(func() { answers[i] = string(f.answered(0, fmt.Sprint("job", i), request).Answer) })
	}
	jobs.Wait()
	if strings.Join(answers, "") == strings.Repeat(answers[0], len(answers)) {
		t.Errorf("every job has the answer %s", answers[0])
	}
}
