package ledger

import (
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

// Datasets lists the datasets that have charges.
func (k Kept) Datasets() (ids []uint32) {
	for _, dataset := range decode[pb.Header](k.Store.Get([]byte{prefixHeader})).GetDatasets() {
		if dataset.Head.GetCharges() > 0 {
			ids = append(ids, dataset.Id)
		}
	}
	return ids
}

// Charges yields a dataset's charge log.
func (k Kept) Charges(dataset uint32) iter.Seq[Charge] {
	return func(yield func(Charge) bool) {
		for _, page := range k.Store.Range(numberedKey(prefixCharges, dataset), numberedKey(prefixCharges, dataset+1)) {
			for _, charge := range mustDecodeCharges(slices.Clone(page)) {
				if !yield(charge) {
					return
				}
			}
		}
	}
}

// Lost returns a charge as a Recover carries it.
func (k Kept) Lost(charge Charge) *pb.LostCharge {
	lost := &pb.LostCharge{Charge: charge.Append(nil)}
	if charge.ID != "" {
		lost.Record = decode[pb.Record](k.Store.Get(jobKey{charge.Analyst, charge.ID}.under(prefixRecord)))
	}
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
	for _, page := range d.charges.pages(recovery.Compared/ChargesPerPage, int(d.charges.tailPage())+1) {
		for _, charge := range mustDecodeCharges(page) {
			logged[charge.Identity()] = true
		}
	}
	for _, lost := range recovery.Charges {
		for _, charge := range mustDecodeCharges(lost.Charge) {
			if !logged[charge.Identity()] && !s.recoverCharge(recovery.Dataset, charge, lost.Record) {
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
	attempt := attemptID{charge.Home, charge.Term, charge.Sequence}
	if record == nil && proto.Equal(s.holds[attempt].GetClaim(), claim) {
		s.resolve(attempt, true) // only the outcome was lost
		return true
	}
	d := s.datasets[dataset]
	if !d.book.ForceCharge(ClaimOf(claim)) {
		return false
	}
	d.charges.append(charge)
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

func (l *leader) proposeRecovery(from caller, recovery *pb.Recover) {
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
		l.reply(from, &pb.Reply{Status: r.status})
	})
}
