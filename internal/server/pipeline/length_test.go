package pipeline

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
)

// longDayRows makes any job long.
const longDayRows = 1 << 40

func (f *fixture) addAnalysts(count int) (users []*catalog.User) {
	for i := range count {
		name := fmt.Sprint("analyst", i)
		f.must(f.catalog.AddUser(f.t.Context(), "admin", name, catalog.Analyst, apitypes.NewTokenText(), time.Time{}))
		users = append(users, f.catalog.View().UserNamed(name))
	}
	return users
}

func TestLongJobsLeaveRoomInTheWindowAndTheirRetriesPass(t *testing.T) {
	f := newFixture(t, 1, immediate())
	node, long, users := f.nodes[0], fresh(), f.addAnalysts(40)
	long.SQL += " --" + strings.Repeat("x", 2000)
	f.dayRows.Store(longDayRows)
	f.answered(0, "earlier", long)
	f.awaitStored("earlier")
	f.scanning.Lock()
	var jobs sync.WaitGroup
	for _, user := range users {
		jobs.Go(func() { _, _ = node.Submit(admission.For(t.Context(), user.ID), user, "long", long, time.Minute) })
	}
	f.await("each long job to scan or wait", func() bool { return int(f.scans.Load())-1+node.Admission.Usage()["job_slots"].Waiting == len(users) })
	if window := node.Admission.Usage()["job_slots"]; 2*window.Used > window.Capacity {
		t.Errorf("long jobs have %+v", window)
	} else {
		f.answered(0, "earlier", long)
		f.dayRows.Store(0)
		scans := f.scans.Load()
		jobs.Go(func() { f.answered(0, "short", fresh()) })
		f.await("the short job to scan", func() bool { return f.scans.Load() > scans })
	}
	f.scanning.Unlock()
	jobs.Wait()
}

func TestLongJobsThatHaveWaitedLeaveRoomForAShortOne(t *testing.T) {
	f := newFixture(t, 1, immediate())
	node := f.nodes[0]
	p, err := node.planner.prepare(t.Context(), f.user, fresh())
	f.must(err)
	charged, err := node.Ledger.Submit(t.Context(), f.user, p.request(f.user, "job"))
	f.must(err)
	const analysts = 40
	turns := make(chan *turn, analysts+1)
	start := func(user uint32, draw *client.Draw) {
		own := &turn{ctx: admission.For(t.Context(), user)}
		if _, err := node.executor.prepareCharged(draw, own); err == nil {
			turns <- own
		}
	}
	f.dayRows.Store(longDayRows)
	for user := range uint32(analysts) {
		go start(100+user, charged.Draw)
	}
	f.await("each long job to start or wait", func() bool {
		pool := node.Admission.Usage()["background_jobs"]
		return len(turns)+pool.Waiting == analysts && int(pool.Used) == len(turns)
	})
	f.dayRows.Store(0)
	started := len(turns)
	go start(1, charged.Draw)
	f.await("the short job to start", func() bool { return len(turns) > started })
	for range cap(turns) {
		(<-turns).end()
	}
}

func TestAFullClusterRefusesALongPlainScanBeforeItsCharge(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request, node := inLanes(f), f.nodes[0]
	request.SQL = "SELECT COUNT(*) FROM labs"
	for _, place := range fillCluster(f) {
		defer place.Leave()
	}
	f.answered(0, "brief", request)
	f.dayRows.Store(1 << 20)
	request.Reuse = new(false)
	ctx, entered, err := node.Admission.Enter(t.Context(), admission.Arrival{User: f.user.ID})
	f.must(err)
	defer entered.Leave()
	if _, err := node.Submit(ctx, f.user, "long", request, 0); !errors.Is(err, admission.ErrClusterFull) {
		t.Errorf("it gets %v", err)
	}
	if stored, err := node.Ledger.Find(t.Context(), f.user, "long"); err == nil {
		t.Errorf("the ledger has %+v", stored)
	}
}
