package leader

import (
	"bytes"
	"slices"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// Much can change while a job waits, and a shard reads neither SQL nor answers. So every attempt on a
// waiting job starts with a check, in which the home asks its own node whatever is open, in this order:
//
//  1. After a withdrawal, may its analyst still send it? After an upgrade or a load of new values, is its plan still right?
//     Do its days still have all that it needs?
//  2. Is its answer an excerpt of one that somebody has since paid for?
//  3. Do the shared tables answer it, which could not be read when it came?
//
// Most jobs have no open question, and go on at once. The attempt can charge the job only after
// the node has answered all of them: doubt leaves it waiting. See journal/doubt-never-charges.md.

// A Question is what a home asks its node about a waiting job.
type Question struct {
	// Job is the node's until it has answered. It gives it its new plan, or its excerpt.
	Job *pb.Job
	// Withdrawal, unless it is 0, asks whether the job's analyst may still send it at this version of the catalog.
	Withdrawal uint64
	// Replan asks for the sampler, the fingerprint and the searches that are right for the job at DataVersion.
	Replan      bool
	DataVersion uint64
	// Whole, unless it is nil, asks for the job's excerpt of this record's answer, if it has one.
	Whole *pb.Record
	// SharedTables asks the node to submit the job's answer from those, if they have it.
	SharedTables bool
}

// check is the first part of an attempt on a waiting job.
type check struct {
	*leader
	attempt *attempt
	job     *pb.Job
	// cameInDoubt says that the job was queued because something that would make it free could not be read.
	cameInDoubt bool
	// unread has the whole answers that could not be read during this check.
	unread []pb.Key
}

// checked is what a leader remembers of a waiting job's checks.
type checked struct {
	// The searches that it got when it was last planned. An update that adds a value gives answers other names.
	plannedAt time.Time
	searches  []*pb.Search
	wholes    *pb.Search

	// useless has the whole answers that have no excerpt for it.
	useless []pb.Key
	// isNotShared says that the shared tables were read, and do not answer it.
	isNotShared bool
	// unreadUntil is when, by the shard's clock, this leader will have waited long for its free answer. It is 0 unless that was out of reach in the last attempt.
	unreadUntil time.Duration
}

// searchesLife bounds how late a review learns of an update's names.
const searchesLife = 30 * time.Second

// retry starts an attempt on a waiting job that has none. It returns the
// attempt if that is still under way.
func (l *leader) retry(key pb.Key, probe bool) *attempt {
	record := l.Record(key)
	job := record.Job
	job.UntilMillis = l.tokenEnd(job)
	a := &attempt{
		encoded: pb.Encode(job), key: job.Key(), claim: job.Claim, startedAt: l.now, checkedVersion: l.DataVersion(job.Claim),
		probe: probe, ordered: l.noteOn(key).clashed, needsAcceptance: job.Mark == ledger.ConnectionMark && !probe,
	}
	l.attempts[a.key] = a
	c := &check{leader: l, attempt: a, job: job, cameInDoubt: record.Obstacle.GetUnchecked()}
	c.checkAccessAndPlan()
	return l.attempts[key]
}

func (c *check) note() *note { return c.noteOn(c.attempt.key) }

// ask calls then with the node's finding, unless the job has ended meanwhile.
func (c *check) ask(questions *questionQueue, q *Question, then func(ledger.Finding)) {
	q.Job = c.job
	questions.ask(q, &c.attempt.isQueued, func(finding ledger.Finding) {
		if c.Waiter(c.attempt.key) == nil {
			c.stop()
		} else {
			then(finding)
		}
	})
}

// stop ends the attempt with no entry of its own.
func (c *check) stop() {
	c.attempt.block()
	c.endAttempt(c.attempt, state.Result{})
}

func (c *check) checkAccessAndPlan() {
	a := c.attempt
	stale := c.env.Staleness(c.job, a.checkedVersion)
	q := &Question{
		Withdrawal: c.Withdrawal(c.Waiter(a.key)), DataVersion: a.checkedVersion,
		Replan: stale != ledger.Staleness{} || c.job.Cells > 0, // the node that had the memory for it may have gone
	}
	switch {
	case c.awaitsDeletion(c.Waiter(a.key)): // even a hold would make that fail
		c.stop()
		return
	case c.env.IsBeingRevoked(a.key.Analyst, c.job.RevokedAt): // in an outage of the vault, the shard logs that only later
		c.planFor(a.claim.Dataset).bench(c.Waiter(a.key), c.now)
		c.stop()
		return
	case q.Withdrawal == 0 && c.isPast(c.job.UntilMillis):
		c.start(a, c.job) // its entry cancels it
		return
	case q.Withdrawal == 0 && !q.Replan:
		c.seekFreeAnswer()
		return
	}
	c.ask(&c.planning, q, func(finding ledger.Finding) {
		if q.Replan {
			finding = c.takePlan(finding)
		}
		switch finding {
		case ledger.Unknown:
			if stale.OlderSampler { // it may wait for the end of an upgrade, so others get its room
				c.planFor(a.claim.Dataset).bench(c.Waiter(a.key), c.now)
			}
			c.stop()
		case ledger.Unready:
			a.block().NoData = true
			c.planFor(a.claim.Dataset).bench(c.Waiter(a.key), c.now)
			c.stop()
		case ledger.Denied:
			c.proposeEnd(a.key, pb.State_STATE_EXPIRED, nil, c.stop) // which the shard makes a cancellation
		case ledger.Outdated:
			c.proposeEnd(a.key, pb.State_STATE_CANCELLED, &pb.Obstacle{Outdated: true}, c.stop)
		case ledger.Stands:
			c.outlast(q.Withdrawal)
		}
	})
}

// takePlan goes on with the job as it was planned again, which the log then puts in the stored one's place.
// Before format 4 the log cannot, so a job whose plan has changed waits for that.
func (c *check) takePlan(finding ledger.Finding) ledger.Finding {
	if finding == ledger.Stands {
		known := &c.note().checked
		known.plannedAt, known.searches, known.wholes = c.attempt.startedAt, c.job.Searches, c.job.Wholes
	}
	if c.WriteFormat() >= state.FormatV4 || finding == ledger.Denied {
		c.attempt.encoded = pb.Encode(c.job)
		return finding
	}
	stored := pb.Decode[pb.Job](c.attempt.encoded)
	if finding != ledger.Stands || c.job.Sampler != stored.Sampler || !bytes.Equal(c.job.Fingerprint, stored.Fingerprint) {
		return ledger.Unknown
	}
	c.job = stored
	return finding
}

// outlast logs that the job reads nothing which was withdrawn at a version, unless that is 0, and goes on.
func (c *check) outlast(withdrawal uint64) {
	if withdrawal == 0 {
		c.seekFreeAnswer()
		return
	}
	a := c.attempt
	end := &pb.End{Analyst: a.key.Analyst, Id: a.key.ID, Outlasts: withdrawal}
	c.propose(&pb.Command{Kind: &pb.Command_End{End: end}}, func(state.Result) {
		if c.Waiter(a.key) == nil {
			c.stop()
			return
		}
		c.job.RevokedAt = withdrawal
		a.encoded = pb.Encode(c.job)
		c.seekFreeAnswer()
	})
}

// seekFreeAnswer asks the next open question about a free answer, or starts the attempt if there is none.
// An answer to the very same question needs none, since the attempt looks for that itself.
func (c *check) seekFreeAnswer() {
	a, known := c.attempt, &c.note().checked
	whole, search := untriedWhole(c.Shard, c.job, slices.Concat(known.useless, c.unread))
	mayBeShared := c.cameInDoubt && !known.isNotShared && c.job.Reuse && c.OriginalFor(c.job) == nil
	switch {
	case whole == nil && (!mayBeShared || c.unread != nil):
		if c.unread != nil {
			a.given = &pb.Obstacle{Unchecked: true}
		}
		c.start(a, c.job)
	case whole != nil && whole.Draw.AnswerSha256 == nil: // it is still being computed
		c.unread = append(c.unread, whole.Job.Key())
		c.seekFreeAnswer()
	case c.reading.isFull():
		a.block().Unchecked = true
		c.stop()
	case whole != nil:
		c.ask(&c.reading, &Question{Whole: whole}, func(finding ledger.Finding) { c.takeExcerpt(finding, whole, search) })
	case slices.ContainsFunc(ledger.ShardsOf(a.claim.Charged(), c.shards), c.isDown):
		a.probe = true // nobody can list that shard's purchases, and the job could not pay there either
		c.start(a, c.job)
	default:
		c.ask(&c.reading, &Question{SharedTables: true}, func(finding ledger.Finding) {
			if known.isNotShared = finding == ledger.Stands; known.isNotShared {
				c.seekFreeAnswer()
				return
			}
			a.given = &pb.Obstacle{Unchecked: true}
			c.start(a, c.job)
		})
	}
}

// takeExcerpt decides the job by its excerpt of a whole answer, which a search finds. If it has none, the check goes on.
func (c *check) takeExcerpt(finding ledger.Finding, whole *pb.Record, search *pb.Search) {
	switch known := &c.note().checked; {
	case finding != ledger.Stands:
		c.unread = append(c.unread, whole.Job.Key())
		c.unreadable.add(search.Fingerprints...)
	case c.job.Derived == nil:
		known.useless = append(known.useless, whole.Job.Key())
	default:
		// As a new job would, it names the days' newest version. The whole answer may have outlived loads of other tables.
		c.job.Wholes, c.job.DataVersion, c.job.DataHistory = search, c.attempt.checkedVersion, whole.Draw.DataHistory
		c.attempt.encoded = pb.Encode(c.job)
		c.start(c.attempt, c.job)
		return
	}
	c.seekFreeAnswer()
}

// untriedWhole returns the record of a whole answer that may hold a job's, without any seed, or nil. It also returns a search
// that finds this very answer, since the shard takes an excerpt only of the one that its job's search finds first.
func untriedWhole(s *state.Shard, job *pb.Job, tried []pb.Key) (*pb.Record, *pb.Search) {
	if s.WholeFor(job) == nil || s.OriginalFor(job) != nil {
		return nil, nil
	}
	own := job.Wholes
	defer func() { job.Wholes = own }()
	searches := []*pb.Search{own}
	for at := range own.Fingerprints {
		one := own.Fingerprints[at : at+1]
		for _, scales := range s.ScalesUnder(job, &pb.Search{Fingerprints: one}) {
			if scales != nil && scales.Value().Within(own.Limits.Value()) {
				searches = append(searches, &pb.Search{Fingerprints: one, Limits: scales})
			}
		}
	}
	for _, job.Wholes = range searches {
		found := s.WholeFor(job)
		if found == nil || slices.Contains(tried, found.Key()) {
			continue
		}
		if whole := s.Record(found.Key()); whole.State == pb.State_STATE_ANSWERED {
			whole.Draw.Seed = nil
			return whole, job.Wholes
		}
	}
	return nil, nil
}

// hasNewWhole reports whether a whole answer that may hold a waiting job's has been paid for since its check.
func (l *leader) hasNewWhole(a *attempt) bool {
	if !a.reuses || searchStateOf(l.Dataset(a.claim.Dataset)) == a.searchedAt || l.Waiter(a.key) == nil {
		return false
	}
	whole, _ := untriedWhole(l.Shard, pb.Decode[pb.Job](a.encoded), l.noteOn(a.key).checked.useless)
	return whole != nil
}

// wholeSinceArrival returns the record of a whole answer that holds that of a new job which is about to pay, and was paid for since it came.
func (l *leader) wholeSinceArrival(a *attempt) []byte {
	if a.submitter == nil || !a.mayPayForPart() || searchStateOf(l.Dataset(a.claim.Dataset)) == a.searchedAt {
		return nil
	}
	return l.wholeRecord(a.job())
}

// mayPayForPart reports whether an attempt is about to pay for what a whole answer could give it free.
func (a *attempt) mayPayForPart() bool {
	return a.obstacle == nil && !a.probe && a.reuses && len(a.wholes.GetFingerprints()) > 0
}

// proposedWholes has, for each whole answer, the last attempt whose charge for it is proposed and not yet applied.
// No search finds that answer, though it is ahead in the log of any job that is proposed now.
type proposedWholes map[wholeKey]*attempt

// A wholeKey is the start of a whole answer's fingerprint.
type wholeKey [16]byte

func wholeKeyOf(job *pb.Job) (key wholeKey) {
	if fingerprints := job.Whole.GetFingerprints(); len(fingerprints) > 0 {
		copy(key[:], fingerprints[0])
	}
	return key
}

func (p proposedWholes) add(a *attempt) {
	if a.whole != (wholeKey{}) {
		p[a.whole] = a
	}
}

func (p proposedWholes) remove(a *attempt) {
	if p[a.whole] == a {
		delete(p, a.whole)
	}
}

// aheadOf returns an attempt whose answer may hold that of a job which is about to pay, or nil. A new job waits only once,
// or a stream of jobs whose answers are of no use to each other would be charged one entry at a time.
func (p proposedWholes) aheadOf(a *attempt) *attempt {
	if len(p) == 0 || !a.mayPayForPart() || a.submitter != nil && a.wasBehindWhole {
		return nil
	}
	for _, fingerprint := range a.wholes.Fingerprints {
		var key wholeKey
		if copy(key[:], fingerprint); p[key] != nil {
			return p[key]
		}
	}
	return nil
}

// wouldCancelInDoubt reports whether the shard would cancel a waiting job, if its entry were proposed now, for a reason that may yet
// prove to be none: a withdrawal that no node has checked it against, or a deletion that may fail.
// A change of the catalog that is proposed is ahead of that entry in the log, so it counts too.
func (l *leader) wouldCancelInDoubt(key pb.Key) bool {
	waiter := l.Waiter(key)
	if waiter == nil {
		return false
	}
	dataset := waiter.Claim.Dataset
	withdraws := func(r *pb.Revocation) bool {
		return r.User == key.Analyst && int(dataset) < len(r.WithdrawnAt) && r.WithdrawnAt[dataset] > waiter.RevokedAt
	}
	return l.Withdrawal(waiter) != 0 || slices.ContainsFunc(l.configuring.GetRevocations(), withdraws) ||
		l.awaitsDeletion(waiter) || l.isClosing(dataset)
}

// isClosing reports whether a change of the catalog that closes a dataset is proposed.
func (l *leader) isClosing(dataset uint32) bool {
	return slices.ContainsFunc(l.configuring.GetDatasets(), func(change *pb.DatasetChange) bool { return change.Id == dataset && change.Closed })
}

// mayReopen reports whether a dataset is closed for a deletion or a payment, either of which may fail.
func (t *termState) mayReopen(dataset uint32) bool {
	return t.Dataset(dataset).IsClosed() && !t.env.IsDeleted(dataset)
}

// awaitsDeletion reports whether a waiting job's dataset is closed for a deletion that may yet fail, and its token is still good.
func (t *termState) awaitsDeletion(waiter *pb.Waiter) bool {
	claim := waiter.Claim
	return t.mayReopen(claim.Dataset) && !t.IsRevoked(claim.Analyst, waiter.RevokedAt)
}
