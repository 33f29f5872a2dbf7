package lower

import (
	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// arithmetic has the functions that a program computes on integers. All are exact but a division by a column.
// As in a plain sum, floats are taken to be exact too.
var arithmetic = map[*expr.Function]func(c compiler, args []value) value{
	expr.Plus:      inCommonUnits(plus),
	expr.AddDays:   inCommonUnits(plus),
	expr.Minus:     inCommonUnits(minus),
	expr.Remainder: inSteps(cohort.Remainder),
	expr.Smaller:   inCommonUnits(unlessNull(cohort.Least)),
	expr.Larger:    inCommonUnits(unlessNull(cohort.Greatest)),
	expr.Quotient:  inSteps(cohort.Divide),
	expr.Times:     func(c compiler, args []value) value { return c.productOf(args[0], args[1]) },
	expr.Over:      func(c compiler, args []value) value { return c.quotientOf(args[0], args[1]) },
	expr.ToFloat:   func(_ compiler, args []value) value { return args[0] },
	expr.ToNumeric: func(_ compiler, args []value) value { return args[0] },
	expr.RoundDown: func(c compiler, args []value) value { return c.floorOf(c.forSteps(args[0], 1, withAnySign)) },
	expr.RoundUp:   func(c compiler, args []value) value { return c.ceilingOf(c.forSteps(args[0], 1, nowhere)) },
	expr.ToWhole:   func(c compiler, args []value) value { return c.roundedAt(args[0], cohort.Number(0)) },
	expr.RoundAt:   func(c compiler, args []value) value { return c.roundedAt(args[0], args[1].number) },

	expr.ToNearestFloat: func(_ compiler, args []value) value { return args[0] },
}

// isArithmetic reports whether an expression of one column is better computed than looked up.
// A step of a float is looked up, since that follows each of the float's roundings.
func isArithmetic(n *expr.Node) bool {
	if n.Op == expr.Case {
		return n.Type != expr.Text && n.Type != expr.Boolean
	}
	isStep := n.Function == expr.RoundDown || n.Function == expr.RoundUp || n.Function == expr.ToWhole || n.Function == expr.RoundAt
	return arithmetic[n.Function] != nil && (!isStep || n.Find(func(part *expr.Node) bool { return part.Type == expr.Float }) == nil)
}

type operation func(a, b *cohort.Expr) *cohort.Expr

func applying(kind cohort.Kind) operation {
	return func(a, b *cohort.Expr) *cohort.Expr { return cohort.Apply(kind, a, b) }
}

func inSteps(kind cohort.Kind) func(compiler, []value) value {
	return func(c compiler, args []value) value {
		c.refuseSlopIf(args[1].cut && !args[1].ofFunction || args[0].cut && args[0].scale%args[1].scale != 0)
		return inCommonUnits(applying(kind))(c, []value{c.onStep(args[0], min(args[1].scale, 1000)), args[1]})
	}
}

func unlessNull(kind cohort.Kind) operation {
	return func(a, b *cohort.Expr) *cohort.Expr {
		return choose(either(isNull(a), isNull(b)), null, cohort.Apply(kind, a, b))
	}
}

func inCommonUnits(apply operation) func(compiler, []value) value {
	return func(c compiler, args []value) value {
		common := c.alike(args, false, syntax.Nowhere)
		return value{apply(args[0].number, args[1].number), common}
	}
}

func multiply(a, b value) value {
	if isNumber(a.number) {
		a, b = b, a
	}
	result := encoding{scale: product(a.scale, b.scale), cut: a.cut || b.cut, grows: a.grows || b.grows, round: roundScaleOfProduct(a.roundScale(), b.roundScale())}
	if !isNumber(b.number) {
		return value{cohort.Apply(cohort.Multiply, a.number, b.number), result}
	}
	common := expr.GCD(b.number.Value, result.scale)
	result.scale /= common
	return value{times(a.number, b.number.Value/common), result}
}

// multiplyBeforeCutting computes a / b * c as a * c / b unless that could overflow, so that 1 / 3.0 * 12 is 4.
func (c compiler) multiplyBeforeCutting(quotient, factor value) value {
	if !quotient.cut {
		quotient, factor = factor, quotient
	}
	if !quotient.cut || quotient.number.Kind != cohort.Divide {
		return multiply(factor, quotient)
	}
	dividend, divisor := value{quotient.number.Args[0], quotient.encoding}, quotient.number.Args[1]
	if c.largest(dividend)*c.largest(factor) >= cohort.MaxValue/4 {
		return multiply(factor, quotient)
	}
	result := multiply(dividend, factor)
	result.number = cohort.Apply(cohort.Divide, result.number, divisor)
	return result
}

// largest bounds the size of a value's integer.
func (c compiler) largest(v value) float64 {
	low, high := c.domainOf(v).Ends()
	return float64(max(-low, high))
}

// divide keeps nine decimal places of a quotient, or as many as cannot overflow. So a quotient that ends within them, as 4 / 5.0 does, is exact.
func (c compiler) divide(a, b value) value {
	if divisor := b.number.Value; isNumber(b.number) && divisor > 0 {
		return multiply(a, value{cohort.Number(b.scale), encoding{scale: divisor, cut: b.cut}})
	}
	for scale := int64(finestScale); scale >= coarsestScale; scale /= 10 {
		factor := product(b.scale, scale)
		common := expr.GCD(factor, a.scale)
		if c.largest(a)*float64(factor/common) < cohort.MaxValue/4 {
			number := cohort.Apply(cohort.Divide, times(a.number, factor/common), times(b.number, a.scale/common))
			return value{number, encoding{scale: scale, cut: true, grows: a.grows}}
		}
	}
	refuseDigits(syntax.Nowhere)
	return value{}
}

// sumOfTerms compiles a chain of additions and subtractions, and also returns its terms.
func (c compiler) sumOfTerms(n *expr.Node) (sum value, terms []value) {
	if n.Function != expr.Plus && n.Function != expr.Minus {
		sum = c.node(n)
		return sum, []value{sum}
	}
	left, leftTerms := c.sumOfTerms(n.Args[0])
	right, rightTerms := c.sumOfTerms(n.Args[1])
	return c.calculated(n.Function, []value{left, right}, func(c compiler, sides []value) value {
		sum := arithmetic[n.Function](c, sides)
		sum.shifted, sum.vanished = sum.loss > 0, vanishedInSum(left, right, n.Function == expr.Minus)
		sum.slop, sum.cancels = errorAmong(left, sum)+errorAmong(right, sum), sum.cut
		sum.stretch = max(left.stretch, right.stretch)
		return sum
	}), append(leftTerms, rightTerms...)
}

// snapped takes a sum of some terms that were each cut by less than a unit. If that can have moved
// it off a number that ends three places sooner, it returns that number. So 1/3 + 2/3 is 1.
func snapped(sum value, terms *cohort.Expr) value {
	if sum.loss > 0 { // its terms may really be that small
		return sum
	}
	const step = 1000
	sum.number = onMultiple(sum.number, cohort.Number(step), cohort.Apply(cohort.Least, terms, cohort.Number(step/2)))
	return sum
}

func floorAfterAdding(v value, units int64) value {
	if v.scale > 1 {
		v.number = cohort.Apply(cohort.FloorDivide, plus(v.number, cohort.Number(units)), cohort.Number(v.scale))
	}
	v.scale, v.cut, v.slop = 1, false, 0
	return v
}

// rounded returns a number in units of which there are scale in 1. Halves go away from zero.
func rounded(v value, scale int64) value {
	units := multiply(v, value{cohort.Number(scale), whole})
	if number := units.number; units.scale > 1 {
		half := choose(cohort.Apply(cohort.Less, number, never), cohort.Number(-units.scale), cohort.Number(units.scale))
		units.number = cohort.Apply(cohort.Divide, plus(times(number, 2), half), cohort.Number(product(units.scale, 2)))
	}
	units.scale, units.cut, units.slop = scale, false, 0
	return units
}

func (c compiler) roundedAt(v value, places *cohort.Expr) value {
	const most = 9
	if !isNumber(places) || max(places.Value, -places.Value) > most {
		syntax.Refuse(syntax.Unsupported, syntax.Nowhere, "in a join or a subquery, ROUND takes a constant number of places from -%d to %[1]d", most)
	}
	scale := expr.PowerOfTen(int(max(0, places.Value)))
	given := v
	if v = c.forSteps(v, 2*scale, ifPositive); v.vanished.exists() {
		c.checkRounding(given, scale)
	}
	if scale < coarsestScale/10 { // so that the tolerance is far under a step
		v = c.awayFromZero(v, scale)
	}
	if places.Value >= 0 {
		return rounded(v, scale)
	}
	step := expr.PowerOfTen(int(-places.Value))
	v.scale = product(v.scale, step)
	return multiply(rounded(v, 1), value{cohort.Number(step), whole})
}
