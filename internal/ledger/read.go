package ledger

import (
	"slices"
	"time"

	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

const (
	// settleTimeout is how long a balance waits for open holds. One that
	// outlasts it is shown as held, so a released answer never looks free.
	settleTimeout = 2 * time.Second
	pagesPerRead  = 32
)

// settlingRead waits for the holds that were open when it arrived.
type settlingRead struct {
	from     caller
	read     *pb.Read
	holds    []*chase
	deadline time.Time
}

func (l *leader) read(from caller, read *pb.Read) {
	if l.isBehind(read.Dataset, read.CatalogVersion) {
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
		if l.isOpen(c) && !c.inDoubt && claim.Dataset == read.Dataset && claim.First <= read.Last && read.First <= claim.Last {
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
	reply := &pb.Reply{Holds: l.holdsInDoubt()}
	defer l.reply(to, reply)
	if read.OldestPin {
		reply.CatalogVersion = l.oldestPin(read.Dataset, Days(read.First, read.Last))
	}
	if read.OldestPin || read.Dataset == 0 {
		return
	}
	d, days := l.datasets[read.Dataset], Days(read.First, read.Last)
	analysts := make([]budget.Analyst, len(read.Analysts))
	for i, analyst := range read.Analysts {
		analysts[i] = budget.Analyst(analyst)
	}
	reply.Snapshot, reply.Head = d.book.Export(days, analysts), d.charges.head()
	if read.ListAnalysts {
		for _, analyst := range d.book.Analysts(days) {
			reply.Analysts = append(reply.Analysts, uint32(analyst))
		}
	}
	if read.ListHolds {
		reply.CatalogVersion = l.catalogVersion
		reply.Holds = slices.DeleteFunc(l.openHolds(), func(hold *pb.Hold) bool { return hold.Claim.Dataset != read.Dataset })
	}
}

// readCharges needs no barrier: the log only grows, and the reader has a head
// that says how much of it to expect.
func (l *leader) readCharges(from caller, read *pb.ReadCharges) {
	reply := &pb.Reply{Status: pb.Status_STATUS_BEHIND}
	if d := l.datasets[read.Dataset]; d != nil {
		reply = &pb.Reply{Pages: d.charges.pages(read.Page, pagesPerRead)}
	}
	l.reply(from, reply)
}
