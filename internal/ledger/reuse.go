package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
)

const (
	// maxKnownSources bounds shard.knownSources to about 20 MB.
	maxKnownSources = 1 << 18
	questionBytes   = 24
)

// NoiseSize orders the noises of one question, whose scales all rise together.
// Costs cannot, since all that are below the least amount are rounded up to it.
func NoiseSize(noises []privacy.Noise) (size float64) {
	for _, noise := range noises {
		size += noise.Scale
	}
	return size
}

// accuracy is what a job asks of a release, or what one gives.
type accuracy struct {
	cost      int64
	noiseSize float64 // zero for a job of format 1, which only its cost describes
}

func accuracyOf(job *pb.Job) accuracy { return accuracy{job.Claim.Cost, job.NoiseSize} }

func (a accuracy) satisfies(wanted accuracy) bool {
	return a.cost >= wanted.cost && (wanted.noiseSize == 0 || a.noiseSize <= wanted.noiseSize)
}

func (s *shard) accuracyOfSource(source *pb.Source) accuracy {
	if source == nil || source.NoiseSize > 0 {
		return accuracy{source.GetCost(), source.GetNoiseSize()}
	}
	record := decode[pb.Record](s.stored(jobKey{source.Analyst, source.Id}))
	var noises []privacy.Noise
	// Only one of the two is present, and a node wrote it from these same types.
	_ = json.Unmarshal(slices.Concat(record.Job.Noise, record.Release.GetNoise()), &noises)
	return accuracy{source.Cost, NoiseSize(noises)}
}

// questionOf names what a job asks of the data as it is now, or returns nil.
func (s *shard) questionOf(job *pb.Job) []byte {
	version := s.dataVersion(job.Claim)
	if job.Fingerprint == nil {
		if version > job.DataVersion {
			return nil
		}
		return job.Question
	}
	var buffer [64]byte
	text := binary.BigEndian.AppendUint32(append(buffer[:0], job.Fingerprint...), job.Claim.Dataset)
	question := sha256.Sum256(binary.BigEndian.AppendUint64(text, version))
	return question[:questionBytes]
}

// sourceKey returns where the releases that a job may share are noted, or nil.
func (s *shard) sourceKey(job *pb.Job) []byte {
	scope := s.datasets[job.Claim.Dataset].book.Settings().GetReuse()
	if scope == budget.Reuse_REUSE_OFF {
		return nil
	}
	question := s.questionOf(job)
	if question == nil {
		return nil
	}
	key := append([]byte{prefixSource}, question...)
	if scope == budget.Reuse_REUSE_OWN {
		return binary.BigEndian.AppendUint32(key, job.Claim.Analyst)
	}
	return key
}

// sourceFor returns an earlier release that can answer the job, or nil.
func (s *shard) sourceFor(job *pb.Job) *pb.Source {
	if !job.Reuse {
		return nil
	}
	key := s.sourceKey(job)
	if key == nil {
		return nil
	}
	source := decode[pb.Source](s.store.Get(key))
	if !s.accuracyOfSource(source).satisfies(accuracyOf(job)) {
		return nil
	}
	return source
}

// reuse points the record at an earlier release, if there is one that will do.
func (s *shard) reuse(record *pb.Record) bool {
	source := s.sourceFor(record.Job)
	if source != nil {
		record.Source, record.Obstacle = &pb.JobKey{Analyst: source.Analyst, Id: source.Id}, nil
	}
	return source != nil
}

// offerForReuse makes a release the source for its question, unless there is
// one as accurate. Most questions that come again are popular ones, so their
// sources' accuracies are kept in memory, which spares every replica a disk read.
func (s *shard) offerForReuse(job *pb.Job) {
	key, offered := s.sourceKey(job), accuracyOf(job)
	if key == nil || s.knownSources[string(key)].satisfies(offered) {
		return
	}
	best := s.accuracyOfSource(decode[pb.Source](s.store.Get(key)))
	if !best.satisfies(offered) {
		delete(s.knownSources, string(key))
		s.store.Set(key, Encode(&pb.Source{Analyst: job.Claim.Analyst, Id: job.Id, Cost: offered.cost, NoiseSize: offered.noiseSize}))
		return
	}
	if len(s.knownSources) == maxKnownSources {
		clear(s.knownSources)
	}
	s.knownSources[string(key)] = best
}
