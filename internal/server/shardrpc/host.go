package shardrpc

import (
	"crypto/rand"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/server/shardrpc/shardcore"
)

// host is the shardcore.Host of a real node.
type host struct {
	network  *transport.Transport
	catalog  *catalog.Catalog
	replicas *replica.Host
	finish   atomic.Pointer[func(record []byte)] // see Client.OnUnfinished
	started  time.Time
	closed   chan struct{}
}

func (h *host) SendShard(shard int, bundle []byte) { h.replicas.Send(shardcore.GroupOf(shard), bundle) }

func (h *host) SendNode(node transport.NodeID, bundle []byte) {
	h.network.Send(node, transport.JobReply, bundle)
}

func (h *host) Up(node transport.NodeID) bool { return h.network.Up(node) }
func (h *host) Reachable(shard int) bool      { return h.replicas.Reachable(shardcore.GroupOf(shard)) }
func (h *host) View() *catalog.View           { return h.catalog.View() }
func (h *host) Elapsed() time.Duration        { return time.Since(h.started) }
func (*host) Random(secret []byte)            { rand.Read(secret) }
func (*host) Go(work func())                  { go work() }

// After sets no timer once the client is closed, so that sweeps come to an end.
func (h *host) After(delay time.Duration, action func()) {
	select {
	case <-h.closed:
	default:
		time.AfterFunc(delay, action)
	}
}

func (h *host) Finish(record []byte) {
	if finish := h.finish.Load(); finish != nil {
		(*finish)(record)
	}
}
