package pipeline

import (
	"strings"
	"testing"

	"ration/internal/apitypes"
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
