package ingest

import (
	"cmp"
	"slices"

	"ration/internal/column"
	"ration/internal/schema"
	"ration/internal/trim"
)

// A ValueLoss counts what a file loses of the rows that have one value of a category or a boolean.
type ValueLoss struct {
	Column  string `json:"column"`
	Value   string `json:"value"`
	Rows    int64  `json:"rows"`
	Dropped int64  `json:"dropped"`
	Clamped int64  `json:"clamped"` // among those that were not dropped
}

// Percent returns the share of the value's rows that are dropped or clamped.
func (v ValueLoss) Percent() float64 { return 100 * float64(v.Dropped+v.Clamped) / float64(v.Rows) }

const mostValueLosses = 8

// lossCounts has a ValueLoss for each code of each category and boolean.
type lossCounts [][]ValueLoss

func newLossCounts(table *schema.Schema) lossCounts {
	byCode := make(lossCounts, len(table.Columns))
	for c := range table.Columns {
		if declared := &table.Columns[c]; declared.Type == schema.Category || declared.Type == schema.Boolean {
			byCode[c] = make([]ValueLoss, declared.Null()+1)
		}
	}
	return byCode
}

// add counts a day's rows. dropped has a problem for each row that a limit drops, and clamps may be nil.
func (byCode lossCounts) add(rows column.Rows, lines []int64, dropped []Problem, clamps *dayClamps) {
	var lost []int
	for row, line := range lines {
		if dropped[row] != 0 || clamps.has(line) {
			lost = append(lost, row)
		}
	}
	for c, losses := range byCode {
		if losses == nil {
			continue
		}
		for _, code := range rows.Codes[c] {
			losses[code].Rows++
		}
		for _, row := range lost {
			if loss := &losses[rows.Codes[c][row]]; dropped[row] != 0 {
				loss.Dropped++
			} else {
				loss.Clamped++
			}
		}
	}
}

// worst returns the values that lose most, among those that lose more than the default bound.
func (byCode lossCounts) worst(table *schema.Schema) []ValueLoss {
	columns := table.Columns
	var worst []ValueLoss
	for c, losses := range byCode {
		for code, loss := range losses {
			if loss.Dropped+loss.Clamped >= fewRows && loss.Percent() > float64(trim.Default) {
				loss.Column, loss.Value = columns[c].Name, "NULL"
				if uint32(code) != columns[c].Null() {
					loss.Value = string(columns[c].AppendText(nil, uint32(code)))
				}
				worst = append(worst, loss)
			}
		}
	}
	// By share alone, rare codes that lose a few rows by chance would fill the list. So each value gets some sound rows more.
	weight := func(v ValueLoss) float64 { return float64(v.Dropped+v.Clamped) / float64(v.Rows+trim.FreeRows) }
	slices.SortStableFunc(worst, func(a, b ValueLoss) int { return cmp.Compare(weight(b), weight(a)) })
	return worst[:min(len(worst), mostValueLosses)]
}
