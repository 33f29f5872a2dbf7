package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// A test's node moves a job from mendable to mended, and has no sampler for one of unmendable.
const mendable, unmendable, mended = 101, 102, 103

func (m *member) IsOutdated(sampler uint32) bool { return sampler == mendable || sampler == unmendable }

func (m *member) SamplerFor(job *pb.Job) (uint32, bool) { return mended, job.Sampler == mendable }

func TestAJobThatWaitedThroughAnUpgradeIsMendedOrEndsUncharged(t *testing.T) {
	c := newCluster(t, 2, locked())
	kept, dropped := newJob("kept", 0, 40, 500), newJob("dropped", 41, 50, 500)
	kept.Sampler, dropped.Sampler = mendable, unmendable
	c.wantState(c.submit(kept), pb.State_STATE_WAITING)
	c.wantState(c.submit(dropped), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantState(c.lookup(dropped), pb.State_STATE_CANCELLED)
	c.wantBalance(41, 50, 0, 0)
	c.wantState(c.lookup(kept), pb.State_STATE_WAITING)

	c.catalog.CatalogVersion++
	c.catalog.ReadableFormat = state.FormatV4
	c.run(10 * time.Second)
	if record := c.members[c.homeOf(kept)].machine.Record(1, kept.Id); record.State != pb.State_STATE_ANSWERED || record.Job.Sampler != mended {
		t.Errorf("the record is %v", record)
	}
}
