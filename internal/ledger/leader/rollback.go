package leader

import (
	"cmp"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// recoverFor first asks the homes about the charges that were only held. One that is
// called aborted because its home has lost it too comes from that home later.
func (l *leader) recoverFor(from caller, recovery *pb.Recover) {
	asked, status := recovery.Charges, pb.Status_STATUS_OK
	recovery.Charges = nil
	settleOne := countdown(len(asked), func() { l.proposeRecovery(from, recovery, status) })
	for _, lost := range asked {
		if !lost.Held {
			recovery.Charges = append(recovery.Charges, lost)
			settleOne()
			continue
		}
		attempt := pb.AttemptOf(state.MustDecodeCharges(lost.Charge)[0])
		l.call(int(attempt.Home), &pb.Request{Kind: &pb.Request_Inquire{Inquire: attempt}}, func(reply *pb.Reply) {
			switch reply.GetOutcome() {
			case pb.Outcome_OUTCOME_COMMITTED:
				recovery.Charges = append(recovery.Charges, lost)
			case pb.Outcome_OUTCOME_UNKNOWN:
				status = pb.Status_STATUS_BEHIND
			}
			settleOne()
		})
	}
}

// proposeRecovery replies with status, unless the entry's own is worse.
func (l *leader) proposeRecovery(from caller, recovery *pb.Recover, status pb.Status) {
	l.propose(&pb.Command{Kind: &pb.Command_Recover{Recover: recovery}}, func(r state.Result) {
		for _, lost := range recovery.Charges {
			if lost.Record == nil {
				continue
			}
			key := lost.Record.Job.Key()
			if job := l.Unfinished(key); job != nil && job.Lease == nil {
				l.rest(l.leaseCharged(job))
			}
			l.announce(key)
		}
		l.reply(from, &pb.Reply{Status: cmp.Or(r.Status, status)})
	})
}
