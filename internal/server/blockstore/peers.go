package blockstore

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"ration/internal/cluster/transport"
)

const (
	// shunTime is how long a node is asked last after it was slow, busy or short
	// of blocks.
	shunTime = 500 * time.Millisecond
	// A call is hedged after this many times the usual time for its size.
	hedgeFactor   = 4
	minHedgeDelay = 10 * time.Millisecond
	// Each call earns a tenth of a hedge, so that hedges cannot feed an overload.
	callsPerHedge = 10
	maxHedgeBurst = 32
)

// peers is what this node has learnt from its scan calls to others.
type peers struct {
	mutex   sync.Mutex
	flying  map[transport.NodeID]int
	shunned map[transport.NodeID]time.Time // until then
	usual   [32]time.Duration              // a moving mean, by the bit length of a call's block count
	debt    int                            // calls to be made before all hedges are paid for
	calls   uint64
	hedges  uint64
}

// choose returns the node to ask for a stripe, or 0 if no usable one is left.
//
// Each node has a favourite among the holders, and leaves it only for one that
// is clearly less loaded. Calls then share few streams, and batch on them.
// A node that this job calls anyway is better still.
func (p *peers) choose(ranking []transport.NodeID, holders, favourite int, usable func(transport.NodeID) bool, called []transport.NodeID) transport.NodeID {
	const loadSlack, shunPenalty = 2, 1 << 20
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var best transport.NodeID
	var bestCost int
	for i := range holders {
		node := ranking[(favourite+i)%holders]
		cost := p.flying[node] / loadSlack
		if now.Before(p.shunned[node]) {
			cost += shunPenalty
		}
		if slices.Contains(called, node) {
			cost--
		}
		if (best == 0 || cost < bestCost) && usable(node) {
			best, bestCost = node, cost
		}
	}
	for i := holders; best == 0 && i < len(ranking); i++ {
		if usable(ranking[i]) {
			best = ranking[i]
		}
	}
	return best
}

// begin notes a call, and returns how long it may take before it is hedged.
func (p *peers) begin(node transport.NodeID, blocks int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flying[node]++
	p.calls++
	p.debt = max(0, p.debt-1)
	return max(minHedgeDelay, hedgeFactor*p.usual[bits.Len32(uint32(blocks))])
}

// end notes the end of a call. Its time counts even if it was cancelled, as the
// mean would otherwise never learn that all calls have become slow.
func (p *peers) end(node transport.NodeID, blocks int, took time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flying[node]--
	usual := &p.usual[bits.Len32(uint32(blocks))]
	// The limit keeps one paused node from putting off the hedges that escape it.
	*usual += (min(took, max(minHedgeDelay, hedgeFactor**usual)) - *usual) / 16
}

func (p *peers) shun(node transport.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.shunned[node] = time.Now().Add(shunTime)
}

// allowHedge reports whether a hedge may be sent now, and if so counts it.
func (p *peers) allowHedge() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.debt >= maxHedgeBurst*callsPerHedge {
		return false
	}
	p.debt += callsPerHedge
	p.hedges++
	return true
}
