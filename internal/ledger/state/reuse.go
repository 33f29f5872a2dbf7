package state

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"

	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

const (
	// maxKnownSources bounds shard.knownSources to about 20 MB.
	maxKnownSources = 1 << 18
	questionBytes   = 24
)

// sourceName is a source's key, padded. Users count from 1, so the padding names none.
type sourceName [1 + questionBytes + 4]byte

// accuracy is what a job asks of a release, or what one gives.
type accuracy struct {
	cost      int64
	noiseSize float64 // zero for a job of format 1, which only its cost describes
}

func accuracyOf(job *pb.Job) accuracy { return accuracy{job.Claim.Cost, job.NoiseSize} }

func (a accuracy) satisfies(wanted accuracy) bool {
	return a.cost >= wanted.cost && (wanted.noiseSize == 0 || a.noiseSize <= wanted.noiseSize)
}

func (s *Shard) accuracyOfSource(source *pb.Source) accuracy {
	if source == nil || source.NoiseSize > 0 {
		return accuracy{source.GetCost(), source.GetNoiseSize()}
	}
	record := pb.Decode[pb.Record](s.Stored(pb.Key{Analyst: source.Analyst, ID: source.Id}))
	var noises []privacy.Noise
	// Only one of the two is present, and a node wrote it from these same types.
	_ = json.Unmarshal(slices.Concat(record.Job.Noise, record.Release.GetNoise()), &noises)
	return accuracy{source.Cost, ledger.NoiseSize(noises)}
}

// questionOf names what a job asks of the data as it is now. It may return nil.
func (s *Shard) questionOf(job *pb.Job) []byte {
	version := s.DataVersion(job.Claim)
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
func (s *Shard) sourceKey(job *pb.Job) []byte {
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

// SourceFor returns an earlier release that can answer the job, or nil.
func (s *Shard) SourceFor(job *pb.Job) *pb.Source {
	if !job.Reuse {
		return nil
	}
	key := s.sourceKey(job)
	if key == nil {
		return nil
	}
	best := pb.Decode[pb.Source](s.store.Get(key)) // from before format 3
	for encoded := range s.records.archive.All(key) {
		if offered := pb.Decode[pb.Source](encoded); offered.Replaces || !s.accuracyOfSource(best).satisfies(s.accuracyOfSource(offered)) {
			best = offered
		}
	}
	if !s.accuracyOfSource(best).satisfies(accuracyOf(job)) {
		return nil
	}
	return best
}

// reuse points the record at an earlier release, if there is one that will do. A logged reuse
// never falls back, so the release must be one that a node can compute, or has just read.
func (s *Shard) reuse(record *pb.Record, readable *pb.JobKey) bool {
	source := s.SourceFor(record.Job)
	if source == nil {
		return false
	}
	key := source.Key()
	if s.format >= FormatV3 && key != readable.Key() && s.unfinished.byKey[key] == nil {
		return false
	}
	record.Source, record.Obstacle = key.Message(), nil
	return true
}

// offerForReuse notes a release as a source for its question. It does not read the earlier
// ones: SourceFor chooses among them. It leaves out one that is known to lose that choice, so
// that a popular question has few. Replicas may differ in what they know, and not in the choice.
func (s *Shard) offerForReuse(job *pb.Job, unreadable bool) {
	key, offered := s.sourceKey(job), accuracyOf(job)
	if key == nil {
		return
	}
	var name sourceName
	copy(name[:], key)
	if !unreadable && offered.noiseSize > 0 && s.knownSources[name].satisfies(offered) {
		return
	}
	source := &pb.Source{Analyst: job.Claim.Analyst, Id: job.Id, Cost: offered.cost, NoiseSize: offered.noiseSize, Replaces: unreadable}
	s.records.archive.Add(key, pb.Encode(source))
	if len(s.knownSources) == maxKnownSources {
		clear(s.knownSources)
	}
	if offered.noiseSize > 0 {
		s.knownSources[name] = offered
	} else {
		delete(s.knownSources, name)
	}
}
