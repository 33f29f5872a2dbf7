package simulation

import (
	"maps"
	"slices"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/ledger/internal/pb"
)

const clockJump = "fault: clock jump"

// nemesis is the faults in force.
type nemesis struct {
	*simulator
	cluster    *cluster
	catalogLog *catalogLog
	network    *network

	undos []*func() // each is set to nil once it has run
	// trap, if set, springs on the home of the next job that takes a hold.
	trap func(home int)
	// chargeTrap, if set, springs on the next node that starts on a charged job.
	chargeTrap func(*node)
	// calmUntil keeps new faults away.
	calmUntil time.Duration
	vandal
}

type fault struct {
	name   string
	inject func(w *world, victim *node)
}

var faults = []fault{
	{"fault: kill", func(w *world, n *node) { w.takeDown(n, false) }},
	{"fault: power cut", func(w *world, n *node) { w.takeDown(n, true) }},
	{"fault: power cut on every node", func(w *world, _ *node) {
		for _, n := range w.nodes {
			w.takeDown(n, true)
		}
	}},
	{"fault: shutdown with hand-over", (*world).shutDown},
	{"fault: fuse lit", func(w *world, n *node) { n.fuse = 1 + w.random.IntN(pick(w.random, 5, 100)) }},
	{"fault: pause", func(w *world, n *node) {
		n.pauses++
		w.undoLater(n.resume)
	}},
	{"fault: node cut off", func(w *world, n *node) { w.isolate(n) }},
	{"fault: partition", func(w *world, _ *node) { w.partition(true) }},
	{"fault: one-way partition", func(w *world, _ *node) { w.partition(false) }},
	{"fault: single links cut", func(w *world, n *node) {
		for range 1 + w.random.IntN(3) {
			other := pick(w.random, w.nodes...)
			w.undoLater(w.cut([]*node{n}, []*node{other}, w.chance(0.5)))
		}
	}},
	{"fault: lost, repeated, reordered and delayed messages", func(w *world, _ *node) {
		w.weather = weather{pick(w.random, 0, 0.02, 0.3), pick(w.random, 0, 0.05, 0.4), pick(w.random, 0, 0.05, 0.5), pick(w.random, 0, 0.01, 0.1)}
		w.undoLater(func() { w.weather = weather{} })
	}},
	{"fault: link stalled", func(w *world, n *node) { w.stall(n, pick(w.random, w.nodes...), w.between(0, 4*time.Second)) }},
	{"fault: aimed at a late reservation", (*world).plotLateReservation},
	{clockJump, func(w *world, n *node) {
		reach := pick(w.random, 5*time.Second, time.Hour, 10*365*24*time.Hour)
		n.clockOffset = pick(w.random, 0, w.between(-reach, reach), w.between(-reach, reach))
	}},
	{"fault: failing writes", func(w *world, n *node) {
		n.failingDisk++
		w.undoLater(func() { n.failingDisk-- })
	}},
	{"fault: slow disk", func(w *world, n *node) {
		n.slowDisk++
		w.undoLater(func() { n.slowDisk-- })
	}},
	{"fault: placement changed", (*world).movePlacement},
	{"fault: cut off from the catalog", (*world).cutCatalog},
	{"fault: aimed at a command that some nodes miss", (*world).plotUnheardCommand},
	{"fault: aimed at a limit lowered behind a hold", (*world).plotLimitBehindHold},
	{"fault: aimed at a reload behind a charge", (*world).plotReloadBehindCharge},
	{"fault: aimed at a revocation behind a charge", (*world).plotRevocationBehindCharge},
	{"fault: one version given to two loads", (*world).plotTwinLoad},
	{"", (*world).harmDisk},
	{"", (*world).harmDisk},
	{"", (*world).addNode},
	{"", (*world).drainNode},
	{"", (*world).replaceNode},
	{"", (*world).loseEveryDisk},
	{"", (*world).plotAmnesia},
	{"", (*world).rollBackMachine},
}

