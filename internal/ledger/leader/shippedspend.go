package leader

import (
	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// shippedSpend knows how much of a shard's spend the vault has. In an outage a strict shard
// shows no more than that, since a restore would forget the rest.
type shippedSpend struct {
	shard *state.Shard
	// charges counts those of all datasets. No entry after the index chargedAt has added one.
	charges, chargedAt uint64
	// head is an index that the vault is known to have.
	head uint64
	// atHead is the spend at the last head that this leader has heard of from the vault, or nil if it does not know that.
	// No leader has shown more. inRecord is the spend in the last record that this leader has made.
	atHead, inRecord *spendCopy
}

// A spendCopy is each dataset's spend after the entry with some index.
type spendCopy struct {
	index    uint64
	datasets map[uint32]datasetSpend
}

type datasetSpend struct {
	charges uint64
	spent   budget.Spent
}

// noteEntry follows each entry, on every replica.
func (s *shippedSpend) noteEntry(index uint64) {
	if charges := s.shard.AllCharges(); charges != s.charges {
		s.charges, s.chargedAt = charges, index
	}
}

// noteRecord comes before a leader writes a record whose head is the last applied entry.
func (s *shippedSpend) noteRecord(index uint64) {
	next := &spendCopy{index, map[uint32]datasetSpend{}}
	for _, id := range s.shard.DatasetIDs() {
		d, known := s.shard.Dataset(id), s.inRecord.of(id)
		if known.charges != d.Charges() {
			known = datasetSpend{d.Charges(), d.Book().CopySpent()}
		}
		next.datasets[id] = known
	}
	s.inRecord = next
}

// noteShipped follows a leader's reading or swap of a record.
func (s *shippedSpend) noteShipped(index uint64) {
	if s.head = max(s.head, index); s.chargedAt <= index && (s.inRecord == nil || s.inRecord.index != index) {
		s.noteRecord(index) // the spend has not changed since
	}
	if s.inRecord != nil && s.inRecord.index == index {
		s.atHead = s.inRecord
	} else if s.atHead != nil && s.atHead.index != index {
		s.atHead = nil
	}
}

// dropCopies ends a term, after which another leader may show more.
func (s *shippedSpend) dropCopies() { s.atHead, s.inRecord = nil, nil }

func (c *spendCopy) of(dataset uint32) datasetSpend {
	if c == nil {
		return datasetSpend{}
	}
	return c.datasets[dataset]
}

func (s *shippedSpend) isAllShipped() bool { return s.chargedAt <= s.head }

// isInDoubt reports whether a restore could lower a dataset's spend, on a shard that promises otherwise.
func (s *shippedSpend) isInDoubt(dataset uint32) bool {
	d := s.shard.Dataset(dataset)
	return d != nil && !s.isAllShipped() && s.atHead.of(dataset).charges != d.Charges() && s.shard.IsStrict()
}

// shownInOutage returns what may leave unshipped of the reply to a read. An export lists every charge, so it
// cannot call some held. A loose read is only advice, and is always answered.
func (s *shippedSpend) shownInOutage(read *pb.Read, reply *pb.Reply) *pb.Reply {
	switch {
	case reply.Snapshot == nil || !s.isInDoubt(read.Dataset):
	case s.atHead != nil && !read.ListHolds:
		s.atHead.of(read.Dataset).spent.ShowLaterAsHeld(reply.Snapshot)
	case read.Freshness == pb.Freshness_FRESHNESS_SETTLED:
		return unconfirmed()
	}
	return reply
}

// softenRefusals keeps another home from refusing a job for good, because of a charge here that a restore would forget.
func (s *shippedSpend) softenRefusals(round *pb.Round, reply *pb.Reply) {
	for _, refusal := range reply.Refusals {
		if verdict := refusal.Verdict; verdict.Final() && s.isInDoubt(round.Reserves[refusal.Reserve].Claim.Dataset) {
			verdict.Obstacle, verdict.AwaitsVault = budget.Obstacle_OBSTACLE_SHORT, true
		}
	}
}
