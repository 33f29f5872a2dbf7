package check

import (
	"encoding/json"

	"ration/test/faults/record"
)

// checkAppends requires a confirmed append's row to be there once, and another's at most once.
func (c *checker) checkAppends(tally record.Event) error {
	var rows []int
	if err := json.Unmarshal(tally.Body, &rows); err != nil {
		return err
	}
	least, most := make([]int, len(rows)), make([]int, len(rows))
	for _, event := range c.appends {
		if most[event.Generation] = 1; event.Error == "" {
			least[event.Generation] = 1
			c.report.Counts["appends"]++
		}
	}
	for tag, count := range rows {
		if count < least[tag] || count > most[tag] {
			c.violate("append_miscounted", "append %d left %d rows, and not %d to %d", tag, count, least[tag], most[tag])
		}
	}
	c.appends = nil
	return nil
}
