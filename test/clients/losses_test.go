package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestAStewardAndAnAnalystLearnWhatLoadingLost(t *testing.T) {
	t.Parallel()
	cluster, folder := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1}), t.TempDir()
	write := func(name string, text []byte) string {
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, name), text, 0o600))
		return filepath.Join(folder, name)
	}
	says := func(succeeds bool, args []string, wanted ...string) {
		t.Helper()
		output, err := cluster.Command(args...).CombinedOutput()
		for _, want := range wanted {
			if (err == nil) != succeeds || !strings.Contains(string(output), want) {
				t.Errorf("%q: got %v, want %q in:\n%s", args, err, want, output)
			}
		}
	}
	cluster.Run("dataset", "create", write("labs.yaml", []byte(`{name: labs, cap: {rho: 1000}, unlock: immediate, patients: {key: id},
		unit: {column: id, rows_per_day: 1, days_per_year: 24}, day: {column: date},
		columns: {ward: {type: category, values: [clinic, icu]}, age: {type: integer, min: 0, max: 80, source: patients.age}}}`)))
	rows, patients := []byte("id,date,ward\n"), []byte("id,age\n")
	for id := 1; id <= 1000; id++ {
		ward, age := "clinic", 40
		if id <= 250 {
			ward, age = "icu", 85
		}
		rows, patients = fmt.Appendf(rows, "%d,2020-12-01,%s\n", id, ward), fmt.Appendf(patients, "%d,%d\n", id, age)
	}
	load := func(date string, flags ...string) []string {
		return append([]string{"load", "labs", write("labs.csv", rows), "--patients", write("patients.csv", patients), "--from", date, "--to", date}, flags...)
	}
	says(false, load("2020-12-01", "--dry-run"), "would load 1000 rows", "DAYS_PER_YEAR", "would stop")
	says(false, load("2020-12-01"), "nothing was loaded", "clamped 250 of the 1000 rows", `ward = "icu": 250 of 250`, "--max-loss 30%")
	says(true, load("2020-12-01", "--max-loss", "30%"), "Loaded 1000 rows", "100.0%")
	says(true, []string{"query", "SELECT COUNT(*) FROM labs", "--from", "2020-12-01", "--to", "2020-12-01", "--rho", "0.01"}, "up to 30% of a year's rows", "subgroup")
	cluster.Run(load("2010-12-02")...)
	says(true, []string{"dataset", "show", "labs"}, "up to 30%", "over 10 years")
}
