package state

import (
	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
)

// A ceiling rises in the vault first, and falls in the log first. So the vault's is never below the
// one that a leader goes by. Each new allowance starts an edition, and only that lets a ceiling fall.

// Allowance returns the allowance in force, and whether the shard has logged that a vault is attached.
func (s *Shard) Allowance() (allowance budget.Allowance, attached bool) {
	return budget.Allowance{Limited: s.allowance.GetLimited(), PartsPerMillion: s.allowance.GetPartsPerMillion()}, s.Attached()
}

// Attached reports whether the shard has logged that a vault is attached.
func (s *Shard) Attached() bool { return s.allowance != nil }

// IsStrict reports whether the vault's record may have no allowance, so that a restore counts on nothing having left unshipped.
// That is so until a record is known to have the allowance, since the vault may never get the entry that gave it.
func (s *Shard) IsStrict() bool {
	allowance, attached := s.Allowance()
	return attached && (allowance.None() || s.shippedEdition != s.edition)
}

func (s *Shard) changeAllowance(next *pb.Allowance) {
	if next == nil {
		return
	}
	isSame := s.Attached() && next.Limited == s.allowance.Limited && next.PartsPerMillion == s.allowance.PartsPerMillion
	if s.allowance = next; isSame {
		return
	}
	s.edition++
	allowance, _ := s.Allowance()
	for _, d := range s.datasets {
		d.book.ChangeAllowance(allowance, !next.Exact)
	}
}

// Ceilings returns the encoded ceilings for a record of the state as it is, given those of the record before.
func (s *Shard) Ceilings(replaced []byte) []byte {
	before, next := s.ofThisEdition(replaced), &pb.Ceilings{Edition: s.edition}
	for _, id := range s.DatasetIDs() {
		next.Datasets = append(next.Datasets, &pb.DatasetCeilings{Id: id, Days: s.datasets[id].book.Ceilings(ceilingsOf(before, id))})
	}
	return pb.Encode(next)
}

// ofThisEdition decodes ceilings, and returns nil if the allowance has changed since they were made.
func (s *Shard) ofThisEdition(encoded []byte) *pb.Ceilings {
	if ceilings := pb.Decode[pb.Ceilings](encoded); ceilings.GetEdition() == s.edition {
		return ceilings
	}
	return nil
}

func ceilingsOf(ceilings *pb.Ceilings, dataset uint32) []byte {
	for _, part := range ceilings.GetDatasets() {
		if part.Id == dataset {
			return part.Days
		}
	}
	return nil
}

// markShipped logs what a leader has learned from a record that the vault has.
func (s *Shard) markShipped(shipped *pb.Shipped) {
	ceilings := s.ofThisEdition(shipped.Ceilings)
	if ceilings != nil {
		s.shippedEdition = s.edition
	}
	for id, d := range s.datasets {
		d.book.RaiseCeilings(ceilingsOf(ceilings, id))
		if shipped.StartsPeriod {
			d.book.StartSavingsPeriod()
		}
	}
}
