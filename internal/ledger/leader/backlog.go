package leader

import (
	"time"

	"ration/internal/ledger"
)

// backlog is what operators are told, to see that holds end and that jobs which fit run.
func (l *leader) backlog() ledger.Backlog {
	backlog := ledger.Backlog{
		Waiting: l.Waiting(), Deciding: len(l.attempts), Held: l.Held(), Unfinished: l.UnfinishedCount(),
		InDoubt: len(l.inDoubt), Granted: l.granted.count, Unvaulted: l.UnvaultedCount(),
	}
	for _, c := range l.chased {
		if !c.inDoubt {
			backlog.OldestHold = max(backlog.OldestHold, l.now.Sub(time.UnixMilli(c.hold.SinceMillis)))
		}
	}
	for id, p := range l.plans {
		if l.WaitingOn(id) == 0 || p.owedSince.IsZero() {
			p.owedSince = l.now
		}
		backlog.Unscheduled = max(backlog.Unscheduled, min(l.now.Sub(p.owedSince), l.now.Sub(p.servedAt)))
	}
	return backlog
}
