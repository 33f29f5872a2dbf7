package query

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestWhatNoPatientCanAnswerAloneIsRefused(t *testing.T) {
	t.Parallel()
	const pair = "visits v JOIN labs l ON v.patient_id = l.patient_id "
	for code, sources := range map[string][]string{
		syntax.CrossesPatients: {
			"visits, labs",
			"visits JOIN labs USING (day)",
			"visits v JOIN labs l ON v.patient_id <> l.patient_id",
			"visits v JOIN labs l ON v.patient_id = l.patient_id OR v.day = l.day",
			"visits v JOIN labs l ON v.patient_id = l.visit_id",
			"visits v LEFT JOIN labs l ON v.day = l.day",
			"visits v FULL JOIN labs l USING (day)",
			pair + "JOIN drugs d ON d.day = l.day",
			"visits v, labs l, drugs d WHERE d.patient_id = COALESCE(v.patient_id, l.patient_id)",
			"visits v, labs l WHERE NOT EXISTS (SELECT FROM drugs d WHERE d.patient_id = v.patient_id AND d.patient_id = l.patient_id)",
			"visits v WHERE EXISTS (SELECT FROM labs l WHERE NOT EXISTS (SELECT FROM drugs d WHERE d.patient_id = v.patient_id AND d.patient_id = l.patient_id))",
			"visits v WHERE EXISTS (SELECT FROM labs WHERE urgent)",
			"visits v WHERE EXISTS (SELECT FROM labs WHERE patient_id = patient_id)",
			"visits v WHERE code IN (SELECT code FROM labs)",
			"visits v WHERE amount > (SELECT AVG(amount) FROM visits WHERE code = v.code)",
			"visits v WHERE EXISTS (SELECT day FROM labs WHERE patient_id = v.patient_id UNION ALL SELECT day FROM drugs WHERE day = v.day)",
			"(SELECT RANK() OVER (ORDER BY amount) FROM visits) t WHERE rank = 1",
			"(SELECT LAG(day) OVER (PARTITION BY code ORDER BY day) FROM visits) t WHERE lag IS NULL",
			"(SELECT DISTINCT ON (code) * FROM visits ORDER BY code, day) t",
			"(SELECT patient_id FROM visits GROUP BY 1 ORDER BY COUNT(*) DESC LIMIT 10) t",
			"(SELECT l.patient_id, COUNT(*) FROM visits v LEFT JOIN labs l USING (patient_id) GROUP BY 1) t",
			"(SELECT DISTINCT CASE WHEN amount > 1 THEN patient_id END FROM visits) t",
			"(SELECT code FROM visits UNION ALL SELECT code FROM code_sets) t",
			"code_sets c WHERE EXISTS (SELECT FROM visits WHERE code = c.code)",
			"code_sets c WHERE NOT EXISTS (SELECT FROM visits WHERE code = c.code)",
			"visits FULL JOIN code_sets USING (code)",
		},
		syntax.ProtectedColumn: {
			pair + "WHERE v.patient_id = '7'", pair + "WHERE v.patient_id LIKE '7%'", pair + "WHERE v.visit_id < l.visit_id", pair + "WHERE l.visit_id = v.code",
			"visits JOIN code_sets c ON c.code = visit_id", "(SELECT DISTINCT ON (patient_id) day FROM visits ORDER BY patient_id, visit_id) t GROUP BY day",
		},
		syntax.NoRows: {
			pair + "WHERE l.code = 'c'", pair + "WHERE v.day > '2027-02-01' AND l.day < '2027-01-01' AND l.day > v.day", pair + "WHERE l.day > v.day + 200",
		},
		syntax.TooComplex: {pair + "WHERE " + strings.Repeat("ROUND(", 25) + "v.amount + l.amount" + strings.Repeat(" / 3.0)", 25) + " > 1"},
	} {
		for _, source := range sources {
			_, err := Prepare(must(Parse("SELECT COUNT(*) FROM "+source)), ward, wardDays, hugeRho)
			if refusal, refused := errors.AsType[*Error](err); !refused || refusal.Code != code {
				t.Errorf("%s: got %v, want %s", source, err, code)
			}
		}
	}
}

