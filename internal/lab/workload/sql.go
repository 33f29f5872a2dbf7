package workload

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// The declared values of the synthetic visits table.
var (
	sexes      = []string{"F", "M", "X"}
	visitTypes = []string{"emergency", "inpatient", "outpatient", "urgent_care", "telehealth", "wellness"}
	payers     = []string{"medicare", "medicaid", "commercial", "self_pay", "military", "other"}
	regions    = codes(12, func(i int) string { return fmt.Sprintf("R%02d", i+1) })
	facilities = codes(200, func(i int) string { return fmt.Sprintf("F%03d", i+1) })
	diagnoses  = codes(520, func(i int) string { return fmt.Sprintf("%c%02d", 'A'+i/20, i%20) })
)

func codes(n int, name func(int) string) []string {
	values := make([]string, n)
	for i := range values {
		values[i] = name(i)
	}
	return values
}

func pick[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// list returns n different values, quoted for IN.
func list(random *rand.Rand, values []string, n int) string {
	chosen := make([]string, n)
	for i, index := range random.Perm(len(values))[:n] {
		chosen[i] = values[index]
	}
	return "('" + strings.Join(chosen, "', '") + "')"
}

func ageBand(random *rand.Rand) string {
	low := random.IntN(70)
	return fmt.Sprintf("age BETWEEN %d AND %d", low, low+10+random.IntN(30))
}

func filteredCount(random *rand.Rand) string {
	return fmt.Sprintf("SELECT COUNT(*) FROM visits WHERE age >= %d AND visit_type = '%s'", 1+random.IntN(85), pick(random, visitTypes))
}

func countByRegion(random *rand.Rand) string {
	return fmt.Sprintf("SELECT region, COUNT(*) FROM visits WHERE %s GROUP BY region", ageBand(random))
}

// standardQuery returns one of the standard mix's four shapes.
func standardQuery(random *rand.Rand) string {
	switch random.IntN(4) {
	case 0:
		return filteredCount(random)
	case 1:
		return countByRegion(random)
	case 2:
		return fmt.Sprintf("SELECT visit_type, payer, AVG(cost) FROM visits WHERE age >= %d AND wait_minutes < %d GROUP BY visit_type, payer",
			1+random.IntN(70), 20+random.IntN(300))
	}
	return "SELECT diagnosis, COUNT(*) FROM visits GROUP BY diagnosis"
}

func ledgerQuery(*rand.Rand) string { return "SELECT region, COUNT(*) FROM visits GROUP BY region" }

func filterQuery(random *rand.Rand) string {
	where := fmt.Sprintf("diagnosis IN %s AND facility IN %s AND %s AND (payer = '%s' OR NOT wait_minutes > %d)",
		list(random, diagnoses, 20+random.IntN(180)), list(random, facilities, 10+random.IntN(90)),
		ageBand(random), pick(random, payers), 10+random.IntN(120))
	return fmt.Sprintf(pick(random, []string{
		"SELECT COUNT(*) FROM visits WHERE %s",
		"SELECT region, COUNT(*) FROM visits WHERE %s GROUP BY region",
		"SELECT sex, SUM(length_of_stay) FROM visits WHERE %s GROUP BY sex",
	}), where)
}

func cellsQuery(random *rand.Rand) string {
	keys := pick(random, []string{"diagnosis, region", "facility, visit_type, sex", "age, region, sex", "diagnosis, payer", "facility, region"})
	aggregate := pick(random, []string{"COUNT(*)", "COUNT(*)", "SUM(length_of_stay)", "AVG(wait_minutes)"})
	return fmt.Sprintf("SELECT %s, %s FROM visits WHERE wait_minutes < %d GROUP BY %[1]s", keys, aggregate, 30+random.IntN(400))
}

func shapeQuery(random *rand.Rand) string {
	aggregates := make([]string, 1+random.IntN(2))
	for i := range aggregates {
		aggregates[i] = "COUNT(*)"
		if function := pick(random, []string{"", "SUM", "AVG", "VARIANCE", "STDDEV", "MEDIAN"}); function != "" {
			aggregates[i] = function + "(" + pick(random, []string{"age", "length_of_stay", "wait_minutes", "cost"}) + ")"
		}
	}
	where := pick(random, []string{
		ageBand(random),
		fmt.Sprintf("diagnosis LIKE '%s%%'", pick(random, diagnoses)[:2]),
		fmt.Sprintf("sex = '%s' AND cost > %d", pick(random, sexes), random.IntN(3000)),
		fmt.Sprintf("readmitted = true OR region IN %s", list(random, regions, 3)),
	})
	keys := pick(random, []string{"", "sex", "payer", "region, sex", "date_trunc('month', visit_date)", "date_trunc('year', visit_date), visit_type"})
	if keys == "" {
		return fmt.Sprintf("SELECT %s FROM visits WHERE %s", strings.Join(aggregates, ", "), where)
	}
	return fmt.Sprintf("SELECT %s, %s FROM visits WHERE %s GROUP BY %[1]s", keys, strings.Join(aggregates, ", "), where)
}
