// Package replica runs a node's share of the cluster's Raft groups. The logic is
// in core, the log in raftlog and the machines' states in store. This package
// gives them goroutines, a clock, a disk and a network.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	"ration/internal/shipping"
)

type (
	NodeID         = core.NodeID
	GroupID        = core.GroupID
	Placement      = core.Placement
	Machine        = core.Machine
	MachineFactory = core.MachineFactory
	Status         = core.Status
	Member         = core.Member
	Failure        = core.Failure
)

const (
	defaultLogFileBytes = 64 << 20
	// After the disk has failed it is tried again, each time after a tenth of the
	// time that it has been failing, within these bounds.
	leastReopenPause, mostReopenPause = 2 * time.Second, time.Minute
	handOverTimeout                   = time.Second
	closeTimeout                      = 10 * time.Second
)

// LongestClose is how long Host.Close takes if the disk hangs.
const LongestClose = handOverTimeout + 2*closeTimeout

var (
	errNotStarted = errors.New("the node is starting")
	errStopped    = errors.New("the node's replicas are stopped")
)

// Config is what a Host needs.
type Config struct {
	// Dir holds the replicas' data, and nothing else.
	Dir string
	// MarkFile is created and kept up to date by the Host. It must be outside the
	// node's data folder, so that it shows when that is emptied or restored.
	MarkFile string
	// The cluster began with nodes 1 to FirstNodes, and with the placement Founding.
	// It is founded once all of those are up and blank.
	FirstNodes int
	Founding   Placement
	// Nodes returns a new list of the nodes that may have replicas.
	Nodes func() []NodeID
	// MayFound is true while the node has an operator's order to found the cluster.
	MayFound func() bool
	// NoProbation is that of core.Config.
	NoProbation bool
	// Salvage is given a state, with all of its committed entries applied, of which the
	// group has lost some to a rollback. It must only read the store. It is called every
	// second, also after restarts, until it returns nil, and the state is then deleted.
	// Without it the state is kept for good. Its context ends when the replicas stop.
	Salvage func(ctx context.Context, group GroupID, store kv.Store) error
	// Report is called in the same way, and only with Salvage, when this node has exposed another's disk
	// as rolled back after it had taken part in its groups.
	Report func(ctx context.Context, node NodeID, disk uint64) error

	// Zone, if set, returns a node's zone.
	Zone func(NodeID) string
	// Epoch, if set, returns a group's present epoch. SetPlacement must follow each change.
	Epoch func(GroupID) shipping.Epoch
	// Vault, if set, is where the logs of Gated machines are shipped, once HasVault is true. Its calls end with ctx.
	Vault    func(ctx context.Context) shipping.Files
	HasVault func() bool
	// LacksVault is as in core.Config.
	LacksVault func() bool
	// IsUpgraded, if set, is that of a shipping.Upgrader.
	IsUpgraded func() bool

	Transport *transport.Transport
	Machine   MachineFactory
	Logger    *slog.Logger // nil discards

	FS           vfs.FS // nil is the real file system
	LogFileBytes int64  // 0 is 64 MiB

	Memory      raftlog.Memory // nil is the machine's
	ConfirmWait time.Duration  // as in core.Config
	Stalled     func() bool    // as in core.Config
}

// Host runs a node's replicas and routes messages to the groups' leaders. If its
// disk fails it stops the replicas, goes on routing, and keeps trying to start
// them again. It is safe for concurrent use.
type Host struct {
	config   Config
	router   *core.Router
	session  atomic.Pointer[session] // nil while the replicas are stopped
	mender   atomic.Pointer[mender]  // nil unless their states are being fetched
	markFile raftlog.File
	memory   *machineMemory

	// uncheckedBoot is when the last session began, if its machine has booted and NoteBootChecked has not followed.
	uncheckedBoot atomic.Pointer[time.Time]

	borrowings sync.Map // from the name in its chunks to a borrowing

	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex      sync.Mutex
	placement  Placement // nil until it is set
	stopped    error     // why there is no session
	watchers   []func(GroupID)
	newLeaders []GroupID // that the watchers have not been told of
	leaderDue  chan struct{}
}

// New starts nothing, so the machines can be given the Host before they are built.
func New(config Config) *Host {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.LogFileBytes = cmp.Or(config.LogFileBytes, defaultLogFileBytes)
	memory := &machineMemory{markFile: config.MarkFile, logger: config.Logger}
	config.Memory = cmp.Or[raftlog.Memory](config.Memory, memory)
	h := &Host{config: config, memory: memory, stopped: errNotStarted, leaderDue: make(chan struct{}, 1)}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.router = core.NewRouter(config.Transport.Self(), config.Transport, config.Founding, config.Transport.Peers, h.noteLeader)
	return h
}

