package segment

import (
	"math/rand/v2"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
)

func TestATableCountsAStoredDayOnAnyOthers(t *testing.T) {
	const days, largest = 40, 5_000_000
	declared := &schema.Schema{Columns: []schema.Column{{Type: schema.Integer, Max: largest, Nullable: true}}}
	random, rows, squares := rand.New(rand.NewPCG(1, 2)), make([]column.Rows, days), make([]uint64, days)
	for d := range rows {
		rows[d].Codes = [][]uint32{{declared.Columns[0].Null()}}
		rows[d].Patients = []uint64{0}
		for patient := range random.Uint64N(90) {
			code := random.Uint32N(largest)
			rows[d].Patients, rows[d].Codes[0] = append(rows[d].Patients, (patient+1)<<40), append(rows[d].Codes[0], code)
			squares[d] += uint64(code) * uint64(code)
		}
	}
	table := NewTable(declared)
	if err := table.Put(100, rows...); err != nil {
		t.Fatal(err)
	}
	spec := &scan.Scan{
		Days: day.Range{Last: 2*days - 1}, Keys: []scan.Key{{Column: scan.DayColumn, Groups: 2 * days}},
		Measures: []scan.Measure{{Kind: scan.SumOfSquares}, {Kind: scan.Distinct}},
	}
	result, err := table.ScanAs(spec, func(yield func(stored, counted day.Day) bool) {
		for d := day.Day(0); d < 2*days && yield(100+d%days, d); d++ {
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	for d := range 2 * days {
		if sum, patients := result.Cells(0)[d].Low, result.Cells(1)[d].Low; sum != squares[d%days] || int(patients) != len(rows[d%days].Patients) {
			t.Errorf("day %d has %d patients, whose squares add up to %d", d, patients, sum)
		}
	}
}
