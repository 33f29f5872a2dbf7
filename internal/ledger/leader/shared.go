package leader

import (
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// deriveWaiting ends a waiting job with an answer from shared tables. As with a cancellation, an
// attempt that is under way finds it ended.
func (l *leader) deriveWaiting(from caller, key pb.Key, encoded []byte) {
	if l.wouldCancelInDoubt(key) {
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_BEHIND})
		return
	}
	l.openEntry(0).add(pb.DecideCommand(&pb.Decide{}, encoded), func(r state.Result) {
		if r.Status != pb.Status_STATUS_OK {
			l.reply(from, &pb.Reply{Status: r.Status})
			return
		}
		l.noteDecision(key)
		l.announce(key)
		l.replyRecord(from, key, false)
	})
}

// readShared needs no barrier: a node that lacks a purchase does without it.
func (l *leader) readShared(from caller, read *pb.ReadShared) {
	switch {
	case read.Uses:
		l.reply(from, &pb.Reply{SharedUses: l.Dataset(read.Dataset).SharedUses()})
	case read.WaitingFrom != 0:
		l.queueLongRead(from, func() *pb.Reply { return l.WaitingPage(read) })
	case !l.KnowsSkipped(read):
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_STALE})
	case l.HasPurchases(read):
		l.queueLongRead(from, func() *pb.Reply { return l.Purchases(read) })
	default:
		l.reply(from, &pb.Reply{})
	}
}
