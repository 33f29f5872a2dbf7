package slab

import (
	"math"

	"ration/internal/day"
	"ration/internal/schema"
)

// keepsLimits reports whether one patient's sorted rows are within the table's MostRows on every range of days.
// Circuits take the widths of their counts from that, and skip the slots that it rules out.
func (p *packedRows) keepsLimits(rows []uint64) bool {
	table, width, dayShift := p.layout.Tables[p.table], p.width, p.fields[0].shift
	unit := table.Unit
	if unit.RowsPerDay == 0 { // a made-up table, which states no limits
		return true
	}
	if table.RowsPerPatient > 0 && len(rows) > table.RowsPerPatient*width {
		return false
	}
	// The limit on days is a token bucket, which is counted here in 364ths of a day.
	const token = schema.YearDays - 1
	hasBucket, refill, owed, latest := table.HasEvents() && unit.ProtectsPatient(), unit.DaysPerYear-unit.Burst, 0, math.MinInt32
	hasSpans := table.HasSpans()
	dayOf := func(word int) int { return int(rows[word] >> dayShift) }
	for word := 0; word < len(rows); word += width {
		today := dayOf(word)
		if earlier := word - unit.RowsPerDay*width; earlier >= 0 && dayOf(earlier) == today {
			return false
		}
		if earlier := word - table.RowsPerYear*width; table.RowsPerYear > 0 && earlier >= 0 && today-dayOf(earlier) < schema.YearDays {
			return false
		}
		if today == latest {
			continue
		}
		if on := p.layout.Days.First + day.Day(today); hasSpans && table.MostDays(day.Range{First: on, Last: on}) == 0 {
			return false
		}
		if owed, latest = max(0, owed-(today-latest)*refill)+token, today; hasBucket && owed > unit.Burst*token {
			return false
		}
	}
	return true
}
