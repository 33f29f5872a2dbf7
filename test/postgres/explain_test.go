package postgres

import (
	"strings"
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestExplainSaysThatARepeatIsFreeWithReuseOff(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	c, sql := f.connect(1, "SET ration.rho = 1"), "SELECT COUNT(*) "+week
	for _, isFree := range []bool{false, true} {
		cost, err := insist(func() (cost string, err error) {
			err = c.QueryRow(t.Context(), "EXPLAIN "+sql).Scan(nil, &cost)
			return cost, err
		})
		if err != nil || strings.HasPrefix(cost, "free") != isFree {
			t.Errorf("the cost is %q, with %v; want free: %v", cost, err, isFree)
		}
		f.expect(c, sql, "")
		f.expectSpent("1")
	}
}
