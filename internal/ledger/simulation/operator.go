package simulation

import (
	"maps"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica/core"
)

// The operator adds, drains, replaces, reinstalls and restores machines. In a storm that
// happens among the other faults, and in maintenance one step after another.

// catalogDelay bounds how long a node takes to learn a new placement.
const catalogDelay = time.Second

// inService lists the nodes on which groups may be placed.
func (c *cluster) inService() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.spare || n.drained })
}

func (w *world) addNode(*node) {
	i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.spare || n.drained })
	if i < 0 {
		return
	}
	added := w.nodes[i]
	w.note("fault: node added or resumed", added)
	added.spare, added.drained = false, false
	added.start()
	w.movePlacement(added)
}

func (w *world) drainNode(n *node) {
	if n.spare || n.drained || len(w.inService()) <= w.replicas {
		return
	}
	w.note("fault: node drained", n)
	n.drained = true
	placement := maps.Clone(w.placement)
	for shard := range w.shards {
		members := slices.Clone(placement[groupOf(shard)])
		if i := slices.Index(members, n.id); i >= 0 {
			outside := slices.DeleteFunc(w.inService(), func(other *node) bool {
				return slices.Contains(members, other.id)
			})
			members[i] = pick(w.random, outside...).id
		}
		placement[groupOf(shard)] = members
	}
	w.place(placement)
}

func (w *world) replaceNode(n *node) {
	w.addNode(n)
	w.drainNode(n)
}

// place tells the nodes, one by one, where the groups should be.
func (w *world) place(placement core.Placement) {
	w.placement = placement
	w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_Arrange{Arrange: w.arrangement(w.latest().Arranged)}})
	for _, n := range w.nodes {
		w.undoAfter(w.between(0, catalogDelay), func() { n.learnPlacement(w.placement) })
	}
}

// reinstall gives a stopped node a new machine with its first configuration. One first
// node is spared: if all of them forget, only their configuration could tell.
func (m *nemesis) reinstall(n *node) {
	if n == m.spared {
		m.harm(n, "empty disk")
		n.disk = newDisk()
		return
	}
	m.harm(n, "new machine, without data or mark")
	n.disk, n.mark, n.placement = newDisk(), &file{atomic: true}, m.cluster.founding
	m.undoAfter(m.between(0, catalogDelay), func() { n.learnPlacement(m.cluster.placement) })
}

// restore rolls a running node's whole machine back.
func (m *nemesis) restore(n *node, old backup) {
	m.harm(n, "whole machine rolled back")
	n.kill(true)
	n.disk, n.mark = old.disk.clone(), old.mark.clone()
	n.start()
}

// maintain takes some steps that are each safe, since it waits for health in between.
func (w *world) maintain() {
	steps := []func(*node){
		w.addNode, w.drainNode, w.replaceNode,
		w.reinstallRunning, w.reinstallFormerHosts, w.restoreInTurn, w.restoreBehindRestarts, w.restartAll,
	}
	for range 1 + w.random.IntN(3) {
		w.work(time.Second)
		pick(w.random, steps...)(pick(w.random, w.nodes...))
		w.awaitHealth()
	}
	w.demandProgress()
}

func (c *cluster) awaitHealth() {
	c.run(catalogDelay + checkInterval)
	c.await("a step of maintenance", time.Minute, c.whole)
}

func (m *nemesis) reinstallRunning(n *node) {
	n.kill(true)
	m.reinstall(n)
	n.start()
}

func (c *cluster) restartAll(*node) {
	for _, n := range c.nodes {
		n.kill(true)
		c.after(c.between(0, 500*time.Millisecond), n.start)
	}
}

// reinstallFormerHosts moves a shard off its first nodes, as far as there are others.
// Those that are left without a replica are then reinstalled, or restored, together.
func (w *world) reinstallFormerHosts(*node) {
	w.count("fault: aimed at a second founding")
	var hosts []*node
	for _, id := range w.founding[groupOf(w.random.IntN(w.shards))] {
		w.takeBackup(w.node(id))
		w.drainNode(w.node(id))
		if w.node(id).drained {
			hosts = append(hosts, w.node(id))
		}
	}
	w.awaitHealth()
	restoring := w.chance(0.3)
	for _, n := range hosts {
		if restoring {
			w.restore(n, pick(w.random, n.backups...))
		} else {
			w.reinstallRunning(n)
		}
	}
}

// restoreInTurn copies two machines of a shard, gives all of its nodes new disks, and then
// brings back the copies, of which the later remembers more of the earlier than that has.
func (w *world) restoreInTurn(*node) {
	w.count("fault: aimed at a stale witness")
	members := w.placement[groupOf(w.random.IntN(w.shards))]
	copied := []*node{w.node(members[1]), w.node(members[2])}
	for _, n := range copied {
		w.takeBackup(n)
		w.work(time.Second)
		w.awaitHealth()
	}
	for _, id := range slices.Concat(members[1:], members[:1]) {
		w.reinstallRunning(w.node(id))
		w.awaitHealth()
	}
	for _, n := range copied {
		w.restore(n, n.backups[len(n.backups)-1])
		w.awaitHealth()
	}
}

// restoreBehindRestarts copies a drained machine, and later another that has seen it restart and
// work. The first is restored, rejoins with sound replicas and restarts. Then the second is restored,
// and remembers a boot of which the first knows nothing.
func (w *world) restoreBehindRestarts(*node) {
	group := groupOf(w.random.IntN(w.shards))
	serving := w.placement
	accused, witness := w.node(serving[group][1]), w.node(serving[group][2])
	drain := func() {
		w.drainNode(accused)
		w.awaitHealth()
		emptied := func() bool { return !accused.drained || len(accused.statuses) == 0 }
		w.await("the end of a drain", time.Minute, emptied)
		w.run(checkInterval)
	}
	resumeAndRestart := func(restarts int) {
		accused.drained = false
		w.place(serving)
		w.awaitHealth()
		for range restarts {
			accused.kill(false)
			accused.start()
			w.awaitHealth()
		}
	}
	drain()
	if !accused.drained {
		return
	}
	w.count("fault: aimed at a witness of an unknown boot")
	w.takeBackup(accused)
	resumeAndRestart(pick(w.random, 1, 2))
	w.work(3 * time.Second)
	w.run(3 * time.Second)
	w.takeBackup(witness)
	drain()
	w.restore(accused, accused.backups[len(accused.backups)-1])
	w.awaitHealth()
	resumeAndRestart(1)
	// The witness hears from the accused before anybody has exposed its own old disk.
	const greetingTime = 700 * time.Millisecond
	for _, n := range w.nodes {
		if n != accused {
			w.stall(n, witness, 2*greetingTime)
		}
	}
	w.stall(accused, witness, greetingTime+checkInterval)
	w.work(greetingTime)
	w.run(greetingTime)
	w.restore(witness, witness.backups[len(witness.backups)-1])
}
