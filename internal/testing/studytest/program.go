package studytest

import (
	"math/bits"
	"slices"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
)

// A value is an input, a constant or an expression, for one block of patients at a time.
type value struct {
	block   []int64
	hasNull bool // in the block

	// An input has its whole column. It and a constant have their range.
	whole      []int64
	isConstant bool
	low, high  int64
	// An input that is always 0 or 1 is also a bit of a pack. For others, bit is 0.
	pack int
	bit  uint8
}

func (v *value) is(constant int64) bool { return v.isConstant && v.low == constant }

func (v *value) isWithin(low, high int64) bool {
	return (v.isConstant || v.whole != nil) && !v.hasNull && low <= v.low && v.high <= high
}

// A program computes a pass's expressions.
type program struct {
	*patients
	columns []*value
	known   map[*cohort.Expr]*value
	// Each step fills a value's block for the patients from start to end.
	steps []func(start, end int)
}

func newProgram(patients *patients, steps [][]*cohort.Expr) *program {
	p := &program{patients: patients, columns: slices.Clone(patients.inputs), known: map[*cohort.Expr]*value{}}
	p.steps = append(p.steps, func(start, end int) {
		for _, v := range p.inputs {
			v.block = v.whole[start:end]
		}
	})
	for _, added := range slices.Concat(steps...) {
		p.columns = append(p.columns, p.compile(added))
	}
	return p
}

func (p *program) run(start, end int) {
	for _, step := range p.steps {
		step(start, end)
	}
}

func constant(number int64) *value {
	return &value{isConstant: true, low: number, high: number, hasNull: number == cohort.Null}
}

// filled gives a constant a block. Most are folded away, and need none.
func (p *program) filled(v *value) *value {
	if v.isConstant && v.block == nil {
		v.block = slices.Repeat([]int64{v.low}, min(blockSize, p.count))
		p.steps = append(p.steps, func(start, end int) { v.block = v.block[:end-start] })
	}
	return v
}

// computed returns a value whose block fill writes.
func (p *program) computed(fill func(v *value, start int)) *value {
	v := &value{block: make([]int64, min(blockSize, p.count))}
	p.steps = append(p.steps, func(start, end int) {
		v.block, v.hasNull = v.block[:end-start], false
		fill(v, start)
	})
	return v
}

func (p *program) compile(e *cohort.Expr) *value { return p.filled(p.folded(e)) }

func (p *program) folded(e *cohort.Expr) *value {
	switch {
	case e.Kind == cohort.Field:
		return p.columns[e.Value]
	case e.Kind == cohort.Constant:
		return constant(e.Value)
	case p.known[e] != nil:
	case e.Kind == cohort.Add:
		p.known[e] = p.sum(e)
	default:
		var args []*value
		for _, arg := range e.Args {
			args = append(args, p.folded(arg))
		}
		p.known[e] = p.apply(e.Kind, e.Spans, args...)
	}
	return p.known[e]
}

// clamped takes a value into a range from 0, and Null to 0.
func (p *program) clamped(v *value, most int64) *value {
	return p.filled(p.apply(cohort.Least, nil, p.apply(cohort.Greatest, nil, v, constant(0)), constant(most)))
}

// sum looks up at once all the terms by which the tests of one pack choose between two constants.
func (p *program) sum(e *cohort.Expr) *value {
	total, tables := constant(0), map[int]*[packKinds]int64{}
	var add func(term *cohort.Expr)
	add = func(term *cohort.Expr) {
		isNumber := func(e *cohort.Expr) bool { return e.Kind == cohort.Constant && e.Value != cohort.Null }
		if term.Kind == cohort.Add {
			add(term.Args[0])
			add(term.Args[1])
		} else if term.Kind != cohort.Case || len(term.Args) != 3 || !isNumber(term.Args[1]) || !isNumber(term.Args[2]) || p.folded(term.Args[0]).bit == 0 {
			total = p.apply(cohort.Add, nil, p.folded(term), total)
		} else {
			test := p.folded(term.Args[0])
			if tables[test.pack] == nil {
				tables[test.pack] = new([packKinds]int64)
			}
			for kind := range uint8(packKinds) {
				tables[test.pack][kind] += term.Args[2-truth(kind&test.bit != 0)].Value
			}
		}
	}
	if add(e); len(tables) == 0 {
		return total
	}
	return p.apply(cohort.Add, nil, total, p.computed(func(v *value, start int) {
		clear(v.block)
		for pack, table := range tables {
			block := v.block
			for patient, kind := range p.packs[pack][start : start+len(block)] {
				block[patient] += table[kind%packKinds]
			}
		}
	}))
}

