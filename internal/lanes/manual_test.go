package lanes_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/lanes"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/query"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The tallest class has 1,774 visits and 14,192 lab results, so a slot for every pair would take gigabytes.
func TestOrdinaryQueriesFitEveryClassOfTenYears(t *testing.T) {
	t.Parallel()
	health, tenYears := synth.WholeHealthSchema(), day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
	layout, classes := slab.NewLayout(health.Tables, tenYears), shape.NewLadder(health).Classes(tenYears)
	const near = " FROM visits v JOIN prescriptions p ON p.patient_id = v.patient_id AND fill_date BETWEEN visit_date AND visit_date + 30"
	queries := []string{"SELECT COUNT(*)" + near, "SELECT sex, SUM(days_supply)" + near + " GROUP BY 1"}
	queries = append(queries, `SELECT AVG((SELECT MAX(value) FROM labs l WHERE l.patient_id = v.patient_id AND lab_date BETWEEN visit_date AND visit_date + 7))
		FROM visits v WHERE visit_type = 'emergency'`)
	for _, example := range regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllSubmatch(must(os.ReadFile("../../docs/cohorts.md")), -1) {
		queries = append(queries, string(example[1]))
	}
	queries = append(queries, strings.Split(strings.TrimSuffix(string(must(os.ReadFile("../query/testdata/spellings.sql"))), ";\n"), ";\n")...)
	checkedPrograms := 0
	for _, sql := range queries {
		plan, err := query.Prepare(must(query.Parse(sql)), health, tenYears, privacy.Ask{Rho: "1000"})
		if err != nil {
			continue // the planner still refuses some for the delay of the other executor
		}
		for _, part := range plan.Parts() {
			if part.Program == nil {
				continue
			}
			checkedPrograms++
			if _, err := lanes.Compile(health.Tables, part.Program, layout, classes, lanes.Quote{Gates: 100e6, ScratchBytes: 128 << 20}); err != nil {
				t.Errorf("%v: %s", err, sql)
			}
		}
	}
	if checkedPrograms < len(queries)/2 {
		t.Errorf("only %d of %d queries have a program", checkedPrograms, len(queries))
	}
}
