package pipeline

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/bug"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// moreThanAWindow is enough jobs to lock their analyst out, if each kept its place.
const moreThanAWindow = 100

// breakPlanner makes the planning of any query panic if it names a lookup.
func (f *fixture) breakPlanner() {
	f.catalog.View().Dataset("visits").Schema.Lookups = []*schema.Lookup{nil}
}

func TestAPanicOfThePlannerRefusesItsJobAndNoOther(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	f.breakPlanner()
	request.SQL = "SELECT COUNT(*) FROM visits JOIN sexes USING (sex)"
	for range moreThanAWindow {
		if _, err := f.submit(0, "job", request); codeOf(err) != syntax.Unsupported || !strings.Contains(err.Error(), "a bug in Ration") {
			t.Fatalf("got %v", err)
		}
	}
	f.answered(0, "next", count())
}

func TestAPanicBeforeTheChargeKeepsNoPlace(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.panicsIn.Store("ScanBytes")
	for i := range moreThanAWindow {
		if _, err := f.submit(0, fmt.Sprint("job", i), count()); err == nil || !strings.Contains(err.Error(), "a bug in Ration") {
			t.Fatalf("got %v", err)
		}
	}
	f.panicsIn.Store("")
	f.answered(0, "next", count())
	f.wantSpent("0.5")
}

func TestAPanicOverAWaitingJobEndsNoNode(t *testing.T) {
	settings := budget.DefaultSettings()
	settings.Sharing = &budget.Sharing{HasOrdered: true}
	f, request := newFixture(t, 1, settings), count()
	request.Rho = "500"
	if outcome, err := f.submit(0, "waits", request); outcome.State != apitypes.Waiting {
		t.Fatalf("the job is %+v, with %v", outcome.Job, err)
	}
	f.panicsIn.Store("ScanBytes")
	if err := f.nodes[0].shared.answerWaiting(t.Context(), f.catalog.View().Dataset("visits")); !bug.In(err) {
		t.Errorf("got %v", err)
	}
}

func TestAPanicInAScanAbandonsItsJobAndNoOther(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.panicsIn.Store("Scan")
	f.await("the job's end", func() bool {
		outcome, _ := f.submit(0, "job", count())
		return outcome.State == apitypes.Abandoned
	})
	f.panicsIn.Store("")
	f.answered(0, "next", count())
}

func TestAPanicOfThePlannerIsAnErrorOnEveryOtherPath(t *testing.T) {
	f, request := newFixture(t, 1, budget.DefaultSettings()), count()
	request.Rho = "500"
	_, err := f.submit(0, "waits", request)
	f.must(err)
	node, ctx := f.nodes[0], t.Context()
	stored, err := node.Ledger.Find(ctx, f.user, "waits")
	f.must(err)
	_, err = node.Cancel(ctx, f.user, "waits") // so that nothing else plans it
	f.must(err)
	f.breakPlanner()
	request.SQL = "SELECT COUNT(*) FROM visits JOIN sexes USING (sex)"
	stored.Text = identityOf(request)
	for path, plan := range map[string]func() (any, error){
		"a quote":          func() (any, error) { return node.Quote(ctx, f.user, request) },
		"a dry run":        func() (any, error) { return node.DryRun(ctx, f.user, request) },
		"a door's plan":    func() (any, error) { return node.Plan(ctx, f.user, request) },
		"a job with no ID": func() (any, error) { return node.SubmitUnnamed(ctx, f.user, request) },
		"a waiting job":    func() (any, error) { return replanWaiting(f.catalog.View(), &stored.Request, 0) },
	} {
		if _, err := plan(); !strings.Contains(fmt.Sprint(err), "a bug in Ration") {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

func (f *fixture) awaitAbandoned(id string) {
	f.await("the job's end", func() bool {
		outcome, _ := f.nodes[0].Get(f.t.Context(), f.user, id, 0)
		return outcome.State == apitypes.Abandoned
	})
}

func TestAPanicInACohortsProgramAbandonsItsJobAndNoOther(t *testing.T) {
	f, request := newFixture(t, 2, immediate()), count()
	request.SQL = "SELECT COUNT(*) FROM (SELECT 1 FROM visits GROUP BY patient HAVING COUNT(*) > 1) t"
	p, err := f.nodes[0].planner.prepareWith(t.Context(), f.catalog.View(), f.user, request)
	if !errors.Is(err, errMigrating) { // which the fixture's rows do not need
		t.Fatal(err)
	}
	f.panicsIn.Store("Run")
	charged, err := f.nodes[0].Ledger.Submit(t.Context(), f.user, p.request(f.user, "job"))
	f.must(err)
	f.nodes[0].Ledger.Finisher.Finish(charged.Draw, f.nodes[0].executor.backgroundWork(charged.Draw))
	f.awaitAbandoned("job")
	f.answered(0, "next", count())
	f.wantSpent("1")
}

func TestAPanicInPlanningAChargedJobAbandonsItAndNoOther(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	request.SQL = "SELECT SUM(n) FROM (SELECT sex, COUNT(*) n FROM visits GROUP BY sex) t"
	f.reachable.Store(0)
	_, err := f.submit(0, "job", request)
	f.must(err)
	f.breakPlanner()
	f.reachable.Store(1)
	f.awaitAbandoned("job")
	f.answered(0, "next", count())
	f.wantSpent("1")
}

func TestAPanicInAnExcerptChargesNothingAndKeepsNoPlace(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	f.answered(0, "whole", request)
	f.awaitStored("whole")
	request.SQL = "SELECT COUNT(*) FROM visits WHERE sex = 'F'"
	f.panicsIn.Store("Get")
	for range moreThanAWindow {
		if _, err := f.submit(0, "row", request); !strings.Contains(fmt.Sprint(err), "a bug in Ration") {
			t.Fatalf("got %v", err)
		}
	}
	f.panicsIn.Store("")
	f.answered(0, "row", request)
	f.wantSpent("0.5")
}

func TestAPanicInAPurchaseIsPaidForOnce(t *testing.T) {
	settings := immediate()
	settings.Sharing = &budget.Sharing{Percent: 50, HasOrdered: true, Declared: []*budget.Order{{Name: "count by sex", Cost: int64(privacy.One), Days: 1}}}
	f := newFixture(t, 1, settings)
	f.panicsIn.Store("Scan")
	buyer := round{Service: f.nodes[0], dataset: f.catalog.View().Dataset("visits")}
	for range 3 {
		f.must(buyer.buyAll(t.Context()))
	}
	f.panicsIn.Store("")
	f.answered(0, "next", count())
	balances, err := f.nodes[0].Accounts.Budget(t.Context(), f.user, buyer.dataset, day.Range{First: loaded.Last, Last: loaded.Last})
	if f.must(err); balances.Blocks[0].Spent.String() != "1.5" || balances.Blocks[0].Held != 0 {
		t.Errorf("the day is %+v", balances.Blocks[0])
	}
}
