package main

import (
	"fmt"
	"math/rand/v2"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/segment"
)

// reportIndex times a row that is alone in a long span of an index's bins. It gives the table enough codes to have an index, and a cap under which that is read.
func reportIndex() (leaks bool) {
	const codes, spanCodes = 4095, 500
	visits.Cap = privacy.Cap{Rho: privacy.MaxRho}
	diagnosis := visits.Index("diagnosis")
	visits.Columns[diagnosis].Values = nil
	for code := range codes {
		visits.Columns[diagnosis].Values = append(visits.Columns[diagnosis].Values, fmt.Sprintf("A%04d", code))
	}
	sql := fmt.Sprintf("SELECT COUNT(DISTINCT patient_id) FROM visits WHERE diagnosis < 'A%04d'", spanCodes)
	spec := scanOf(sql, day.Range{First: today - 1, Last: today})
	checked := must(scan.Check(visits, spec))
	open, scanner := newOpener(checked), segment.NewScanner(checked)
	start := func() *segment.Pass {
		return scanner.Start(checked.NewPartial(), patients, func() bool { return true })
	}
	leaks = reportLone("a lone row of its day in a warm index", start, loneRecords, spec.Shift(visits))
	for _, others := range []int{0, 1, 2, 63, 4096} { // which have the span's first code
		dayOf := func(added bool) func() [][]byte {
			return func() [][]byte {
				rows := dayRows(8192, true, added)
				clear(rows.Codes[diagnosis][:others])
				if added {
					rows.Codes[diagnosis][8192] = spanCodes / 2
				}
				return segmentsOf(rows, copies)
			}
		}
		name := fmt.Sprintf("an index, %d other rows in the span", others)
		leaks = report(name, open, dayOf(false), dayOf(true), 1, float64(spec.Shift(visits))) || leaks
	}
	return leaks
}

// loneRecords returns rows of one day in many bins. If they are mixed, one row of each bin is of another day.
func loneRecords(mixed bool) *segment.Segment {
	days := map[day.Day]segment.Rows{}
	for row := range loneRows * loneDistance {
		on := today
		if mixed && row%loneDistance == 0 {
			on--
		}
		rows := days[on]
		if rows.Values == nil {
			rows.Values = make([][]uint32, len(visits.Columns))
		}
		for c := range rows.Values {
			rows.Values[c] = append(rows.Values[c], 1)
		}
		rows.Values[visits.Index("diagnosis")][len(rows.Patients)] += uint32(row / loneDistance)
		rows.Patients = append(rows.Patients, rand.Uint32N(patients))
		days[on] = rows
	}
	header := segment.Header{Days: day.Range{First: today - 1, Last: today}, Patients: patients}
	return must(segment.Build(visits, header, days))
}
