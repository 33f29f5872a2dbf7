package console_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestAViewIsSavedFromTheQueryPage(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	b := openTab(t, chromium, cluster.Node(1).URL)
	b.signIn(cluster.AdminToken)
	b.expect("#price", "Cost")

	for _, key := range []string{"sex", "payer"} { // the same words must then be another question
		b.set("#sql", "-- a cohort\nCREATE OR REPLACE VIEW chosen AS SELECT "+key+" AS kind FROM visits")
		b.expect("#price", "is free")
		b.click("#run")
		b.expect("#result", "Saved the view chosen")
		b.set("#sql", "SELECT kind, COUNT(*) FROM chosen GROUP BY kind")
		b.expect("#price", "Cost")
		b.run()
		b.expect("#result", map[string]string{"sex": "X", "payer": "medicaid"}[key])
	}
}

const deaths = `
name: cdm
cap: {rho: 1}
unit: {column: person_id, days_per_year: 24}
tables:
  death: {day: {column: death_date}, rows_per_day: 1}
  observation_period:
    span: {start: observation_period_start_date, end: observation_period_end_date}
    rows_per_year: 2
    columns:
      observation_period_start_date: {type: date, min: 2000-01-01, max: 2099-12-31}
      observation_period_end_date: {type: date, min: 2000-01-01, max: 2099-12-31}
`

func TestACohortIsImportedFromAtlas(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	path := filepath.Join(t.TempDir(), "schema.yaml")
	clustertest.Must(t, os.WriteFile(path, []byte(deaths), 0o600))
	cluster.Run("dataset", "create", path)
	b := openTab(t, chromium, cluster.Node(1).URL)
	b.signIn(cluster.AdminToken)
	b.click("#atlas > summary")
	b.set("#atlas-name", "Died")

	save := func(domain, outcome string) {
		definition := fmt.Sprintf(`{"PrimaryCriteria": {"CriteriaList": [{%q: {}}]}}`, domain)
		b.onceVisible("#atlas-file", fmt.Sprintf(`((chosen) => (chosen.items.add(new File([%q], "cohort.json")), field.files = chosen.files))(new DataTransfer())`, definition))
		b.click("#atlas-save")
		b.expect("#atlas-outcome", outcome)
	}
	wantViews := func(count int) {
		if views, err := cluster.Admin.Views(t.Context()); len(views) != count {
			t.Errorf("the views are %v, %v", views, err)
		}
	}
	save("Specimen", "needs the table specimen")
	cluster.Run("query", "CREATE VIEW died_attrition AS SELECT person_id FROM death")
	save("Death", "already a view named died_attrition")
	wantViews(1)

	b.set("#sql", "SELECT COUNT(*) FROM died")
	b.expect("#sql-problem", "FROM must name a dataset")
	b.click("#atlas-replace")
	save("Death", "Saved the views died and died_attrition")
	wantViews(2)
	b.await(`!document.querySelector("#sql-problem").innerText.includes("FROM must name a dataset")`) // the price is read again
}
