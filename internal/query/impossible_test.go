package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestAQueryThatNoRowCanAddToIsRefused(t *testing.T) {
	const where, ofPatients = "COUNT(*) FROM visits WHERE ", " FROM (SELECT DISTINCT ON (patient_id, age) * FROM visits ORDER BY patient_id, age, stay) t"
	for tail, impossible := range map[string]bool{
		where + "sex = 'F' AND sex = 'M'":   true,
		where + "sex = 'female'":            true,
		where + "age BETWEEN 65 AND 18":     true,
		where + "age > 110":                 true,
		where + "age = NULL":                true,
		where + "sex NOT IN ('F', NULL)":    true,
		where + "1 = 0":                     true,
		where + "age < stay AND age > 12":   true,
		where + "age < stay AND stay < age": true,
		where + "(sex = 'F' AND age < 5 OR sex = 'M' AND stay = 1) AND (sex = 'X' OR age > 9 AND stay = 2)": true,
		where + "(sex = 'F' AND age < 5 OR sex = 'M' AND stay = 1) AND (sex = 'X' OR age > 9 AND stay = 1)": false,
		where + "age < stay AND age > 10": false,
		where + "sex IN ('F', 'female')":  false,
		where + "sex IS NULL":             false,

		"COUNT(*) FILTER (WHERE sex = 'F') FROM visits WHERE sex = 'M'":           true,
		"COUNT(CASE WHEN sex = 'F' AND sex = 'M' THEN 1 END) FROM visits":         true,
		"COUNT(*) FILTER (WHERE sex = 'F'), COUNT(*) FROM visits WHERE sex = 'M'": false,

		"COUNT(*) FILTER (WHERE sex = 'female') FROM visits":                                                                   true,
		"1.0 * COUNT(*) FILTER (WHERE sex = 'female') / COUNT(*) FROM visits":                                                  true,
		"SUM(CASE WHEN sex LIKE 'fem%' THEN 1 ELSE 0 END), COUNT(*) FROM visits":                                               true,
		"AVG((sex = 'female')::int) FROM visits":                                                                               true,
		"COUNT(*) FILTER (WHERE sex IN ('F', 'female')), COUNT(*) FROM visits":                                                 false,
		"COUNT(*) FILTER (WHERE sex = 'female'), COUNT(*)" + ofPatients:                                                        true,
		"COUNT(DISTINCT patient_id) FILTER (WHERE sex = 'female'), COUNT(*)" + ofPatients:                                      true,
		"COUNT(*) FILTER (WHERE sex <> 'female'), COUNT(*)" + ofPatients:                                                       false,
		"COUNT(*) FROM (SELECT patient_id FROM visits GROUP BY 1 HAVING BOOL_OR(sex = 'F') AND NOT BOOL_OR(sex = 'female')) t": false,

		"SUM(CASE WHEN sex = 'F' AND sex = 'M' THEN 1 ELSE 0 END) FROM visits": true,
		"SUM((age < 5)::int) FROM visits WHERE age > 65":                       true,
		"SUM((age < 5)::int) FROM visits WHERE age > 3":                        false,
		"COUNT(age), AVG(age), MEDIAN(age) FROM visits WHERE age IS NULL":      true,
		"SUM(COALESCE(age, 1)) FROM visits WHERE age IS NULL":                  false,
	} {
		_, err := Prepare(must(Parse("SELECT "+tail)), schema.Of(clinic.Visits), clinic.Days, hugeRho)
		if isImpossible(err) != impossible || err != nil && !impossible {
			t.Errorf("%s: got %v", tail, err)
		}
	}
}