// Start opens the disk and starts the replicas. Data that is damaged or out of
// date is no error: it is set aside, and the node rejoins its groups. Nor is a disk
// that is full or failing: Err says so until it works.
func (h *Host) Start() error {
	lock, err := h.lock()
	if err != nil {
		return err
	}
	if h.markFile, err = h.openMarkFile(); err != nil {
		return errors.Join(err, lock.Close())
	}
	network := h.config.Transport
	network.Handle(transport.Route, h.router.Receive)
	network.Handle(transport.Raft, h.receive)
	network.Serve(transport.Snapshot, h.receiveChunk)
	network.OnChange(h.nodeChanged)
	network.OnSilent(h.router.NodeSilent)
	network.OnQuiet(h.nodeQuiet)
	if h.config.Memory == raftlog.Memory(h.memory) && h.config.ConfirmWait == 0 {
		h.watchForAbsence()
		h.memory.noteRunning()
		network.OnClock(h.compareClock)
	}
	err = h.begin(nil)
	if err != nil && !MayPass(err) && !errors.Is(err, raftlog.ErrStateLost) {
		h.cancel()
		h.tasks.Wait()
		return errors.Join(err, h.markFile.Close(), lock.Close())
	}
	h.tasks.Go(h.tick)
	h.tasks.Go(h.tellWatchers)
	h.tasks.Go(func() { h.supervise(lock, err) })
	return nil
}

// Send passes a message to the group's machine on its leader. It never blocks,
// and the message may be lost. The payload must not be changed afterwards.
func (h *Host) Send(group GroupID, payload []byte) { h.router.Send(h.present(group), payload) }

// OnLeader adds a function to call when a group's leader has been found anew,
// which is when messages to the group should be sent again.
func (h *Host) OnLeader(watcher func(GroupID)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.watchers = append(h.watchers, watcher)
}

// Leader returns the node believed to lead the group, or 0 while it is sought.
func (h *Host) Leader(group GroupID) NodeID { return h.router.Leader(h.present(group)) }

// Reachable is false while the group's leader has been sought for over a second.
func (h *Host) Reachable(group GroupID) bool { return h.router.Reachable(h.present(group)) }

// SetPlacement says where the groups should be, and keeps the map. Each leader
// steers its own group's members to it, and hands over to the preferred node.
func (h *Host) SetPlacement(placement Placement) {
	placement = h.presentPlacement(placement)
	h.router.SetPlacement(placement)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.placement = placement
	if s := h.session.Load(); s != nil {
		s.node.SetPlacement(placement)
	}
}

// Status describes this node's replicas, in the order of their groups.
func (h *Host) Status() []Status {
	if s := h.session.Load(); s != nil {
		return h.ofPresentEpochs(s.node.Status())
	}
	return nil
}

// Vouch is that of core.Node. The word also covers what the node keeps outside its replicas.
func (h *Host) Vouch() {
	if s := h.session.Load(); s != nil {
		s.node.Vouch()
		h.NoteBootChecked(h.UncheckedBoot())
	}
}

// Scrubbed reports whether all of the replicas' state has been read, and found
// sound, since they started.
func (h *Host) Scrubbed() bool {
	s := h.session.Load()
	return s != nil && s.scrubbed.Load()
}

// Slowness is that of core.Node.
func (h *Host) Slowness() (slow, outpaced bool) {
	if s := h.session.Load(); s != nil {
		return s.node.Slowness()
	}
	return false, false
}

// Hangs is that of core.Node.
func (h *Host) Hangs() bool {
	s := h.session.Load()
	return s != nil && s.node.Hangs()
}

// Disk names the history of this node's data, and changes if that is set aside. It is 0
// while the replicas are stopped.
func (h *Host) Disk() uint64 {
	s := h.session.Load()
	if s == nil {
		return 0
	}
	return s.log.Mark().Disk
}

// Lineage names the founding that this node's data comes from. It is 0 until the node
// has heard of one.
func (h *Host) Lineage() uint64 { return h.router.Lineage() }

// Err says why the replicas are stopped, or is nil while they run.
func (h *Host) Err() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.stopped
}

// Close hands over the groups that this node leads, and stops. The transport
// should be closed after it.
func (h *Host) Close() {
	if s := h.session.Load(); s != nil {
		s.node.Retire()
		for deadline := time.Now().Add(handOverTimeout); s.node.HandingOver() && time.Now().Before(deadline); {
			time.Sleep(core.TickInterval / 10)
		}
	}
	h.Abandon()
}

// Abandon stops without handing over. It does not wait for ever on a disk that is
// full or hangs, since nothing that was acknowledged depends on closing.
func (h *Host) Abandon() {
	h.cancel()
	stopped := make(chan struct{})
	go func() {
		h.tasks.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(2 * closeTimeout):
		h.config.Logger.Warn("gave up waiting for the disk")
	}
}

// begin opens a session. cause is why the last one ended.
func (h *Host) begin(cause error) error {
	if err := h.repair(cause); err != nil {
		return errors.Join(cause, err)
	}
	s, err := h.openSession()
	switch stateLost := errors.Is(err, raftlog.ErrStateLost); {
	case stateLost && errors.Is(cause, raftlog.ErrStateLost):
		return h.begin(fmt.Errorf("%w: the fetched states are no better: %v", raftlog.ErrUntrusted, err))
	case stateLost: // it may have to wait for peers, which Start must not
	case errors.Is(err, raftlog.ErrUntrusted) && !errors.Is(cause, raftlog.ErrUntrusted):
		return h.begin(err)
	}
	h.mutex.Lock()
	if err != nil {
		h.stopped = err
		h.mutex.Unlock()
		return err
	}
	if h.placement != nil {
		s.node.SetPlacement(h.placement)
	}
	h.stopped = nil
	h.session.Store(s)
	h.mutex.Unlock()
	h.stopIfTimeWasLost()
	s.node.Tick(time.Now())
	return nil
}

