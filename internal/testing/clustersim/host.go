package clustersim

import (
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
	pb "ration/internal/ledger/ledgerpb"
)

// host is a process's shardcore.Host.
type host struct{ *process }

func (h host) SendShard(shard int, bundle []byte)       { h.router.Send(groupOf(shard), bundle) }
func (h host) SendNode(node core.NodeID, bundle []byte) { h.Send(node, transport.JobReply, bundle) }
func (h host) Reachable(shard int) bool                 { return h.router.Reachable(groupOf(shard)) }
func (h host) Elapsed() time.Duration                   { return h.now - h.startedAt }
func (h host) After(delay time.Duration, action func()) { h.later(delay, action) }
func (h host) View() *catalog.View                      { return h.view }
func (h host) Go(work func())                           { h.later(h.between(0, 10*time.Millisecond), work) }
func (h host) Finish(record []byte)                     { h.finishOverdue(decode(record, &pb.Record{})) }

func (h host) Random(secret []byte) {
	for i := range secret {
		secret[i] = byte(h.random.Uint32())
	}
}
