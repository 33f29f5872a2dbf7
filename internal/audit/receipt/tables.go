package receipt

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"ration/internal/canonical"
	"ration/internal/day"
	"ration/internal/ledger"
)

// TableCharge is the purchase of a shared table for one day.
type TableCharge struct {
	Series string
	Day    day.Day
	Mark   [ledger.MarkBytes]byte // of its answer
}

// TableJob returns the ID of the job that made a series' purchase for a day.
func TableJob(series string, of day.Day) string { return series + "." + of.String() }

// IncrementSeries names the jobs that measure late rows for a series' purchases, for the place-th time.
func IncrementSeries(series string, place int) string {
	return series + ledger.IncrementMark + strconv.Itoa(place)
}

// SplitSeries undoes IncrementSeries. The place of any other series is 0.
func SplitSeries(series string) (base string, place int) {
	base, number, _ := strings.Cut(series, ledger.IncrementMark)
	place, _ = strconv.Atoi(number) // 0 after an error
	return base, place
}

// Tables names the purchases that an answer was added up from.
type Tables struct {
	Runs []TableRun
	// Marks is the hash of all their marks, run by run and day by day.
	Marks [sha256.Size]byte
}

// TableRun is one series' purchases on consecutive days.
type TableRun struct {
	Series string
	Days   day.Range
}

// AppendTables appends the Tables of some charges, which it sorts.
func AppendTables(json []byte, charges []TableCharge) []byte {
	slices.SortFunc(charges, func(a, b TableCharge) int { return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Day, b.Day)) })
	var runs []TableRun
	marks := sha256.New()
	for _, charge := range charges {
		marks.Write(charge.Mark[:])
		if last := len(runs) - 1; last >= 0 && runs[last].Series == charge.Series && runs[last].Days.Last+1 == charge.Day {
			runs[last].Days.Last++
		} else {
			runs = append(runs, TableRun{charge.Series, day.Range{First: charge.Day, Last: charge.Day}})
		}
	}
	json = append(hex.AppendEncode(append(json, `{"marks_sha256":"`...), marks.Sum(nil)), `","runs":[`...)
	for i, run := range runs {
		if i > 0 {
			json = append(json, ',')
		}
		json = run.Days.First.Append(append(json, `{"from":"`...))
		json = canonical.AppendString(append(json, `","series":`...), run.Series)
		json = append(run.Days.Last.Append(append(json, `,"to":"`...)), `"}`...)
	}
	return append(json, "]}"...)
}

func readTables(value canonical.Value) *Tables {
	tables := &Tables{Marks: value.Get("marks_sha256").Hash()}
	for _, run := range value.Get("runs").List() {
		tables.Runs = append(tables.Runs, TableRun{run.Get("series").Text(), run.Days()})
	}
	return tables
}
