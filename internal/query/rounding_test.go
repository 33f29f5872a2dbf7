package query

import (
	"reflect"
	"strings"
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clinic"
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

	countIf + "POWER(age * " + longThird + ", 2) < 100",
	countIf + "POWER(2.0, age) % 100 = 24",
	countIf + "SQRT(age * " + longThird + ") < 1",
	countIf + "SQRT(age + 0.00000000000001) > 2",
	countIf + "SQRT(age * 1.0) * SQRT(age * 1.0) >= age",
	countIf + "LN(1 + age * 1e-20) > 0",
	countIf + "EXP(-age * 10.0) > 0",
	countIf + "GREATEST(1 + 1e-20 * (1 - ABS(age - 3)), 1) > 1",
	countIf + "age / (-9223372036854775808) = 0",
	countIf + "age / 5000000000000000000 = 0",
	countIf + "CASE WHEN sex = 'M' THEN visit_date - '2026-12-31' ELSE visit_date - '2026-12-30' END * " + longThird + " < 1",
	countIf + "visit_date - '2026-12-13' > 3 + 1e-20 - 2e-20",
	"SELECT COUNT(*) FROM visits GROUP BY FLOOR(LN(cost) / LN(10.0))",
	"SELECT COUNT(*) FROM visits GROUP BY LEAST(age * " + longThird + ", 1)",
	"SELECT COUNT(*) FROM visits GROUP BY ABS(age - 5) + 1 + age * 1e-20",
	"SELECT COUNT(*) FROM visits GROUP BY SQRT(2 + age * 1e-20)",
	"SELECT COUNT(*) FROM visits GROUP BY POWER(2.5, 0.5 + age * 1e-20)",
	"SELECT COUNT(*) FROM visits GROUP BY ROUND(POWER(2.0, age))::text",
	"SELECT COUNT(*) FROM visits GROUP BY age > 3 + 1e-20, age > 3 - 1e-20",
	"SELECT COUNT(*) FROM visits GROUP BY age * " + longThird + " HAVING age * " + longThird + " < 1",
	"SELECT COUNT(*) FROM visits GROUP BY age, fever, stay HAVING age * fever * stay * " + longThird + " >= 18480",
	"SELECT COUNT(*) FROM visits GROUP BY age ORDER BY 3 + age * 1e-20 DESC",
	"SELECT COUNT(*) FROM visits HAVING COUNT(*) * " + longThird + " < 1",
	"SELECT COUNT(*) + 1e20 - 1e20 FROM visits",
	"SELECT SUM(SIGN(GREATEST(1 + 1e-20 * (1 - ABS(age - 3)), 1) - 1)) FROM visits",
	"SELECT SUM((age * 0.50000000000000000001 - age * 0.5) * 1e10 * 1e10) FROM visits",
	"SELECT SUM(age * (1 + 1e-20 - 1) * 1e10 * 1e10) FROM visits",
	"SELECT COUNT(age / (1 + 1e-10 * 1e-10 - 1)) FROM visits",

	// 10 ^ 11.97 is 933254300796.991, which is within a float's error of a whole number.
	countIf + "POWER(10.0, stay + 0.97) >= 933254300797",
	countIf + "POWER(10.0, 11.97) = 933254300797",
	countIf + "SQRT(stay + 250000000000.0) = 500000.000001",
	"SELECT COUNT(*) FROM visits GROUP BY FLOOR(POWER(10.0, LEAST(stay, 11) + 0.97))",
	"SELECT COUNT(*) FROM visits GROUP BY LEAST(TRUNC(POWER(10.0, stay + 0.97), 1), 1e12)",
	"SELECT FLOOR(POWER(10.0, LEAST(stay, 11) + 0.97)), COUNT(*) FROM visits GROUP BY POWER(10.0, LEAST(stay, 11) + 0.97)",
	"SELECT FLOOR(POWER(10.0, 11.97)), COUNT(*) FROM visits",
}

func TestAQueryThatRoundingWouldChangeIsRefused(t *testing.T) {
	for _, sql := range misroundedQueries {
		if _, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho); err == nil || !strings.Contains(err.Error(), "more than 18 digits") {
			t.Errorf("%s: got %v", sql, err)
		}
	}
}

