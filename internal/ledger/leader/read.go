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

func (l *leader) read(from caller, read *pb.Read) {
	if l.IsBehind(read.Dataset, read.CatalogVersion) || read.Shipped && !l.Attached() || l.awaitsCeiling(read) {
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_BEHIND})
		return
	}
	switch read.Freshness {
	case pb.Freshness_FRESHNESS_LOOSE:
		l.answerRead(from, read)
	case pb.Freshness_FRESHNESS_CURRENT:
		l.barrier(func() { l.answerRead(from, read) })
	case pb.Freshness_FRESHNESS_SETTLED:
		l.barrier(func() { l.settle(from, read) })
	}
}

func (l *leader) settle(from caller, read *pb.Read) {
	waiting := &settlingRead{from: from, read: read, deadline: l.now.Add(settleTimeout)}
	for _, c := range l.chased {
		claim := c.hold.Claim
		if l.isOpen(c) && !c.inDoubt && claim.Dataset == read.Dataset && claim.Charged().Intersect(ledger.Days(read.First, read.Last)).Len() > 0 {
			waiting.holds = append(waiting.holds, c)
			l.askAbout(c)
		}
	}
	l.settling = append(l.settling, waiting)
}

func (l *leader) answerSettledReads() {
	l.settling = slices.DeleteFunc(l.settling, func(waiting *settlingRead) bool {
		for len(waiting.holds) > 0 && !l.isOpen(waiting.holds[0]) {
			waiting.holds = waiting.holds[1:]
		}
		if len(waiting.holds) > 0 && l.pending(waiting.deadline, settleTimeout) {
			return false
		}
		l.answerRead(waiting.from, waiting.read)
		return true
	})
}

func (l *leader) answerRead(to caller, read *pb.Read) {
	reply := &pb.Reply{Holds: l.inDoubt}
	defer l.replyToRead(to, read, reply)
	if read.OldestPin {
		reply.CatalogVersion = l.OldestPin(read.Dataset, ledger.Days(read.First, read.Last))
	}
	if read.Answers != nil {
		reply.Answers = l.ListAnswers(read.Answers)
	}
	if read.AnsweredJobs != nil {
		reply.AnsweredJobs = l.answeredJobsFor(read.AnsweredJobs)
	}
	if read.ListLacking {
		reply.Lacking = l.lackingIndexes()
	}
	if read.ListStuck {
		reply.Stuck = l.stuck(mostStuck)
	}
	if read.OldestPin || read.Dataset == 0 {
		return
	}
	d, days := l.Dataset(read.Dataset), ledger.Days(read.First, read.Last)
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
		l.describeReuse(read.Reuse, reply)
	}
	if read.ListHolds {
		reply.CatalogVersion, reply.Restores, reply.ExactRestores = l.CatalogVersion(), l.ChargesAtRestores(d), d.ExactRestores()
		reply.Holds = slices.DeleteFunc(l.OpenHolds(), func(hold *pb.Hold) bool { return hold.Claim.Dataset != read.Dataset })
	}
}

func (l *leader) answeredJobsFor(read *pb.ReadAnsweredJobs) *pb.AnsweredJobs {
	if read.From != nil && read.From.Term != l.leadTerm {
		read.From.Page = 0
	}
	found := l.AnsweredJobs(read.Dataset, read.From)
	found.Next.Term = l.leadTerm
	return found
}

func (l *leader) replyToRead(to caller, read *pb.Read, reply *pb.Reply) {
	if to.shard != nil {
		l.post(to, reply) // it is for a pass, like a survey
		return
	}
	l.atGate(func(shipped bool) {
		switch {
		case shipped:
			l.post(to, reply)
		case !read.Shipped:
			l.post(to, l.spend.shownInOutage(read, reply))
		}
	})
}

// queueLongRead puts off a read that would hold up jobs if many came at once.
func (l *leader) queueLongRead(from caller, reply func() *pb.Reply) {
	if !slices.ContainsFunc(l.longReads, func(queued longRead) bool { return queued.from == from }) {
		l.longReads = append(l.longReads, longRead{from, reply})
	}
}

func (l *leader) answerLongRead() {
	if len(l.longReads) > 0 && !l.recently(l.longReadAt, longReadGap) {
		l.reply(l.longReads[0].from, l.longReads[0].reply())
		l.longReads, l.longReadAt = l.longReads[1:], l.now
	}
	if len(l.longReads) > 0 {
		l.env.Wake(longReadGap)
	}
}

// chargesFor needs no barrier: the log only grows, and the reader has a head
// that says how much of it to expect.
func (l *leader) chargesFor(read *pb.ReadCharges) *pb.Reply {
	d := l.Dataset(read.Dataset)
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
func (l *leader) usageFor(read *pb.ReadUsage) *pb.Reply {
	d := l.Dataset(read.Dataset)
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
