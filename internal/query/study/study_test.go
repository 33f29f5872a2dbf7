package study_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/query/study"
	"ration/internal/testing/studytest"
)

// hostileRow returns one patient's columns, with values at the ends of their ranges, between them, or NULL.
func hostileRow(columns []studytest.Column, random *rand.Rand) []studytest.Column {
	columns = slices.Clone(columns)
	style := random.IntN(5)
	for i, c := range columns {
		choices := []int64{c.Low, c.High, c.Low + random.Int64N(c.High-c.Low+1), cohort.Null}
		if pick := random.IntN(len(choices)); style >= 3 || random.IntN(20) == 0 {
			columns[i].Values = choices[pick : pick+1]
		} else {
			columns[i].Values = choices[style : style+1]
		}
	}
	return columns
}

func TestNoPatientMovesAPassByMoreThanItsBound(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	made := studytest.NewCohort(2000, random)
	calls := made.Calls()
	costs := studytest.Number("cost", -7, 9_999_999, made.Time.Values)
	calls = append(calls, studytest.Call{Name: "table_one", Columns: []studytest.Column{costs.As("covariates"), made.Band.As("covariates")}})
	calls = append(calls, studytest.Call{Name: "adjusted_effect", Columns: []studytest.Column{
		made.Arm.As("treatment"), made.Time.As("time"), made.Event.As("event"), studytest.Number("score", -9999, 9999, made.Time.Values).As("log_odds"),
	}})
	for _, call := range calls {
		for _, nulls := range []int{0, 1, 2} {
			for i := range call.Columns {
				call.Columns[i].MayBeNull, call.Columns[i].ShowsNull = nulls > 0, nulls > 1
			}
			for _, rho := range []float64{1e-9, 0.01, 1e6} { // later passes follow from the noise
				tries := 300 / len(call.Method().Passes())
				call.Run(rho, random, func(pass study.Pass, row study.Row) {
					longest := 0.0
					for range tries {
						var squares float64
						for _, x := range studytest.Vector(pass, row, hostileRow(call.Columns, random)) {
							squares += x * x
						}
						longest = max(longest, math.Sqrt(squares)/pass.Bound)
					}
					if longest > 1+1e-12 || longest < 0.9 && len(call.Method().Passes()) == 1 {
						t.Errorf("%s: the longest vector is %v of the bound", call.Name, longest)
					}
				})
			}
		}
	}
}

func TestIntervalsHoldTheTruth(t *testing.T) {
	t.Parallel()
	usual := func(names ...string) map[string]float64 {
		rho := maps.Clone(studytest.UsualRho)
		maps.DeleteFunc(rho, func(name string, _ float64) bool { return !slices.Contains(names, name) })
		return rho
	}
	for _, trial := range []studytest.Trial{
		{Seed: 7, Cohorts: 120, Patients: 20_000, Population: 600_000, Rho: usual("table_one", "incidence_rate", "kaplan_meier"), Workers: 2},
		{Seed: 7, Cohorts: 16, Patients: 20_000, Rho: usual("logistic_regression", "poisson_regression", "linear_regression"), Workers: 2},
	} {
		for _, c := range trial.Run() { // so few cohorts can't tell 93% from 95%: bench/coverage does
			if c.All().Share() < 0.9 || c.All().Share() > 0.985 {
				t.Errorf("%s: %.1f%% of the intervals of %s hold the truth", c.Statistic, 100*c.All().Share(), c.Column)
			}
		}
	}
}

func TestAMeanOfValuesWithinOneStepOfAWideRangeHasThemInItsInterval(t *testing.T) {
	for value := int64(0); value < 100; value += 7 {
		result := exactly("table_one", nil, studytest.Number("result", -1e6, 2e6, slices.Repeat([]int64{value, value + 2}, 500)).As("covariates"))
		if mean, sd := result.At(1, "value"), result.At(1, "sd"); mean.Low > float64(value+1) || mean.High < float64(value+1) || sd.High < 1 {
			t.Errorf("%d ± 1 gave %v and %v", value+1, mean, sd)
		}
	}
}

func TestNoiseAloneGivesSoundTables(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, patients := range []int{1, 30, 3000} {
		for _, rho := range []float64{1e-8, 1e-3, 1, 1e6} {
			for _, call := range studytest.NewCohort(patients, random).Calls() {
				result := call.Run(rho, random, nil)
				if len(result.Rows) > call.Method().MostRows() || rho == 1e-8 && result.Notes == nil && call.Name != "kaplan_meier" {
					t.Errorf("%s of %d patients at %g has %d rows, and the notes %q", call.Name, patients, rho, len(result.Rows), result.Notes)
				}
				checkCells(t, call.Name, result)
			}
		}
	}
}

