package console_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/testing/clustertest"
)

const users = `CREATE VIEW users AS
WITH first_fill AS (SELECT DISTINCT ON (person_id) person_id, drug_exposure_start_date AS started, ancestor_concept_id = 165233183 AS treated
                    FROM drug_exposure JOIN concept_ancestor ON descendant_concept_id = drug_concept_id
                    WHERE ancestor_concept_id IN (165233183, 869945919) ORDER BY person_id, started, treated)
SELECT person_id, treated, gender_concept_id = 8507 AS male, LEAST(GREATEST(2026 - year_of_birth, 0), 100) AS age,
       COALESCE(died, DATE '2026-12-31') - started AS days, died IS NOT NULL AS died
FROM first_fill f JOIN person USING (person_id), LATERAL (SELECT MIN(death_date) AS died FROM death d WHERE d.person_id = f.person_id) d`

func TestAStudyIsDrawnAndItsConceptsAreFound(t *testing.T) {
	chromium := findChromium(t)
	cluster, folder := clustertest.Start(t, clustertest.Options{Nodes: 1}), t.TempDir()
	cluster.Run("synth", "omop", "--from", "2025-01-01", "--days", "730", "--patients", "8000", "--rows", "170000", "--users", "0.9", "--out", folder)
	drafted, err := cluster.Command("dataset", "draft", "--omop", folder).Output()
	clustertest.Must(t, err)
	text := strings.NewReplacer("{epsilon: 10, delta: 1.0e-7}", "{rho: 10000}", "paced", "immediate").Replace(string(drafted))
	clustertest.Must(t, os.WriteFile(filepath.Join(folder, "schema.yaml"), []byte(text), 0o600))
	cluster.Run("dataset", "create", filepath.Join(folder, "schema.yaml"))
	cluster.Run("load", "omop", folder, "--from", "2025-01-01", "--to", "2026-12-31")
	cluster.Run("query", users)
	b := openTab(t, chromium, cluster.Node(1).URL)
	b.signIn(cluster.AdminToken)

	// The first query can run, although the schema's first table has no days.
	b.expect("#price", "Cost", "2025-01-01 to 2026-12-31")

	b.set("#sql", "SELECT COUNT(DISTINCT person_id) FROM drug_exposure WHERE drug_concept_id IN ")
	b.await(`/person_id\s*patient/.test(document.querySelector("#atlas + details").textContent)`)
	b.click("#concepts > summary")
	for _, search := range [][2]string{{`100% o'\`, "No concept"}, {"e", "Only 50 are shown"}, {"869945919", "Comparator drug"}, {"DRUG  target", "Target drug"}} {
		b.set("#concept-words", search[0])
		b.expect("#concepts-found", search[1])
	}
	b.click(`[aria-label="Insert 165233183 with descendants"]`)
	b.await(`document.querySelector("#sql").value.endsWith("IN (SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = 165233183)")`)
	b.expect("#price", "Cost")
	b.onceVisible("#concepts", "field.scrollIntoView()")
	b.screenshot("concepts")

	b.set("#from", "2025-01-01")
	b.set("#kind", "rho")
	b.set("#amount", "2")
	b.set("#size", "3500")
	ask := func(name, arguments, main, figure string, texts ...string) {
		b.set("#sql", "SELECT * FROM "+name+"(users, "+arguments+")")
		b.expect("#price", "With 3500 patients in a group", "in "+main+",")
		b.run()
		b.expect("#answer", name)
		b.expect("#answer "+figure, texts...)
		b.onceVisible("#answer "+figure, `field.scrollIntoView({ block: "center" })`)
		b.screenshot(name)
	}
	ask("kaplan_meier", "time => days, event => died, by => treated, every => 30, until => 330", "risk", ".uplot", "not treated")
	b.expect("#answer", "Log-rank test against not treated: treated, p ")
	ask("logistic_regression", "outcome => treated, covariates => (age / 10 AS decade, male, died)", "coefficient", ".forest", "decade", "male", "odds_ratio")
	// Older patients are treated more often, so that interval lies wholly beyond the line of no effect.
	b.await(`document.querySelector(".forest .reach").offsetLeft > document.querySelector(".forest .neutral").offsetLeft && !/intercept/.test(document.querySelector(".forest").innerText)`)
	ask("table_one", "by => treated", "value", ".forest", "age · treated", "smd")
	ask("incidence_rate", "time => days, event => died, by => treated, strata => male", "rate", ".forest", "treated · standardised", "not treated · not male")
	ask("incidence_rate", "time => days, event => died, by => treated AS level, strata => male", "rate", ".forest", "not level · standardised")
	// A group may be called level, as a column of Table 1 is. The second one's crude row still names no stratum.
	b.await(`Array.from(document.querySelectorAll(".forest *")).some((e) => e.textContent === "level")`)
	ask("adjusted_effect", "treatment => treated, time => days, event => (died, days > 200 AS stayed), covariates => (age, male)", "rate_ratio", ".forest", "stayed", "rate_ratio")
}
