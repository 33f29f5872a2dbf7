package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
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

func (m *model) noteSubmission(sent *token, j *job) (index int) {
	m.submissions = append(m.submissions, &submission{j, sent, m.now, m.report.Counts[clockJump], m.boundSettings, m.logs[j.home].ledIndex})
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
	if record.Unsent() {
		return
	}
	j := m.jobOf(record.Job.Request)
	if record.State == pb.State_STATE_ABANDONED {
		m.noteAbandoned(j, record)
		return
	}
	if j.logged == nil {
		if j.id.void {
			failf("%v is logged after its cancellation was confirmed", j)
		}
		if j.conflicted {
			failf("%v is logged after it was told that its ID names another request", j)
		}
		m.checkID(j, record.Job)
		j.logged = record.Job
	}
	switch {
	case j.final != nil:
		m.shown(j, client.JobOf(record, m.paidFor(j)))
	case record.State != pb.State_STATE_WAITING:
		m.noteFinal(j, record)
	default:
		j.hasWaited = true
	}
	if key := record.Draw.GetAnswerSha256(); key != nil {
		if !m.answerStore[string(key)] || record.Draw.Seed != nil {
			failf("%v is called stored without its answer, or keeps its seed", j)
		}
		m.sameAnswer(j, key)
		j.stored, j.storedIn = true, cmp.Or(j.storedIn, m.logs[j.home].lastIndex)
	}
}

// noteAbandoned lets a steward give up only a charge whose loads the catalog has lost.
func (m *model) noteAbandoned(j *job, record *pb.Record) {
	pinned := record.Draw
	if j.stored || pinned.Seed != nil || m.dataset().History(pinned.DataVersion) == pinned.DataHistory {
		failf("%v is abandoned as %v", j, record)
	}
	j.abandoned = true
	m.count("job: " + record.State.String())
}

// checkID lets two requests share an ID only if they have different homes, one lacked an intent, and one of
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
		if other.home == j.home || !excused || !j.id.lacksIntent {
			failf("one ID names both %v and %v", other, j)
		}
		m.count("job: ID shared while its index was away")
	}
}

