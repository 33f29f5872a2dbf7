package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestGroupsComeFromTheSchemaAlone(t *testing.T) {
	data := clinicData(8, 0)
	for keys, want := range map[string]string{
		"sex":                  "[[M] [F] [X]]",
		"readmitted":           "[[false] [true] [<nil>]]",
		"stay > 3":             "[[false] [true]]",
		"age > 3":              "[[false] [true] [<nil>]]",
		"COALESCE(sex, '?')":   "[[?] [F] [M] [X]]",
		"NULLIF(sex, 'X')":     "[[F] [M] [<nil>]]",
		"FLOOR(cost / 20000)":  "[[0] [1] [2] [<nil>]]",
		"sex = 'F', sex = 'M'": "[[false false] [false true] [true false]]",
		"CASE WHEN stay > 3 THEN sex ELSE 'any' END":                    "[[F] [M] [X] [any]]",
		"EXTRACT(year FROM visit_date), date_part('month', visit_date)": "[[2026 12] [2027 1] [2027 2]]",
	} {
		var groups [][]any
		for _, row := range data.exactly(t, fmt.Sprintf("SELECT %s, COUNT(*) FROM visits GROUP BY %[1]s", keys)).Rows {
			groups = append(groups, row[:len(row)-1])
		}
		if got := fmt.Sprint(groups); got != want {
			t.Errorf("%s: got %s, want %s", keys, got, want)
		}
	}
}

