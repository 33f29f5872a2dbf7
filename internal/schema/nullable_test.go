package schema

import "testing"

func TestAColumnThatDeclaresNullsHasAGroupForThem(t *testing.T) {
	for settings, want := range map[string]bool{
		"missing: [-9]": true, "other: null": true, "map: {none: null}": true, "map: {few: 1}, other: 2": false, "missing: [-9], nullable: false": false,
	} {
		s, err := Parse([]byte(`{name: v, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, protect: day}, day: {column: date},
			columns: {n: {type: integer, min: 1, max: 5, ` + settings + `}}}`))
		if err != nil || s.Columns[0].Nullable != want {
			t.Errorf("with %s, nullable is not %t: %v", settings, want, err)
		}
	}
}
