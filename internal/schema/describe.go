package schema

import "fmt"

// String says what the cap protects, and which limits decide the rows that are kept.
// Answers hold this text, so a change to it takes the next query.Sampler.
func (u Unit) String() string {
	if !u.ProtectsPatient() {
		return fmt.Sprintf("patient-day: the rows of one %s on one day. Kept of each: at most %d", u.Column, u.RowsPerDay)
	}
	return fmt.Sprintf("patient: all rows of one %s. Kept of each: at most %d a day, on at most %d days in any 365 and %d in any 28",
		u.Column, u.RowsPerDay, u.DaysPerYear, u.MostDays(28))
}
