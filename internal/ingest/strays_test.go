package ingest

import "testing"

func TestAFileIsAnotherTablesOnlyByItsNameItsHeaderAndItsCodes(t *testing.T) {
	const row = "1,2026-12-01,"
	folder := writeFolder(t, map[string]string{
		"own.csv":       "id,date,x\n" + row + "a\n",
		"allergies.csv": "id,date,x,severity\n" + row + "y,1\n" + row + "z,1\n" + row + "a,1\n",
		"north.csv":     "id,date,x,severity\n" + row + "y,1\n" + row + "a,1\n",
		"south.csv":     "Date,ID,X\n2026-12-01,1,y\n",
		"Old-Lab.csv":   "id,date,x,severity\n" + row + "y,1\n",
	})
	for settings, takesAnyCode := range map[string]bool{"": false, ", undeclared: new": false, ", other: a": true} {
		s := testSchema(t, "columns: {x: {type: category, values: [a, b]"+settings+"}}")
		s.Name = "labs"
		for name, want := range map[string]bool{"allergies.csv": takesAnyCode, "north.csv": true, "south.csv": true, "Old-Lab.csv": true} {
			if got := MayBePartOf(t.Context(), s, folder+"/"+name, folder+"/own.csv", Options{}); got != want {
				t.Errorf("with %q, %s gave %v", settings, name, got)
			}
		}
		if !MayBePartOf(t.Context(), s, folder+"/allergies.csv", "", Options{}) {
			t.Errorf("with %q, the table's only file was passed over", settings)
		}
	}
}
