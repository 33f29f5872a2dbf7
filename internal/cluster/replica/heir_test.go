package replica_test

import (
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/replicatest"
	"ration/internal/kv"
)

// heirs is what the machines of a group were told.
type heirs struct {
	unrivalledIn, regrouped, turns atomic.Uint64
}

type heir struct {
	replica.Machine
	*heirs
	term uint64
}

func (h *heir) Lead(term uint64)     { h.term = term; h.Machine.Lead(term) }
func (h *heir) Unrivalled()          { h.unrivalledIn.Store(h.term) }
func (h *heir) Regroup(index uint64) { h.regrouped.Store(index) }

func (h *heir) Turn(now time.Time) []byte {
	h.turns.Add(1)
	return h.Machine.Turn(now)
}

func TestAMachineLearnsWhenEveryVoterFollowsIt(t *testing.T) {
	t.Parallel()
	var told heirs
	c := startCounters(t, replicatest.Options{
		Nodes: 4, Placement: replica.Placement{0: {1, 2, 3}},
		Configure: func(_ *replicatest.Node, config *replica.Config) {
			build := config.Machine
			config.Machine = func(group replica.GroupID, store kv.Store) replica.Machine {
				return &heir{Machine: build(group, store), heirs: &told}
			}
		},
	})
	c.settle(0, 1, 2, 3)
	first := c.Leader(0).Term
	c.Kill(1)
	c.add(2, 0, 1, 0)
	turns := told.turns.Load()
	replicatest.Eventually(t, "the next leader to have some turns", func() bool { return told.turns.Load() > turns+20 })
	if term := told.unrivalledIn.Load(); term > first {
		t.Errorf("the leader of term %d was unrivalled, though that of term %d is silent", term, first)
	}
	c.Start(1)
	replicatest.Eventually(t, "a leader to be unrivalled", func() bool { return told.unrivalledIn.Load() > first })

	before := c.Leader(0).Applied
	c.reinstall(3)
	if told.regrouped.Load() > before {
		t.Error("a node that came back with an empty disk counts as having lost its vote")
	}
	c.SetPlacement(replica.Placement{0: {1, 2, 4}})
	replicatest.Eventually(t, "a node to lose its vote", func() bool { return told.regrouped.Load() > before })
}
