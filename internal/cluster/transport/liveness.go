package transport

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// A peer that was sent something owes a sign of life, which any of its bytes give. Only one
// that owes is pinged, so nodes that have nothing to say exchange nothing. The connection's
// reader answers a ping, whatever work the node has queued.
//
// Silence is counted in the monitor's beats and not on the clock, so a node
// that was itself paused or starved does not blame its peers.
const (
	beat = 50 * time.Millisecond
	// firstPingBeats is more than the 200 ms between an idle leader's heartbeats.
	firstPingBeats = 5
	pingBeats      = 8  // between later pings
	quietBeats     = 10 // of silence before the peer counts as silent
	warnedBeats    = 3  // the same after a warning, of which the first may be cut short
	downBeats      = 20 // of silence before the peer counts as down
	hangUpBeats    = 80 // of silence before dialling anew, as TCP's retries grow minutes apart
	returnBeats    = 60 // for which a peer is slow after that, since it has to connect to every other node
	// One connection can die while the others live, so each lane also owes a sign of life of its own.
	lanePingBeats   = 40
	laneHangUpBeats = 160
	// streamBytes from a peer that hears nothing meanwhile earn it a sign of life, since its
	// ping would have to wait behind the rest of them.
	streamBytes = 4 * recordBytes
)

type liveness struct {
	owed       atomic.Bool  // something was queued after the last thing arrived
	heard      atomic.Bool  // something arrived since the last beat
	recent     atomic.Bool  // something arrived in the last downBeats
	justHeard  atomic.Bool  // and in the last pingBeats
	unanswered atomic.Int64 // bytes that have arrived since something was queued
	down       atomic.Bool
	quiet      atomic.Bool  // see Silent
	returning  atomic.Int64 // how many of returnBeats are left
	warnedOf   atomic.Bool  // another node has found it quiet since something arrived

	// Only the monitor uses these.
	idleBeats                    int // since something arrived
	silentBeats                  int // 0 unless the peer owes us a sign of life
	beatsWarned                  int // since a warning, if nothing has arrived
	reportedDown, reportedSilent bool
}

// laneLiveness is liveness for one lane.
type laneLiveness struct {
	owed, heard atomic.Bool
	unanswered  atomic.Int64
	movedBytes  atomic.Int64 // read and written, ever
	silentBeats int
}

// Up is false from when a node's connections are reset or refused, or it has not
// answered for a second, until it is heard again. It is true for a node that
// was never tried.
func (t *Transport) Up(node NodeID) bool {
	p := t.knownPeer(node)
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

func (p *peer) hear(bytes int) {
	p.owed.Store(false)
	p.heard.Store(true)
	p.recent.Store(true)
	p.warnedOf.Store(false)
	p.quiet.Store(false)
	p.unanswered.Add(int64(bytes))
	p.setDown(false)
}

func (l *lane) hear(bytes int) {
	l.owed.Store(false)
	l.heard.Store(true)
	l.unanswered.Add(int64(bytes))
	l.movedBytes.Add(int64(bytes))
	l.peer.hear(bytes)
}

// noteQueued sees each frame that is sent to the peer.
func (l *lane) noteQueued(f frame) {
	p := l.peer
	p.unanswered.Store(0)
	l.unanswered.Store(0)
	// An exchange ends with a reply, and a ping after each would double its messages. Without
	// a recent word the request may have come by a detour, and the link must be tried.
	isReply := f.verb == verbReply || f.verb == verbFailure || f.verb == verbClock || f.kind == JobReply && p.recent.Load()
	if !isReply && f.verb != verbPing && f.verb != verbPong && f.verb != verbWarn {
		p.owed.Store(true)
		l.owed.Store(true)
	}
	if isReply && l.index == bulk { // a ping is little beside it, and a dead connection must not take the next
		l.owed.Store(true)
	}
}

func (p *peer) setDown(down bool) (changed bool) {
	changed = p.down.Load() != down && p.down.CompareAndSwap(!down, down)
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
			beaten, t.beats = true, t.beats+1
		case <-t.changed:
		case <-t.ctx.Done():
			return
		}
		t.mutex.RLock()
		if len(peers) < len(t.peers) {
			peers = slices.Collect(maps.Values(t.peers))
		}
		watchers, silenceWatchers := t.watchers, t.silenceWatchers
		t.mutex.RUnlock()
		for _, p := range peers {
			if beaten {
				p.beat()
			}
			p.report(watchers, silenceWatchers)
		}
		if beaten && t.beats%compareBeats == 0 {
			t.compareLateness(peers)
		}
	}
}