func (m *model) noteFinal(j *job, record *pb.Record) {
	sent := m.submissionOf(j.logged)
	justified := record.Draw == nil
	switch record.State {
	case pb.State_STATE_ANSWERED:
		m.checkWaited(j, record.Draw)
		m.noteCharge(j, record)
		justified = true
	case pb.State_STATE_REUSED:
		if record.Job.Derived != nil {
			m.checkDerived(j, record)
			break
		}
		original := m.originalOf(j, record)
		justified = justified && j.reuse && original != nil
		if justified {
			m.checkBinding(j, record, original.final.Draw)
			justified = !original.stored || original.storedIn > sent.ledIndex || !isUnreadable(original.answer)
		}
	case pb.State_STATE_REFUSED:
		if m.lacksFreeAnswer(j, record) {
			m.count("job: refused for want of its free answer")
			break
		}
		if j.claim.Project != 0 {
			justified = justified && m.projects.mayRefuse(j)
			break
		}
		limit, _ := m.limitsSince(sent.boundSettings, j.claim.Analyst)
		justified = justified && m.anyPayer(j.claim, func(b *block, part *pb.Claim) bool {
			isShort := func(load uint64) bool {
				return load >= b.loadAsOf(record.Job.DataVersion) &&
					(b.spendWith(b.answered, part, load) > blockCap || b.spendWith(b.answeredBy[slotOf(j.claim.Analyst)], part, load) > limit)
			}
			// The shard that refused it may have known of any load from the job's own on.
			return slices.ContainsFunc(b.loads, isShort) || j.claim.IsWide() && (isShort(record.Job.DataVersion) || m.passesShare(b, part))
		})
	case pb.State_STATE_CANCELLED:
		justified = justified && (j.id.cancelled || m.failsCheck(j) || sent.token.revokedAt != 0 || m.wasClosedAt(record.CatalogVersion))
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
	m.checkBinding(j, record, record.Draw)
	seed := string(record.Draw.Seed)
	if other := m.seeds[seed]; other != nil || seed == "" {
		failf("%v has no seed of its own", j)
	}
	m.seeds[seed] = &seedUse{}
	if m.dropped(j.claim, record.Draw.DataVersion) {
		failf("%v pins version %d, which has been dropped", j, record.Draw.DataVersion)
	}
	m.addAnswer(j, record.Draw.DataVersion, m.boundSettings)
}

// addAnswer counts an answer against the rows that it pins, whichever rows its shards held it for.
func (m *model) addAnswer(j *job, pinned, boundSettings uint64) {
	_, limit := m.limitsSince(boundSettings, j.claim.Analyst)
	if j.isPurchase() {
		limit = m.sharedLimit()
		m.count("job: shared table bought")
	}
	if j.claim.IsWide() {
		m.count("job: wide charge")
	}
	if j.claim.Project != 0 {
		m.projects.addAnswer(j)
	}
	for b, part := range m.payers(j.claim) {
		own, fold := &b.answeredBy[slotOf(j.claim.Analyst)], b.foldAsOf(pinned)
		if b.answered = b.answered.plus(part, fold, 1); j.claim.Project != 0 {
			continue
		}
		if *own = own.plus(part, fold, 1); own.spend() > limit {
			failf("%v takes its analyst to %d, past a confirmed limit of %d", j, own.spend(), limit)
		}
	}
}

// checkBinding holds a charge or a reuse to the confirmed revocations and loads.
func (m *model) checkBinding(j *job, record *pb.Record, draw *pb.Draw) {
	if sent := m.submissionOf(j.logged).token; sent.void {
		failf("%v is answered for the token %s, whose revocation was confirmed", j, sent.text)
	}
	least := record.Job.DataVersion
	for _, b := range m.blocksOf(j.claim) {
		least = max(least, b.boundLoad)
	}
	if draw.DataVersion < least && (record.Original == nil || !m.upkeep.mayReuse(j, draw.DataVersion, least)) {
		failf("%v is answered from version %d, after load %d was in force", j, draw.DataVersion, least)
	}
}

// originalOf returns the charged job that a reused one refers to, if that can answer it.
func (m *model) originalOf(j *job, record *pb.Record) *job {
	paid := m.ids[numberIn([]byte(record.Original.GetId()))].loggedAt(j.home)
	if paid == nil || paid.final.GetState() != pb.State_STATE_ANSWERED || paid.claim.Cost < j.claim.Cost ||
		paid.claim.First != j.claim.First || paid.claim.Last != j.claim.Last {
		return nil
	}
	return paid
}

// replied is promise 3. It sees what the ledger's client makes of each reply about a job.
func (m *model) replied(q question, stored *client.Job, err error) {
	unknown := errors.Is(err, client.ErrUnknownJob)
	if m.disaster != nil && err == nil && stored.Head.Charges > 0 && stored.Draw != nil && !stored.Draw.Elsewhere() {
		m.disaster.heads = append(m.disaster.heads, quotedHead{m.jobOf(stored.Text), stored.Head})
	}
	switch {
	case m.fork == nil && errors.Is(err, client.ErrNoRoom) && q.logged:
		failf("purchase %s is said not to fit after it was charged", q.about.text)
	case m.disaster != nil && err == nil && !stored.Unsent && stored.Draw == nil:
		m.disaster.lossless.noteState(m.jobOf(stored.Text), stored.State)
	case m.fork != nil || err != nil && !unknown:
	case q.tokenVoid:
		failf("job %s is shown to a token whose revocation was confirmed", q.about.text)
	case unknown:
		if q.logged {
			failf("job %s is called unknown after it was committed", q.about.text)
		}
	case stored.Unsent:
		if !q.about.cancelled {
			failf("job %s is called cancelled, and nobody asked for that", q.about.text)
		}
		q.about.ended = true
	case m.jobOf(stored.Text).logged == nil || m.jobOf(stored.Text).id != q.about:
		failf("job %s is given as %+v, which is not committed", q.about.text, stored)
	case stored.State == client.Waiting:
		if stored.Draw != nil {
			failf("job %s shows a seed while it waits", q.about.text)
		}
		m.count("job: told to wait")
	default:
		m.shown(m.jobOf(stored.Text), stored)
	}
}

// paidFor returns the first record of the job that a reused one refers to, or nil.
func (m *model) paidFor(j *job) *pb.Record {
	if j.final.Original == nil {
		return nil
	}
	return m.originalOf(j, j.final).final
}

// shown requires a job to show the end that was first committed.
func (m *model) shown(j *job, stored *client.Job) {
	if j.final == nil {
		failf("%v is given as %+v before that is committed", j, stored)
	}
	first, given := client.JobOf(j.final, m.paidFor(j)), *stored
	if given.State == client.Abandoned && m.jobOf(first.Draw.Request.Text).abandoned {
		return
	}
	if given.Created { // the reply leaves out what the node has sent
		given.Request, given.SubmittedMillis, given.Created = first.Request, first.SubmittedMillis, false
		given.Unlisted = first.Unlisted
	}
	if given.Draw != nil && j.final.Job.Derived != nil && j.final.Original != nil && bytes.Equal(given.Draw.Inline, first.Draw.Inline) { // an excerpt
		if whole := given.Draw.Whole; whole != nil {
			m.sameAnswer(m.jobOf(first.Draw.Request.Text), whole.SHA256[:])
		}
		given.Draw = first.Draw
	} else if given.Draw != nil && first.Draw != nil && first.Draw.Purchases == nil && bytes.Equal(given.Draw.Nonce, first.Draw.Nonce) {
		m.shownDraw(given.Draw)
		given.Draw = first.Draw
	}
	if proto.Equal(given.Obstacle.Verdict, first.Obstacle.Verdict) {
		given.Obstacle.Verdict = first.Obstacle.Verdict
	}
	if !reflect.DeepEqual(first, &given) {
		failf("%v is given as %+v, and its committed end is %v", j, stored, j.final)
	}
}

// shownDraw requires a draw to be what was first committed. It may have traded its seed
// for its answer's key.
func (m *model) shownDraw(draw *client.Draw) {
	if m.fork != nil {
		return
	}
	j := m.jobOf(draw.Request.Text)
	if j.final.GetDraw() == nil {
		failf("%v is given the draw %+v before that is committed", j, draw)
	}
	first, given := client.JobOf(j.final, nil).Draw, *draw
	given.Request.Sampler = first.Request.Sampler // each try has its own
	if given.Seed == nil {
		given.Seed, given.Stored = first.Seed, nil
	}
	if !reflect.DeepEqual(first, &given) {
		failf("%v is given the draw %+v, and its committed end is %v", j, draw, j.final)
	}
}
