package transport

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// Silence is counted in the monitor's beats and not on the clock, so a node
// that was itself paused or starved does not blame its peers.
const (
	beat        = 125 * time.Millisecond
	pingBeats   = 3  // of silence after we sent something
	downBeats   = 8  // of silence before the peer counts as down
	hangUpBeats = 32 // of silence before dialling anew, as TCP's retries grow minutes apart
)

type liveness struct {
	owed  atomic.Bool // something was queued after the last thing arrived
	heard atomic.Bool // something arrived since the last beat
	down  atomic.Bool

	// Only the monitor uses these.
	silentBeats  int // 0 unless the peer owes us a sign of life
	reportedDown bool
}

// Up is false from when a node's connection is reset or refused, or it has not
// answered for a second, until it is heard again. It is true for a node that
// was never tried.
func (t *Transport) Up(node NodeID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	p := t.peers[node]
	return p == nil || !p.down.Load()
}

// Acquaintances lists the nodes that this one has tried to reach, or been reached by.
func (t *Transport) Acquaintances() []NodeID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.peers)), t.excludes)
}

// OnChange adds a function to call when Up changes. It must not block.
func (t *Transport) OnChange(watcher func(node NodeID, up bool)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watchers = append(t.watchers, watcher)
}

func (p *peer) hear() {
	p.owed.Store(false)
	p.heard.Store(true)
	p.setDown(false)
}

func (p *peer) setDown(down bool) (changed bool) {
	changed = p.down.CompareAndSwap(!down, down)
	if changed {
		nudge(p.transport.changed)
	}
	return changed
}

func (t *Transport) monitor() {
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	var peers []*peer
	for {
		beaten := false
		select {
		case <-ticker.C:
			beaten = true
		case <-t.changed:
		case <-t.ctx.Done():
			return
		}
		t.mutex.RLock()
		peers = slices.AppendSeq(peers[:0], maps.Values(t.peers))
		watchers := t.watchers
		t.mutex.RUnlock()
		for _, p := range peers {
			if beaten {
				p.beat()
			}
			if down := p.down.Load(); down != p.reportedDown {
				p.reportedDown = down
				for _, watcher := range watchers {
					watcher(p.node, !down)
				}
			}
		}
	}
}

// beat pings a peer only if it is down, or in use and silent.
func (p *peer) beat() {
	if p.heard.Swap(false) {
		p.silentBeats = 0
		return
	}
	if !p.owed.Load() && !p.down.Load() && !p.awaiting() {
		return
	}
	p.silentBeats++
	if p.silentBeats == downBeats && p.setDown(true) {
		p.transport.config.Logger.Info("a node has stopped answering", "peer", p.node)
	}
	if p.silentBeats%hangUpBeats == 0 {
		for _, lane := range p.lanes {
			lane.hangUp()
		}
	}
	if p.silentBeats%pingBeats == 0 {
		p.lanes[urgent].offer(frame{verb: verbPing})
	}
}

func (p *peer) awaiting() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.awaited) > 0
}
