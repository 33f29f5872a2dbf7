package planes

import (
	"math"
	"slices"
	"sync"

	"ration/internal/scan"
)

// A circuit runs on a machine that holds one vector, and combines it with one
// operand at a time. A chain of gates thus reads each plane once and writes
// nothing.

// operand is a position in a worker's list of vectors.
type operand uint32

// The first operands are constants, numbered like their wires.
const (
	operandLow operand = iota
	operandHigh
	constantOperands
)

var constants = func() (vectors [constantOperands]vector) {
	for w := range tileWords {
		vectors[operandHigh][w] = math.MaxUint64
	}
	return vectors
}()

// instruction is an operand above an opcode.
type instruction uint32

// The opcodes below opLoad are a conjunction, with either side negated or not.
const (
	negateOperand = 1
	negateHeld    = 2
	opLoad        = 4
	opStore       = 5
	opXor         = 6
	opChoose      = 7
	opcodeBits    = 3
)

// opChoose takes each row from the held vector or from its operand. The next
// instruction has the selector as its operand, and these flags as its opcode.
const (
	negateIfClear = 1 // the side taken where the selector is clear is negated
	holdIfClear   = 2 // that side is the held vector
)

func (in instruction) opcode() uint32   { return uint32(in) & (1<<opcodeBits - 1) }
func (in instruction) operand() operand { return operand(in >> opcodeBits) }

// input is a vector that a worker provides for each tile.
type input struct {
	kind        inputKind
	column, bit int         // for inputPage and inputLookup, the number of bits
	spans       []scan.Span // for inputRuns and inputDays
	members     []uint64    // for inputLookup
	page        *page       // for inputPage
	operand     operand
}

type inputKind uint8

const (
	inputPresent inputKind = iota // the rows that exist
	inputPlane                    // a bit of a stored column, or of the day's code
	inputRuns                     // the rows whose code in the run column is in spans
	inputRunBit                   // a bit of the run column
	inputLookup                   // the rows whose code in a stored column is a member
	inputPage                     // the rows whose code's low bits are in a page
	inputDays                     // the rows of a period whose day's code is in spans
	inputDayBit                   // a bit of that code
)

// machine is a circuit made ready to run. Gates that no output needs are gone.
type machine struct {
	code     []instruction
	operands int             // constants included
	parts    [][]instruction // do what the code does, with a pause after each
}

// assembler turns a circuit into a machine.
type assembler struct {
	circuit
	machine machine
	needed  []input   // with their operands
	free    []operand // whose values have had their last reader
	order   []int     // the needed gates, each after those that it reads
}

// assemblers spares each scan from growing their lists again.
var assemblers = sync.Pool{New: func() any { return &assembler{circuit: circuit{gates: map[uint64]wire{}}} }}

func newAssembler() *assembler {
	a := assemblers.Get().(*assembler)
	clear(a.gates)
	*a = assembler{
		circuit: circuit{nodes: append(a.nodes[:0], node{}), inputs: a.inputs[:0], gates: a.gates, mostNodes: maxNodes},
		machine: machine{operands: int(constantOperands)}, needed: a.needed[:0], free: a.free[:0], order: a.order[:0],
	}
	return a
}

func (a *assembler) recycle() {
	const mostNodes = 1 << 10 // a larger map is slow to clear
	if len(a.nodes) <= mostNodes {
		clear(a.inputs)
		clear(a.needed)
		assemblers.Put(a)
	}
}

func (a *assembler) newOperand() operand {
	a.machine.operands++
	return operand(a.machine.operands - 1)
}

// output returns the operand that holds a wire once the machine has run.
func (a *assembler) output(w wire) operand {
	if w.negated() && w != high {
		w = a.gate(nodeAnd, high, w)
	}
	if w.node() == 0 {
		return operand(w)
	}
	a.need(w.node()) // as a reader that never comes, which keeps the operand from reuse
	n := &a.nodes[w.node()]
	if n.operand == 0 {
		n.operand = a.newOperand()
	}
	return n.operand
}

// need counts one more reader of a node, and schedules it for the first.
func (a *assembler) need(index int) {
	n := &a.nodes[index]
	if n.readers++; n.readers > 1 || index == 0 {
		return
	}
	if n.kind == nodeInput {
		n.operand = a.newOperand()
		a.inputs[n.a].operand = n.operand
		a.needed = append(a.needed, a.inputs[n.a])
		return
	}
	if n.kind == nodeChoose {
		a.need(n.selector.node())
	}
	a.need(n.a.node())
	a.need(n.b.node())
	a.order = append(a.order, index)
}

func (a *assembler) emit(opcode uint32, x operand) {
	a.machine.code = append(a.machine.code, instruction(x)<<opcodeBits|instruction(opcode))
}

// read returns the operand of a node, and frees it after its last reader.
func (a *assembler) read(w wire) operand {
	n := &a.nodes[w.node()]
	if n.readers--; n.readers == 0 && n.kind != nodeInput && n.operand != 0 {
		a.free = append(a.free, n.operand)
	}
	return n.operand
}

func (a *assembler) assemble() machine {
	a.machine.code = make([]instruction, 0, 3*len(a.order))
	held := -1
	for i, index := range a.order {
		n := &a.nodes[index]
		first, second := n.a, n.b
		if second.node() == held {
			first, second = second, first
		}
		if x := a.read(first); first.node() != held {
			a.emit(opLoad, x)
		}
		switch n.kind {
		case nodeChoose:
			form := uint32(n.b&1) * negateIfClear
			if first != n.a {
				form |= holdIfClear
			}
			a.emit(opChoose, a.read(second))
			a.emit(form, a.read(n.selector))
		case nodeXor:
			a.emit(opXor, a.read(second))
		default:
			a.emit(uint32(first&1)*negateHeld|uint32(second&1)*negateOperand, a.read(second))
		}
		held = index
		if n.operand == 0 && n.readers == 1 && a.reads(a.order[i+1], index) {
			continue
		}
		if last := len(a.free) - 1; n.operand == 0 && last >= 0 {
			n.operand, a.free = a.free[last], a.free[:last]
		} else if n.operand == 0 {
			n.operand = a.newOperand()
		}
		a.emit(opStore, n.operand)
	}
	a.machine.parts = cut(a.machine.code, operand(a.machine.operands))
	return a.machine
}

// partInstructions take a few microseconds.
const partInstructions = 256

// cut divides long code into parts, which pass the held vector on in a spare operand.
func cut(code []instruction, spare operand) (parts [][]instruction) {
	if len(code) <= partInstructions {
		return [][]instruction{code}
	}
	load, store := []instruction{instruction(spare)<<opcodeBits | opLoad}, []instruction{instruction(spare)<<opcodeBits | opStore}
	for len(code) > 0 {
		end := 0
		for ; end < min(len(code), partInstructions-1); end++ {
			if code[end].opcode() == opChoose {
				end++
			}
		}
		parts, code = append(parts, slices.Concat(load, code[:end], store)), code[end:]
	}
	return parts
}

func (a *assembler) reads(gate, index int) bool {
	return a.nodes[gate].a.node() == index || a.nodes[gate].b.node() == index
}
