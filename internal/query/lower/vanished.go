package lower

import (
	"math"
	"slices"

	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A term under a billionth vanishes from a sum. That matters only where the rest of the sum ties with what it is compared to, as in
// dose + EXP(-weeks) > 1 for a dose of 1. This file breaks the tie of such a plain sum as PostgreSQL does, and refuses any other
// comparison, order or rounding that a vanished term could decide.
//
// Only round values can tie: those in which no digit was cut, but for the terms that vanished. EXP(0) is round, and EXP(1) is not.

// vanished describes the tiny terms of a value.
type vanished struct {
	// adds and subtracts are the signs that they can have.
	adds, subtracts bool
	// shrinks is set if they only move the value towards zero, as in x / (1 + EXP(-y)).
	shrinks bool
	// isGone is set if one can have become 0.
	isGone bool
	// isFixed is set if the value is always rest when that happens, as 1 + EXP(-x) is 1.
	isFixed bool
	rest    float64
	// isOnlyRound adds to isFixed that the value is round nowhere else.
	isOnlyRound bool
	// cutTerms counts the cut terms that have been added to them. Two of those can make a round value, as LOG(2) + LOG(5) does.
	cutTerms int
}

// onlyZero is the roundScale of a value that is round only when it is 0.
const onlyZero = -1

// roundScale returns a scale in whose units each round value is whole, or 0 if none is known.
func (e encoding) roundScale() int64 {
	if e.cut {
		return e.round
	}
	return e.scale
}

func roundScaleOfSum(a, b int64) int64 {
	if min(a, b) == onlyZero {
		return max(a, b)
	} else if min(a, b) == 0 {
		return 0
	}
	return roundScaleOfProduct(a/expr.GCD(a, b), b)
}

func roundScaleOfProduct(a, b int64) int64 {
	if min(a, b) == onlyZero {
		return onlyZero
	} else if max(a, b) > finestScale {
		return 0
	}
	return a * b
}

// noteResult records that a cut value can be some result, of which it keeps a number of units.
func (e *encoding) noteResult(result expr.Value, units int64, isExact bool) {
	switch {
	case result.IsNull():
	case isExact && units != 0:
		e.round = roundScaleOfSum(e.round, e.scale/expr.GCD(units, e.scale))
	case !isExact && max(units, -units) < clearOfLoss:
		e.loss = 1 / float64(e.scale)
		e.vanished = e.vanished.or(vanished{adds: result.Float() > 0, subtracts: result.Float() < 0, isGone: units == 0, isFixed: true})
	}
}

func (v vanished) exists() bool { return v.adds || v.subtracts }

// or is for a value that is one of two.
func (v vanished) or(other vanished) vanished {
	if !v.exists() {
		return other
	} else if !other.exists() {
		return v
	}
	v.adds, v.subtracts, v.isGone = v.adds || other.adds, v.subtracts || other.subtracts, v.isGone || other.isGone
	v.shrinks, v.isFixed = v.shrinks && other.shrinks, v.isFixed && other.isFixed && v.rest == other.rest
	v.isOnlyRound, v.cutTerms = v.isOnlyRound && other.isOnlyRound, max(v.cutTerms, other.cutTerms)
	return v
}

func (v vanished) negated() vanished {
	v.adds, v.subtracts, v.rest = v.subtracts, v.adds, -v.rest
	return v
}

func (v vanished) cutAgain() vanished {
	v.isGone = v.exists()
	return v
}

func constantOf(v value) float64 { return float64(v.number.Value) / float64(v.scale) }

func vanishedInSum(a, b value, subtracts bool) vanished {
	first, second, added := a.vanished, b.vanished, constantOf(b)
	if subtracts {
		second, added = second.negated(), -added
	}
	first.isFixed, first.rest = first.isFixed && isNumber(b.number), first.rest+added
	second.isFixed, second.rest = second.isFixed && isNumber(a.number), second.rest+constantOf(a)
	first.shrinks, second.shrinks = false, false
	sum := first.or(second)
	if sum.exists() {
		sum.cutTerms = cutTermsOf(a) + cutTermsOf(b)
	}
	return sum
}

func cutTermsOf(v value) int {
	switch {
	case v.vanished.exists() || !v.cut:
		return v.vanished.cutTerms
	case v.cancels || !v.ofFunction && v.slop > 0:
		return 2
	}
	return 1
}

// vanishedTimes returns what a factor makes of some terms.
func (c compiler) vanishedTimes(v vanished, factor value) vanished {
	if !v.exists() {
		return v
	}
	low, high := c.domainOf(factor).Ends()
	v.adds, v.subtracts = v.adds && high > 0 || v.subtracts && low < 0, v.subtracts && high > 0 || v.adds && low < 0
	v.isFixed, v.rest = v.isFixed && (v.rest == 0 || isNumber(factor.number)), v.rest*constantOf(factor)
	return v
}

// vanishedInQuotient also returns the roundScale of a / b, on the rows where a term has vanished.
func (c compiler) vanishedInQuotient(a, b value) (_ vanished, roundScale int64) {
	if !a.vanished.exists() && !b.vanished.exists() {
		return vanished{}, roundScaleOfProduct(a.roundScale(), 0)
	}
	above, below := c.vanishedTimes(a.vanished, b), c.vanishedTimes(b.vanished.negated(), a)
	above.isFixed, below.isFixed = above.isFixed && above.rest == 0, b.vanished.isFixed && b.vanished.rest != 0 && isNumber(a.number) && !a.cut
	if below.isFixed {
		below.rest = constantOf(a) / b.vanished.rest
		below.isFixed = below.rest == math.Trunc(below.rest) // or else it is cut
	}
	low, _ := c.domainOf(b).Ends()
	below.shrinks = low > 0 && !b.vanished.subtracts
	if rest := math.Abs(b.vanished.rest); b.vanished.exists() && b.vanished.isFixed && rest == math.Trunc(rest) {
		roundScale = int64(rest)
	}
	return above.or(below).cutAgain(), roundScaleOfProduct(a.roundScale(), roundScale)
}

// mayTie reports whether a value from which a term has vanished can equal another.
func (c compiler) mayTie(v, other value) bool {
	has := func(v value, number float64) bool {
		units := float64(number * float64(v.scale))
		return c.domainOf(v).Within(bounding.Between(int64(math.Ceil(units-0.01)), int64(math.Floor(units+0.01)))).HasValues()
	}
	switch round := v.roundScale(); {
	case !v.vanished.isGone:
		return false
	case v.vanished.isFixed:
		return has(other, v.vanished.rest)
	case !isNumber(other.number):
		return round != onlyZero || other.cut
	default:
		return round != onlyZero && round%(other.scale/expr.GCD(other.number.Value, other.scale)) == 0 && has(v, constantOf(other))
	}
}

// mayHideLess reports whether a can be less than b though their integers are equal.
func (c compiler) mayHideLess(a, b value) bool {
	falls := a.vanished.subtracts && (!a.vanished.shrinks || !isNumber(b.number) || b.number.Value > 0)
	rises := b.vanished.adds && (!b.vanished.shrinks || !isNumber(a.number) || a.number.Value < 0)
	return falls && c.mayTie(a, b) || rises && c.mayTie(b, a)
}

// tieBroken takes a comparison that a vanished term can decide, and its result without such terms. One side must be a constant, and the
// other a sum of an exact term and a function of one column. Where the exact term ties, the comparison is then one of that column alone.
func (c compiler) tieBroken(n *expr.Node, untied value) value {
	for side, sum := range n.Args {
		limit := n.Args[1-side]
		if limit.Op != expr.Constant || sum.Function != expr.Plus && sum.Function != expr.Minus {
			continue
		}
		terms := c.nodes(sum.Args...)
		exact := slices.IndexFunc(terms, func(term value) bool { return !term.cut })
		if exact < 0 || sum.Args[1-exact].Reads < 0 {
			continue
		}
		tying := limit.Value
		if exact == 1 && sum.Function == expr.Minus {
			tying = expr.Multiply(tying, expr.Whole(-1))
		}
		constant := expr.NewConstant(tying, sum.Type, n.Offset)
		atTie := n.Rewrite(func(part *expr.Node) *expr.Node {
			return map[*expr.Node]*expr.Node{sum.Args[exact]: constant, sum.Args[1-exact]: part}[part]
		})
		if column := c.column(c.columns[sum.Args[1-exact].Reads]); !column.cut && !c.node(constant).cut {
			if tied, fits := c.tabulated(atTie, column); fits {
				return value{choose(c.equality(n.Offset, terms[exact], c.node(constant)), tied.number, untied.number), whole}
			}
		}
	}
	c.refuseTieIf(true)
	return untied
}

// checkRounding refuses to round a value to a scale if a vanished term could decide a half, which goes away from zero.
func (c compiler) checkRounding(v value, scale int64) {
	if round := v.roundScale(); v.vanished.isGone && round != onlyZero && (round == 0 || scale%round != 0) {
		low, high := c.domainOf(v).Ends()
		isNextToZero := v.vanished.isFixed && v.vanished.rest == 0
		c.refuseTieIf(!isNextToZero && (v.vanished.subtracts && high > 0 || v.vanished.adds && low < 0))
	}
}

func (c compiler) refuseTieIf(decides bool) {
	if decides && c.rules.Mends(expr.Sampler050) {
		syntax.Refuse(syntax.Unsupported, syntax.Nowhere, "in a join or a subquery a function's result keeps nine decimal places, and here a smaller one could break a tie: "+
			"say that it should not, as with ROUND(EXP(-weeks)::numeric, 8), or test it apart from the other terms")
	}
}

// checkFaintTerms refuses a comparison of a side that has a tiny term beside several others, since those can tie unseen.
func (c compiler) checkFaintTerms(sides []value) {
	c.refuseTieIf(slices.ContainsFunc(sides, func(v value) bool { return v.cut && v.vanished.exists() && v.vanished.cutTerms > 1 }))
}
