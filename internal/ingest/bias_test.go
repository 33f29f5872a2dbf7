package ingest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"ration/internal/column"
)

// testsOf gives each patient so many rows of one day, each positive with chance 10%. A seed gives
// the same patients and the same first rows, whatever the count.
func testsOf(patients, first, count int) string {
	var text strings.Builder
	text.WriteString("id,date,positive\n")
	for patient := range patients {
		draw := rand.New(rand.NewPCG(1, uint64(patient)))
		for test := range first + count {
			if positive := draw.Float64() < 0.1; test >= first {
				fmt.Fprintf(&text, "%d,2026-12-01,%v\n", patient+1, positive)
			}
		}
	}
	return text.String()
}

func TestTheLimitKeepsTheShareOfRareValues(t *testing.T) {
	const patients = 40_000
	s := testSchema(t, "columns: {positive: {type: boolean}}")
	read := func(first, count int, rowsOf func(*Days) (column.Rows, error)) column.Rows {
		days, err := Read(t.Context(), s, testKey, write(t, testsOf(patients, first, count)), Options{Days: december, KeepRepeats: true})
		if err != nil {
			t.Fatal(err)
		}
		defer days.Close()
		rows, err := rowsOf(days)
		if err != nil {
			t.Fatal(err)
		}
		return rows
	}
	limited := func(days *Days) (column.Rows, error) { return days.Rows(december.First) }
	all := func(days *Days) (column.Rows, error) { return days.RowsToMerge(december.First) }
	expectFair := func(what string, rows column.Rows) {
		var positives float64
		for _, code := range rows.Codes[0] {
			positives += float64(code)
		}
		// Everything is seeded. A fair choice is within four standard deviations for all but one seed in 15,000.
		count := float64(patients * s.Unit.RowsPerDay)
		if len(rows.Patients) != int(count) || math.Abs(positives-0.1*count) > 4*math.Sqrt(count*0.1*0.9) {
			t.Errorf("%s, with a limit of %d: %v of %d rows are positive", what, s.Unit.RowsPerDay, positives, len(rows.Patients))
		}
	}
	for s.Unit.RowsPerDay = 1; s.Unit.RowsPerDay <= 3; s.Unit.RowsPerDay++ {
		loaded, stored := read(0, 5, limited), read(0, 1, limited)
		expectFair("one load", loaded)
		for _, late := range []column.Rows{loaded, read(0, 5, all)} {
			if again, _ := Merge(s, loaded, late, december.First, false); !reflect.DeepEqual(again, loaded) {
				t.Error("a second load changed the rows")
			}
		}
		further := read(1, 6, limited)
		merged, _ := Merge(s, stored, further, december.First, true)
		expectFair("further visits", merged)
		if _, counts := Merge(s, stored, further, december.First, false); s.Unit.RowsPerDay > 1 && counts.Repeats < patients/2 {
			t.Errorf("only %d rows were called into doubt", counts.Repeats)
		}
		merged, _ = Merge(s, stored, read(0, 4, all), december.First, false)
		expectFair("an export that overlaps the last", merged)
	}
}

func TestMaskedIDsStopAFirstLoad(t *testing.T) {
	s := testSchema(t, smallNumber)
	for _, c := range []struct {
		ids, rowsEach int
		stops         bool
	}{{1, 20, true}, {9, 100, true}, {100, 20, false}, {1, 4, false}} {
		text := "id,date,x\n"
		for row := range c.ids * c.rowsEach {
			text += fmt.Sprintf("%d000,2026-12-01,%d\n", 100+row%c.ids, row/c.ids)
		}
		if _, _, err := readDays(s, write(t, text), Options{Days: december}); c.stops {
			expectError(t, err, "the IDs may be masked")
		} else if err != nil {
			t.Errorf("%+v: %v", c, err)
		}
		if _, _, err := readDays(s, write(t, text), Options{Days: december, AllowBadValues: true}); err != nil {
			t.Errorf("%+v, confirmed: %v", c, err)
		}
	}
}
