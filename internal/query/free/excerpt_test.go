package free

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/expr"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
	"ration/internal/testing/querytest"
)

func findsWhole(job, whole *query.Plan) bool {
	search, _ := Wholes(job, func(int) *schema.Schema { return job.Table() })
	_, filed := Wholes(whole, func(int) *schema.Schema { return whole.Table() })
	return filed.Fingerprints != nil && filed.Limits.Within(search.Limits) &&
		slices.ContainsFunc(search.Fingerprints, func(name []byte) bool { return bytes.Equal(name, filed.Fingerprints[0]) })
}

func TestAnExcerptOfAnExactAnswerIsExact(t *testing.T) {
	data, ask := querytest.Random(1, 40), privacy.Ask{Rho: "0.01"}
	for whole, excerpts := range map[string][]string{
		"SELECT sex, age, COUNT(*), SUM(cost) FROM visits WHERE cost > 3 GROUP BY sex, age ORDER BY 4 DESC": {
			"SELECT SUM(cost) AS spent, age, sex, COUNT(*) n FROM visits WHERE cost > 3 GROUP BY age, sex",
			"SELECT age, COUNT(*), SUM(cost) FROM visits WHERE cost > 3 GROUP BY sex, age HAVING COUNT(*) > 2 ORDER BY 3 DESC, 1 LIMIT 10 OFFSET 2",
			"SELECT age, COUNT(*), SUM(cost) FROM visits WHERE sex = 'M' AND cost > 3 GROUP BY age",
			"SELECT sex, SUM(cost), COUNT(*) FROM visits WHERE age = 40 AND cost > 3 GROUP BY sex",
			"SELECT sex, age, COUNT(*), SUM(cost) FROM visits WHERE age IN (7, 40, 41) AND cost > 3 GROUP BY sex, age",
			"SELECT sex, age, COUNT(*), SUM(cost) FROM (SELECT * FROM visits WHERE age > 60) v WHERE cost > 3 GROUP BY sex, age",
		},
		"SELECT date_trunc('week', visit_date), sex, AVG(age), SUM(age), COUNT(DISTINCT patient_id) FROM visits GROUP BY 1, 2": {
			"SELECT sex, COUNT(DISTINCT patient_id), SUM(age), AVG(age), date_trunc('week', visit_date) FROM visits GROUP BY 5, 1 ORDER BY 4 LIMIT 3",
		},
	} {
		paid := data.Plan(t, whole, ask)
		stored := querytest.Silenced(paid).Release(data.Scan(paid), clinic.SeedOf(1), nil)
		for _, sql := range excerpts {
			plan := data.Plan(t, sql, ask)
			if !findsWhole(plan, paid) {
				t.Errorf("%s does not find %s", sql, whole)
			}
			excerpt, err := Excerpt(plan, querytest.Silenced(paid), stored)
			if want := data.Exactly(t, sql); err != nil || !reflect.DeepEqual(clinic.DecodeAnswer(excerpt).Rows, want.Rows) {
				t.Errorf("%s gives %.300s and %v, not %v", sql, excerpt, err, want.Rows)
			}
		}
	}
}

func TestAnExcerptHasTheStrayGroupsOfItsWholeAnswer(t *testing.T) {
	const whole = "SELECT sex, stay > 5, COUNT(*), AVG(age) FROM visits GROUP BY 1, 2"
	data, ask := withStrayNulls(querytest.Random(1, 40)), privacy.Ask{Rho: "0.01"}
	paid := data.Plan(t, whole, ask)
	older := must(query.Prepare(must(query.Parse(whole)).Under(expr.Sampler060), onlyOf(data.Table), data.Days, ask))
	stored := querytest.Silenced(paid).Release(data.Scan(paid), clinic.SeedOf(1), nil)
	if rows := len(clinic.DecodeAnswer(stored).Rows); rows <= older.Scan.Groups() || rows >= paid.Scan.Groups() {
		t.Fatalf("some stray groups should be shown and some not, but there are %d rows", rows)
	}
	for _, sql := range []string{whole + " ORDER BY 3, 1, 2 LIMIT 8", "SELECT stay > 5, COUNT(*), AVG(age) FROM visits WHERE sex = 'F' GROUP BY 1"} {
		plan := data.Plan(t, sql, ask)
		excerpt, err := Excerpt(plan, querytest.Silenced(paid), stored)
		if want := data.Exactly(t, sql); err != nil || !findsWhole(plan, paid) || !reflect.DeepEqual(clinic.DecodeAnswer(excerpt).Rows, want.Rows) {
			t.Errorf("%s gives %.300s and %v, not %v", sql, excerpt, err, want.Rows)
		}
		if _, err := Excerpt(plan, older, older.Release(data.Scan(older), clinic.SeedOf(1), nil)); err == nil || findsWhole(plan, older) {
			t.Errorf("%s is taken from an answer of sampler 5", sql)
		}
	}
}

