package circuit

import (
	"slices"

	"ration/internal/lanes/circuit/internal/kernel"
)

// prune returns how often each node is needed, directly or not, by the circuit's counts. A dead node has 0.
func (b *Builder) prune() []int32 {
	uses := make([]int32, len(b.nodes))
	var found []int32
	need := func(id int32) {
		if uses[id]++; uses[id] == 1 {
			found = append(found, id)
		}
	}
	for id := range b.nodes {
		if n := &b.nodes[id]; n.op >= opCount && n.rows > 0 {
			need(int32(id))
		}
	}
	for len(found) > 0 {
		n := &b.nodes[found[len(found)-1]]
		found = found[:len(found)-1]
		for _, arg := range n.args {
			need(arg.node)
		}
		need(b.loops[n.scope].node)
		switch n.op {
		case opState:
			need(b.loops[n.ref].initial[n.index].node)
			need(b.loops[n.ref].next[n.index].node)
		case opFinal:
			need(b.loops[n.ref].states[n.index].node)
		case opCollected:
			need(b.loops[n.ref].yielded[n.index].node)
		}
	}
	return uses
}

// fuse lets each gate absorb the gates that only it uses, as long as three args are enough.
func (b *Builder) fuse(uses []int32) {
	for id := range b.nodes {
		n := &b.nodes[id]
		for at := 0; n.op == opGate && uses[id] > 0 && at < len(n.args); at++ {
			arg := n.args[at]
			inner := &b.nodes[arg.node]
			if uses[arg.node] == 1 && inner.op == opGate && inner.scope == n.scope && inner.rows == n.rows &&
				arg == b.whole(arg.node) && b.absorb(n, at, uses) {
				at = -1
			}
		}
	}
}

func (b *Builder) absorb(n *node, at int, uses []int32) bool {
	inner := &b.nodes[n.args[at].node]
	args := make([]wire, 0, 5)
	var tables [2][3]Table
	for side, list := range [2][]wire{n.args, inner.args} {
		for i, arg := range list {
			if side == 0 && i == at {
				continue
			} else if !slices.Contains(args, arg) {
				args = append(args, arg)
			}
			if len(args) > 3 {
				return false
			}
			tables[side][i] = kernel.Operands[slices.Index(args, arg)]
		}
	}
	tables[0][at] = inner.table.Of(tables[1][0], tables[1][1], tables[1][2])
	table := n.table.Of(tables[0][0], tables[0][1], tables[0][2])
	for i := range args {
		if !table.Uses(i) {
			return false
		}
	}
	for _, list := range [2][]wire{n.args, inner.args} {
		for _, arg := range list {
			uses[arg.node]--
		}
	}
	for _, arg := range args {
		uses[arg.node]++
	}
	n.table, n.args = table, b.keep(args)
	return true
}
