package pipeline

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/schema"
	"ration/internal/trim"
)

// inLanes gives a fixture a dataset with lanes, and returns a count of its patients.
func inLanes(f *fixture) apitypes.JobRequest {
	table, err := schema.Parse([]byte(strings.Replace(visits, "name: visits", "name: labs", 1)))
	f.must(err)
	_, err = f.catalog.CreateDataset(f.t.Context(), "admin", schema.Of(table), immediate())
	f.must(err)
	var trial catalog.Trial
	trial.Version, trial.Counted, trial.Tallies = f.catalog.View().Version, f.catalog.View().Version, make([]trim.Tally, loaded.Len())
	delivery := catalog.Delivery{Parcels: []catalog.Parcel{{LastHash: math.MaxUint64, Days: loaded}}}
	_, err = f.catalog.CommitDelivery(f.t.Context(), "admin", "labs", catalog.Load{ID: 2, Days: loaded, Delivery: delivery}, trial)
	f.must(err)
	request := count()
	request.SQL = "SELECT COUNT(DISTINCT patient) FROM labs"
	return request
}

func TestJobsThatWaitForABuildHoldUpNoOthers(t *testing.T) {
	for _, isCharged := range []bool{false, true} {
		f := newFixture(t, 1, immediate())
		request, node := inLanes(f), f.nodes[0].Admission
		f.answered(0, "earlier", request)
		f.awaitStored("earlier")
		f.building.Lock()
		f.isBehind.Store(!isCharged)
		f.lacksSlabs.Store(isCharged)
		var jobs sync.WaitGroup
		paying, count := request, node.Usage()["job_slots"].Capacity
		paying.Reuse = new(false)
		for i := range count {
			jobs.Go(func() { f.answered(0, fmt.Sprint(i), paying) })
		}
		f.await("a window's worth of jobs to step aside", func() bool { return node.Usage()["held_jobs"].Used == count })
		f.answered(0, "plain", fresh())
		f.answered(0, "earlier", request)
		if !f.answered(0, "free", request).Reused {
			t.Error("a repeat has paid")
		}
		f.building.Unlock()
		jobs.Wait()
		f.await("all places to be free", func() bool { return node.Usage()["held_jobs"].Used == 0 })
	}
}

func TestNoJobPaysWhileBuildsKeepFailing(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request := inLanes(f)
	f.isBehind.Store(true)
	f.buildsFail.Store(true)
	if _, err := f.submit(0, "job", request); err != errNoSlabs {
		t.Fatalf("the job gets %v", err)
	}
	if stored, err := f.nodes[0].Ledger.Find(t.Context(), f.user, "job"); err == nil {
		t.Fatalf("the ledger has %+v", stored)
	}
	f.buildsFail.Store(false)
	f.answered(0, "job", request)
}
