package simulation

import (
	"time"
)

// vandal harms disks. Unless the run is reckless it waits until the last harm has
// been repaired, because a group that loses a majority of its disks must freeze.
type vandal struct {
	spared *node // the first node that is never reinstalled
}

type backup struct {
	disk *disk
	mark *file
}

func (m *nemesis) takeBackup(n *node) {
	n.backups = append(n.backups, backup{n.disk.clone(), n.mark.clone()})
}

func (m *nemesis) mayHarm() bool { return m.cluster.reckless || m.cluster.whole() }

func (m *nemesis) harm(n *node, name string) {
	m.note("fault: "+name, n)
	n.harmed, n.statuses = true, nil
	n.forgetCatalog()
}

// harmDisk changes a stopped node's data and leaves its mark, as a failing disk or
// an operator might.
func (m *nemesis) harmDisk(n *node) {
	if !m.mayHarm() || len(n.disk.files) == 0 {
		return
	}
	m.takeDown(n, m.chance(0.5))
	switch kind := m.random.IntN(6); {
	case kind == 0:
		m.reinstall(n)
	case kind == 1 && len(n.backups) > 0:
		m.harm(n, "old copy of the data")
		n.disk = pick(m.random, n.backups...).disk.clone()
	case kind == 2:
		m.harm(n, "bit flipped in the log")
		if f := n.disk.files[pick(m.random, n.disk.names()...)]; len(f.synced) > 0 {
			f.synced[m.random.IntN(len(f.synced))] ^= 1 << m.random.IntN(8)
			*f = *f.clone()
		}
	case kind == 3:
		m.harm(n, "log file deleted")
		delete(n.disk.files, pick(m.random, n.disk.names()...))
	case kind == 4 && len(n.backups) > 0:
		m.harm(n, "old copy of the state beside the new log")
		n.disk.stores = pick(m.random, n.backups...).disk.clone().stores
	default:
		m.harm(n, "empty disk")
		n.disk = newDisk()
	}
}

// loseEveryDisk must leave every shard frozen.
func (m *nemesis) loseEveryDisk(*node) {
	if !m.cluster.reckless {
		return
	}
	m.count("fault: every disk lost")
	for _, n := range m.cluster.nodes {
		m.takeDown(n, true)
		m.reinstall(n)
	}
}

// plotAmnesia lets a bare majority commit, and then has one of it lose its data
// and meet the others while the rest of that majority is away.
func (w *world) plotAmnesia(*node) {
	shard := w.random.IntN(w.shards)
	var knowing, ignorant []*node
	for _, id := range w.placement[groupOf(shard)] {
		if n := w.node(id); n != w.leader(shard) && len(ignorant) < w.replicas/2 {
			ignorant = append(ignorant, n)
		} else {
			knowing = append(knowing, n)
		}
	}
	delay := w.between(500*time.Millisecond, 2*time.Second)
	w.takeBackup(knowing[len(knowing)-1])
	w.undoAfter(delay, w.cut(ignorant, w.nodes, true))
	w.undoAfter(delay, func() {
		if w.now < w.calmUntil || w.now >= w.busyUntil {
			return
		}
		w.count("fault: aimed at a bare majority")
		w.harmDisk(knowing[len(knowing)-1])
		w.undoAfter(w.between(2*time.Second, 6*time.Second), w.cut(knowing[:len(knowing)-1], w.nodes, true))
	})
}

// rollBackMachine restores the data and the mark together. Only peers can expose
// that, so it happens in a calm in which they are all there.
func (m *nemesis) rollBackMachine(n *node) {
	const calm = 2500 * time.Millisecond
	if m.cluster.reckless || !m.cluster.whole() || len(n.backups) == 0 {
		return
	}
	m.calmUntil = m.now + 2*calm
	m.heal()
	m.after(calm, func() {
		if m.cluster.whole() {
			m.restore(n, pick(m.random, n.backups...))
		}
	})
}