// storm injects a random subset of the faults, at a random pace, while the
// analysts work, and then heals everything.
func (w *world) storm(faults []fault) {
	duration := w.between(6*time.Second, 18*time.Second)
	meanGap := pick(w.random, 300*time.Millisecond, 700*time.Millisecond, 1500*time.Millisecond)
	enabled := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return w.chance(0.4) })
	w.work(duration)
	if w.chance(0.8) {
		w.after(w.between(0, duration), w.upgrade)
	}
	for end := w.now + duration; w.now < end || w.now < w.calmUntil; w.run(w.between(0, 2*meanGap)) {
		w.takeBackup(pick(w.random, w.nodes...))
		if len(enabled) == 0 || w.now < w.calmUntil {
			continue
		}
		switch chosen := pick(w.random, enabled...); w.random.IntN(4) {
		case 0:
			w.inject(chosen, pick(w.random, w.nodes...))
		case 1:
			w.inject(chosen, w.leader(w.random.IntN(w.shards)))
		case 2:
			w.chargeTrap = func(n *node) {
				w.count("fault: aimed at a node between a charge and its answer")
				w.inject(chosen, n)
			}
		default:
			w.trap = func(home int) {
				w.count("fault: aimed at a home between holds and decision")
				w.inject(chosen, w.leader(home))
			}
		}
	}
	w.heal()
}

func (w *world) inject(chosen fault, victim *node) {
	if w.now < w.calmUntil {
		return
	}
	if chosen.name != "" {
		w.note(chosen.name, victim)
	}
	chosen.inject(w, victim)
}

func (s *simulator) note(fault string, victim *node) {
	s.count(fault)
	s.logf("%s (node %d)", fault, victim.id)
}

func (m *nemesis) spring(hold *pb.Hold) {
	if m.trap != nil {
		m.after(m.between(0, 4*time.Millisecond), func() {
			if trap := m.trap; trap != nil {
				m.trap = nil
				trap(int(hold.Attempt.Home))
			}
		})
	}
}

func (m *nemesis) springOnCharge(n *node) {
	if m.chargeTrap != nil {
		m.after(m.between(0, pick(m.random, time.Millisecond, 200*time.Millisecond)), func() {
			if trap := m.chargeTrap; trap != nil {
				m.chargeTrap = nil
				trap(n)
			}
		})
	}
}

// plotReloadBehindCharge kills a node that is making an answer, and replaces every day
// before another node can finish the job.
func (w *world) plotReloadBehindCharge(*node) {
	w.chargeTrap = func(n *node) {
		w.takeDown(n, w.chance(0.5))
		w.load(0, w.newestDay())
	}
}

// plotRevocationBehindCharge leaves a charged job with no node and no token, and replaces
// the days on both sides of it.
func (w *world) plotRevocationBehindCharge(*node) {
	j := w.newJob(w.newID(), 1, 1)
	w.submit(j)
	w.chargeTrap = func(n *node) {
		w.takeDown(n, false)
		w.revoke(j.id.analyst)
		w.load(0, 0)
		w.load(2, 2)
	}
}

// leader returns the node that led the shard's latest term, or any node.
func (c *cluster) leader(shard int) *node {
	if leaders := c.model.logs[shard].leaders; len(leaders) > 0 {
		return c.node(leaders[slices.Max(slices.Collect(maps.Keys(leaders)))])
	}
	return c.nodes[0]
}

func (m *nemesis) undoLater(undo func()) {
	m.undoAfter(m.between(0, pick(m.random, 300*time.Millisecond, 3*time.Second, 8*time.Second)), undo)
}

func (m *nemesis) undoAfter(delay time.Duration, undo func()) {
	m.undos = append(m.undos, &undo)
	m.after(delay, func() { runOnce(&undo) })
}

func runOnce(undo *func()) {
	if action := *undo; action != nil {
		*undo = nil
		action()
	}
}

