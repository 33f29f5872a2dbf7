package query

import (
	"testing"

	"ration/internal/schema"
)

func TestAQueryThatNoRowCanAddToIsRefused(t *testing.T) {
	const where = "COUNT(*) FROM visits WHERE "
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

		"SUM(CASE WHEN sex = 'F' AND sex = 'M' THEN 1 ELSE 0 END) FROM visits": true,
		"SUM((age < 5)::int) FROM visits WHERE age > 65":                       true,
		"SUM((age < 5)::int) FROM visits WHERE age > 3":                        false,
		"COUNT(age), AVG(age), MEDIAN(age) FROM visits WHERE age IS NULL":      true,
		"SUM(COALESCE(age, 1)) FROM visits WHERE age IS NULL":                  false,
	} {
		_, err := Prepare(must(Parse("SELECT "+tail)), schema.Of(clinic), clinicDays, hugeRho)
		if isImpossible(err) != impossible || err != nil && !impossible {
			t.Errorf("%s: got %v", tail, err)
		}
	}
}

func TestARefusedQueryWouldHaveCountedNothing(t *testing.T) {
	t.Parallel()
	data, refused := clinicData(2, 8), 0
	for seed := range uint64(600) {
		sql := randomQuery(seed)
		if _, err := Prepare(must(Parse(sql)), schema.Of(clinic), clinicDays, hugeRho); !isImpossible(err) {
			continue
		}
		refused++
		plan := data.plan(t, sql, hugeRho)
		for exact, i := data.scan(plan), 0; i < len(plan.Scan.Measures); i++ {
			for _, cell := range exact.Cells(i) {
				if cell.Low != 0 {
					t.Fatalf("some row adds to %s", sql)
				}
			}
		}
	}
	if refused < 10 {
		t.Errorf("only %d queries were refused", refused)
	}
}
