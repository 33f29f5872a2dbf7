package clustersim

import (
	"fmt"
	"slices"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/day"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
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
	healthy := make([]bool, w.shards)
	for shard := range healthy {
		up := slices.DeleteFunc(slices.Clone(w.placement[groupOf(shard)]), func(id core.NodeID) bool { return w.node(id).keptDown > 0 })
		healthy[shard] = 2*len(up) > w.replicas
	}
	allUp := !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.keptDown > 0 })
	fittingSince := map[*job]time.Duration{}
	for ; ; w.run(checkInterval) {
		owed := w.owedHold(began, healthy)
		if job := w.owedJob(fittingSince, healthy); job != "" {
			owed = job
		}
		if i := slices.IndexFunc(w.open, func(c *call) bool { return healthy[c.shard] && c.reply == nil }); i >= 0 {
			owed = fmt.Sprintf("a reply to %v", w.open[i].request)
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

// owedHold is promise 2. Its one exception is a hold whose home has no majority,
// and which every other shard of the job that has one holds too.
func (w *world) owedHold(began time.Duration, healthy []bool) (owed string) {
	for _, h := range w.model.holds {
		shards := ledger.ShardsOf(ledger.Days(h.Claim.First, h.Claim.Last), w.shards)
		inDoubt := !healthy[h.Attempt.Home] && !slices.ContainsFunc(shards, func(shard int) bool { return healthy[shard] && !w.model.holding(shard, h.Hold) })
		if !healthy[h.shard] || inDoubt {
			continue
		}
		owed = fmt.Sprintf("the end of %v on shard %d", h.Hold, h.shard)
		overdue := w.now - max(began, h.since)
		if w.report.LongestOverdue = max(w.report.LongestOverdue, overdue); overdue > holdPromise {
			failf("after %v the cluster still owes %s\n%s", holdPromise, owed, w.describe())
		}
	}
	return owed
}

// owedJob is promise 5.
func (w *world) owedJob(fittingSince map[*job]time.Duration, healthy []bool) (owed string) {
	for _, j := range w.jobs {
		if j.final.GetState() == pb.State_STATE_ANSWERED && !j.stored && healthy[j.home] {
			owed = fmt.Sprintf("the stored answer of %v, which is charged", j.Job)
		}
		fits := j.logged && j.final == nil &&
			!slices.ContainsFunc(j.shards, func(shard int) bool { return !healthy[shard] }) &&
			!slices.ContainsFunc(w.model.blocksOf(j.Claim), func(b block) bool { return b.spent+b.held+j.Claim.Cost > b.unlocked })
		if !fits {
			delete(fittingSince, j)
			continue
		}
		if _, known := fittingSince[j]; !known {
			fittingSince[j] = w.now
		}
		owed = fmt.Sprintf("an answer to %v, which fits", j.Job)
		waited := w.now - fittingSince[j]
		if w.report.LongestFitting = max(w.report.LongestFitting, waited); waited > jobPromise {
			failf("after %v the cluster still owes %s\n%s", jobPromise, owed, w.describe())
		}
	}
	return owed
}

// whole reports whether each wanted node has a replica, and all of those know
// that they are the group's only members and all vote.
func (w *world) whole() bool {
	for shard := range w.shards {
		nodes := slices.Sorted(slices.Values(w.placement[groupOf(shard)]))
		current := func(member core.Member, id core.NodeID) bool {
			own, _ := w.node(id).status(shard)
			return !member.Learner && member.Replica == own.Replica
		}
		for _, id := range nodes {
			if status, _ := w.node(id).status(shard); !slices.EqualFunc(status.Members, nodes, current) {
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
	w.weather.loss = pick(w, 0, 0.2)
	w.trap = strike
	w.work(4 * time.Second)
	w.run(1500 * time.Millisecond)
	strike(w.random.IntN(w.shards))
	w.trap, w.weather = nil, weather{}
	w.demandProgress()
	for _, n := range victims {
		n.keptDown--
		n.start()
	}
	w.demandProgress()
}

// audit asks the leaders for every job and balance. The model sees the replies.
func (w *world) audit() {
	for _, j := range w.jobs {
		w.ask(j, func(*node) *pb.Request { return j.lookup() })
	}
	w.demandProgress()
	for shard := range w.shards {
		var c *call
		w.await("a read of the balances", time.Minute, func() bool {
			if c != nil && c.reply != nil && w.agrees(c.reply) {
				return true
			}
			c = w.call(pick(w, w.nodes...), nil, shard, w.readAll(pb.Freshness_FRESHNESS_SETTLED))
			return false
		})
	}
}

// agrees reports whether a shard's balances are exactly the cost of the answers.
func (w *world) agrees(balance *pb.Reply) bool {
	for _, run := range balance.GetSnapshot().GetRuns() {
		for i, used := range run.Used {
			if run.Held[i] != 0 || used != w.model.blocks[int(run.Run)*day.RunDays+i].answered {
				return false
			}
		}
	}
	return balance.Status == pb.Status_STATUS_OK
}