// heal ends every fault. Clocks stay wrong, and delayed messages still come.
func (m *nemesis) heal() {
	m.logf("healing")
	m.trap, m.chargeTrap = nil, nil
	for _, n := range m.cluster.nodes {
		n.fuse = 0
	}
	for i := 0; i < len(m.undos); i++ { // the second half of a plot may add more
		runOnce(m.undos[i])
	}
	m.undos = nil
	for _, n := range m.cluster.nodes {
		n.start()
	}
}

func (m *nemesis) takeDown(n *node, powerCut bool) {
	n.keptDown++
	n.kill(powerCut)
	m.undoLater(func() {
		n.keptDown--
		n.start()
	})
}

func (m *nemesis) shutDown(n *node) {
	if p := n.process; p != nil && p.replicas != nil {
		p.later(0, p.replicas.Retire)
		m.undoAfter(m.between(0, time.Second), func() {
			if n.process == p {
				m.takeDown(n, false)
			}
		})
	}
}

func (m *nemesis) isolate(n *node) { m.undoLater(m.cut([]*node{n}, m.cluster.nodes, true)) }

func (m *nemesis) partition(bothWays bool) {
	nodes := slices.Clone(m.cluster.nodes)
	m.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	split := 1 + m.random.IntN(len(nodes)-1)
	m.undoLater(m.cut(nodes[:split], nodes[split:], bothWays))
}

func (m *nemesis) cut(senders, receivers []*node, bothWays bool) (mend func()) {
	var links []*link
	for _, from := range senders {
		for _, to := range receivers {
			if from == to {
				continue
			}
			if links = append(links, m.network.link(from.id, to.id)); bothWays {
				links = append(links, m.network.link(to.id, from.id))
			}
		}
	}
	for _, link := range links {
		link.cuts++
	}
	return func() {
		for _, link := range links {
			link.cuts--
		}
	}
}

// stall holds back a link's messages, though both ends seem to be up.
func (m *nemesis) stall(from, to *node, duration time.Duration) {
	link := m.network.link(from.id, to.id)
	link.clearAt = max(link.clearAt, m.now+duration)
	m.undoAfter(duration, func() { link.clearAt = 0 })
}

// plotLateReservation has one shard of a wide job lose touch with the home, and ask another that
// is still to get its reservation. The home waits three seconds for that one. The first would wait
// about as long for the home, so its clock jumps.
func (w *world) plotLateReservation(*node) {
	j := w.newJob(w.newID(), 0, w.newestDay())
	j.makeCheap() // so that it is likely to be held
	others := slices.DeleteFunc(slices.Clone(j.shards), func(shard int) bool { return shard == j.home })
	if len(others) < 2 {
		others = []int{pick(w.random, j.shards...), pick(w.random, j.shards...)}
	}
	w.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	home, late, holder := w.leader(j.home), w.leader(others[0]), w.leader(others[1])
	w.stall(home, late, w.between(2*time.Second, 3*time.Second))
	w.submit(j)
	w.undoAfter(w.between(200*time.Millisecond, 900*time.Millisecond), func() { w.stall(holder, home, w.between(time.Second, 4*time.Second)) })
	w.undoAfter(w.between(1200*time.Millisecond, 2*time.Second), func() {
		w.note(clockJump, holder)
		holder.clockOffset += time.Minute
	})
}

// movePlacement gives a shard new nodes, which the nodes learn one by one.
func (w *world) movePlacement(*node) {
	placement := maps.Clone(w.placement)
	placement[groupOf(w.random.IntN(w.shards))] = w.drawPlacement()
	w.place(placement)
}

func (n *node) learnPlacement(placement core.Placement) {
	n.placement = placement
	if p := n.process; p != nil {
		if p.router.SetPlacement(n.presentPlacement()); p.replicas != nil {
			p.replicas.SetPlacement(n.presentPlacement())
		}
	}
}
