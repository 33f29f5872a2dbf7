package replica_test

import (
	"sync/atomic"
	"testing"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/replicatest"
	"ration/internal/kv"
)

type abstainer struct {
	replica.Machine
	abstains *atomic.Bool
}

func (a abstainer) Abstains() bool { return a.abstains.Load() }

func TestAMachineThatAbstainsIsNotLeftToLead(t *testing.T) {
	t.Parallel()
	var abstains [4]atomic.Bool
	c := startCounters(t, replicatest.Options{
		Nodes: 3, Placement: replica.Placement{0: {1, 2, 3}},
		Configure: func(node *replicatest.Node, config *replica.Config) {
			build := config.Machine
			config.Machine = func(group replica.GroupID, store kv.Store) replica.Machine {
				return abstainer{build(group, store), &abstains[node.ID]}
			}
		},
	})
	c.settle(0, 1, 2, 3)
	abstains[1].Store(true)
	abstains[2].Store(true)
	c.settle(0, 3, 1, 2)
	abstains[1].Store(false)
	c.settle(0, 1, 2, 3)
}
