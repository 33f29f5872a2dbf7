package ledger

import (
	"bytes"
	"testing"
	"time"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

func TestReuseNeedsTheSameQuestionAtLeastAsAccurately(t *testing.T) {
	const answered, reused = pb.State_STATE_ANSWERED, pb.State_STATE_REUSED
	for scope, byOthers := range map[budget.Reuse]pb.State{budget.Reuse_REUSE_ANYONE: reused, budget.Reuse_REUSE_OWN: answered} {
		c := newCluster(t, 2, &budget.Settings{Immediate: true, Reuse: scope})
		ask := func(id string, analyst uint32, cost int64, reuse bool, want pb.State) *pb.Record {
			job := newJob(id, 0, 40, cost)
			job.Question, job.Claim.Analyst, job.Reuse = []byte("question"), analyst, reuse
			record := c.submit(job)
			c.wantState(record, want)
			return record
		}
		best := ask("first", 1, 10, false, answered)
		ask("fresh", 1, 5, false, answered)
		if got := ask("again", 1, 7, true, reused); !bytes.Equal(got.Release.Answer, best.Release.Answer) {
			t.Fatalf("reused %q and not %q", got.Release.Answer, best.Release.Answer)
		}
		ask("finer", 1, 11, true, answered)
		c.run(time.Second)
		c.wantBalance(0, 40, 0, 26)
		ask("other", 2, 1, true, byOthers)
	}
}

func TestAnAttemptOfAnotherTermCannotCommit(t *testing.T) {
	c := newCluster(t, 2, immediate())
	home := c.members[1]
	decide := &pb.Decide{Job: newJob("job", 0, 40, 10), Candidate: &pb.Release{}, Attempt: &pb.Attempt{Home: 1, Term: home.term, Sequence: 1}}
	home.machine.Apply(home.term+1, 0, Encode(&pb.Batch{Format: formatV1, Commands: []*pb.Command{{Kind: &pb.Command_Decide{Decide: decide}}}}))
	c.wantState(decode[pb.Record](home.machine.shard.stored(jobKey{1, "job"})), pb.State_STATE_WAITING)
	c.wantBalance(0, 40, 0, 0)
}
