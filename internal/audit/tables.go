package audit

import (
	"crypto/sha256"
	"strings"

	"ration/internal/audit/receipt"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	"ration/internal/privacy"
)

const sharedTables = uint32(budget.SharedTables)

// userName returns the empty text for a user who was never added.
func (h *history) userName(id uint32) string {
	switch {
	case id == sharedTables:
		return budget.SharedTablesName
	case id == 0 || int(id) > len(h.names):
		return ""
	}
	return h.names[id-1]
}

// noteTable keeps a charge that bought a shared table for one day.
func (v *verifier) noteTable(charge ledger.Charge) {
	if charge.Analyst == sharedTables && charge.Days.Len() == 1 && charge.Mark != nil {
		v.tableMarks[tableCharge{charge.ID, charge.Days.First}] = paidTable{[ledger.MarkBytes]byte(charge.Mark), charge.Cost}
	}
}

type paidTable struct {
	mark [ledger.MarkBytes]byte
	cost privacy.Rho
}

// paidForNoise returns what was paid for an answer's noise. For an increment, which measures only the
// rows of an append, that is the cost of the purchase that it adds to.
func (v *verifier) paidForNoise(opened *receipt.Opened) privacy.Rho {
	release := opened.Release
	series, place := receipt.SplitSeries(strings.TrimSuffix(opened.Job, receipt.TableJob("", release.Days.First)))
	if opened.Analyst != budget.SharedTablesName || place == 0 || !v.appends[release.DataVersion] {
		return release.Cost
	}
	return v.tableMarks[tableCharge{receipt.TableJob(series, release.Days.First), release.Days.First}].cost
}

type tableCharge struct {
	id  string
	day day.Day
}

// faultOfTables says why an answer cannot have come from the purchases that its receipt names, if
// it cannot. Each must be charged, with the answer that was read, and each day must have one.
func (v *verifier) faultOfTables(opened *receipt.Opened) (code, fault string) {
	asked, marks, covered := opened.Release.Days, sha256.New(), map[day.Day]bool{}
	for _, run := range opened.Tables.Runs {
		for of := run.Days.First; of <= run.Days.Last; of++ {
			table, charged := v.tableMarks[tableCharge{receipt.TableJob(run.Series, of), of}]
			if !charged {
				return CodeMissingCharge, "is made from a table whose charge for " + of.String() + " is not in the export. " + orLater
			}
			marks.Write(table.mark[:])
			covered[of] = true
		}
	}
	for of := asked.First; of <= asked.Last; of++ {
		if !covered[of] {
			return CodeMissingCharge, "names no table for " + of.String()
		}
	}
	if [sha256.Size]byte(marks.Sum(nil)) != opened.Tables.Marks {
		return CodeTwoAnswers, "is made from other tables than its charges paid for"
	}
	return "", ""
}
