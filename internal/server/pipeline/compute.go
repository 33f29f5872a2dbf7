package pipeline

import (
	"context"
	"crypto/sha256"
	"errors"
	"runtime"

	"google.golang.org/protobuf/proto"

	"ration/internal/column"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/server/admission"
	"ration/internal/server/answerstore"
	"ration/internal/server/shardrpc/shardcore"
)

// An answer is released as soon as it is computed, and stored behind. Until it is
// stored, any node that is asked computes it again, and gets the same bytes:
//
//   - the charge pins the seed, the noise's scales, the sampler and the data version;
//   - the block store keeps that version until the home says that no charge needs it;
//   - query.Sampler gives the same bytes on every processor.

// stackBytes is a frame that makes the runtime choose a stack of 16 KiB.
const stackBytes = 10 << 10

// nonce names a charge.
type nonce [ledger.NonceBytes]byte

// computation is this node's one piece of work on a charge, from its scan until
// its answer is stored.
type computation struct {
	done chan struct{} // closed once the fields below are set
	answer
	err error
}

// answer is a release's JSON.
type answer struct {
	json   []byte
	sha256 [sha256.Size]byte
}

// finishOverdue computes and stores the answer of a charged job that its home reports overdue.
func (s *Service) finishOverdue(encoded []byte) {
	record := &pb.Record{}
	if proto.Unmarshal(encoded, record) != nil {
		return // the home asks again
	}
	s.mutex.Lock()
	working := s.computations[nonce(record.Release.Nonce)] != nil
	s.mutex.Unlock()
	if working {
		s.Shards.Notify(s.homeOf(record.Job), &pb.Request{Kind: &pb.Request_Working{Working: keyOf(record.Job)}})
		return
	}
	s.computeInBackground(record)
}

// computeCharged starts on a job that the request in ctx was charged for, and ends
// its turn. The work is put off at its deadline, or if the token is revoked.
func (s *Service) computeCharged(ctx context.Context, record *pb.Record, plan *query.Plan, turn *admission.Job) *computation {
	if turn.Stalled() {
		turn.End()
		return s.computeInBackground(record)
	}
	c, started := s.compute(record, func(c *computation) (*admission.Job, error) {
		ctx, end := s.Admission.Outlive(ctx, s.ctx)
		defer end()
		return turn, s.release(ctx, c, record, plan, turn)
	})
	if !started {
		turn.End()
	}
	return c
}

// computeInBackground starts on a job that another request was charged for. The
// work has no deadline, since the job must be finished, but little runs at once.
func (s *Service) computeInBackground(record *pb.Record) *computation {
	c, _ := s.compute(record, func(c *computation) (*admission.Job, error) {
		job := record.Job
		ctx := admission.For(s.ctx, job.Claim.Analyst)
		place, err := s.Admission.Background(ctx, ledger.ClaimOf(job.Claim).Days.Len(), len(job.Request))
		if err != nil {
			return nil, err
		}
		defer place.Release()
		plan, err := s.replan(ctx, job)
		if err != nil {
			return nil, err
		}
		turn, err := s.Admission.AdmitJob(ctx, s.sizeOf(plan, job))
		if err != nil {
			return nil, err
		}
		return turn, s.release(ctx, c, record, plan, turn)
	})
	return c
}

// compute has work set a charged job's answer and then stores that, unless this
// node is doing so already. work returns the turn that it has, if any.
func (s *Service) compute(record *pb.Record, work func(*computation) (*admission.Job, error)) (_ *computation, started bool) {
	name := nonce(record.Release.Nonce)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.computations[name]; running != nil {
		return running, false
	}
	c := &computation{done: make(chan struct{})}
	s.computations[name] = c
	go func() {
		growStack()
		turn, err := work(c)
		c.err = err
		close(c.done)
		if err == nil {
			err = s.store(admission.For(s.ctx, record.Job.Claim.Analyst), record, c.answer)
		}
		turn.End()
		if err != nil && s.ctx.Err() == nil {
			s.Logger.Debug("a charged job is put off", "error", err)
			s.metrics.putOff.Inc()
		}
		s.mutex.Lock()
		delete(s.computations, name)
		s.mutex.Unlock()
	}()
	return c, true
}

// growStack gives a new goroutine the stack that a job needs. Growing it later, in
// steps and with many frames to move, takes a twentieth of a small job's time.
//
//go:noinline
func growStack() {
	var frame [stackBytes]byte
	runtime.KeepAlive(&frame)
}

// release is the only place where noise meets real rows, and it takes a committed charge.
func (s *Service) release(ctx context.Context, c *computation, record *pb.Record, plan *query.Plan, turn *admission.Job) error {
	pinned := record.Release.DataVersion
	catchingUp, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	if err := s.Catalog.Await(catchingUp, pinned); err != nil {
		return err
	}
	dataset, err := shardcore.PinnedData(s.Catalog.View(), record)
	if err != nil {
		return err
	}
	exact, err := s.Blocks.Scan(ctx, dataset, plan.Scan)
	turn.Scanned()
	if err != nil {
		return err
	}
	var failure error
	err = s.Admission.Cores.Compute(ctx, plan.Work.ReleaseTime, func() {
		c.answer, failure = s.evaluate(plan, exact, privacy.Seed(record.Release.Seed))
	})
	return errors.Join(err, failure)
}

// evaluate outlives a bug in an analyst's expressions. The home passes an unfinished
// job to every node in turn, so a panic would end them all.
func (s *Service) evaluate(plan *query.Plan, exact *column.Partial, seed privacy.Seed) (_ answer, err error) {
	defer func() {
		if recover() != nil { // its value may hold exact numbers, and so may a stack's arguments
			s.Logger.Error("a charged job's answer cannot be computed: this is a bug in Ration")
			err = errors.New("evaluating the answer failed")
		}
	}()
	json := plan.Release(exact, seed)
	return answer{json, sha256.Sum256(json)}, nil
}

// store makes an answer durable, and lets its home drop the seed.
func (s *Service) store(ctx context.Context, record *pb.Record, computed answer) error {
	key := answerstore.Key{Millis: record.Release.ChargedMillis, SHA256: computed.sha256}
	storedBytes, err := s.Answers.Put(ctx, key, computed.json)
	if err != nil {
		return err
	}
	s.Admission.Stored(ctx, storedBytes)
	s.Shards.Notify(s.homeOf(record.Job), &pb.Request{Kind: &pb.Request_Stored{Stored: &pb.Stored{
		Job: keyOf(record.Job), Nonce: record.Release.Nonce, AnswerSha256: key.SHA256[:], AnswerBytes: uint32(len(computed.json)),
	}}})
	return nil
}
