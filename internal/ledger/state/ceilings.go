package state

import (
	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
)

// A ceiling rises in the vault first, and falls in the log first. So the vault's is never below the
// one that a leader goes by. Each new allowance starts an edition, and only that lets a ceiling fall.

// vaultTerms has the allowance for an outage of the vault, and which edition of the ceilings the vault has seen.
type vaultTerms struct {
	*common
	catalogCopy *catalogCopy

	allowance *pb.Allowance // nil with no vault
	edition   uint64        // see pb.Ceilings
	// shippedEdition is the last edition that a record in the vault is known to have had.
	shippedEdition uint64
}

// Allowance returns the allowance in force, and whether the shard has logged that a vault is attached.
func (v *vaultTerms) Allowance() (allowance budget.Allowance, attached bool) {
	return budget.Allowance{Limited: v.allowance.GetLimited(), PartsPerMillion: v.allowance.GetPartsPerMillion()}, v.Attached()
}

// Attached reports whether the shard has logged that a vault is attached.
func (v *vaultTerms) Attached() bool { return v.allowance != nil }

// IsStrict reports whether the vault's record may have no allowance, so that a restore counts on nothing having left unshipped.
// That is so until a record is known to have the allowance, since the vault may never get the entry that gave it.
func (v *vaultTerms) IsStrict() bool {
	allowance, attached := v.Allowance()
	return attached && (allowance.None() || v.shippedEdition != v.edition)
}

func (v *vaultTerms) changeAllowance(next *pb.Allowance) {
	if next == nil {
		return
	}
	isSame := v.Attached() && next.Limited == v.allowance.Limited && next.PartsPerMillion == v.allowance.PartsPerMillion
	if v.allowance = next; isSame {
		return
	}
	v.edition++
	allowance, _ := v.Allowance()
	for _, d := range v.catalogCopy.datasets {
		d.book.ChangeAllowance(allowance, !next.Exact)
	}
}

// Ceilings returns the encoded ceilings for a record of the state as it is, given those of the record before.
func (v *vaultTerms) Ceilings(replaced []byte) []byte {
	before, next := v.ofThisEdition(replaced), &pb.Ceilings{Edition: v.edition}
	for _, id := range v.catalogCopy.DatasetIDs() {
		next.Datasets = append(next.Datasets, &pb.DatasetCeilings{Id: id, Days: v.catalogCopy.datasets[id].book.Ceilings(ceilingsOf(before, id))})
	}
	return pb.Encode(next)
}

// ofThisEdition decodes ceilings, and returns nil if the allowance has changed since they were made.
func (v *vaultTerms) ofThisEdition(encoded []byte) *pb.Ceilings {
	if ceilings := pb.Decode[pb.Ceilings](encoded); ceilings.GetEdition() == v.edition {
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
func (v *vaultTerms) markShipped(shipped *pb.Shipped) {
	ceilings := v.ofThisEdition(shipped.Ceilings)
	if ceilings != nil {
		v.shippedEdition = v.edition
	}
	for id, d := range v.catalogCopy.datasets {
		d.book.RaiseCeilings(ceilingsOf(ceilings, id))
		if shipped.StartsPeriod {
			d.book.StartSavingsPeriod()
		}
	}
}
