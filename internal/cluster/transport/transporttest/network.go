// Package transporttest connects transports on loopback for tests.
package transporttest

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"ration/internal/cluster/pki"
	"ration/internal/cluster/transport"
)

// Network is a set of nodes, numbered from 1, that trust one authority.
type Network struct {
	t         testing.TB
	authority pki.Authority

	mutex       sync.Mutex
	transports  map[transport.NodeID]*transport.Transport
	addresses   map[transport.NodeID]string
	silenced    map[transport.NodeID]bool
	isolated    map[transport.NodeID]bool
	cut         map[[2]transport.NodeID]bool
	connections map[transport.NodeID][]net.Conn // by either end
	greeting    time.Duration
	wrap        func(net.Conn) net.Conn
	beforeDial  func(context.Context, transport.NodeID)
}

// New starts nodes 1 to count, and closes them when the test ends.
func New(t testing.TB, count int) *Network {
	t.Helper()
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	n := &Network{
		t:           t,
		authority:   authority,
		transports:  map[transport.NodeID]*transport.Transport{},
		addresses:   map[transport.NodeID]string{},
		silenced:    map[transport.NodeID]bool{},
		isolated:    map[transport.NodeID]bool{},
		cut:         map[[2]transport.NodeID]bool{},
		connections: map[transport.NodeID][]net.Conn{},
	}
	t.Cleanup(func() {
		for _, each := range n.transports {
			each.Close()
		}
	})
	for node := range transport.NodeID(count) {
		n.Start(node + 1)
	}
	return n
}

// Node returns the transport that a node was last started with.
func (n *Network) Node(node transport.NodeID) *transport.Transport {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.transports[node]
}

// Address returns where a node listens.
func (n *Network) Address(node transport.NodeID) string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.addresses[node]
}

// Start adds a node, or restarts one whose transport was closed, on a new port.
func (n *Network) Start(node transport.NodeID) *transport.Transport {
	n.t.Helper()
	credentials, err := n.authority.Issue(uint32(node))
	if err != nil {
		n.t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	started, err := transport.New(transport.Config{
		Credentials: credentials,
		Listener:    listener,
		Dial:        func(ctx context.Context, address string) (net.Conn, error) { return n.dial(ctx, node, address) },
		Lossless:    n.isLossless,
	})
	if err != nil {
		n.t.Fatal(err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.transports[node], n.addresses[node] = started, listener.Addr().String()
	for _, each := range n.transports {
		each.SetPeers(maps.Clone(n.addresses))
	}
	return started
}

// isLossless keeps a busy machine from making a node seem down, in a test that never silences one.
func (n *Network) isLossless() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.silenced) == 0 && n.greeting == 0 && n.wrap == nil
}

// Isolate resets a node's connections and refuses new ones, or allows them again.
func (n *Network) Isolate(node transport.NodeID, isolated bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolated[node] = isolated
	if isolated {
		for _, connection := range n.connections[node] {
			connection.Close()
		}
		delete(n.connections, node)
	}
}

// IsCutOff reports whether a node is isolated or silenced.
func (n *Network) IsCutOff(node transport.NodeID) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.isolated[node] || n.silenced[node]
}

// Cut resets the connections between two nodes, and refuses new ones.
func (n *Network) Cut(a, b transport.NodeID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cut[[2]transport.NodeID{a, b}], n.cut[[2]transport.NodeID{b, a}] = true, true
	for _, connection := range n.connections[a] {
		if slices.Contains(n.connections[b], connection) {
			connection.Close()
		}
	}
}

// Silence loses all that a node sends and is sent, without resetting anything, or
// stops doing so.
func (n *Network) Silence(node transport.NodeID, silenced bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.silenced[node] = silenced
}

// DelayGreetings makes each new connection bring nothing for a while, as one to a swamped node does.
func (n *Network) DelayGreetings(delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.greeting = delay
}

// Wrap puts a fault of the test's own into each new connection, at the end that dials.
func (n *Network) Wrap(wrap func(net.Conn) net.Conn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.wrap = wrap
}

// BeforeDial sets what a node's dials do first, which may block.
func (n *Network) BeforeDial(action func(ctx context.Context, from transport.NodeID)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.beforeDial = action
}

type silenceable struct {
	net.Conn
	readable time.Time
	silenced func() bool
}

func (c silenceable) Write(data []byte) (int, error) {
	if c.silenced() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c silenceable) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(c.readable))
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.silenced() {
			return count, err
		}
	}
}

func (n *Network) dial(ctx context.Context, from transport.NodeID, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if before := n.beforeDial; before != nil {
		n.mutex.Unlock()
		before(ctx, from)
		n.mutex.Lock()
	}
	for to, candidate := range n.addresses {
		if candidate == address && !n.isolated[from] && !n.isolated[to] && !n.cut[[2]transport.NodeID{from, to}] {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil {
				n.connections[from] = append(n.connections[from], connection)
				n.connections[to] = append(n.connections[to], connection)
			}
			if err == nil && n.wrap != nil {
				connection = n.wrap(connection)
			}
			return silenceable{connection, time.Now().Add(n.greeting), func() bool {
				n.mutex.Lock()
				defer n.mutex.Unlock()
				return n.silenced[from] || n.silenced[to]
			}}, err
		}
	}
	return nil, errors.New("cut off by the test")
}
