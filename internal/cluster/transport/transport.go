// Package transport carries messages and calls between nodes, as frames over TCP with
// mutual TLS.
//
// On a small machine the cost is in packets and system calls, and hardly in bytes. So a
// pair of nodes shares a few connections, and whatever is queued while one is being written
// goes in the next write: a busy connection batches by itself, and an idle one adds no delay.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/cluster/pki"
)

// NodeID names a node for the life of the cluster. IDs start at 1.
type NodeID uint32

// Kind says which part of a node a message or call is for. The numbers are on
// the wire, so new kinds go at the end.
type Kind uint8

const (
	Raft     Kind = iota + 1 // between the replicas of a group
	Route                    // to a group's leader, and the search for it
	Snapshot                 // a group's state, for a replica that is far behind
	Catalog
	JobReply
	Scan
	Block
	Status
	Answer
	Job   // a client's, which a busy node passes on
	Vault // one that is about to be attached
	BucketScan
	BucketFile // whose number and size follow from rows, as those of Block do
	LoadQueue
	Waiters  // whether a PostgreSQL connection waits for a job
	VaultKey // for a node that lacks the newest
	VaultDetour
	Vocabulary
	Vouch // an operator's word that a machine was not rolled back
	SecurityLog
	Place // in the cluster's window
)

// MaxPayloadBytes bounds a call's request and its reply.
const MaxPayloadBytes = 256 << 20

var (
	// ErrUnreachable means that the connection could not be made, or broke. The
	// peer may have carried the call out.
	ErrUnreachable = errors.New("node is unreachable")
	ErrTooLarge    = errors.New("payload is over 256 MiB")
)

// Config is what a Transport needs. The node's ID is the one in its certificate.
type Config struct {
	Credentials pki.Credentials
	Listener    net.Listener // the Transport closes it
	Logger      *slog.Logger
	// Dial opens a connection to a peer's address. Nil means plain TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Lossless, if set, reports whether the network is known to lose nothing, as a test's may be.
	// A peer's silence then shows only that it is slow.
	Lossless func() bool
	// Replaced, if set, is called when another process is found at this node's address. It must not block.
	Replaced func()
}

// Transport is one node's end of all its connections. It is safe for concurrent
// use. A payload passed to it must not be changed afterwards, and a payload
// that it hands over may be kept but not changed.
type Transport struct {
	config      Config
	self        NodeID
	instance    uint64
	tls         *tls.Config
	ctx         context.Context // ends at Close
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
	counts      counts
	clocks      clocks
	handlers    [256]atomic.Pointer[func(NodeID, []byte)]
	onQuiet     atomic.Pointer[func(NodeID)]
	lastSilence atomic.Pointer[time.Time] // when a peer last became Silent
	excluded    atomic.Pointer[[]NodeID]
	servers     [256]atomic.Pointer[func(context.Context, NodeID, []byte) ([]byte, error)]
	// lateness is this node's, and usualLateness the median of all nodes'. Both are nanoseconds.
	lateness, usualLateness atomic.Int64
	isWarming               atomic.Bool
	// Only the monitor uses these.
	beats, warnedAt int

	mutex           sync.RWMutex
	addresses       map[NodeID]string
	peers           map[NodeID]*peer // those ever talked to
	watchers        []func(NodeID, bool)
	silenceWatchers []func(NodeID)
	changed         chan struct{} // wakes the monitor when a peer may have gone up or down
}

// New starts serving on the listener. Until a kind has a handler its messages
// are dropped and its calls fail.
func New(config Config) (*Transport, error) {
	self, tlsConfig, err := config.Credentials.TLS()
	if err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	t := &Transport{
		config:   config,
		self:     NodeID(self),
		instance: max(1, rand.Uint64()),
		tls:      tlsConfig,
		peers:    map[NodeID]*peer{},
		changed:  make(chan struct{}, 1),
		warnedAt: -warningBeats,
	}
	t.tls.NextProtos, t.tls.VerifyConnection = []string{protocol}, verifyProtocol
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.tasks.Go(t.acceptAll)
	t.tasks.Go(t.monitor)
	return t, nil
}

// Self is this node's ID.
func (t *Transport) Self() NodeID { return t.self }

// SetPeers replaces the addresses that are dialled, and keeps the map. A node
// without an address is still answered over the connections that it makes.
func (t *Transport) SetPeers(addresses map[NodeID]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addresses = addresses
}

// Peers lists, in order, the nodes that have an address.
func (t *Transport) Peers() []NodeID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Sorted(maps.Keys(t.addresses))
}

// Exclude replaces the nodes that have been removed from the cluster, and keeps
// the slice. Though their certificates are valid, no message passes to or from
// them, and calls either way fail with ErrExcluded.
func (t *Transport) Exclude(nodes []NodeID) { t.excluded.Store(&nodes) }

func (t *Transport) excludes(node NodeID) bool {
	nodes := t.excluded.Load()
	return nodes != nil && slices.Contains(*nodes, node)
}

// Handle sets what receives the messages of a kind. It must not block, and runs
// on the sender's goroutine when a node sends to itself.
func (t *Transport) Handle(kind Kind, handler func(from NodeID, payload []byte)) {
	t.handlers[kind].Store(&handler)
}

// Send never blocks. Messages of one kind to one node arrive in order while its connection
// lasts, and are dropped if it is unreachable or too much is queued for it. One
// that takes a detour may arrive twice.
func (t *Transport) Send(to NodeID, kind Kind, payload []byte) {
	if to == t.self {
		t.deliver(to, kind, payload)
	} else if len(payload) <= MaxPayloadBytes && !t.excludes(to) {
		p := t.peer(to)
		message := frame{verb: verbMessage, kind: kind, payload: payload}
		p.laneFor(message).offer(message)
		if p.down.Load() && kind.takesDetours() {
			t.detour(0, to, kind, payload)
		}
	}
}

func (t *Transport) deliver(from NodeID, kind Kind, payload []byte) {
	if handler := t.handlers[kind].Load(); handler != nil && !t.excludes(from) {
		(*handler)(from, payload)
	}
}

// Close ends all connections and calls.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	_ = t.config.Listener.Close() // it has nothing to flush
	t.tasks.Wait()
}

// knownPeer returns nil for a node that was never talked to.
func (t *Transport) knownPeer(node NodeID) *peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.peers[node]
}

func (t *Transport) peer(node NodeID) *peer {
	if p := t.knownPeer(node); p != nil {
		return p
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers[node] == nil {
		t.peers[node] = newPeer(t, node)
	}
	return t.peers[node]
}

func (t *Transport) address(node NodeID) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.addresses[node]
}

// spawn runs a task that Close waits for, or returns false after Close.
func (t *Transport) spawn(task func()) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.tasks.Go(task)
	return true
}

func (t *Transport) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-t.ctx.Done():
	}
}

// nudge wakes whoever waits on a channel of capacity one, now or next time.
func nudge(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