func TestAnAnswerThatHoldsSomethingElseGivesNoExcerpt(t *testing.T) {
	const bySex = "SELECT sex, COUNT(*) FROM visits GROUP BY sex"
	data, ask := querytest.Random(1, 40), privacy.Ask{Rho: "0.01"}
	for _, pair := range [][2]string{
		{bySex, "SELECT COUNT(*) FROM visits WHERE sex IN ('F', 'M')"},
		{bySex, "SELECT COUNT(*) FROM visits WHERE sex = 'F' AND age > 3"},
		{bySex, "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE sex = 'F'"},
		{bySex, "SELECT sex, COUNT(*) FILTER (WHERE age > 3) FROM visits GROUP BY sex"},
		{"SELECT stay, COUNT(*) FROM visits GROUP BY stay", "SELECT COUNT(*) FROM visits WHERE stay IS NULL"},
		{"SELECT age > 3, COUNT(*) FROM visits GROUP BY 1", "SELECT age > 4, COUNT(*) FROM visits GROUP BY 1"},
		{"SELECT sex, SUM(age) FROM visits GROUP BY sex", "SELECT sex, SUM(age + 1) FROM visits GROUP BY sex"},
		{"SELECT sex, 2 * COUNT(*) FROM visits GROUP BY sex", bySex},
		{"SELECT COUNT(*) FROM visits GROUP BY sex ORDER BY 1", bySex},
		{bySex + " HAVING COUNT(*) > 0", bySex},
		{bySex + " LIMIT 1", bySex},
	} {
		paid, plan := data.Plan(t, pair[0], ask), data.Plan(t, pair[1], ask)
		if _, err := Excerpt(plan, paid, paid.Release(data.Scan(paid), clinic.SeedOf(1), nil)); err == nil || findsWhole(plan, paid) {
			t.Errorf("%s is taken from %s", pair[1], pair[0])
		}
	}
	if findsWhole(data.Plan(t, bySex+" ORDER BY 2 LIMIT 1", privacy.Ask{Error: "50"}), data.Plan(t, bySex, privacy.Ask{Error: "50"})) {
		t.Error("picked rows take an answer whose intervals would be wider than their error")
	}
}

// The reference is the top rows' own plan on the very noise that the whole answer drew.
func TestTheTopRowsOfAnAnswerHaveTheIntervalsOfPickedRows(t *testing.T) {
	const whole = "SELECT age, AVG(cost), COUNT(*) FILTER (WHERE sex = 'F') FROM visits GROUP BY age"
	data := querytest.Random(1, 400)
	for _, ask := range []privacy.Ask{{Rho: "0.1"}, {Rho: "3"}, {Rho: "300"}, {Epsilon: "5"}} {
		paid, top := data.Plan(t, whole, ask), data.Plan(t, whole+" ORDER BY 3 DESC LIMIT 60", ask)
		var noisy [][]privacy.Int128
		exact, stream := data.Scan(paid), privacy.NewStream(clinic.SeedOf(1))
		for i, statistic := range selectOf(paid).result.Statistics {
			noisy = append(noisy, statistic.Exact(exact, paid.Scan.Groups()))
			paid.Noises[i].Add(noisy[i], stream)
		}
		got := clinic.DecodeAnswer(must(Excerpt(top, paid, selectOf(paid).result.FromTotals(paid.Noises, noisy, nil))))
		want := clinic.DecodeAnswer(selectOf(top).result.FromTotals(top.Noises, noisy, top.Notes))
		if !reflect.DeepEqual(got.Rows, want.Rows) {
			t.Fatalf("got %v, not %v", got.Rows, want.Rows)
		}
		var gotWidth, wantWidth float64
		for row, ends := range got.Intervals {
			mean, wanted := ends[1], want.Intervals[row][1]
			if !reflect.DeepEqual(ends[2], want.Intervals[row][2]) || !clinic.Covers(mean, *wanted[0]) || !clinic.Covers(mean, *wanted[1]) {
				t.Errorf("at %v, row %d has the mean from %v to %v, and not %v to %v", ask, row, *mean[0], *mean[1], *wanted[0], *wanted[1])
			}
			gotWidth, wantWidth = gotWidth+*mean[1]-*mean[0], wantWidth+*wanted[1]-*wanted[0]
		}
		if gotWidth > 1.02*wantWidth {
			t.Errorf("at %v the means' intervals are %v times as wide as they need be", ask, gotWidth/wantWidth)
		}
	}
}
