package circuit

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/lanes/circuit/internal/kernel"
)

// A pass runs instructions over some rows, tile by tile.
type pass struct {
	rows       int
	code       []kernel.Instruction
	cursors    []cursor
	carries    []int // the vectors of scratch that start as zeros
	gates      int   // for each row
	prefetches bool
}

// A cursor describes a kernel.Cursor. Its lengths are in bytes.
type cursor struct {
	memory, loop              int32
	advance, stride, perRound int
	ahead                     bool // it is for prefetching, a tile ahead in a plane
}

// The memories that cursors point into. The circuit's planes follow, and then its totals.
const (
	temporaryMemory = iota // a tile for each temporary; the first holds zeros, and is never written, and the next are the kernel's
	scratchMemory
	planeMemory
)

const tileBytes = kernel.TileRows * VectorBytes

// An operand is some bytes past the rows of one of a pass's cursors.
type operand struct {
	cursor uint16
	offset uint32
}

// An emitter turns the tasks of passes into instructions.
type emitter struct {
	*schedule
	pass             *pass
	stage            int32
	code, prefetches []kernel.Instruction
	acc              wire // what the accumulator holds, or nothing
	free             []uint32
	temporaries      uint32 // in this pass
	most             uint32 // in any
	planeVectors     int64  // that all passes prefetch from planes, or write to them
}

var nothing = wire{node: -1}

// A local is what the emitter knows of a node of the current pass.
type local struct {
	reads     int32  // that are still to come in this pass
	temporary uint32 // 0 if it has none
	fetched   wire   // of an input: the rows that were last prefetched
}

func (e *emitter) emit(stage int32) *pass {
	st := &e.stages[stage]
	e.pass = &pass{rows: st.rows, cursors: append(make([]cursor, 0, 4), cursor{stride: VectorBytes})}
	e.stage, e.acc, e.code, e.free, e.temporaries = stage, nothing, e.code[:0], e.free[:0], kernel.NearTiles
	slices.SortStableFunc(st.tasks, func(a, b task) int { return cmp.Compare(a.rank, b.rank) })
	for _, t := range st.tasks {
		e.expect(t.from, 1)
		for _, arg := range e.nodes[t.node].args {
			e.expect(arg, 1)
		}
	}
	for _, t := range st.tasks {
		e.prefetch(t.from)
		for _, arg := range e.nodes[t.node].args {
			e.prefetch(arg)
		}
		if t.node != 0 {
			e.compute(t.node, &e.nodes[t.node])
			continue
		}
		if e.load(t.from); t.to.plane != 0 {
			e.planeVectors += int64(st.rows)
		}
		e.instruct(kernel.Store, e.at(t.to), operand{})
		e.expect(t.from, -1)
	}
	e.pass.code, e.pass.prefetches = spread(e.prefetches, e.code), len(e.prefetches) > 0
	e.prefetches, e.planeVectors = e.prefetches[:0], e.planeVectors+int64(len(e.prefetches)*st.rows)
	e.most = max(e.most, e.temporaries)
	return e.pass
}

// spread returns a pass's whole code, with its prefetches at even distances, so that memory is busy throughout a tile.
func spread(prefetches, code []kernel.Instruction) []kernel.Instruction {
	all, done := make([]kernel.Instruction, 0, len(prefetches)+len(code)+1), 0
	for i, prefetch := range prefetches {
		due := i * len(code) / len(prefetches)
		all, done = append(append(all, code[done:due]...), prefetch), due
	}
	return append(append(all, code[done:]...), kernel.Instruction{Op: kernel.End})
}

// prefetch asks for the next tile of an input that is read for the first time. A pass reads too many short runs
// at once for the processor to foresee them.
func (e *emitter) prefetch(w wire) {
	l := &e.locals[w.node]
	if w = w.plain(); e.nodes[w.node].op != opInput || w.step == 0 || l.fetched == w || l.fetched == e.whole(w.node) {
		return
	}
	l.fetched = w
	p := e.locate(w)
	c := cursor{memory: planeMemory + p.plane - 1, advance: p.step * VectorBytes, stride: p.step * VectorBytes, ahead: true}
	e.prefetches = append(e.prefetches, kernel.Instruction{Op: kernel.Prefetch, XCursor: e.cursor(c), X: uint32(p.first * VectorBytes)})
}

