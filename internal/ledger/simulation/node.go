package simulation

import (
	"errors"
	"log/slog"
	"maps"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/ledger/client"
)

// A node is a machine, which outlives its processes.
type node struct {
	*world
	site    *site
	id      core.NodeID
	disk    *disk
	mark    *file
	memory  raftlog.MapMemory
	process *process // nil while it is down

	spare   bool // it has not been added to the cluster yet
	drained bool

	// What the catalog has told it.
	placement core.Placement
	view      *catalog.View

	// statuses are the last that its replicas gave. Harm to its disk clears them.
	statuses []core.Status
	harmed   bool // ever
	backups  []backup

	// The faults in force. Those that may overlap are counted.
	fuse                                    int // writes and sends until it crashes; 0 is never
	keptDown, pauses, failingDisk, slowDisk int
	catalogCuts, vaultCuts                  int
	clockOffset, syncDelay                  time.Duration
}

// A process is what replica.Host is in production: it gives a core.Node its time,
// disk and network.
type process struct {
	*node
	router   *core.Router
	log      *raftlog.Log
	stores   *stores
	replicas *core.Node // nil if the disk could not be opened
	failure  error

	client    *client.Client
	salvaging []uint64 // kept stores

	startedAt time.Duration
	postponed []func() // while it is paused
	silence   []int    // ticks, by peer
	woken     map[core.GroupID]bool
	syncDue   bool
	busyUntil time.Duration // in a timed run
}

// crash is the panic that ends a process in the middle of a step.
type crash struct{}

// A cluster is the machines of a run, and the model that checks what they do.
type cluster struct {
	*simulator

	shape
	nodes     []*node // nodes[i] has the ID i+1
	strays    []*node // the machines of a lost site, while analysts can reach them again
	placement core.Placement
	model     *model
}

func (c *cluster) nodeIDs() (ids []core.NodeID) {
	for _, n := range c.nodes {
		ids = append(ids, n.id)
	}
	return ids
}

func (n *node) start() {
	if n.process != nil || n.keptDown > 0 || n.spare {
		return
	}
	p := &process{node: n, startedAt: n.now, silence: make([]int, len(n.nodes)), woken: map[core.GroupID]bool{}}
	n.process = p
	n.logf("node %d starts", n.id)
	p.client = client.New(n.id, host{p}, n.relays)
	p.client.Finisher.Serve(worker{p})
	p.useIntents()
	p.client.ArrangeRelays(n.view, n.view.Placement)
	p.router = core.NewRouter(n.id, p, n.presentPlacement(), n.nodeIDs, func(group core.GroupID) { p.client.LeaderChanged(shardOf(group)) })
	p.step(func() {
		if p.failure = p.openDisk(); p.failure == nil {
			p.tick()
		}
	})
}

// confirmWait is far shorter than a real node's, so that the promises can be checked as strictly after a power cut as after a kill.
const confirmWait = 2 * time.Second

func (p *process) openDisk() (err error) {
	if p.memory == nil {
		p.memory = raftlog.MapMemory{}
	}
	p.log, err = raftlog.Open(raftlog.Config{
		Folder: folder{p}, MarkFile: handle{p.mark, p}, LogFileBytes: p.logFileBytes, KeptLogFiles: 2,
		Memory: p.memory, Random: p.drawID, Wake: p.syncSoon,
	})
	if err != nil {
		return err
	}
	p.stores = &stores{process: p, committed: maps.Clone(p.disk.stores), dropped: map[uint64]bool{}}
	logger := slog.New(slog.DiscardHandler)
	if p.trace != nil {
		options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: p.virtualTime}
		logger = slog.New(slog.NewTextHandler(p.trace, options)).With("node", p.id)
	}
	p.replicas, err = core.NewNode(core.Config{
		Self: p.id, Log: p.log, Stores: p.stores, Network: p, Runner: p, Router: p.router, Machine: p.newMachine,
		FirstNodes: p.firstNodes, Founding: p.founding, MayFound: func() bool { return !p.site.restored }, Placement: p.presentPlacement(),
		Random: p.drawID, Logger: logger, SavepointBytes: int(p.logFileBytes / 2), ConfirmWait: confirmWait,
	})
	return err
}

func (s *simulator) virtualTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, s.now)
	}
	return attribute
}

func (s *simulator) drawID() uint64 { return max(1, s.random.Uint64()) }

func (p *process) later(delay time.Duration, action func()) { p.schedule(delay, p, action) }

// step runs an action unless the process has ended or is paused.
func (p *process) step(action func()) {
	if p.process != p {
		return
	}
	if p.pauses > 0 {
		p.postponed = append(p.postponed, action)
		return
	}
	if p.now < p.busyUntil {
		p.later(p.busyUntil-p.now, action)
		return
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case crash:
			p.count("fault: crash inside a step")
			p.kill(p.chance(0.5))
			p.after(p.between(0, 2*time.Second), p.start)
		default:
			panic(cause)
		}
	}()
	action()
	if p.failure != nil {
		p.restartAfterFailure()
	}
}

