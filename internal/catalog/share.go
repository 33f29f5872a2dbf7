package catalog

import (
	"ration/internal/day"
	"ration/internal/schema"
)

// ChargeableBy returns the most days that a job on some days can be charged on. With a patient share they reach further.
func (d *Dataset) ChargeableBy(read day.Range) day.Range {
	if read.Len() == 0 || d.Schema.Unit.PatientShare == 0 {
		return read
	}
	return schema.WideDays(read, true)
}
