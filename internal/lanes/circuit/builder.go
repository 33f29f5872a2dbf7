package circuit

import "slices"

// An operation says what a node computes.
type operation uint8

const (
	opZero      operation = iota
	opInput               // bit index of the plane called ref
	opGate                // a function of up to three args, row by row
	opRunning             // row 0 is 0, and row r+1 is a function of row r and of row r of two args
	opStack               // the rows of all args, of which lengths[ref] has the numbers
	opSort                // for each pair of networks[ref], whether it changes places when args are the key
	opSorted              // bit index of the key after the opSort that is its arg
	opPermute             // the second arg after the exchanges of the first, or before them if index is 1
	opState               // bit index of the state of loops[ref], at the start of a round
	opRow                 // the arg's row in this round of loops[ref]
	opLoop                // runs loops[ref], and has no rows
	opFinal               // bit index of the state of the opLoop that is its arg, after the last round
	opCollected           // bit index of what each round of that loop yields
	opCount               // adds to the total called ref; the first index args are one value, and the rest the other
)

// A node computes one bit of some rows. Its args come from earlier nodes.
type node struct {
	op         operation
	table      Table
	scope      int32 // the innermost loop whose rounds it depends on, or 0
	rows       int32
	ref, index int32
	args       []wire
}

// A Builder records a circuit. It is for one goroutine and one circuit.
type Builder struct {
	nodes    []node
	known    []int32 // a hash table of the nodes that can be shared; its length is a power of two
	spare    []wire  // memory for args
	loops    []*loop // the first stands for the whole circuit
	open     int32   // the innermost loop whose body is being recorded
	lengths  [][]int32
	networks []*network
	planes   map[int][2]int // each input's rows and bits
	totals   map[int][2]int // each total's two sizes
}

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder {
	return &Builder{
		nodes: append(make([]node, 0, 128), node{rows: 1}), known: make([]int32, 256),
		loops: []*loop{{}}, planes: map[int][2]int{}, totals: map[int][2]int{},
	}
}

// Input returns the plane that has a position among those that Run is given.
func (b *Builder) Input(plane, rows, width int) Value {
	agree(b.planes, plane, [2]int{rows, width})
	return makeValue(rows, width, func(bit int) wire {
		return b.shared(node{op: opInput, rows: int32(rows), ref: int32(plane), index: int32(bit)})
	})
}

func agree(sizes map[int][2]int, name int, size [2]int) {
	if old, ok := sizes[name]; ok && old != size {
		panic("circuit: one plane or total has two sizes")
	}
	sizes[name] = size
}

// add records a node, and returns all of its rows.
func (b *Builder) add(n node, args ...wire) wire {
	if len(b.spare) < len(args) {
		b.spare = make([]wire, max(512, len(args)))
	}
	n.args, b.spare = b.spare[:len(args):len(args)], b.spare[len(args):]
	copy(n.args, args)
	for _, arg := range args {
		scope := b.nodes[arg.node].scope
		if b.loops[scope].closed {
			panic("circuit: a value is used outside its loop")
		}
		n.scope = max(n.scope, scope)
	}
	b.nodes = append(b.nodes, n)
	return b.whole(int32(len(b.nodes) - 1))
}

func (b *Builder) whole(id int32) wire {
	return wire{node: id, step: 1}.every(0, 1, int(b.nodes[id].rows))
}

// shared is add, unless an equal node is there already.
func (b *Builder) shared(n node, args ...wire) wire {
	if n.rows == 0 {
		return zero
	}
	place := b.find(&n, args)
	if *place != 0 {
		return b.whole(*place)
	}
	w := b.add(n, args...)
	*place = w.node
	if 2*len(b.nodes) > len(b.known) {
		old := b.known
		b.known = make([]int32, 4*len(old))
		for _, id := range old {
			if id != 0 {
				*b.find(&b.nodes[id], b.nodes[id].args) = id
			}
		}
	}
	return w
}

// find returns the place in the hash table that has such a node, or else the empty one that it belongs in.
func (b *Builder) find(n *node, args []wire) *int32 {
	const odd = 0x9e3779b97f4a7c15
	hash := (uint64(n.op) | uint64(n.table)<<8 | uint64(n.rows)<<16 ^ uint64(n.ref)<<32 ^ uint64(n.index)<<48) * odd
	for _, arg := range args {
		hash = (hash ^ hash>>29 + uint64(arg.node) + uint64(arg.first)<<32) * odd
	}
	for at := int(hash >> 33); ; at++ {
		place := &b.known[at&(len(b.known)-1)]
		old := &b.nodes[*place]
		if *place == 0 || old.op == n.op && old.table == n.table && old.rows == n.rows && old.ref == n.ref &&
			old.index == n.index && slices.Equal(old.args, args) {
			return place
		}
	}
}