func TestPartialPeriodsAreMarked(t *testing.T) {
	data := clinicData(8, 0) // from a Thursday to a Wednesday
	for tail, want := range map[string][]int{
		"GROUP BY date_trunc('week', visit_date)":                                             {0, 7},
		"GROUP BY date_trunc('month', visit_date), sex":                                       {0, 1, 2, 6, 7, 8},
		"WHERE visit_date >= '2026-12-21' GROUP BY date_trunc('week', visit_date)":            {6},
		"WHERE visit_date BETWEEN '2026-12-20' AND '2027-01-30' GROUP BY epiweek(visit_date)": nil,
		"WHERE visit_date >= '2027-01-01' GROUP BY to_char(visit_date, 'MM') OFFSET 1":        {0},
		"GROUP BY EXTRACT(dow FROM visit_date) IN (0, 6)":                                     nil,
		"GROUP BY date_trunc('day', visit_date)":                                              nil,

		"GROUP BY date_trunc('month', visit_date), EXTRACT(isodow FROM visit_date)":                                  {0, 1, 2, 3, 4, 5, 6, 14, 15, 16},
		"WHERE visit_date < '2027-01-02' GROUP BY date_trunc('month', visit_date), EXTRACT(dow FROM visit_date) = 5": {0, 1, 2},
		"GROUP BY to_char(visit_date, 'YYYY-MM') || sex":                                                             {0, 1, 2, 6, 7, 8},
		"WHERE visit_date >= '2027-01-31' GROUP BY to_char(visit_date, 'MM Dy')":                                     {0, 1, 2, 3},
		"WHERE visit_date >= '2027-01-01' GROUP BY EXTRACT(year FROM visit_date), to_char(visit_date, 'MM') || sex":  {3, 4, 5},
		"GROUP BY LEFT(to_char(visit_date, 'YYYY-MM-DD'), 7)":                                                        {0, 2},
		"GROUP BY date_trunc('month', visit_date), visit_date":                                                       nil,

		"GROUP BY LEFT(visit_date::text, 7)":                                          {0, 2},
		"GROUP BY LEFT(visit_date::text, 7) || sex":                                   {0, 1, 2, 6, 7, 8},
		"GROUP BY visit_date - EXTRACT(dow FROM visit_date)::int":                     {0, 7},
		"GROUP BY visit_date - EXTRACT(day FROM visit_date)::int + 1":                 {0, 2},
		"GROUP BY (visit_date - '2026-12-10') / 7":                                    nil,
		"WHERE visit_date < '2027-02-03' GROUP BY (visit_date - '2026-12-10') / 7":    {6},
		"WHERE visit_date >= '2027-01-01' GROUP BY LEFT(visit_date::text, 4)":         {0},
		"GROUP BY CASE WHEN visit_date < '2027-01-01' THEN 'before' ELSE 'after' END": nil,
		"GROUP BY visit_date::text":                                                   nil,

		"WHERE visit_date BETWEEN '2026-12-21' AND '2027-01-31' AND EXTRACT(isodow FROM visit_date) <= 5 GROUP BY date_trunc('week', visit_date)":                 nil,
		"WHERE visit_date BETWEEN '2026-12-21' AND '2027-01-28' AND EXTRACT(isodow FROM visit_date) <= 5 GROUP BY date_trunc('week', visit_date)":                 {5},
		"WHERE visit_date BETWEEN '2026-12-21' AND '2027-01-30' AND visit_date <> '2027-01-24' GROUP BY date_trunc('week', visit_date)":                           {5},
		"WHERE visit_date BETWEEN '2026-12-21' AND '2026-12-30' AND visit_date NOT BETWEEN '2026-12-24' AND '2026-12-27' GROUP BY date_trunc('week', visit_date)": {1},
		"WHERE visit_date BETWEEN '2026-12-21' AND '2026-12-25' GROUP BY date_trunc('week', visit_date)":                                                          {0},

		"WHERE visit_date BETWEEN '2026-12-21' AND '2027-01-10' AND EXTRACT(isodow FROM visit_date) <= 5 GROUP BY date_trunc('week', visit_date)":                                                                                            nil,
		"WHERE visit_date BETWEEN '2026-12-21' AND '2027-01-03' AND to_char(visit_date, 'Dy') NOT IN ('Sat', 'Sun') GROUP BY date_trunc('week', visit_date)":                                                                                 nil,
		"WHERE visit_date BETWEEN '2026-12-21' AND '2026-12-27' AND (visit_date - '2026-01-05') % 7 < 5 GROUP BY date_trunc('week', visit_date)":                                                                                             nil,
		"WHERE visit_date BETWEEN '2026-12-21' AND '2027-01-10' AND NOT (EXTRACT(isodow FROM visit_date) > 5 OR visit_date = '2027-01-01') GROUP BY date_trunc('week', visit_date)":                                                          nil,
		"WHERE visit_date BETWEEN '2026-12-21' AND '2026-12-27' AND EXTRACT(isodow FROM visit_date) < 6 OR visit_date BETWEEN '2027-01-18' AND '2027-01-24' AND EXTRACT(isodow FROM visit_date) < 6 GROUP BY date_trunc('week', visit_date)": nil,
		"WHERE visit_date BETWEEN '2026-12-21' AND '2027-01-08' AND (EXTRACT(isodow FROM visit_date) <= 5 OR readmitted) GROUP BY date_trunc('week', visit_date)":                                                                            {2},
		"WHERE visit_date BETWEEN '2026-12-22' AND '2027-01-07' AND EXTRACT(isodow FROM visit_date) <= 5 GROUP BY date_trunc('week', visit_date)":                                                                                            {0, 2},
		"WHERE visit_date IN ('2026-12-21', '2026-12-28', '2026-12-29') GROUP BY date_trunc('week', visit_date)":                                                                                                                             {1},

		"GROUP BY (visit_date - '2026-12-17') / 7":                                      nil,
		"WHERE visit_date < '2027-01-16' GROUP BY (visit_date - '2026-12-17') / 7":      {4},
		"WHERE visit_date > '2027-01-04' GROUP BY (DATE '2027-02-03' - visit_date) / 7": {4},

		"GROUP BY EXTRACT(year FROM visit_date), EXTRACT(month FROM visit_date), EXTRACT(day FROM visit_date)": nil,
		"GROUP BY FLOOR((EXTRACT(year FROM visit_date) - age) / 50)":                                           nil,
		"GROUP BY LEFT(visit_date::text, 4)::int - stay":                                                       nil,
		"GROUP BY EXTRACT(month FROM visit_date) * 10 + stay / 12":                                             {2, 3, 4, 5},
		"GROUP BY EXTRACT(year FROM visit_date), EXTRACT(doy FROM visit_date)":                                 nil,
		"GROUP BY date_trunc('week', visit_date), EXTRACT(isodow FROM visit_date)":                             nil,
		"GROUP BY date_trunc('month', visit_date), date_trunc('day', visit_date)":                              nil,

		"WHERE visit_date BETWEEN '2027-01-01' AND '2027-01-31' GROUP BY date_trunc('month', visit_date + stay)":                                   {0, 1},
		"WHERE visit_date BETWEEN '2027-01-01' AND '2027-01-31' GROUP BY date_trunc('month', visit_date - stay / 6), stay < 6":                     {0, 2},
		"WHERE visit_date < '2026-12-28' GROUP BY (visit_date - '2026-12-14') / 7":                                                                 {0},
		"GROUP BY (visit_date - '2026-12-17') / 10":                                                                                                {4},
		"GROUP BY (visit_date - '2026-12-16') / 3":                                                                                                 {0, 16},
		"WHERE visit_date BETWEEN '2027-01-01' AND '2027-01-31' GROUP BY EXTRACT(year FROM visit_date), EXTRACT(month FROM visit_date) IN (12, 1)": {0},
		"WHERE visit_date >= '2027-01-01' AND EXTRACT(month FROM visit_date) = 1 GROUP BY EXTRACT(year FROM visit_date)":                           nil,
		"WHERE EXTRACT(month FROM visit_date) = 1 GROUP BY date_trunc('week', visit_date)":                                                         {0},
		"GROUP BY visit_date - date_trunc('month', visit_date)::date":                                                                              nil,

		"WHERE visit_date BETWEEN '2027-01-01' AND '2027-01-05' GROUP BY visit_date + LEAST(stay, 2)":                          {0, 1, 5, 6},
		"WHERE visit_date BETWEEN '2027-01-04' AND '2027-01-31' GROUP BY date_trunc('week', visit_date + 7 * (stay > 5)::int)": {0, 4},
		"WHERE visit_date BETWEEN '2027-01-01' AND '2027-01-31' AND stay = 0 GROUP BY date_trunc('month', visit_date + stay)":  nil,
		"GROUP BY EXTRACT(dow FROM visit_date + LEAST(stay, 2))":                                                               nil,
		"GROUP BY CASE WHEN stay > 5 THEN visit_date ELSE DATE '2020-01-01' END":                                               nil,

		"WHERE visit_date BETWEEN '2026-12-21' AND '2027-01-31' AND CASE WHEN visit_date = '2027-01-18' THEN 'holiday' " +
			"WHEN EXTRACT(isodow FROM visit_date) > 5 THEN 'weekend' ELSE 'open' END = 'open' GROUP BY date_trunc('week', visit_date)": nil,
	} {
		got := data.exactly(t, "SELECT COUNT(*) FROM visits "+tail)
		older := must(prepareAs030(must(Parse("SELECT COUNT(*) FROM visits "+tail)), schema.Of(clinic.Visits), clinic.Days, hugeRho))
		wasRight := slices.Equal(clinic.DecodeAnswer(older.Release(data.scan(older), clinic.SeedOf(0), nil)).Partial, want)
		newer := data.plan(t, "SELECT COUNT(*) FROM visits "+tail, hugeRho)
		if reused := older.Fingerprint == newer.Fingerprint; reused != (wasRight && !hasStrays(newer)) {
			t.Errorf("%s: whether the answer of sampler 2 is reused is %v", tail, reused)
		}
		if !slices.Equal(got.Partial, want) || (got.Notes == nil) != (want == nil) {
			t.Errorf("%s: marked %v with notes %q, want %v", tail, got.Partial, got.Notes, want)
		}
	}
}

