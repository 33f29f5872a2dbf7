package ingest

import (
	"fmt"
	"math"

	"ration/internal/day"
	"ration/internal/schema"
)

// keptRows returns how many rows of each day some limits keep, if the days are loaded in order. The result overwrites kept, if that has room.
func (h History) keptRows(kept []int, rowsPerDay int, limits schema.RowLimits) []int {
	kept = kept[:0]
	var oldest, inYear, inAll int
	for i, of := range h.Days {
		for ; h.Days[oldest] <= of-schema.YearDays; oldest++ {
			inYear -= kept[oldest]
		}
		rows := min(h.Rows[i], rowsPerDay)
		if limits.RowsPerYear > 0 {
			rows = min(rows, limits.RowsPerYear-inYear)
		}
		if limits.RowsPerPatient > 0 {
			rows = min(rows, limits.RowsPerPatient-inAll)
		}
		kept, inYear, inAll = append(kept, rows), inYear+rows, inAll+rows
	}
	return kept
}

// A tableLoad is what decides a table's slots_per_day.
type tableLoad struct {
	rowsPerDay int
	rows       float64 // of all patients
	limits     *schema.RowLimits
}

// fitSlots shares all tables' rows of a day among them, in proportion to their rows. It sets only the shares that are above rows_per_day.
func fitSlots(tables []tableLoad) {
	var slots, rows float64
	for _, t := range tables {
		slots, rows = slots+float64(t.rowsPerDay), rows+t.rows
	}
	for _, t := range tables {
		share := climb([]int{1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64}, func(rung int) bool { return float64(rung)*rows >= slots*t.rows })
		if share > t.rowsPerDay {
			t.limits.SlotsPerDay = share
		}
	}
}

// A draft proposes the optional limits only from so many patients, and a yearly one only from about a year of their rows.
const leastFittedPatients, leastFittedDays = 1000, 350

// fitRowLimits fills in the optional limits of some tables of events.
func fitRowLimits(tables []*draft, unit schema.Unit) {
	var loads []tableLoad
	for _, d := range tables {
		if len(d.rows) < leastFittedPatients {
			continue
		}
		histories, days, rows := d.rows.histories(), day.Range{First: d.rows.firstDay(), Last: math.MinInt32}, 0
		for _, history := range histories {
			days.Last, rows = max(days.Last, history.Days[len(history.Days)-1]), rows+history.allRows()
		}
		if days.Len() >= leastFittedDays {
			d.limits.RowsPerYear = fitRowsPerYear(histories, d.rowsPerDay, d.rowsPerDay*unit.DaysPerYear/2)
		}
		loads = append(loads, tableLoad{d.rowsPerDay, float64(rows) * math.MaxUint64 / float64(d.highestHash), &d.limits})
	}
	fitSlots(loads)
}

// fitRowsPerYear returns 0 if no limit up to some number will do. None can be raised later, so two thirds of it must keep the rows.
func fitRowsPerYear(histories []History, rowsPerDay, most int) int {
	var kept []int
	for _, rung := range roundNumbers(200, most) {
		var total strain
		for _, history := range histories {
			kept = history.keptRows(kept, rowsPerDay, schema.RowLimits{RowsPerYear: 2 * rung / 3})
			all := history.rowsWithin(rowsPerDay, nil)
			total.addPatient(float64(all-History{Rows: kept}.allRows()), float64(all))
		}
		if total.isBearable() {
			return rung
		}
	}
	return 0
}

// limitLines returns a setting for each of some limits that is given.
func limitLines(limits schema.RowLimits) (lines []string) {
	names := []string{"rows_per_year", "rows_per_patient", "slots_per_day"}
	for i, value := range []int{limits.RowsPerYear, limits.RowsPerPatient, limits.SlotsPerDay} {
		if value > 0 {
			lines = append(lines, fmt.Sprint(names[i], ": ", value))
		}
	}
	return lines
}
