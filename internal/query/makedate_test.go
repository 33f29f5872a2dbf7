//go:build unix

package query

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/schema"
)

func TestMakeDateOfSeveralColumnsIsTheCalendars(t *testing.T) {
	t.Parallel()
	dataset := must(schema.ParseDataset([]byte(`
name: births
cap: {rho: 1000000}
unit: {column: patient_id, protect: day}
tables:
  born: {day: {column: day}, rows_per_day: 1, columns: {y: {type: integer, min: 1850, max: 2099}, m: {type: integer, min: 0, max: 13}, d: {type: integer, min: 0, max: 32}}}
`)))
	rows, want := make(cohort.Memory, 1), map[string]float64{}
	for _, y := range []int{1900, 2000, 2023} {
		for m := range 15 { // the last of each is NULL
			for _, d := range []int{0, 1, 28, 29, 30, 31, 32, 33} {
				rows[0] = append(rows[0], cohort.Row{Patient: uint32(len(rows[0])), Day: conceptDays.First, Codes: []uint32{uint32(y - 1850), uint32(m), uint32(d)}})
				if date := time.Date(y, time.Month(m), d, 0, 0, 0, 0, time.UTC); int(date.Month()) == m && date.Day() == d {
					want[fmt.Sprint(int(conceptDays.First-day.Of(date))%97)]++
				}
			}
		}
	}
	const sql = `SELECT age % 97, COUNT(*) FROM (SELECT patient_id, MIN(day - make_date(y, m, d)) AS age FROM born GROUP BY 1) p WHERE age > 0 GROUP BY 1`
	for _, row := range runExactly(must(Prepare(must(Parse(sql)), dataset, conceptDays, hugeRho)), dataset, rows).Rows {
		if row[1] != want[fmt.Sprint(row[0])] {
			t.Errorf("got %v, and want %v", row, want[fmt.Sprint(row[0])])
		}
		delete(want, fmt.Sprint(row[0]))
	}
	if len(want) > 0 {
		t.Errorf("no group has %v", want)
	}
}
