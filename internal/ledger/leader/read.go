package leader

import (
	"slices"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

const (
	// settleTimeout is how long a balance waits for open holds. One that
	// outlasts it is shown as held, so a released answer never looks free.
	settleTimeout = 2 * time.Second
	pagesPerRead  = 16
	// A long read takes up to a millisecond, and longReadGap leaves most of the time to jobs.
	longReadGap = 4 * time.Millisecond
	// mostStuck bounds one list of the jobs that nodes have failed to finish.
	mostStuck = 10_000
)

// reader has the reads that wait.
type reader struct {
	*termState
	proposals *proposals
	mail      *mail
	gate      *gate
	finisher  *finisher
	indexer   *indexer
	recovery  *recovery

	settling   []*settlingRead
	longReads  []longRead // oldest first
	longReadAt time.Time
}

type longRead struct {
	from  caller
	reply func() *pb.Reply
}

// settlingRead waits for the holds that were open when it arrived.
type settlingRead struct {
	from     caller
	read     *pb.Read
	holds    []*chase
	deadline time.Time
}

func (r *reader) read(from caller, read *pb.Read) {
	if r.IsBehind(read.Dataset, read.CatalogVersion) || read.Shipped && !r.Attached() || r.gate.awaitsCeiling(read) {
		r.gate.reply(from, &pb.Reply{Status: pb.Status_STATUS_BEHIND})
		return
	}
	switch read.Freshness {
	case pb.Freshness_FRESHNESS_LOOSE:
		r.answerRead(from, read)
	case pb.Freshness_FRESHNESS_CURRENT:
		r.proposals.barrier(func() { r.answerRead(from, read) })
	case pb.Freshness_FRESHNESS_SETTLED:
		r.proposals.barrier(func() { r.settle(from, read) })
	}
}

func (r *reader) settle(from caller, read *pb.Read) {
	waiting := &settlingRead{from: from, read: read, deadline: r.now.Add(settleTimeout)}
	for _, c := range r.recovery.chased {
		claim := c.hold.Claim
		if r.isOpen(c) && !c.inDoubt && claim.Dataset == read.Dataset && claim.Charged().Intersect(ledger.Days(read.First, read.Last)).Len() > 0 {
			waiting.holds = append(waiting.holds, c)
			r.recovery.askAbout(c)
		}
	}
	r.settling = append(r.settling, waiting)
}

func (r *reader) answerSettledReads() {
	r.settling = slices.DeleteFunc(r.settling, func(waiting *settlingRead) bool {
		for len(waiting.holds) > 0 && !r.isOpen(waiting.holds[0]) {
			waiting.holds = waiting.holds[1:]
		}
		if len(waiting.holds) > 0 && r.pending(waiting.deadline, settleTimeout) {
			return false
		}
		r.answerRead(waiting.from, waiting.read)
		return true
	})
}

func (r *reader) answerRead(to caller, read *pb.Read) {
	reply := &pb.Reply{Holds: r.recovery.inDoubt}
	defer r.replyToRead(to, read, reply)
	if read.OldestPin {
		reply.CatalogVersion = r.OldestPin(read.Dataset, ledger.Days(read.First, read.Last))
	}
	if read.Answers != nil {
		reply.Answers = r.ListAnswers(read.Answers)
	}
	if read.AnsweredJobs != nil {
		reply.AnsweredJobs = r.answeredJobsFor(read.AnsweredJobs)
	}
	if read.ListLacking {
		reply.Lacking = r.indexer.lackingIndexes()
	}
	if read.ListStuck {
		reply.Stuck = r.finisher.stuck(mostStuck)
	}
	if read.OldestPin || read.Dataset == 0 {
		return
	}
	d, days := r.Dataset(read.Dataset), ledger.Days(read.First, read.Last)
	analysts := make([]budget.Analyst, len(read.Analysts))
	for i, analyst := range read.Analysts {
		analysts[i] = budget.Analyst(analyst)
	}
	reply.Snapshot, reply.Head = d.Book().Export(days, analysts), d.Head()
	if !read.OnlyOwn {
		d.Book().ExportCounters(reply.Snapshot, days, read.Columns)
	} else if len(read.Columns) > 0 {
		reply.Snapshot.Runs = nil // the reader must keep the balances that came with its counters
	}
	for _, analyst := range analysts {
		d.Book().ExportOwnCounters(reply.Snapshot, days, read.Columns, analyst)
	}
	if read.ListProjects {
		reply.Projects = d.Book().Projects().IDs()
	}
	if read.Queue {
		d.Book().ExportQueue(reply.Snapshot, days)
	}
	if read.Reuse != nil {
		r.describeReuse(read.Reuse, reply)
	}
	if read.ListHolds {
		reply.CatalogVersion, reply.Restores, reply.ExactRestores = r.CatalogVersion(), r.ChargesAtRestores(d), d.ExactRestores()
		reply.Holds = slices.DeleteFunc(r.OpenHolds(), func(hold *pb.Hold) bool { return hold.Claim.Dataset != read.Dataset })
	}
}

func (r *reader) answeredJobsFor(read *pb.ReadAnsweredJobs) *pb.AnsweredJobs {
	if read.From != nil && read.From.Term != r.leadTerm {
		read.From.Page = 0
	}
	found := r.AnsweredJobs(read.Dataset, read.From)
	found.Next.Term = r.leadTerm
	return found
}

func (r *reader) replyToRead(to caller, read *pb.Read, reply *pb.Reply) {
	if to.shard != nil {
		r.mail.post(to, reply) // it is for a pass, like a survey
		return
	}
	r.gate.atGate(func(shipped bool) {
		// A loose read asks only that its version of the catalog is shipped. On a slow vault the newest entries never are.
		asksForVersion := read.Shipped && read.Freshness == pb.Freshness_FRESHNESS_LOOSE
		switch {
		case shipped || asksForVersion && r.gate.hasShippedVersion(read.CatalogVersion):
			r.mail.post(to, reply)
		case asksForVersion:
			r.mail.post(to, &pb.Reply{Status: pb.Status_STATUS_BEHIND})
		case !read.Shipped:
			r.mail.post(to, r.gate.spend.shownInOutage(read, reply))
		}
	})
}

// queueLongRead puts off a read that would hold up jobs if many came at once.
func (r *reader) queueLongRead(from caller, reply func() *pb.Reply) {
	if !slices.ContainsFunc(r.longReads, func(queued longRead) bool { return queued.from == from }) {
		r.longReads = append(r.longReads, longRead{from, reply})
	}
}

func (r *reader) answerLongRead() {
	if len(r.longReads) > 0 && !r.recently(r.longReadAt, longReadGap) {
		r.gate.reply(r.longReads[0].from, r.longReads[0].reply())
		r.longReads, r.longReadAt = r.longReads[1:], r.now
	}
	if len(r.longReads) > 0 {
		r.env.Wake(longReadGap)
	}
}

// chargesFor needs no barrier: the log only grows, and the reader has a head
// that says how much of it to expect.
func (r *reader) chargesFor(read *pb.ReadCharges) *pb.Reply {
	d := r.Dataset(read.Dataset)
	if d == nil {
		return &pb.Reply{Status: pb.Status_STATUS_BEHIND}
	}
	reply := &pb.Reply{Pages: d.Pages(read.Page, pagesPerRead)}
	for i := range reply.Pages {
		reply.Marks = append(reply.Marks, d.Marks(read.Page+uint64(i)))
	}
	return reply
}

// usageFor leaves out the analysts who have spent nothing.
func (r *reader) usageFor(read *pb.ReadUsage) *pb.Reply {
	d := r.Dataset(read.Dataset)
	if d == nil {
		return &pb.Reply{Status: pb.Status_STATUS_BEHIND}
	}
	reply := &pb.Reply{}
	for _, analyst := range read.Analysts {
		largest, total, days := d.Book().Usage(budget.Analyst(analyst), ledger.Days(read.First, read.Last))
		if days > 0 {
			reply.Usage = append(reply.Usage, &pb.Usage{Analyst: analyst, Largest: int64(largest), Total: total, Days: uint32(days)})
		}
	}
	return reply
}
