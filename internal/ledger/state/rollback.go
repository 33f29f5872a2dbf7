package state

import (
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

// A machine that is rolled back unnoticed can make a shard lose charges whose answers
// were released. A replica that still has them keeps its state, and they are logged
// again. That privacy is spent whatever the cap says, so nothing may refuse them.

// Kept is the state of a replica that had committed entries which its shard has lost.
type Kept struct {
	Store kv.Store
	shard *Shard
}

// OpenKept only ever reads store.
func OpenKept(index, shards int, store kv.Store) Kept {
	return Kept{store, Open(index, shards, store, func([]byte) {})}
}

// CatalogVersion returns the last that the state has logged.
func (k Kept) CatalogVersion() uint64 { return k.shard.CatalogVersion() }

// Gated reports, for each of a dataset's last charges and holds as Charges yields them, whether
// nothing could be released for it before the vault had it. See journal/salvage-with-a-vault.md.
func (k Kept) Gated(dataset uint32, last []ledger.Charge) []bool {
	gated := make([]bool, len(last))
	allowance, attached := k.shard.Allowance()
	if !attached || k.shard.shippedEdition != k.shard.edition {
		return gated // some of them may be from before the vault, or from under another allowance
	}
	book, later := k.shard.Dataset(dataset).Book(), map[day.Day]privacy.Rho{}
	for i, charge := range slices.Backward(last) {
		claim := charge.Claim()
		gated[i] = allowance.None() ||
			charge.ID != "" && (claim.IsWide() || claim.Project != 0 || book.PassedCeiling(claim.Days, later))
		for d := claim.Charged().First; d <= claim.Charged().Last && !allowance.None(); d++ {
			later[d] = min(later[d]+claim.CostOn(d), math.MaxInt64/2)
		}
	}
	return gated
}

// IsStored reports whether a home's charge has had its answer stored, which shows that its seed was released.
func (k Kept) IsStored(charge ledger.Charge) bool {
	return charge.ID != "" && k.record(charge).GetDraw().GetAnswerSha256() != nil
}

func (k Kept) header() *pb.Header { return pb.Decode[pb.Header](k.Store.Get([]byte{prefixHeader})) }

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
func (k Kept) Charges(dataset uint32) iter.Seq[ledger.Charge] {
	return func(yield func(ledger.Charge) bool) {
		for _, page := range k.Store.Range(numberedKey(prefixCharges, dataset), numberedKey(prefixCharges, dataset+1)) {
			for _, charge := range MustDecodeCharges(slices.Clone(page)) {
				if !yield(charge) {
					return
				}
			}
		}
		for _, hold := range k.header().GetHolds() {
			if hold.Claim.Dataset == dataset && !yield(hold.Charge()) {
				return
			}
		}
	}
}

// Lost returns a charge as a Recover carries it.
func (k Kept) Lost(charge ledger.Charge) *pb.LostCharge {
	lost := &pb.LostCharge{Charge: charge.Append(nil)}
	if charge.ID != "" {
		lost.Record = k.record(charge)
	}
	lost.Held = slices.ContainsFunc(k.header().GetHolds(), func(hold *pb.Hold) bool {
		return hold.Attempt.ID() == pb.AttemptOf(charge).ID()
	})
	return lost
}

func (k Kept) record(charge ledger.Charge) *pb.Record {
	return k.shard.Record(pb.Key{Analyst: charge.Analyst, ID: charge.ID})
}

// MustDecodeCharges reads what a shard has encoded.
func MustDecodeCharges(page []byte) []ledger.Charge {
	charges, err := ledger.DecodeCharges(page)
	if err != nil {
		panic("ledger: " + err.Error()) // a shard wrote it, and a checksum has covered it since
	}
	return charges
}

// recoverCharges logs those of some lost charges that the shard still lacks.
func (s *Shard) recoverCharges(recovery *pb.Recover) (r Result) {
	d := s.datasets[recovery.Dataset]
	if d == nil || d.charges.length < recovery.Compared {
		return Result{Status: pb.Status_STATUS_BEHIND}
	}
	logged := map[string]bool{}
	if !recovery.FromHome {
		for _, page := range d.charges.pages(recovery.Compared/ledger.ChargesPerPage, int(d.charges.tailPage())+1) {
			for _, charge := range MustDecodeCharges(page) {
				logged[charge.Identity()] = true
			}
		}
	}
	for _, lost := range recovery.Charges {
		for _, charge := range MustDecodeCharges(lost.Charge) {
			known := logged[charge.Identity()] ||
				recovery.FromHome && s.outcomes.get(pb.AttemptOf(charge).ID()) == pb.Outcome_OUTCOME_COMMITTED
			if !known && !s.recoverCharge(recovery.Dataset, charge, lost.Record) {
				r.Status = pb.Status_STATUS_BEHIND
			}
		}
	}
	return r
}

// recoverCharge reports false, and changes nothing, if it must be tried again later.
func (s *Shard) recoverCharge(dataset uint32, charge ledger.Charge, record *pb.Record) bool {
	claim := pb.NewClaim(dataset, charge.Claim()).At(0)
	attempt, atHome := pb.AttemptOf(charge).ID(), int(charge.Home) == s.index
	if hold := s.holds[attempt]; hold != nil && !atHome {
		if !proto.Equal(hold.Claim.At(0), claim) {
			return false // the other history has used the attempt's name, and must end it first
		}
		s.resolve(attempt, true) // only the outcome was lost
		return true
	}
	d := s.datasets[dataset]
	if !d.book.ForceCharge(claim.Budget()) {
		return false
	}
	if d.shapesFee > 0 { // the charge may have left no room for shapes
		d.book.PayFeeOn(claim.Budget(), d.shapesFee)
	}
	charge.OnBase = charge.Sliced.Slice != ""
	d.charges.append(charge)
	if atHome {
		s.oweCharge(dataset, charge)
	} else {
		s.outcomes.overrule(attempt, pb.Outcome_OUTCOME_COMMITTED)
	}
	if record != nil {
		s.recoverRecord(record, d.charges.length)
	}
	return true
}

// recoverRecord lets a retry get the answer that was released, unless the ID has been
// used again since: a job's final state never changes.
func (s *Shard) recoverRecord(record *pb.Record, place uint64) {
	key := record.Job.Key()
	switch present := pb.Decode[pb.Record](s.Stored(key)); {
	case present == nil:
		job := proto.CloneOf(record.Job)
		if job.Indexing != pb.Indexing_INDEXING_HERE {
			job.Indexing = pb.Indexing_INDEXING_LATER // the index may have been rolled back too
		}
		s.listJob(job, s.claimsOf(key))
	case present.State == pb.State_STATE_WAITING && slices.Equal(present.Job.Request, record.Job.Request):
		s.waiting.remove(key)
		s.records.unset(key)
	default:
		return
	}
	if record.Draw.GetSeed() != nil {
		s.unfinished.add(record, place)
	} else {
		s.markAnswer(record, place)
		s.setFinal(record)
	}
}
