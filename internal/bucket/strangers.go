package bucket

import "slices"

// Two senders may give different people the same IDs. With no source and no key, only the rows' values can show that.
// A trial gathers the evidence, and the guards weigh it (journal/bugs/senders-share-ids.md).

// countUnlike counts the leaving rows that have a successor, and are unlike all winners. On a crowded day, each row that it compares stands for the next few.
func (c *chooser) countUnlike(winners []row) (count int) {
	stride, seen, isUnlike := (len(c.leaving)+mostComparedRows-1)/mostComparedRows, 0, false
	for _, stored := range c.leaving {
		if !stored.paired {
			continue
		}
		if seen%stride == 0 {
			isUnlike = c.isUnlike(stored, winners)
		}
		if seen++; isUnlike {
			count++
		}
	}
	return count
}

// isUnlike reports whether each of a patient's new rows differs from a stored one in most of the columns in which both have a value.
func (c *chooser) isUnlike(stored row, winners []row) bool {
	return !slices.ContainsFunc(winners, func(sent row) bool {
		lead := 0 // of the columns that agree
		for _, column := range c.allColumns {
			switch old, now := stored.value(column), sent.value(column); {
			case old == 0 || now == 0:
			case old == now:
				lead++
			default:
				lead--
			}
		}
		return lead >= 0
	})
}

// weighRepeat counts a repeat as telling if it differs from the one before it. Where all rows are alike, a stranger's would be a repeat too.
func (c *chooser) weighRepeat(repeat row, tally *Tally) {
	hash := c.spanHash(0, repeat)
	if c.lastRepeat != 0 && hash != c.lastRepeat {
		tally.Telling++
	}
	c.lastRepeat = hash
}
