package circuit

import (
	"math"
	"slices"
	"sync"
)

// An operation says what a node computes.
type operation uint8

const (
	opZero      operation = iota
	opInput               // bit index of planes[ref]
	opGate                // a function of up to three args, row by row
	opRunning             // a function of its own row before, or 0, and of two args
	opPrevious            // the arg's row before, or 0
	opNear                // see Builder.Near; its args are the mask, the bits of the key, and as many of the limit
	opSwapLanes           // the first arg from the lanes whose numbers differ in bit index, which the second arg has
	opFold                // like opRunning, but only its last row can be read
	opStack               // the rows of all args, of which lengths[ref] has the numbers
	opSort                // for each pair of networks[ref], whether it changes places when args are the key
	opSorted              // bit index of the key after the opSort that is its arg
	opPermute             // the second arg after the exchanges of the first, or before them if index is 1
	opState               // bit index of the state of loops[ref], at the start of a round
	opRow                 // the arg's row in this round of loops[ref]
	opLoop                // runs loops[ref], and has no rows
	opFinal               // bit index of the state of the opLoop that is its arg, after the last round
	opCollected           // bit index of what each round of that loop yields
	opLookup              // applies public functions to the number whose bits are the args
	opLooked              // bit index of lookups[ref] of the number of the opLookup that is its arg
	opCount               // adds to totals[ref]; the first index args are one value, and the rest the other
	opHistogram           // adds to totals[ref] by sorting; the first index args are the key, and the rest are counted
	opOutput              // writes its arg to bit index of planes[ref]
)

// A node computes one bit of some rows. Its args come from earlier nodes.
type node struct {
	op         operation
	table      Table
	scope      int32 // the innermost loop whose rounds it depends on, or 0
	rows       int
	ref, index int32
	args       []wire
}

// A workspace is the memory of one Builder, which the next one reuses. A job builds a circuit for each class of
// patients, and allocating all of this anew took over a quarter of that time.
type workspace struct {
	nodes   []node
	known   []int32 // a hash table of the nodes that can be shared; its length is a power of two
	args    []wire
	homes   []home  // by node
	locals  []local // by node
	stages  []stage
	buffers []buffer
}

var workspaces = sync.Pool{New: func() any { return &workspace{known: make([]int32, 1024)} }}

// release gives up the workspace. A large one is left to the collector, since clearing it would slow small circuits.
func (b *Builder) release() {
	if len(b.nodes) < 1<<13 {
		clear(b.known)
		for i := range b.stages {
			b.stages[i].program = nil
		}
		workspaces.Put(b.workspace)
	}
	b.workspace = nil
}

// zeroed returns some zero items, in a list's memory if they fit.
func zeroed[T any](list []T, count int) []T { return append(list[:0], make([]T, count)...) }

// A Builder records a circuit. It is for one goroutine and one circuit.
type Builder struct {
	*workspace
	room     int     // for more nodes and args
	loops    []*loop // the first stands for the whole circuit
	open     int32   // the innermost loop whose body is being recorded
	lengths  [][]int32
	networks []*network
	lookups  []*Lookup
	planes   []port
	totals   []port
}

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder {
	w := workspaces.Get().(*workspace)
	w.nodes, w.args = append(w.nodes[:0], node{rows: 1}), w.args[:0]
	return &Builder{workspace: w, room: math.MaxInt, loops: []*loop{{}}}
}

// Record builds the circuit that a function records, or returns that function's error. It ends the function at once,
// by a panic that it recovers, and returns ErrTooLarge, when the record passes some size. A gate has a size of about 4,
// whatever its rows, and each unit of size takes about 150 bytes until the circuit is built.
func Record(mostSize int, record func(b *Builder) error) (c *Circuit, err error) {
	b := NewBuilder()
	b.room = mostSize
	defer func() {
		if b.room < 0 && recover() != nil {
			c, err = nil, ErrTooLarge
		}
	}()
	if err := record(b); err != nil {
		return nil, err
	}
	return b.Build(), nil
}

func (b *Builder) take(size int) {
	if b.room -= size; b.room < 0 {
		panic(ErrTooLarge)
	}
}

// Input returns the plane that has a position among those that Run is given.
func (b *Builder) Input(plane, rows, width int) Value {
	ref := declare(&b.planes, port{name: plane, rows: rows, width: width})
	return makeValue(rows, width, func(bit int) wire {
		return b.shared(node{op: opInput, rows: rows, ref: ref, index: int32(bit)})
	})
}

// A port is a plane or a total, with the caller's number for it. A total's rows are the bits of its first value.
type port struct {
	name, rows, width int
	sorts             bool // the total is a histogram that a sorter counts
}

// declare returns a port's position in a list, and adds it if it is new.
func declare(ports *[]port, p port) int32 {
	at := slices.IndexFunc(*ports, func(old port) bool { return old.name == p.name })
	if at < 0 {
		at, *ports = len(*ports), append(*ports, p)
	} else if (*ports)[at] != p {
		panic("circuit: one plane or total has two sizes")
	}
	return int32(at)
}

// Output writes a value to a plane that the circuit does not read.
func (b *Builder) Output(plane int, x Value) {
	ref := declare(&b.planes, port{name: plane, rows: x.rows, width: x.Width()})
	for bit, w := range x.wires {
		b.add(node{op: opOutput, rows: x.rows, ref: ref, index: int32(bit)}, w)
	}
}

// add records a node, and returns all of its rows.
func (b *Builder) add(n node, args ...wire) wire {
	b.take(1 + len(args))
	n.args = b.keep(args)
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

// keep copies args to memory that lasts.
func (b *Builder) keep(args []wire) []wire {
	if cap(b.args)-len(b.args) < len(args) {
		b.args = make([]wire, 0, max(512, 2*cap(b.args), len(args)))
	}
	b.args = append(b.args, args...)
	return slices.Clip(b.args[len(b.args)-len(args):])
}

func (b *Builder) whole(id int32) wire {
	return wire{node: id, step: 1}.every(0, 1, b.nodes[id].rows)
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
