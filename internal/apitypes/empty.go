package apitypes

import (
	"cmp"
	"strconv"
	"strings"
)

// MayBeEmpty returns the indexes of the rows that noisy values picked, and whose groups may have no rows at all.
// An answer lists them in a note, as "Rows that may be empty, counted from 1: 3, 7-25."
func (j *Job) MayBeEmpty() (rows []int) {
	for _, note := range j.Notes {
		list, found := strings.CutPrefix(note, "Rows that may be empty, counted from 1: ")
		if !found {
			continue
		}
		for run := range strings.SplitSeq(strings.TrimSuffix(list, "."), ", ") {
			from, to, _ := strings.Cut(run, "-")
			first, _ := strconv.Atoi(from)
			last, _ := strconv.Atoi(cmp.Or(to, from))
			for row := max(first, 1); row <= min(last, len(j.Rows)); row++ {
				rows = append(rows, row-1)
			}
		}
	}
	return rows
}
