// Package simulation runs the production Raft log, replicas, router, ledger, scheduler,
// the ledger's client and relays one step at a time, in virtual time, with every choice drawn
// from a seed. The network, the files, Pebble, the catalog's group and the scans are stand-ins.
//
// A run has a storm of faults. It may then have maintenance, an outage in which one shard
// has no majority, and a rollback that loses charges. RunWithVault and RunWithLostSite have restores. A model checks safety at every committed
// entry and every reply. After each phase the cluster must keep its promises of progress.
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/cluster/replica/core"
	"ration/internal/day"
	"ration/internal/ledger/client/relay"
)

// Report is what a run did. The same seed always gives the same one.
type Report struct {
	Violation string         // empty if every check held
	Counts    map[string]int // of faults, outcomes and recoveries, by name
	Events    int
	Elapsed   time.Duration
	// LongestHold is the longest life of a hold, faults included. LongestOverdue
	// is the longest that one lasted once the promise to return it applied.
	LongestHold, LongestOverdue time.Duration
	// LongestFitting is the longest that a job waited while it fitted and the
	// promise to schedule it applied.
	LongestFitting time.Duration
}

// A simulator has a run's virtual time, its events and its one source of chance. It knows nothing of Ration.
type simulator struct {
	random *rand.Rand
	trace  io.Writer
	report *Report

	now       time.Duration
	agenda    agenda
	running   *task // the last to have been resumed
	stopTasks []func()
}

// Run plays one seed. If trace is not nil it is told what happens.
func Run(seed uint64, trace io.Writer) Report { return play(seed, trace, (*world).withoutVault) }

func play(seed uint64, trace io.Writer, phases func(*world)) (report Report) {
	w := newWorld(seed, trace, &report)
	report.Counts = map[string]int{}
	w.hasOwnIDs = seed%2 == 1
	if seed%3 == 0 {
		w.release = catalog.OldestPeer
	}
	defer func() {
		defer w.endTasks()
		report.Elapsed = w.now
		switch cause := recover().(type) {
		case nil:
		case violation:
			report.Violation = fmt.Sprintf("at %v: %s", w.now, cause)
		default:
			report.Violation = fmt.Sprintf("at %v: panic: %v\n%s", w.now, cause, debug.Stack())
		}
	}()
	phases(w)
	return report
}

func (w *world) withoutVault() {
	w.found()
	w.storm(faults)
	if w.reckless {
		w.run(5 * time.Second)
		return
	}
	w.demandProgress()
	if w.chance(0.3) {
		w.maintain()
	}
	if w.chance(0.5) {
		w.outage()
	}
	w.audit()
	if w.chance(0.15) {
		w.forkHistory()
	}
}

func (s *simulator) endTasks() {
	for _, stop := range s.stopTasks {
		stop()
	}
}

// violation is the panic that ends a run.
type violation string

