package simulation

import (
	"cmp"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica/core"
	"ration/internal/kv"
	"ration/internal/ledger/client"
	"ration/internal/shipping"
)

// A disaster is the last phase of a run with a vault. Shards are restored while their old groups are
// dead, rolled back or still at work. No log is the truth then, so the model counts each seed that reaches a node.
type disaster struct {
	released map[string]bool // by nonce
	nonces   map[*job]string
	// boundSettings has, by nonce, the settings that were confirmed when a charge was first applied. Its seed may leave much later.
	boundSettings map[string]uint64
	// outages says that the vault may be out of reach, so that a job may be forgotten and paid for again.
	outages bool
	// If all machines are rolled back, late messages can make each give up its disk. The site is then
	// lost, which ends the run. RunWithLostSite has the restore for that.
	allRolledBack, siteLost bool
	lossless                *lossless // nil unless the restores must be
	heads                   []quotedHead
}

func (w *world) disaster(strike func(*disaster)) {
	w.commandChance = 0
	w.setAllowance(w.drawAllowance())
	w.setLimit(pick(w.random, w.users...), blockCap/4)
	w.loadNewDays()
	w.run(3 * time.Second)
	w.demandProgress()

	d := &disaster{released: map[string]bool{}, nonces: map[*job]string{}, boundSettings: map[string]uint64{}}
	d.outages = w.latest().Vault == nil || w.chance(0.7)
	for _, j := range w.jobs {
		if nonce := string(j.final.GetDraw().GetNonce()); nonce != "" {
			d.released[nonce], d.nonces[j] = true, nonce
		}
	}
	w.model.fork, w.model.disaster = newFork(), d
	w.expectLossless(d)
	w.meanCost = pick[int64](w.random, w.meanCost, blockCap/100, blockCap/300)
	for range 1 + w.random.IntN(2) {
		if strike(d); d.siteLost {
			w.count("disaster: every disk set aside")
			return
		}
		w.demandCoveringSpend()
	}
	for _, j := range w.jobs {
		if d.nonces[j] != "" && len(j.id.jobs) == 1 {
			w.submit(j)
		}
	}
	w.demandCoveringSpend()
	if d.lossless != nil {
		w.retryEndedJobs()
	}
}

func (c *catalogLog) releasesOnlyShipped() bool {
	vault := c.latest().Vault
	return !c.cluster.model.disaster.outages || vault != nil && vault.Allowance == catalog.NoAllowance
}

func (w *world) demandCoveringSpend() {
	if w.model.disaster.lossless != nil {
		w.demandExactSpend()
		return
	}
	w.awaitBalances("spend that covers every released answer", func(day int, used int64) bool { return used >= w.model.blockOn(day).answered.spend() })
}

func (w *world) strikeAndRestore(d *disaster) {
	for _, n := range w.nodes {
		w.takeBackup(n)
	}
	w.work(20 * time.Second)
	w.run(w.between(0, 2*time.Second))
	shards := w.random.Perm(w.shards)
	var victims []*node // most of one shard's nodes
	for _, i := range w.random.Perm(w.replicas)[:w.replicas/2+1] {
		victims = append(victims, w.node(w.placement[groupOf(shards[0])][i]))
	}
	if d.outages {
		w.cutVaultOff()
	}
	switch kind := w.random.IntN(4); {
	case kind == 0:
		w.count("disaster: most of a shard's disks lost")
		for _, n := range victims {
			w.takeDown(n, true)
			w.harm(n, "empty disk")
			n.disk = newDisk()
		}
	case kind == 1 && w.releasesOnlyShipped():
		w.count("disaster: every machine rolled back")
		d.allRolledBack = true
		for _, n := range w.nodes {
			w.restore(n, n.backups[len(n.backups)-1])
		}
		w.run(w.between(0, 6*time.Second))
	default:
		w.count("disaster: an old majority lives on")
		shards = shards[:1+w.random.IntN(w.shards)]
		w.keepIgnorant(victims, d.outages)
	}
	w.restoreShards(shards, victims)
}

// cutVaultOff lets the cluster work for a while without its vault.
func (w *world) cutVaultOff() {
	w.weather = weather{loss: pick(w.random, 0, 0.05), longDelay: pick(w.random, 0, 0.03)}
	w.undoAfter(15*time.Second, func() { w.weather = weather{} })
	w.forAWhile(&w.vault.flaky)
	w.vault.outages++
	w.run(w.between(0, 5*time.Second))
	w.vault.outages--
}

func (w *world) restoreShards(shards []int, avoided []*node) {
	setAside := w.report.Counts[diskSetAside]
	for _, shard := range shards {
		for began := w.now; !w.restoreShard(shard, avoided); w.run(checkInterval) {
			if w.now < began+2*time.Minute {
				continue
			}
			avoided = nil
			if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.process.mayRestore() }) {
				if !w.model.disaster.allRolledBack {
					failf("no node is left that could restore shard %d", shard)
				}
				w.model.disaster.siteLost = true
				return
			}
		}
	}
	w.work(6 * time.Second)
	w.run(8 * time.Second)
	w.heal()
	// A rolled-back disk may be found out late, and take with it a new group that had no other voters yet.
	if w.run(2 * time.Second); !w.whole() && w.report.Counts[diskSetAside] > setAside {
		w.count("disaster: a disk lost during a restore")
		w.restoreShards(w.random.Perm(w.shards), nil)
	}
	if !w.model.disaster.siteLost {
		w.await("the restore", 2*time.Minute, w.whole)
	}
}