// apply returns an expression of some values.
func (p *program) apply(kind cohort.Kind, spans []cohort.Span, args ...*value) *value {
	shallow, row := &cohort.Expr{Kind: kind, Spans: spans}, make([]int64, len(args))
	for i, arg := range args {
		shallow.Args, row[i] = append(shallow.Args, cohort.At(i)), arg.low
	}
	x, y := args[0], args[len(args)-1]
	switch isPair := len(args) == 2; {
	case !slices.ContainsFunc(args, func(v *value) bool { return !v.isConstant }):
		return constant(cohorttest.Value(shallow, row))
	case kind == cohort.IsNull && x.isWithin(x.low, x.high):
		return constant(0)
	case (kind == cohort.Less || kind == cohort.AtMost) && x.isWithin(x.low, x.high) && y.isWithin(x.high+truth(kind == cohort.Less), y.high):
		return constant(1)
	case kind == cohort.Case && len(args) == 3 && x.is(1), kind == cohort.Add && x.is(0):
		return args[1]
	case kind == cohort.Add && y.is(0), (kind == cohort.Divide || kind == cohort.FloorDivide || kind == cohort.Multiply) && y.is(1),
		kind == cohort.Greatest && isPair && y.isConstant && x.isWithin(y.low, x.high), kind == cohort.Least && isPair && y.isConstant && x.isWithin(x.low, y.low):
		return x
	}
	for _, arg := range args {
		p.filled(arg)
	}
	return p.computed(func(v *value, _ int) {
		if !slices.ContainsFunc(args, func(v *value) bool { return v.hasNull }) && quickly(kind, spans, v.block, args) {
			return
		}
		for patient := range v.block {
			for i, arg := range args {
				row[i] = arg.block[patient]
			}
			v.block[patient] = ofOnePatient(shallow, row)
		}
		v.hasNull = slices.Contains(v.block, cohort.Null)
	})
}

// ofOnePatient is cohorttest.Value for an expression of a row's columns in their order. It allocates nothing for the usual kinds.
func ofOnePatient(e *cohort.Expr, row []int64) int64 {
	x, y, hasNull := row[0], row[len(row)-1], slices.Contains(row, cohort.Null)
	switch kind := e.Kind; {
	case kind == cohort.IsNull:
		return truth(hasNull)
	case kind == cohort.Same:
		return truth(x == y)
	case kind == cohort.Case && len(row) == 3 && x != 0 && x != cohort.Null:
		return row[1]
	case kind == cohort.Case && len(row) == 3:
		return y
	case kind == cohort.And && slices.Contains(row, 0):
		return 0
	case kind == cohort.Greatest: // Null is the least integer
		return slices.Max(row)
	case hasNull:
	case kind == cohort.And:
		return 1
	case kind == cohort.Not:
		return truth(x == 0)
	case kind == cohort.Less:
		return truth(x < y)
	case kind == cohort.AtMost:
		return truth(x <= y)
	case kind == cohort.Add:
		return x + y
	case kind == cohort.FloorDivide && y == 1:
		return x
	case kind == cohort.Map:
		if at, found := slices.BinarySearchFunc(e.Spans, x, func(s cohort.Span, x int64) int { return int(truth(s.First > x) - truth(s.Last < x)) }); found {
			return e.Spans[at].Value
		}
	}
	return cohorttest.Value(e, row)
}

// quickly computes the usual kinds of expression, of arguments that have no Null. It reports whether it did, and the result then has no Null either.
func quickly(kind cohort.Kind, spans []cohort.Span, out []int64, args []*value) bool {
	last := args[len(args)-1]
	x, y, isPair := args[0].block[:len(out)], last.block[:len(out)], len(args) == 2
	shift, isPower := bits.TrailingZeros64(uint64(last.low))%64, last.isConstant && last.low > 0 && last.low&(last.low-1) == 0
	switch {
	case kind == cohort.Add:
		each(out, func(i int) int64 { return x[i] + y[i] })
	case kind == cohort.Subtract:
		each(out, func(i int) int64 { return x[i] - y[i] })
	case kind == cohort.Multiply:
		each(out, func(i int) int64 { return x[i] * y[i] })
	case kind == cohort.FloorDivide && isPower:
		each(out, func(i int) int64 { return x[i] >> shift })
	case kind == cohort.Divide && isPower:
		each(out, func(i int) int64 { return (x[i] + x[i]>>63&(1<<shift-1)) >> shift })
	case kind == cohort.Divide && slices.Min(y) > 0:
		each(out, func(i int) int64 { return x[i] / y[i] })
	case kind == cohort.FloorDivide && slices.Min(y) > 0:
		each(out, func(i int) int64 { return x[i]/y[i] + x[i]%y[i]>>63 })
	case kind == cohort.Remainder && slices.Min(y) > 0:
		each(out, func(i int) int64 { return x[i] % y[i] })
	case kind == cohort.AtMost:
		each(out, func(i int) int64 { return truth(x[i] <= y[i]) })
	case kind == cohort.And && isPair:
		each(out, func(i int) int64 { return truth(x[i] != 0) & truth(y[i] != 0) })
	case kind == cohort.Least && isPair:
		each(out, func(i int) int64 { return min(x[i], y[i]) })
	case kind == cohort.Greatest && isPair:
		each(out, func(i int) int64 { return max(x[i], y[i]) })
	case kind == cohort.Case && len(args) == 3:
		then := args[1].block[:len(out)]
		each(out, func(i int) int64 { return y[i] + truth(x[i] != 0)*(then[i]-y[i]) })
	case kind == cohort.Map:
		for i := range out {
			at := x[i] - spans[0].First
			if at < 0 || at >= int64(len(spans)) || spans[at].First != x[i] || spans[at].Value == cohort.Null {
				return false
			}
			out[i] = spans[at].Value
		}
	default:
		return false
	}
	return true
}

func each(out []int64, of func(patient int) int64) {
	for patient := range out {
		out[patient] = of(patient)
	}
}
