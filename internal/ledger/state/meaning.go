package state

import (
	"bytes"

	"ration/internal/ledger/internal/pb"
)

// A job's meaning is fixed when its home first logs it. See journal/one-meaning.md. Replicas of earlier
// releases know none of these rules, so they wait for a Configure that has meanings.

func (s *Shard) knowsMeanings() bool { return s.meanings != 0 }

// IsStale reports whether a new job was planned by a node that had missed a change of the schemas.
func (s *Shard) IsStale(job *pb.Job) bool { return job.Meanings != 0 && job.Meanings < s.meanings }

// isSameJob reports whether two claims of one ID are for one job. After an update of a schema,
// the same request can have other days, and with them another home.
func (s *Shard) isSameJob(a, b *pb.Listing) bool {
	return a.SameRequest(b) && (a.Home == b.Home || !s.knowsMeanings())
}

// MeansTheSame reports whether the retry of a waiting job was planned to ask what that job asks.
func (s *Shard) MeansTheSame(retry *pb.Job) bool {
	first := s.Record(retry.Key()).Job
	return first.Claim.Dataset == retry.Claim.Dataset && first.Claim.Days() == retry.Claim.Days() &&
		(pb.RevisionIn(first.Plan) == pb.RevisionIn(retry.Plan) || bytes.Equal(first.Fingerprint, retry.Fingerprint))
}
