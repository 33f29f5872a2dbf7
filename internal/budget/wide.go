package budget

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

// Wide is the part of a claim that is paid on the days around those that it reads, too. The zero value is none.
type Wide struct {
	// Days has the claim's own days inside it.
	Days day.Range
	// Cost is paid on each of Days. It is part of the claim's Cost, and less than that, so a day that was read shows it.
	Cost privacy.Rho
}

// IsWide reports whether the claim has a wide part.
func (c Claim) IsWide() bool { return c.Wide != Wide{} }

// Charged returns every day that pays for the claim.
func (c Claim) Charged() day.Range {
	if c.IsWide() {
		return c.Wide.Days
	}
	return c.Days
}
