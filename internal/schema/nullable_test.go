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

func TestAColumnStaysNullableWhenAnUpdateTakesItsMissingAway(t *testing.T) {
	declared := func(settings string) *Dataset {
		d, err := ParseDataset([]byte(`{name: v, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, protect: day}, day: {column: date},
			columns: {n: {type: integer, min: 1, max: 5` + settings + `}}}`))
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	if changes := declared(", missing: [-9]").ChangesSince(declared("")); len(changes) != 1 {
		t.Errorf("an update that adds a group says %q", changes)
	}
	updated, err := declared(", missing: [-9]").Updated(declared(""))
	if err != nil || !updated.Tables[0].Columns[0].Nullable {
		t.Errorf("the stored NULLs lost their group, or: %v", err)
	}
}
