package pipeline

import (
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/server/answerstore"
)

// An answer is released as soon as it is computed, and stored behind. Until it is
// stored, any node that is asked computes it again, and gets the same bytes:
//
//   - the charge pins the seed, the noise's scales, the sampler and the data version;
//   - the block store keeps that version until the home says that no charge needs it;
//   - query.Sampler gives the same bytes on every processor.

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
	s.compute(record, nil, nil)
}

// compute starts on a charged job, unless this node has already. plan and turn may
// be nil, and otherwise are those of the request that was charged. It ends the turn.
func (s *Service) compute(record *pb.Record, plan *query.Plan, turn *turn) *computation {
	name := nonce(record.Release.Nonce)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.computations[name]; running != nil {
		if turn != nil {
			turn.end()
		}
		return running
	}
	c := &computation{done: make(chan struct{})}
	s.computations[name] = c
	go func() {
		if err := s.finish(c, record, plan, turn); err != nil && s.ctx.Err() == nil {
			s.Logger.Debug("a charged job is put off", "error", err)
			s.metrics.putOff.Inc()
		}
		s.mutex.Lock()
		delete(s.computations, name)
		s.mutex.Unlock()
	}()
	return c
}

func (s *Service) finish(c *computation, record *pb.Record, plan *query.Plan, turn *turn) (err error) {
	if plan == nil {
		plan, turn, err = s.resume(s.ctx, record)
	}
	if err == nil {
		defer turn.end()
		c.answer, err = s.release(s.ctx, record, plan, turn)
	}
	c.err = err
	close(c.done)
	if err != nil {
		return err
	}
	return s.store(s.ctx, record, c.answer)
}

// resume plans a job that another request was charged for, and waits for its turn.
func (s *Service) resume(ctx context.Context, record *pb.Record) (*query.Plan, *turn, error) {
	dataset, err := s.datasetOf(ctx, record.Job)
	if err != nil {
		return nil, nil, err
	}
	plan, err := replan(record.Job, dataset)
	if err != nil {
		s.Logger.Error("a charged job cannot be planned", "error", err)
		return nil, nil, err
	}
	turn, err := s.admission.admit(ctx, record.Job.Claim.Analyst, plan)
	return plan, turn, err
}

// release is the only place where noise meets real rows, and it takes a committed charge.
func (s *Service) release(ctx context.Context, record *pb.Record, plan *query.Plan, turn *turn) (answer, error) {
	pinned := record.Release.DataVersion
	catchingUp, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	if err := s.Catalog.Await(catchingUp, pinned); err != nil {
		return answer{}, err
	}
	dataset := s.Catalog.View().DatasetByID(record.Job.Claim.Dataset).AsOf(pinned)
	// One draw on two versions of the data would reveal their exact difference.
	if version, missing := dataset.Version(plan.Days); version != pinned || missing != nil {
		return answer{}, fmt.Errorf("the charge pins version %d of the data, and the catalog gives %d", pinned, version)
	}
	exact, err := s.Blocks.Scan(ctx, dataset, plan.Scan)
	turn.scanned()
	if err != nil {
		return answer{}, err
	}
	json := plan.Release(exact, privacy.Seed(record.Release.Seed))
	return answer{json, sha256.Sum256(json)}, nil
}

// store makes an answer durable, and lets its home drop the seed.
func (s *Service) store(ctx context.Context, record *pb.Record, computed answer) error {
	key := answerstore.Key{Millis: record.Release.ChargedMillis, SHA256: computed.sha256}
	if _, err := s.Answers.Put(ctx, key, computed.json); err != nil {
		return err
	}
	s.Shards.Notify(s.homeOf(record.Job), &pb.Request{Kind: &pb.Request_Stored{Stored: &pb.Stored{
		Job: keyOf(record.Job), Nonce: record.Release.Nonce, AnswerSha256: key.SHA256[:], AnswerBytes: uint32(len(computed.json)),
	}}})
	return nil
}
