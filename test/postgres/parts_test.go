package postgres

import (
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestAllLevelsOfARollupAreOneCharge(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 100") // which leaves no noise on a count
	const levels = "SELECT GROUPING(sex, visit_date) AS level, COUNT(DISTINCT patient_id) AS n" + week + "GROUP BY ROLLUP (sex, visit_date)"
	patients := f.number(c, "SELECT COUNT(DISTINCT patient_id)"+week)
	for _, sql := range []string{"SELECT n FROM (" + levels + ") t WHERE level = 3", "WITH u AS (" + levels + ") SELECT u.n FROM u WHERE 3 = level"} {
		if total := f.number(c, sql); total != patients {
			t.Errorf("%s: got %d patients, want %d", sql, total, patients)
		}
		f.expectSpent("200")
	}
}
