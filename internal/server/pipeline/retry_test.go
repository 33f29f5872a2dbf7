package pipeline

import (
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/schema"
)

// The request claims its ID for shard 1, and is never logged there. After an update its home is shard 0, which has that claim.
func TestACancelledIDStaysCancelledThoughAnUpdateMovesItsRequest(t *testing.T) {
	f := newFixture(t, 2, immediate())
	request := count()
	request.To = day.RunDays - 1
	p, err := f.nodes[0].planner.prepare(t.Context(), f.user, request)
	f.must(err)
	earlier := p.request(f.user, "job")
	earlier.Claim.Days.Last, earlier.Derived = day.RunDays, &client.Derived{}
	if _, err := f.nodes[0].Ledger.Submit(t.Context(), f.user, earlier); err != client.ErrBehind {
		t.Fatalf("got %v", err)
	}
	_, err = f.nodes[0].Cancel(t.Context(), f.user, "job")
	f.must(err)
	table, err := schema.Parse([]byte(strings.Replace(visits, "visits", "other", 1)))
	f.must(err)
	_, err = f.catalog.CreateOnBlocks(t.Context(), "admin", schema.Of(table), immediate()) // like an update, it changes what texts mean
	f.must(err)
	if outcome, err := f.submit(1, "job", request); outcome.State != apitypes.Cancelled {
		t.Errorf("the retry is %+v, with %v", outcome.Job, err)
	}
}

// The first try claims its ID, and its home never logs it. New days then move the end of its range, and perhaps its home.
func TestAnOpenRangeIsRetriedAfterALoad(t *testing.T) {
	for _, newDays := range []day.Day{1, day.RunDays, 2 * day.RunDays} {
		for _, isUpgraded := range []bool{true, false} {
			f, request := newFixture(t, 3, immediate()), count()
			request.To = apitypes.FromWhere
			p, err := f.nodes[0].planner.prepare(t.Context(), f.user, request)
			f.must(err)
			first := p.request(f.user, "job")
			if first.Derived = new(client.Derived); isUpgraded {
				first.Sent = p.asSent(request)
			}
			if _, err := f.nodes[0].Ledger.Submit(t.Context(), f.user, first); err != client.ErrBehind {
				t.Fatalf("got %v", err)
			}
			last := loaded.Last
			if isUpgraded { // release 0.6.0 claimed an ID for the days, so only a retry with those can have it
				last += newDays
				load := catalog.Load{ID: 2, Days: day.Range{First: loaded.Last + 1, Last: last}}
				_, err = f.catalog.CommitLoad(t.Context(), "admin", "visits", load, catalog.LoadBase{})
				f.must(err)
			}
			if outcome := f.answered(1, "job", request); outcome.To == nil || *outcome.To != last {
				t.Errorf("after %d new days, the retry is %+v", newDays, outcome.Job)
			}
			f.answered(2, "job", request)
			f.wantSpent("0.5")
			request.Rho = "0.25"
			if _, err := f.submit(0, "job", request); codeOf(err) != "id_reused" {
				t.Errorf("another request got %v", err)
			}
		}
	}
}
