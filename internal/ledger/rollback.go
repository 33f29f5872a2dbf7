package ledger

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/kv"
	pb "ration/internal/ledger/ledgerpb"
)

// A machine that is rolled back unnoticed can make a shard lose charges whose answers
// were released. A replica that still has them keeps its state, and they are logged
// again. That privacy is spent whatever the cap says, so nothing may refuse them.

// Kept is the state of a replica that had committed entries which its shard has lost.
type Kept struct{ Store kv.Store }

func (k Kept) header() *pb.Header { return decode[pb.Header](k.Store.Get([]byte{prefixHeader})) }

// Datasets lists the datasets that have charges or holds.
func (k Kept) Datasets() (ids []uint32) {
	header := k.header()
	for _, dataset := range header.GetDatasets() {
		onDataset := func(hold *pb.Hold) bool { return hold.Claim.Dataset == dataset.Id }
		if dataset.Head.GetCharges() > 0 || slices.ContainsFunc(header.Holds, onDataset) {
			ids = append(ids, dataset.Id)
		}
	}
	return ids
}

// Charges yields a dataset's charge log, and then what each open hold would add to it:
// its answer may have been released before this shard heard of the outcome.
func (k Kept) Charges(dataset uint32) iter.Seq[Charge] {
	return func(yield func(Charge) bool) {
		for _, page := range k.Store.Range(numberedKey(prefixCharges, dataset), numberedKey(prefixCharges, dataset+1)) {
			for _, charge := range mustDecodeCharges(slices.Clone(page)) {
				if !yield(charge) {
					return
				}
			}
		}
		for _, hold := range k.header().GetHolds() {
			if hold.Claim.Dataset == dataset && !yield(chargeOfHold(hold)) {
				return
			}
		}
	}
}

func chargeOfHold(hold *pb.Hold) Charge {
	claim, attempt := ClaimOf(hold.Claim), hold.Attempt
	return Charge{
		Millis: hold.SinceMillis, Analyst: hold.Claim.Analyst, Days: claim.Days, Cost: claim.Cost,
		Home: attempt.Home, Term: attempt.Term, Sequence: attempt.Sequence,
	}
}

func (c Charge) attempt() *pb.Attempt {
	return &pb.Attempt{Home: c.Home, Term: c.Term, Sequence: c.Sequence}
}

// Lost returns a charge as a Recover carries it.
func (k Kept) Lost(charge Charge) *pb.LostCharge {
	lost := &pb.LostCharge{Charge: charge.Append(nil)}
	if charge.ID != "" {
		lost.Record = decode[pb.Record](k.Store.Get(jobKey{charge.Analyst, charge.ID}.under(prefixRecord)))
	}
	lost.Held = slices.ContainsFunc(k.header().GetHolds(), func(hold *pb.Hold) bool {
		return idOf(hold.Attempt) == idOf(charge.attempt())
	})
	return lost
}

// Identity is the same for one charge in two histories, which may have logged it at
// different times. Two charges of one job differ in their seals.
func (c Charge) Identity() string {
	c.Millis = 0
	return string(c.Append(nil))
}

func mustDecodeCharges(page []byte) []Charge {
	charges, err := DecodeCharges(page)
	if err != nil {
		panic("ledger: " + err.Error()) // a shard wrote it, and a checksum has covered it since
	}
	return charges
}

// recoverCharges logs those of some lost charges that the shard still lacks.
func (s *shard) recoverCharges(recovery *pb.Recover) (r result) {
	d := s.datasets[recovery.Dataset]
	if d == nil || d.charges.length < recovery.Compared {
		return result{status: pb.Status_STATUS_BEHIND}
	}
	logged := map[string]bool{}
	if !recovery.FromHome {
		for _, page := range d.charges.pages(recovery.Compared/ChargesPerPage, int(d.charges.tailPage())+1) {
			for _, charge := range mustDecodeCharges(page) {
				logged[charge.Identity()] = true
			}
		}
	}
	for _, lost := range recovery.Charges {
		for _, charge := range mustDecodeCharges(lost.Charge) {
			known := logged[charge.Identity()] ||
				recovery.FromHome && s.outcomes.get(idOf(charge.attempt())) == pb.Outcome_OUTCOME_COMMITTED
			if !known && !s.recoverCharge(recovery.Dataset, charge, lost.Record) {
				r.status = pb.Status_STATUS_BEHIND
			}
		}
	}
	return r
}

// recoverCharge reports false, and changes nothing, if it must be tried again later.
func (s *shard) recoverCharge(dataset uint32, charge Charge, record *pb.Record) bool {
	claim := &pb.Claim{
		Dataset: dataset, Analyst: charge.Analyst, Cost: int64(charge.Cost),
		First: int32(charge.Days.First), Last: int32(charge.Days.Last),
	}
	attempt, atHome := idOf(charge.attempt()), int(charge.Home) == s.index
	if hold := s.holds[attempt]; hold != nil && !atHome {
		if !proto.Equal(hold.Claim, claim) {
			return false // the other history has used the attempt's name, and must end it first
		}
		s.resolve(attempt, true) // only the outcome was lost
		return true
	}
	d := s.datasets[dataset]
	if !d.book.ForceCharge(ClaimOf(claim)) {
		return false
	}
	d.charges.append(charge)
	if atHome {
		s.oweCharge(dataset, charge)
	} else {
		s.outcomes.overrule(attempt)
	}
	if record != nil {
		s.recoverRecord(record)
	}
	return true
}

// recoverRecord lets a retry get the answer that was released, unless the ID has been
// used again since: a job's final state never changes.
func (s *shard) recoverRecord(record *pb.Record) {
	key := keyOf(record.Job)
	switch present := decode[pb.Record](s.stored(key)); {
	case present == nil:
		job := proto.CloneOf(record.Job)
		job.Indexing = pb.Indexing_INDEXING_LATER // the index may have been rolled back too
		s.listNewJob(job)
	case present.State == pb.State_STATE_WAITING && slices.Equal(present.Job.Digest, record.Job.Digest):
		s.waiting.remove(key)
	default:
		return
	}
	if record.Release.GetSeed() != nil {
		s.unfinished.add(record)
	} else {
		s.store.Set(key.under(prefixRecord), Encode(record))
	}
}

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
		attempt := mustDecodeCharges(lost.Charge)[0].attempt()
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
	l.propose(&pb.Command{Kind: &pb.Command_Recover{Recover: recovery}}, func(r result) {
		for _, lost := range recovery.Charges {
			if lost.Record == nil {
				continue
			}
			key := keyOf(lost.Record.Job)
			if l.waiting.byKey[key] == nil {
				l.announce(key, l.stored(key))
			}
			if job := l.unfinished.byKey[key]; job != nil && job.reminder.dueAt.IsZero() {
				l.expectAnswer(job, 0)
			}
		}
		l.reply(from, &pb.Reply{Status: cmp.Or(r.status, status)})
	})
}
