// Package catalogtest runs real catalogs over loopback for tests. In place of a
// Raft group, node 1 decides every change by itself.
package catalogtest

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
	"ration/internal/kv"
	"ration/internal/shipping"
)

// Cluster is a set of nodes, numbered from 1, each with a catalog.
type Cluster struct {
	Network    *transporttest.Network
	AdminToken string
	StaleAfter time.Duration // for catalogs opened from now on
	// Link, if set, stands between those catalogs and their transports.
	Link func(catalog.Network) catalog.Network

	t        testing.TB
	dir      string
	Founding *catalogpb.Entry
	catalogs map[transport.NodeID]*catalog.Catalog
	releases map[transport.NodeID]catalog.Release // of the nodes that were upgraded
	store    kv.Memory                            // the machine's

	stopped sync.Map // from a node to why its catalog asked it to stop

	mutex     sync.Mutex
	machine   replica.Machine // nil while the group has no majority
	applied   uint64          // the index of its last entry
	unshipped bool
}

// New starts a cluster whose catalogs are all current, and ends it with the test.
func New(t testing.TB, nodes, shards, replicas int) *Cluster {
	t.Helper()
	return FoundedBy(t, catalog.ThisRelease, nodes, shards, replicas)
}

// FoundedBy is New for a cluster that an earlier release founded, and whose upgrade is not yet recorded.
func FoundedBy(t testing.TB, release catalog.Release, nodes, shards, replicas int) *Cluster {
	t.Helper()
	c := &Cluster{t: t, dir: t.TempDir(), catalogs: map[transport.NodeID]*catalog.Catalog{}}
	c.releases, c.store = map[transport.NodeID]catalog.Release{}, kv.Memory{}
	c.Network = transporttest.New(t, nodes)
	var founders []catalog.Node
	for i := range nodes {
		founders = append(founders, catalog.Node{ID: transport.NodeID(i + 1), PeerAddress: fmt.Sprint("node", i+1)})
	}
	var err error
	if c.Founding, c.AdminToken, err = catalog.Found(founders, shards, replicas); err != nil {
		t.Fatal(err)
	}
	c.Founding.Release = uint32(release)
	t.Cleanup(func() {
		c.LoseMajority()
		for _, each := range c.catalogs {
			each.Close()
		}
	})
	c.machine = c.Open(1).Machine(c.store)
	c.machine.Lead(1)
	c.propose(0, nil)
	go func() {
		for c.propose(0, nil) {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	for _, node := range founders[1:] {
		c.Open(node.ID)
	}
	for _, each := range c.catalogs {
		for each.Current() != nil {
			each.Refresh(t.Context())
		}
	}
	return c
}

// Catalog returns a node's catalog.
func (c *Cluster) Catalog(node transport.NodeID) *catalog.Catalog { return c.catalogs[node] }

// Transport returns a node's transport.
func (c *Cluster) Transport(node transport.NodeID) *transport.Transport { return c.Network.Node(node) }

// Dir returns the folder of a node's catalog.
func (c *Cluster) Dir(node transport.NodeID) string { return filepath.Join(c.dir, fmt.Sprint(node)) }

// Open starts the catalog of a node that Network has started, from its Dir.
func (c *Cluster) Open(node transport.NodeID) *catalog.Catalog {
	c.t.Helper()
	var network catalog.Network = c.Transport(node)
	if c.Link != nil {
		network = c.Link(network)
	}
	opened, err := catalog.Open(catalog.Config{
		Dir: c.Dir(node), MarkFile: c.Dir(node) + ".mark", Self: node, Founding: c.Founding, Network: network,
		Release:         cmp.Or(c.releases[node], catalog.ThisRelease),
		Stop:            func(cause error) { c.stopped.Store(node, cause) },
		Patience:        func() time.Duration { return c.patience(node) },
		FirstReceiptKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		StaleAfter:      c.StaleAfter, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		c.t.Fatal(err)
	}
	opened.Start(func(proposal []byte) { c.propose(node, proposal) })
	c.catalogs[node] = opened
	return opened
}

// patience outlasts a stall of the machine, unless the test has put the group out of the node's reach.
func (c *Cluster) patience(node transport.NodeID) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine == nil || node != 1 && (c.Network.IsCutOff(node) || c.Network.IsCutOff(1)) {
		return 0
	}
	return time.Minute
}

// Upgrade restarts a node's catalog as a later release would.
func (c *Cluster) Upgrade(node transport.NodeID, release catalog.Release) {
	c.t.Helper()
	if err := c.catalogs[node].Close(); err != nil {
		c.t.Fatal(err)
	}
	c.releases[node] = release
	opened := c.Open(node)
	if node == 1 {
		c.lead(opened)
	}
}

// RollBack makes the group, and node 1 that leads it, forget every change.
func (c *Cluster) RollBack() {
	c.t.Helper()
	if err := errors.Join(c.catalogs[1].Close(), os.RemoveAll(c.Dir(1)), os.Remove(c.Dir(1)+".mark")); err != nil {
		c.t.Fatal(err)
	}
	c.store = kv.Memory{}
	c.lead(c.Open(1))
}

func (c *Cluster) lead(leader *catalog.Catalog) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.machine = leader.Machine(c.store)
	c.machine.Lead(1)
}

// Stopped returns why a node's catalog has asked it to stop, or nil.
func (c *Cluster) Stopped(node transport.NodeID) error {
	cause, _ := c.stopped.Load(node)
	err, _ := cause.(error)
	return err
}

// LoseMajority stops the group for good: nothing is decided or confirmed again.
func (c *Cluster) LoseMajority() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.machine = nil
}

// propose gives the machine a proposal, if any, and a turn. It reports whether there is one.
func (c *Cluster) propose(from transport.NodeID, proposal []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine == nil {
		return false
	}
	if proposal != nil {
		c.machine.Receive(from, proposal)
	}
	if batch := c.machine.Turn(time.Now()); batch != nil {
		c.applied++
		c.machine.Apply(1, c.applied, batch)
	}
	if gated := c.machine.(shipping.Gated); c.unshipped {
		gated.Outage(true)
	} else if gated.Attached() {
		gated.Shipped(c.applied, gated.Ceilings(nil))
	}
	return true
}

// StopShipping keeps changes from a vault. Otherwise each counts as shipped at once.
func (c *Cluster) StopShipping(stopped bool) {
	c.mutex.Lock()
	c.unshipped = stopped
	c.mutex.Unlock()
	c.propose(0, nil) // which tells the machine
}
