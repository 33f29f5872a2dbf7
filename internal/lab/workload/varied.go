package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// variedWidths weigh the standard widths so that a job has 70 days on average.
var variedWidths = newLottery(52, 29, 11, 5, 3)

// mostVariedGroups keeps a result to thousands of cells. A median's histogram counts as medianCells.
const mostVariedGroups, medianCells = 6000, 20

// variedQuery has one to five conditions on any columns, up to three keys, and one or two of any aggregate.
func variedQuery(random *rand.Rand) string {
	groups, selected := 1, make([]string, 1+random.IntN(2))
	for i := range selected {
		selected[i] = "COUNT(*)"
		function := pick(random, []string{"", "", "SUM", "AVG", "VARIANCE", "STDDEV", "MEDIAN"})
		if function != "" {
			selected[i] = function + "(" + pick(random, []string{"age", "length_of_stay", "wait_minutes", "cost"}) + ")"
		}
		if function == "MEDIAN" {
			groups = medianCells
		}
	}
	return variedAround(random, selected, groups)
}

// variedAround adds conditions and keys to some aggregates, which need so many groups by themselves.
func variedAround(random *rand.Rand, selected []string, groups int) string {
	where := variedWhere(random)

	type key struct {
		text   string
		groups int
	}
	period := pick(random, []key{{"day", 1095}, {"week", 158}, {"month", 37}, {"year", 4}})
	all := []key{
		{"sex", 3}, {"region", 12}, {"facility", 200}, {"visit_type", 6}, {"diagnosis", 520}, {"payer", 6}, {"readmitted", 2}, {"age", 111},
		{"date_trunc('" + period.text + "', visit_date)", period.groups},
	}
	var keys []string
	for _, i := range random.Perm(len(all))[:random.IntN(4)] {
		if groups*all[i].groups <= mostVariedGroups {
			keys, groups = append(keys, all[i].text), groups*all[i].groups
		}
	}
	sql := fmt.Sprintf("SELECT %s FROM visits WHERE %s", strings.Join(append(keys, selected...), ", "), where)
	if keys != nil {
		sql += " GROUP BY " + strings.Join(keys, ", ")
	}
	return sql
}

var visits = sync.OnceValue(synth.Schema)

// variedWhere draws again if the conditions contradict each other, since such a query is refused.
func variedWhere(random *rand.Rand) string {
	where := variedCondition(random)
	for range random.IntN(5) {
		where = fmt.Sprintf(pick(random, []string{"%s AND %s", "%s AND %s", "(%s OR %s)", "%s AND NOT (%s)"}), where, variedCondition(random))
	}
	statement, err := query.Parse("SELECT COUNT(*) FROM visits WHERE " + where)
	if err == nil {
		_, err = query.Prepare(statement, schema.Of(visits()), day.Range{}, privacy.Ask{Rho: "0.01"})
	}
	if refusal, refused := errors.AsType[*query.Error](err); refused && refusal.Code == syntax.NoRows {
		return variedWhere(random)
	}
	return where
}

func variedCondition(random *rand.Rand) string {
	among := func(column string, values []string, most int) string {
		return column + " IN " + list(random, values, 1+random.IntN(most))
	}
	compared := func(column string, most int) string {
		return fmt.Sprintf("%s %s %d", column, pick(random, []string{"<", "<=", ">", ">="}), 1+random.IntN(most))
	}
	switch random.IntN(12) {
	case 0:
		return ageBand(random)
	case 1:
		return compared("age", 90)
	case 2:
		return compared("length_of_stay", 20)
	case 3:
		return compared("wait_minutes", 300)
	case 4:
		return compared("cost", 10_000)
	case 5:
		return fmt.Sprintf("sex = '%s'", pick(random, sexes))
	case 6:
		return among("region", regions, 5)
	case 7:
		return among("facility", facilities, 30)
	case 8:
		return among("visit_type", visitTypes, 3)
	case 9:
		return among("payer", payers, 3)
	case 10:
		return "readmitted = " + pick(random, []string{"true", "false"})
	}
	return pick(random, []string{among("diagnosis", diagnoses, 30), fmt.Sprintf("diagnosis LIKE '%s%%'", pick(random, diagnoses)[:2])})
}
