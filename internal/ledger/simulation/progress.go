package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
)

const (
	holdPromise = 30 * time.Second
	jobPromise  = 5 * time.Minute
)

// demandProgress runs until the shards that have a majority owe nothing: no hold
// that they can end, no waiting job that fits, no analyst without a reply. With
// every node up, the groups must also be whole again.
func (w *world) demandProgress() {
	began := w.now
	healthy := w.healthyShards()
	allUp := !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.keptDown > 0 })
	fittingSince := map[*job]time.Duration{}
	for ; ; w.run(checkInterval) {
		owed := w.owedHold(began, healthy)
		if job := w.owedJob(fittingSince, healthy); job != "" {
			owed = job
		}
		for _, e := range w.clientCalls {
			if allUp || e.shard != everyShard && healthy[e.shard] {
				owed = "a reply to the " + e.name
			}
		}
		if allUp && len(w.model.superseded(w.latest().Version)) > 0 {
			owed = fmt.Sprint("leave to drop the replaced blocks of ", w.model.superseded(w.latest().Version))
		}
		if allUp && !w.whole() {
			owed = "groups with all their wanted members"
		}
		if owed == "" && w.now >= w.busyUntil {
			return
		}
		if w.now > began+2*jobPromise {
			failf("the cluster still owes %s\n%s", owed, w.describe())
		}
	}
}

// healthyShards says of each shard whether most of its nodes may run.
func (c *cluster) healthyShards() []bool {
	healthy := make([]bool, c.shards)
	for shard := range healthy {
		keptDown := func(id core.NodeID) bool { return c.node(id).keptDown > 0 }
		up := slices.DeleteFunc(slices.Clone(c.placement[groupOf(shard)]), keptDown)
		healthy[shard] = 2*len(up) > c.replicas
	}
	return healthy
}

// owedHold is promise 2. Its one exception is a hold whose home has no majority,
// and which every other shard of the job that has one holds too.
func (w *world) owedHold(began time.Duration, healthy []bool) (owed string) {
	for _, h := range w.model.holds {
		shards := ledger.ShardsOf(h.Claim.Charged(), w.shards)
		canTell := func(shard int) bool { return healthy[shard] && !w.model.holding(shard, h.Hold) }
		inDoubt := !healthy[h.Attempt.Home] && !slices.ContainsFunc(shards, canTell)
		if !healthy[h.shard] || inDoubt {
			continue
		}
		owed = fmt.Sprintf("the end of %v on shard %d", h.Hold, h.shard)
		overdue := w.now - max(began, h.since)
		w.report.LongestOverdue = max(w.report.LongestOverdue, overdue)
		if overdue > holdPromise {
			failf("after %v the cluster still owes %s\n%s", holdPromise, owed, w.describe())
		}
	}
	return owed
}

// owedJob is promise 5.
func (w *world) owedJob(fittingSince map[*job]time.Duration, healthy []bool) (owed string) {
	for _, j := range w.jobs {
		if healthy[j.home] && w.model.isOwedAnswer(j) {
			owed = "the stored answer of the charged " + j.String()
		}
		stopped := func(shard int) bool { return !healthy[shard] }
		if j.logged == nil || j.final != nil || j.hasClosed() || slices.ContainsFunc(j.shards, stopped) || !w.model.fits(j.claim) {
			delete(fittingSince, j)
			continue
		}
		if _, known := fittingSince[j]; !known {
			fittingSince[j] = w.now
		}
		owed = fmt.Sprintf("an answer to %v, which fits", j)
		waited := w.now - fittingSince[j]
		w.report.LongestFitting = max(w.report.LongestFitting, waited)
		if waited > jobPromise {
			failf("after %v the cluster still owes %s\n%s", jobPromise, owed, w.describe())
		}
	}
	return owed
}

func (m *model) isOwedAnswer(j *job) bool {
	return j.final.GetDraw() != nil && !j.stored && !j.abandoned && !m.mayRest(j)
}

