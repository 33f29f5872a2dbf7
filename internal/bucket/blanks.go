package bucket

// A broken export can have all of its rows and no value in some column. A trial gathers the evidence, and the guards weigh it.

// noteValued fills in a tally's Valued.
func (c *chooser) noteValued(sent DayRows, tally *Tally) {
	for column, values := range sent.Codes {
		for position, value := range values {
			if value != 0 && !c.isVoid(sent, position) {
				tally.Valued.Add(column)
				break
			}
		}
	}
}

// noteBlanked adds one patient's rows to a tally's Blanked and Wiped.
func (c *chooser) noteBlanked(winners []row, tally *Tally) {
	unsucceeded := max(0, len(c.leaving)-len(winners))
	for _, column := range c.allColumns {
		lost := countValues(c.leaving, column) - countValues(winners, column)
		if lost > 0 {
			tally.Blanked.Add(column)
		}
		if lost > unsucceeded {
			if tally.Wiped == nil {
				tally.Wiped = map[int]int{}
			}
			tally.Wiped[column] += lost - unsucceeded
		}
	}
}

func countValues(rows []row, column int) (count int) {
	for _, r := range rows {
		count += int(min(1, r.value(column)))
	}
	return count
}
