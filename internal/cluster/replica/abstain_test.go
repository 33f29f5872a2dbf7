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

// A stayer counts the ticks in which it has kept the lead.
type stayer struct {
	abstainer
	stays *atomic.Bool
	ticks *atomic.Int64
}

func (s stayer) Stays() bool {
	s.ticks.Add(1)
	return s.stays.Load()
}

func TestAMachineThatStaysIsNotHandedToThePreferredNode(t *testing.T) {
	t.Parallel()
	var abstains, stays [4]atomic.Bool
	var ticks [4]atomic.Int64
	c := startCounters(t, replicatest.Options{
		Nodes: 3, Placement: replica.Placement{0: {1, 2, 3}},
		Configure: func(node *replicatest.Node, config *replica.Config) {
			build := config.Machine
			config.Machine = func(group replica.GroupID, store kv.Store) replica.Machine {
				return stayer{abstainer{build(group, store), &abstains[node.ID]}, &stays[node.ID], &ticks[node.ID]}
			}
		},
	})
	abstains[3].Store(true)
	stays[2].Store(true)
	const tries, enough = 4, 60 // an election may move the lead too
	for range tries {
		abstains[1].Store(true)
		c.settle(0, 2, 1, 3)
		abstains[1].Store(false)
		ticks[2].Store(0)
		replicatest.Eventually(t, "node 2 to stay or go", func() bool { return ticks[2].Load() >= enough || c.Leader(0).Leader == 1 })
		if ticks[2].Load() >= enough {
			stays[2].Store(false)
			c.settle(0, 1, 2, 3)
			return
		}
	}
	t.Error("node 2 always hands over")
}
