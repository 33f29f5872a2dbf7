package integer

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
)

// A Calculator records the gates of expressions in one Builder. It remembers no value, so it serves inside loops too.
type Calculator struct {
	b      *circuit.Builder
	shared *Shared
	err    error
}

// New returns a Calculator for one circuit of a job.
func New(b *circuit.Builder, shared *Shared) *Calculator { return &Calculator{b: b, shared: shared} }

// Builder returns the Builder that has the gates.
func (c *Calculator) Builder() *circuit.Builder { return c.b }

// Err returns cohort.ErrOverflow if some number could have passed cohort.MaxValue. The circuit is then worthless.
func (c *Calculator) Err() error { return c.err }

// Eval computes a valid expression of a row. Nil is 1. It reads only the columns that the expression names.
func (c *Calculator) Eval(e *cohort.Expr, columns []Int) Int {
	if e == nil {
		return Constant(1)
	}
	switch e.Kind {
	case cohort.Constant:
		return Constant(e.Value)
	case cohort.Field:
		return columns[e.Value]
	case cohort.Add, cohort.Subtract, cohort.Multiply, cohort.Divide, cohort.FloorDivide, cohort.Remainder, cohort.MonthOf, cohort.FirstDayOf:
		return c.settle(c.sum(e, columns))
	case cohort.Case:
		return c.firstCase(e.Args, columns)
	case cohort.Coalesce, cohort.Least, cohort.Greatest:
		x := c.Eval(e.Args[0], columns)
		for _, arg := range e.Args[1:] {
			x = c.prefer(e.Kind, x, c.Eval(arg, columns))
		}
		return x
	case cohort.Map:
		return c.look(e, c.sum(e.Args[0], columns), func() []cohort.Span { return e.Spans })
	default:
		v := c.verdict(e, columns)
		x := FromBit(v.yes)
		if never(v.no) {
			x = Constant(1)
		}
		x.Null = c.b.Or(v.yes, v.no).Not()
		return x
	}
}

// Test is whether an expression is true, as one bit. Nil is true.
func (c *Calculator) Test(e *cohort.Expr, columns []Int) circuit.Value {
	if e == nil {
		return circuit.Yes
	}
	return c.verdict(e, columns).yes
}

// Apply computes an expression of any kind that has only arguments.
func (c *Calculator) Apply(kind cohort.Kind, args ...Int) Int {
	e := &cohort.Expr{Kind: kind, Args: make([]*cohort.Expr, len(args))}
	for i := range args {
		e.Args[i] = cohort.At(i)
	}
	return c.Eval(e, args)
}

func (c *Calculator) sum(e *cohort.Expr, columns []Int) sum {
	switch e.Kind {
	case cohort.Add, cohort.Subtract, cohort.Multiply, cohort.Divide, cohort.FloorDivide, cohort.Remainder:
		x := c.sum(e.Args[0], columns)
		for _, arg := range e.Args[1:] {
			x = c.calculate(e.Kind, x, c.sum(arg, columns))
		}
		return x
	case cohort.MonthOf, cohort.FirstDayOf:
		return c.calculate(e.Kind, c.sum(e.Args[0], columns), sumOf(Constant(0)))
	default:
		return sumOf(c.Eval(e, columns))
	}
}

// calculate computes arithmetic of x and y, or the calendar of x.
func (c *Calculator) calculate(kind cohort.Kind, x, y sum) sum {
	if always(x.null) || always(y.null) {
		return sumOf(Constant(cohort.Null))
	}
	r := cohort.RangeOf(kind, x.bounds(), y.bounds())
	if r.Least < -cohort.MaxValue || r.Most > cohort.MaxValue {
		c.err = cohort.ErrOverflow
		return sumOf(Constant(0))
	}
	switch kind {
	case cohort.Add:
		return c.add(x, y)
	case cohort.Subtract:
		return c.subtract(x, y)
	case cohort.Multiply:
		return c.multiply(x, y, r)
	case cohort.MonthOf:
		return c.monthOf(x, r)
	case cohort.FirstDayOf:
		return c.firstDay(x, r)
	default:
		return c.divide(kind, x, c.settle(y))
	}
}

// firstCase moves each arm to the range of them all just once.
func (c *Calculator) firstCase(args []*cohort.Expr, columns []Int) Int {
	var tests []circuit.Value
	var arms []Int
	for ; len(args) > 1; args = args[2:] {
		test := c.Test(args[0], columns)
		if always(test) {
			args = args[1:2]
			break
		} else if !never(test) {
			tests, arms = append(tests, test), append(arms, c.Eval(args[1], columns))
		}
	}
	return c.firstOf(tests, append(arms, c.Eval(args[0], columns)))
}

