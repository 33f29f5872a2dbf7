package state

import (
	"bytes"

	"ration/internal/ledger/internal/pb"
)

// A job's meaning is fixed when its home first logs it. See journal/one-meaning.md. Replicas of earlier
// releases know none of these rules, so they wait for a Configure that has meanings.

func (c *catalogCopy) knowsMeanings() bool { return c.meanings != 0 }

// IsStale reports whether a new job was planned by a node that had missed a change of the schemas.
func (c *catalogCopy) IsStale(job *pb.Job) bool {
	return job.Meanings != 0 && job.Meanings < c.meanings
}

// isSameJob reports whether two claims of one ID are for one job. After an update of a schema,
// the same request can have other days, and with them another home.
func (c *catalogCopy) isSameJob(a, b *pb.Listing) bool {
	return a.SameRequest(b) && (a.Home == b.Home || !c.knowsMeanings())
}

// MeansTheSame reports whether the retry of a waiting job was planned to ask what that job asks.
func (t *jobTable) MeansTheSame(retry *pb.Job) bool {
	first := t.Record(retry.Key()).Job
	return first.Claim.Dataset == retry.Claim.Dataset && first.Claim.Days() == retry.Claim.Days() &&
		(pb.RevisionIn(first.Plan) == pb.RevisionIn(retry.Plan) || bytes.Equal(first.Fingerprint, retry.Fingerprint))
}
