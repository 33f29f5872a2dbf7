package core

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"ration/internal/cluster/transport"
)

const (
	unreachableTicks = 20 // of searching in vain
	slowSearchTicks  = 4  // between rounds of questions after that
	// A long search is idleSlowdown times slower once nothing has been sent to its group for demandTicks. A node that
	// is cut off seeks every group, and its questions take detours. They would fill its core just when it returns.
	demandTicks, idleSlowdown = 100, 10
	// widestSearch bounds a round of questions to any nodes. If every node asked every other about each
	// shard that is electing, a large cluster would have no time left to elect.
	widestSearch    = 32
	maxWaitingBytes = 4 << 20 // of one group's messages during a search
)

// Router takes messages to the groups' leaders. It needs no disk, so a node
// whose replicas have stopped still serves. It is safe for concurrent use.
type Router struct {
	self     NodeID
	network  Network
	nodes    func() []NodeID // all that may have a replica
	onLeader func(GroupID)
	lineage  atomic.Uint64 // 0 until the node's disk has a charter

	mutex     sync.Mutex
	placement Placement
	routes    map[GroupID]*route
	after     []func() // run once the mutex is released, since they may come back in
}

type route struct {
	group  GroupID
	leader NodeID // 0 during a search
	term   uint64 // the highest in which a leader was known

	// unconfirmedTicks have passed since a leader to which the link is down last
	// spoke, by a detour. No broken connection would show that it has died.
	unconfirmedTicks int

	searchTicks  int
	demandTicks  int // left
	waiting      [][]byte
	waitingBytes int

	// deliver is set while this node leads.
	deliver func(from NodeID, payload []byte)
	// suspended is that, while the replica's goroutine is stalled.
	suspended     func(from NodeID, payload []byte)
	suspendedTerm uint64
	// clients have asked or sent since this node last stopped leading, and are
	// told at once when it starts or stops. Sorted.
	clients []NodeID
}

// NewRouter returns a Router that calls onLeader whenever it has found a group's
// leader, as messages sent before may have been lost.
func NewRouter(self NodeID, network Network, placement Placement, nodes func() []NodeID, onLeader func(GroupID)) *Router {
	return &Router{self: self, network: network, nodes: nodes, onLeader: onLeader, placement: placement, routes: map[GroupID]*route{}}
}

// SetPlacement changes where leaders are looked for, and keeps the map.
func (r *Router) SetPlacement(placement Placement) {
	r.mutex.Lock()
	defer r.unlock()
	r.placement = placement
}

// Send passes a message to the group's machine on its leader, with no guarantee.
func (r *Router) Send(group GroupID, payload []byte) {
	r.mutex.Lock()
	route := r.route(group)
	leader, deliver := route.leader, route.deliver
	if leader == 0 && route.demandTicks == 0 && route.searchTicks >= unreachableTicks {
		r.ask(route)
	}
	if leader == 0 {
		route.demandTicks = demandTicks
	}
	if leader == 0 && route.searchTicks < unreachableTicks && route.waitingBytes < maxWaitingBytes {
		route.waiting = append(route.waiting, payload)
		route.waitingBytes += len(payload)
	}
	r.unlock()
	if deliver != nil {
		deliver(r.self, payload)
	} else if leader != 0 {
		r.network.Send(leader, transport.Route, r.encode(message{verb: verbRequest, group: group, body: payload}))
	}
}

// Leader returns the node believed to lead, or 0.
func (r *Router) Leader(group GroupID) NodeID {
	r.mutex.Lock()
	defer r.unlock()
	return r.route(group).leader
}

// Reachable is false while a search for the leader has lasted over a second.
func (r *Router) Reachable(group GroupID) bool {
	r.mutex.Lock()
	defer r.unlock()
	route := r.route(group)
	return route.leader != 0 || route.searchTicks < unreachableTicks
}