func (n *node) burnFuse() {
	if n.fuse > 0 {
		if n.fuse--; n.fuse == 0 {
			panic(crash{})
		}
	}
}

func (p *process) Fail(err error) { p.failure = err }

const diskSetAside = "recovery: disk set aside"

func (p *process) restartAfterFailure() {
	p.logf("node %d stops: %v", p.id, p.failure)
	if errors.Is(p.failure, core.ErrSecondFounding) {
		failf("the cluster was founded twice: %v", p.failure)
	}
	if errors.Is(p.failure, core.ErrReplaced) {
		if !p.site.lost {
			failf("node %d gives way to the machines that it has replaced", p.id)
		}
		p.count("recovery: replaced machine stopped")
		p.switchOff()
		return
	}
	if errors.Is(p.failure, raftlog.ErrUntrusted) {
		if !p.harmed {
			failf("node %d gave up a disk that lost nothing: %v", p.id, p.failure)
		}
		p.count(diskSetAside)
		if raftlog.Condemn(handle{p.mark, p}) == nil {
			p.disk, p.statuses = newDisk(), nil
		}
	}
	p.kill(false)
	p.after(p.between(0, 300*time.Millisecond), p.start)
}

// kill ends the node's process. Its connections are reset unless the power is cut.
func (n *node) kill(powerCut bool) {
	n.logf("node %d is down (power cut: %v)", n.id, powerCut)
	n.process = nil
	if powerCut {
		for _, name := range n.disk.names() {
			n.disk.files[name].losePower(n.world)
		}
		n.mark.losePower(n.world)
		n.memory = nil
		return
	}
	for _, peer := range n.site.machines {
		if p := peer.process; p != nil && n.link(n.id, peer.id).cuts == 0 {
			p.later(n.between(0, 2*time.Millisecond), func() { p.peerDown(n.id) })
		}
	}
}

func (n *node) resume() {
	if n.pauses--; n.pauses > 0 || n.process == nil {
		return
	}
	for _, action := range n.process.postponed {
		n.process.later(0, action)
	}
	n.process.postponed = nil
}

func (p *process) tick() {
	p.later(core.TickInterval+p.between(-time.Millisecond, time.Millisecond), p.tick)
	p.watchPeers()
	for _, kept := range p.replicas.Kept() {
		p.salvage(kept)
	}
	p.router.Tick()
	p.replicas.Tick(p.clock())
	// Until its peers have had their say, a harmed node may show replicas that it lost.
	if !p.harmed || p.now > p.startedAt+time.Second {
		p.statuses = p.replicas.Status()
	}
}

var epoch = time.Unix(1_800_000_000, 0)

func (p *process) clock() time.Time { return epoch.Add(p.now + p.clockOffset) }

func (p *process) Wake(group core.GroupID) {
	if !p.woken[group] {
		p.woken[group] = true
		p.later(p.between(0, 200*time.Microsecond), func() {
			p.woken[group] = false
			p.replicas.Run(group, p.clock())
		})
	}
}

func (n *node) diskDelay() time.Duration {
	if n.slowDisk > 0 {
		return n.between(50*time.Millisecond, 600*time.Millisecond)
	}
	return n.between(100*time.Microsecond, 3*time.Millisecond)
}

func (p *process) syncSoon() {
	if p.syncDue {
		return
	}
	p.syncDue = true
	took := p.diskDelay() + p.syncDelay
	if p.timing != nil {
		took = p.timeSync()
	}
	p.later(took, func() {
		p.syncDue = false
		p.replicas.NoteSync(took)
		rotated, err := p.log.Sync()
		p.failure = err
		if rotated {
			p.later(p.diskDelay(), func() { p.failure = p.log.Trim(p.stores.flush()) })
		}
	})
}

func (p *process) Flush(done func()) {
	p.later(p.diskDelay(), func() {
		p.stores.flush()
		done()
	})
}

// present returns a shard's Raft group in the epoch that the node knows of.
func (n *node) present(shard int) core.GroupID { return groupOf(shard).In(n.view.Epoch(shard)) }

func (n *node) presentPlacement() core.Placement {
	placement := core.Placement{}
	for group, nodes := range n.placement {
		placement[n.present(shardOf(group))] = nodes
	}
	return placement
}

func (n *node) status(shard int) (core.Status, bool) {
	for _, status := range n.statuses {
		if status.Group == groupOf(shard).In(n.latest().Epoch(shard)) {
			return status, true
		}
	}
	return core.Status{}, false
}
