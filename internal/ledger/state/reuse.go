package state

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

const (
	questionBytes = 24
	// samplerOf070 is that of release 0.7.0. No job has it before every replica does.
	samplerOf070 = 6
)

// accuracy is what a job asks of a draw, or what one gives.
type accuracy struct {
	cost      int64
	noiseSize float64    // zero for a job of format 1, which only its cost describes
	scales    *pb.Scales // nil for a job that was planned before every node ran 0.4.0
}

// A reuseIndex files paid answers by their questions, and finds one that can answer a new job free.
type reuseIndex struct {
	*common
	catalogCopy *catalogCopy
	jobTable    *jobTable

	offers offers
}

func accuracyOf(job *pb.Job) accuracy { return accuracy{job.Claim.Cost, job.NoiseSize, job.Scales} }

// satisfies goes by the noise alone where it can, since a release may price the same noise differently.
func (x *reuseIndex) satisfies(a, wanted accuracy) bool {
	if wanted.scales != nil {
		return a.scales.Value().Within(wanted.scales.Value())
	}
	if x.format >= FormatV3 && a.noiseSize > 0 && wanted.noiseSize > 0 {
		return a.noiseSize <= wanted.noiseSize
	}
	return a.cost >= wanted.cost && (wanted.noiseSize == 0 || a.noiseSize <= wanted.noiseSize)
}

// accuracyOfOriginal returns enough of a draw's accuracy to compare it with another. What an earlier
// format did not note in the original is read from the record of the job that paid.
func (x *reuseIndex) accuracyOfOriginal(original *pb.Original, other accuracy) accuracy {
	if original.Scales != nil || original.NoiseSize > 0 && other.scales == nil {
		return accuracy{original.Cost, original.NoiseSize, original.Scales}
	}
	record := pb.Decode[pb.Record](x.jobTable.Stored(pb.Key{Analyst: original.Analyst, ID: original.Id}))
	var noises []privacy.Noise
	// Only one of the two is present, and a node wrote it from these same types.
	_ = json.Unmarshal(slices.Concat(record.Job.Noise, record.Draw.GetNoise()), &noises)
	return accuracy{original.Cost, ledger.NoiseSize(noises), pb.NewScales(privacy.ScalesOf(noises))}
}

// questionOf names what a job asks, under one of its fingerprints, of the rows that it reads as they are now. It may return nil.
func (x *reuseIndex) questionOf(job *pb.Job, fingerprint []byte) []byte {
	rows := vintageOf(job, x.catalogCopy.datasets[job.Claim.Dataset], x.catalogCopy.fork)
	if fingerprint == nil {
		if rows.now > job.DataVersion {
			return nil
		}
		return job.Question
	}
	var buffer [64]byte
	text := binary.BigEndian.AppendUint32(append(buffer[:0], fingerprint...), job.Claim.Dataset)
	text = binary.BigEndian.AppendUint64(text, rows.filed)
	if rows.fork != 0 {
		text = binary.BigEndian.AppendUint64(text, rows.fork)
	}
	question := sha256.Sum256(text)
	return question[:questionBytes]
}

// originalKeys returns where the draws for a job's question are noted: those that anyone may be
// given, and its own analyst's. Both are nil if it has no question.
func (x *reuseIndex) originalKeys(job *pb.Job, fingerprint []byte) (shared, own []byte) {
	question := x.questionOf(job, fingerprint)
	if question == nil {
		return nil, nil
	}
	own = binary.BigEndian.AppendUint32(append([]byte{prefixOriginal}, question...), job.Claim.Analyst)
	return own[:1+len(question)], own
}

func (x *reuseIndex) scopeOf(job *pb.Job) budget.Reuse {
	return x.catalogCopy.datasets[job.Claim.Dataset].book.Settings().GetReuse()
}

func (x *reuseIndex) mayReuse(job *pb.Job) bool {
	if !job.Reuse || x.scopeOf(job) == budget.Reuse_REUSE_OFF || x.catalogCopy.mayBeForgotten(job.Claim) {
		return false
	}
	// A limit of 0 allows nothing. Replicas of release 0.3.0 do not know this rule, so it waits for format 4.
	limit, limited := x.catalogCopy.datasets[job.Claim.Dataset].book.Settings().Limit(budget.Analyst(job.Claim.Analyst))
	return !limited || limit != 0 || job.IgnoresLimit || x.WriteFormat() < FormatV4
}

// OriginalFor returns an earlier draw that can answer the job, or nil.
func (x *reuseIndex) OriginalFor(job *pb.Job) *pb.Original { return x.originalBy(job, job.Searches...) }

// WholeFor returns an earlier draw that the job's answer can be worked out from, or nil.
func (x *reuseIndex) WholeFor(job *pb.Job) *pb.Original {
	if job.Wholes == nil {
		return nil
	}
	return x.originalBy(job, job.Wholes)
}

// ScalesUnder returns those of all the draws that a job's search, which may be nil, would find if it had no limits.
func (x *reuseIndex) ScalesUnder(job *pb.Job, search *pb.Search) (scales []*pb.Scales) {
	if !x.mayReuse(job) {
		return nil
	}
	for _, fingerprint := range search.GetFingerprints() {
		shared, own := x.originalKeys(job, fingerprint)
		originals := x.originalsUnder(own)
		if x.scopeOf(job) == budget.Reuse_REUSE_ANYONE {
			originals = append(originals, x.originalsUnder(shared)...)
		}
		for _, original := range vintageOf(job, x.catalogCopy.datasets[job.Claim.Dataset], x.catalogCopy.fork).inUse(originals) {
			scales = append(scales, original.Scales)
		}
	}
	return scales
}

