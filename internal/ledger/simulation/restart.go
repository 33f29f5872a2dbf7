package simulation

import (
	"maps"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica/core"
	"ration/internal/day"
)

// restartShard is the last phase of some runs. Most of a shard's members are cut off, from the
// catalog too, and either go on serving or die. The shard is restarted without them, which a
// real node would refuse. Then they return, and analysts spend all that they can. As in a fork,
// the model follows no log, and adds up the answers that were released.
func (w *world) restartShard() {
	w.model.fork, w.commandChance = newFork(), 0
	if w.newestDay() < w.days-1 {
		w.load(w.newestDay()+1, w.days-1) // no day twice: the model would not see which jobs still need the old rows
	}
	w.awaitHealth()
	disks := map[uint32]uint64{}
	for _, n := range w.inService() {
		disks[uint32(n.id)] = n.process.log.Mark().Disk
	}
	shard := w.random.IntN(w.shards)
	var lost []*node
	for _, i := range w.random.Perm(w.replicas)[:w.replicas/2+1] {
		lost = append(lost, w.node(w.placement[groupOf(shard)][i]))
	}
	rest := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(lost, n) })

	w.work(12 * time.Second)
	w.run(w.between(2*time.Second, 4*time.Second))
	mend := w.cut(lost, rest, true)
	dies := w.chance(0.5)
	for _, n := range lost {
		n.catalogCuts++
	}
	w.run(w.between(0, 4*time.Second)) // the survivors fall behind
	for _, n := range lost {
		if dies {
			n.keptDown++
			n.kill(true)
		}
	}

	w.count("fault: shard restarted")
	w.placeAwayFrom(shard, lost)
	restart := &catalogpb.RestartShard{Shard: uint32(shard), BaseVersion: w.latest().Arranged, Disks: disks}
	w.commit(&catalogpb.Entry{UnixMillis: epoch.Add(w.now).UnixMilli(), Change: &catalogpb.Entry_RestartShard{RestartShard: restart}})
	oldDays := w.days
	w.days += int32(day.RunDays * w.shards)
	w.model.blocks = append(w.model.blocks, make([]block, w.days-oldDays)...)
	w.load(oldDays, w.days-1)
	w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_UnlockEarly{UnlockEarly: &catalogpb.UnlockEarly{
		Dataset: datasetName, LastDay: w.days - 1, PartsPerMillion: 1_000_000,
	}}})
	w.spendToTheEnd(oldDays)

	mend()
	for _, n := range lost {
		if dies {
			n.keptDown--
			n.start()
		}
		w.after(w.between(0, 2*time.Second), func() {
			n.catalogCuts--
			n.learn(w.latest())
		})
	}
	w.spendToTheEnd(oldDays)
	w.awaitHealth()
	w.spendToTheEnd(oldDays)
	w.awaitBalances("spend that covers every released answer", func(d int, used int64) bool {
		released := w.model.releasedOn(d)
		if released > blockCap {
			failf("answers worth %d were released on day %d, with a cap of %d", released, d, blockCap)
		}
		return used >= released
	})
	for _, n := range w.nodes {
		if n.process != nil && slices.ContainsFunc(n.statuses, func(s core.Status) bool { return s.Group == groupOf(shard) }) {
			failf("node %d still has a replica of the group that was replaced", n.id)
		}
	}
	if firstNew := int(oldDays) + (shard+w.shards-int(oldDays)/day.RunDays%w.shards)%w.shards*day.RunDays; w.model.releasedOn(firstNew) > 0 {
		w.count("recovery: a restarted shard answers")
	}
}

// placeAwayFrom puts a shard on other nodes than some, as far as there are any.
func (w *world) placeAwayFrom(shard int, avoided []*node) {
	var preferred, others []core.NodeID
	for _, n := range w.inService() {
		if slices.Contains(avoided, n) {
			others = append(others, n.id)
		} else {
			preferred = append(preferred, n.id)
		}
	}
	placement := maps.Clone(w.placement)
	placement[groupOf(shard)] = append(preferred, others...)[:w.replicas]
	w.place(placement)
}

// spendToTheEnd asks about each run, old and new, at costs that take whatever is left.
func (w *world) spendToTheEnd(oldDays int32) {
	for first := int32(0); first < w.days; first += day.RunDays {
		for cost := int64(blockCap / 2); cost >= blockCap/32 && (first < oldDays || cost > blockCap/8); cost /= 2 {
			j := w.newJob(w.newID(), first, first+day.RunDays-1)
			j.claim.Cost, j.patience = cost, 0
			w.after(w.between(0, 3*time.Second), func() { w.submit(j) })
		}
	}
	w.run(5 * time.Second)
}

// releasedOn is the cost of a day's answers, from before the last phase and during it.
func (m *model) releasedOn(d int) int64 {
	released := m.blocks[d].answered
	for nonce := range m.fork.released {
		if claim := m.fork.proposed[nonce]; int(claim.First) <= d && d <= int(claim.Last) {
			released += claim.Cost
		}
	}
	return released
}

// groups returns the node's placement under the groups that its catalog names.
func (n *node) groups() core.Placement {
	placement := core.Placement{}
	for first, members := range n.placement {
		placement[n.view.Current(first)] = members
	}
	return placement
}
