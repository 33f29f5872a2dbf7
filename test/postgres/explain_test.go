package postgres

import (
	"strings"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/privacy"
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

func TestASessionCanAskForTheDailyPrice(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, notices: make(chan string, 100)}
	table, quarter := synth.Schema(), visits
	table.Cap, table.Unlock, quarter.Days = privacy.Cap{Rho: privacy.One}, schema.Immediate, 91
	table.Unit.Protect, table.Unit.DaysPerYear, table.Unit.Burst, table.Unit.PatientShare = "", 100, 8, 0.5
	f.days, f.token = f.LoadVisits(table, quarter), f.addUser("ada", "analyst")
	c := f.connect(1, "SET ration.rho = 0.001; SET ration.reuse = off; SET ration.daily = on")
	const sql = "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE visit_date BETWEEN '2024-01-01' AND '2024-03-31'"
	f.expect(c, sql, "")
	f.expectSpent("0.001")
	f.expect(c, "RESET ration.daily", "")
	f.expect(c, sql, "")
	f.awaitNotice("a wide charge")
	if wide := f.spent() - privacy.One/1000; wide <= 0 || wide > privacy.One/90_000 {
		t.Errorf("the wide job took %v", wide)
	}
}
