package transport

import "time"

// A node that loses power, pauses or is cut off resets no connection. If each part of each node
// found that out for itself, a job would wait once for every part and every lost node that it
// meets. So the first to miss a node warns all the others, and each part asks Silent.

const warningBeats = 20

// A node that is cut off has noticed it long before doubtTime is over, and fails its jobs at once.
const doubtTime = 10 * time.Second

// IsInTouch is false while this node is cut off from most others, or has just been. It is also false while any peer has lately
// fallen silent, since the fault may be in its own links, unless it has just heard from most of several zones. It is given each node's zone.
func (t *Transport) IsInTouch(zones map[NodeID]string) bool {
	all, heard, away := map[string]bool{}, map[string]bool{}, 0
	for node, zone := range zones {
		all[zone] = true
		p := t.knownPeer(node)
		if node == t.self || p != nil && p.justHeard.Load() {
			heard[zone] = true
		}
		if p != nil && p.returning.Load() > 0 {
			away++
		}
	}
	last := t.lastSilence.Load()
	return 2*away <= len(zones) && (last == nil || time.Since(*last) > doubtTime || len(all) > 1 && 2*len(heard) > len(all))
}

// Silent is true from when a node has owed a sign of life for half a second, or is not Up, until it
// is heard again. Work that another node can do should then move there. Only a fault makes a node silent.
func (t *Transport) Silent(node NodeID) bool {
	p := t.knownPeer(node)
	return p != nil && p.isSilent()
}

func (p *peer) isSilent() bool { return p.quiet.Load() || p.down.Load() }

// Expect makes a node owe a sign of life, as if it had been sent something.
func (t *Transport) Expect(node NodeID) {
	if node != t.self && !t.excludes(node) {
		t.peer(node).owed.Store(true)
	}
}

// OnSilent adds a function to call when a node becomes Silent. It must not block.
func (t *Transport) OnSilent(watcher func(node NodeID)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.silenceWatchers = append(t.silenceWatchers, watcher)
}

// OnQuiet sets the function to call when this node has itself waited half a second for one that is up.
// That is later than OnSilent if there was a warning, and is for what a mistake would make dear. It must not block.
func (t *Transport) OnQuiet(watcher func(node NodeID)) { t.onQuiet.Store(&watcher) }

// warnOf tells the connected nodes that one has gone quiet. That takes a packet for each, so it is done
// in at most one beat of every warningBeats. In an overload, many nodes can seem quiet again and again.
func (t *Transport) warnOf(quiet NodeID) {
	if t.beats != t.warnedAt && t.beats < t.warnedAt+warningBeats {
		return
	}
	t.warnedAt = t.beats
	for _, node := range t.Acquaintances() {
		lane := t.peer(node).lanes[urgent]
		if !t.Silent(node) && lane.newest() != nil {
			lane.offer(frame{verb: verbWarn, call: uint64(quiet)})
		}
	}
}

// heedWarning pings the node, since the fault may be the warner's own, or that of one link.
func (t *Transport) heedWarning(quiet NodeID) {
	if quiet == t.self || t.excludes(quiet) {
		return
	}
	p := t.peer(quiet)
	if !p.warnedOf.Swap(true) {
		p.owed.Store(true)
		p.quickestLane().offer(frame{verb: verbPing})
	}
}
