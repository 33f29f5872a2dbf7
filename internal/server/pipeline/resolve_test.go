package pipeline

import (
	"errors"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/schema"
)

func TestTheRangeComesFromWhere(t *testing.T) {
	const open = apitypes.FromWhere
	f := newFixture(t, 1, immediate())
	for _, c := range []struct {
		rest       string
		sent, want day.Range
		code       string
	}{
		{"visits WHERE day BETWEEN '1970-01-03' AND '1970-01-05'", day.Range{First: open, Last: open}, day.Range{First: 2, Last: 4}, ""},
		{"visits WHERE day > '1970-01-03'", day.Range{First: open, Last: 8}, day.Range{First: 3, Last: 8}, ""},
		{"visits WHERE day = '1970-01-03'", day.Range{First: 0, Last: open}, day.Range{First: 0, Last: 2}, ""},
		{"visits WHERE day > '1970-01-03'", day.Range{First: open, Last: open}, day.Range{First: 3, Last: 99}, ""},
		{"visits WHERE day < '1970-01-03'", day.Range{First: open, Last: open}, day.Range{First: 0, Last: 1}, ""},
		{"visits", day.Range{First: open, Last: open}, day.Range{}, CodeNoRange},
		{"visits WHERE day > '1970-01-03'", day.Range{First: open, Last: 1}, day.Range{}, "bad_range"},
		{"nowhere", day.Range{First: open, Last: open}, day.Range{}, catalog.CodeUnknownDataset},
	} {
		request := count()
		request.SQL, request.From, request.To = "SELECT COUNT(*) FROM "+c.rest, c.sent.First, c.sent.Last
		for range 2 { // the second has a kept plan
			r, err := f.nodes[0].planner.resolve(t.Context(), f.catalog.View(), f.user, request)
			if codeOf(err) != c.code || err == nil && r.asked.Days() != c.want {
				t.Errorf("%s: got %v with %v, want %v with %q", c.rest, r.asked.Days(), err, c.want, c.code)
			}
		}
	}
}

func TestAHomeTurnsAwayAJobWhoseNodeMissedAChangeOfTheSchemas(t *testing.T) {
	f := newFixture(t, 2, immediate())
	node := f.nodes[0]
	stale, err := node.planner.prepare(t.Context(), f.user, count())
	f.must(err)
	table, err := schema.Parse([]byte(strings.Replace(visits, "name: visits", "name: labs", 1)))
	f.must(err)
	_, err = f.catalog.CreateOnBlocks(t.Context(), "admin", schema.Of(table), immediate())
	f.must(err)
	f.must(node.Ledger.AwaitMeanings(t.Context(), f.catalog.View().Meanings()))
	if _, err := node.Ledger.Submit(t.Context(), f.user, stale.request(f.user, "job")); !errors.Is(err, client.ErrBehind) {
		t.Fatalf("got %v", err)
	}
	f.answered(0, "job", count())
	f.wantSpent("0.5")
}

func TestAWaitingJobTakesAFreeAnswerOnlyToItsOwnQuestion(t *testing.T) {
	f, request := newFixture(t, 1, budget.DefaultSettings()), count()
	request.Rho = "500"
	if outcome, err := f.submit(0, "waits", request); outcome.State != apitypes.Waiting {
		t.Fatalf("the job is %+v, with %v", outcome.Job, err)
	}
	for _, want := range []client.State{client.Waiting, client.Reused} {
		p, err := f.nodes[0].planner.prepare(t.Context(), f.user, request)
		f.must(err)
		retry := p.request(f.user, "waits")
		retry.Plan = append(retry.Plan, 9) // under a later revision
		retry.Derived = &client.Derived{Answer: []byte("{}"), SettingsVersion: p.dataset.SettingsVersion}
		if want == client.Waiting {
			retry.Fingerprint = []byte("another question")
		}
		if stored, err := f.nodes[0].Ledger.Submit(t.Context(), f.user, retry); err != nil || stored.State != want {
			t.Errorf("the job is %+v, with %v, and should be in state %d", stored, err, want)
		}
	}
}
