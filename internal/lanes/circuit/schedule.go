package circuit

import "slices"

// A schedule puts a circuit's live nodes into stages, which run in order.
//
// Most stages are passes. A pass goes once over some number of rows, tile by tile, and does many nodes' work on each
// tile. A node joins the latest pass over its number of rows if it can. It can use the same row of that pass's nodes,
// but any other row only of nodes in earlier stages. So only values that cross between stages need buffers.
type schedule struct {
	*Builder
	uses   []int32
	latest []int32 // the passes that can still be joined, one for each number of rows
}

// A home says when a node is computed, and where later stages find it.
type home struct {
	stage    int32
	place    place // unset as long as only its own pass needs it
	carry    int32 // the buffer that takes a row from tile to tile, and so ends with the last one
	deferred bool  // it is a stack that its only user copies, so its parts go straight to that copy
}

// A place has row r at vector first + r×step of a buffer or a plane. Inside a loop, first may move with each round.
type place struct {
	buffer, plane  int32 // one of them is set, and counts from 1
	loop           int32
	first          int
	step, perRound int
}

func (p place) isSet() bool { return p.buffer != 0 || p.plane != 0 }

func (p place) plus(vectors int) place {
	p.first += vectors
	return p
}

// A stage is a pass, the kernel of one node, or the start or end of the loop of one node.
type stage struct {
	node     int32 // 0 for a pass
	ends     bool
	rows     int
	tasks    []task
	operands int
	buffers  [3]int32 // the kernel's own
	bits     int      // that a permutation moves
	program  *lookupProgram
}

// A task computes a node in a pass, or else copies a wire to a place.
type task struct {
	node int32
	rank int32 // tasks run in this order
	from wire
	to   place
}

// maxOperands bounds a pass, and so its temporaries and its cursors. Only a single count can have more.
const maxOperands = 4096

func newSchedule(b *Builder) *schedule {
	s := &schedule{Builder: b, uses: b.prune()}
	b.homes, b.stages, b.buffers = zeroed(b.homes, len(b.nodes)), b.stages[:0], zeroed(b.buffers, 1)
	s.newStage(stage{})
	s.deferStacks()
	b.fuse(s.uses)
	s.scope(0, 1, int32(len(b.nodes)))
	return s
}

func (s *schedule) scope(scope, from, to int32) {
	for id := from; id < to; id++ {
		if n := &s.nodes[id]; n.scope == scope && s.uses[id] > 0 {
			s.node(id, n)
		}
	}
}

func (s *schedule) node(id int32, n *node) {
	h := &s.homes[id]
	switch n.op {
	case opInput:
		h.place = place{plane: n.ref + 1, first: int(n.index) * n.rows, step: 1}
	case opGate, opSwapLanes, opCount, opRunning, opPrevious, opFold:
		h.stage = s.join(n.rows, task{node: id, rank: id}, n.args)
		if n.op == opRunning || n.op == opPrevious || n.op == opFold {
			h.carry = s.newBuffer(1)
			s.touch(h.carry, h.stage)
		}
	case opNear:
		h.stage, h.carry = s.join(n.rows, task{node: id, rank: id}, n.args), s.newBuffer(len(n.args)/2)
		s.touch(h.carry, h.stage)
	case opOutput:
		s.copy(n.args[0], n.rows, place{plane: n.ref + 1, first: int(n.index) * n.rows, step: 1}, id)
	case opStack:
		if !h.deferred {
			h.place = s.newColumn(n.rows)
			h.stage = s.copyParts(n, false, h.place, id)
		}
	case opSort:
		key := s.gather(n.args, s.networks[n.ref].shape.rows, rowStride(len(n.args)), id)
		h.stage, s.latest = s.kernel(id, key, s.newBuffer(n.rows)), nil
	case opLookup:
		s.lookup(id, n)
	case opSorted:
		h.stage = s.homes[n.args[0].node].stage
		h.place = place{buffer: s.stages[h.stage].buffers[0], first: int(n.index), step: rowStride(len(s.nodes[n.args[0].node].args))}
	case opPermute:
		if !h.place.isSet() {
			s.permute(id, n)
		}
	case opHistogram:
		h.stage, s.latest = s.kernel(id, s.gather(n.args, n.rows, len(n.args), id)), nil
	case opRow:
		h.place = s.need(n.args[0], int32(len(s.stages)-1))
		h.place.loop, h.place.perRound = n.ref, h.place.step
	case opLoop:
		s.loop(id, n.ref)
	}
}

