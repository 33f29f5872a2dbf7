package record

import "ration/client"

// The dashboard is a dataset whose analysts may spend nothing, so only its one shared table can
// answer them. Each night's append adds a day, and a row to that day and the LateDays before it.
const (
	LateDays = 2
	// TableCost makes a count exact after any number of increments, but for a chance of about e^-250.
	TableCost = 1000 * Unit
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
