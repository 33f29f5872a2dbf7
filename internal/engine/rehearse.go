package engine

import (
	"math/rand/v2"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

const (
	// A rehearsal deals the rows of a few days out over all its days, so that it costs little however many there are.
	dummyDays, dummyRows = 8, 500
	maxDummyDays         = 1200
	// maxDummyWork bounds its scan, in instructions. A measure's work on a day
	// counts as measureWork of them, or as patientsWork.
	maxDummyWork, measureWork, patientsWork = 1_500_000, 200, 1200
	// dummyColumnBytes is for the planes of the widest column, with their spare room.
	dummyColumnBytes = 256 << 10
)

// RehearsalBytes estimates the memory of a table's made-up rows.
func RehearsalBytes(table *schema.Schema) int64 { return int64(len(table.Columns)) * dummyColumnBytes }

// Rehearse returns the result of a weighed scan over rows that are made up from the schema alone. It takes a few milliseconds, whatever the scan.
func Rehearse(table *schema.Schema, s *scan.Scan) (*scan.Partial, error) {
	days := s.Days
	rows := make([]column.Rows, min(dummyDays, days.Len()))
	for i := range rows {
		rows[i] = makeUpDay(table, uint64(i))
	}
	dummies := segment.NewTable(table)
	if err := dummies.Put(0, rows...); err != nil {
		return nil, err
	}
	step := (days.Len() + mostRehearsedDays(s) - 1) / mostRehearsedDays(s)
	return dummies.ScanAs(s, func(yield func(stored, counted day.Day) bool) {
		for i := 0; i*step < days.Len() && yield(day.Day(i%len(rows)), days.First+day.Day(i*step)); i++ {
		}
	})
}

// mostRehearsedDays returns how many days may be given rows.
func mostRehearsedDays(s *scan.Scan) int {
	work := 1 + s.Instructions
	for _, m := range s.Measures {
		if work += measureWork; m.Kind == scan.Distinct {
			work += patientsWork - measureWork
		}
	}
	return min(maxDummyDays, 1+maxDummyWork/work)
}

// makeUpDay makes up a day, half of whose patients are also in the next.
func makeUpDay(table *schema.Schema, of uint64) column.Rows {
	random := rand.New(rand.NewPCG(of, 0))
	rows := column.Rows{Patients: make([]uint64, dummyRows), Codes: make([][]uint32, len(table.Columns))}
	for i := range rows.Patients {
		rows.Patients[i] = of*dummyRows/2 + uint64(i)
	}
	for i := range rows.Codes {
		c := &table.Columns[i]
		rows.Codes[i] = make([]uint32, dummyRows)
		for row := range rows.Codes[i] {
			if rows.Codes[i][row] = random.Uint32N(c.Size()); c.Nullable && random.IntN(10) == 0 {
				rows.Codes[i][row] = c.Null()
			}
		}
	}
	return rows
}
