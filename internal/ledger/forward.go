package ledger

import (
	"maps"
	"slices"

	"ration/internal/kv"
	pb "ration/internal/ledger/ledgerpb"
)

// A home that lost a charge to a rollback has since told the job's other shards that its
// attempt was aborted. So once it has the charge again, it owes the charge to each of them.

// forwardsPerRound bounds how many charges a home passes on at a time.
const forwardsPerRound = 64

func openForwards(store kv.Store) map[string]*pb.Forward {
	forwards := map[string]*pb.Forward{}
	for key, value := range store.Range([]byte{prefixForward}, []byte{prefixForward + 1}) {
		forwards[string(key)] = decode[pb.Forward](value)
	}
	return forwards
}

func forwardKey(forward *pb.Forward) []byte {
	return numberedKey(prefixForward, forward.Shard, forward.Attempt.Term, forward.Attempt.Sequence)
}

// oweCharge notes a charge that this home has recovered, for each other shard of its job.
func (s *shard) oweCharge(dataset uint32, charge Charge) {
	charge.Seal, charge.ID = nil, ""
	recovery := &pb.Recover{Dataset: dataset, FromHome: true, Charges: []*pb.LostCharge{{Charge: charge.Append(nil)}}}
	for _, shard := range ShardsOf(charge.Days, s.shards) {
		if shard == s.index {
			continue
		}
		forward := &pb.Forward{Shard: uint32(shard), Attempt: charge.attempt(), Recover: recovery}
		s.forwards[string(forwardKey(forward))] = forward
		s.store.Set(forwardKey(forward), Encode(forward))
	}
}

func (s *shard) markForwarded(forward *pb.Forward) {
	delete(s.forwards, string(forwardKey(forward)))
	s.store.Delete(forwardKey(forward))
}

// forwardCharges gives the shards that can be reached the charges that they are owed.
func (l *leader) forwardCharges() {
	if len(l.forwards) == 0 || l.forwarding > 0 {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(l.forwards)) {
		forward := l.forwards[key]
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
			l.propose(&pb.Command{Kind: &pb.Command_Forwarded{Forwarded: forward}}, func(result) { l.forwarding-- })
		})
	}
}
