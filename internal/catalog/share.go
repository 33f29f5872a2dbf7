package catalog

import (
	"ration/internal/day"
	"ration/internal/schema"
)

// ChargeableDays returns the range outside which no job can have been charged. With a patient share it is wider than LoadedDays.
func (d *Dataset) ChargeableDays() day.Range {
	days := d.LoadedDays()
	if days.Len() == 0 || d.Schema.Unit.PatientShare == 0 {
		return days
	}
	return schema.WideDays(days, true)
}
