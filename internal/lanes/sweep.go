package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// A sweep aggregates the rows of a mask in one pass. A fold gives one result for the lane. A running sweep gives
// each slot the result of the rows up to and including it, back to the last restart.
type sweep struct {
	*compiler
	mask    circuit.Value
	running bool
	restart circuit.Value
	most    int  // bounds the rows in a result that matters, and is at least 1; sums of more wrap around
	full    bool // whether each result that matters has a row
}

func (c *compiler) fold(mask circuit.Value, most int) sweep {
	return sweep{compiler: c, mask: mask, restart: circuit.No, most: most}
}

func (c *compiler) run(mask, restart circuit.Value, most int) sweep {
	return sweep{compiler: c, mask: mask, running: true, restart: restart, most: most}
}

func (s sweep) any() circuit.Value {
	switch {
	case s.full:
		return circuit.Yes
	case s.running:
		return s.b.RunningOr(s.mask, s.restart)
	default:
		return s.b.Any(s.mask)
	}
}

func (s sweep) last(v circuit.Value) circuit.Value {
	if s.running {
		return s.b.RunningLast(s.mask, v, s.restart)
	}
	return s.b.Last(s.mask, v)
}

func (s sweep) first(v circuit.Value) circuit.Value {
	if !s.running {
		return s.b.First(s.mask, v)
	}
	earlier := s.b.AndNot(s.b.Shift(s.b.RunningOr(s.mask, s.restart), 1), s.restart)
	return s.b.RunningLast(s.b.AndNot(s.mask, earlier), v, s.restart)
}

func (s sweep) greatest(v circuit.Value) circuit.Value {
	if s.running {
		return s.b.RunningMax(s.mask, v, s.restart)
	}
	return s.b.Max(s.mask, v)
}

// sumRange is the range of a sum of up to so many numbers.
func (c *compiler) sumRange(x integer.Int, count int) (least, most int64) {
	if max(-x.Least, x.Most) > cohort.MaxValue/int64(count) {
		c.err = cohort.ErrOverflow
		return 0, 0
	}
	return min(x.Least, 0) * int64(count), max(x.Most, 0) * int64(count)
}

// sum adds up a number that is never NULL, in two's complement and with the bits of its sumRange.
func (s sweep) sum(x integer.Int) circuit.Value {
	width := integer.Width(s.sumRange(x, s.most))
	termWidth := width
	if x.Least >= 0 {
		termWidth = integer.Width(0, x.Most)
	}
	term := s.b.Mask(s.mask, s.b.Add(x.Bits, circuit.Const(uint64(x.Least), termWidth), termWidth))
	if s.running {
		return s.b.RunningSum(term, s.restart, width)
	}
	return s.b.Sum(term, width)
}

// fromSum turns what sweep.sum gives for up to so many rows into a number.
func (c *compiler) fromSum(sum circuit.Value, x integer.Int, count int) integer.Int {
	least, most := c.sumRange(x, count)
	return integer.FromBits(c.b.Add(sum, circuit.Const(uint64(-least), sum.Width()), sum.Width()), least, most)
}

func (s sweep) count() integer.Int {
	return integer.FromBits(s.sum(integer.Constant(1)), 0, int64(s.most))
}

// aggregate computes any function up to Last. CountDistinct is only for a fold.
func (s sweep) aggregate(f cohort.Function, x integer.Int) integer.Int {
	if f < cohort.First && x.Nullable() {
		s.mask, s.full, x = s.b.AndNot(s.mask, x.Null), false, withoutNull(x)
	}
	switch ascends := s.ascentOf(x) != nil; {
	case f == cohort.Exists:
		return integer.FromBit(s.any())
	case f == cohort.Count:
		return s.count()
	case f == cohort.CountDistinct:
		s.mask = s.representatives(relation{mask: s.mask, most: s.most}, []integer.Int{x})
		s.most = int(min(int64(s.most), distinct(x)))
		return s.count()
	case f == cohort.Sum:
		x = s.fromSum(s.sum(x), x, s.most)
	case f == cohort.First || f == cohort.Min && ascends:
		x = s.picked(x, s.first)
	case f == cohort.Last || f == cohort.Max && ascends:
		x = s.picked(x, s.last)
	case f == cohort.Max:
		x = s.picked(x, s.greatest)
	default:
		x = s.picked(x, func(v circuit.Value) circuit.Value { return s.greatest(v.Not()).Not() })
	}
	return s.OnlyIf(s.any(), x)
}

// picked is moved for a function that picks one row. A fold decodes a stored column only in that row.
func (s sweep) picked(x integer.Int, pick func(circuit.Value) circuit.Value) integer.Int {
	if s.running {
		return moved(x, pick)
	}
	return s.Fit(moved(x.Unshifted(), pick), x.Least, x.Most)
}

// emptyUnless turns a function's result into that of no rows, except where a mask is set.
func (c *compiler) emptyUnless(mask circuit.Value, f cohort.Function, x integer.Int) integer.Int {
	if f <= cohort.CountDistinct {
		return c.Choose(mask, x, integer.Constant(0))
	}
	return c.OnlyIf(mask, x)
}

// A term is a row that an aggregate takes where a mask is set.
type term struct {
	mask circuit.Value
	x    integer.Int
}

// combine aggregates a few rows that lie side by side in each slot. CountDistinct takes one at most.
func (c *compiler) combine(f cohort.Function, terms ...term) integer.Int {
	result := c.emptyUnless(circuit.No, f, integer.Constant(0))
	if f == cohort.First {
		terms = slices.Clone(terms)
		slices.Reverse(terms)
	}
	for _, t := range terms {
		x := c.OnlyIf(t.mask, t.x)
		switch counts := integer.FromBit(x.Null.Not()); f {
		case cohort.Exists:
			result = c.Apply(cohort.Or, result, counts)
		case cohort.Count, cohort.CountDistinct:
			result = c.Apply(cohort.Add, result, counts)
		case cohort.Sum:
			zero := integer.Constant(0)
			sum := c.Apply(cohort.Add, c.Apply(cohort.Coalesce, result, zero), c.Apply(cohort.Coalesce, x, zero))
			result = c.OnlyIf(c.b.And(result.Null, x.Null).Not(), sum)
		case cohort.Min:
			result = c.Apply(cohort.Least, result, x)
		case cohort.Max:
			result = c.Apply(cohort.Greatest, result, x)
		default:
			result = c.Choose(t.mask, t.x, result)
		}
	}
	return result
}
