package total_test

import (
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
	"ration/internal/lanes/total"
	"ration/internal/scan"
)

// The columns of the usual programs. A patient has one district.
const (
	region = iota
	sex
	diagnosis
	cost
	district
)

// gatesInASlot records an aggregate of ten years of stored rows, with up to four on a day.
func gatesInASlot(t *testing.T, limits cohort.Limits, measure scan.Measure, keys ...int) int64 {
	t.Helper()
	const slots, perDay = 200, 4
	days, sizes := day.Range{First: 17167, Last: 20818}, []int64{60, 3, 74_000, 1 << 20, 400}
	p := &cohort.Program{Day: cohort.At(0), Limits: limits, Scan: &scan.Scan{Days: days, Measures: []scan.Measure{measure}}}
	b := circuit.NewBuilder()
	c := integer.New(b, &integer.Shared{})
	rows := total.Rows{
		Mask: b.Input(0, slots, 1), Columns: []integer.Int{integer.FromBits(b.Input(1, slots, 12), int64(days.First), int64(days.Last))},
		Ascending: func(e *cohort.Expr) bool { return e == p.Day },
		Ties:      func(*cohort.Expr) int { return perDay },
	}
	for column, size := range sizes {
		height, value := slots, cohort.Number(0)
		if column == district {
			height = 1
		}
		if slices.Contains(keys, column) || measure.Kind == scan.Sum && measure.Column == column {
			value = cohort.At(1 + column)
		}
		rows.Columns = append(rows.Columns, c.Read(integer.Stored(b.Input(2+column, height, integer.Width(0, size)), size, size)))
		p.Columns = append(p.Columns, cohort.Column{Value: value, Size: uint32(size), Listed: true})
	}
	for _, column := range keys {
		p.Scan.Keys = append(p.Scan.Keys, scan.Key{Column: column, Groups: int(sizes[column])})
	}
	plan, err := total.New(p)
	if err != nil {
		t.Fatal(err)
	}
	plan.Add(c, rows)
	return b.Build().Gates / slots
}

func TestUsualAggregatesTakeFewGates(t *testing.T) {
	count, patients, sum := scan.Measure{}, scan.Measure{Kind: scan.Distinct}, scan.Measure{Kind: scan.Sum, Column: cost}
	for _, usual := range []struct {
		name    string
		most    int64
		limits  cohort.Limits
		measure scan.Measure
		keys    []int
	}{
		{"rows", 9, cohort.Limits{}, count, nil},
		{"a sum", 200, cohort.Limits{}, sum, nil},
		{"rows by region", 400, cohort.Limits{}, count, []int{region}},
		{"rows by district", 82, cohort.Limits{}, count, []int{district}},
		{"a sum by district", 550, cohort.Limits{}, sum, []int{district}},
		{"patients by region", 190, cohort.Limits{}, patients, []int{region}},
		{"patients by region and sex", 450, cohort.Limits{}, patients, []int{region, sex}},
		{"patients by diagnosis", 27000, cohort.Limits{}, patients, []int{diagnosis}},
		{"patients by their first 3 diagnoses", 1500, cohort.Limits{Groups: 3}, patients, []int{diagnosis}},
		{"rows by their first region", 210, cohort.Limits{Groups: 1}, count, []int{region}},
		{"rows of 5 days", 140, cohort.Limits{Days: 5}, count, nil},
		{"a sum of 2 rows a day", 840, cohort.Limits{RowsPerDay: 2}, sum, nil},
	} {
		gates := gatesInASlot(t, usual.limits, usual.measure, usual.keys...)
		if t.Logf("%s: %d gates", usual.name, gates); gates > usual.most {
			t.Errorf("%s should take at most %d", usual.name, usual.most)
		}
	}
}