// fits reports whether a claim is within the budget that is unlocked and not reserved, and its analyst's newest limit. A wide one must
// also leave a quarter of the share, times the part of the cap that is locked, and the vault must be in reach.
func (m *model) fits(claim *pb.Claim) bool {
	if claim.Project != 0 {
		return m.projects.fits(claim)
	}
	limit, _ := m.limitsSince(m.dataset().SettingsVersion, claim.Analyst)
	if claim.IsWide() && m.vault != nil && m.vault.outages > 0 || m.projects.needsReturns(claim, claim.Cost) {
		return false
	}
	return !m.anyPayer(claim, func(b *block, part *pb.Claim) bool {
		rise, open := b.spendWith(b.answered, part, m.latest().Version)-b.answered.spend(), b.unlocked
		if claim.IsWide() && !b.isLoaded {
			open = blockCap
		}
		kept := float64(m.wideLimit()) / 4 * float64(blockCap-open) / blockCap
		return b.spent+b.held+rise > min(open, blockCap-b.reserved) || b.spendWith(b.answeredBy[slotOf(claim.Analyst)], part, m.latest().Version)+b.held > limit ||
			claim.IsWide() && b.wide+b.wideReserved+claim.WideCost+int64(kept) > m.wideLimit()
	})
}

// whole reports whether each wanted node has a replica, and all of those know
// that they are the group's only members and all vote.
func (c *cluster) whole() bool {
	for shard := range c.shards {
		nodes := slices.Sorted(slices.Values(c.placement[groupOf(shard)]))
		current := func(member core.Member, id core.NodeID) bool {
			own, _ := c.node(id).status(shard)
			return !member.Learner && member.Replica == own.Replica
		}
		for _, id := range nodes {
			if status, _ := c.node(id).status(shard); !slices.EqualFunc(status.Members, nodes, current) {
				return false
			}
		}
	}
	return true
}

// outage takes a majority from one shard, at best between a job's holds and its
// decision, and demands progress of the others.
func (w *world) outage() {
	var victims []*node
	strike := func(shard int) {
		if victims != nil {
			return
		}
		w.count("fault: shard without a majority")
		nodes := w.placement[groupOf(shard)]
		for _, i := range w.random.Perm(len(nodes))[:len(nodes)/2+1] {
			victims = append(victims, w.node(nodes[i]))
			w.node(nodes[i]).keptDown++
			w.node(nodes[i]).kill(w.chance(0.5))
		}
	}
	w.weather.loss = pick(w.random, 0, 0.2)
	w.trap = strike
	w.work(4 * time.Second)
	w.run(1500 * time.Millisecond)
	strike(w.random.IntN(w.shards))
	w.trap, w.weather = nil, weather{}
	w.demandProgress()
	w.misuseUnindexedID()
	w.demandProgress()
	for _, n := range victims {
		n.keptDown--
		n.start()
	}
	w.demandProgress()
}

// misuseUnindexedID sends a used ID to another home while its index has no majority and
// both homes have. The second home must find the first.
func (w *world) misuseUnindexedID() {
	healthy := w.healthyShards()
	for _, first := range w.jobs {
		d := w.random.Int32N(w.newestDay() + 1)
		index, home := ledger.IndexShard(first.claim.Analyst, w.shards), ledger.Home(ledger.Days(d, d), w.shards)
		if first.logged != nil && len(first.id.jobs) == 1 && !first.isPurchase() &&
			!healthy[index] && healthy[first.home] && healthy[home] && home != first.home {
			w.count("job: ID misused while only its index was away")
			second := w.newJob(first.id, d, d)
			second.reachesFirst = true
			w.submit(second)
			return
		}
	}
}

// audit asks the leaders for every job and balance. The model sees the replies.
func (w *world) audit() {
	for _, id := range w.ids {
		w.lookUp(id)
	}
	w.demandProgress()
	w.awaitBalances("balances that are exactly the answers' cost", func(d int, used int64) bool {
		return used == w.model.blockOn(d).answered.spend()
	})
}

// awaitBalances reads the shards until they hold nothing, and each day's spend is right.
func (l *workload) awaitBalances(name string, right func(day int, used int64) bool) {
	l.ask(&clientCall{name: name, shard: everyShard}, func(t *task) error {
		dataset := t.view.DatasetByID(datasetID)
		if dataset == nil {
			return client.ErrBehind
		}
		days := l.catalogLog.chargeableDays()
		book, err := t.client.Settled(context.Background(), t.view.User(1), dataset, days)
		blocks := book.Blocks(days)
		if l.cluster.sharePercent > 0 && err == nil {
			blocks = everyBlock(book, days)
		}
		for _, block := range blocks {
			lacksWide := int64(block.Wide+block.Excess) < l.cluster.model.blockOn(int(block.Day)).answered.wide
			if block.Held != 0 || lacksWide || !right(int(block.Day), int64(block.AllSpent())) {
				return fmt.Errorf("a day is %+v", block)
			}
		}
		return err
	})
	l.cluster.await("the wait for "+name, time.Minute, func() bool { return len(l.clientCalls) == 0 })
}
