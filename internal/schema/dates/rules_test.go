package dates

import (
	"testing"

	"ration/internal/day"
	"ration/internal/schema/zones"
)

func TestOnlyAChangeInTheLawGivesAZoneNewRules(t *testing.T) {
	// British Columbia has stayed on summer time since November 2026. In its first week, that looks like a late change of the clocks.
	for name, want := range map[string]int{"America/Vancouver": 53, "America/Los_Angeles": 0, "Europe/Berlin": 0, "UTC": 0} {
		zone, _ := zones.Load(name)
		parser, _ := NewParser("", zone)
		days := 0
		for of := day.Date(2020, 1, 1); of < day.Date(2027, 1, 1); of++ {
			if parser.HasNewZoneRules(of) {
				days++
			}
		}
		if days != want {
			t.Errorf("%s has new rules on %d days, want %d", name, days, want)
		}
	}
}
