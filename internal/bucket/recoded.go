package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// An update of the schema changes how the same visit is coded. A column that was added gives it a value
// where it had NULL, and a code that was added takes the place of NULL or of the column's other. A new map, or the like, may
// change any value. So a feed that sends its last days again after an update has rows that are repeats, but equal no stored row.

// countRecoded counts the rivals that a stored row, which stays, may have turned into through an update.
func (c *chooser) countRecoded(of day.Day) (count int) {
	reread := c.rereadOn(of)
	for _, rival := range c.rivals {
		if !rival.paired && slices.ContainsFunc(c.staying, func(stored row) bool { return c.mayBeRecoded(stored, rival, reread) }) {
			count++
		}
	}
	return count
}

func (c *chooser) rereadOn(of day.Day) []int {
	if _, isKnown := c.reread[of]; !isKnown && c.load.Reread != nil {
		c.reread[of] = c.load.Reread(of)
	}
	return c.reread[of]
}

func (c *chooser) mayBeRecoded(a, b row, reread []int) bool {
	for _, column := range c.visitColumns {
		older, newer := min(a.value(column), b.value(column)), max(a.value(column), b.value(column))
		wasAdded := newer > at(c.firstNulls, column) || older == 0 && c.mayHaveBeenNull(column, newer)
		if older != newer && !slices.Contains(reread, column) && (!wasAdded || older != 0 && !c.isOther(column, older)) {
			return false
		}
	}
	return true
}

// mayHaveBeenNull is true in an added column, and of a far date, which a loader before release 0.7.0 stores as NULL.
func (c *chooser) mayHaveBeenNull(column int, value uint32) bool {
	declared := &c.load.Table.Columns[column]
	return declared.Optional || declared.Type == schema.Date && !declared.Literal && schema.IsFarDate(day.Day(declared.Min+int64(value)-1))
}

func (c *chooser) isOther(column int, value uint32) bool {
	declared := &c.load.Table.Columns[column]
	return declared.Other != nil && string(declared.AppendText(nil, value-1)) == *declared.Other
}
