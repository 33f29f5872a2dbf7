package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

const wardCohort = `WITH c AS (SELECT DISTINCT ON (patient_id) patient_id, day, code, amount, end_day - day AS days, amount > 20 AS high,
	EXISTS (SELECT FROM drugs d WHERE d.patient_id = v.patient_id AND d.day <= v.day) AS treated FROM visits v ORDER BY patient_id, day, code, amount, end_day) `

var wardStatistics = []string{
	wardCohort + "SELECT * FROM table_one(c, by => treated)",
	wardCohort + "SELECT * FROM incidence_rate(TABLE c, time => days, event => high, by => treated, strata => code = 'a' AS is_a, until => 100) r",
	wardCohort + "SELECT * FROM kaplan_meier(c, time => days, event => high, competing => code = 'a', by => (treated, amount > 5 AS few), every => 30) LIMIT 7",
	wardCohort + "SELECT * FROM logistic_regression(c, outcome => high, covariates => (treated, LEAST(days, 50) AS days, code < 'b' AS early))",
	wardCohort + "SELECT * FROM poisson_regression(c, outcome => high, time => days, covariates => (treated, code))",
	wardCohort + "SELECT * FROM linear_regression(c, outcome => amount, covariates => (treated, days, EXTRACT(dow FROM day) AS weekday))",
	wardCohort + "SELECT * FROM adjusted_effect(c, treatment => treated, time => days, event => (high, code = 'a' AS is_a), covariates => amount)",
	wardCohort + "SELECT * FROM adjusted_effect(c, treatment => treated, time => days, event => high, log_odds => -1.234567 + 0.0312345 * amount + 0.42 * (code = 'a')::int)",
}

// runWith returns the result of each of a plan's parts.
func runWith(plan *Plan, seed privacy.Seed, run func(*cohort.Program) *scan.Partial) (exact []*scan.Partial) {
	c := plan.Compute(seed, nil)
	for i := range plan.Parts() {
		exact = append(exact, run(c.Next().Program))
		c.Add(exact[i])
	}
	return exact
}

func (b *twofoldBucket) onSegments(dataset *schema.Dataset) func(*cohort.Program) *scan.Partial {
	return func(p *cohort.Program) *scan.Partial { return must(cohort.Run(dataset.Tables, p, b.segments)) }
}

func TestAStatisticHasTheSameBytesInBothEnginesAndWhenItIsPlannedAgain(t *testing.T) {
	t.Parallel()
	b := newTwofoldBucket(ward, wardDays, randomPatients(ward, wardDays, 600, 1), lanes.MostForNewJob)
	for _, sql := range wardStatistics {
		statement, seed := must(Parse(sql)).On(lanesOn(shapedWard, wardDays)), clinic.SeedOf(1)
		plan := must(Prepare(statement, shapedWard, wardDays, privacy.Ask{Rho: "0.5"}))
		c := plan.Compute(seed, nil) // which keeps what it has worked out, where ReleaseParts starts again
		for range plan.Parts() {
			c.Add(must(b.inLanes(ward.Tables, c.Next().Program, circuit.Available()[0])))
		}
		first := c.Release()
		charged := must(PrepareCharged(statement, shapedWard, chargeFor(plan)))
		if again := charged.ReleaseParts(runWith(charged, seed, b.onSegments(ward)), seed, nil); !bytes.Equal(first, again) || charged.Hash() != plan.Hash() {
			t.Errorf("%s gave %s, and then %s", sql, first, again)
		}
		decoded, columns := clinic.DecodeAnswer(first), must(statement.Describe(ward))
		if len(decoded.Rows) == 0 || int64(len(first)) > plan.Work.AnswerBytes || !slices.EqualFunc(columns, decoded.Columns, func(c Column, name string) bool { return c.Name == name }) {
			t.Errorf("%s is described as %v and %d bytes, and gave %s", sql, columns, plan.Work.AnswerBytes, first)
		}
		if rehearsed := clinic.DecodeAnswer(must(plan.Rehearse())); len(rehearsed.Rows) != len(decoded.Rows) {
			t.Errorf("%s has a dry run of %d rows, and an answer of %d", sql, len(rehearsed.Rows), len(decoded.Rows))
		}
	}
}

