package bucket

import (
	"cmp"
	"slices"

	"ration/internal/day"
)

// This file has what is special about a span, which has a copy in each of its years. See journal/patients-and-enrolment.md.

// isVoid reports whether a row of a correction only removes the copies that have its key. Such a row runs from the last declared date to the first.
func (c *chooser) isVoid(sent DayRows, position int) bool {
	if c.load.Kind != Correct {
		return false
	}
	start, end, lasts := c.load.Table.Ends()
	if !lasts {
		return false
	}
	declared := &c.load.Table.Columns[start]
	return int64(at(at(sent.Codes, start), position)) == declared.Max-declared.Min+1 && at(at(sent.Codes, end), position) == 1
}

// rankRivals puts the rivals in the order in which they get a patient's free places.
//
// Spans that end later come first, and the rest of their order is the same in each year. So those that
// beat a span in one year beat it in all of its later years, and each year that lacks it counts as a loss.
func (c *chooser) rankRivals(patient uint64, of day.Day, taken int) {
	_, end, lasts := c.load.Table.Ends()
	if !lasts {
		c.drawLots(patient, of, taken)
		return
	}
	c.drawLots(patient, 0, 0)
	slices.SortStableFunc(c.rivals, func(a, b row) int { return cmp.Compare(b.value(end)-1, a.value(end)-1) }) // NULL is 0, which wraps around
}
