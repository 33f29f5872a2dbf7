package synth

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"ration/internal/column"
	"ration/internal/day"
)

func generator(t *testing.T, days, rows int, seed uint64) *Generator {
	g, err := New(Spec{From: day.Date(2025, 1, 1), Days: days, Rows: rows, Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestEveryRowIsKeptByTheSchema(t *testing.T) {
	visits := Schema()
	for _, size := range [][2]int{{1, 0}, {30, 7}, {1, 100_000}, {40_000, 50_000}} {
		g, total := generator(t, size[0], size[1], 1), 0
		for d := g.Days().First; d <= g.Days().Last; d++ {
			rows := g.Day(d)
			if len(slices.Compact(slices.Sorted(slices.Values(rows.Patients)))) != len(rows.Patients) {
				t.Fatalf("%s: a patient is seen twice", d)
			}
			for c, codes := range rows.Codes {
				if len(codes) != len(rows.Patients) || column.Largest(codes) >= visits.Columns[c].Null() {
					t.Fatalf("%s: %s holds NULL or an undeclared code, or lacks some", d, visits.Columns[c].Name)
				}
			}
			total += len(rows.Patients)
		}
		if total != size[1] {
			t.Errorf("got %d rows, want %d", total, size[1])
		}
	}
}

func TestOnlyTheSpecDecidesTheRows(t *testing.T) {
	write := func(seed uint64, cores int) []byte {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		var text bytes.Buffer
		if err := generator(t, 3, 120_000, seed).output().writeCSV(&text, nil); err != nil {
			t.Fatal(err)
		}
		return text.Bytes()
	}
	if first := write(1, 1); !bytes.Equal(first, write(1, 4)) || bytes.Equal(first, write(2, 4)) {
		t.Error("the rows must change with the seed, and not with the cores")
	}
}

func TestVisitsLookLikeAHealthExchange(t *testing.T) {
	g := generator(t, 364, 400_000, 3)
	byPatient, byWeekday, byMonth := map[uint64]int{}, map[time.Weekday]int{}, map[time.Month]int{}
	byFacility := make([]int, facilities)
	var costByType, rowsByType [wellness + 1]int
	for d := g.Days().First; d <= g.Days().Last; d++ {
		rows := g.Day(d)
		byWeekday[d.Time().Weekday()] += len(rows.Patients)
		byMonth[d.Time().Month()] += len(rows.Patients)
		for i, patient := range rows.Patients {
			byPatient[patient]++
			byFacility[rows.Codes[facility][i]]++
			costByType[rows.Codes[visitType][i]] += int(rows.Codes[cost][i])
			rowsByType[rows.Codes[visitType][i]]++
		}
	}
	mostVisits := 0
	for _, visits := range byPatient {
		mostVisits = max(mostVisits, visits)
	}
	for what, holds := range map[string]bool{
		"patients come back":           len(byPatient) < 200_000 && len(byPatient) > 120_000,
		"a few come very often":        mostVisits > 40,
		"Mondays are busy":             2*byWeekday[time.Monday] > 3*byWeekday[time.Sunday],
		"winter is busy":               10*byMonth[time.January] > 11*byMonth[time.July],
		"facilities are skewed":        slices.Max(byFacility) > 20*slices.Min(byFacility) && slices.Min(byFacility) > 0,
		"cost depends on visit's type": costByType[inpatient]/rowsByType[inpatient] > 10*costByType[outpatient]/rowsByType[outpatient],
	} {
		if !holds {
			t.Errorf("not true: %s", what)
		}
	}
}