func TestTableOneAgreesWithPlainSQLOnRandomCohorts(t *testing.T) {
	t.Parallel()
	b, compared := newTwofoldBucket(ward, wardDays, randomPatients(ward, wardDays, 200, 2), lanes.MostForNewJob), 0
	exactly := func(sql string) (clinic.Answer, error) {
		plan, err := Prepare(must(Parse(sql)), ward, wardDays, hugeRho)
		if err != nil {
			return clinic.Answer{}, err
		}
		plan = silenced(plan)
		return clinic.DecodeAnswer(plan.ReleaseParts(runWith(plan, privacy.Seed{}, b.onSegments(ward)), privacy.Seed{}, nil)), nil
	}
	for seed := range uint64(150) {
		q := questioner{random: rand.New(rand.NewPCG(seed, 9))}
		with := "WITH c AS (SELECT DISTINCT ON (patient_id) * FROM (" + q.phrase("events", 2) + ") e ORDER BY patient_id, day, code, amount) "
		plain, err := exactly(with + "SELECT COUNT(*), AVG(LEAST(amount, 30)) FILTER (WHERE amount IS NOT NULL), AVG((code < 'b')::int) FROM c")
		if err != nil || plain.Rows[0][0] == 0.0 {
			continue
		}
		table, err := exactly(with + "SELECT * FROM table_one(c, covariates => (CASE WHEN amount IS NOT NULL THEN LEAST(amount, 30) END AS amount, code < 'b' AS early))")
		if err != nil && strings.Contains(with, "FULL JOIN") && strings.Contains(err.Error(), "one row for each") {
			continue // bounding can't see that the two sides' patients are one
		} else if err != nil {
			t.Errorf("%s: %v", with, err)
			continue
		}
		rows := slices.DeleteFunc(table.Rows, func(row []any) bool { return row[1] != nil })
		for i, row := range rows {
			got, isGiven := row[2].(float64)
			if want, _ := plain.Rows[0][i].(float64); isGiven && math.Abs(got-want) > 1e-5*(1+math.Abs(want)) || !isGiven && want != 0 {
				t.Errorf("%s: %v is %v, and not %v", with, row[0], row[2], plain.Rows[0][i])
			}
		}
		compared++
	}
	if compared < 80 {
		t.Errorf("only %d cohorts were compared", compared)
	}
}

// The loss to a pass is that of Gaussian noise, at the distance by which a whole patient moves its vector.
func TestAWholePatientLosesNoMoreToAStatisticThanItsPrice(t *testing.T) {
	t.Parallel()
	for _, sql := range wardStatistics {
		plan, worst := must(Prepare(must(Parse(sql)), ward, wardDays, privacy.Ask{Rho: "0.01"})), 0.0
		form, seed, worstOfPass := plan.form.(*answer.Study), clinic.SeedOf(2), make([]float64, len(plan.Parts()))
		for patient := range uint64(60) {
			b := newTwofoldBucket(ward, wardDays, randomPatients(ward, wardDays, 1, patient), lanes.MostForNewJob)
			c := plan.Compute(seed, nil)
			for i := range plan.Parts() {
				row, exact, loss := form.NextRow(c.job), b.onSegments(ward)(c.Next().Program), 0.0
				c.Add(exact)
				for _, moved := range answer.Released(form.Method.Passes()[i], row, exact) {
					loss += math.Pow(moved.Float64()/plan.Noises[i].Scale, 2) / 2
				}
				worstOfPass[i] = max(worstOfPass[i], loss)
			}
		}
		for _, loss := range worstOfPass { // the price is for a patient who is the worst in every pass
			worst += loss / (plan.Cost - plan.TimeCost).Float64()
		}
		if worst > 1 || worst < 0.4 {
			t.Errorf("%s: the worst patient loses %v of the price", sql, worst)
		}
	}
}

