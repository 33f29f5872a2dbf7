package audit

import (
	"crypto/sha256"
	"slices"

	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

const buyer = uint32(budget.Buyer)

// purchaseName names a job that bought a shared table.
type purchaseName struct {
	id  string
	day day.Day
}

// A purchase is what its charge says.
type purchase struct {
	mark [ledger.MarkBytes]byte
	cost privacy.Rho
}

// A forgottenPurchase is named by a receipt, and has no charge. Its cost is 0 if the receipt does not say.
type forgottenPurchase struct {
	purchaseName
	cost privacy.Rho
}

// notePurchase keeps a charge that bought a shared table.
func (v *verifier) notePurchase(charge ledger.Charge) {
	if charge.Analyst == buyer && charge.Days.Len() == 1 && charge.Mark != nil {
		v.purchases[purchaseName{charge.ID, charge.Days.First}] = purchase{[ledger.MarkBytes]byte(charge.Mark), charge.Cost}
	}
}

// faultOfPurchases says why an answer cannot have come from the purchases that its receipt names, if
// it cannot. Each must be charged, with the answer that was read, unless the export admits that it may lack it.
// A restore excuses a purchase only on a day with a write-off.
func (v *verifier) faultOfPurchases(opened *receipt.Opened) (code, fault string, forgotten []forgottenPurchase) {
	marks, hasAll := sha256.New(), true
	var forgettable []forgottenPurchase
	for _, run := range opened.Purchases.Runs {
		if run.Days.Intersect(opened.Release.Days) != run.Days {
			return CodeMissingCharge, "names shared tables outside its own days", nil
		}
		for of := run.Days.First; of <= run.Days.Last; of++ {
			name := purchaseName{receipt.PurchaseID(run.Series, of), of}
			charged, isCharged := v.purchases[name]
			paidOff := v.writtenOff[of] > 0 || v.restores.stated[of] >= v.schema.DayCap()
			mayBeForgotten := paidOff && v.isRestoredSince(of.Run().Shard(v.shards), opened.Release.CatalogVersion)
			if mayBeForgotten {
				forgettable = append(forgettable, forgottenPurchase{name, run.Cost})
			}
			if isCharged = isCharged && (run.Cost == 0 || run.Cost == charged.cost); !isCharged && !v.unseen.days[of] {
				if !mayBeForgotten {
					return CodeMissingCharge, "is made from a shared table whose charge for " + of.String() + " is not in the export. " + orLater, nil
				}
				forgotten = append(forgotten, forgottenPurchase{name, run.Cost})
			}
			marks.Write(charged.mark[:])
			hasAll = hasAll && isCharged
		}
	}
	switch {
	case len(opened.Purchases.Runs) == 0:
		return CodeMissingCharge, "names no shared table", nil
	case !hasAll || [sha256.Size]byte(marks.Sum(nil)) == opened.Purchases.Marks:
	case len(forgettable) == 0:
		return CodeTwoAnswers, "is made from other shared tables than their charges paid for", nil
	case len(forgettable) == 1: // it was forgotten, and bought again
		forgotten = forgettable
	default: // the receipt does not show which, so none can be priced
		forgotten = []forgottenPurchase{{purchaseName: forgettable[0].purchaseName}}
	}
	return "", "", forgotten
}

func (v *verifier) noteForgottenPurchases(ofAnswer []forgottenPurchase) {
	if slices.ContainsFunc(ofAnswer, func(p forgottenPurchase) bool { return p.cost == 0 }) {
		v.unseen.unpriced++
	}
	for _, p := range ofAnswer {
		if _, isNoted := v.restores.purchases[p]; !isNoted {
			v.restores.purchases[p] = false
		}
	}
}

// countForgottenPurchases counts each against its day's write-off and cap, as any forgotten job is.
// One that has its own receipt, or is in the earlier export, is counted by its seal instead.
func (v *verifier) countForgottenPurchases() {
	for p, hasReceipt := range v.restores.purchases {
		isInEarlier := v.earlier != nil && v.earlier.purchases[p.purchaseName].cost == p.cost && v.earlier.purchases[p.purchaseName] != v.purchases[p.purchaseName]
		if !hasReceipt && !isInEarlier {
			v.restores.forgotten.add(day.Range{First: p.day, Last: p.day}, p.cost)
			v.committed.add(day.Range{First: p.day, Last: p.day}, p.cost)
		}
	}
}