// lookup computes all live bits of all functions of one number.
func (s *schedule) lookup(id int32, n *node) {
	var ids []int32
	var results []lookupBit
	for r := id + 1; len(ids) < int(s.uses[id]); r++ {
		if looked := &s.nodes[r]; looked.op == opLooked && looked.args[0].node == id && s.uses[r] > 0 {
			ids, results = append(ids, r), append(results, lookupBit{s.lookups[looked.ref], looked.index})
		}
	}
	program, out := programFor(results, len(n.args)), s.newBuffer(n.rows*len(ids))
	at := s.kernel(id, out, s.gather(n.args, n.rows, len(n.args), id), s.newBuffer(program.vectors))
	s.stages[at].program, s.latest = program, nil
	for i, r := range ids {
		s.homes[r] = home{stage: at, place: place{buffer: out, first: i, step: len(ids)}}
	}
}

// permute moves a wire, together with those after it that the same order moves the same way.
func (s *schedule) permute(first int32, n *node) {
	var ids []int32
	var wires []wire
	for id := first; int(id) < len(s.uses) && len(ids) < maxPermuted; id++ {
		next := &s.nodes[id]
		if next.op != opPermute || next.args[0] != n.args[0] || next.index != n.index || next.scope != n.scope || next.args[1].node >= first {
			break
		} else if s.uses[id] > 0 {
			ids, wires = append(ids, id), append(wires, next.args[1])
		}
	}
	rows := s.gather(wires, n.rows, rowStride(len(wires)), first)
	at := s.kernel(first, rows, s.stages[s.homes[n.args[0].node].stage].buffers[1])
	s.stages[at].bits = len(wires)
	for bit, id := range ids {
		s.homes[id] = home{stage: at, place: place{buffer: rows, first: bit, step: rowStride(len(wires))}}
	}
}

// maxPermuted bounds the bits that move together. More share the cost of finding each pair, and fewer stay in the cache.
const maxPermuted = 7

func (s *schedule) loop(id, ref int32) {
	l := s.loops[ref]
	var states, results []int32
	for _, w := range l.states {
		if w != zero && s.uses[w.node] > 0 {
			n := &s.nodes[w.node]
			states = append(states, w.node)
			s.homes[w.node].place = s.newColumn(n.rows)
			s.copy(l.initial[n.index], n.rows, s.homes[w.node].place, id)
		}
	}
	s.latest = nil
	start := s.kernel(id)
	s.scope(ref, l.firstNode, id)
	for r := id + 1; int(r) < len(s.nodes) && (s.nodes[r].op == opFinal || s.nodes[r].op == opCollected); r++ {
		n := &s.nodes[r]
		if s.uses[r] == 0 {
			continue
		} else if results = append(results, r); n.op == opFinal {
			s.homes[r].place = s.homes[l.states[n.index].node].place
			continue
		}
		to := s.newColumn(n.rows)
		s.homes[r].place = to
		s.touch(to.buffer, start)
		to.loop, to.perRound = ref, l.yieldedRows
		s.copy(l.yielded[n.index], l.yieldedRows, to, id)
	}
	// The next state is made beside the old one, since any of its bits may need any of those.
	spares := make([]place, len(states))
	for i, state := range states {
		n := &s.nodes[state]
		spares[i] = s.newColumn(n.rows)
		s.copy(l.next[n.index], n.rows, spares[i], id)
	}
	s.latest = nil
	for i, state := range states {
		spare := s.add(node{op: opState, rows: s.nodes[state].rows})
		s.homes = append(s.homes, home{place: spares[i]})
		s.copy(spare, s.nodes[state].rows, s.homes[state].place, id)
	}
	s.latest = nil
	end := s.kernel(id)
	s.stages[end].ends = true
	for _, r := range results {
		s.homes[r].stage = end
	}
	for i := range s.buffers {
		if b := &s.buffers[i]; b.first <= start && b.last >= start {
			b.last = end
		}
	}
}

// local reports whether a pass computes a wire, row for row.
func (s *schedule) local(w wire, pass int32) bool {
	n := &s.nodes[w.node]
	return n.op >= opGate && n.op <= opSwapLanes && s.homes[w.node].stage == pass && n.rows == s.stages[pass].rows &&
		w.plain() == s.whole(w.node)
}