// Receive takes a message of the kind transport.Route.
func (r *Router) Receive(from NodeID, payload []byte) {
	m, ok := decodeMessage(payload)
	if own := r.lineage.Load(); !ok || own != 0 && m.lineage != 0 && m.lineage != own {
		return
	}
	r.mutex.Lock()
	defer r.unlock()
	route := r.route(m.group)
	switch m.verb {
	case verbRequest, verbAskLeader:
		if i, known := slices.BinarySearch(route.clients, from); !known {
			route.clients = slices.Insert(route.clients, i, from)
		}
		if deliver := route.deliver; deliver != nil && m.verb == verbRequest {
			r.after = append(r.after, func() { deliver(from, m.body) })
		} else {
			r.tell(route, from)
		}
	case verbLeading:
		r.found(route, from, m.number)
	case verbNotLeading:
		if route.leader == from {
			r.search(route)
		}
		// Only a leader's own word is believed. This node's placement may be old.
		if hint := NodeID(m.number); route.leader == 0 && hint != 0 && hint != r.self && !slices.Contains(r.placement[m.group], hint) && slices.Contains(r.placement[m.group], from) {
			r.send(hint, message{verb: verbAskLeader, group: m.group})
		}
	}
}

// Tick repeats the searches, and checks on leaders that only a detour reaches.
func (r *Router) Tick() {
	r.mutex.Lock()
	defer r.unlock()
	maps.DeleteFunc(r.routes, func(group GroupID, _ *route) bool { return group.hasEnded(r.placement) })
	for _, route := range r.routesTo(func(leader NodeID) bool { return leader != 0 && leader != r.self && !r.network.Up(leader) }) {
		if route.unconfirmedTicks++; route.unconfirmedTicks >= unreachableTicks {
			r.search(route)
		} else if route.unconfirmedTicks%slowSearchTicks == 0 {
			r.ask(route)
		}
	}
	leads := len(r.routesTo(func(leader NodeID) bool { return leader == r.self })) > 0 // and so sends nothing to a shard that seems down
	for _, route := range r.routesTo(func(leader NodeID) bool { return leader == 0 }) {
		route.searchTicks, route.demandTicks = route.searchTicks+1, max(0, route.demandTicks-1)
		if route.searchTicks >= unreachableTicks {
			route.waiting, route.waitingBytes = nil, 0
		}
		if leads || route.demandTicks > 0 || route.searchTicks < unreachableTicks {
			r.repeatSearch(route, route.searchTicks)
		} else if route.searchTicks%idleSlowdown == 0 {
			r.repeatSearch(route, unreachableTicks+route.searchTicks/idleSlowdown)
		}
	}
}

// repeatSearch asks what is due at some tick of a search. A new leader announces itself to those who have asked.
func (r *Router) repeatSearch(route *route, tick int) {
	if tick%unreachableTicks == unreachableTicks/2 {
		r.askEach(route, r.someNodes(tick/unreachableTicks)) // a group stays on its old nodes until the wanted ones have joined it
	} else if tick%2 == 0 && tick < unreachableTicks || tick%slowSearchTicks == 0 {
		r.ask(route)
	}
}

// NodeDown starts a search for each group that the node led.
func (r *Router) NodeDown(node NodeID) {
	r.mutex.Lock()
	defer r.unlock()
	for _, route := range r.routesTo(func(leader NodeID) bool { return leader == node }) {
		r.search(route)
	}
}

// NodeSilent asks the members of each group that the node leads, so that any successor
// announces itself here at once. Until one does, messages still go to the node.
func (r *Router) NodeSilent(node NodeID) {
	r.mutex.Lock()
	defer r.unlock()
	for _, route := range r.routesTo(func(leader NodeID) bool { return leader == node }) {
		r.ask(route)
	}
}

// Lineage names the founding that this node's data comes from, or is 0.
func (r *Router) Lineage() uint64 { return r.lineage.Load() }

func (r *Router) setLineage(lineage uint64) { r.lineage.Store(lineage) }

func (r *Router) encode(m message) []byte {
	m.lineage = r.lineage.Load()
	return m.encode(0)
}

