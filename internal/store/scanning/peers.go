package scanning

import (
	"math"
	"sync"
	"time"

	"ration/internal/cluster/transport"
)

// A holder's cost is the wait that a call to it can expect, with these added.
const (
	// rankCost is for each place after this node's favourite. A node thus keeps to a few
	// holders, whose waits it knows, and leaves them when they wait about a scan's time.
	rankCost = 2 * time.Millisecond
	// callCost is for each call that is under way, which steers new ones from a paused node.
	// It is taken off for a node that the job calls anyway.
	callCost = 3 * time.Millisecond
	// failureWait stands for the wait of a node that failed or was short of blocks.
	failureWait = time.Second
	sparedCost  = time.Hour

	// A wait is forgotten by half in this time, so that a node which was left is tried again.
	waitHalfLife = 500 * time.Millisecond
)

// Peers is what this node has learnt from its scan calls to others.
type Peers struct {
	mutex  sync.Mutex
	loads  map[transport.NodeID]peerLoad
	calls  uint64
	hedges uint64
}

type peerLoad struct {
	flying int
	// wait is a moving mean of the time that calls took beyond the node's work on them.
	wait time.Duration
	at   time.Time
}

func (l peerLoad) waitAt(now time.Time) time.Duration {
	if l.wait == 0 {
		return 0
	}
	return time.Duration(float64(l.wait) * math.Exp2(-float64(now.Sub(l.at))/float64(waitHalfLife)))
}

// Choice is what one job knows about the nodes.
type Choice struct {
	Holders, Favourite     int
	Usable, Spared, Called func(transport.NodeID) bool
}

// place returns the rank of the holder that comes so many after the favourite. Nodes that
// share a favourite differ in the next, so that no holder inherits all the calls of another.
func (c Choice) place(after int) int {
	if after > 0 {
		after = 1 + (c.Favourite/c.Holders+after-1)%(c.Holders-1)
	}
	return (c.Favourite + after) % c.Holders
}

// Choose returns the node to ask for a stripe, or 0 if no usable one is left. It is
// willing if it is a holder and is not spared.
func (p *Peers) Choose(ranking []transport.NodeID, c Choice) (best transport.NodeID, willing bool) {
	now, bestCost := time.Now(), time.Duration(math.MaxInt64)
	for i := range c.Holders {
		node, cost := ranking[c.place(i)], time.Duration(i)*rankCost
		if cost-callCost >= bestCost {
			break
		}
		p.mutex.Lock()
		load := p.loads[node]
		p.mutex.Unlock()
		cost += load.waitAt(now) + time.Duration(load.flying)*callCost
		if c.Called(node) {
			cost -= callCost
		}
		if c.Spared(node) {
			cost += sparedCost
		}
		if cost < bestCost && c.Usable(node) {
			best, bestCost = node, cost
		}
	}
	for i := c.Holders; best == 0 && i < len(ranking); i++ {
		if c.Usable(ranking[i]) {
			best = ranking[i]
		}
	}
	return best, bestCost < sparedCost-callCost
}

// change updates what is known of a node.
func (p *Peers) change(node transport.NodeID, update func(*peerLoad)) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.loads == nil {
		p.loads = map[transport.NodeID]peerLoad{}
	}
	load := p.loads[node]
	load.wait, load.at = load.waitAt(now), now
	update(&load)
	p.loads[node] = load
}

// Counts returns how many calls were made, and how many failed.
func (p *Peers) Counts() (calls, failures uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.calls, p.hedges
}

// Begin notes that a call is under way.
func (p *Peers) Begin(node transport.NodeID) {
	p.change(node, func(l *peerLoad) { l.flying, p.calls = l.flying+1, p.calls+1 })
}

// End notes how long a call took beyond the node's work on it.
func (p *Peers) End(node transport.NodeID, waited time.Duration) {
	p.change(node, func(l *peerLoad) { l.flying, l.wait = l.flying-1, (l.wait+waited)/2 })
}

// Failed steers calls away from a node for a while.
func (p *Peers) Failed(node transport.NodeID) {
	p.change(node, func(l *peerLoad) { l.wait, p.hedges = max(l.wait, failureWait), p.hedges+1 })
}

// AnyFlying reports whether a call is under way.
func (p *Peers) AnyFlying() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, load := range p.loads {
		if load.flying > 0 {
			return true
		}
	}
	return false
}
