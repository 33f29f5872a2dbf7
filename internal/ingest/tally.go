package ingest

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/trim"
)

// A RowSet has a bit for each of some rows: row r is bit r%8 of byte r/8. Missing bytes are zero.
type RowSet []byte

func (s *RowSet) add(row int) {
	for len(*s) <= row/8 {
		*s = append(*s, 0)
	}
	(*s)[row/8] |= 1 << (row % 8)
}

func (s RowSet) has(row int) bool { return row/8 < len(s) && s[row/8]>>(row%8)&1 == 1 }

// Len returns the number of rows in the set.
func (s RowSet) Len() (rows int) {
	for _, eight := range s {
		rows += bits.OnesCount8(eight)
	}
	return rows
}

// newTally describes a file's rows of a day as if all of them were stored.
func (d *Days) newTally(rows column.Rows, of day.Day) trim.Tally {
	tally := trim.Tally{Stored: int64(len(rows.Patients))}
	if tally.Stored == 0 {
		return tally
	}
	if !d.plan.options.KeepRepeats {
		for row := range rows.Patients {
			tally.RowsHash += rank(rows, int32(row), of)
		}
	}
	clamps := d.clamps[of]
	if clamps != nil {
		tally.Clamped = int64(len(clamps.lines))
	}
	for _, position := range d.plan.schema.NumericColumns() {
		declared, sum := &d.plan.schema.Columns[position], 0.0
		null := declared.Null()
		for _, code := range rows.Codes[position] {
			if value := declared.Min + int64(code); code != null {
				sum += float64(max(value, -value))
			}
		}
		tally.Sums = append(tally.Sums, float32(sum))
		if clamps != nil {
			tally.Cuts = append(tally.Cuts, float32(clamps.cuts[declared]))
		}
	}
	return tally
}

// NoteMerge records what a node's Merge did with the rows that Rows or RowsToMerge last returned for a day.
func (d *Days) NoteMerge(of day.Day, repeated int, dropped RowSet) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	losses := d.limited[of]
	losses.repeated, losses.droppedByMerge = int64(repeated), dropped
	d.limited[of] = losses
}

// Tallies says what became of each day's rows. It is complete once Rows has been called for
// every day, and NoteMerge for every day that was merged.
func (d *Days) Tallies() (tallies []trim.Tally) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for of := d.spill.days.First; of <= d.spill.days.Last; of++ {
		losses := d.limited[of]
		tally := losses.ifAllStored
		tally.Repeated, tally.Dropped = losses.repeated, losses.over[0].Count+losses.over[1].Count+int64(losses.droppedByMerge.Len())
		tally.Stored -= tally.Repeated + tally.Dropped
		tallies = append(tallies, tally)
	}
	return tallies
}

// WorstGroups returns the groups that lose most. It is complete when Tallies is.
func (d *Days) WorstGroups(ctx context.Context) ([]Group, error) {
	groups := newGroupCounts(d.plan.schema)
	var counting sync.Mutex
	err := inParallel(ctx, d.spill.days, func(of day.Day) error {
		rows, lines, err := d.spill.read(of)
		sent, _ := d.withinLimits(rows, lines, of, d.limited[of].limitsRows)
		dropped := slices.Repeat([]Problem{OverLimit}, len(lines))
		for i, row := range sent {
			if !d.limited[of].droppedByMerge.has(i) {
				dropped[row] = 0
			}
		}
		counting.Lock()
		defer counting.Unlock()
		groups.add(rows, lines, dropped, d.clamps[of])
		return err
	})
	return groups.worst(d.plan.schema), err
}

// TryLimits adds to the report what other limits would drop, in a new dataset.
func (d *Days) TryLimits(ctx context.Context) error {
	history, err := d.NewHistory(ctx)
	if err != nil {
		return err
	}
	defer history.Close()
	return history.Limit(ctx, d.spill.days.First, true)
}
