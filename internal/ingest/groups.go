package ingest

import (
	"cmp"
	"slices"

	"ration/internal/column"
	"ration/internal/schema"
	"ration/internal/trim"
)

// A Group is a file's rows that have one value of a category or a boolean.
type Group struct {
	Column  string `json:"column"`
	Value   string `json:"value"`
	Rows    int64  `json:"rows"`
	Dropped int64  `json:"dropped"`
	Clamped int64  `json:"clamped"` // among those that were not dropped
}

// Percent returns the share of the group's rows that are dropped or clamped.
func (g Group) Percent() float64 { return 100 * float64(g.Dropped+g.Clamped) / float64(g.Rows) }

const mostGroups = 8

// groupCounts has a Group for each code of each category and boolean.
type groupCounts [][]Group

func newGroupCounts(table *schema.Schema) groupCounts {
	byCode := make(groupCounts, len(table.Columns))
	for c := range table.Columns {
		if declared := &table.Columns[c]; declared.Type == schema.Category || declared.Type == schema.Boolean {
			byCode[c] = make([]Group, declared.Null()+1)
		}
	}
	return byCode
}

// add counts a day's rows. dropped has a problem for each row that a limit drops, and clamps may be nil.
func (byCode groupCounts) add(rows column.Rows, lines []int64, dropped []Problem, clamps *dayClamps) {
	var lost []int
	for row, line := range lines {
		if dropped[row] != 0 || clamps.has(line) {
			lost = append(lost, row)
		}
	}
	for c, groups := range byCode {
		if groups == nil {
			continue
		}
		for _, code := range rows.Codes[c] {
			groups[code].Rows++
		}
		for _, row := range lost {
			if group := &groups[rows.Codes[c][row]]; dropped[row] != 0 {
				group.Dropped++
			} else {
				group.Clamped++
			}
		}
	}
}

// worst returns the groups that lose most, among those that lose more than the default bound.
func (byCode groupCounts) worst(table *schema.Schema) []Group {
	columns := table.Columns
	var worst []Group
	for c, groups := range byCode {
		for code, group := range groups {
			if group.Dropped+group.Clamped >= fewRows && group.Percent() > float64(trim.Default) {
				group.Column, group.Value = columns[c].Name, "NULL"
				if uint32(code) != columns[c].Null() {
					group.Value = string(columns[c].AppendText(nil, uint32(code)))
				}
				worst = append(worst, group)
			}
		}
	}
	// By share alone, rare codes that lose a few rows by chance would fill the list. So each group gets some sound rows more.
	weight := func(g Group) float64 { return float64(g.Dropped+g.Clamped) / float64(g.Rows+trim.FreeRows) }
	slices.SortStableFunc(worst, func(a, b Group) int { return cmp.Compare(weight(b), weight(a)) })
	return worst[:min(len(worst), mostGroups)]
}
