// Package clienttest gives tests the ledger's real clients and leaders in one process. Each
// shard has one replica, in memory, whose entries commit at once.
package clienttest

import (
	"context"
	"sync"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	"ration/internal/ledger/client"
	"ration/internal/ledger/client/relay"
)

// Ledger is the shards, and the clients of some nodes. The first node leads every shard.
type Ledger struct {
	view    func() *catalog.View
	runtime *client.Runtime
	clients []*client.Client
	inboxes []chan []byte // by shard
	cut     sync.Map      // of shards
}

// New starts a ledger that follows a catalog. It stops when the test ends.
func New(t *testing.T, view func() *catalog.View, nodes int) *Ledger {
	l := &Ledger{view: view, runtime: client.NewRuntime()}
	t.Cleanup(l.runtime.Stop)
	for node := range transport.NodeID(nodes) {
		l.clients = append(l.clients, client.New(node+1, host{l, l.runtime}, relay.ThresholdsFor(1)))
	}
	for range view().Shards {
		l.inboxes = append(l.inboxes, make(chan []byte, 1<<12))
	}
	for shard, inbox := range l.inboxes {
		go lead(t.Context(), l.clients[0].Machine(catalog.ShardGroup(shard), kv.Memory{}), inbox)
	}
	return l
}

// Client returns that of a node, counted from 1.
func (l *Ledger) Client(node int) *client.Client { return l.clients[node-1] }

// Cut puts a shard out of everybody's reach.
func (l *Ledger) Cut(shard int) { l.cut.Store(shard, true) }

// Heal ends that.
func (l *Ledger) Heal(shard int) { l.cut.Delete(shard) }

func lead(ctx context.Context, machine core.Machine, inbox chan []byte) {
	const term = 1
	machine.Lead(term)
	for ticks := time.Tick(core.TickInterval); ; {
		for entry := machine.Turn(time.Now()); entry != nil; entry = machine.Turn(time.Now()) {
			machine.Apply(term, 0, entry)
		}
		select {
		case bundle := <-inbox:
			machine.Receive(0, bundle)
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

type host struct {
	ledger *Ledger
	*client.Runtime
}

func (h host) SendShard(shard int, bundle []byte) {
	if !h.Reachable(shard) {
		return
	}
	select {
	case h.ledger.inboxes[shard] <- bundle:
	default: // any message may be lost
	}
}

func (h host) SendNode(node transport.NodeID, bundle []byte) {
	if node > 0 && int(node) <= len(h.ledger.clients) {
		go h.ledger.Client(int(node)).Receive(bundle)
	}
}

func (host) Up(transport.NodeID) bool   { return true }
func (host) Slow(transport.NodeID) bool { return false }
func (h host) View() *catalog.View      { return h.ledger.view() }

func (h host) Reachable(shard int) bool {
	_, cut := h.ledger.cut.Load(shard)
	return !cut
}

func (h host) KnowsLeader(shard int) bool { return h.Reachable(shard) }
