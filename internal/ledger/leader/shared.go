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
func (r *reader) readShared(from caller, read *pb.ReadShared) {
	switch {
	case read.Uses:
		r.gate.reply(from, &pb.Reply{SharedUses: r.Dataset(read.Dataset).SharedUses()})
	case read.WaitingFrom != 0:
		r.queueLongRead(from, func() *pb.Reply { return r.WaitingPage(read) })
	case !r.KnowsSkipped(read):
		r.gate.reply(from, &pb.Reply{Status: pb.Status_STATUS_STALE})
	case r.HasPurchases(read):
		r.queueLongRead(from, func() *pb.Reply { return r.Purchases(read) })
	default:
		r.gate.reply(from, &pb.Reply{})
	}
}
