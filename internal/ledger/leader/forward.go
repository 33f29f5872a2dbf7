package leader

import (
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// forwardsPerRound bounds how many charges a home passes on at a time.
const forwardsPerRound = 64

// forwardCharges gives the shards that can be reached the charges that they are owed.
func (l *leader) forwardCharges() {
	if l.forwarding > 0 {
		return
	}
	for _, forward := range l.Forwards() {
		if l.forwarding == forwardsPerRound || !l.reachable(int(forward.Shard)) {
			continue
		}
		l.forwarding++
		request := &pb.Request{Kind: &pb.Request_Recover{Recover: forward.Recover}}
		l.call(int(forward.Shard), request, func(reply *pb.Reply) {
			if reply == nil {
				l.forwarding--
				return
			}
			l.propose(&pb.Command{Kind: &pb.Command_Forwarded{Forwarded: forward}}, func(state.Result) { l.forwarding-- })
		})
	}
}
