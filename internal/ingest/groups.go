package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"ration/internal/day"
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

// WorstGroups returns the groups that lose most, among those that lose more than the default bound.
// It reads the coded rows again, and is complete when Tallies is.
func (d *Days) WorstGroups(ctx context.Context) ([]Group, error) {
	columns := d.plan.schema.Columns
	byCode := make([][]Group, len(columns))
	for c := range columns {
		if !columns[c].Numeric() {
			byCode[c] = make([]Group, columns[c].Null()+1)
		}
	}
	var counting sync.Mutex
	err := inParallel(ctx, d.spill.days, func(of day.Day) error { return d.countGroups(of, byCode, &counting) })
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
	return worst[:min(len(worst), mostGroups)], err
}

func (d *Days) countGroups(of day.Day, byCode [][]Group, counting *sync.Mutex) error {
	rows, lines, err := d.spill.read(of)
	if err != nil {
		return err
	}
	losses := d.limited[of]
	sent, _ := d.withinLimits(rows, lines, of, losses.limitsRows)
	var kept, clamped RowSet
	for i, row := range sent {
		if !losses.droppedByMerge.has(i) {
			kept.add(int(row))
		}
		if clamps := d.clamps[of]; clamps != nil {
			if _, found := slices.BinarySearch(clamps.lines, lines[row]); found {
				clamped.add(int(row))
			}
		}
	}
	counting.Lock()
	defer counting.Unlock()
	for c, groups := range byCode {
		for row := 0; groups != nil && row < len(lines); row++ {
			group := &groups[rows.Codes[c][row]]
			group.Rows++
			if !kept.has(row) {
				group.Dropped++
			} else if clamped.has(row) {
				group.Clamped++
			}
		}
	}
	return nil
}
