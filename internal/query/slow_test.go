package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
)

func TestACohortThatMakesManyRowsOfEachIsRefusedAsTooSlow(t *testing.T) {
	health := synth.WholeHealthSchema()
	for _, c := range []struct {
		numbers, selects int
		isRefused        bool
	}{{30, 1, false}, {200, 1, true}, {30, 8, true}} {
		var selects []string
		for i := range c.selects {
			selects = append(selects, fmt.Sprintf("SELECT COUNT(DISTINCT patient_id) FROM visits JOIN generate_series(1, %d) g(n) ON (age * n + age) %% 97 = %d", c.numbers, i))
		}
		_, err := Prepare(must(Parse(strings.Join(selects, " UNION ALL "))), health, threeYearsFromJanuary, privacy.Ask{Rho: "0.1"})
		refusal, _ := errors.AsType[*Error](err)
		if (err != nil) != c.isRefused || c.isRefused && refusal.Code != syntax.TooSlow {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestARepeatedDateIsPlannedAsQuicklyAsARepeatedNumber(t *testing.T) {
	planningTime := func(column, value string) (least time.Duration) {
		sql := "WITH c0 AS (SELECT " + column + " AS d FROM visits)"
		for n := range 4 {
			sql += fmt.Sprintf(", c%d AS (SELECT GREATEST(d%s) AS d FROM c%d)", n+1, strings.Repeat(", d", 13), n)
		}
		statement := must(Parse(sql + " SELECT COUNT(*) FROM c4 WHERE d > " + value))
		least = time.Hour
		for range 3 {
			start := time.Now()
			_, _ = Prepare(statement, synth.WholeHealthSchema(), threeYearsFromJanuary, privacy.Ask{Rho: "0.1"}) // it may be refused
			least = min(least, time.Since(start))
		}
		return least
	}
	if date, number := planningTime("visit_date", "'2025-06-01'"), planningTime("age", "20"); date > 20*number+2*time.Second {
		t.Errorf("the date takes %v, and the number %v", date, number)
	}
}
