package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ration/internal/query/syntax"
)

func TestACohortUnderAnOuterQueryHasNoColumnOfOneValue(t *testing.T) {
	t.Parallel()
	const sql = "SELECT urgent, 100.0 * COUNT(*) / SUM(COUNT(*)) OVER () FROM visits v JOIN labs USING (patient_id, day) WHERE v.code = 'a' GROUP BY urgent"
	if column := must(Prepare(must(Parse(sql)), ward, wardDays, hugeRho)).ColumnOfOneValue(); column != nil {
		t.Errorf("got %s", column.Name)
	}
}

func TestAWindowThatCountsDistinctValuesIsRefused(t *testing.T) {
	t.Parallel()
	const sql = "SELECT COUNT(*) FROM (SELECT COUNT(DISTINCT code) OVER (PARTITION BY patient_id) AS codes FROM visits) t WHERE codes > 1"
	_, err := Prepare(must(Parse(sql)), ward, wardDays, hugeRho)
	if fault, refused := errors.AsType[*Error](err); !refused || fault.Code != syntax.Unsupported || fault.Position == 0 {
		t.Errorf("got %v", err)
	}
}

func TestNestedCoalescesOfThePatientAreNotMultipliedOut(t *testing.T) {
	sql := "WITH t0 AS (SELECT patient_id AS p, amount FROM visits)"
	for level := range 7 {
		sql += fmt.Sprintf(", t%d AS (SELECT COALESCE(p%s) AS p, MAX(amount) AS amount FROM t%d GROUP BY 1)", level+1, strings.Repeat(", p", 7), level)
	}
	statement := must(Parse(sql + " SELECT SUM(amount) FROM t7"))
	result := testing.Benchmark(func(b *testing.B) {
		for b.Loop() {
			must(Prepare(statement, ward, wardDays, hugeRho))
		}
	})
	if result.AllocedBytesPerOp() > 16<<20 {
		t.Errorf("planning takes %d bytes", result.AllocedBytesPerOp())
	}
}
