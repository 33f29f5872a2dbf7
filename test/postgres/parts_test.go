package postgres

import (
	"path/filepath"
	"strings"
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

func TestASessionCanSetTheRange(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 100")
	const patients = "SELECT COUNT(DISTINCT patient_id) FROM visits"
	f.expect(c, patients, "42000")
	f.expect(c, "SET ration.to = 'soon'", "22023")
	f.expect(c, "SET ration.from = '2024-01-01'; SET ration.to TO '2024-01-02'", "")
	if got, want := f.number(c, patients), f.number(f.connect(1, "SET ration.rho = 100"), patients+" WHERE visit_date IN ('2024-01-01', '2024-01-02')"); got != want {
		t.Errorf("got %d patients, want %d", got, want)
	}
}

func TestLookupsAreFreeToBrowse(t *testing.T) {
	t.Parallel()
	f, folder := start(t, clustertest.Options{Nodes: 1}, schema.Immediate), t.TempDir()
	f.Run("synth", "health", "--from", "2025-01-01", "--days", "1", "--patients", "10", "--out", folder)
	f.Run("dataset", "create", filepath.Join(folder, "health.yaml"))
	c := f.connect(1, "SET ration.intervals = on")
	if got := f.number(c, "SELECT COUNT(*) FROM codes a JOIN public.codes b USING (code) WHERE a.chapter = 'E'"); got != 3700 {
		t.Errorf("chapter E has %d codes", got)
	}
	f.expect(c, "SELECT * FROM codes a, codes b", "42000")
	const last = "SELECT * FROM codes ORDER BY code DESC LIMIT 1"
	for _, flags := range [][]string{nil, {"--from", "2025-01-01", "--to", "2025-01-01", "--rho", "1"}} {
		if got := f.Run(append([]string{"query", "--csv", last}, flags...)...); !strings.Contains(got, "code,chapter,is_chronic\nT99.36,T,true\n") {
			t.Errorf("with %q, the command printed %s", flags, got)
		}
	}
	f.Run("dataset", "access", "health", "--table", "codes", "--nobody")
	f.expect(c, last, "42501")
}
