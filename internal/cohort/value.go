package cohort

import (
	"math/bits"
	"time"

	"ration/internal/day"
)

// value is an expression that is ready to run on the rows of some shape.
type value struct {
	facts
	of func(m *memory, r relation) vector
}

func (c *compiler) values(list []*Expr, in shape) []value {
	return each(list, func(e *Expr) value { return c.value(e, in) })
}

func evaluate(m *memory, values []value, r relation) []vector {
	return each(values, func(v value) vector { return v.of(m, r) })
}

func factsOfValues(values []value) []facts {
	return each(values, func(v value) facts { return v.facts })
}

// value compiles an expression, and adds the price of computing it once for each row. Nil is the constant 1.
func (c *compiler) value(e *Expr, in shape) value {
	if e == nil {
		e = Number(1)
	}
	if e.Kind == Field {
		return value{in.columns[e.Value], func(_ *memory, r relation) vector { return r.columns[e.Value] }}
	}
	before := c.price
	args := c.values(e.Args, in)
	loops := len(args) - 1
	if e.Kind == Case { // one loop takes both a test and its value
		loops /= 2
	}
	c.loops(in.rows, max(1, loops))
	var v value
	switch e.Kind {
	case Constant:
		v = constant(e.Value)
	case Case:
		v = args[len(args)-1]
		for i := len(args) - 3; i >= 0; i -= 2 {
			v = either(args[i], args[i+1], v)
		}
	case In, Map:
		v = c.lookUp(e, args[0], in.rows)
	case IsNull, Not, MonthOf, FirstDayOf:
		v = c.unary(e.Kind, args[0], in.rows)
	default:
		if v = args[0]; len(args) == 1 && (e.Kind == And || e.Kind == Or) {
			v = c.unary(e.Kind, v, in.rows)
		}
		for _, arg := range args[1:] {
			v = c.binary(e.Kind, v, arg, in.rows)
		}
	}
	if v.facts = c.inRange(v.facts); v.least == v.most && !v.nullable {
		c.price, v = before, constant(v.least)
		c.loops(in.rows, 1)
	}
	return v
}

func constant(x int64) value {
	return value{factsOf(x), func(m *memory, r relation) vector { return m.values.filled(r.len(), x) }}
}

func (f facts) alwaysTrue() bool { return f.least > 0 && !f.nullable }

// inRange refuses the program if a value could pass MaxValue. It then returns facts that are safe to compute with.
func (c *compiler) inRange(f facts) facts {
	if f.least < -MaxValue || f.most > MaxValue {
		c.err = ErrOverflow
		return factsOf(0)
	}
	return f
}

func either(test, yes, no value) value {
	if test.alwaysTrue() {
		return yes
	}
	return value{yes.or(no.facts), func(m *memory, r relation) vector {
		out := m.values.take(r.len())
		tests, x, y := test.of(m, r)[:len(out)], yes.of(m, r)[:len(out)], no.of(m, r)[:len(out)]
		for i := range paced(m.pacer, out, loopTime) {
			out[i] = choose(isTrue(tests[i]), x[i], y[i])
		}
		return out
	}}
}

const (
	firstYear = 1970
	// mostCalendar bounds the days and months that the calendar takes, so that its results fit a day.Day.
	mostCalendar = 1 << 25
)

// calendar computes MonthOf or FirstDayOf.
func calendar(kind Kind, x int64) int64 {
	if kind == FirstDayOf {
		return int64(day.Date(firstYear, time.Month(x+1), 1))
	}
	year, month, _ := day.Day(x).Time().Date()
	return int64(year-firstYear)*12 + int64(month-1)
}

func calendarFacts(kind Kind, arg facts) facts {
	if max(-arg.least, arg.most) > mostCalendar {
		return between(0, MaxValue+1, false)
	}
	f := between(calendar(kind, arg.least), calendar(kind, arg.most), arg.nullable)
	f.alike, f.distinct, f.ascending = times(arg.alike, choose(kind == MonthOf, 31, 1)), min(f.distinct, arg.distinct), arg.ascending
	return f
}

