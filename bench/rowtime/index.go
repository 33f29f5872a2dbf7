package main

import (
	"fmt"

	"ration/internal/column"
	"ration/internal/day"
)

// reportIndex times a row that is alone in a long span of an index's bins. It gives the table enough codes to have an index.
func reportIndex() (leaks bool) {
	const codes, spanCodes = 4095, 500
	diagnosis := visits.Index("diagnosis")
	visits.Columns[diagnosis].Values = nil
	for code := range codes {
		visits.Columns[diagnosis].Values = append(visits.Columns[diagnosis].Values, fmt.Sprintf("A%04d", code))
	}
	sql := fmt.Sprintf("SELECT COUNT(DISTINCT patient_id) FROM visits WHERE diagnosis < 'A%04d'", spanCodes)
	scan := scanOf(sql, day.Range{First: today - 1, Last: today})
	open := newOpener(must(column.Compile(visits, scan)))
	for _, others := range []int{0, 1, 2, 63, 4096} { // which have the span's first code
		dayOf := func(added bool) func() [][]byte {
			return func() [][]byte {
				rows := dayRows(8192, true, added)
				clear(rows.Codes[diagnosis][:others])
				if added {
					rows.Codes[diagnosis][8192] = spanCodes / 2
				}
				return files(rows)
			}
		}
		name := fmt.Sprintf("an index, %d other rows in the span", others)
		leaks = report(name, open, dayOf(false), dayOf(true), 1, float64(scan.Shift(visits))) || leaks
	}
	return leaks
}
