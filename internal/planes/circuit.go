package planes

// A scan is compiled to a Boolean circuit whose every wire carries one bit for
// each row. The circuit's shape follows from the scan and the schema alone, so
// running it takes the same steps whatever the rows hold.

// wire is a node's number times two, plus one if it is negated.
type wire uint32

// Node 0 is the constant.
const (
	low  wire = 0
	high wire = 1
)

func (w wire) not() wire     { return w ^ 1 }
func (w wire) negated() bool { return w&1 == 1 }
func (w wire) node() int     { return int(w >> 1) }

type nodeKind uint8

const (
	nodeInput nodeKind = iota
	nodeAnd
	nodeXor
	nodeChoose // a where the selector is set, and else b; only b may be negated
)

// node is an input, or a gate on earlier wires.
type node struct {
	kind     nodeKind
	a, b     wire // for an input, a is its position in circuit.inputs
	selector wire
	operand  operand // 0 until the node is given a place
	readers  uint32  // gates and outputs that have yet to read it
}

// maxNodes bounds the time and memory that one scan can take for each row.
const maxNodes = 1 << 20

// circuit folds constants and builds each gate once, so that its callers can
// spell out the general case and get the short circuit of the special one.
type circuit struct {
	nodes  []node
	inputs []input
	gates  map[uint64]wire // by kind and wires
	// mostNodes is at most maxNodes. A circuit that wanted more is tooLarge.
	mostNodes int
	tooLarge  bool
}

func (c *circuit) newNode(n node) wire {
	if len(c.nodes) >= c.mostNodes {
		c.tooLarge = true
		return low
	}
	c.nodes = append(c.nodes, n)
	return wire(2 * (len(c.nodes) - 1))
}

func (c *circuit) input(in input) wire {
	c.inputs = append(c.inputs, in)
	return c.newNode(node{kind: nodeInput, a: wire(len(c.inputs) - 1)})
}

func (c *circuit) gate(kind nodeKind, a, b wire) wire {
	return c.named(uint64(kind)<<56|uint64(a)<<28|uint64(b), node{kind: kind, a: a, b: b})
}

func (c *circuit) named(name uint64, n node) wire {
	w, built := c.gates[name]
	if !built && !c.tooLarge {
		w = c.newNode(n)
		c.gates[name] = w
	}
	return w
}

func (c *circuit) and(a, b wire) wire {
	a, b = min(a, b), max(a, b)
	if a == low || a == b.not() {
		return low
	}
	inner := &c.nodes[b.node()]
	if a == high || a == b || !b.negated() && inner.kind == nodeAnd && (inner.a == a || inner.b == a) {
		return b
	}
	return c.gate(nodeAnd, a, b)
}

func (c *circuit) or(a, b wire) wire { return c.and(a.not(), b.not()).not() }

func (c *circuit) xor(a, b wire) wire {
	flip := (a ^ b) & 1
	a, b = min(a, b)&^1, max(a, b)&^1
	switch a {
	case b:
		return low ^ flip
	case low:
		return b ^ flip
	}
	return c.gate(nodeXor, a, b) ^ flip
}

// choose gives ifSet in the rows where selector is set, and ifClear elsewhere.
func (c *circuit) choose(selector, ifSet, ifClear wire) wire {
	switch {
	case ifSet == ifClear:
		return ifSet
	case ifSet == high:
		return c.or(selector, ifClear)
	case ifClear == high:
		return c.or(selector.not(), ifSet)
	case ifSet == ifClear.not():
		return c.xor(selector, ifClear)
	case min(selector.node(), ifSet.node(), ifClear.node()) == 0:
		return c.or(c.and(selector, ifSet), c.and(selector.not(), ifClear))
	case selector.negated():
		return c.choose(selector.not(), ifClear, ifSet)
	case ifSet.negated():
		return c.choose(selector, ifSet.not(), ifClear.not()).not()
	}
	// A wire takes 21 bits, as there are at most maxNodes.
	name := 1<<63 | uint64(selector)<<42 | uint64(ifSet)<<21 | uint64(ifClear)
	return c.named(name, node{kind: nodeChoose, a: ifSet, b: ifClear, selector: selector})
}