// expect changes the number of times that a wire is still to be read, and frees its temporary at none.
func (e *emitter) expect(w wire, reads int32) {
	if !e.local(w, e.stage) {
		return
	}
	l := &e.locals[w.node]
	if l.reads += reads; l.reads == 0 && l.temporary != 0 {
		e.free, l.temporary = append(e.free, l.temporary), 0
	}
}

func (e *emitter) instruct(op kernel.Op, x, y operand) {
	e.code = append(e.code, kernel.Instruction{Op: op, XCursor: x.cursor, YCursor: y.cursor, X: x.offset, Y: y.offset})
	e.pass.gates++
}

func (e *emitter) compute(id int32, n *node) {
	switch n.op {
	case opCount:
		e.count(n)
	case opNear:
		e.near(id, n)
	default:
		e.operate(id, n)
	}
}

// operate computes a node that takes one instruction.
func (e *emitter) operate(id int32, n *node) {
	// The accumulator must hold the first arg. A gate can take its args in any order.
	order := [3]int{0, 1, 2}
	if at := slices.Index(n.args, e.acc); n.op == opGate && at > 0 {
		order[0], order[at] = at, 0
	}
	op := kernel.Op(reorder(n.table, order))
	if n.op == opGate && !Table(op).Canonical() {
		order[1], order[2] = order[2], order[1]
		op = kernel.Op(reorder(n.table, order))
	}
	first := n.args[order[0]]
	e.load(first)
	var operands [2]operand
	for i := range n.args[1:] {
		operands[i] = e.read(n.args[order[i+1]])
	}
	e.expect(first, -1)
	if n.op == opFold {
		e.instruct(kernel.Fold+kernel.Op(slices.Index(kernel.FoldTables[:], n.table)), operands[0], e.carry(id, 0))
		e.expect(n.args[1], -1)
		return
	}
	e.spill()
	switch n.op {
	case opRunning:
		op, operands[1] = kernel.Running+kernel.Op(slices.Index(kernel.RunningTables[:], n.table)), e.carry(id, 0)
	case opPrevious:
		op, operands[1] = kernel.Previous, e.carry(id, 0)
	case opSwapLanes:
		op = kernel.SwapLanes + kernel.Op(n.index)
	}
	e.instruct(op, operands[0], operands[1])
	for i := range n.args[1:] {
		e.expect(n.args[order[i+1]], -1)
	}
	e.computed(id)
}

// computed notes that the accumulator has a node, and stores that if later stages need it.
func (e *emitter) computed(id int32) {
	e.acc = e.whole(id)
	if home := e.homes[id].place; home.isSet() {
		e.instruct(kernel.Store, e.at(home), operand{})
	}
}

// nearGates is the work of one bit of an opNear.
const nearGates = 3

func (e *emitter) near(id int32, n *node) {
	width := len(n.args) / 2
	mask, key, limit := n.args[0], n.args[1:1+width], n.args[1+width:]
	e.load(mask)
	e.expect(mask, -1)
	e.spill()
	e.instruct(kernel.NearStart, operand{}, operand{})
	for bit, w := range key {
		op := kernel.Near
		if limit[bit] == one {
			op += kernel.NearLimit
		}
		if w.inverted {
			op += kernel.NearInverted
		}
		e.instruct(op, e.read(w), e.carry(id, bit))
		e.pass.gates += nearGates - 1
		e.expect(w, -1)
	}
	e.instruct(kernel.NearEnd, operand{}, operand{})
	e.computed(id)
}

// reorder returns the function whose operand i is operand order[i] of another.
func reorder(t Table, order [3]int) Table {
	var operands [3]Table
	for i, old := range order {
		operands[old] = kernel.Operands[i]
	}
	return t.Of(operands[0], operands[1], operands[2])
}

