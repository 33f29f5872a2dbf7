package simulation

import (
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
	"ration/internal/ledger/client"
)

// host is a process's client.Host.
type host struct{ *process }

func (h host) SendShard(shard int, bundle []byte)       { h.router.Send(h.present(shard), bundle) }
func (h host) SendNode(node core.NodeID, bundle []byte) { h.Send(node, transport.JobReply, bundle) }
func (h host) Reachable(shard int) bool                 { return h.router.Reachable(h.present(shard)) }
func (h host) KnowsLeader(shard int) bool               { return h.router.Leader(h.present(shard)) != 0 }
func (h host) Elapsed() time.Duration                   { return h.now - h.startedAt }
func (h host) After(delay time.Duration, action func()) { h.later(delay, action) }
func (h host) View() *catalog.View                      { return h.view }

func (h host) Random(secret []byte) {
	for i := range secret {
		secret[i] = byte(h.random.Uint32())
	}
}

func (h host) NewSignal() client.Signal { return &signal{world: h.world} }

func (h host) Go(work func()) {
	h.later(h.between(0, 10*time.Millisecond), func() { h.spawn(func(*task) { work() }) })
}
