package client

import (
	"context"
	"errors"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// ErrNoRoom says that a shared table was not bought, and that its job's ID is still free.
var ErrNoRoom = errors.New("the shared table does not fit its day, or the day has been loaded again")

// Derived is an answer that a node has worked out from shared tables, or from a whole answer. Its job's record keeps it, or names it.
type Derived = pb.Derived

// StandIn makes a derived answer name the stored one in place of holding it.
func (a StoredAnswer) StandIn(derived *Derived) {
	derived.Stored = &pb.Draw{ChargedMillis: a.Millis, AnswerSha256: a.SHA256[:], AnswerStripe: uint32(a.Stripe), AnswerBytes: uint32(a.Bytes)}
	derived.InVault = a.InVault
}

func (r *Draw) takeAnswerOf(derived *Derived) {
	r.Stored, r.Inline, r.Compressed = nil, derived.Answer, derived.Compressed
	if derived.Stored != nil {
		r.Stored = storedIn(derived.Stored)
	}
}

// HasWhole says that a job was not logged, since its answer can be an excerpt of a draw. The job
// is to be sent again, with that excerpt or else without its Wholes.
type HasWhole struct{ *Draw }

func (HasWhole) Error() string { return "the job can be worked out from an earlier answer" }

func wholeIn(reply *pb.Reply) *Draw { return drawOf(pb.Decode[pb.Record](reply.Original)) }

// NameAsOriginal makes a derived answer an excerpt of the draw.
func (r *Draw) NameAsOriginal(excerpt *Derived) { excerpt.Original = r.Request.key() }

func sharedRequest(read *pb.ReadShared) *pb.Request {
	return &pb.Request{Kind: &pb.Request_Shared{Shared: read}}
}

// ErrForgotten says that a shard's list of purchases does not start with those that the caller has.
var ErrForgotten = errors.New("the shard has forgotten some purchases")

// Purchases returns the jobs that have bought shared tables for a run of days, in the order in which their
// answers were stored or given up, and without the first skip, of which the last was submitted at skippedMillis.
// After an error it returns those that it has read.
func (c *Client) Purchases(ctx context.Context, dataset uint32, run day.Run, skip int, skippedMillis int64) (jobs []*Job, err error) {
	for more := true; more; {
		read := &pb.ReadShared{Dataset: dataset, Run: int32(run), Skip: uint64(skip + len(jobs)), SkippedMillis: skippedMillis}
		if len(jobs) > 0 {
			read.SkippedMillis = jobs[len(jobs)-1].SubmittedMillis
		}
		reply, err := c.caller.ask(ctx, run.Shard(c.Shards()), required, sharedRequest(read))
		if err != nil {
			return jobs, err
		} else if reply.Status == pb.Status_STATUS_STALE {
			return nil, ErrForgotten
		}
		jobs, more = append(jobs, jobsInPages(reply)...), reply.Next != 0
	}
	return jobs, nil
}

func jobsInPages(reply *pb.Reply) (jobs []*Job) {
	for _, record := range reply.GetPages() {
		jobs = append(jobs, JobOf(pb.Decode[pb.Record](record), nil))
	}
	return jobs
}

// Waiting returns a page of the jobs that wait at a home for a dataset's budget, and allow reuse.
// from is 1, or the next of an earlier call, which is 0 at the end or after an error.
func (c *Client) Waiting(ctx context.Context, home int, dataset uint32, from uint64) (jobs []*Job, next uint64, err error) {
	reply, err := c.caller.ask(ctx, home, required, sharedRequest(&pb.ReadShared{Dataset: dataset, WaitingFrom: from}))
	return jobsInPages(reply), reply.GetNext(), err
}

// SharedUses counts, by the key of each shared table, the jobs on some days that it has helped to answer.
func (c *Client) SharedUses(ctx context.Context, dataset uint32, days day.Range) (map[uint64]uint64, error) {
	replies, err := c.caller.askEach(ctx, ledger.ShardsOf(days, c.Shards()), required, sharedRequest(&pb.ReadShared{Dataset: dataset, Uses: true}))
	uses := map[uint64]uint64{}
	for _, reply := range replies {
		for _, use := range reply.GetSharedUses() {
			uses[use.Key] += use.Jobs
		}
	}
	return uses, err
}