// join adds a task that reads some wires to a pass, and returns that.
func (s *schedule) join(rows int, t task, reads []wire) int32 {
	at := slices.IndexFunc(s.latest, func(pass int32) bool { return s.stages[pass].rows == rows })
	if at < 0 {
		at, s.latest = len(s.latest), append(s.latest, 0)
	}
	pass := s.latest[at]
	if pass == 0 || s.stages[pass].operands+len(reads) > maxOperands ||
		slices.ContainsFunc(reads, func(w wire) bool { return s.homes[w.node].stage >= pass && !s.local(w, pass) }) {
		pass = s.newStage(stage{rows: rows})
		s.latest[at] = pass
	}
	for _, w := range reads {
		if !s.local(w, pass) {
			s.need(w, pass)
		}
	}
	if t.node == 0 && s.local(t.from, pass) {
		t.rank = t.from.node // while the accumulator still has it
	}
	s.stages[pass].tasks = append(s.stages[pass].tasks, t)
	s.stages[pass].operands += len(reads) + 1
	return pass
}

// copy writes a wire's rows to a place, and returns the pass that does so.
func (s *schedule) copy(from wire, rows int, to place, rank int32) int32 {
	if rows == 0 {
		return 0
	} else if s.homes[from.node].deferred {
		return s.copyParts(&s.nodes[from.node], from.inverted, to, rank)
	}
	pass := s.join(rows, task{rank: rank, from: from, to: to}, []wire{from})
	s.touch(to.buffer, pass)
	return pass
}

// copyParts copies a stack to a place, and returns the last pass that takes part.
func (s *schedule) copyParts(stack *node, inverted bool, to place, rank int32) (last int32) {
	for i, rows := range s.lengths[stack.ref] {
		last, to = max(last, s.copy(stack.args[i].is(!inverted), int(rows), to, rank)), to.plus(int(rows)*to.step)
	}
	return last
}

// deferStacks finds the stacks that need no buffer of their own.
func (s *schedule) deferStacks() {
	for id := range s.nodes {
		n := &s.nodes[id]
		if s.uses[id] == 0 || n.op != opStack && n.op != opSort && n.op != opPermute && n.op != opLookup && n.op != opHistogram {
			continue
		}
		for i, arg := range n.args {
			stack, rows := &s.nodes[arg.node], n.rows
			switch n.op {
			case opStack:
				rows = int(s.lengths[n.ref][i])
			case opSort:
				rows = s.networks[n.ref].shape.rows
			}
			s.homes[arg.node].deferred = stack.op == opStack && s.uses[arg.node] == 1 && stack.scope == n.scope &&
				stack.rows == rows && arg.plain() == s.whole(arg.node)
		}
	}
}

// gather copies wires to a new buffer that has the bits of each row side by side.
func (s *schedule) gather(wires []wire, rows, stride int, rank int32) int32 {
	buffer := s.newBuffer(rows * stride)
	for bit, w := range wires {
		s.copy(w, rows, place{buffer: buffer, first: bit, step: stride}, rank)
	}
	return buffer
}

// kernel adds a stage that is not a pass.
func (s *schedule) kernel(id int32, buffers ...int32) int32 {
	at := s.newStage(stage{node: id})
	for i, buffer := range buffers {
		s.stages[at].buffers[i] = buffer
		s.touch(buffer, at)
	}
	return at
}

func (s *schedule) newStage(st stage) int32 {
	if at := len(s.stages); at < cap(s.stages) {
		st.tasks = s.stages[:at+1][at].tasks[:0]
	}
	s.stages = append(s.stages, st)
	return int32(len(s.stages) - 1)
}

// need keeps a wire in memory until a stage, and returns its place.
func (s *schedule) need(w wire, stage int32) place {
	if h := &s.homes[w.node]; w.node != 0 && !h.place.isSet() && !s.isCarry(w) {
		h.place = s.newColumn(s.nodes[w.node].rows)
		s.touch(h.place.buffer, h.stage)
	}
	p := s.locate(w)
	s.touch(p.buffer, stage)
	return p
}

// isCarry reports whether a wire is just the last row of a running node, as the result of a fold is.
func (s *schedule) isCarry(w wire) bool {
	n := &s.nodes[w.node]
	return (n.op == opRunning || n.op == opFold) && w.step == 0 && int(w.first) == n.rows-1
}

// locate returns the place of a wire that is kept in memory.
func (s *schedule) locate(w wire) place {
	h := &s.homes[w.node]
	if s.isCarry(w) {
		return place{buffer: h.carry}
	}
	p := h.place.plus(int(w.first) * h.place.step)
	p.step *= int(w.step)
	return p
}
