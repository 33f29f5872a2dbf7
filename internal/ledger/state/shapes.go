package state

import (
	"ration/internal/ledger/internal/pb"
	"ration/internal/slicing"
)

// payForShapes takes a stored dataset's fees once, in the very entry that opens it again. The change also gives all of its days
// a new version, so no job that was priced before is charged afterwards.
func (d *Dataset) payForShapes(payment *pb.ShapesPayment) {
	if payment == nil || d.shapesPaid != 0 {
		return
	}
	first := slicing.AllDays.First
	if d.loads.retired != nil {
		first = *d.loads.retired + 1
	}
	d.book.PayFees(first, payment.PartsPerMillion)
	d.shapesPaid = payment.Version
}