func TestAStatisticIsChargedWideAndMeetsAnError(t *testing.T) {
	t.Parallel()
	shared := varied(ward, true, func(unit *schema.Unit) { unit.PatientShare = 0.5 })
	for _, sql := range wardStatistics {
		statement := must(Parse(sql)).On(lanesOn(shared, wardDecade))
		plan := must(Prepare(statement, shared, wardDecade, privacy.Ask{Rho: "0.024", MinGroupSize: 10_000}))
		if each := plan.Cost.Float64(); plan.Wide.Cost == 0 || each < 0.00095 || each > 0.0011 {
			t.Errorf("%s pays %v a day, and %+v", sql, plan.Cost, plan.Wide)
		}
		expected := plan.Errors()[slices.IndexFunc(plan.Errors(), func(e ColumnError) bool { return e.Error != nil })]
		byError := must(Prepare(statement, shared, wardDecade, privacy.Ask{Error: json.Number(fmt.Sprint(*expected.Error)), MinGroupSize: 10_000}))
		if ratio := byError.Cost.Float64() / plan.Cost.Float64(); ratio < 0.98 || ratio > 1.02 {
			t.Errorf("%s: an error of %v costs %v, and not %v", sql, *expected.Error, byError.Cost, plan.Cost)
		}
	}
}

func TestAnEarlierScoreGivesTheEffectThatItsCovariatesDo(t *testing.T) {
	t.Parallel()
	b := newTwofoldBucket(ward, wardDays, randomPatients(ward, wardDays, 600, 1), lanes.MostForNewJob)
	exactly := func(call string) [][]any {
		plan := must(Prepare(must(Parse(wardCohort+"SELECT * FROM "+call)), ward, wardDays, hugeRho))
		return clinic.DecodeAnswer(plan.ReleaseParts(runWith(plan, privacy.Seed{}, b.onSegments(ward)), privacy.Seed{}, nil)).Rows
	}
	const effect, covariates = "adjusted_effect(c, treatment => treated, time => days, event => high, ", "covariates => (amount, code < 'b' AS early))"
	model := exactly("logistic_regression((SELECT * FROM c WHERE days >= 0 AND high IS NOT NULL) followed, outcome => treated, " + covariates)
	got := exactly(effect + fmt.Sprintf("log_odds => %.6f + %.6f * amount + %.6f * (code < 'b')::int)", model[0][2], model[1][2], model[2][2]))
	if want := exactly(effect + covariates); math.Abs(got[0][3].(float64)/want[0][3].(float64)-1) > 0.005 {
		t.Errorf("got %v, want %v", got, want)
	}
	if rows := exactly("table_one(c, covariates => days IS NOT NULL AS has_ended)"); len(rows) != 2 {
		t.Errorf("a test that is never NULL has the rows %v", rows)
	}
}

func TestEachSettingMakesAnotherStatistic(t *testing.T) {
	t.Parallel()
	fingerprintOf := func(call string) [32]byte {
		return must(Prepare(must(Parse(wardCohort+"SELECT * FROM "+call)), ward, wardDays, hugeRho)).Fingerprint
	}
	seen := map[[32]byte]string{}
	for _, call := range []string{
		"kaplan_meier(c, time => days, event => high)", "incidence_rate(c, time => days, event => high)", "incidence_rate(c, time => days, event => high) LIMIT 1",
		"incidence_rate(c, time => days, event => high, per => 100)", "incidence_rate(c, time => days, event => high, until => 100)",
		"incidence_rate(c, time => days, event => high, by => treated)", "incidence_rate(c, time => days, event => high, strata => treated)", "incidence_rate(c, time => days, event => treated, by => high)",
	} {
		if other := seen[fingerprintOf(call)]; other != "" {
			t.Errorf("%s would reuse %s", call, other)
		}
		seen[fingerprintOf(call)] = call
	}
	if seen[fingerprintOf("INCIDENCE_RATE(c,  time => days, event => (high))")] == "" {
		t.Error("another spelling pays again")
	}
}

