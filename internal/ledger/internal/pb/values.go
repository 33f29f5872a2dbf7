package pb

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// Key names a job. IDs belong to the analyst.
type Key struct {
	Analyst uint32
	ID      string
}

// Message returns the key as a message carries it.
func (k Key) Message() *JobKey { return &JobKey{Analyst: k.Analyst, Id: k.ID} }

// Key returns the name of the job.
func (j *Job) Key() Key { return Key{j.Claim.Analyst, j.Id} }

// Key returns the name of the job.
func (k *JobKey) Key() Key { return Key{k.GetAnalyst(), k.GetId()} }

// Key returns the name of the job.
func (w *Waiter) Key() Key { return Key{w.Claim.Analyst, w.Id} }

// Key returns the name of the job.
func (l *Listing) Key() Key { return Key{l.Analyst, l.Id} }

// Key returns the name of the job.
func (s *Original) Key() Key { return Key{s.Analyst, s.Id} }

// Digest stands for the request in an index. It is short, as it only tells one analyst's requests apart.
func (j *Job) Digest() []byte {
	if len(j.SentDigest) > 0 {
		return j.SentDigest
	}
	return DigestOf(j.Request)
}

// DigestOf names a request in the claims of its ID.
func DigestOf(request []byte) []byte {
	digest := sha256.Sum256(request)
	return digest[:16]
}

// RevisionIn returns the revision of the schema that follows the hash in a job's plan, or 0 if none does.
func RevisionIn(plan []byte) uint64 {
	const hashBytes = 16
	revision, _ := binary.Uvarint(plan[min(len(plan), hashBytes):])
	return revision
}

// IndexingAt says how a new job is indexed if nothing fails, given its home.
func (j *Job) IndexingAt(home, shards int) Indexing {
	if ledger.IndexShard(j.Claim.Analyst, shards) == home && j.Claim.Analyst != Buyer {
		return Indexing_INDEXING_HERE
	}
	return Indexing_INDEXING_DONE
}

// Listing returns a job's entry in its analyst's index.
func (j *Job) Listing(shards int) *Listing {
	listing := &Listing{Analyst: j.Claim.Analyst, Id: j.Id, Digest: j.Digest(), Home: uint32(ledger.Home(j.Claim.Days(), shards))}
	if j.MovedFrom != nil {
		listing.MovedAt = j.Meanings
	}
	return listing
}

// MayTakeOver reports whether another home's claim of a job's ID could be from an earlier meaning of its request.
func (j *Job) MayTakeOver(claim *Listing) bool {
	return j.MovedFrom == nil && j.Meanings > claim.MovedAt && bytes.Equal(j.Digest(), claim.Digest)
}

// SameRequest reports whether two claims of one ID are for the same request.
func (l *Listing) SameRequest(other *Listing) bool { return bytes.Equal(l.Digest, other.Digest) }

// AttemptID is an Attempt as a map key. The zero value is no attempt.
type AttemptID struct {
	Home           uint32
	Term, Sequence uint64
}

// ID may be called on nil.
func (a *Attempt) ID() AttemptID { return AttemptID{a.GetHome(), a.GetTerm(), a.GetSequence()} }

// EpochOf returns the epoch of a shard that the attempt names.
func (a *Attempt) EpochOf(shard int) uint64 {
	if at := slices.Index(a.RestoredShards, uint32(shard)); at >= 0 {
		return a.Epochs[at]
	}
	return 0
}

// AttemptOf returns the attempt that made a charge.
func AttemptOf(charge ledger.Charge) *Attempt {
	return &Attempt{Home: charge.Home, Term: charge.Term, Sequence: charge.Sequence}
}

// NewClaim returns a claim as a message carries it.
func NewClaim(dataset uint32, claim budget.Claim) *Claim {
	return &Claim{
		Dataset: dataset, Analyst: uint32(claim.Analyst), Cost: int64(claim.Cost),
		First: int32(claim.Days.First), Last: int32(claim.Days.Last),
		Slice: []byte(claim.Sliced.Slice), SlicedCost: int64(claim.Sliced.Cost), Version: claim.Sliced.Version,
		WideFirst: int32(claim.Wide.Days.First), WideLast: int32(claim.Wide.Days.Last), WideCost: int64(claim.Wide.Cost), Project: claim.Project,
	}
}

// Days returns the days that are read.
func (c *Claim) Days() day.Range { return ledger.Days(c.First, c.Last) }

// IsWide reports whether the claim has a wide part.
func (c *Claim) IsWide() bool { return c.WideCost != 0 }

// Wide returns that part.
func (c *Claim) Wide() budget.Wide { return budget.NewWide(c.WideFirst, c.WideLast, c.WideCost) }

// Charged returns the days that pay.
func (c *Claim) Charged() day.Range {
	if c.IsWide() {
		return c.Wide().Days
	}
	return c.Days()
}

// Budget returns the claim as a budget.Book takes it.
func (c *Claim) Budget() budget.Claim {
	return budget.Claim{
		Analyst: budget.Analyst(c.Analyst), Days: c.Days(), Cost: privacy.Rho(c.Cost),
		Sliced: slicing.Part{Slice: slicing.Slice(c.Slice), Cost: privacy.Rho(c.SlicedCost), Version: c.Version},
		Wide:   c.Wide(), Project: c.Project,
	}
}

// At returns a sliced claim with a Version, and any other as it is.
func (c *Claim) At(version uint64) *Claim {
	if len(c.Slice) == 0 {
		return c
	}
	claim := c.Budget()
	claim.Sliced.Version = version
	return NewClaim(c.Dataset, claim)
}

// Budget returns the claim as its budget.Book holds it.
func (h *Hold) Budget() budget.Claim {
	if h.OnBase {
		return h.Claim.Budget().Whole()
	}
	return h.Claim.Budget()
}

// Charge returns what the hold would add to its shard's charge log.
func (h *Hold) Charge() ledger.Charge {
	return ledger.Charge{
		Millis: h.SinceMillis, Analyst: h.Claim.Analyst, Days: h.Claim.Days(), Cost: privacy.Rho(h.Claim.Cost),
		Home: h.Attempt.Home, Term: h.Attempt.Term, Sequence: h.Attempt.Sequence, Sliced: h.Claim.Budget().Sliced, OnBase: h.OnBase,
		Wide: h.Claim.Wide(), Project: h.Claim.Project,
	}
}

// NoteDoubt marks a verdict, which may be nil, if a hold in doubt is on its tightest day.
func NoteDoubt(verdict *budget.Verdict, dataset uint32, inDoubt []*Hold) {
	for _, hold := range inDoubt {
		claim := hold.Claim
		if verdict != nil && claim.Dataset == dataset && claim.Charged().Contains(day.Day(verdict.Tightest)) {
			verdict.InDoubt = true
		}
	}
}

// Unsent reports whether a record is a cancellation that came before any request.
func (r *Record) Unsent() bool { return r.Job.Request == nil }

// NewScales returns scales as a message.
func NewScales(scales privacy.Scales) *Scales {
	return &Scales{Gaussian: scales.Gaussian, Laplace: scales.Laplace}
}

// Value undoes NewScales.
func (s *Scales) Value() privacy.Scales {
	return privacy.Scales{Gaussian: s.GetGaussian(), Laplace: s.GetLaplace()}
}

// Buyer is budget.Buyer, as messages give an analyst.
const Buyer = uint32(budget.Buyer)
