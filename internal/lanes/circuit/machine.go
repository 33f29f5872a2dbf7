package circuit

import (
	"errors"
	"fmt"
	"math/bits"
)

// A Circuit is a finished computation. It never changes, and any number of machines may run it at once.
type Circuit struct {
	// Gates is the work of one run, in operations on one Vector.
	Gates int64
	// ScratchBytes is the memory that a Machine needs to run it.
	ScratchBytes int64

	b *Builder
}

// Build returns the circuit that computes all counts. The Builder can't be used afterwards.
func (b *Builder) Build() *Circuit {
	c := &Circuit{b: b}
	for _, n := range b.nodes {
		c.Gates += int64(n.rows)
		c.ScratchBytes += int64(n.rows) * VectorBytes
	}
	return c
}

// Kernels names a set of instructions to run circuits with. All give the same totals.
type Kernels string

// Portable is plain Go.
const Portable Kernels = "go"

// Available returns the kernels that this processor can run, fastest first.
func Available() []Kernels { return []Kernels{Portable} }

// A Machine is one core's working memory. It is for one goroutine at a time, and any circuits.
type Machine struct {
	// Continue, if set, is called between instructions, at points that follow from the circuit alone.
	// It may block. If it returns false, the run stops and its Totals are worthless.
	Continue func() bool

	b      *Builder
	values [][]Vector
	round  []int
}

// NewMachine returns a machine with kernels that are Available.
func NewMachine(Kernels) *Machine { return &Machine{} }

// ErrStopped says that Continue ended a run.
var ErrStopped = errors.New("the run was stopped")

// Run runs a circuit on the planes of one slab, and adds to the totals. Planes that it doesn't read may be empty.
func (m *Machine) Run(c *Circuit, planes []Plane, totals *Totals) error {
	m.b, m.values, m.round = c.b, make([][]Vector, len(c.b.nodes)), make([]int, len(c.b.loops))
	if totals.cells == nil {
		totals.cells = map[int][]uint64{}
	}
	for total, size := range c.b.totals {
		if totals.cells[total] == nil {
			totals.cells[total] = make([]uint64, size[0]*size[1])
		}
	}
	for plane, size := range c.b.planes {
		if plane >= len(planes) || size != [2]int{planes[plane].Rows, planes[plane].Bits} {
			return fmt.Errorf("plane %d does not have %d rows of %d bits", plane, size[0], size[1])
		}
	}
	if m.Continue != nil && !m.Continue() {
		return ErrStopped
	}
	m.scope(0, planes, totals)
	return nil
}

func (m *Machine) read(w wire, rows int) []Vector {
	out := make([]Vector, rows)
	for r := range out {
		out[r] = m.values[w.node][int(w.first)+r*int(w.step)]
		if w.inverted {
			out[r] = ternary(^A, &out[r], &out[r], &out[r])
		}
	}
	return out
}

func ternary(t Table, a, b, c *Vector) (out Vector) {
	bit := func(i int) uint64 { return -uint64(t >> i & 1) }
	pick := func(s, yes, no uint64) uint64 { return s&yes | no&^s }
	for w := range out {
		out[w] = pick(a[w],
			pick(b[w], pick(c[w], bit(7), bit(6)), pick(c[w], bit(5), bit(4))),
			pick(b[w], pick(c[w], bit(3), bit(2)), pick(c[w], bit(1), bit(0))))
	}
	return out
}

func (m *Machine) scope(scope int32, planes []Plane, totals *Totals) {
	exchange := func(rows []Vector, pair [2]int32, s *Vector) {
		x, y := &rows[pair[0]], &rows[pair[1]]
		*x, *y = ternary(choice, s, y, x), ternary(choice, s, x, y)
	}
	keys, collected := map[int32][][]Vector{}, map[int32][][]Vector{}
	for id, n := range m.b.nodes {
		if n.scope != scope || n.op == opState {
			continue
		}
		rows := int(n.rows)
		out := make([]Vector, rows)
		switch n.op {
		case opInput:
			out = planes[n.ref].Vectors[int(n.index)*rows:][:rows]
		case opGate:
			x, y, z := m.read(n.args[0], rows), m.read(n.args[1], rows), m.read(n.args[len(n.args)-1], rows)
			for r := range out {
				out[r] = ternary(n.table, &x[r], &y[r], &z[r])
			}
		case opRunning:
			x, y := m.read(n.args[0], rows-1), m.read(n.args[1], rows-1)
			for r := range x {
				out[r+1] = ternary(n.table, &out[r], &x[r], &y[r])
			}
		case opStack:
			out = out[:0]
			for i, length := range m.b.lengths[n.ref] {
				out = append(out, m.read(n.args[i], int(length))...)
			}
		case opSort:
			var key [][]Vector
			for _, arg := range n.args {
				key = append(key, m.read(arg, m.b.networks[n.ref].shape.rows))
			}
			for p, pair := range m.b.networks[n.ref].pairs {
				for _, bit := range key {
					out[p] = ternary(majority.of(^A, B, C), &bit[pair[1]], &bit[pair[0]], &out[p])
				}
				for _, bit := range key {
					exchange(bit, pair, &out[p])
				}
			}
			keys[int32(id)] = key
		case opSorted:
			out = keys[n.args[0].node][n.index]
		case opPermute:
			out = m.read(n.args[1], rows)
			pairs := m.b.networks[m.b.nodes[n.args[0].node].ref].pairs
			for p := range pairs {
				if n.index == 1 {
					p = len(pairs) - 1 - p
				}
				exchange(out, pairs[p], &m.values[n.args[0].node][p])
			}
		case opRow:
			out = m.read(n.args[0].every(m.round[n.ref], 1, 1), 1)
		case opLoop:
			l := m.b.loops[n.ref]
			assign := func(from []wire) {
				next := make([][]Vector, len(from))
				for i, state := range l.states {
					if state != zero {
						next[i] = m.read(from[i], int(m.b.nodes[state.node].rows))
					}
				}
				for i, state := range l.states {
					if state != zero {
						m.values[state.node] = next[i]
					}
				}
			}
			assign(l.initial)
			collected[n.ref] = make([][]Vector, len(l.yielded))
			for m.round[n.ref] = 0; m.round[n.ref] < l.rounds; m.round[n.ref]++ {
				m.scope(n.ref, planes, totals)
				for i, w := range l.yielded {
					collected[n.ref][i] = append(collected[n.ref][i], m.read(w, l.yieldedRows)...)
				}
				assign(l.next)
			}
		case opFinal:
			out = m.values[m.b.loops[n.ref].states[n.index].node]
		case opCollected:
			out = collected[n.ref][n.index]
		case opCount:
			cells := totals.cells[int(n.ref)]
			var ys [][]Vector
			for _, y := range n.args[n.index:] {
				ys = append(ys, m.read(y, rows))
			}
			for i, w := range n.args[:n.index] {
				x := m.read(w, rows)
				for j, y := range ys {
					for r := 0; r < rows && i*len(ys)+j < len(cells); r++ {
						for k, word := range x[r] {
							cells[i*len(ys)+j] += uint64(bits.OnesCount64(word & y[r][k]))
						}
					}
				}
			}
		}
		m.values[id] = out
	}
}
