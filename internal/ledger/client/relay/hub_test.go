package relay

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/cluster/transport"
)

// mesh is a cluster in which node n leads shard n-1, and whose leaders only count what they get.
type mesh struct {
	nodes    map[transport.NodeID]*Node
	bundles  chan struct{}
	payloads chan string
}

func (mesh) Up(transport.NodeID) bool   { return true }
func (mesh) Slow(transport.NodeID) bool { return false }
func (mesh) KnowsLeader(int) bool       { return true }

func (m mesh) SendNode(node transport.NodeID, bundle []byte) {
	if receiver := m.nodes[node]; receiver != nil {
		receiver.Receive(bundle)
	}
}

func (m mesh) SendShard(shard int, bundle []byte) {
	m.bundles <- struct{}{}
	for _, message := range decode(bundle).Messages {
		m.payloads <- fmt.Sprint(shard, " got ", string(message.Payload))
	}
}

func TestAHubTurnsAllPairsIntoAFewBundlesAndLosesNothing(t *testing.T) {
	const shards, hub, idleHub = 20, 30, 31 // the last seems up, and drops everything
	for _, named := range []uint32{0, hub, idleHub} {
		synctest.Test(t, func(t *testing.T) {
			m := mesh{map[transport.NodeID]*Node{}, make(chan struct{}, shards*shards), make(chan string, shards*shards)}
			for node := range transport.NodeID(hub) {
				m.nodes[node+1] = NewNode(Config{Self: node + 1, Shards: shards, Network: m, Clock: bubbleClock{time.Now()}})
				m.nodes[node+1].notePace(&Pace{Leader: 1, Relays: 1, BeatMillis: 25, Hub: named})
			}
			wanted := map[string]bool{}
			for from := 1; from < shards; from++ {
				leader := m.nodes[transport.NodeID(from+1)].NewLeader(from)
				for to := 1; to < shards; to++ {
					leader.SendShard(to, fmt.Append(nil, from, " to ", to))
					wanted[fmt.Sprint(to, " got ", from, " to ", to)] = true
				}
			}
			time.Sleep(time.Second)
			if sent := len(wanted); len(m.payloads) != sent || (len(m.bundles) <= 2*shards) != (named == hub) {
				t.Fatalf("with hub %d, %d of %d messages came in %d bundles", named, len(m.payloads), sent, len(m.bundles))
			}
			for len(m.payloads) > 0 {
				delete(wanted, <-m.payloads)
			}
			if len(wanted) > 0 {
				t.Errorf("with hub %d, these went astray: %v", named, wanted)
			}
		})
	}
}