func TestACohortPaysForJustTheDaysThatItReads(t *testing.T) {
	const january = "SELECT COUNT(*) FROM visits v WHERE date_trunc('month', day) = '2027-01-01' AND %s (SELECT FROM drugs d WHERE d.patient_id = v.patient_id AND %s)"
	for _, c := range []struct{ test, condition, drugs string }{
		{"EXISTS", "d.day = v.day", "2027-01-01 2027-01-31"},
		{"NOT EXISTS", "d.day BETWEEN v.day - 30 AND v.day - 1", "2026-12-02 2027-01-30"},
		{"NOT EXISTS", "d.day - v.day BETWEEN 3 AND 10", "2027-01-04 2027-02-10"},
		{"NOT EXISTS", "ABS(d.day - v.day) <= 7", "2026-12-25 2027-02-07"},
		{"EXISTS", "d.day >= v.day - INTERVAL '1 month' AND d.day < v.day", "2026-12-01 2027-01-30"},
		{"EXISTS", "(d.day = v.day + 1 OR d.day = '2026-11-20')", "2026-11-20 2027-02-01"},
		{"NOT EXISTS", "d.day < v.day", "2026-11-10 2027-01-30"},
	} {
		statement := must(Parse(fmt.Sprintf(january, c.test, c.condition)))
		plan := must(Prepare(statement, ward, wardDays, hugeRho))
		drugs := plan.Reads()[1].Days
		paid := day.Range{First: min(drugs.First, day.Date(2027, 1, 1)), Last: max(drugs.Last, day.Date(2027, 1, 31))}
		if fmt.Sprint(drugs.First, drugs.Last) != c.drugs || plan.Days != paid {
			t.Errorf("%s: reads drugs on %v, and pays for %v", c.condition, drugs, plan.Days)
		}
		span, err := statement.Days(ward)
		first, last := span.First, span.Last
		if isOpen := drugs.First == wardDays.First; err != nil || last == nil || *last != paid.Last || isOpen != (first == nil) || !isOpen && *first != paid.First {
			t.Errorf("%s: without a range, got %v to %v, %v", c.condition, first, last, err)
		}
	}
}

func TestAJobsOwnLimitsCutWhatTheySayAndNameAnotherQuestion(t *testing.T) {
	const sql = "SELECT code, COUNT(*) FILTER (WHERE amount > 0) FROM labs WHERE code IN ('a', 'b') GROUP BY 1"
	rows := make(cohort.Memory, len(ward.Tables))
	// The first day has no matching row, and each later one has a, b and b.
	for today := wardDays.First; today <= wardDays.Last; today += 30 {
		for _, code := range []uint32{1, 0, 1} {
			rows[2] = append(rows[2], cohort.Row{Day: today, Codes: []uint32{code, uint32(min(today-wardDays.First, 9)), 0, 0}})
		}
	}
	names := map[any]bool{}
	for limits, want := range map[Limits]string{
		{}: "[[a 3] [b 6] [x 0] [<nil> 0]]", {RowsPerDay: 2}: "[[a 3] [b 3]]", {Days: 2}: "[[a 2] [b 4]]", {Groups: 1}: "[[a 3] [b 0]]", {RowsPerDay: 9, Days: 99}: "[[a 3] [b 6]]",
	} {
		plan := planWard(sql, limits)
		if got := fmt.Sprint(runExactly(plan, ward, rows).Rows); got != want {
			t.Errorf("within %+v, got %s, want %s", limits, got, want)
		}
		for _, name := range []any{plan.Hash(), string(plan.Searches[0].Fingerprints[0])} {
			if names[name] {
				t.Errorf("%+v shares a hash or a fingerprint with other limits", limits)
			}
			names[name] = true
		}
	}
	if _, err := Prepare(must(Parse(sql)).Within(Limits{Days: -1}), ward, wardDays, hugeRho); err == nil {
		t.Error("a negative limit is accepted")
	}
}

