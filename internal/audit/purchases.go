package audit

import (
	"crypto/sha256"

	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
)

const buyer = uint32(budget.Buyer)

// purchaseName names a job that bought a shared table.
type purchaseName struct {
	id  string
	day day.Day
}

// notePurchase keeps the mark of a charge that bought a shared table.
func (v *verifier) notePurchase(charge ledger.Charge) {
	if charge.Analyst == buyer && charge.Days.Len() == 1 && charge.Mark != nil {
		v.purchases[purchaseName{charge.ID, charge.Days.First}] = [ledger.MarkBytes]byte(charge.Mark)
	}
}

// faultOfPurchases says why an answer cannot have come from the purchases that its receipt names, if
// it cannot. Each must be charged, with the answer that was read, unless the export admits that it may lack it.
// A restore excuses a purchase only on a day with a write-off. Nothing says what that purchase cost, so it is unpriced.
func (v *verifier) faultOfPurchases(opened *receipt.Opened) (code, fault string, unpriced bool) {
	marks, hasAll := sha256.New(), true
	for _, run := range opened.Purchases.Runs {
		if run.Days.Intersect(opened.Release.Days) != run.Days {
			return CodeMissingCharge, "names shared tables outside its own days", false
		}
		for of := run.Days.First; of <= run.Days.Last; of++ {
			mark, isCharged := v.purchases[purchaseName{receipt.PurchaseID(run.Series, of), of}]
			lacks, paidOff := !isCharged && !v.unseen.days[of], v.writtenOff[of] > 0 || v.restores.stated[of] >= v.schema.DayCap()
			if unpriced = unpriced || lacks; lacks && (!paidOff || !v.isRestoredSince(of.Run().Shard(v.shards), opened.Release.CatalogVersion)) {
				return CodeMissingCharge, "is made from a shared table whose charge for " + of.String() + " is not in the export. " + orLater, false
			}
			marks.Write(mark[:])
			hasAll = hasAll && isCharged
		}
	}
	switch {
	case len(opened.Purchases.Runs) == 0:
		return CodeMissingCharge, "names no shared table", false
	case hasAll && [sha256.Size]byte(marks.Sum(nil)) != opened.Purchases.Marks && !v.mayBeBoughtAgain(opened):
		return CodeTwoAnswers, "is made from other shared tables than their charges paid for", false
	}
	return "", "", unpriced
}

// mayBeBoughtAgain reports whether a restore may have forgotten one of an answer's purchases, whose ID was then used again.
func (v *verifier) mayBeBoughtAgain(opened *receipt.Opened) bool {
	for _, shard := range ledger.ShardsOf(opened.Release.Days, v.shards) {
		if v.isRestoredSince(shard, opened.Release.CatalogVersion) {
			return true
		}
	}
	return false
}