// firstOf is the arm of the first test that is set, or else the last arm, which has no test.
func (c *Calculator) firstOf(tests []circuit.Value, arms []Int) Int {
	least, most := Hull(arms...)
	x := arms[len(tests)]
	for i, test := range slices.Backward(tests) {
		x = c.chooseBetween(test, arms[i], x, least, most)
	}
	return x
}

// prefer computes Coalesce, Least or Greatest.
func (c *Calculator) prefer(kind cohort.Kind, x, y Int) Int {
	if x.AlwaysNull() {
		return y
	} else if y.AlwaysNull() {
		return x
	}
	r, takesX := cohort.RangeOf(kind, x.bounds(), y.bounds()), x.Null.Not()
	if kind != cohort.Coalesce {
		lead := c.subtract(sumOf(x), sumOf(y))
		if kind == cohort.Greatest {
			lead = lead.times(-1)
		}
		takesX = c.b.Gate(circuit.A&(circuit.B|circuit.C), takesX, y.Null, c.isNegative(lead))
	}
	null := c.b.And(x.Null, y.Null)
	x.Null, y.Null = circuit.No, circuit.No
	return c.OnlyIf(null.Not(), c.chooseBetween(takesX, x, y, r.Least, r.Most))
}

// A verdict is a test in three-valued logic. It is NULL where neither bit is set.
type verdict struct{ yes, no circuit.Value }

func (v verdict) not() verdict { return verdict{v.no, v.yes} }

func (c *Calculator) unlessNull(null, holds circuit.Value) verdict {
	if never(null) {
		return verdict{holds, holds.Not()}
	}
	return verdict{c.b.AndNot(holds, null), c.b.Or(holds, null).Not()}
}

func (c *Calculator) verdict(e *cohort.Expr, columns []Int) verdict {
	switch e.Kind {
	case cohort.Equal, cohort.NotEqual, cohort.Less, cohort.AtMost, cohort.Same:
		return c.compare(e.Kind, c.sum(e.Args[0], columns), c.sum(e.Args[1], columns))
	case cohort.IsNull:
		return c.unlessNull(circuit.No, c.sum(e.Args[0], columns).null)
	case cohort.Not:
		return c.verdict(e.Args[0], columns).not()
	case cohort.And, cohort.Or:
		return c.combine(e, columns)
	case cohort.In:
		x := c.sum(e.Args[0], columns)
		if len(e.Spans) == 1 {
			return c.unlessNull(x.null, c.within(x, max(e.Spans[0].First, x.least), min(e.Spans[0].Last, x.most)))
		}
		return c.unlessNull(x.null, c.inSet(e, x, func() []cohort.Span {
			set := slices.Clone(e.Spans)
			for i := range set {
				set[i].Value = 0
			}
			return set
		}))
	default:
		x := c.sum(e, columns)
		return c.unlessNull(x.null, c.within(x, 0, 0)).not()
	}
}

func (c *Calculator) compare(kind cohort.Kind, x, y sum) verdict {
	switch difference := c.subtract(x, y); kind {
	case cohort.Less:
		return c.unlessNull(difference.null, c.isNegative(difference))
	case cohort.AtMost:
		return c.unlessNull(difference.null, c.isNegative(difference.plus(-1)))
	case cohort.Equal:
		return c.unlessNull(difference.null, c.within(difference, 0, 0))
	case cohort.NotEqual:
		return c.unlessNull(difference.null, c.within(difference, 0, 0)).not()
	default:
		const same = circuit.A&circuit.B | ^circuit.A&^circuit.B&circuit.C
		return c.unlessNull(circuit.No, c.b.Gate(same, x.null, y.null, c.within(difference, 0, 0)))
	}
}

// combine computes And or Or.
func (c *Calculator) combine(e *cohort.Expr, columns []Int) verdict {
	yes, no := make([]circuit.Value, len(e.Args)), make([]circuit.Value, len(e.Args))
	for i, arg := range e.Args {
		v := c.verdict(arg, columns)
		yes[i], no[i] = v.yes, v.no
	}
	if e.Kind == cohort.And {
		return verdict{c.b.And(yes[0], yes[1:]...), c.b.Or(no[0], no[1:]...)}
	}
	return verdict{c.b.Or(yes[0], yes[1:]...), c.b.And(no[0], no[1:]...)}
}
