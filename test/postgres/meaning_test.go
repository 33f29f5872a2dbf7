package postgres

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

const pilotSchema = `name: pilot
cap: {rho: 1000000}
unit: {column: patient_id, days_per_year: 24}
unlock: immediate
lookups: {chronic: {file: chronic.csv, columns: {listed: text}}}
tables:
  stays: {day: {column: day}, rows_per_day: 1, columns: {code: {type: category, values: [B, D]}}}
`

func TestAQueryIsAnsweredAsItIsMeantNow(t *testing.T) {
	t.Parallel()
	f, folder := start(t, clustertest.Options{Nodes: 1}, schema.Immediate), t.TempDir()
	write := func(name, text string) string {
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
		return filepath.Join(folder, name)
	}
	declare := func(verb, text, chronic string) {
		write("chronic.csv", chronic)
		f.Run("dataset", verb, write("schema.yaml", text))
	}
	load := func(dataset, rows string) {
		f.Run("load", dataset, write("rows.csv", "patient_id,day,code\n"+rows), "--from", "2026-03-01", "--to", "2026-03-01")
	}
	c := f.connect(1, "SET ration.rho = 1000; SET ration.from = '2026-03-01'; SET ration.to = '2026-03-01'") // which leaves no noise on a count
	want := func(sql string, want int) {
		t.Helper()
		if got := f.number(c, sql); int(got) != want {
			t.Errorf("%s: got %d, want %d", sql, got, want)
		}
	}
	const total, ofChronic = "SELECT COUNT(*) FROM stays", "SELECT COUNT(*) FROM stays WHERE code IN (SELECT listed FROM chronic)"
	const everyColumn = "SELECT * FROM (SELECT code, COUNT(*) FROM stays GROUP BY 1) n JOIN chronic ON code = listed"

	declare("create", pilotSchema, "listed\nB\n")
	f.Run("dataset", "policy", "pilot", "--reuse", "off")
	load("pilot", "1,2026-03-01,B\n2,2026-03-01,D\n3,2026-03-01,D\n")
	want(total, 3)
	want(ofChronic, 1)
	_, err := c.Prepare(t.Context(), "every", everyColumn)
	clustertest.Must(t, err)
	f.expect(c, everyColumn, "")

	declare("update", strings.Replace(pilotSchema, "listed: text", "listed: text, name: text", 1), "listed,name\nD,diabetes\n")
	want(ofChronic, 2)
	want(total, 3)
	if _, err := c.Exec(t.Context(), "every"); stateOf(err) != "0A000" {
		t.Errorf("a statement whose columns have changed got %v", err)
	}
	jobs := f.Command("jobs")
	jobs.Env = append(jobs.Env, "RATION_TOKEN="+f.token)
	if listed, err := jobs.Output(); err != nil || strings.Count(string(listed), "pg-") != 4 {
		t.Errorf("only the query of the lookup should have made another job: %v\n%s", err, listed)
	}

	declare("create", strings.Replace(pilotSchema, "pilot", "stays", 1), "listed\nB\n")
	load("stays", "1,2026-03-01,B\n")
	want(total, 1)
}

func TestANoisyIntegerThatPasses32BitsIsAnError(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 0.01")
	for to, state := range map[string]string{"int": "22003", "bigint": ""} {
		sql := "SELECT SUM(age * 1000000)::" + to + week
		if _, err := insist(func() (any, error) { return c.PgConn().Exec(t.Context(), sql).ReadAll() }); stateOf(err) != state {
			t.Errorf("%s: got %v", to, err)
		}
	}
}
