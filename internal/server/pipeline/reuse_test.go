package pipeline

import (
	"bytes"
	"fmt"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/client"
)

func TestABetterAnswerWithAnotherKindOfNoiseIsReused(t *testing.T) {
	type cost = apitypes.JobRequest
	const one, two, rate = "COUNT(*)", "COUNT(*), COUNT(*) FILTER (WHERE sex = 'F')", "1.0 * COUNT(*) FILTER (WHERE sex = 'F') / COUNT(*)"
	f := newFixture(t, 1, immediate())
	for i, test := range []struct {
		items       string
		good, rough cost
	}{
		{one, cost{Error: "2"}, cost{Error: "20"}},
		{one, cost{Epsilon: "1"}, cost{Error: "20"}},
		{one, cost{Rho: "0.5"}, cost{Epsilon: "0.1"}},
		{two, cost{Rho: "0.5"}, cost{Error: "20"}},
		{two, cost{Error: "5"}, cost{Epsilon: "0.1"}},
		{rate, cost{Error: "0.02", MinGroupSize: 1000}, cost{Error: "0.03", MinGroupSize: 1000}},
		{rate, cost{Error: "0.02", MinGroupSize: 1000}, cost{Error: "0.02", MinGroupSize: 3000}},
		{"AVG(CASE WHEN sex = 'M' THEN 110 ELSE 0 END), AVG((sex = 'F')::int)", cost{Error: "1", MinGroupSize: 1000}, cost{Error: "1", MinGroupSize: 2000}},
		{rate, cost{Error: "0.02", MinGroupSize: 1000}, cost{Rho: "0.001"}},
	} {
		for j, order := range [][2]cost{{test.good, test.rough}, {test.rough, test.good}} {
			var last Outcome
			for k, request := range order {
				request.SQL, request.From, request.To = "SELECT "+test.items+" FROM visits", day.Day(2*i+j), day.Day(2*i+j)
				last = f.answered(k, fmt.Sprintf("job-%d-%d-%d", i, j, k), request)
			}
			if last.Reused != (j == 0) {
				t.Errorf("%s at %+v: reuse for %+v is %v", test.items, order[0], order[1], last.Reused)
			}
		}
	}
}

func TestAJobThatMayOnlyReuseNeverPays(t *testing.T) {
	for _, shards := range []int{1, 3} {
		f := newFixture(t, shards, immediate())
		free := count()
		free.ReuseOnly = true
		wantRefused := func(id string) {
			t.Helper()
			if got, err := f.submit(1, id, free); err != nil || got.State != apitypes.Refused || got.Reason.Code != "not_free" || got.Offer != nil {
				t.Fatalf("job %s is %+v, with %v", id, got.Job, err)
			}
			if quote, err := f.nodes[1].Quote(t.Context(), f.user, free); err != nil || quote.RunsNow || quote.Reason.Code != "not_free" {
				t.Fatalf("its quote is %+v, with %v", quote, err)
			}
		}
		wantRefused("before any answer")
		f.answered(0, "paid", count())
		f.awaitStored("paid")
		if !f.answered(1, "free", free).Reused || f.answered(1, "paid", free).Reused {
			t.Error("a new job is not reused, or a retry is")
		}
		f.load(2)
		f.await("the load", func() bool {
			quote, err := f.nodes[1].Quote(t.Context(), f.user, count())
			return err == nil && !quote.Reused
		})
		wantRefused("after a load")
		f.answered(1, "free", free)
		f.wantSpent("0.5")
	}
}

func TestALimitOfZeroGetsNoFreeAnswer(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.answered(0, "paid", count())
	dataset, err := f.catalog.Configure(t.Context(), "admin", "visits", func(settings *budget.Settings) error {
		settings.DefaultLimit = new(int64(0))
		return nil
	})
	f.must(err)
	f.must(f.ledger.Client(1).AwaitSettings(t.Context(), dataset))
	if quote, err := f.nodes[1].Quote(t.Context(), f.user, count()); err != nil || quote.Reused || quote.RunsNow {
		t.Errorf("the quote is %+v, with %v", quote, err)
	}
	if got, err := f.submit(1, "again", count()); err != nil || got.State != apitypes.Refused {
		t.Errorf("the job is %+v, with %v", got.Job, err)
	}
	f.answered(1, "paid", count())
}

func TestASingleNumberHasExcerpts(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	for i, item := range []string{"COUNT(*)", "COUNT(*) AS n", "COUNT(*) / 7 AS daily"} {
		request.SQL = "SELECT " + item + " FROM visits"
		f.answered(0, fmt.Sprint("job", i), request)
		f.awaitStored("job0")
	}
	f.wantSpent("0.5")
}

func TestANearlyAccurateAnswerHidesNoBetterWhole(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	const row = "SELECT COUNT(*) FROM visits WHERE sex = 'F'"
	request.SQL, request.Rho = row, "0.1"
	f.answered(0, "row", request)
	f.awaitStored("row")
	request.SQL, request.Rho = "SELECT sex, COUNT(*) FROM visits GROUP BY sex", "0.5"
	f.answered(0, "whole", request)
	f.awaitStored("whole")
	request.SQL, request.Rho = row, "0.101"
	if quote, err := f.nodes[0].Quote(t.Context(), f.user, request); err != nil || !quote.Reused {
		t.Errorf("the quote is %+v, with %v", quote, err)
	}
	if !f.answered(0, "again", request).Reused {
		t.Error("the job paid")
	}
}

// A job that waits gets only the answer that its home finds first.
func TestASingleNumberSeeksTheGroupedAnswerFirst(t *testing.T) {
	f := newFixture(t, 1, immediate())
	requestOf := func(sql string) *client.Request {
		asked := count()
		asked.SQL = sql
		p, err := f.nodes[0].planner.prepare(t.Context(), f.user, asked)
		f.must(err)
		return p.request(f.user, "job")
	}
	row, grouped := requestOf("SELECT COUNT(*) FROM visits WHERE sex = 'F'"), requestOf("SELECT sex, COUNT(*) FROM visits GROUP BY sex")
	if !bytes.Equal(row.Wholes.Fingerprints[0], grouped.Whole.Fingerprints[0]) {
		t.Error("it seeks another first")
	}
}
