package pipeline

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport/transporttest"
	"ration/internal/ledger/client"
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

func TestNoWaitingJobPaysWhileBuildsKeepFailing(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request, reachable := inLanes(f), f.reachable.Swap(0)
	f.buildsFail.Store(true)
	_, err := f.nodes[0].Submit(t.Context(), f.user, "job", request, 0)
	f.must(err)
	f.reachable.Store(reachable)
	f.await("the job to be checked", func() bool { return f.slabChecks.Load() > 1 || f.stateOf("job") != client.Waiting })
	if state := f.stateOf("job"); state != client.Waiting {
		t.Fatalf("the job is in state %v", state)
	}
	f.buildsFail.Store(false)
	f.load(3) // or the job would be left out of passes for half a minute
	f.await("the job to be charged", func() bool { return f.stateOf("job") == client.Charged })
}

func (f *fixture) stateOf(id string) client.State {
	stored, err := f.nodes[0].Ledger.Find(f.t.Context(), f.user, id)
	f.must(err)
	return stored.State
}

// fillCluster gives the first node a window for the dataset with lanes, and returns all of its places.
func fillCluster(f *fixture) (places []*admission.Place) {
	window := admission.NewClusterWindow(transporttest.New(f.t, 1).Node(1), f.catalog.View, admission.NewCores(1))
	for isFull := false; !isFull; {
		var place *admission.Place
		place, isFull = window.TryEnter(admission.For(f.t.Context(), uint32(100+len(places))), admission.Demand{Dataset: f.catalog.View().Dataset("labs").ID, Holders: 1})
		place.Keep(f.t.Context())
		places = append(places, place)
	}
	f.nodes[0].Cluster = window
	f.holders.Store(1)
	return places
}

func TestAJobThatWasChargedWithoutAPlaceWaitsForOne(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request, node := inLanes(f), f.nodes[0]
	places := fillCluster(f)
	f.holders.Store(0)
	f.beforeCharge.Store(new(func() { f.holders.Store(1) }))
	var job sync.WaitGroup
	job.Go(func() { f.answered(0, "job", request) })
	f.await("the job to wait", func() bool { return node.executor.awaitingPlaces.Load() == 1 })
	if stored, err := node.Ledger.Find(t.Context(), f.user, "job"); err != nil || stored.State != client.Charged || !(worker{node}).Advanced() {
		t.Errorf("the job is %+v, with %v, or its node would give it up", stored, err)
	}
	for _, place := range places {
		place.Leave()
	}
	job.Wait()
}

func TestAFullClusterHoldsBackOnlyCohortJobsThatWouldPay(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request, node := inLanes(f), f.nodes[0]
	paying := request
	paying.Reuse = new(false)
	f.answered(0, "earlier", paying)
	f.awaitStored("earlier")

	places := fillCluster(f)
	var held sync.WaitGroup
	held.Go(func() { f.answered(0, "held", paying) })
	f.await("the job to step aside", func() bool { return node.Admission.Usage()["held_jobs"].Used == 1 })

	ctx, entered, err := node.Admission.Enter(t.Context(), admission.Arrival{User: f.user.ID})
	f.must(err)
	defer entered.Leave()
	if _, err := node.Submit(ctx, f.user, "impatient", paying, 0); !errors.Is(err, admission.ErrClusterFull) {
		t.Errorf("a job that offers no wait gets %v", err)
	}
	for _, id := range []string{"held", "impatient"} {
		if stored, err := node.Ledger.Find(t.Context(), f.user, id); err == nil {
			t.Errorf("the ledger has %+v", stored)
		}
	}
	f.answered(0, "plain", fresh())
	f.answered(0, "earlier", paying)
	if !f.answered(0, "free", request).Reused {
		t.Error("a repeat has paid")
	}
	for _, place := range places {
		place.Leave()
	}
	held.Wait()
	for i := range len(places) { // which need the places of the jobs before them
		f.answered(0, fmt.Sprint(i), paying)
	}
}
