package node

import (
	"context"
	"os"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// A node that leaves a hidden folder has no vote until its groups have taken it in again. If they lose
// another disk meanwhile, as when the mounted one exposes a rollback, only that folder can end the wait.

// retreatAfter is how long the node stays all the same. An exposed node confesses only once, and the replicas here must have saved that.
const retreatAfter = 3 * time.Second

// A leftFolder is the hidden folder that the node has last left. It outlasts a run, since no path leads there.
type leftFolder struct {
	root     *os.Root // nil if there is none
	replicas []replica.Status
	inUse    bool // the node has gone back to it
}

// noteLeft takes the working directory. If that cannot be opened, there is no way back.
func (f *leftFolder) noteLeft(replicas []replica.Status) {
	f.forget()
	f.root, _ = os.OpenRoot(".")
	f.replicas = replicas
}

func (f *leftFolder) forget() {
	if f.root != nil {
		_ = f.root.Close() // nothing was written
	}
	*f = leftFolder{}
}

// enter makes the folder the working directory, unless it has lost its owner's name.
func (f *leftFolder) enter(ownerFile string) bool {
	if _, err := f.root.Stat(ownerFile); err != nil {
		return false
	}
	dir, err := f.root.Open(".")
	if err != nil {
		return false
	}
	defer dir.Close()
	return dir.Chdir() == nil
}

// needsLeftFolder asks the other nodes only while one of that folder's groups has no leader.
func (n *node) needsLeftFolder(ctx context.Context) bool {
	leaderless := func(r replica.Status) bool { return n.host.Leader(r.Group) == 0 }
	if n.left.root == nil || n.left.inUse || !slices.ContainsFunc(n.left.replicas, leaderless) {
		return false
	}
	needed := func() bool {
		view := n.catalog.View()
		return wouldThaw(view, n.transport.Self(), n.gather(ctx, view), n.left.replicas)
	}
	if !needed() {
		return false
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(retreatAfter):
		return needed()
	}
}

// wouldThaw reports whether other replicas on a node would give a majority to a group that has none without them, and take none away.
func wouldThaw(view *catalog.View, self transport.NodeID, reports []report, others []replica.Status) (thaws bool) {
	if view.Node(self) == nil {
		return false
	}
	with := func(replicas []replica.Status) []report {
		altered := slices.Clone(reports)
		altered[self-1] = report{Node: apitypes.NodeStatus{Up: true}, Replicas: replicas}
		return altered
	}
	for group := range view.Placement {
		if !frozen(view, group, with(others)) {
			thaws = thaws || frozen(view, group, with(nil))
		} else if !frozen(view, group, reports) {
			return false
		}
	}
	return thaws
}
