package ingest

import (
	"fmt"
	"strings"
	"testing"
)

func TestALoadStopsIfManyRowsHaveAnotherPatientsID(t *testing.T) {
	const large = 4 * mostSampled
	for name, c := range map[string]struct {
		rows  int
		idOf  func(patient int) any
		stops bool
	}{
		"providers":             {600, func(p int) any { return fmt.Sprint("D", p%20) }, true},
		"households":            {large, func(p int) any { return p % (large / 2) }, true},
		"a code for no value":   {large, func(p int) any { return p * min(p%10, 1) }, true},
		"visits":                {large, func(p int) any { return fmt.Sprint("V", p) }, false},
		"a few merged patients": {600, func(p int) any { return p % 596 }, false},
	} {
		var text strings.Builder
		text.WriteString("id,date,other\n")
		for patient := range c.rows {
			fmt.Fprintf(&text, "%d,2026-12-%02d,%v\n", 1001+patient, 1+patient%28, c.idOf(patient))
		}
		file := write(t, text.String())
		_, _, err := readDays(testSchema(t, "columns: {other: {type: id}}"), file, Options{Days: december})
		if c.stops != strings.Contains(fmt.Sprint(err), "shared: true") || !c.stops && err != nil {
			t.Errorf("%s: got %v", name, err)
		}
		if _, _, err := readDays(testSchema(t, "columns: {other: {type: id, shared: true}}"), file, Options{Days: december}); err != nil {
			t.Errorf("%s, declared as shared: %v", name, err)
		}
	}
}

func TestALoadStopsAtManyEmptyIDsThatAreNotNullable(t *testing.T) {
	file := write(t, "id,date,visit\n1,2026-12-01,7\n"+repeated("%d,2026-12-02,"))
	_, _, err := readDays(testSchema(t, "columns: {visit: {type: id}}"), file, Options{Days: december})
	expectError(t, err, "nullable: true")
}

func TestAnIDMayNumberEachPatientsRowsIfTheKeyHasThePatient(t *testing.T) {
	s := testSchema(t, "key: [id, visit]\ncolumns: {visit: {type: id}}")
	if _, _, err := readDays(s, write(t, "id,date,visit\n"+repeated("%d,2026-12-02,1")), Options{Days: december}); err != nil {
		t.Error(err)
	}
}
