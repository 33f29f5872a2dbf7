package record

import "ration/client"

// The dashboard is a dataset whose analysts can pay for no job, so only its one shared table can
// answer them. Each night's append adds a day, and a row to that day and the LateDays before it.
const (
	LateDays = 2
	// SharedCost makes a count exact. The cap is so much larger that every purchase costs just this.
	SharedCost = 1000 * Unit
)

// DashboardRows returns how many rows a day has after some loads.
func DashboardRows(loads []Event, day client.Day) (rows int) {
	for _, load := range loads {
		if load.Days.Contains(day) {
			rows++
		}
	}
	return rows
}
