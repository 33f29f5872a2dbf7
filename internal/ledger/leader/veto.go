package leader

import (
	"slices"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
	"ration/internal/shipping"
)

// With no allowance, a silent home's record in the vault decides its attempts. This is the holder's side
// of that, and heed.go has the home's. See journal/vetoes.md.

// vetoAfter is the age of a hold whose silent home is waited for no longer. It leaves half of promise 2's time for the vault, and for a new leader.
const vetoAfter = 15 * time.Second

var _ shipping.Vetoer = (*Machine)(nil)

// A consultation is a reading of a home's record, with any veto.
type consultation struct {
	isUnderWay bool
	endedAt    time.Time
}

// Summary returns what the shard's next record tells those that hold its attempts.
func (m *Machine) Summary(ceilings []byte) []byte { return m.shard.Summary(ceilings) }

// Doubts names the silent homes' records. Shards' groups are numbered in the order of the shards.
func (m *Machine) Doubts(own shipping.Group) (doubts []shipping.Doubt) {
	l := m.leader
	if l == nil || len(l.inDoubt) == 0 || !l.MayBeVetoed() {
		return nil
	}
	for _, hold := range l.inDoubt {
		home := hold.Attempt.Home
		if last := l.consultations[home]; last == nil || !last.isUnderWay && !l.recently(last.endedAt, overdueAfter) {
			doubts = append(doubts, l.consult(home, own-shipping.Group(l.index)+shipping.Group(home)))
		}
	}
	return doubts
}

func (rc *recovery) consult(home uint32, group shipping.Group) shipping.Doubt {
	var attempts []*pb.Attempt
	var overdue []*pb.Veto
	for _, hold := range rc.inDoubt {
		if hold.Attempt.Home != home {
			continue
		}
		if attempts = append(attempts, hold.Attempt); !rc.recently(time.UnixMilli(hold.SinceMillis), vetoAfter) {
			overdue = append(overdue, &pb.Veto{Attempt: hold.Attempt, Dataset: hold.Claim.Dataset})
		}
	}
	this := &consultation{isUnderWay: true}
	rc.consultations[home] = this
	return shipping.Doubt{
		Group: group,
		Veto:  func(record *shipping.Record) []byte { return readRecord(record).with(overdue) },
		Settle: func(record *shipping.Record) {
			if *this = (consultation{endedAt: rc.now}); record == nil || rc.consultations[home] != this {
				return
			}
			found := readRecord(record)
			for _, attempt := range attempts {
				outcome, _ := found.outcome(attempt)
				rc.endHold(attempt, outcome)
			}
		},
	}
}

// homesRecord is a record that has a summary.
type homesRecord struct {
	*shipping.Record
	summary state.Summary
	vetoed  map[pb.AttemptID]bool
}

func readRecord(record *shipping.Record) homesRecord {
	found := homesRecord{record, state.DecodeSummary(record.Summary), map[pb.AttemptID]bool{}}
	for _, veto := range pb.Decode[pb.Vetoes](record.Vetoes).GetList() {
		found.vetoed[veto.Attempt.ID()] = true
	}
	return found
}

// outcome returns what the record has decided of an attempt, and reports whether a veto would decide it.
func (r homesRecord) outcome(attempt *pb.Attempt) (_ pb.Outcome, mayVeto bool) {
	logged, reaches := r.summary.Outcome(attempt.ID())
	switch {
	case !reaches || attempt.EpochOf(int(attempt.Home)) != r.Epoch:
		return pb.Outcome_OUTCOME_UNKNOWN, false
	case logged != pb.Outcome_OUTCOME_UNKNOWN:
		return logged, false
	case attempt.Term < r.Head.Term || r.vetoed[attempt.ID()]:
		return pb.Outcome_OUTCOME_ABORTED, false
	}
	return pb.Outcome_OUTCOME_UNKNOWN, true
}

// with returns the record's encoded vetoes, and those of some more that would decide anything. Messages join by concatenation.
func (r homesRecord) with(more []*pb.Veto) []byte {
	added := new(pb.Vetoes)
	for _, veto := range more {
		if _, mayVeto := r.outcome(veto.Attempt); mayVeto {
			added.List = append(added.List, veto)
		}
	}
	return slices.Concat(r.Vetoes, pb.Encode(added))
}

// listRefunds tells a home whose record is lost which of its attempts this shard has aborted. That record can abort no more.
// The reply does not wait at the gate, since this shard's record may be lost too, and it makes the home release nothing that it otherwise would not.
func (rc *recovery) listRefunds(from caller, asked []*pb.Veto) {
	for _, veto := range asked {
		delete(rc.consultations, veto.Attempt.Home)
	}
	rc.proposals.barrier(func() {
		isKept := func(veto *pb.Veto) bool { return rc.Outcome(veto.Attempt.ID()) != pb.Outcome_OUTCOME_ABORTED }
		rc.mail.post(from, &pb.Reply{Refunds: slices.DeleteFunc(asked, isKept)})
	})
}
