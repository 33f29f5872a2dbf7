package node

import (
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/shipping"
)

// followingHost has replicas that know their leaders.
type followingHost struct{ hangs bool }

func (followingHost) Err() error                              { return nil }
func (h followingHost) Hangs() bool                           { return h.hangs }
func (followingHost) Leader(replica.GroupID) transport.NodeID { return 2 }
func (followingHost) Shipping() []shipping.Status             { return nil }

func TestANodeIsNotReadyWhileOneOfItsReplicasHangs(t *testing.T) {
	cluster := catalogtest.New(t, 1, 1, 1)
	n := &node{catalog: cluster.Catalog(1), transport: cluster.Transport(1)}
	for _, hangs := range []bool{false, true} {
		if _, err := n.readinessWith(followingHost{hangs}); (err != nil) != hangs || hangs && !apitypes.HasCode(err, "replicas_stopped") {
			t.Errorf("if a replica hangs (%v), readiness gives %v", hangs, err)
		}
	}
}

func (followingHost) AwaitsVault() bool { return false }
