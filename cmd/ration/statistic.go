package main

import (
	"slices"

	"ration/client"
)

// keyText writes a cell that has no interval. A statistic is known by its columns.
func keyText(job *client.Job, row, column int) string {
	text, name := cellText(job.Rows[row][column], "NULL"), job.Columns[column]
	has := func(name string) bool { return slices.Contains(job.Columns, name) }
	switch {
	case text == "0" && (name == "p_value" && has("coefficient") || name == "log_rank_p" && has("survival")):
		return "< 1e-20" // a node gives 0 below that
	case text == "NULL" && has("person_years") && coversAllStrata(job, row, column):
		return "(all)"
	}
	return text
}

// coversAllStrata reports whether a cell is a stratum's in a group's first two rows, the crude and the standardised one.
// Those have NULL there, as has the later row of the patients whose stratum is NULL.
func coversAllStrata(job *client.Job, row, column int) bool {
	standardised := slices.Index(job.Columns, "standardised")
	if column >= standardised || job.Rows[0][column] != nil {
		return false
	}
	if row == 0 || job.Rows[row][standardised] == true {
		return true
	}
	for key := range standardised {
		if isOfGroup := job.Rows[0][key] != nil; isOfGroup && job.Rows[row][key] != job.Rows[row-1][key] {
			return true
		}
	}
	return false
}