func (p *peer) report(watchers []func(NodeID, bool), silenceWatchers []func(NodeID)) {
	down, silent := p.down.Load(), p.isSilent()
	if down != p.reportedDown {
		for _, watcher := range watchers {
			watcher(p.node, !down)
		}
	}
	if silent && !p.reportedSilent {
		p.transport.lastSilence.Store(new(time.Now()))
		for _, watcher := range silenceWatchers {
			watcher(p.node)
		}
	}
	p.reportedDown, p.reportedSilent = down, silent
}

func (t *Transport) isLossless() bool { return t.config.Lossless != nil && t.config.Lossless() }

// beat hangs up a lane that stays silent while it has frames to answer, or may have to bring a reply.
func (l *lane) beat(awaiting bool) {
	heard := l.heard.Swap(false)
	if heard && l.unanswered.Load() > streamBytes {
		l.offer(frame{verb: verbPong})
	}
	owes := l.owed.Load() || awaiting && l.index != consensus
	if heard || !owes || l.newest() == nil || l.peer.transport.isLossless() {
		l.silentBeats = 0
		return
	}
	l.silentBeats++
	switch l.silentBeats {
	case lanePingBeats:
		l.owed.Store(true)
		l.offer(frame{verb: verbPing})
	case laneHangUpBeats:
		l.silentBeats = 0
		l.hangUp()
	}
}

func (p *peer) beat() {
	p.inquire()
	if p.transport.beats%clockBeats == 0 {
		p.lanes[consensus].askClock()
	}
	awaiting := p.awaiting()
	for _, lane := range p.lanes {
		lane.beat(awaiting)
	}
	if !p.isSilent() && p.returning.Load() > 0 {
		p.returning.Add(-1)
	}
	if p.heard.Swap(false) {
		p.idleBeats, p.silentBeats, p.beatsWarned = 0, 0, 0
		p.justHeard.Store(true)
		p.quiet.Store(false) // the last beat may have set it just after the peer was heard
		if p.unanswered.Load() > streamBytes {
			p.quickestLane().offer(frame{verb: verbPong})
		}
		return
	}
	p.idleBeats++
	if p.idleBeats == pingBeats {
		p.justHeard.Store(false)
	}
	if p.idleBeats == downBeats {
		p.recent.Store(false)
	}
	if p.down.Load() || (p.owed.Load() || awaiting) && !p.transport.isLossless() {
		p.silentBeats++
		p.followSilence()
	}
}

func (p *peer) followSilence() {
	t := p.transport
	if p.warnedOf.Load() {
		p.beatsWarned++
	}
	if p.silentBeats >= quietBeats || p.beatsWarned >= warnedBeats {
		p.quiet.Store(true)
		p.giveUpJobs()
	}
	if p.silentBeats == quietBeats && !p.down.Load() {
		if !p.warnedOf.Load() {
			t.warnOf(p.node)
		}
		if onQuiet := t.onQuiet.Load(); onQuiet != nil {
			(*onQuiet)(p.node)
		}
	}
	if p.silentBeats == downBeats && p.setDown(true) {
		t.config.Logger.Info("a node has stopped answering", "peer", p.node)
	}
	if p.silentBeats%hangUpBeats == 0 {
		p.returning.Store(returnBeats)
		for _, lane := range p.lanes {
			lane.hangUp()
		}
	}
	if p.silentBeats%pingBeats == firstPingBeats {
		p.quickestLane().offer(frame{verb: verbPing})
	}
}

// quickestLane opens no connection for Raft between nodes that share no group.
func (p *peer) quickestLane() *lane {
	if p.lanes[consensus].newest() != nil {
		return p.lanes[consensus]
	}
	return p.lanes[urgent]
}

func (p *peer) awaiting() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.awaited) > 0
}
