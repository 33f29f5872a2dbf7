package state

import (
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/shipping"
)

// A restore starts a new epoch of a shard, while the old epoch's group may live on behind a partition.
// Two rules make that safe. The new epoch counts as spent all that the old one could have released.
// And an attempt names one epoch of each of its shards, which alone may hold it, refuse it or decide it.
//
// With no allowance the old epoch has released nothing that the vault lacks. The restore is then lossless: like a
// change of leader, it keeps the holds, and the attempts that have no outcome are aborted. See journal/exact-restores.md.

// restartsOf lists how a restore would leave a dataset's days. With no ceilings it takes all to be spent that could be.
func (s *Shard) restartsOf(dataset uint32, ceilings []byte) []budget.Restart {
	if s.restoresLosslessly(ceilings) {
		return nil
	}
	book := s.datasets[dataset].book
	if len(ceilings) == 0 && book.HasDays() {
		return slices.Collect(book.Forfeits(chargeableBy(day.Range{First: book.Newest(), Last: book.Newest()}).Last))
	}
	return slices.Collect(book.Restarts(ceilingsOf(pb.Decode[pb.Ceilings](ceilings), dataset), s.heldClaims(dataset)))
}

func (s *Shard) heldClaims(dataset uint32) (claims []budget.Claim) {
	for _, hold := range s.OpenHolds() {
		if hold.Claim.Dataset == dataset {
			claims = append(claims, hold.Budget())
		}
	}
	return claims
}

// WriteOffs lists the days on which Restore would write something off.
func (s *Shard) WriteOffs(ceilings []byte) (days []ledger.WriteOff) {
	for _, id := range s.DatasetIDs() {
		for _, restart := range s.restartsOf(id, ceilings) {
			if lost := restart.Total - restart.Spent; lost > 0 {
				days = append(days, ledger.WriteOff{Dataset: id, Day: restart.Day, Cap: s.datasets[id].book.Cap(), Spent: restart.Spent, Lost: lost})
			}
		}
	}
	return days
}

// restoresExactly reports whether the vault has every charge that was released.
func (v *vaultTerms) restoresExactly(ceilings []byte) bool {
	allowance, _ := v.Allowance()
	return v.allowance.GetExact() && allowance.None() && len(ceilings) > 0
}

// restoresLosslessly reports whether the vault also has every commit that another shard was told of.
func (v *vaultTerms) restoresLosslessly(ceilings []byte) bool {
	return v.allowance.GetLossless() && v.restoresExactly(ceilings)
}

// FoldedByRestore lists the datasets whose counters of slices Restore would fold.
func (v *vaultTerms) FoldedByRestore(ceilings []byte) []uint32 {
	return slices.DeleteFunc(slices.Clone(v.catalogCopy.DatasetIDs()), func(id uint32) bool {
		return v.restoresExactly(ceilings) || !v.catalogCopy.datasets[id].book.HasCounters()
	})
}

// Restore makes the state the first of a new epoch. A dropped hold gets no outcome, since the old group may still give it either.
func (s *Shard) Restore(epoch shipping.Epoch, ceilings []byte) {
	isExact, isLossless := s.restoresExactly(ceilings), s.restoresLosslessly(ceilings)
	if isLossless {
		s.intactEpochs = append(s.intactEpochs, uint64(s.epoch))
	}
	s.epoch, s.format, s.readableFormat = epoch, max(s.format, FormatV4), max(s.readableFormat, FormatV4)
	for _, id := range s.DatasetIDs() {
		d, restarts := s.datasets[id], s.restartsOf(id, ceilings)
		if !isLossless {
			for _, claim := range s.heldClaims(id) {
				d.book.Drop(claim)
			}
		}
		if d.book.WriteOff(restarts, isExact); isExact {
			d.exactRestores = append(d.exactRestores, uint32(s.Restores()-1))
		}
		d.restores = append(d.restores, d.charges.length)
	}
	if !isLossless {
		clear(s.holds)
	}
	s.startNextSeries()
	// The other shards may have had later arrivals from the old group, and pass over any with a lower number.
	s.arrivals.unlocked[s.index] = ledger.NumbersAfter(epoch.Restores())
}

// Epoch returns the shard's own.
func (s *Shard) Epoch() shipping.Epoch { return s.epoch }

// Restores counts the restores that have led to this epoch.
func (s *Shard) Restores() int { return s.epoch.Restores() }

// isFromBeforeARestore reports whether an answer may be made from purchases that the ledger has since forgotten.
func (c *catalogCopy) isFromBeforeARestore(derived *pb.Derived) bool {
	var restores int
	for _, epoch := range c.epochs {
		restores += shipping.Epoch(epoch).Restores()
	}
	return derived.Restores != nil && int(*derived.Restores) < restores
}

// mayBeForgotten reports whether this home may have answered a job before a restart that forgot it. Such a job's last
// day is full, so it cannot pay. It must get no free answer either, since that may not be the one that it had.
func (c *catalogCopy) mayBeForgotten(claim *pb.Claim) bool {
	return slices.ContainsFunc(c.datasets[claim.Dataset].forfeits, func(forfeit *pb.Forfeit) bool {
		return int(forfeit.Shard) == c.index && forfeit.First <= claim.Last && claim.Last <= forfeit.Last
	})
}

// ChargesAtRestores returns the length of a dataset's charge log at each restore. It is 0 for those before the log began.
func (s *Shard) ChargesAtRestores(d *Dataset) []uint64 {
	return append(make([]uint64, s.Restores()-len(d.restores)), d.restores...)
}

// ExactRestores lists those of the shard's restores, counted from 0, that kept a dataset's counters.
func (d *Dataset) ExactRestores() []uint32 { return d.exactRestores }

// NewAttempt names an attempt of this home's, with the epochs that it knows the claim's shards to be in.
func (s *Shard) NewAttempt(claim *pb.Claim, term, sequence uint64) *pb.Attempt {
	attempt := &pb.Attempt{Home: uint32(s.index), Term: term, Sequence: sequence}
	if s.epochs == nil && s.epoch == shipping.FirstEpoch {
		return attempt
	}
	epochs := make([]uint64, s.shards)
	copy(epochs, s.epochs)
	epochs[s.index] = uint64(s.epoch)
	for _, shard := range ledger.ShardsOf(claim.Charged(), s.shards) {
		if epochs[shard] != uint64(shipping.FirstEpoch) {
			attempt.RestoredShards, attempt.Epochs = append(attempt.RestoredShards, uint32(shard)), append(attempt.Epochs, epochs[shard])
		}
	}
	return attempt
}

// IsNamedBy reports whether an attempt names this very epoch of the shard.
func (s *Shard) IsNamedBy(attempt *pb.Attempt) bool {
	return attempt.EpochOf(s.index) == uint64(s.epoch)
}

// OutcomeOfOtherEpoch tells how an attempt ended that names another epoch of this home.
func (s *Shard) OutcomeOfOtherEpoch(attempt *pb.Attempt) pb.Outcome {
	named, restores := attempt.EpochOf(s.index), ledger.RestoresBefore(attempt.Sequence)
	switch logged := s.outcomes.get(attempt.ID()); {
	case logged != pb.Outcome_OUTCOME_UNKNOWN || restores >= s.Restores():
		return logged
	case slices.Contains(s.intactEpochs, named) && shipping.Epoch(named).Restores() == restores: // one that is made from a charge has no epochs
		return pb.Outcome_OUTCOME_ABORTED
	}
	return pb.Outcome_OUTCOME_COMMITTED // the old epoch may have answered it, so its holds become spend
}
