package pipeline

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
)

// storedJob is a job as its home has committed it.
type storedJob struct {
	*pb.Record
	// paid is the record with the job's release: its own, or the one that it reuses.
	paid *pb.Record
	// computation is set if this request has started to compute the answer.
	computation *computation
}

// storedIn returns the job in a home's reply, or nil if it has none.
func storedIn(reply *pb.Reply, err error) (*storedJob, error) {
	if err != nil || reply.Record == nil {
		return nil, err
	}
	stored := &storedJob{Record: &pb.Record{}}
	stored.paid = stored.Record
	if reply.Source != nil {
		stored.paid = &pb.Record{}
		err = proto.Unmarshal(reply.Source, stored.paid)
	}
	if err := errors.Join(err, proto.Unmarshal(reply.Record, stored.Record)); err != nil {
		return nil, err
	}
	if reply.Obstacle != nil && stored.State == pb.State_STATE_WAITING {
		stored.Obstacle = reply.Obstacle
	}
	return stored, nil
}

func (s *Service) homeOf(job *pb.Job) int {
	return ledger.Home(ledger.ClaimOf(job.Claim).Days, s.Shards.Count())
}

func keyOf(job *pb.Job) *pb.JobKey { return &pb.JobKey{Analyst: job.Claim.Analyst, Id: job.Id} }
