package leader

import (
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

const unvaultedPageBytes = 512 << 10

// noteVaulted logs that the vault has the answers of the unvaulted jobs before a number, and replies with the next ones.
func (l *leader) noteVaulted(from caller, end uint64) {
	if l.UnvaultedCount() == 0 {
		l.reply(from, &pb.Reply{})
		return
	}
	l.propose(&pb.Command{Kind: &pb.Command_Vaulted{Vaulted: end}}, func(state.Result) { l.listUnvaulted(from, 0) })
}

func (l *leader) listUnvaulted(from caller, first uint64) {
	records, next := l.Unvaulted(first, unvaultedPageBytes)
	l.reply(from, &pb.Reply{Unvaulted: records, Next: next})
}