func TestATotalOfEachPatientNeedsABoundOnlyInASum(t *testing.T) {
	health, tenYears := synth.HealthSchema(), day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
	for aggregate, want := range map[string]string{
		"AVG(total)": "LEAST(total, ", "AVG(n)": "COUNT can reach 1752", "AVG(LEAST(total, 9000))": "", "SUM(CASE WHEN total > 9000 THEN 9000 ELSE total END)": "", "MEDIAN(total)": "",
	} {
		plan, err := Prepare(must(Parse("SELECT "+aggregate+" FROM (SELECT SUM(cost) AS total, COUNT(*) AS n FROM visits GROUP BY patient_id) t")), health, tenYears, modestRho)
		said := fmt.Sprint(err)
		if err == nil {
			said = strings.Join(plan.Notes, " ")
		}
		if !strings.Contains(said, want) || want == "" && (err != nil || strings.Contains(said, "LEAST")) {
			t.Errorf("%s: got %q, want %q", aggregate, said, want)
		}
	}
}

func TestCohortsCanBeDescribedAndRehearsed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		statement := must(Parse(randomCohortQuery(seed)))
		plan, err := Prepare(statement, ward, wardDays, hugeRho)
		if err != nil {
			continue
		}
		columns, err := statement.Describe(ward)
		sameType := func(c Column, o answer.Column) bool { return c.Name == o.Name && c.Type == o.Value.Type }
		if err != nil || !slices.EqualFunc(columns, plan.result.Columns, sameType) || len(clinic.DecodeAnswer(must(plan.Rehearse())).Rows) == 0 {
			t.Errorf("%s\nis described as %v, %v", randomCohortQuery(seed), columns, err)
		}
	}
}

func TestUnderACapForOneDayNoDayMovesACohortPastItsSensitivity(t *testing.T) {
	t.Parallel()
	daily := *ward
	daily.Unit.DaysPerYear, daily.Unit.Burst, daily.Tables = 0, 0, nil
	for _, table := range ward.Tables {
		own := *table
		own.Unit, daily.Tables = schema.Unit{Column: "patient_id", RowsPerDay: table.Unit.RowsPerDay}, append(daily.Tables, &own)
	}
	days := day.Range{First: day.Date(2026, 12, 31), Last: day.Date(2027, 1, 2)}
	for seed := range uint64(600) {
		plan, err := Prepare(must(Parse(randomCohortQuery(seed))).Within(Limits{RowsPerDay: int(seed % 2), Days: int(seed % 5 / 4)}), &daily, days, privacy.Ask{Rho: "0.001"})
		for try := uint64(0); try < 6 && err == nil && plan.Program != nil; try++ {
			with, without := randomPatients(&daily, days, 1, 6*seed+try), cohort.Memory{}
			for _, rows := range with {
				without = append(without, slices.DeleteFunc(slices.Clone(rows), func(row cohort.Row) bool { return row.Day == days.First+day.Day(try%3) }))
			}
			first, second := run(plan, &daily, with), run(plan, &daily, without)
			for i, s := range plan.result.Statistics {
				squares, others := 0.0, s.Exact(second, plan.Scan.Groups())
				for group, total := range s.Exact(first, plan.Scan.Groups()) {
					squares += math.Pow(float64(int64(total.Low-others[group].Low)), 2)
				}
				if plan.Slice != "" || math.Sqrt(squares) > justOverOne*plan.Noises[i].Sensitivity {
					t.Fatalf("%s\na day moves it by %g, and its noise is %+v", randomCohortQuery(seed), math.Sqrt(squares), plan.Noises[i])
				}
			}
		}
	}
}
