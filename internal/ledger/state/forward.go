package state

import (
	"slices"

	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// A home that lost a charge to a rollback has since told the job's other shards that its
// attempt was aborted. So once it has the charge again, it owes the charge to each of them.

func openForwards(store kv.Store) map[string]*pb.Forward {
	forwards := map[string]*pb.Forward{}
	for key, value := range store.Range([]byte{prefixForward}, []byte{prefixForward + 1}) {
		forwards[string(key)] = pb.Decode[pb.Forward](slices.Clone(value))
	}
	return forwards
}

func forwardKey(forward *pb.Forward) []byte {
	return numberedKey(prefixForward, forward.Shard, forward.Attempt.Term, forward.Attempt.Sequence)
}

// oweCharge notes a charge that this home has recovered, for each other shard of its job.
func (s *Shard) oweCharge(dataset uint32, charge ledger.Charge) {
	charge.Seal, charge.ID = nil, ""
	recovery := &pb.Recover{Dataset: dataset, FromHome: true, Charges: []*pb.LostCharge{{Charge: charge.Append(nil)}}}
	for _, shard := range ledger.ShardsOf(charge.Claim().Charged(), s.shards) {
		if shard == s.index {
			continue
		}
		forward := &pb.Forward{Shard: uint32(shard), Attempt: pb.AttemptOf(charge), Recover: recovery}
		s.forwards[string(forwardKey(forward))] = forward
		s.store.Set(forwardKey(forward), pb.Encode(forward))
	}
}

func (s *Shard) markForwarded(forward *pb.Forward) {
	delete(s.forwards, string(forwardKey(forward)))
	s.store.Delete(forwardKey(forward))
}
