package clustersim

import (
	"bytes"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

// This file has the model's checks on how each job is logged and ends.

// jumpAllowance is how much of a forward jump a leader may take for time that has passed.
// A real node's clock has a monotonic reading, which a simulated time.Time cannot have.
const jumpAllowance = 250 * time.Millisecond

type settingsChange struct {
	version  uint64
	settings *budget.Settings
}

func (m *model) noteSettings(version uint64, settings *budget.Settings) {
	m.settings = append(m.settings, settingsChange{version, settings})
}

// limitsSince returns the lowest and highest limit that an analyst has had from a version on.
func (m *model) limitsSince(version uint64, analyst uint32) (lowest, highest int64) {
	lowest = math.MaxInt64
	for _, change := range m.settings {
		limit, limited := change.settings.Limits[analyst]
		if !limited {
			limit = math.MaxInt64
		}
		if change.version >= version {
			lowest, highest = min(lowest, limit), max(highest, limit)
		}
	}
	return lowest, highest
}

func (m *model) noteSubmission(sent *token) (index int) {
	m.submissions = append(m.submissions, &submission{sent, m.now, m.report.Counts[clockJump], m.boundSettings})
	return len(m.submissions) - 1
}

// loggedAt returns the request with this ID that a shard has committed, or nil.
func (id *jobID) loggedAt(shard int) *job {
	for _, j := range id.jobs {
		if j.home == shard && j.logged != nil {
			return j
		}
	}
	return nil
}

// noteRecord sees a job's record after each entry that may have changed it.
func (m *model) noteRecord(record *pb.Record) {
	j := m.jobOf(record.Job)
	if j.logged == nil {
		m.checkID(j, record.Job)
		j.logged = record.Job
	}
	switch {
	case j.final != nil:
		m.shown(j, record)
	case record.State != pb.State_STATE_WAITING:
		m.noteFinal(j, record)
	}
	if key := record.Release.GetAnswerSha256(); key != nil {
		if !m.answerStore[string(key)] || record.Release.Seed != nil {
			failf("%v is called stored without its answer, or keeps its seed", j)
		}
		m.sameAnswer(j, key)
		j.stored = true
	}
}

// checkID lets two requests share an ID only if they have different homes, and one of
// them went ahead when its home could reach neither the index nor the other.
func (m *model) checkID(j *job, logged *pb.Job) {
	for _, other := range j.id.jobs {
		if other.logged == nil {
			continue
		}
		excused := other.logged.Indexing == pb.Indexing_INDEXING_LATER
		if logged.Indexing == pb.Indexing_INDEXING_LATER {
			excused = !j.reachesFirst
		}
		if other.home == j.home || !excused {
			failf("one ID names both %v and %v", other, j)
		}
		m.count("job: ID shared while its index was away")
	}
}

func (m *model) noteFinal(j *job, record *pb.Record) {
	sent := m.submissionOf(record.Job)
	justified := record.Release == nil
	switch record.State {
	case pb.State_STATE_ANSWERED:
		m.noteCharge(j, record)
		justified = true
	case pb.State_STATE_REUSED:
		source := m.sourceOf(j, record)
		justified = justified && j.reuse && source != nil
		if justified {
			m.checkBinding(j, record, source.final.Release)
		}
	case pb.State_STATE_REFUSED:
		limit, _ := m.limitsSince(sent.boundSettings, j.claim.Analyst)
		justified = justified && slices.ContainsFunc(m.blocksOf(j.claim), func(b block) bool {
			return b.answered+j.claim.Cost > blockCap || b.answeredBy[j.claim.Analyst]+j.claim.Cost > limit
		})
	case pb.State_STATE_CANCELLED:
		justified = justified && (j.id.cancelled || sent.token.revokedAt != 0)
	case pb.State_STATE_EXPIRED:
		allowance := time.Duration(m.report.Counts[clockJump]-sent.clockJumps) * jumpAllowance
		if waited := m.now - sent.at; waited+allowance+time.Millisecond < j.patience {
			failf("%v expires after %v of its patience of %v", j, waited, j.patience)
		}
	}
	if !justified {
		failf("%v has no reason to end as %v", j, record)
	}
	j.final = record
	m.count("job: " + record.State.String())
}

func (m *model) noteCharge(j *job, record *pb.Record) {
	m.checkBinding(j, record, record.Release)
	seed := string(record.Release.Seed)
	if other := m.seeds[seed]; other != nil || seed == "" {
		failf("%v has no seed of its own", j)
	}
	m.seeds[seed] = &draw{}
	if m.dropped(j.claim, record.Release.DataVersion) {
		failf("%v pins version %d, which has been dropped", j, record.Release.DataVersion)
	}
	_, limit := m.limitsSince(m.boundSettings, j.claim.Analyst)
	for i := range m.blocksOf(j.claim) {
		b := &m.blocksOf(j.claim)[i]
		b.answered += j.claim.Cost
		b.answeredBy[j.claim.Analyst] += j.claim.Cost
		if spent := b.answeredBy[j.claim.Analyst]; spent > limit {
			failf("%v takes its analyst to %d, past a confirmed limit of %d", j, spent, limit)
		}
	}
}

// checkBinding holds a charge or a reuse to the confirmed revocations and loads.
func (m *model) checkBinding(j *job, record *pb.Record, release *pb.Release) {
	if sent := m.submissionOf(record.Job).token; sent.void {
		failf("%v is answered for the token %s, whose revocation was confirmed", j, sent.text)
	}
	least := record.Job.DataVersion
	for _, b := range m.blocksOf(j.claim) {
		least = max(least, b.boundLoad)
	}
	if release.DataVersion < least {
		failf("%v is answered from version %d, after load %d was in force", j, release.DataVersion, least)
	}
}

// sourceOf returns the charged job that a reused one refers to, if that can answer it.
func (m *model) sourceOf(j *job, record *pb.Record) *job {
	paid := m.ids[numberIn([]byte(record.Source.GetId()))].loggedAt(j.home)
	if paid == nil || paid.final.GetState() != pb.State_STATE_ANSWERED || paid.claim.Cost < j.claim.Cost ||
		paid.claim.First != j.claim.First || paid.claim.Last != j.claim.Last {
		return nil
	}
	return paid
}

// replied is promise 3. It sees each reply about a job as it reaches a node.
func (m *model) replied(q *question, stored *storedJob) {
	j := q.about.loggedAt(q.shard)
	switch {
	case m.fork != nil:
	case q.tokenVoid:
		failf("job %s is shown to a token whose revocation was confirmed", q.about.text)
	case stored == nil:
		if q.logged {
			failf("%v is called unknown after it was committed", j)
		}
	case j == nil:
		failf("job %s is given as %v before it is committed", q.about.text, stored.Record)
	case stored.State == pb.State_STATE_WAITING:
		if stored.Release != nil {
			failf("%v shows a seed while it waits", j)
		}
		m.count("job: told to wait")
	case stored.Job == nil && !bytes.Equal(j.digest, q.submitted.GetDigest()):
		failf("another request is given the charge of %v", j)
	default:
		m.shown(j, stored.Record)
		if stored.State == pb.State_STATE_REUSED {
			m.shown(m.sourceOf(j, stored.Record), stored.paid)
		}
	}
}

// shown requires a record to show the end that was first committed. It may leave out
// the job, and may have traded its seed for its answer's key.
func (m *model) shown(j *job, record *pb.Record) {
	if m.fork != nil {
		return
	}
	if j.final == nil {
		failf("%v is given as %v before that is committed", j, record)
	}
	first := proto.CloneOf(j.final)
	if record.Job == nil {
		first.Job, first.SubmittedMillis = nil, 0
	}
	if now := record.Release; first.Release != nil && now.GetAnswerSha256() != nil {
		first.Release.Seed = nil
		first.Release.AnswerSha256, first.Release.AnswerBytes = now.AnswerSha256, now.AnswerBytes
	}
	if !proto.Equal(first, record) {
		failf("%v is given as %v, and its committed end is %v", j, record, j.final)
	}
}
