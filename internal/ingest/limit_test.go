package ingest

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ration/internal/column"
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
	kept, _ := choose(rows, 0, rowsPerDay, 7)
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

func TestMergeIsLoadingTheUnionAtOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		early, late, rowsPerDay := testRows.Draw(t, "early"), testRows.Draw(t, "late"), rapid.IntRange(1, 4).Draw(t, "rowsPerDay")
		union, unmatched := slices.Clone(early), slices.Clone(early)
		for _, row := range late {
			if at := slices.Index(unmatched, row); at >= 0 {
				unmatched = slices.Delete(unmatched, at, at+1)
			} else {
				union = append(union, row)
			}
		}
		merged, counts := Merge(limited(early, rowsPerDay), limited(late, rowsPerDay), rowsPerDay, 7, false)
		if want := limited(union, rowsPerDay); !reflect.DeepEqual(merged, want) {
			t.Fatalf("got %v, want %v", merged, want)
		}
		if again, counts := Merge(merged, limited(late, rowsPerDay), rowsPerDay, 7, false); counts.Added != 0 || !reflect.DeepEqual(again, merged) {
			t.Fatalf("a second merge added %d rows: %v", counts.Added, again)
		}
		both, _ := Merge(limited(early, rowsPerDay), limited(late, rowsPerDay), rowsPerDay, 7, true)
		if want := limited(slices.Concat(early, late), rowsPerDay); !reflect.DeepEqual(both, want) || counts.Repeats != len(both.Patients)-len(merged.Patients) {
			t.Fatalf("with its %d repeats got %v, want %v", counts.Repeats, both, want)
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
