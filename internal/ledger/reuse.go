package ledger

import (
	"encoding/binary"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

// maxKnownSources bounds shard.knownSources to about 20 MB.
const maxKnownSources = 1 << 18

// sourceKey returns where the releases that a job may share are noted, or nil.
func (s *shard) sourceKey(job *pb.Job) []byte {
	key := append([]byte{prefixSource}, job.Question...)
	switch s.datasets[job.Claim.Dataset].book.Settings().GetReuse() {
	case budget.Reuse_REUSE_ANYONE:
		return key
	case budget.Reuse_REUSE_OWN:
		return binary.BigEndian.AppendUint32(key, job.Claim.Analyst)
	}
	return nil
}

// sourceFor returns an earlier release that can answer the job, or nil. For
// one question, a release that cost at least as much is at least as accurate.
func (s *shard) sourceFor(job *pb.Job) *pb.Source {
	if !job.Reuse {
		return nil
	}
	if key := s.sourceKey(job); key != nil {
		if source := decode[pb.Source](s.store.Get(key)); source.GetCost() >= job.Claim.Cost {
			return source
		}
	}
	return nil
}

// reuse gives the record an earlier release, if there is one that will do.
func (s *shard) reuse(record *pb.Record) bool {
	source := s.sourceFor(record.Job)
	if source != nil {
		record.Release, record.Obstacle = decode[pb.Record](s.stored(jobKey{source.Analyst, source.Id})).Release, nil
	}
	return source != nil
}

// offerForReuse makes a release the source for its question, unless there is
// one as accurate. Most questions that come again are popular ones, so their
// sources' costs are kept in memory, which spares every replica a disk read.
func (s *shard) offerForReuse(job *pb.Job) {
	key := s.sourceKey(job)
	if key == nil || s.knownSources[string(key)] >= job.Claim.Cost {
		return
	}
	best := decode[pb.Source](s.store.Get(key)).GetCost()
	if best < job.Claim.Cost {
		s.store.Set(key, Encode(&pb.Source{Analyst: job.Claim.Analyst, Id: job.Id, Cost: job.Claim.Cost}))
		return
	}
	if len(s.knownSources) == maxKnownSources {
		clear(s.knownSources)
	}
	s.knownSources[string(key)] = best
}