func TestKeysWithTooManyCasesMayBePartial(t *testing.T) {
	plan := must(prepare("SELECT COUNT(*) FROM visits GROUP BY EXTRACT(month FROM visit_date), visit_date - stay > '2027-01-01' AND cost > age", clinic.Visits, clinic.Days, hugeRho))
	if !slices.Contains(plan.Notes, mayBePartialNote) {
		t.Errorf("the notes are %q", plan.Notes)
	}
}

func TestKeysThatANumberCannotHoldAreRefused(t *testing.T) {
	for _, sql := range []string{
		"SELECT 9999999990000000 + age % 2, COUNT(*) FROM visits GROUP BY 1",
		"SELECT 9999999990000000 + stay, COUNT(*) FROM visits GROUP BY stay",
		"SELECT 9999999990000000 + stay % 2, COUNT(*) FROM visits GROUP BY stay, age",
		"SELECT 999999999999 + stay * 0.000001, COUNT(*) FROM visits GROUP BY stay, age",
		"SELECT 999999999999 + stay * 0.000001, COUNT(*) FROM visits GROUP BY 1",
	} {
		_, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho)
		if refusal, ok := errors.AsType[*Error](err); !ok || !strings.Contains(refusal.Message, "cast it to text") {
			t.Errorf("%s: got %v", sql, err)
		}
	}
	rows := clinicData(8, 0).exactly(t, "SELECT (9999999990000000 + stay / 12)::text, COUNT(*) FROM visits GROUP BY 1").Rows
	if got := fmt.Sprint(rows); got != "[[9999999990000000 0] [9999999990000001 0]]" {
		t.Errorf("as text, got %s", got)
	}
}
