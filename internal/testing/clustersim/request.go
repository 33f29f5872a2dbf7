package clustersim

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"ration/internal/catalog"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc"
	"ration/internal/server/shardrpc/shardcore"
)

// This file stands in for package pipeline, without planning and admission. It must make
// the same calls as its submit.go and lookup.go, in the same order and with the same patience.

var (
	errBehind     = errors.New("the node's catalog is behind")
	errConflict   = errors.New("the ID names another request")
	errUnknownJob = errors.New("unknown job")
	errFinishing  = errors.New("the answer is not ready")
)

// A request is a node's work for an analyst, on one ID.
type request struct {
	*task
	token *token
	user  *catalog.User // as the node knew them when it accepted the token
	about *jobID
}

// storedJob is a job as its home has committed it. paid has the release, and may be a reused job's source.
type storedJob struct {
	*pb.Record
	paid *pb.Record
}

// serve returns nil once the analyst has been told where the job stands.
func (t *task) serve(sent *token, id *jobID, wait time.Duration, handle func(*request) (*storedJob, error)) error {
	user, err := t.view.Authenticate(sent.text, t.clock())
	if err != nil && sent.revokedAt == 0 {
		return errBehind
	}
	if err != nil {
		return catalog.ErrRevokedToken
	}
	r := &request{t, sent, user, id}
	stored, err := handle(r)
	if err == nil && stored == nil {
		return errUnknownJob // a rollback took it between two calls
	}
	if err == nil && stored.State == pb.State_STATE_WAITING && wait > 0 {
		stored, err = r.watch(stored, wait)
	}
	if err != nil || stored.paid.Release == nil {
		return err
	}
	return t.releaseAnswer(stored.paid)
}

func (r *request) submit(j *job) (*storedJob, error) {
	dataset := r.view.DatasetByID(datasetID)
	if dataset == nil {
		return nil, errBehind
	}
	version, missing := dataset.Version(ledger.Days(j.claim.First, j.claim.Last))
	if missing != nil {
		return nil, errBehind
	}
	stored, err := r.decide(j.home, &pb.Job{
		Id: j.id.text, Claim: j.claim, Digest: j.digest, Request: fmt.Append(nil, r.model.noteSubmission(r.token)),
		DataVersion: version, RevokedAt: r.user.RevokedAt, PatienceMillis: j.patience.Milliseconds(),
		Fingerprint: fmt.Append(nil, j.claim.First, j.claim.Last), Reuse: j.reuse, NoiseSize: 1 / float64(j.claim.Cost),
	})
	if err == nil && !bytes.Equal(stored.Job.Digest, j.digest) {
		return nil, errConflict
	}
	return stored, err
}

func (r *request) decide(home int, planned *pb.Job) (*storedJob, error) {
	if index := ledger.IndexShard(r.user.ID, r.shards); index == home {
		planned.Indexing = pb.Indexing_INDEXING_HERE
	} else {
		claim := &pb.Request_List{List: ledger.ListingOf(planned, r.shards)}
		claimed, err := r.call(index, shardcore.Preferred, &pb.Request{Bearer: shardrpc.BearerOf(r.user), Kind: claim})
		switch {
		case errors.Is(err, catalog.ErrRevokedToken):
			return nil, err
		case err != nil:
			planned.Indexing = pb.Indexing_INDEXING_LATER
		case len(claimed.Listings) > 0 && !bytes.Equal(claimed.Listings[0].Digest, planned.Digest):
			stored, err := r.lookup(home).stored()
			if stored == nil && err == nil {
				err = errConflict
			}
			return stored, err
		}
	}
	return r.askHome(home, shardcore.Required, &pb.Request{Kind: &pb.Request_Submit{Submit: planned}}).stored()
}

func (r *request) lookup(shard int) *question {
	lookup := &pb.Lookup{Analyst: r.user.ID, Id: r.about.text}
	return r.askHome(shard, shardcore.Required, &pb.Request{Kind: &pb.Request_Lookup{Lookup: lookup}})
}

func (r *request) locate() (*storedJob, error) {
	if r.shards > 1 {
		find := &pb.Request{Kind: &pb.Request_Find{Find: r.about.key()}}
		index, _ := r.call(ledger.IndexShard(r.user.ID, r.shards), shardcore.Preferred, find)
		for _, listing := range index.GetListings() {
			if stored, err := r.lookup(int(listing.Home)).stored(); stored != nil || err != nil {
				return stored, err
			}
		}
	}
	var questions []*question
	for shard := range r.shards {
		questions = append(questions, r.lookup(shard))
	}
	failure := errUnknownJob
	for _, q := range questions {
		stored, err := q.stored()
		if stored != nil {
			return stored, nil
		}
		if err != nil {
			failure = err
		}
	}
	return nil, failure
}

func (r *request) cancel() (*storedJob, error) {
	stored, err := r.locate()
	if err != nil || stored.State != pb.State_STATE_WAITING {
		return stored, err
	}
	cancel := &pb.Request{Kind: &pb.Request_Cancel{Cancel: r.about.key()}}
	return r.askHome(r.jobOf(stored.Job).home, shardcore.Required, cancel).stored()
}

// watch returns the job's final record if it comes in time, and otherwise the waiting one.
func (r *request) watch(waiting *storedJob, wait time.Duration) (*storedJob, error) {
	watch := &pb.Request{Kind: &pb.Request_Watch{Watch: r.about.key()}}
	q := r.askHome(r.jobOf(waiting.Job).home, shardcore.Watching, watch)
	if !r.waitAtMost(wait, q.hasEnded) {
		r.client.Abandon(q.number)
		return waiting, nil
	}
	final, err := q.stored()
	if err == nil || errors.Is(err, catalog.ErrRevokedToken) {
		return final, err
	}
	return waiting, nil
}

// A question is a call whose reply is a job's record.
type question struct {
	*call
	about     *jobID
	shard     int
	submitted *pb.Job // if that is what it asks
	// What was true before it was sent.
	logged, tokenVoid bool
}

func (r *request) askHome(shard int, patience shardcore.Patience, asked *pb.Request) *question {
	asked.Bearer = shardrpc.BearerOf(r.user)
	q := &question{
		about: r.about, shard: shard, submitted: asked.GetSubmit(),
		logged: r.about.loggedAt(shard) != nil, tokenVoid: r.token.void,
	}
	q.call = r.begin(shard, patience, asked)
	return q
}

// stored waits for the reply, shows it to the model, and returns its job or nil.
func (q *question) stored() (*storedJob, error) {
	q.task.waitUntil(q.hasEnded)
	switch {
	case q.err != nil:
		return nil, q.err
	case q.reply.Status == pb.Status_STATUS_CONFLICT:
		return nil, errConflict
	case q.reply.Record == nil:
		q.task.model.replied(q, nil)
		return nil, nil
	}
	stored := &storedJob{Record: decode(q.reply.Record, &pb.Record{})}
	stored.paid = stored.Record
	if q.reply.Source != nil {
		stored.paid = decode(q.reply.Source, &pb.Record{})
	}
	q.task.model.replied(q, stored)
	if stored.Job == nil {
		stored.Job = q.submitted
	}
	return stored, nil
}