func failf(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

type world struct {
	simulator
	cluster
	catalogLog
	network
	nemesis
	workload

	vault    *vault    // nil in a run without one
	projects *projects // likewise
	upkeep   *upkeep   // likewise
	timing   *timing   // likewise
}

// shape is what stays the same through a run.
type shape struct {
	shards, replicas int
	firstNodes       int
	founding         core.Placement
	logFileBytes     int64
	relays           relay.Thresholds
	// reckless runs destroy disks even if that ends a majority for good. They
	// are checked for safety alone.
	reckless      bool
	sliced        bool            // see RunWithSlices
	sharePercent  int64           // see RunWithWideCharges
	resizes       bool            // see RunWithResizes, in which replicas changes
	losesSite     bool            // see RunWithLostSite
	apart         bool            // see RunWithVetoes, in which shards share no node and there is no allowance
	checksWaiting bool            // see RunWithChecks
	sharing       *budget.Sharing // see RunWithSharedTables
}

// groupOf is a shard's first group, under which the world keeps its placement.
func groupOf(shard int) core.GroupID { return catalog.ShardGroup(shard) }
func shardOf(group core.GroupID) int { return catalog.ShardOf(group.Base()) }

// found draws a cluster and starts it. A node may crash meanwhile.
func (w *world) found() {
	w.shards, w.replicas = pick(w.random, 1, 2, 3, 3, 4), pick(w.random, 3, 3, 3, 5)
	if w.resizes {
		w.replicas = manyReplicas
	}
	w.logFileBytes, w.reckless = pick[int64](w.random, 1<<10, 4<<10, 16<<10), w.chance(0.1)
	w.firstNodes = w.replicas + pick(w.random, 0, 1, 2, 3)
	if w.apart {
		w.shards, w.replicas, w.reckless = pick(w.random, 2, 2, 3), 3, false
		w.firstNodes = w.shards * w.replicas
	}
	first := &site{}
	for i := range w.firstNodes + pick(w.random, 0, 0, 1, 2) {
		w.addMachine(first).spare = i >= w.firstNodes
	}
	w.nodes = first.machines
	w.spared = pick(w.random, w.nodes[:w.firstNodes]...)
	w.placement = core.Placement{}
	for shard := range w.shards {
		if w.placement[groupOf(shard)] = w.drawPlacement(); w.apart {
			w.placement[groupOf(shard)] = w.nodeIDs()[shard*w.replicas:][:w.replicas]
		}
	}
	w.founding = w.placement
	w.network = newNetwork(len(w.nodes))
	w.relays = relay.ThresholdsFor(1)
	if w.chance(0.4) {
		w.relays = relay.Thresholds{BusyMessages: pick(w.random, 0, 2, 6)}
	}
	w.days = int32(day.RunDays * (w.shards + pick(w.random, 0, 1)))
	w.meanCost = pick[int64](w.random, blockCap/100, blockCap/30, blockCap/10)
	w.commandChance = pick(w.random, 0, 0.05, 0.1, 0.25)
	w.model = newModel(w)
	w.logf("%d nodes, %+v", len(w.nodes), w.shape)
	w.foundCatalog()
	w.followPins()
	w.followStuck()
	for _, n := range w.nodes {
		n.placement = w.placement
		w.after(w.between(0, 300*time.Millisecond), n.start)
	}
	for range pick(w.random, 0, 0, 1, 3) {
		pick(w.random, w.nodes[0], pick(w.random, w.nodes...)).fuse = 1 + w.random.IntN(pick(w.random, 30, 100))
	}
	w.await("the founding", time.Minute, func() bool {
		return w.whole() && w.spared.process != nil && w.spared.process.router.Lineage() != 0
	})
}

func (c *cluster) drawPlacement() (nodes []core.NodeID) {
	candidates := c.inService()
	for _, i := range c.random.Perm(len(candidates))[:c.replicas] {
		nodes = append(nodes, candidates[i].id)
	}
	return nodes
}

func (c *cluster) node(id core.NodeID) *node { return c.nodes[id-1] }

func (s *simulator) chance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *simulator) between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.random.Int64N(int64(most-least)+1))
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (s *simulator) logf(format string, args ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (s *simulator) count(name string) { s.report.Counts[name]++ }

// after schedules something that happens whatever the nodes do.
func (s *simulator) after(delay time.Duration, action func()) { s.schedule(delay, nil, action) }

// mostPending ends a run in which two nodes answer each other for ever, while the network
// repeats their messages. It would otherwise use all of the machine's memory.
const mostPending = 50_000

func (s *simulator) schedule(delay time.Duration, owner *process, action func()) {
	if len(s.agenda) == mostPending {
		failf("messages multiply without end")
	}
	s.report.Events++
	heap.Push(&s.agenda, &event{s.now + delay, s.report.Events, owner, action})
}

func (s *simulator) run(duration time.Duration) {
	end := s.now + duration
	for len(s.agenda) > 0 && s.agenda[0].at <= end {
		next := heap.Pop(&s.agenda).(*event)
		s.now = next.at
		if next.owner == nil {
			next.action()
		} else {
			next.owner.step(next.action)
		}
	}
	s.now = end
}

const checkInterval = 100 * time.Millisecond

func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	for deadline := c.now + limit; !done(); c.run(checkInterval) {
		if c.now > deadline {
			failf("%s did not end within %v\n%s", what, limit, c.describe())
		}
	}
}

func (c *cluster) describe() (text string) {
	for _, n := range c.nodes {
		text += fmt.Sprintf("node %d, running %v: %+v\n", n.id, n.process != nil, n.statuses)
	}
	return text + fmt.Sprint("placement ", c.placement)
}

type event struct {
	at     time.Duration
	order  int
	owner  *process
	action func()
}

// agenda is a heap, soonest first.
type agenda []*event

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a agenda) Swap(i, j int)  { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(item any) { *a = append(*a, item.(*event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func newWorld(seed uint64, trace io.Writer, report *Report) *world {
	w := &world{simulator: simulator{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, report: report}}
	w.linkParts()
	return w
}

// linkParts gives each part the earlier ones that it uses. None has the world itself, which must not be copied afterwards.
func (w *world) linkParts() {
	w.cluster.simulator = &w.simulator
	w.catalogLog.simulator, w.catalogLog.cluster = &w.simulator, &w.cluster
	w.nemesis.simulator, w.nemesis.cluster, w.nemesis.catalogLog, w.nemesis.network = &w.simulator, &w.cluster, &w.catalogLog, &w.network
	w.workload.simulator, w.workload.cluster, w.workload.catalogLog = &w.simulator, &w.cluster, &w.catalogLog
}
