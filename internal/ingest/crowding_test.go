package ingest

import (
	"fmt"
	"testing"
)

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

func TestAnIDWithAnExponentStopsALoadIfItHasTooManyRows(t *testing.T) {
	s := testSchema(t, smallNumber)
	for _, c := range []struct {
		id    string
		extra int
		stops bool
	}{{"1e+11", 20, true}, {"1e+11", 0, false}, {"1e+05", 20, false}, {"100000000000", 20, false}} {
		text := "id,date,x\n"
		for row := range 400 {
			text += fmt.Sprintf("%d,2026-12-01,1\n", 100_000_000_001+2*row)
			if row%10 == 5 && row/10 < s.Unit.RowsPerDay+c.extra {
				text += fmt.Sprintf("%s,2026-12-01,%d\n", c.id, row/10)
			}
		}
		if _, _, err := readDays(s, write(t, text), Options{Days: december}); c.stops {
			expectError(t, err, "in more rows than one person")
		} else if err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
