package query

import (
	"fmt"
	"slices"
	"testing"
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
		"GROUP BY date_trunc('week', visit_date)":                                                 {0, 7},
		"GROUP BY date_trunc('month', visit_date), sex":                                           {0, 1, 2, 6, 7, 8},
		"WHERE visit_date >= '2026-12-21' GROUP BY date_trunc('week', visit_date)":                {6},
		"WHERE visit_date BETWEEN '2026-12-20' AND '2027-01-30' GROUP BY epiweek(visit_date)":     nil,
		"WHERE visit_date >= '2027-01-01' GROUP BY to_char(visit_date, 'MM') ORDER BY 1 OFFSET 1": {0},
		"GROUP BY EXTRACT(dow FROM visit_date) IN (0, 6)":                                         nil,
		"GROUP BY date_trunc('day', visit_date)":                                                  nil,
	} {
		got := data.exactly(t, "SELECT COUNT(*) FROM visits "+tail)
		if !slices.Equal(got.Partial, want) || (got.Notes == nil) != (want == nil) {
			t.Errorf("%s: marked %v with notes %q, want %v", tail, got.Partial, got.Notes, want)
		}
	}
}