// lead records that the local replica has won an election.
func (r *Router) lead(group GroupID, term uint64, deliver func(NodeID, []byte)) {
	r.mutex.Lock()
	defer r.unlock()
	r.startLeading(r.routeWithoutSearch(group), term, deliver)
}

func (r *Router) startLeading(route *route, term uint64, deliver func(NodeID, []byte)) {
	route.leader, route.term, route.deliver, route.suspended = r.self, term, deliver, nil
	for _, client := range route.clients {
		r.tell(route, client)
	}
	r.flush(route)
}

// follow records whom the local replica follows, or 0 for nobody.
func (r *Router) follow(group GroupID, leader NodeID, term uint64) {
	r.mutex.Lock()
	defer r.unlock()
	route := r.routeWithoutSearch(group)
	if route.suspended = nil; route.deliver != nil {
		r.stopLeading(route)
	}
	if leader != 0 {
		r.found(route, leader, term)
	} else if term >= route.term || route.leader == 0 {
		r.search(route)
	}
}

func (r *Router) stopLeading(route *route) {
	route.leader, route.deliver = 0, nil
	for _, client := range route.clients {
		r.tell(route, client)
	}
	route.clients = nil
}

func (r *Router) unlock() {
	after := r.after
	r.after = nil
	r.mutex.Unlock()
	for _, action := range after {
		action()
	}
}

func (r *Router) route(group GroupID) *route {
	if r.routes[group] == nil {
		r.search(r.routeWithoutSearch(group))
	}
	return r.routes[group]
}

func (r *Router) routeWithoutSearch(group GroupID) *route {
	if r.routes[group] == nil {
		r.routes[group] = &route{group: group}
	}
	return r.routes[group]
}

// routesTo lists the routes with certain leaders, in the order of their groups.
func (r *Router) routesTo(wanted func(leader NodeID) bool) []*route {
	var routes []*route
	for route := range maps.Values(r.routes) {
		if wanted(route.leader) {
			routes = append(routes, route)
		}
	}
	slices.SortFunc(routes, func(a, b *route) int { return int(a.group) - int(b.group) })
	return routes
}

func (r *Router) search(route *route) {
	if route.leader != 0 {
		route.leader, route.searchTicks = 0, 0
	}
	r.ask(route)
}

// someNodes returns a part of all nodes, and in the next round the next part.
func (r *Router) someNodes(round int) []NodeID {
	parts := slices.Collect(slices.Chunk(r.nodes(), widestSearch))
	if len(parts) == 0 {
		return nil
	}
	return parts[round%len(parts)]
}

func (r *Router) ask(route *route) { r.askEach(route, r.placement[route.group]) }

func (r *Router) askEach(route *route, nodes []NodeID) {
	for _, node := range nodes {
		if node != r.self {
			r.send(node, message{verb: verbAskLeader, group: route.group})
		}
	}
}

func (r *Router) tell(route *route, client NodeID) {
	if route.deliver != nil {
		r.send(client, message{verb: verbLeading, group: route.group, number: route.term})
	} else {
		r.send(client, message{verb: verbNotLeading, group: route.group, number: uint64(route.leader)})
	}
}

func (r *Router) found(route *route, leader NodeID, term uint64) {
	if route.deliver == nil && leader != r.self && (term > route.term || term == route.term && route.leader == 0) {
		route.leader, route.term = leader, term
		r.flush(route)
	}
	if route.leader == leader {
		route.unconfirmedTicks = 0
	}
}

func (r *Router) flush(route *route) {
	waiting := route.waiting
	route.waiting, route.waitingBytes, route.searchTicks = nil, 0, 0
	r.after = append(r.after, func() {
		for _, payload := range waiting {
			r.Send(route.group, payload)
		}
		r.onLeader(route.group)
	})
}

func (r *Router) send(to NodeID, m message) {
	r.after = append(r.after, func() { r.network.Send(to, transport.Route, r.encode(m)) })
}
