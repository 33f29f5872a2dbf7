package query

import (
	"testing"

	"ration/internal/lab/synth"
)

func TestAProductOfColumnsTakesOnePass(t *testing.T) {
	const sql = `SELECT SUM(cost*age), SUM(wait_minutes*age), SUM(cost*length_of_stay), SUM(wait_minutes*length_of_stay)
		FROM visits GROUP BY wait_minutes % 2, (200 - age) % 3`
	plan := must(prepare(sql, synth.Schema(), threeYears, hugeRho))
	if passes, bytes := len(plan.Scan.Measures), plan.Work.Scan.WorkerBytes; passes != 4 || bytes > 16<<20 {
		t.Errorf("%d passes, in %d bytes", passes, bytes)
	}
}
