package quick

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestAnswersFollowAppendsMergesAndErasures(t *testing.T) {
	c := start(t)
	c.createVisits("immediate")
	ask := func(sql string) *client.Job { return c.answer(c.Admin, client.NewID(), request(sql, "0.1")) }

	c.load(patients, patients+300, "--append")
	c.wantNear(ask(countAll), patients+300)

	// These 100 pairs came on different days, so both visits stay.
	pairs := c.lines("from,into", 0, 100, func(i int) string { return fmt.Sprintf("p%d,p%d", i, i+103) })
	c.Run("patient", "merge", "visits", "--pairs", pairs)
	c.wantNear(ask(countAll), patients+300)

	erased := c.lines("patient_id", 103, 203, func(i int) string { return fmt.Sprint("p", i) })
	c.Run("erase", "visits", "--patients", erased, "--wait")
	c.wantNear(ask(countAll), patients+300-200)
}

func TestAnswersAndSpendOutliveANodeAndThenEveryDisk(t *testing.T) {
	c := start(t)
	c.createVisits("immediate")
	c.Kill(1)
	first := c.answer(c.Admin, "first", request(countEast, "0.25"))
	c.wantNear(first, patients/3)
	c.Restart(1)
	c.AwaitHealthy()

	for id := 1; id <= 3; id++ {
		c.Kill(id)
	}
	for id := 1; id <= 3; id++ {
		must(t, os.RemoveAll(c.Node(id).Dir))
		c.Restart(id)
	}
	c.Run("restore", "--all", "--config", c.ConfigDir(2), "--yes", "--wait", clustertest.Patience.String())
	c.wantSpent("0.25")
	if retry := c.answer(c.Admin, "first", request(countEast, "0.25")); !bytes.Equal(retry.Raw, first.Raw) {
		t.Errorf("the answer was %s, and is now %s", first.Raw, retry.Raw)
	}
	second := c.answer(c.Admin, "second", request(countAll, "0.25"))
	c.wantNear(second, patients)
	c.wantAudited("visits", first, second)
}