func TestAnEstimateThatNoisePushesOutOfItsRangeKeepsTheWidthOfThatNoise(t *testing.T) {
	t.Parallel()
	// Nothing happens to these patients, and one arm is empty, so about half of all estimates are below 0.
	const patients, rho = 3000, 0.001
	random, none := rand.New(rand.NewPCG(2, 3)), make([]int64, patients)
	by, time, event := studytest.Test("arm", none).As("by"), studytest.Number("days", 0, 3, slices.Repeat([]int64{3}, patients)).As("time"), studytest.Test("event", none).As("event")
	for _, call := range []studytest.Call{
		{Name: "table_one", Columns: []studytest.Column{by, event.As("covariates"), studytest.Number("cost", 0, 99, none).As("covariates")}},
		{Name: "incidence_rate", Columns: []studytest.Column{by, time, event}},
		{Name: "kaplan_meier", Columns: []studytest.Column{by, time, event}},
		{Name: "adjusted_effect", Columns: []studytest.Column{by.As("treatment"), time, event, studytest.Number("score", 0, 1, slices.Repeat([]int64{1}, patients)).As("log_odds")}},
	} {
		widths := map[string][]float64{}
		for range 400 {
			result := call.Run(rho, random, nil)
			for r, row := range result.Rows {
				for c, cell := range row {
					if name := fmt.Sprint(result.Columns[c].Name, " of row ", r); result.Columns[c].HasInterval && !math.IsInf(cell.High-cell.Low, 0) {
						widths[name] = append(widths[name], cell.High-cell.Low)
					}
				}
			}
		}
		for name, all := range widths {
			// An interval that is cut at 0 has at least half of its width. A cell that is mostly unknown has no usual one.
			if slices.Sort(all); len(all) > 200 && all[0] < 0.4*all[len(all)/2] {
				t.Errorf("%s: the narrowest interval of %s has a width of %v, and the usual one %v", call.Name, name, all[0], all[len(all)/2])
			}
		}
	}
}

func checkCells(t *testing.T, name string, result studytest.Result) {
	for r, row := range result.Rows {
		for c, cell := range row {
			if value := cell.Value.Float(); result.Columns[c].HasInterval && !cell.Value.IsNull() && !(cell.Low <= value && value <= cell.High) {
				t.Fatalf("%s: %s is %v, from %v to %v", name, result.Columns[c].Name, value, cell.Low, cell.High)
			}
		}
		if name != "kaplan_meier" || r == 0 || row[0].Value != result.Rows[r-1][0].Value || result.At(r, "risk").Value.IsNull() {
			continue
		}
		if result.At(r, "survival").Value.Float() > result.At(r-1, "survival").Value.Float() || result.At(r, "risk").Value.Float() < result.At(r-1, "risk").Value.Float() {
			t.Fatalf("a curve turns back at row %d", r)
		}
	}
}

func TestAnOutcomeWithNoNameIsShownByItsPlace(t *testing.T) {
	c := studytest.NewCohort(100, rand.New(rand.NewPCG(2, 4)))
	c.Death.Name = "?column?"
	result := exactly("adjusted_effect", nil, c.Arm.As("treatment"), c.Time.As("time"), c.Event.As("event"), c.Death.As("event"))
	if name := result.At(1, "outcome").Value.Text(); name != "event 2" {
		t.Errorf("it is called %q", name)
	}
}

func TestARateModelCountsTheEventsOfDay0(t *testing.T) {
	var arms, days, events []int64
	for patient := range int64(4000) { // a tenth of each arm has the event late, and as many again of the treated have it at once
		arm, kind := patient%2, patient/2%10
		time, event := int64(100), int64(0)
		if kind == 0 || kind == 1 && arm == 1 {
			time, event = 100*(1-kind), 1
		}
		arms, days, events = append(arms, arm), append(days, time), append(events, event)
	}
	result := exactly("poisson_regression", nil, studytest.Test("event", events).As("outcome"), studytest.Number("days", 0, 100, days).As("time"), studytest.Test("arm", arms).As("covariates"))
	if ratio := valuesOf(result, "rate_ratio", 1)[0]; math.Abs(ratio-2/0.9) > 0.05 {
		t.Errorf("the rate ratio is %v", ratio)
	}
}

func TestTheLogRankTestTakesACompetingEventForCensoring(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	var arms, days, events, switches []int64
	for patient := range int64(40_000) {
		arm := patient % 2
		event, leaving := int64(1+400*random.ExpFloat64()), int64(1+[]float64{5000, 100}[arm]*random.ExpFloat64())
		time, flag := min(event, leaving, 1825), map[bool]int64{true: 1}
		arms, days, events, switches = append(arms, arm), append(days, time), append(events, flag[event == time]), append(switches, flag[event != time && leaving == time])
	}
	columns := []studytest.Column{studytest.Test("arm", arms).As("by"), studytest.Number("days", 0, 1825, days).As("time"), studytest.Test("event", events).As("event")}
	pOf := func(columns ...studytest.Column) float64 {
		return valuesOf(exactly("kaplan_meier", map[string][]float64{"every": {365}}, columns...), "log_rank_p", 9)[0]
	}
	if with, without := pOf(append(columns, studytest.Test("switch", switches).As("competing"))...), pOf(columns...); math.Abs(with-without) > 0.02 {
		t.Errorf("p is %v, and %v if those patients are censored", with, without)
	}
}

func TestTableOneTellsNullsFromAValueCalledMissing(t *testing.T) {
	smoking := studytest.Text("smoking", []string{"yes", "missing"}, []int64{0, 1, cohort.Null}).As("covariates")
	smoking.MayBeNull, smoking.ShowsNull = true, true
	result := exactly("table_one", nil, smoking)
	if value, null := result.At(2, "level").Value.Text(), result.At(3, "level").Value.Text(); value != "missing" || null != "missing (NULL)" {
		t.Errorf("the levels are %q and %q", value, null)
	}
}
