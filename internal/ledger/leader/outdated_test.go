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

// A job with the sampler narrow lacks a value of any load after its own.
const narrow = 77

func (m *member) PredatesValues(job *pb.Job, dataVersion uint64) bool {
	return job.Sampler == narrow && dataVersion > job.DataVersion
}

func (m *member) Replan(job *pb.Job, _ uint64) bool {
	right := job.Sampler == mendable
	job.Sampler, job.Fingerprint = mended, []byte("mended")
	return right
}

func TestAJobThatWaitedThroughAnUpgradeIsMendedOrEndsUncharged(t *testing.T) {
	c := newCluster(t, 2, locked())
	kept, dropped := newJob("kept", 0, 40, 500), newJob("dropped", 41, 50, 500)
	kept.Sampler, dropped.Sampler = mendable, unmendable
	c.wantState(c.submit(kept), pb.State_STATE_WAITING)
	c.wantState(c.submit(dropped), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(10 * time.Second)
	c.wantState(c.lookup(kept), pb.State_STATE_WAITING)

	c.catalog.CatalogVersion++
	c.catalog.ReadableFormat = state.FormatV4
	c.run(10 * time.Second)
	c.wantState(c.lookup(dropped), pb.State_STATE_CANCELLED)
	c.wantBalance(41, 50, 0, 0)
	if record := c.members[c.homeOf(dropped)].machine.Record(1, dropped.Id); !record.Obstacle.GetOutdated() {
		t.Errorf("the cancelled record does not say why: %v", record)
	}
	if record := c.members[c.homeOf(kept)].machine.Record(1, kept.Id); record.State != pb.State_STATE_ANSWERED || record.Job.Sampler != mended {
		t.Errorf("the record is %v", record)
	}
}

func TestAJobThatAwaitsTheUpgradeKeepsNoOtherOut(t *testing.T) {
	c := newCluster(t, 1, locked())
	old, later := newJob("old", 0, 6, 600), newJob("later", 0, 6, 700)
	old.Sampler = mendable
	c.wantState(c.submit(old), pb.State_STATE_WAITING)
	c.wantState(c.submit(later), pb.State_STATE_WAITING)
	c.unlockEarly(1_000_000)
	c.run(20 * time.Second)
	c.wantState(c.lookup(later), pb.State_STATE_ANSWERED)
}

func TestAMendedJobTakesNoOldAnswerAndGivesItsOwnFree(t *testing.T) {
	c := newCluster(t, 1, locked())
	wrong, first, second := newJob("wrong", 0, 6, 300), newJob("first", 0, 6, 300), newJob("second", 0, 6, 300)
	for _, job := range []*pb.Job{first, second} {
		job.Sampler, job.Fingerprint, job.Reuse = mendable, wrong.Fingerprint, true
		c.wantState(c.submit(job), pb.State_STATE_WAITING)
	}
	c.submit(wrong)
	c.unlockEarly(1_000_000)
	c.run(time.Minute)
	c.wantState(c.lookup(wrong), pb.State_STATE_ANSWERED)
	c.wantState(c.lookup(first), pb.State_STATE_WAITING)

	c.catalog.CatalogVersion++
	c.catalog.ReadableFormat = state.FormatV4
	c.run(time.Minute)
	repeat := newJob("repeat", 0, 6, 300)
	repeat.Fingerprint, repeat.Reuse = []byte("mended"), true
	c.wantState(c.submit(repeat), pb.State_STATE_REUSED)
	c.wantBalance(0, 6, 0, 600)
}

func TestAWaitingJobIsNotChargedForALoadOfValuesThatItLacks(t *testing.T) {
	for _, isDuringAttempt := range []bool{false, true} {
		c, job := newCluster(t, 2, locked()), newJob("job", 0, 40, 500)
		c.catalog.ReadableFormat = state.FormatV4
		c.change(func(uint64, *pb.DatasetChange) {})
		job.Sampler = narrow
		c.wantState(c.submit(job), pb.State_STATE_WAITING)
		if isDuringAttempt {
			isHolding := false
			c.lose = func(_ int, request *pb.Request) bool {
				holds := len(reserves(request)) > 0 && reserves(request)[0].Attempt != nil
				isHolding = isHolding || holds
				return holds
			}
			for c.unlockEarly(1_000_000); !isHolding; {
				c.run(10 * time.Millisecond)
			}
		}
		c.reload(0, 40)
		c.lose = nil
		c.unlockEarly(1_000_000)
		c.run(time.Minute)
		c.wantState(c.lookup(job), pb.State_STATE_CANCELLED)
		c.wantBalance(0, 40, 0, 0)
	}
}