// keepIgnorant keeps the news of a restore from some nodes until the next healing. They may still reach all others.
func (m *nemesis) keepIgnorant(nodes []*node, withoutVault bool) {
	for _, n := range nodes {
		n.catalogCuts++
		m.undoAfter(time.Hour, func() {
			n.catalogCuts--
			n.learn(m.catalogLog.latest())
		})
		if withoutVault {
			n.vaultCuts++
			m.undoAfter(time.Hour, func() { n.vaultCuts-- })
		}
	}
}

func (p *process) mayRestore() bool { return p != nil && p.replicas != nil && p.log.Lineage() != 0 }

// restoreShard does what an operator's command and then one node do. It reports whether the new group has started.
func (w *world) restoreShard(shard int, avoided []*node) bool {
	p := pick(w.random, w.nodes...).process
	if !p.mayRestore() || slices.Contains(avoided, p.node) {
		return false
	}
	if w.latest().Vault == nil {
		p.restartShard(shard)
		return true
	}
	group := groupOf(shard)
	record := w.orderAndClaim(group)
	w.note("recovery: shard restored", p.node)
	state, next := kv.Memory{}, shipping.Epoch(record.Epoch)
	open := func(store kv.Store) shipping.Machine { return p.client.Machine(group, store).(shipping.Machine) }
	must(shipping.Replay(w.vault, record, state, open, func() {}))
	p.foundEpoch(group.In(next), state, record.Head.Index, record.Head.Term)
	for deadline := w.now + 10*time.Second; w.readRecord(group).Stage != shipping.Stage_STAGE_RUNNING; w.run(checkInterval) {
		if w.now > deadline {
			if p.process == p {
				failf("node %d does not start the restored shard %d", p.id, shard)
			}
			return false
		}
	}
	w.recordRestore(group, next)
	return true
}

func (w *world) readRecord(group core.GroupID) shipping.Reading {
	return must(shipping.Read(w.vault, shipping.Group(group)))
}

func (w *world) orderAndClaim(group core.GroupID) shipping.Reading {
	for range pick(w.random, 1, 1, 1, 2) { // an order that nobody takes up is given again
		must(shipping.Order(w.vault, w.readRecord(group), w.drawID))
	}
	return must(shipping.Claim(w.vault, w.readRecord(group), w.drawID()))
}

// restartShard is a restore with no vault.
func (p *process) restartShard(shard int) {
	p.note("recovery: shard restarted without a vault", p.node)
	state, next := kv.Memory{}, must(p.latest().Epoch(shard).Next(p.drawID()))
	p.recordRestore(groupOf(shard), next)
	for _, j := range p.jobs {
		j.forgotten = j.forgotten || j.home == shard && j.final != nil
	}
	client.Forfeit(shard, p.latest(), next, state)
	p.foundEpoch(groupOf(shard).In(next), state, 1, 1)
	p.loadNewDays()
}

func (p *process) foundEpoch(group core.GroupID, state kv.Memory, index, term uint64) {
	id, at := p.drawID(), p.replicas.FirstSavepoint(index, term)
	p.stores.committed[id] = savepoint{state, at}
	p.stores.flush()
	p.replicas.Found(group, id, at, func() {})
}

func (w *world) recordRestore(group core.GroupID, next shipping.Epoch) {
	restore := &catalogpb.Restore{Group: uint32(group), Epoch: uint64(next), Forfeits: w.projects != nil && w.latest().Vault == nil}
	w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_Restore{Restore: restore}})
}

func must[T any](value T, err error) T {
	if err != nil {
		failf("a restore fails: %v", err)
	}
	return value
}

// noteSeed is promise 1 across restores. It sees each seed that reaches a node.
func (m *model) noteSeed(draw *client.Draw, at *site) {
	d, nonce := m.disaster, string(draw.Nonce)
	if d == nil || d.released[nonce] {
		return
	}
	j := m.jobOf(draw.Request.Text)
	d.lossless.noteState(j, client.Charged)
	if d.nonces[j] != "" {
		if m.releasesOnlyShipped() {
			failf("%v has a second charge, though its first was released only once it was shipped", j)
		}
		m.count("job: forgotten by a restore, and paid for again")
	}
	d.released[nonce], d.nonces[j] = true, nonce
	m.count("job: answered in a disaster")
	m.logf("the seed of %v reaches a node (of a lost site: %v)", j, at.lost)
	settings := cmp.Or(d.boundSettings[nonce], m.boundSettings)
	if at.mayActAlone {
		settings = min(settings, at.lastSettings)
	}
	if at.lost {
		m.count("job: answered by machines that were taken for lost")
	}
	m.addAnswer(j, draw.Data.Version, settings)
	for d := j.claim.Charged().First; d <= j.claim.Charged().Last; d++ {
		if answered := m.blockOn(int(d)).answered; answered.spend() > blockCap || answered.wide > m.wideLimit() {
			failf("%v takes the released answers of day %d to %d, %d of it wide, past its cap or share", j, d, answered.spend(), answered.wide)
		}
	}
}
