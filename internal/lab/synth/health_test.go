package synth

import (
	"fmt"
	"maps"
	"math"
	"testing"

	"ration/internal/day"
)

func healthRows(t *testing.T, spec HealthSpec, counts map[string]int) (byTable [healthTables]int) {
	health, err := NewHealth(spec)
	if err != nil {
		t.Fatal(err)
	}
	for index := range health.Batches() {
		for table, rows := range health.Batch(index) {
			byTable[table] += len(rows.Days)
			for i, on := range rows.Days {
				row := fmt.Sprint(table, rows.Patients[i], on)
				for c, declared := range healthSchema().Tables[table].Columns {
					if row += fmt.Sprint(" ", rows.Codes[c][i]); rows.Codes[c][i] >= declared.Size() {
						t.Fatalf("%s has the code %d", declared.Name, rows.Codes[c][i])
					}
				}
				counts[row]++
			}
		}
	}
	return byTable
}

func TestHealthInPartsIsTheWhole(t *testing.T) {
	const patients = 1500
	first := day.Date(2017, 1, 1)
	whole, parts := map[string]int{}, map[string]int{}
	sizes := healthRows(t, HealthSpec{Days: day.Range{First: first, Last: first + 3651}, Patients: patients}, whole)
	for table, want := range []float64{55, 40, 155} {
		if got := float64(sizes[table]) / patients; math.Abs(got/want-1) > 0.15 {
			t.Errorf("a patient has %.0f rows of table %d, want about %.0f", got, table, want)
		}
	}
	for _, days := range []day.Range{{First: first, Last: first + 999}, {First: first + 1000, Last: first + 1000}, {First: first + 1001, Last: first + 3651}} {
		for part := range 7 {
			healthRows(t, HealthSpec{Days: days, Patients: patients, Part: part, Parts: 7}, parts)
		}
	}
	if !maps.Equal(whole, parts) {
		t.Errorf("the whole has %d different rows, and its parts %d", len(whole), len(parts))
	}
}
