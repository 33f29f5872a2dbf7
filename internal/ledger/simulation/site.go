package simulation

import (
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/core"
)

// A site is one machine for each node ID. A cluster has one site, until it is restored on new machines.
type site struct {
	machines []*node
	// other, if it is set, gets half of the messages, as if the two sites' addresses were mixed up.
	other *site
	lost  bool
	// mayActAlone says that it was lost with an allowance, which it spends under lastSettings since it hears of no later ones.
	mayActAlone  bool
	lastSettings uint64
	// restored machines have no order to found a cluster.
	restored bool
}

// RunWithLostSite plays a seed in which the cluster loses every machine at once, and is restored from
// its vault on new ones, catalog and all. The old machines come back, and both sides spend all that they can.
func RunWithLostSite(seed uint64, trace io.Writer) Report {
	return play(seed, trace, (*world).withLostSite)
}

func (w *world) withLostSite() {
	w.losesSite, w.vault, w.sliced = true, w.drawVault(), w.chance(0.3)
	w.shippedCatalog = &shippedCatalog{world: w}
	w.found()
	w.reckless = false
	w.commit(w.drawAttachment())
	w.storm(slices.Concat(faults, vaultFaults))
	w.demandProgress()
	w.disaster(w.loseSite)
}

func (w *world) loseSite(d *disaster) {
	old := w.nodes[0].site
	w.commandChance = 0.1
	w.work(20 * time.Second)
	w.run(w.between(0, 2*time.Second))
	w.commandChance = 0
	if w.chance(0.5) {
		w.count("disaster: most of a shard's machines lost, and then all")
		for _, id := range w.placement[groupOf(w.random.IntN(w.shards))][:w.replicas/2+1] {
			w.node(id).switchOff()
		}
		w.run(w.between(0, 3*time.Second))
	}
	if d.outages {
		w.cutVaultOff()
	}
	w.count("disaster: every machine lost")
	w.heal()
	for _, n := range old.machines {
		n.switchOff()
		n.catalogCuts++
		if d.outages {
			n.vaultCuts++
		}
	}
	old.lost, old.mayActAlone, old.lastSettings = true, !w.releasesOnlyShipped(), w.model.boundSettings
	w.openSite()
	comeBack := func() {
		w.strays = old.machines
		for _, n := range old.machines {
			n.keptDown = 0
			n.start()
		}
	}
	w.undoAfter(w.between(0, 10*time.Second), comeBack)
	w.run(w.between(0, 5*time.Second))
	w.restoreCatalog()
	w.restoreShards(w.random.Perm(w.shards), nil)
	w.spendToTheEnd()

	old.other, w.nodes[0].site.other = w.nodes[0].site, old
	w.work(3 * time.Second)
	w.await("the old machines' work", time.Minute, func() bool {
		return !slices.ContainsFunc(old.machines, func(n *node) bool { return n.process != nil && len(n.statuses) > 0 })
	})
	for _, n := range old.machines {
		n.switchOff()
	}
	w.strays, w.nodes[0].site.other = nil, nil
	w.await("the mix-up", time.Minute, w.whole)
}

func (n *node) switchOff() {
	n.keptDown++
	n.kill(true)
}

// openSite starts a blank machine for each node ID.
func (w *world) openSite() {
	opened := &site{restored: true}
	for _, old := range w.nodes {
		n := w.addMachine(opened)
		n.spare, n.drained, n.placement, n.view = old.spare, old.drained, w.placement, w.views[0]
		n.catalogCuts++ // until the catalog is restored
	}
	w.nodes = opened.machines
	w.heal()
}

func (w *world) addMachine(at *site) *node {
	n := &node{world: w, site: at, id: core.NodeID(len(at.machines) + 1), disk: newDisk(), mark: &file{atomic: true}}
	at.machines = append(at.machines, n)
	return n
}

// machineAt returns the machine that a message to a node reaches.
func (n *node) machineAt(id core.NodeID) *node {
	if n.site.other != nil && n.chance(0.5) {
		return n.site.other.machines[id-1]
	}
	return n.site.machines[id-1]
}

// spendToTheEnd opens every cap on the restored side, and sends both sides ever cheaper jobs.
func (w *world) spendToTheEnd() {
	settings := proto.CloneOf(w.dataset().Settings)
	settings.Immediate, settings.Limits = true, nil
	w.configure(settings)
	for cost := int64(blockCap / 4); cost > blockCap/1000; cost /= 2 {
		for range 2 * analysts {
			j := w.drawJob(w.newID())
			j.makeCheap()
			j.claim.Cost, j.patience = cost, 0
			w.submit(j)
		}
		w.run(time.Second)
	}
	if w.model.blocks[w.newestDay()].answered.spend() > blockCap*99/100 {
		w.count("disaster: answers took over 99% of the newest day")
	}
}
