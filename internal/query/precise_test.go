package query

import (
	"reflect"
	"strings"
	"testing"
)

const (
	longThird = "0.33333333333333333333"
	longPi    = "3.14159265358979323846"
	countIf   = "SELECT COUNT(*) FROM visits WHERE "
)

// In floats, each of these treats some declared value otherwise than PostgreSQL does.
var misroundedQueries = []string{
	countIf + "age * " + longThird + " < 1",
	countIf + "FLOOR(age * " + longThird + ") = 0",
	countIf + "age > 3 - 1e-20",
	countIf + "age >= 3.00000000000000000001",
	countIf + "age = 3.00000000000000000001",
	countIf + "age IN (1, 3 + 1e-20)",
	countIf + "cost = 0.10000000000000000000 + 0.2",
	countIf + "cost * 0.333333333333333333 < 1000",
	countIf + "age * '" + longThird + "'::numeric < 1",
	countIf + "age * " + longThird + " < stay",
	countIf + "stay * " + longThird + " < age",
	countIf + "3 + stay * 1e-20 > age",
	countIf + "age + stay > 3 - 1e-20",
	countIf + "age > 5 AND 3 + 1e-20 > 3",
	countIf + "ROUND(age * 0.16666666666666666666) = 0",
	countIf + "age % " + longThird + " = 0",
	countIf + "EXTRACT(doy FROM visit_date) < 30 + 1e-20",
	countIf + "age > 3 - 1e-900",
	"SELECT COUNT(*) FROM visits GROUP BY FLOOR(age * " + longThird + ")",
	"SELECT COUNT(*) FROM visits GROUP BY 3 + age * 1e-20",
	"SELECT FLOOR(age * " + longThird + "), COUNT(*) FROM visits GROUP BY age",
	"SELECT COUNT(*) FROM visits GROUP BY age HAVING age > 3 - 1e-20",
	"SELECT COUNT(*) FROM visits GROUP BY age, stay HAVING age * " + longThird + " < stay",
	"SELECT SUM(TRUNC(age * " + longThird + ")) FROM visits",
	"SELECT COUNT(*) FILTER (WHERE age > 3 + 1e-20), COUNT(*) FILTER (WHERE age > 3 - 1e-20) FROM visits",
}

func TestAQueryThatRoundingWouldChangeIsRefused(t *testing.T) {
	for _, sql := range misroundedQueries {
		if _, err := prepare(sql, clinic, clinicDays, hugeRho); err == nil || !strings.Contains(err.Error(), "more than 18 digits") {
			t.Errorf("%s: got %v", sql, err)
		}
	}
}

func TestTheWorkOfADeepConstantDoesNotOverflow(t *testing.T) {
	for depth := 50; depth <= 64; depth++ {
		sql := countIf + "age > " + strings.Repeat("ABS(", depth) + "1e-20" + strings.Repeat(")", depth)
		if _, err := prepare(sql, clinic, clinicDays, hugeRho); err == nil {
			t.Errorf("a depth of %d is within the allowance", depth)
		}
	}
}

func TestAChargedJobIsNotRefusedForRounding(t *testing.T) {
	like := must(prepare(countIf+"age >= 4", clinic, clinicDays, hugeRho))
	for sampler := uint32(1); sampler <= Sampler; sampler++ {
		plan, err := PrepareCharged(must(Parse(countIf+"age > 3 - 1e-20")), clinic, Charge{Sampler: sampler, Days: clinicDays, Noises: like.Noises})
		if err != nil || !reflect.DeepEqual(plan.Scan.Where, like.Scan.Where) {
			t.Errorf("sampler %d lost its rows: %v", sampler, err)
		}
	}
}

func TestLongNumbersRunWhereRoundingChangesNothing(t *testing.T) {
	for _, sql := range []string{
		countIf + "cost > 123.45600000000002",
		countIf + "cost > 123.456000000000017053025658",
		countIf + "cost < 1e300 AND cost > 1e-300",
		countIf + "cost = 0.10000000000000000000",
		countIf + "age + stay > 3.00000000000000000000",
		countIf + "age * " + longThird + " < 1.5",
		countIf + "age / 3.0 < 1",
		countIf + "cost * " + longPi + " > 1000",
		countIf + "cost / NULLIF(stay, 0) > 123.45600000000002",
		countIf + "1.0 * age / NULLIF(stay, 0) > 0.3333333333333333",
		countIf + "age * " + longPi + " > stay",
		countIf + "POWER(1.035, age) > 2",
		countIf + "SQRT(age * 1.0) * " + longPi + " > 7",
		"SELECT AVG(age) * " + longPi + ", ROUND(SUM(cost) / COUNT(*) * " + longPi + ", 2) FROM visits",
		"SELECT COUNT(*) FROM visits GROUP BY FLOOR(cost * " + longPi + " / 100)",
		"SELECT ROUND(fever * " + longPi + ", 2), COUNT(*) FROM visits GROUP BY fever",
		"SELECT COUNT(*) FROM visits GROUP BY LEAST(age * " + longPi + ", 10 * " + longPi + ")",
		"SELECT AVG(age * " + longPi + ") FROM visits",
		"SELECT AVG(1.0 * age / NULLIF(stay, 0)) FROM visits",
	} {
		if _, err := prepare(sql, clinic, clinicDays, hugeRho); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
	}
}