func (c *compiler) unary(kind Kind, arg value, rows amount) value {
	f := between(0, 1, arg.nullable && kind != IsNull)
	switch {
	case kind == IsNull && !arg.nullable:
		f = factsOf(0)
	case kind == Not && arg.least == 0 && arg.most == 0:
		f.least = 1
	case kind == MonthOf || kind == FirstDayOf:
		c.time(rows, calendarTime)
		f = calendarFacts(kind, arg.facts)
	}
	return value{f, func(m *memory, r relation) vector {
		in, out := arg.of(m, r), m.values.take(r.len())
		switch kind {
		case IsNull:
			for i, x := range paced(m.pacer, in, loopTime) {
				out[i] = truth(x == Null)
			}
		case MonthOf, FirstDayOf:
			for i, x := range paced(m.pacer, in, calendarTime) {
				out[i] = unlessNull(x, x, calendar(kind, max(x, arg.least)))
			}
		default: // Not, or And or Or of one test
			flip := truth(kind == Not)
			for i, x := range paced(m.pacer, in, loopTime) {
				out[i] = unlessNull(x, x, truth(x != 0)^flip)
			}
		}
		return out
	}}
}

func (c *compiler) binary(kind Kind, a, b value, rows amount) value {
	loop, rowTime, f := compare, loopTime, between(0, 1, (a.nullable || b.nullable) && kind != Same)
	switch kind {
	case Add, Subtract, Multiply:
		loop, f = calculate, arithmeticFacts(kind, a.facts, b.facts)
	case Divide, FloorDivide, Remainder:
		c.time(rows, divideTime)
		loop, rowTime, f = divide, divideTime, divisionFacts(kind, a.facts, b.facts)
	case Coalesce, Least, Greatest:
		loop, f = prefer, preferenceFacts(kind, a.facts, b.facts)
	case And, Or:
		loop, f.least = combine, truth(a.least > 0 && b.least > 0)
	default:
	}
	return value{f, func(m *memory, r relation) vector {
		out, x, y := m.values.take(r.len()), a.of(m, r), b.of(m, r)
		for from, to := range m.Parts(len(out), rowTime) {
			loop(kind, out[from:to], x[from:to], y[from:to])
		}
		return out
	}}
}

// product returns a*b, or something just past MaxValue if that is too large.
func product(a, b int64) int64 {
	if high, low := bits.Mul64(uint64(max(a, -a)), uint64(max(b, -b))); high != 0 || low > MaxValue {
		return MaxValue + 1
	}
	return a * b
}

func arithmeticFacts(kind Kind, a, b facts) facts {
	nullable := a.nullable || b.nullable
	f := between(a.least+b.least, a.most+b.most, nullable)
	switch kind {
	case Subtract:
		f = between(a.least-b.most, a.most-b.least, nullable)
	case Multiply:
		w, x, y, z := product(a.least, b.least), product(a.least, b.most), product(a.most, b.least), product(a.most, b.most)
		f = between(min(w, x, y, z), max(w, x, y, z), nullable)
	default:
	}
	f.distinct = min(f.distinct, times(a.distinct, b.distinct))
	if a.least == a.most && kind != Subtract {
		a, b = b, a
	}
	if b.least == b.most && (kind != Multiply || b.least > 0) { // as in day + 30, which keeps days apart and in order
		f.alike, f.ascending = a.alike, a.ascending && !nullable
	}
	return f
}

func divisionFacts(kind Kind, a, b facts) facts {
	nullable := a.nullable || b.nullable || b.least <= 0 && 0 <= b.most
	largest := max(-a.least, a.most)
	f := between(-largest, largest, nullable)
	switch {
	case kind == Remainder:
		below := max(-b.least, b.most, 1) - 1
		f = between(max(min(a.least, 0), -below), min(max(a.most, 0), below), nullable)
	case b.least > 0:
		f = between(min(floorDivide(a.least, b.least), floorDivide(a.least, b.most)), max(a.most/b.least, a.most/b.most), nullable)
	}
	f.distinct = min(f.distinct, times(a.distinct, b.distinct))
	return f
}

func preferenceFacts(kind Kind, a, b facts) facts {
	f := a.or(b)
	f.nullable = a.nullable && b.nullable
	for _, sure := range []facts{a, b} {
		if !sure.nullable && kind == Least {
			f.most = min(f.most, sure.most)
		} else if !sure.nullable && kind == Greatest {
			f.least = max(f.least, sure.least)
		}
	}
	return f
}
