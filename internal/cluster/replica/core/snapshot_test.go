package core

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

type (
	idleRunner struct{ Runner }
	someStore  struct{ Store }
)

func (idleRunner) Wake(GroupID) {}

func TestAReplicaThatHasYetToApplyItsLogIsAskedAgain(t *testing.T) {
	n := &Node{Config: Config{Runner: idleRunner{}}}
	g := &group{node: n, replica: &replica{commit: 20, application: application{store: someStore{}, applied: 5}}}
	n.groups = map[GroupID]*group{0: g}
	for index, want := range map[uint64]bool{20: true, 21: false} {
		var answered bool
		n.Export(0, index, func(_ *pb.SnapshotMetadata, contents Export, later bool) { answered = contents == nil && later == want })
		g.events[len(g.events)-1].action()
		if !answered {
			t.Errorf("asked for entry %d, it should give nothing, and later should be %v", index, want)
		}
	}
}
