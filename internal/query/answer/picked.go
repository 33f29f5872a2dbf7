package answer

import (
	"slices"
	"strconv"
	"strings"
)

// PickedNote is in the answer of each query that picks rows.
const PickedNote = "Noisy values pick the rows, so the intervals are widened to hold for all groups at once."

// mayBeEmpty reports whether no interval of a group shows that it has a row.
func (r *result) mayBeEmpty(group int32) bool {
	return !slices.ContainsFunc(r.estimators, func(e estimator) bool {
		interval := e.estimate(int(group)).interval
		if e.Kind == Count || e.Kind == Sum {
			return interval.Low.Float() > 0 || e.Kind == Sum && interval.High.Float() < 0
		}
		return !interval.HasNull
	})
}

// emptyRowsNotes returns the note that lists the picked rows that may be empty, if there are any. It is a
// note and not a field, so that every verifier can still hash the answer. Clients read its fixed form.
func emptyRowsNotes(form Form, rows int, mayBeEmpty func(row int) bool) []string {
	var runs []string
	for row := 0; row < rows && form.PicksRows(); row++ {
		first := row
		for row < rows && mayBeEmpty(row) {
			row++
		}
		if row == first+1 {
			runs = append(runs, strconv.Itoa(row))
		} else if row > first {
			runs = append(runs, strconv.Itoa(first+1)+"-"+strconv.Itoa(row))
		}
	}
	if runs == nil {
		return nil
	}
	return []string{"Rows that may be empty, counted from 1: " + strings.Join(runs, ", ") + "."}
}

// PicksRows is that of Form.
func (s *Select) PicksRows() bool { return len(s.Aggregates) > 0 && s.Aggregates[0].Picked }