func TestTheWorkOfADeepConstantDoesNotOverflow(t *testing.T) {
	for depth := 50; depth <= 64; depth++ {
		sql := countIf + "age > " + strings.Repeat("ABS(", depth) + "1e-20" + strings.Repeat(")", depth)
		if _, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho); err == nil {
			t.Errorf("a depth of %d is within the allowance", depth)
		}
	}
}

func TestAChargedJobIsNotRefusedForRounding(t *testing.T) {
	like := must(prepare(countIf+"age >= 4", clinic.Visits, clinic.Days, hugeRho))
	for sampler := uint32(1); sampler <= Sampler; sampler++ {
		plan, err := PrepareCharged(must(Parse(countIf+"age > 3 - 1e-20")), schema.Of(clinic.Visits), Charge{Sampler: sampler, Days: clinic.Days, Noises: like.Noises, Slice: like.Slice})
		if err != nil || !reflect.DeepEqual(plan.Scan.Where, like.Scan.Where) {
			t.Errorf("sampler %d lost its rows: %v", sampler, err)
		}
	}
}

func TestAJobThatWaitedThroughAnUpgradeIsToldOfRounding(t *testing.T) {
	like := planOfSampler(1, countIf+"age > 3")
	for condition, rounded := range map[string]bool{"age > 3 - 1e-20": true, "age > 3 + 1e-20": false} {
		plan := must(PrepareCharged(must(Parse(countIf+condition)), schema.Of(clinic.Visits), Charge{1, like.Days, like.Noises, true, 0, "", Terms{}}))
		if strings.Contains(strings.Join(plan.Notes, ""), "more than 18 digits") != rounded {
			t.Errorf("%s has the notes %q", condition, plan.Notes)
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
		countIf + "cost < 9223372036854775807",
		countIf + "age / POWER(fever / 20, 2) > 25",
		"SELECT COUNT(*) FROM visits GROUP BY FLOOR(LOG(cost))",
		"SELECT COUNT(*) FROM visits GROUP BY FLOOR(SQRT(cost))",
		"SELECT COUNT(*) FROM visits GROUP BY EXP(FLOOR(LN(cost)))",
		"SELECT COUNT(*) FROM visits GROUP BY FLOOR(LN(cost::float) / LN(2))",
		"SELECT COUNT(*) FROM visits GROUP BY WIDTH_BUCKET(fever::float, 35, 42, 70)",
		"SELECT COUNT(*) FROM visits GROUP BY age, fever, stay HAVING ROUND(age * fever * stay / 7, 2) > 100",
		"SELECT AVG(ABS(LN(fever) - LN(37.0))), AVG(POWER(LN(fever) - LN(37.0), 2)) FROM visits",
		"SELECT AVG(1 / (1 + EXP(-(age - 50) * 1.0))), AVG(1 - POWER(0.5, age)) FROM visits",
		"SELECT AVG(141 * POWER(LEAST(fever / 40, 1), -0.329) * POWER(GREATEST(fever / 40, 1), -1.209) * POWER(0.993, age)) FROM visits",
		countIf + "POWER(age * 1.0, 1.5) >= 125 AND POWER(age * 0.01, -0.5) < 2 AND SQRT(age * 0.01) <> 0.7",
		countIf + "POWER(1.0, fever) = 1 AND POWER(0.0, fever) = 0 AND POWER(-1.0, 1000 + stay) = 1 AND POWER(1024.0, stay * 0.1) > 8",
		countIf + "EXP(age * 0.1) > 1 AND LN(age * 0.1) >= 0 AND LOG(age * 0.001) >= -2",
		"SELECT COUNT(*) FROM visits GROUP BY FLOOR(POWER(10.0, stay * 0.5)), ROUND(LN(fever), 6)",
		"SELECT COUNT(*) FROM visits GROUP BY LN(LEAST(FLOOR(cost * " + longPi + "), 9) + 2)",
		"SELECT SUM(cost) * POWER(1.035, 20) - SUM(age), COUNT(*) * 1e-40 FROM visits",
	} {
		if _, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
	}
}