func (x *reuseIndex) originalBy(job *pb.Job, searches ...*pb.Search) *pb.Original {
	if !x.mayReuse(job) {
		return nil
	}
	original := x.search(job, searches)
	// Until the shard has heard of a fork, one version may name two loads.
	if history := original.GetDataHistory(); history != 0 && job.DataHistory != 0 && history != job.DataHistory &&
		job.DataVersion == vintageOf(job, x.catalogCopy.datasets[job.Claim.Dataset], x.catalogCopy.fork).versionOf(original) {
		return nil
	}
	return original
}

// search returns a draw that is at least as accurate as a job asks, in every statistic.
func (x *reuseIndex) search(job *pb.Job, searches []*pb.Search) *pb.Original {
	if len(searches) == 0 {
		return x.searchAs030(job)
	}
	for _, search := range searches {
		for _, fingerprint := range search.Fingerprints {
			if original := x.originalWith(job, fingerprint, accuracy{scales: search.Limits}); original != nil {
				return original
			}
		}
	}
	return nil
}

// searchAs030 compares the sums of scales, as a replica of release 0.3.0 or earlier does with the same entry of the log.
func (x *reuseIndex) searchAs030(job *pb.Job) *pb.Original {
	original := x.originalWith(job, job.Fingerprint, accuracyOf(job))
	for _, alike := range job.Alikes {
		if original == nil && alike.Wants > 0 {
			original = x.originalWith(job, alike.Fingerprint, accuracy{cost: job.Claim.Cost, noiseSize: alike.Wants})
		}
	}
	return original
}

// originalWith looks under one fingerprint. From format 3 on, an analyst's own draw
// will do under whichever scope it was paid for.
func (x *reuseIndex) originalWith(job *pb.Job, fingerprint []byte, wanted accuracy) *pb.Original {
	first, second := x.originalKeys(job, fingerprint)
	if first == nil {
		return nil
	}
	if x.scopeOf(job) == budget.Reuse_REUSE_OWN {
		first, second = second, first
	}
	if original := x.originalUnder(first, job, wanted); original != nil || x.format < FormatV3 {
		return original
	}
	if original := x.originalUnder(second, job, wanted); original.GetAnalyst() == job.Claim.Analyst {
		return original
	}
	return nil
}

// originalUnder returns the newest draw that will do.
func (x *reuseIndex) originalUnder(key []byte, job *pb.Job, wanted accuracy) *pb.Original {
	originals := x.originalsUnder(key)
	if originals == nil {
		return nil
	}
	for _, original := range slices.Backward(vintageOf(job, x.catalogCopy.datasets[job.Claim.Dataset], x.catalogCopy.fork).inUse(originals)) {
		if x.satisfies(x.accuracyOfOriginal(original, wanted), wanted) {
			return original
		}
	}
	return nil
}

// reuse points the record at an earlier draw, if there is one that will do. A logged reuse
// never falls back, so the draw must be one that a node can compute, or has just read.
func (x *reuseIndex) reuse(record *pb.Record, readable *pb.JobKey) bool {
	original := x.OriginalFor(record.Job)
	if original == nil {
		return false
	}
	key := original.Key()
	if x.format >= FormatV3 && key != readable.Key() && x.jobTable.unfinished.byKey[key] == nil {
		return false
	}
	record.Original, record.Obstacle = key.Message(), nil
	return true
}

// noteUnreadable marks the draw that a refused job would have reused.
func (x *reuseIndex) noteUnreadable(job *pb.Job) {
	x.markUnreadable(job, x.OriginalFor(job), append([][]byte{job.Fingerprint}, job.Whole.GetFingerprints()...))
}

// markUnreadable makes any leader let the next draw take the place of one, which may be nil. Only a key's newest draw can keep a new one out.
func (x *reuseIndex) markUnreadable(job *pb.Job, unread *pb.Original, fingerprints [][]byte) {
	if unread == nil || job.Sampler < samplerOf070 {
		return
	}
	for _, fingerprint := range fingerprints {
		shared, own := x.originalKeys(job, fingerprint)
		for _, key := range [][]byte{shared, own} {
			if key == nil {
				continue
			}
			originals := x.originalsUnder(key)
			if last := len(originals) - 1; last >= 0 && originals[last].Key() == unread.Key() {
				originals[last].Unreadable = true
				x.setOriginals(key, originals)
				x.offers.forget(key)
			}
		}
	}
}

// offerForReuse notes a draw as an original for its question.
func (x *reuseIndex) offerForReuse(job *pb.Job, history uint64, unreadable bool) {
	x.offerWith(job, job.Fingerprint, accuracyOf(job), history, unreadable)
	for _, fingerprint := range job.Whole.GetFingerprints() {
		x.offerWith(job, fingerprint, accuracy{job.Claim.Cost, job.NoiseSize, job.Whole.Limits}, history, unreadable)
	}
	for _, alike := range job.Alikes {
		if alike.Gives > 0 {
			x.offerWith(job, alike.Fingerprint, accuracy{cost: job.Claim.Cost, noiseSize: alike.Gives}, history, unreadable)
		}
	}
}

// offerWith notes a draw under one fingerprint. One that is paid for while the scope
// is narrower than anyone stays its analyst's own for good.
func (x *reuseIndex) offerWith(job *pb.Job, fingerprint []byte, offered accuracy, history uint64, unreadable bool) {
	shared, own := x.originalKeys(job, fingerprint)
	if shared == nil {
		return
	}
	if x.scopeOf(job) == budget.Reuse_REUSE_ANYONE {
		x.offerUnder(shared, job, offered, history, unreadable)
	}
	if x.scopeOf(job) == budget.Reuse_REUSE_OWN || x.format >= FormatV3 {
		x.offerUnder(own, job, offered, history, unreadable)
	}
}
