package upload

import (
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/day"
)

// columnTallies add up what the buckets say of one day's columns: see bucket.Tally.
type columnTallies struct {
	blanked, valued bucket.RowSet
	wiped           map[int]int
}

func (c *columnTallies) add(tally *bucket.Tally) {
	c.blanked.AddAll(tally.Blanked)
	c.valued.AddAll(tally.Valued)
	for column, values := range tally.Wiped {
		if c.wiped == nil {
			c.wiped = map[int]int{}
		}
		c.wiped[column] += values
	}
}

// checkColumns refuses a file that would remove stored values from a column which it seems to have lost.
// It goes by the coded rows, so it doesn't matter how the file spells NULL.
func (t *trial) checkColumns() error {
	if t.Kind == bucket.Delete {
		return nil
	}
	var valued bucket.RowSet
	var sent int64
	for i, tally := range t.tallies {
		valued.AddAll(t.days[i].columns.valued)
		sent += tally.Stored + tally.Repeated + tally.Dropped
	}
	for position, column := range t.table(t.dataset).Columns {
		// If the loader says nothing, some of its files may lack any column that an update added.
		mayLack := slices.Contains(t.request.LackedColumns, position) || t.request.LackedColumns == nil && column.Optional
		for i := range t.days {
			of, found := t.Days.First+day.Day(i), &t.days[i].columns
			switch wiped := found.wiped[position]; {
			case !found.blanked.Has(position):
			case t.request.AllowFewer && (mayLack || wiped == 0 || t.request.LackedColumns == nil): // the command of 0.4.0 has no other word
			case mayLack:
				return stop(apitypes.CodeFewerRows, "the file lacks a column, or values in it, and would remove the stored ones on %s; "+
					"export that column too, or give --allow-fewer", t.quoteDay(of))
			case wiped == 0 && t.table(t.dataset).HasSpans() && t.Kind == bucket.Correct: // the span has left that year
			case t.request.AllowNulls:
			case !valued.Has(position) && sent >= fewRows, !found.valued.Has(position) && wiped >= fewRows && 2*wiped > t.days[i].replaced:
				return stop(apitypes.CodeFewerRows, "%s has no value in any of the file's rows of %s, where it would remove the stored ones; "+
					"check the export, or give --allow-bad-values", column.Name, t.quoteDay(of))
			}
		}
	}
	return nil
}