func TestRefusalsOfStatistics(t *testing.T) {
	t.Parallel()
	for call, want := range map[string]string{
		"* FROM table_one(visits)":                                                   "one row for each patient",
		"* FROM table_one((SELECT code, COUNT(*) FROM c GROUP BY 1) t)":              "totals across patients",
		"value FROM table_one(c)":                                                    "whole query",
		"* FROM table_one((SELECT DISTINCT amount FROM c) d)":                        syntax.RawRows,
		"* FROM table_one((SELECT c.amount FROM c JOIN drugs USING (patient_id)) d)": "one row for each patient",
		"* FROM table_one(c) WHERE high":                                             "whole query",
		"* FROM (SELECT * FROM table_one(c)) t":                                      "whole query",
		"* FROM table_one(c), c d":                                                   "whole query",
		"* FROM table_one(c, high)":                                                  "by name",
		"* FROM table_one(c, with => high)":                                          "use by, covariates",
		"* FROM table_one(c, by => amount)":                                          "bands",
		"* FROM table_one(c, by => high AS level)":                                   "two columns",
		"* FROM table_one(c, covariates => amount + 1)":                              "needs a name",
		"* FROM table_one(c, covariates => day)":                                     "is a date",
		"* FROM table_one(c, covariates => patient_id)":                              syntax.ProtectedColumn,
		"* FROM table_one(c, covariates => COUNT(*))":                                syntax.Misplaced,
		"* FROM adjusted_effect(c, treatment => treated, time => days, event => high, log_odds => amount, covariates => code)": "takes the place",
		"* FROM kaplan_meier(c, time => days)":                                              "needs the argument event",
		"* FROM kaplan_meier(c, time => days, event => amount)":                             "true or false",
		"* FROM kaplan_meier(c, time => amount, event => high)":                             "whole number of days",
		"* FROM kaplan_meier(c, time => days, event => high, every => days)":                "written out",
		"* FROM kaplan_meier(c, time => days, event => high, until => 9999, every => 1)":    "raise every",
		"* FROM incidence_rate(c, time => days, event => high, by => high, weights => (1))": "one weight for each",
	} {
		statement, err := Parse(wardCohort + "SELECT " + call)
		if err == nil {
			_, err = Prepare(statement, ward, wardDays, hugeRho)
		}
		if refusal, ok := errors.AsType[*Error](err); !ok || !strings.Contains(fmt.Sprint(refusal.Code, refusal.Message), want) {
			t.Errorf("%s: got %v, and not %q", call, err, want)
		}
	}
}

// Release 0.6.0 answered each of these. The first two are the largest whose numbers have their tails.
func TestATableOneOfManyNumbersFitsInLanes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		numbers int
		each    string
	}{{42, "COALESCE(days, 0) * 3000001 + %d"}, {36, "days * 3000001 + %d"}, {36, "days + %d"}, {127, "COALESCE(days, 0) * 3000001 + %d"}} {
		var covariates []string
		for i := range c.numbers {
			covariates = append(covariates, fmt.Sprintf(c.each+" + %[1]d * high::int AS n%[1]d", i+1))
		}
		sql := strings.Replace(wardCohort, "amount > 20", "COALESCE(amount > 20, false)", 1) + "SELECT * FROM table_one(c, by => treated, covariates => (" + strings.Join(covariates, ", ") + "))"
		for _, sampler := range []uint32{expr.Sampler060, Sampler} {
			if plan, err := Prepare(must(Parse(sql)).Under(sampler).On(lanesOn(shapedWard, wardDays)), shapedWard, wardDays, privacy.Ask{Rho: "0.5"}); err != nil || !plan.UsesLanes() {
				t.Errorf("%v under sampler %d: %v", c, sampler, err)
			}
		}
	}
}

