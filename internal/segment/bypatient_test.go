package segment

import (
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

func TestEachArrayOfPatientsIsToldOfOnce(t *testing.T) {
	t.Parallel()
	table := &schema.Schema{Unit: schema.Unit{RowsPerDay: 1, DaysPerYear: 100, Burst: 14}}
	built, err := Build(table, Header{Days: day.UndatedRange, Patients: 512}, map[day.Day]Rows{day.Undated: {Patients: []uint32{7}}})
	if err != nil {
		t.Fatal(err)
	}
	told := 0
	built.OnSpread(func(values []uint32) { told += len(values) })
	for range 2 {
		if _, err := built.ByPatient(table, Presence, func() bool { return true }); err != nil || told != 512 {
			t.Errorf("it told of %d values, with the error %v", told, err)
		}
	}
}