func (e *emitter) count(n *node) {
	xs, ys := n.args[:n.index], n.args[n.index:]
	total := e.totals[n.ref]
	cells := e.cursor(cursor{memory: planeMemory + int32(len(e.planes)) + n.ref})
	// Each operand must be in memory as it is counted, so the inverted ones get temporaries.
	operands := make([]operand, len(ys))
	var borrowed []uint32
	for j, y := range ys {
		if !y.inverted {
			operands[j] = e.read(y)
			continue
		}
		e.load(y)
		borrowed = append(borrowed, e.temporary())
		operands[j] = operand{offset: borrowed[len(borrowed)-1]}
		e.instruct(kernel.Store, operands[j], operand{})
	}
	for i, x := range xs {
		for j, y := range ys {
			if cell := i*len(ys) + j; x != zero && y != zero && cell < total.rows*total.width {
				e.load(x)
				e.instruct(kernel.Count, operands[j], operand{cells, uint32(cell * VectorBytes)})
				e.pass.gates += countGates - 1
			}
		}
	}
	for _, arg := range n.args {
		e.expect(arg, -1)
	}
	e.free = append(e.free, borrowed...)
}

// countGates is the work of counting the bits that two vectors share.
const countGates = 3

// load makes the accumulator hold a wire.
func (e *emitter) load(w wire) {
	if e.acc == w {
		return
	}
	e.spill()
	if e.acc != w.not() {
		e.instruct(kernel.Load, e.read(w), operand{})
		e.acc = w.plain()
	}
	if e.acc != w {
		e.instruct(kernel.Invert, operand{}, operand{})
		e.acc = w
	}
}

// spill saves the accumulator if it has the only copy of a value that is still to be read.
func (e *emitter) spill() {
	if e.acc == nothing || !e.local(e.acc, e.stage) || e.homes[e.acc.node].place.isSet() {
		return
	}
	if l := &e.locals[e.acc.node]; l.reads > 0 && l.temporary == 0 {
		l.temporary = e.temporary()
		e.instruct(kernel.Store, operand{offset: l.temporary}, operand{})
	}
}

func (e *emitter) temporary() (offset uint32) {
	if last := len(e.free) - 1; last >= 0 {
		offset, e.free = e.free[last], e.free[:last]
		return offset
	}
	e.temporaries++
	return e.temporaries * tileBytes
}

// read returns where a wire is in memory, without its inversion.
func (e *emitter) read(w wire) operand {
	if w.node == 0 {
		return operand{}
	} else if !e.local(w, e.stage) || e.homes[w.node].place.isSet() {
		return e.at(e.locate(w))
	} else if w.node == e.acc.node {
		e.spill()
	}
	return operand{offset: e.locals[w.node].temporary}
}

func (e *emitter) carry(id int32, index int) operand {
	buffer := e.homes[id].carry
	e.pass.carries = append(e.pass.carries, e.buffers[buffer].offset+index)
	return e.at(place{buffer: buffer, first: index})
}

func (e *emitter) at(p place) operand {
	c := cursor{memory: scratchMemory, loop: p.loop, perRound: p.perRound * VectorBytes}
	if p.plane != 0 {
		c.memory = planeMemory + p.plane - 1
	}
	if e.pass.rows > 1 {
		c.advance, c.stride = p.step*VectorBytes, p.step*VectorBytes
	}
	return operand{e.cursor(c), uint32((e.buffers[p.buffer].offset + p.first) * VectorBytes)}
}

func (e *emitter) cursor(c cursor) uint16 {
	at := slices.Index(e.pass.cursors, c)
	if at < 0 {
		at, e.pass.cursors = len(e.pass.cursors), append(e.pass.cursors, c)
	}
	if at > math.MaxUint16/int(kernel.CursorScale) {
		panic("circuit: one count reads too many planes")
	}
	return uint16(at) * kernel.CursorScale
}