func TestARefusedQueryWouldHaveCountedNothing(t *testing.T) {
	t.Parallel()
	data, refused := clinicData(2, 8), 0
	for seed := range uint64(600) {
		sql := clinic.RandomQuery(seed)
		_, err := Prepare(must(Parse(sql)), schema.Of(clinic.Visits), clinic.Days, hugeRho)
		if !isImpossible(err) {
			continue
		}
		refused++
		plan := data.plan(t, sql, hugeRho)
		refusal, _ := errors.AsType[*Error](err)
		isRefused := func(measure int) bool {
			if !strings.Contains(refusal.Message, "of this aggregate") {
				return true
			}
			p := newPlanner(must(Parse(sql)), data.Table, data.Days)
			p.plan()
			named := p.binding.aggregates[slices.IndexFunc(p.binding.aggregates, func(a aggregate) bool { return utf8.RuneCountInString(sql[:a.offset])+1 == refusal.Position })]
			if named.Kind == answer.Quantile {
				bins := plan.Scan.Measures[measure].Bins
				return bins != nil && bins.Groups > 1 // a value that is always NULL has one bin, which no answer shows
			}
			return slices.ContainsFunc(plan.result.Statistics[named.Sum].Terms, func(part answer.Term) bool { return part.Measure == measure && part.Weight != privacy.Int128{} })
		}
		for exact, i := data.scan(plan), 0; i < len(plan.Scan.Measures); i++ {
			for _, cell := range exact.Cells(i) {
				if cell.Low != 0 && isRefused(i) {
					t.Fatalf("some row adds to %s", sql)
				}
			}
		}
	}
	if refused < 10 {
		t.Errorf("only %d queries were refused", refused)
	}
}

func TestAMisspeltValueWithinAPatientIsRefusedIfItEmptiesAnAggregate(t *testing.T) {
	const (
		patients = " FROM (SELECT patient_id, BOOL_OR(sex = 'female') f, COUNT(*) FILTER (WHERE sex = 'female') n, MAX(CASE WHEN sex = 'female' THEN 1 ELSE 0 END) flag, " +
			"MIN(age) FILTER (WHERE sex = 'female') youngest, COUNT(*) total FROM visits GROUP BY patient_id) t"
		hers = " FROM visits v WHERE v.patient_id = t.patient_id AND sex = 'female')"
	)
	for tail, impossible := range map[string]bool{
		"COUNT(*) FILTER (WHERE f)" + patients:                                       true,
		"COUNT(*), AVG(f::int)" + patients:                                           true,
		"COUNT(*), SUM(flag)" + patients:                                             true,
		"AVG(LEAST(n, 5))" + patients:                                                true,
		"MEDIAN(youngest)" + patients:                                                true,
		"COUNT(DISTINCT patient_id) FILTER (WHERE f AND total > 1)" + patients:       true,
		"COUNT(*)" + patients + " WHERE f":                                           true,
		"COUNT(*)" + patients + " WHERE n >= 2 OR flag = 1 OR youngest IS NOT NULL":  true,
		"COUNT(*), COUNT(*) FILTER (WHERE EXISTS (SELECT" + hers + ") FROM visits t": true,
		"COUNT(*) FROM visits t WHERE (SELECT COUNT(*)" + hers + " > 1":              true,
		"COUNT(*), COUNT(v.patient_id) FROM visits t LEFT JOIN visits v ON v.patient_id = t.patient_id AND v.sex = 'female'": true,

		"COUNT(*) FILTER (WHERE NOT f), SUM(1 - flag), SUM(total - n)" + patients: false,
		"COUNT(*)" + patients + " WHERE f OR total > 1":                           false,
		"COUNT(*)" + patients + " WHERE n = 0 AND youngest IS NULL AND n < total": false,
		"f, COUNT(*)" + patients + " GROUP BY 1":                                  false,
		"COUNT(*) FROM visits t WHERE NOT EXISTS (SELECT" + hers:                  false,
	} {
		_, err := Prepare(must(Parse("SELECT "+tail)), schema.Of(clinic.Visits), clinic.Days, hugeRho)
		if isImpossible(err) != impossible || err != nil && (!impossible || !strings.Contains(err.Error(), `"female" is not a declared value`)) {
			t.Errorf("%s: got %v", tail, err)
		}
	}
}

func TestAStatisticOfValuesThatNoRowCanHaveIsNull(t *testing.T) {
	data := clinicData(3, 1)
	for _, tail := range []string{"FROM visits WHERE fever > 42", "FROM visits WHERE fever IS NULL", "FROM visits WHERE false"} {
		plan := data.plan(t, "SELECT AVG(fever), STDDEV(fever), MEDIAN(fever), AVG(fever * fever) "+tail+" GROUP BY age", privacy.Ask{Rho: "0.01"})
		for _, row := range clinic.DecodeAnswer(plan.Release(data.scan(plan), clinic.SeedOf(0), nil)).Rows {
			if fmt.Sprint(row) != "[<nil> <nil> <nil> <nil>]" {
				t.Fatalf("%s: got %v", tail, row)
			}
		}
	}
}