// repair gives up no more than it must of data that a session could not trust.
func (h *Host) repair(cause error) error {
	if errors.Is(cause, raftlog.ErrStateLost) {
		if cause = h.mend(cause); !errors.Is(cause, raftlog.ErrUntrusted) {
			return cause
		}
	}
	if errors.Is(cause, raftlog.ErrUntrusted) {
		return h.setAside(cause)
	}
	return nil
}

// supervise keeps a session going. failure is why the first did not begin, if it didn't.
func (h *Host) supervise(lock io.Closer, failure error) {
	defer lock.Close()
	defer h.markFile.Close()
	defer h.memory.close()
	if failure != nil && !h.restart(failure) {
		return
	}
	for h.restart(h.serve(h.session.Load())) {
	}
}

// restart returns true once there is a session again, or false at Close.
func (h *Host) restart(cause error) bool {
	if errors.Is(cause, core.ErrSecondFounding) || errors.Is(cause, ErrReplaced) {
		h.config.Logger.Error("the replicas are stopped", "error", cause)
		<-h.ctx.Done()
	}
	failedAt := time.Now()
	for err, first := cause, true; h.ctx.Err() == nil; first = false {
		if !first || !errors.Is(cause, raftlog.ErrUntrusted) && !errors.Is(cause, errLostTime) {
			h.config.Logger.Error("the replicas are stopped until the disk works again", "error", err)
			select {
			case <-time.After(min(max(time.Since(failedAt)/10, leastReopenPause), mostReopenPause)):
			case <-h.ctx.Done():
				return false
			}
		}
		if err = h.begin(cause); err == nil {
			return true
		}
		if !errors.Is(err, cause) { // that is dealt with, and must not be again
			cause = err
		}
	}
	return false
}

// serve waits for a session to end, and returns why it did.
func (h *Host) serve(s *session) error {
	defer context.AfterFunc(h.ctx, func() { s.cancel(errClosed) })()
	<-s.ctx.Done()
	cause := context.Cause(s.ctx)
	h.mutex.Lock()
	h.stopped = cause
	h.session.Store(nil)
	h.mutex.Unlock()
	if err := s.finish(); err != nil {
		h.config.Logger.Warn("could not close the replicas' files", "error", err)
	}
	return cause
}

func (h *Host) tick() {
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-h.ctx.Done():
			return
		}
		h.router.Tick()
		if s := h.session.Load(); s != nil {
			s.node.Tick(time.Now())
		}
	}
}

func (h *Host) receive(from NodeID, payload []byte) {
	if s := h.session.Load(); s != nil && !s.isFromBeforeLostTime() {
		s.node.Receive(from, payload)
	}
}

func (h *Host) receiveChunk(_ context.Context, from NodeID, payload []byte) ([]byte, error) {
	chunk := new(SnapshotChunk)
	if err := proto.Unmarshal(payload, chunk); err != nil {
		return nil, err
	}
	if b, found := h.borrowings.Load(chunk.Store); found && chunk.Wanted == nil {
		return nil, b.(borrowing).receiveChunk(chunk)
	}
	if m := h.mender.Load(); m != nil {
		return nil, m.receiveChunk(chunk)
	}
	s := h.session.Load()
	if s == nil || s.isFromBeforeLostTime() || !s.enter() {
		return nil, errStopped
	}
	defer s.tasks.Done()
	if chunk.Wanted != nil {
		return nil, s.lend(from, chunk)
	}
	return nil, s.receiveChunk(from, chunk)
}

func (h *Host) nodeChanged(node NodeID, up bool) {
	if h.ctx.Err() != nil {
		return
	}
	if !up {
		h.router.NodeDown(node)
	}
	switch s := h.session.Load(); {
	case s == nil:
	case up:
		s.node.NodeUp(node)
	default:
		s.node.NodeDown(node)
	}
}

func (h *Host) nodeQuiet(node NodeID) {
	if s := h.session.Load(); s != nil {
		s.node.NodeQuiet(node)
	}
}

// noteLeader leaves the watchers to their own goroutine, so that they may take
// locks that are held around Send.
func (h *Host) noteLeader(group GroupID) {
	h.mutex.Lock()
	if !slices.Contains(h.newLeaders, group) {
		h.newLeaders = append(h.newLeaders, group)
	}
	h.mutex.Unlock()
	nudge(h.leaderDue)
}

func (h *Host) tellWatchers() {
	for {
		select {
		case <-h.leaderDue:
		case <-h.ctx.Done():
			return
		}
		h.mutex.Lock()
		groups, watchers := h.newLeaders, h.watchers
		h.newLeaders = nil
		h.mutex.Unlock()
		for _, group := range groups {
			for _, watcher := range watchers {
				watcher(group.Base())
			}
		}
	}
}
