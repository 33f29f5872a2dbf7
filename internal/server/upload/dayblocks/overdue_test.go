package dayblocks_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ration/client/load"
	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/server/upload/dayblocks"
)

func TestALoadThatKeepsLosingGetsATurn(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 24")
	backfill := day.Range{First: first + 1, Last: first + 1}
	// A feed overtakes each of its uploads, unless it is told to wait.
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		defer serve()
		if !strings.HasSuffix(r.URL.Path, "/days/"+backfill.First.String()) {
			return
		}
		time.Sleep(100 * time.Millisecond) // so that it isn't overtaken 100 times before it is overdue
		request := apitypes.LoadRequest{From: &first, To: &first, Append: true, IDRules: schema.OneFormIDRules}
		if ticket, err := c.client.BeginLoad(t.Context(), "visits", request); err == nil && !ticket.Wait {
			feed := oneRowLoad{c, ticket.ID}
			_ = feed.upload(c.stores[0]) // the result shows that it went through
			_ = feed.commit(c.stores[0])
		}
	}))
	_, err := c.loadRange(t.Context(), backfill, false, "a,2020-12-02,1")
	c.check(err)
	c.expect("[[7] [1]]")
}

func TestALoadGetsATurnUnderProtectDay(t *testing.T) {
	c := newCluster(t)
	store := &turnStore{Store: c.stores[0]}
	request := apitypes.LoadRequest{From: &first, To: &first, IDRules: schema.OneFormIDRules, Overdue: true}
	if _, err := c.service(store, admissiontest.New(2)).Begin(t.Context(), c.dataset(), request); err != nil || !store.asked {
		t.Errorf("no turn was asked for: %v", err)
	}
}

type turnStore struct {
	dayblocks.Store
	asked bool
}

func (s *turnStore) AskForTurn(context.Context, *catalog.Dataset) { s.asked = true }

func TestALoadWaitsWhileAnotherIsOverdue(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 24")
	var waited atomic.Bool
	c.intercept.Store(new(func(_ *http.Request, serve func()) {
		for _, store := range c.stores {
			if !waited.Load() {
				store.AskForTurn(t.Context(), c.dataset())
			}
		}
		serve()
	}))
	c.options.Progress = func(stage load.Stage, _, _ int64) {
		waited.CompareAndSwap(false, stage == load.Waiting)
	}
	// On a busy machine a request for a turn may lapse before it is read.
	for try := 0; try < 20 && !waited.Load(); try++ {
		_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
		c.check(err)
	}
	if !waited.Load() {
		t.Error("no load waited")
	}
}