// See TestEverySamplerGivesTheBytesThatItAlwaysGave. Sampler 5 has a test of its own.
func TestEverySamplerGivesAStatisticTheBytesThatItAlwaysGave(t *testing.T) {
	t.Parallel()
	b := newTwofoldBucket(ward, wardDays, randomPatients(ward, wardDays, 600, 1), lanes.MostForNewJob)
	for sampler := uint32(expr.Sampler070); sampler <= Sampler; sampler++ {
		path := fmt.Sprintf("testdata/statistics-%d.jsonl", sampler)
		if *writeAnswers && sampler == Sampler {
			var text bytes.Buffer
			for _, sql := range wardStatistics {
				for _, rho := range []json.Number{"0.5", "500"} {
					plan := must(Prepare(must(Parse(sql)), ward, wardDays, privacy.Ask{Rho: rho}))
					pinned := chargedStudy{SQL: sql, Noises: plan.Noises, Terms: plan.Terms(), Cost: plan.Cost}
					_, pinned.SHA256 = pinned.answer(sampler, b)
					fmt.Fprintf(&text, "%s\n", must(json.Marshal(pinned)))
				}
			}
			must(0, os.WriteFile(path, text.Bytes(), 0o644))
		}
		for _, pinned := range chargedStudies(path) {
			if _, hash := pinned.answer(sampler, b); hash != pinned.SHA256 {
				t.Errorf("sampler %d gives another answer to %s", sampler, pinned.SQL)
			}
		}
	}
}

func TestAnEffectIsNotConfoundedByTheErrorsOfAGivenScore(t *testing.T) {
	t.Parallel()
	dataset := eventsOf("age: {type: integer, min: 0, max: 99}, sick: {type: boolean}, site: {type: category, values: [a, b, c]}, " +
		"drug: {type: boolean}, days: {type: integer, min: 0, max: 365}, died: {type: boolean}")
	random := rand.New(rand.NewPCG(3, 5))
	var lines []string
	for patient := range 6000 { // the drug does nothing
		isSick, site := random.IntN(3) == 0, random.IntN(3)
		risk := map[bool]float64{true: 1}[isSick] + float64(site%2)
		days := math.Ceil(365 * random.ExpFloat64() / (0.2 * math.Exp(risk)))
		lines = append(lines, fmt.Sprintf("%d,%d,%v,%c,%v,%v,%v", patient, random.IntN(100), isSick, 'a'+site, random.Float64() < 1/(1+math.Exp(1-1.5*risk)), min(days, 365), days <= 365))
	}
	rows := rowsOf(dataset, lines...)
	// A cheap fit has all but missed the disease and the second site.
	const score = "-0.2 + 0.001 * (age - 50) + sick::int * 0.05 - CASE site WHEN 'a' THEN 0 WHEN 'b' THEN 0.01 ELSE 0.02 END"
	for _, given := range []string{score, "score", "LEAST(GREATEST(score, -5), 5)", "COALESCE(score, 0)"} {
		sql := "WITH c AS (SELECT DISTINCT ON (patient_id) *, " + score + " AS score FROM t ORDER BY patient_id, day) " +
			"SELECT * FROM adjusted_effect(c, treatment => drug, time => days, event => died, log_odds => " + given + ")"
		plan, seed := must(Prepare(must(Parse(sql)), dataset, year2026, privacy.Ask{Rho: "5"})), clinic.SeedOf(1)
		exact := runWith(plan, seed, func(p *cohort.Program) *scan.Partial { return must(cohort.Run(dataset.Tables, p, rows)) })
		got := clinic.DecodeAnswer(plan.ReleaseParts(exact, seed, nil))
		if ends := got.Intervals[0][3]; ends == nil || ends[1] == nil || !(0.7 < *ends[0] && *ends[0] < 1 && 1 < *ends[1] && *ends[1] < 1.4) {
			t.Errorf("%s: a ratio of 1 reads %v, with the notes %q", given, got.Rows[0][3], got.Notes)
		}
	}
}

