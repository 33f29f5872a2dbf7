package ingest

import (
	"math"

	"ration/internal/day"
	"ration/internal/ingest/table"
)

// findOverlaps reports each span of the file that starts within another of its patient, if the schema says that none does.
// It doesn't stop the load: no price rests on the setting, and a stop would show analysts one patient's rows.
func (d *Days) findOverlaps(file *table.File) error {
	declared := d.plan.schema
	start, end, lasts := declared.Ends()
	if !lasts || !declared.Day.Span.Disjoint || d.plan.options.OnlyKeys {
		return nil
	}
	finding := Finding{Problem: Overlapping}
	for year := (d.spill.days.First - 1).NewYear(1); year <= d.spill.days.Last; year = year.NewYear(1) {
		rows, lines, err := d.spill.read(year)
		if err != nil {
			return err
		}
		dateOf := func(column, row int) day.Day {
			if code := rows.Codes[column][row]; code != declared.Columns[column].Null() {
				return day.Day(declared.Columns[column].Min + int64(code))
			}
			return math.MaxInt32
		}
		var entries []entry
		for row, patient := range rows.Patients {
			if dateOf(start, row) <= dateOf(end, row) && dateOf(start, row) != math.MaxInt32 {
				entries = append(entries, entry{patient, int64(dateOf(start, row))<<32 | int64(row)})
			}
		}
		for spans := range byPatient(sortByPatient(entries)) {
			covered := day.Day(math.MinInt32)
			for _, span := range spans {
				row := int(uint32(span.number))
				if dateOf(start, row) <= covered && !d.isLaterCopy(rows, row, year) {
					finding.note(lines[row], nil)
				}
				covered = max(covered, dateOf(end, row))
			}
		}
	}
	if finding.locate(file); finding.Count > 0 {
		d.report.Findings = append(d.report.Findings, finding)
	}
	return nil
}
