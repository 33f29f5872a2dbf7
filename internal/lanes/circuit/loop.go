package circuit

// A loop runs the nodes of its scope once for each row of a value.
type loop struct {
	rounds                 int
	states                 []wire // opState nodes
	initial, next, yielded []wire
	yieldedRows            int
	firstNode, node        int32 // the body's nodes lie between these, and the second is the opLoop
	closed                 bool
}

// Loop runs a body once for each row of over, first to last. The body is recorded once, so the circuit's size does
// not grow with the rows. It gets the state and that one row, and returns the next state, which is cut or padded to
// the initial state's width, and a value to yield. The state may have any number of rows, and keeps that number.
// Loop returns the last state, and the rows that were yielded, round after round. Zero serves for either if unneeded.
//
// The body may use values from outside, count, and hold loops. What does not depend on the round is computed once,
// but a count in the body adds in each round. No value that depends on the round may be used after the body returns.
func (b *Builder) Loop(over, initial Value, body func(state, row Value) (next, yield Value)) (final, yielded Value) {
	l := &loop{rounds: over.rows, initial: initial.wires, firstNode: int32(len(b.nodes))}
	id, outer := int32(len(b.loops)), b.open
	b.loops, b.open = append(b.loops, l), id
	state := makeValue(initial.rows, initial.Width(), func(bit int) wire {
		return b.add(node{op: opState, scope: id, rows: initial.rows, ref: id, index: int32(bit)})
	})
	row := makeValue(1, over.Width(), func(bit int) wire {
		if w := over.wires[bit]; w.step == 0 {
			return w
		}
		return b.add(node{op: opRow, scope: id, rows: 1, ref: id}, over.wires[bit].plain()).is(!over.wires[bit].inverted)
	})
	next, yield := body(state, row)
	l.states, l.next = state.wires, next.Broadcast(initial.rows).Bits(0, initial.Width()).wires
	l.yielded, l.yieldedRows = yield.wires, yield.rows
	l.closed, b.open = true, outer
	run := b.add(node{op: opLoop, scope: outer, rows: 1, ref: id})
	l.node = run.node
	results := func(op operation, rows, width int) Value {
		return makeValue(rows, width, func(bit int) wire {
			return b.add(node{op: op, rows: rows, ref: id, index: int32(bit)}, run)
		})
	}
	if over.rows == 0 {
		return initial, Const(0, yield.Width()).Broadcast(0)
	}
	return results(opFinal, initial.rows, initial.Width()), results(opCollected, over.rows*yield.rows, yield.Width())
}

// Fold is a Loop that yields nothing. With a state that has a row for each row of one table, and the rows of
// another as over, it tries every pair.
func (b *Builder) Fold(over, initial Value, body func(state, row Value) Value) Value {
	final, _ := b.Loop(over, initial, func(state, row Value) (_, _ Value) { return body(state, row), Zero })
	return final
}

// Recur is a Loop that yields the state after each round. The running scans are several times faster.
func (b *Builder) Recur(over, initial Value, body func(state, row Value) Value) Value {
	_, states := b.Loop(over, initial, func(state, row Value) (_, _ Value) {
		next := body(state, row).Broadcast(initial.rows).Bits(0, initial.Width())
		return next, next
	})
	return states
}

// Pairs has a row for each pair of a row of x and a row of y. Row i×y.Rows() + j has x's row i and y's row j.
func (b *Builder) Pairs(x, y Value) (left, right Value) {
	if x.rows == 1 || y.rows == 1 {
		return x.Broadcast(x.rows * y.rows), y.Broadcast(x.rows * y.rows)
	}
	_, both := b.Loop(x, Zero, func(_, row Value) (_, _ Value) { return Zero, Join(row, y) })
	return both.Bits(0, x.Width()), both.Bits(x.Width(), both.Width())
}
