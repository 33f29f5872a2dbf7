package receipt

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"ration/internal/canonical"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

// Purchase is the purchase of a shared table for one day.
type Purchase struct {
	Series string
	Day    day.Day
	Cost   privacy.Rho
	Mark   [ledger.MarkBytes]byte // of its answer
}

// PurchaseID returns the ID of the job that made a series' purchase for a day.
func PurchaseID(series string, of day.Day) string { return series + "." + of.String() }

// Purchases names the purchases that an answer was added up from.
type Purchases struct {
	Runs []PurchaseRun
	// Marks is the hash of all their marks, run by run and day by day.
	Marks [sha256.Size]byte
}

// PurchaseRun is one series' purchases on consecutive days, at one cost.
type PurchaseRun struct {
	Series string
	Days   day.Range
	Cost   privacy.Rho // of each day; 0 in a receipt of release 0.4.0, which does not say
}

// AppendPurchases appends the Purchases of some charges, which it sorts.
func AppendPurchases(json []byte, charges []Purchase) []byte {
	slices.SortFunc(charges, func(a, b Purchase) int { return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Day, b.Day)) })
	var runs []PurchaseRun
	marks := sha256.New()
	for _, charge := range charges {
		marks.Write(charge.Mark[:])
		if last := len(runs) - 1; last >= 0 && runs[last].Series == charge.Series && runs[last].Cost == charge.Cost && runs[last].Days.Last+1 == charge.Day {
			runs[last].Days.Last++
		} else {
			runs = append(runs, PurchaseRun{charge.Series, day.Range{First: charge.Day, Last: charge.Day}, charge.Cost})
		}
	}
	json = append(hex.AppendEncode(append(json, `{"marks_sha256":"`...), marks.Sum(nil)), `","runs":[`...)
	for i, run := range runs {
		if i > 0 {
			json = append(json, ',')
		}
		if json = append(json, '{'); run.Cost > 0 {
			json = append(run.Cost.Append(append(json, `"cost":"`...)), `",`...)
		}
		json = run.Days.First.Append(append(json, `"from":"`...))
		json = canonical.AppendString(append(json, `","series":`...), run.Series)
		json = append(run.Days.Last.Append(append(json, `,"to":"`...)), `"}`...)
	}
	return append(json, "]}"...)
}

func readPurchases(value canonical.Value) *Purchases {
	purchases := &Purchases{Marks: value.Get("marks_sha256").Hash()}
	for _, run := range value.Get("runs").List() {
		read := PurchaseRun{Series: run.Get("series").Text(), Days: run.Days()}
		if cost := run.Get("cost"); cost.Present() {
			read.Cost = cost.Rho()
		}
		purchases.Runs = append(purchases.Runs, read)
	}
	return purchases
}
