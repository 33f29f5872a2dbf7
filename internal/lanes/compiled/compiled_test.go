package compiled

import (
	"testing"

	"ration/internal/budget"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/lanes"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

func TestAPlanIsCompiledOnceAndOthersShareThatOnlyIfAnybodyMayReuse(t *testing.T) {
	dataset, days := schema.Of(synth.Schema()), day.Range{First: 0, Last: 99}
	layout := slab.NewLayout(dataset.Tables, days)
	for _, sql := range []string{"SELECT COUNT(DISTINCT patient_id) FROM visits", "SELECT COUNT(*) FROM (SELECT MAX(age) AS a FROM visits GROUP BY patient_id) p WHERE a > 9"} {
		for _, reuse := range []budget.Reuse{budget.Reuse_REUSE_ANYONE, budget.Reuse_REUSE_OFF} {
			jobs := map[*lanes.Job]bool{}
			compile := func(tables []*schema.Schema, program *cohort.Program, pause func() error) (int64, error) {
				job, err := For(&budget.Settings{Reuse: reuse})(tables, program, layout, [][]int{{8}}, lanes.MostForNewJob, pause)
				jobs[job] = true
				return 1, err
			}
			for plans := 1; plans <= 2; plans++ {
				statement, _ := query.Parse(sql)
				plan, err := query.Prepare(statement.On(compile), dataset, days, privacy.Ask{Rho: "0.001"})
				if err != nil {
					t.Fatal(err)
				}
				program, _ := plan.ProgramToRun()
				want := plans
				if reuse == budget.Reuse_REUSE_ANYONE {
					want = 1
				}
				if _, err := compile(dataset.Tables, program, nil); err != nil || len(jobs) != want {
					t.Errorf("%s under %v: %d plans and their scans took %d compilations, with %v", sql, reuse, plans, len(jobs), err)
				}
			}
		}
	}
}
