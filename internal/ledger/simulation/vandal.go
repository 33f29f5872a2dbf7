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

func (w *world) takeBackup(n *node) {
	n.backups = append(n.backups, backup{n.disk.clone(), n.mark.clone()})
}

func (w *world) mayHarm() bool { return w.reckless || w.whole() }

func (w *world) harm(n *node, name string) {
	w.note("fault: "+name, n)
	n.harmed, n.statuses = true, nil
	n.forgetCatalog()
}

// harmDisk changes a stopped node's data and leaves its mark, as a failing disk or
// an operator might.
func (w *world) harmDisk(n *node) {
	if !w.mayHarm() || len(n.disk.files) == 0 {
		return
	}
	w.takeDown(n, w.chance(0.5))
	switch kind := w.random.IntN(6); {
	case kind == 0:
		w.reinstall(n)
	case kind == 1 && len(n.backups) > 0:
		w.harm(n, "old copy of the data")
		n.disk = pick(w, n.backups...).disk.clone()
	case kind == 2:
		w.harm(n, "bit flipped in the log")
		if f := n.disk.files[pick(w, n.disk.names()...)]; len(f.synced) > 0 {
			f.synced[w.random.IntN(len(f.synced))] ^= 1 << w.random.IntN(8)
			*f = *f.clone()
		}
	case kind == 3:
		w.harm(n, "log file deleted")
		delete(n.disk.files, pick(w, n.disk.names()...))
	case kind == 4 && len(n.backups) > 0:
		w.harm(n, "old copy of the state beside the new log")
		n.disk.stores = pick(w, n.backups...).disk.clone().stores
	default:
		w.harm(n, "empty disk")
		n.disk = newDisk()
	}
}

// loseEveryDisk must leave every shard frozen.
func (w *world) loseEveryDisk(*node) {
	if !w.reckless {
		return
	}
	w.count("fault: every disk lost")
	for _, n := range w.nodes {
		w.takeDown(n, true)
		w.reinstall(n)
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
func (w *world) rollBackMachine(n *node) {
	const calm = 2500 * time.Millisecond
	if w.reckless || !w.whole() || len(n.backups) == 0 {
		return
	}
	w.calmUntil = w.now + 2*calm
	w.heal()
	w.after(calm, func() {
		if w.whole() {
			w.restore(n, pick(w, n.backups...))
		}
	})
}