func TestAScoreIsRefusedIfSomeOfItsCoefficientsCannotBeFitted(t *testing.T) {
	t.Parallel()
	dataset := eventsOf("age: {type: integer, min: 0, max: 99}, pulse: {type: integer, min: 0, max: 250, nullable: true}, sick: {type: boolean}, " +
		"born: {type: date, min: 1920-01-01, max: 2020-01-01}, drug: {type: boolean}, days: {type: integer, min: 0, max: 365}, died: {type: boolean}")
	const effect = "SELECT * FROM adjusted_effect((SELECT DISTINCT ON (patient_id) * FROM t ORDER BY patient_id, day), treatment => drug, time => days, event => died, log_odds => %s)"
	const sum = "-2.2 + 0.03 * age + 0.1 * sick::int"
	for _, score := range []string{
		"1 + 0.5 * ROUND(" + sum + ", 2)", "ROUND((3 * age + 10 * sick::int) / 100.0, 2)", "COALESCE(" + sum + " + 0.01 * pulse, 0)",
		"LEAST(" + sum + ", 5) + 0.01 * pulse", "GREATEST(0.03 * age, 0.5 * sick::int)", "CASE WHEN " + sum + " > 0 THEN 1 ELSE -1 END + 0.01 * pulse",
		"CASE WHEN sick THEN -2 + 0.03 * age ELSE -1 + 0.02 * age END", "age * CASE WHEN sick THEN 0.03 ELSE 0.02 END", "(0.02 + 0.01 * sick::int) * age",
		"0.03 * age + LEAST(CASE WHEN sick THEN 0.3 WHEN pulse > 99 THEN 0.1 ELSE 0 END, 5)",
	} {
		wantRefused(t, dataset, fmt.Sprintf(effect, score), syntax.Unsupported)
	}
	for _, term := range []string{
		"LEAST(age, 90)", "COALESCE(pulse, 70)", "age * sick::int", "(age - 60) * (age - 60)", "LEAST(0.1 * age, 9)", "(pulse > 1.5 * age)::int",
		"age * CASE WHEN sick THEN 1 ELSE 0 END", "LEAST(2 * sick::int + CASE WHEN age > 75 THEN 2 ELSE 0 END, 3)", "ROUND(pulse / 3.0 + 2 * age / 3.0)",
		"GREATEST((day - born) / 365.25 - 65, 0)", "EXTRACT(YEAR FROM AGE(day, born))", "CASE WHEN age > 65 THEN age - 65 ELSE 0 END",
	} {
		t.Run(term, func(*testing.T) {
			must(Prepare(must(Parse(fmt.Sprintf(effect, "-2.2 + 0.1 * sick::int + 0.03 * "+term))), dataset, year2026, hugeRho))
		})
	}
}

func TestAScoreIsSplitOnlyWhereItIsLinear(t *testing.T) {
	t.Parallel()
	dataset := eventsOf("age: {type: integer, min: 0, max: 99}, drug: {type: boolean}, days: {type: integer, min: 0, max: 365}, died: {type: boolean}")
	random := rand.New(rand.NewPCG(3, 5))
	var lines []string
	for patient := range 6000 { // the drug does nothing
		age := random.IntN(100)
		risk := 2.5 * float64(age/65)
		days := math.Ceil(365 * random.ExpFloat64() / (0.2 * math.Exp(risk)))
		lines = append(lines, fmt.Sprintf("%d,%d,%v,%v,%v", patient, age, random.Float64() < 1/(1+math.Exp(1-risk)), min(days, 365), days <= 365))
	}
	rows := rowsOf(dataset, lines...)
	for _, band := range []string{
		"(age / 65)", "(age::bigint / 65)::float8", "(2 * age / 130)", "(age / 129.0)::numeric(3, 0)", "(age / 129.0)::int", "ROUND(age / 129.0)",
		"(age - age % 65) / 65.0", "COALESCE(NULLIF(age / 65, 0), 0)",
	} {
		sql := "SELECT * FROM adjusted_effect((SELECT DISTINCT ON (patient_id) * FROM t ORDER BY patient_id, day), treatment => drug, time => days, event => died, log_odds => -1 + 2 * " + band + ")"
		plan, seed := must(Prepare(must(Parse(sql)), dataset, year2026, privacy.Ask{Rho: "5"})), clinic.SeedOf(1)
		exact := runWith(plan, seed, func(p *cohort.Program) *scan.Partial { return must(cohort.Run(dataset.Tables, p, rows)) })
		got := clinic.DecodeAnswer(plan.ReleaseParts(exact, seed, nil))
		if ends := got.Intervals[0][3]; ends == nil || ends[1] == nil || !(0.7 < *ends[0] && *ends[0] < 1 && 1 < *ends[1] && *ends[1] < 1.4) {
			t.Errorf("%s: a ratio of 1 reads %v", band, got.Rows[0][3])
		}
	}
}
