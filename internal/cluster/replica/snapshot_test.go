package replica_test

import (
	"testing"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/replicatest"
)

func TestFollowerBehindTheTrimmedLogGetsASnapshot(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(2, 3, 3)})
	c.add(1, 1, 3, 0) // a quiet group must not hold the log back
	c.settle(0, 1, 2, 3)
	c.Kill(3)
	c.add(1, 0, 500, 100_000)
	replicatest.Eventually(t, "the log to be trimmed", func() bool {
		logFiles, err := c.Disks[1].List(logDir)
		return err == nil && len(logFiles) < 140
	})
	c.Start(3)
	c.settle(0, 1, 2, 3)
	c.Kill(3)
	c.Start(3)
	c.SetPlacement(replica.Placement{0: {3, 1, 2}, 1: {3, 1, 2}})
	c.settle(0, 3, 1, 2)
	c.settle(1, 3, 1, 2)
	c.verify(3)
}
