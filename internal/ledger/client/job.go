package client

import (
	"cmp"
	"crypto/sha256"
	"hash/crc32"
	"time"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

// Request is a job as the node that took it has planned and priced it. Nothing in it depends on a row.
type Request struct {
	ID      string
	Dataset uint32
	Claim   budget.Claim
	// Text is the request as the analyst made it. A retry must have the same bytes.
	Text []byte
	// Sent is Text without the days and the views that its node has filled in. If it is set, the ID is claimed for that.
	Sent []byte
	// IgnoresLimit lets a project's job be free though its analyst's limit is 0.
	IgnoresLimit bool
	// Fingerprint is equal for jobs that one draw can answer, if it is accurate enough.
	Fingerprint []byte
	// Searches describe the draws that the job would take free, and Scales the one that it would pay for.
	// Without searches, the job takes a draw that has its Fingerprint and no larger NoiseSize.
	Searches []Search
	Scales   privacy.Scales
	// Wholes finds the answers that the job's can be an excerpt of. If its own answer is such a one, it is also filed as Whole says.
	Wholes, Whole Search
	// UntriedWholes, unless it is nil, is what remains of Wholes after the node has turned an answer down.
	// A job that waits keeps all of Wholes, for the answers that are paid for later.
	UntriedWholes *Search
	Reuse         bool
	// ReuseOnly has a new job refused unless it is free. The ledger does not store it.
	ReuseOnly bool
	// AwaitsFree has a new job wait, and not pay, since what would make it free cannot be read just now.
	AwaitsFree bool
	Patience   time.Duration
	// Noise is what the cost pays for, as a receipt gives it. NoiseSize is ledger.NoiseSize of that.
	Noise     []byte
	NoiseSize float64
	Sampler   uint32
	// Data is the newest of the job's days that the node knows of.
	Data Pin
	// Tables has the positions of those that its answer follows from. If it is nil, any load of its days ends the reuse of that answer.
	Tables []uint32
	// Plan is the hash of the logical plan. It is nil for a job from before format 3, and for one that ended uncharged before release 0.5.0.
	Plan []byte
	// Meanings is MeaningsOf the view that it was planned under. A home with a later one turns a new job away.
	Meanings uint64
	// Derived is set if the node has worked the answer out from released ones. It then ends as Reused.
	Derived *Derived
	// Project is that of Claim, as its node has checked it. The ledger does not store it.
	Project *catalog.Project
	// Mark is as in apitypes.JobRequest.
	Mark uint32
	// Cells is the size of its result, if a node may have too little memory for that. Otherwise it is 0.
	Cells int
}

// Revision returns that of the schema that the job was planned under. It follows the hash in Plan, unless it is 0.
func (r *Request) Revision() uint64 { return pb.RevisionIn(r.Plan) }

// A Search finds a draw under one of its fingerprints whose scales are within its limits.
type Search struct {
	Fingerprints [][]byte
	Limits       privacy.Scales
}

// Pin names the data of some days by its content.
type Pin struct {
	Version uint64 // of the newest load of any of the days
	History uint64 // see catalog.Load; zero before format 3
}

// State is where a job stands in the ledger. All but Waiting are final, though a charge can be Abandoned.
type State int

// The states.
const (
	Waiting   = State(pb.State_STATE_WAITING)
	Charged   = State(pb.State_STATE_ANSWERED)
	Reused    = State(pb.State_STATE_REUSED)
	Refused   = State(pb.State_STATE_REFUSED)
	Cancelled = State(pb.State_STATE_CANCELLED)
	Expired   = State(pb.State_STATE_EXPIRED)
	// Abandoned is a job that was charged, or reuses one that was, and whose data is lost.
	Abandoned = State(pb.State_STATE_ABANDONED)
)

// Job is a request as its home has committed it.
type Job struct {
	Request
	State           State
	SubmittedMillis int64
	// CatalogVersion is how much of the catalog the home had applied when the job ended.
	CatalogVersion uint64
	// Revoked says that it was cancelled because its token was revoked.
	Revoked bool
	// Obstacle is why it waits, or why it did not run.
	Obstacle Obstacle
	// Head is the home's charge log just after the job's charge, if it had one.
	Head Head
	// Draw is what answers a job that is Charged or Reused. A listing leaves it out.
	Draw *Draw
	// Created says that the call which returned the job is the one that logged it.
	Created bool
	// Unsent is a cancellation that came before any request. Of its Request it has only the ID.
	Unsent bool

	// Unlisted says that it went ahead without its analyst's index. It is not known if Created.
	Unlisted bool

	owner uint32 // see pb.Job
}

func ownerOf(user *catalog.User) uint32 {
	return crc32.ChecksumIEEE([]byte(user.Name))
}

// isAnothers reports whether a job under a user's number may have been sent by a user whom the catalog has lost.
func (j *Job) isAnothers(user *catalog.User, view *catalog.View) bool {
	if j == nil || j.owner == ownerOf(user) || user.IsStandIn() {
		return false
	}
	return j.owner != 0 || view.Forks.IsShared(user.ID) // jobs from before release 0.3.0 name no owner
}

// Obstacle is empty for a job that has not been tried since it last could have run.
type Obstacle struct {
	Verdict     *budget.Verdict
	Unreachable []uint32 // shards
	NoData      bool     // no copy of some of its days is within reach
	Outdated    bool     // it waited through an upgrade or for later values, and cannot be answered rightly for its price
	Unchecked   bool     // it may be free, but what would make it so has yet to be read
	Unawaited   bool     // no database connection was found to wait for it
	Deserted    bool     // it was cancelled because the last of its database connections had left
}

// Head identifies all of one shard's charges on one dataset up to a point.
type Head struct {
	Charges uint64
	Chain   []byte
}

// Draw is what one charge paid for: the noise of one seed, on one version of the data.
// Its answer is in one of Seed, Stored and Inline, or in none while another node computes it.
type Draw struct {
	// Request is that of the job that paid.
	Request Request
	// CatalogVersion is how much of the catalog the home had applied at the charge.
	CatalogVersion uint64
	Data           Pin
	// Nonce names the charge. It is nil in format 1.
	Nonce         []byte
	ChargedMillis int64

	// Seed decides the noise of an answer that is still to be stored.
	Seed   *privacy.Seed
	Stored *StoredAnswer
	// Inline is the answer itself, which the ledger keeps if it is of format 1, or is a small Derived one.
	Inline     []byte
	Compressed bool
	// Purchases is set for an answer from shared tables, which no charge of its own paid for. See Derived.
	Purchases []byte
	// Whole is set for an excerpt, which is Inline or Stored. It is the answer that the charge paid for.
	Whole *StoredAnswer
}

// StoredAnswer says where the answer store has an answer.
type StoredAnswer struct {
	Millis int64 // of the charge
	SHA256 [sha256.Size]byte
	Stripe uint16
	Bytes  int
	// InVault is set only by whoever has just stored the answer, if the vault has the answer too.
	InVault bool
}

func (r *Request) message(user *catalog.User) *pb.Job {
	var scales *pb.Scales
	if len(r.Searches) > 0 {
		scales = pb.NewScales(r.Scales)
	}
	job := &pb.Job{
		Id: r.ID, Claim: pb.NewClaim(r.Dataset, r.Claim), Request: r.Text, RevokedAt: user.Standing(), UntilMillis: untilMillis(user),
		Fingerprint: r.Fingerprint, Searches: r.searchMessages(), Scales: scales, Reuse: r.Reuse, PatienceMillis: r.Patience.Milliseconds(),
		Noise: r.Noise, NoiseSize: r.NoiseSize, Sampler: r.Sampler,
		DataVersion: r.Data.Version, DataHistory: r.Data.History, Plan: r.Plan, Owner: ownerOf(user), Derived: r.Derived,
		Wholes: r.Wholes.message(), Whole: r.Whole.message(), Meanings: r.Meanings, Mark: r.Mark, Cells: uint32(r.Cells),
		IgnoresLimit: r.IgnoresLimit,
	}
	if r.Sent != nil {
		job.SentDigest = pb.DigestOf(r.Sent)
	}
	if r.Project != nil { // a job that waits must not outlast it, even if the catalog is too ill to end it
		ends := r.Project.Ends.UnixMilli()
		job.ProjectVersion, job.UntilMillis = r.Project.Changed, min(cmp.Or(job.UntilMillis, ends), ends)
	}
	if r.Tables != nil {
		job.Reads = &pb.Tables{Positions: r.Tables}
	}
	return job
}

func (r *Request) searchMessages() (searches []*pb.Search) {
	for _, search := range r.Searches {
		if r.Reuse {
			searches = append(searches, search.message())
		}
	}
	return searches
}

func (s Search) message() *pb.Search {
	if s.Fingerprints == nil {
		return nil
	}
	return &pb.Search{Fingerprints: s.Fingerprints, Limits: pb.NewScales(s.Limits)}
}

func (r *Request) key() *pb.JobKey { return &pb.JobKey{Analyst: uint32(r.Claim.Analyst), Id: r.ID} }

// requestOf leaves out what only a waiting job's record has.
func requestOf(job *pb.Job) Request {
	return Request{
		ID: job.Id, Dataset: job.Claim.Dataset, Claim: job.Claim.Budget(), Text: job.Request,
		Reuse: job.Reuse, Patience: time.Duration(job.PatienceMillis) * time.Millisecond,
		Noise: job.Noise, Sampler: job.Sampler, Plan: job.Plan, Mark: job.Mark, Cells: int(job.Cells), IgnoresLimit: job.IgnoresLimit,
	}
}

// JobOf returns a record as callers see it. original is the record that a reused one refers to.
func JobOf(record, original *pb.Record) *Job {
	job := &Job{
		Request: requestOf(record.Job), State: State(record.State), SubmittedMillis: record.SubmittedMillis,
		CatalogVersion: record.CatalogVersion, Revoked: record.Revoked, Obstacle: obstacleOf(record.Obstacle),
		Head: Head{record.Head.GetCharges(), record.Head.GetChain()}, Unsent: record.Unsent(),
		Unlisted: record.Job.Indexing == pb.Indexing_INDEXING_LATER, owner: record.Job.Owner,
	}
	if job.State == Waiting { // a record drops them once its answer is stored, and must read the same before and after
		job.Tables = record.Job.Reads.GetPositions()
	}
	if paid := cmp.Or(original, record); paid.State == pb.State_STATE_ABANDONED {
		job.State = Abandoned
	} else {
		job.Draw = drawOf(paid)
	}
	if excerpt, draw := record.Job.Derived, job.Draw; excerpt != nil && original != nil && draw != nil {
		draw.Whole = draw.Stored
		draw.takeAnswerOf(excerpt)
	}
	return job
}

// Cost returns what the job itself was charged on each of its days.
func (j *Job) Cost() privacy.Rho {
	if j.Head.Charges == 0 {
		return 0
	}
	return j.Claim.Cost
}

// Elsewhere reports whether another node is computing the answer.
func (r *Draw) Elsewhere() bool {
	return r != nil && r.Nonce != nil && r.Seed == nil && r.Stored == nil && r.Whole == nil
}

func storedIn(draw *pb.Draw) *StoredAnswer {
	return &StoredAnswer{
		Millis: draw.ChargedMillis, SHA256: [sha256.Size]byte(draw.AnswerSha256), Stripe: uint16(draw.AnswerStripe), Bytes: int(draw.AnswerBytes),
	}
}

func obstacleOf(obstacle *pb.Obstacle) Obstacle {
	return Obstacle{obstacle.GetVerdict(), obstacle.GetUnreachable(), obstacle.GetNoData(), obstacle.GetOutdated(), obstacle.GetUnchecked(), obstacle.GetUnawaited(), obstacle.GetDeserted()}
}

func drawOf(paid *pb.Record) *Draw {
	if derived := paid.Job.Derived; derived != nil {
		draw := &Draw{Request: requestOf(paid.Job), CatalogVersion: paid.CatalogVersion, Data: Pin{Version: paid.Job.DataVersion}, Purchases: derived.Purchases}
		draw.takeAnswerOf(derived)
		return draw
	}
	logged := paid.Draw
	if logged == nil {
		return nil
	}
	draw := &Draw{
		Request: requestOf(paid.Job), CatalogVersion: paid.CatalogVersion, Data: Pin{logged.DataVersion, logged.DataHistory},
		Nonce: logged.Nonce, ChargedMillis: logged.ChargedMillis, Inline: logged.Answer, Compressed: logged.Compressed,
	}
	switch {
	case logged.Nonce == nil: // format 1 has these in other places
		draw.Request.Claim.Cost, draw.Request.Noise = privacy.Rho(logged.Cost), logged.Noise
		draw.Data.Version = paid.Job.DataVersion
	case logged.Seed != nil:
		draw.Seed = (*privacy.Seed)(logged.Seed)
	case logged.AnswerSha256 != nil:
		draw.Stored = storedIn(logged)
	}
	return draw
}

// jobIn returns the job in a home's reply, or nil if it has none. A reply to the
// submission that was charged leaves out the request, so submitted stands in.
func jobIn(reply *pb.Reply, submitted *pb.Job) *Job {
	record := pb.Decode[pb.Record](reply.GetRecord())
	if record == nil {
		return nil
	}
	if record.Job == nil {
		record.Job = submitted
	}
	if reply.Obstacle != nil && record.State == pb.State_STATE_WAITING {
		record.Obstacle = reply.Obstacle
	}
	job := JobOf(record, pb.Decode[pb.Record](reply.Original))
	job.Created = reply.Created
	return job
}

// untilMillis returns when a user's waiting job is to be cancelled, or 0 for never. An operator gives a local token
// an end so that access ends. A provider's token lasts only minutes, and its end just asks its bearer to sign on again.
func untilMillis(user *catalog.User) int64 {
	if !user.IsLocal() {
		return 0
	}
	return max(0, user.Until.UnixMilli())
}
