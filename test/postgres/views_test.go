package postgres

import (
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestAViewThatIsReplacedMakesAnotherJob(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{}, schema.Immediate)
	first, second := f.connect(1, "SET ration.rho = 100"), f.connect(2, "SET ration.rho = 100; SET search_path = visits")
	const prepared = "SELECT COUNT(*) FROM chosen WHERE age >= $1 AND visit_date >= $2"
	f.expect(first, "CREATE VIEW chosen AS SELECT patient_id, age, visit_date"+week+"AND sex = 'F'", "")
	women, men := f.number(first, count+"AND sex = 'F' AND age >= 65"), f.number(first, count+"AND sex = 'M' AND age >= 65")
	if got := f.number(second, prepared, 65, "2024-01-01"); got != women || women == men {
		t.Fatalf("the view has %d rows, and there are %d women and %d men", got, women, men)
	}
	spent := f.spent()
	if f.number(second, prepared, 65, "2024-01-01"); f.spent() != spent {
		t.Error("the same query paid again")
	}

	f.expect(first, "CREATE VIEW chosen AS SELECT age"+week, "42P07")
	f.expect(first, "CREATE OR REPLACE VIEW chosen AS SELECT patient_id, age, visit_date"+week+"AND sex = 'M'", "")
	if got := f.number(second, prepared, 65, "2024-01-01"); got != men {
		t.Errorf("the replaced view has %d rows, and not %d", got, men)
	}
	rows, err := second.Query(t.Context(), "SELECT * FROM chosen WHERE 0 = 1")
	clustertest.Must(t, err)
	if columns := rows.FieldDescriptions(); len(columns) != 3 || columns[1].Name != "age" {
		t.Errorf("the view's columns are %v", columns)
	}
	rows.Close()

	f.expect(first, "SELECT * FROM chosen", "42501")
	f.expect(first, "DROP VIEW IF EXISTS chosen, absent", "")
	f.expect(first, "DROP VIEW chosen", "42P01")
	f.expect(first, "CREATE TABLE kept AS SELECT age"+week, "0A000")
}
