package ingest

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ration/internal/column"
	"ration/internal/schema"
)

// A testRow is a patient and one code.
type testRow struct {
	Patient uint64
	Code    uint32
}

var testRows = rapid.SliceOf(rapid.Custom(func(t *rapid.T) testRow {
	return testRow{rapid.SampledFrom([]uint64{0, 1, 1 << 63, math.MaxUint64}).Draw(t, "patient"), rapid.Uint32Range(0, 5).Draw(t, "code")}
}))

func limited(list []testRow, rowsPerDay int) column.Rows {
	rows := newRows(len(list), 1)
	for i, row := range list {
		rows.Patients[i], rows.Codes[0][i] = row.Patient, row.Code
	}
	kept, _, _ := choose(rows, 0, rowsPerDay, 7, false)
	return pick(rows, kept)
}

func TestTheKeptRowsDependOnNeitherOrderNorOtherPatients(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		list, rowsPerDay := testRows.Draw(t, "rows"), rapid.IntRange(1, 4).Draw(t, "rowsPerDay")
		want := newRows(0, 1)
		for _, patient := range []uint64{0, 1, 1 << 63, math.MaxUint64} {
			own := slices.DeleteFunc(slices.Clone(list), func(row testRow) bool { return row.Patient != patient })
			alone := limited(own, rowsPerDay)
			if len(alone.Patients) != min(len(own), rowsPerDay) {
				t.Fatalf("kept %d of %d rows", len(alone.Patients), len(own))
			}
			want.Patients, want.Codes[0] = append(want.Patients, alone.Patients...), append(want.Codes[0], alone.Codes[0]...)
		}
		if got := limited(rapid.Permutation(list).Draw(t, "shuffled"), rowsPerDay); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestLateRowsOnlyFillTheRoomThatIsLeft(t *testing.T) {
	count := func(rows column.Rows) (ofRow map[testRow]int, ofPatient map[uint64]int) {
		ofRow, ofPatient = map[testRow]int{}, map[uint64]int{}
		for i, patient := range rows.Patients {
			ofRow[testRow{patient, rows.Codes[0][i]}]++
			ofPatient[patient]++
		}
		return ofRow, ofPatient
	}
	rapid.Check(t, func(t *rapid.T) {
		rowsPerDay, keepRepeats := rapid.IntRange(1, 4).Draw(t, "rowsPerDay"), rapid.Bool().Draw(t, "keepRepeats")
		stored, late := limited(testRows.Draw(t, "early"), rowsPerDay), limited(testRows.Draw(t, "late"), rowsPerDay)
		s := &schema.Schema{Unit: schema.Unit{RowsPerDay: rowsPerDay}, Columns: make([]schema.Column, 1)}
		merged, counts := Merge(s, stored, late, 7, keepRepeats)
		storedRows, offered := count(stored)
		lateRows, _ := count(late)
		mergedRows, mergedPatients := count(merged)
		for row, times := range lateRows {
			if !keepRepeats {
				times = max(0, times-storedRows[row])
			}
			offered[row.Patient] += times
		}
		for row, times := range storedRows {
			if mergedRows[row] < times {
				t.Fatalf("the stored row %v was lost", row)
			}
		}
		for patient, rows := range offered {
			if mergedPatients[patient] != min(rows, rowsPerDay) {
				t.Fatalf("%d of a patient's %d rows were kept", mergedPatients[patient], rows)
			}
		}
		again, more := Merge(s, merged, late, 7, false)
		if counts.Added != len(merged.Patients)-len(stored.Patients) || more.Added != 0 || !reflect.DeepEqual(again, merged) {
			t.Fatalf("a merge counted %+v, and a second %+v", counts, more)
		}
	})
}

func TestTheChoiceFavoursNoValue(t *testing.T) {
	const patients, values = 40_000, 4
	var list []testRow
	for range patients {
		patient := rand.Uint64()
		for code := range uint32(values) {
			list = append(list, testRow{patient, code})
		}
	}
	var counts [values]float64
	for _, code := range limited(list, 1).Codes[0] {
		counts[code]++
	}
	// Six standard deviations give a false alarm in fewer than one run in 1e8.
	for code, count := range counts {
		if math.Abs(count-patients/values) > 6*math.Sqrt(patients*(values-1)/(values*values)) {
			t.Errorf("code %d was kept for %v of %d patients", code, count, patients)
		}
	}
}
