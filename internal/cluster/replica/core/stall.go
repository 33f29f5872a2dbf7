package core

// A group's goroutine reads its state from the disk, and so can hang. The other members then elect a
// leader, but this replica never steps down, and its node still answers pings. So the ticks watch it.
const (
	// After stalledTicks the router stops taking the group's messages, and sends its clients to look for a leader.
	stalledTicks = 60
	// After hungTicks the node counts as slow, and is not ready.
	hungTicks = 600
)

// watchGroups must come just before the groups are given a tick.
func (n *Node) watchGroups() {
	if n.witnesses.pending.Load() {
		return // no group runs
	}
	hangs := false
	for _, g := range n.all() {
		if !g.ticked.Load() {
			if g.missedTicks >= stalledTicks {
				n.Router.resume(g.id)
			}
			g.missedTicks = 0
		} else if g.missedTicks++; g.missedTicks == stalledTicks {
			n.Router.suspend(g.id)
		} else if g.missedTicks >= hungTicks {
			n.slowness.noteStall()
			hangs = true
		}
	}
	n.hangs.Store(hangs)
}

// Hangs reports whether some replica has not run for hungTicks.
func (n *Node) Hangs() bool { return n.hangs.Load() }

// suspend acts as if the local replica had stopped leading, if it leads.
func (r *Router) suspend(group GroupID) {
	r.mutex.Lock()
	defer r.unlock()
	if route := r.routes[group]; route != nil && route.deliver != nil {
		route.suspended, route.suspendedTerm = route.deliver, route.term
		r.stopLeading(route)
		r.search(route)
	}
}

// resume undoes suspend, unless the replica has stepped down or a successor is known.
func (r *Router) resume(group GroupID) {
	r.mutex.Lock()
	defer r.unlock()
	if route := r.routes[group]; route != nil && route.suspended != nil && route.term == route.suspendedTerm {
		r.startLeading(route, route.term, route.suspended)
	}
}
