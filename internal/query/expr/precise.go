package expr

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"strings"
)

// Eval goes on in floats where a fraction outgrows 64 bits. This file works the same expression out
// with every digit, only to tell whether that rounding changed a result. No answer is made from it.

// mostBits bounds the terms of a long number. It fits the range of a float.
const mostBits = 1100

// precise is a value as it would be without that rounding.
type precise struct {
	Value
	long *big.Rat // the exact number, if Value is only the nearest float
}

// rat returns nil for what has no exact form, as a root has not.
func (p precise) rat() *big.Rat {
	if p.denominator > 0 {
		return big.NewRat(p.numerator, p.denominator)
	}
	return p.long
}

// Doubt says what rounding has done to an evaluation.
type Doubt struct {
	Wrong bool // it changed the result, or the numbers were too long to tell
	Work  int  // of finding out, in steps
}

// Recheck evaluates n with every digit.
func (n *Node) Recheck(variables []Value) (d Doubt) {
	if n.Decides {
		d.compare(n.Eval(variables), d.eval(n, variables))
	}
	return d
}

// Fixed returns a constant in place of n, which has this value at these variables.
func (n *Node) Fixed(v Value, variables []Value) *Node {
	fixed := NewConstant(v, n.Type, n.Offset)
	if n.computes {
		if p := fixed.Folded.eval(n, variables); p != (precise{Value: v}) {
			fixed.precise, fixed.computes = &p, true
			fixed.Folded.compare(v, p)
		}
	}
	return fixed
}

// Means reports whether a constant's every digit is v's.
func (n *Node) Means(v Value) bool { return n.precise == nil || *n.precise == precise{Value: v} }

// SameDigits reports whether the constants of two expressions of one shape agree in every digit.
func SameDigits(a, b *Node) bool {
	same := func(x, y precise) bool { return new(Doubt).order(x, y) == 0 }
	if a.precise != nil || b.precise != nil {
		return same(*cmp.Or(a.precise, &precise{Value: a.Value}), *cmp.Or(b.precise, &precise{Value: b.Value}))
	}
	return a == b || slices.EqualFunc(a.preciseSet, b.preciseSet, same) && slices.EqualFunc(a.Args, b.Args, SameDigits)
}

// noteRounding sets what a node with arguments knows of rounding, from theirs.
func (n *Node) noteRounding() {
	_, isStep := steps[n.Function]
	_, isArithmetic := arithmetics[n.Function]
	n.computes, n.Decides = n.preciseSet != nil || n.Type != Float && (isArithmetic || n.Function == textToNumber), false
	for _, arg := range n.Args {
		n.computes, n.Decides = n.computes || arg.computes, n.Decides || arg.Decides
	}
	n.computes = n.computes || n.Function == quotient || n.Function == remainder
	n.Decides = n.Decides || n.computes && (isStep || n.Op == In || n.Function == Less || n.Function == AtMost)
}

// keepPrecise notes what rounding did to the constants of an In.
func (n *Node) keepPrecise(constants []*Node) {
	n.Folded.Wrong = slices.ContainsFunc(constants, func(c *Node) bool { return c.Folded.Wrong })
	if n.Args[0].Type.IsNumber() && slices.ContainsFunc(constants, func(c *Node) bool { return c.precise != nil }) {
		var d Doubt
		for _, c := range constants {
			n.preciseSet = append(n.preciseSet, d.eval(c, nil))
		}
		slices.SortFunc(n.preciseSet, d.order)
	}
}

// compare lets a float differ from the truth in its last digits, and nothing else.
func (d *Doubt) compare(got Value, want precise) {
	const relative, absolute = 1e-13, 1e-7
	if got.denominator == formFloat && !want.IsNull() {
		d.Wrong = d.Wrong || math.Abs(got.Float()-want.Float()) > absolute+float64(relative*math.Abs(want.Float()))
	} else {
		d.Wrong = d.Wrong || Compare(got, want.Value) != 0
	}
}

func (d *Doubt) eval(n *Node, variables []Value) precise {
	switch {
	case n.precise != nil:
		return *n.precise
	case !n.computes:
		return precise{Value: n.Eval(variables)}
	case n.Op == Case:
		arms := n.Args
		for ; len(arms) > 1; arms = arms[2:] {
			if d.eval(arms[0], variables).IsTrue() {
				return d.eval(arms[1], variables)
			}
		}
		return d.eval(arms[0], variables)
	case n.Op == And || n.Op == Or:
		result, decisive := Bool(n.Op == And), Bool(n.Op == Or)
		for _, arg := range n.Args {
			if v := d.eval(arg, variables); v.Value == decisive {
				return v
			} else if v.IsNull() {
				result = Null
			}
		}
		return precise{Value: result}
	}
	a, b := d.eval(n.Args[0], variables), precise{Value: Whole(0)}
	if len(n.Args) > 1 {
		b = d.eval(n.Args[1], variables)
	}
	switch {
	case n.Op == IsNull:
		return precise{Value: Bool(a.IsNull())}
	case a.IsNull() || b.IsNull():
		return precise{}
	case n.Op == In && n.preciseSet != nil:
		_, found := slices.BinarySearchFunc(n.preciseSet, a, d.order)
		return precise{Value: Bool(found)}
	case n.Op == In:
		_, found := slices.BinarySearchFunc(n.Set, a, func(v Value, a precise) int { return d.order(precise{Value: v}, a) })
		return precise{Value: Bool(found)}
	}
	return d.apply(n, a, b)
}

func (d *Doubt) apply(n *Node, a, b precise) precise {
	switch f := n.Function; f {
	case Less, AtMost:
		return precise{Value: f.apply(Whole(int64(d.order(a, b))), Whole(0))}
	case larger, smaller:
		if (d.order(a, b) > 0) == (f == larger) {
			return a
		}
		return b
	}
	plain := precise{Value: n.Function.apply(a.Value, b.Value)}
	if n.Type == Float || plain.IsNull() {
		return plain
	}
	if n.Function == textToNumber {
		return d.read(a.text, plain.Value)
	}
	exactly := arithmetics[n.Function]
	if exactly == nil {
		exactly = steps[n.Function]
	}
	// Rounding at a place gives a fraction even if it went through a float.
	hides := (n.Function == toWhole || n.Function == roundAt || n.Function == truncateAt) &&
		(magnitude(a.numerator)|uint64(a.denominator) >= 1<<31 || magnitude(b.numerator) > 9)
	if exactly == nil || plain.denominator > 0 && a.long == nil && b.long == nil && !hides {
		return plain
	}
	if x, y := a.rat(), b.rat(); x != nil && y != nil {
		return d.settle(exactly(x, y))
	}
	return plain
}

func (d *Doubt) order(a, b precise) int {
	if a.long != nil || b.long != nil {
		const apart = 1e-12
		if x, y := a.Float(), b.Float(); math.Abs(x-y) > apart*math.Abs(x) {
			return cmp.Compare(x, y)
		}
		if x, y := a.rat(), b.rat(); x != nil && y != nil {
			d.count(x)
			return x.Cmp(y)
		}
	}
	return Compare(a.Value, b.Value)
}

// read returns the number that parseNumber made v of.
func (d *Doubt) read(text string, v Value) precise {
	const mostBytes, mostExponentDigits = 400, 3
	if v.denominator != formFloat {
		return precise{Value: v}
	}
	text = strings.ToLower(strings.TrimSpace(text))
	_, exponent, _ := strings.Cut(text, "e")
	if len(text) <= mostBytes && len(strings.TrimLeft(exponent, "+-0")) <= mostExponentDigits {
		if exact, ok := new(big.Rat).SetString(text); ok {
			return d.settle(exact)
		}
	}
	d.Wrong = true
	return precise{Value: v}
}

func (d *Doubt) count(r *big.Rat) (bits int) {
	const stepsPerOperation, bitsPerStep = 4, 24
	bits = r.Num().BitLen() + r.Denom().BitLen()
	d.Work += stepsPerOperation + bits/bitsPerStep
	return bits
}

func (d *Doubt) settle(r *big.Rat) precise {
	d.count(r)
	bits := max(r.Num().BitLen(), r.Denom().BitLen())
	if bits < 63 {
		return precise{Value: Value{numerator: r.Num().Int64(), denominator: r.Denom().Int64()}}
	}
	nearest, _ := r.Float64()
	if bits > mostBits {
		d.Wrong = true
		return precise{Value: Real(nearest)}
	}
	return precise{Real(nearest), r}
}

type exactFunction func(a, b *big.Rat) *big.Rat

// A divisor is never 0 here, since the plain result would have been NULL.
var arithmetics = map[*Function]exactFunction{
	Plus:  func(a, b *big.Rat) *big.Rat { return new(big.Rat).Add(a, b) },
	Minus: func(a, b *big.Rat) *big.Rat { return new(big.Rat).Sub(a, b) },
	Times: func(a, b *big.Rat) *big.Rat { return new(big.Rat).Mul(a, b) },
	Over:  func(a, b *big.Rat) *big.Rat { return new(big.Rat).Quo(a, b) },
}

// steps are the functions whose result can jump at the least change of an argument.
var steps = map[*Function]exactFunction{
	ofOneNumber["floor"].Function:   floorRat,
	ofOneNumber["ceil"].Function:    ceilRat,
	ofOneNumber["ceiling"].Function: ceilRat,
	ofOneNumber["trunc"].Function:   truncateRat,
	ofOneNumber["sign"].Function:    func(a, _ *big.Rat) *big.Rat { return big.NewRat(int64(a.Sign()), 1) },

	toWhole:    roundRat,
	roundAt:    atRatPlaces(roundRat),
	truncateAt: atRatPlaces(truncateRat),
	quotient:   quotientRat,
	remainder: func(a, b *big.Rat) *big.Rat {
		return new(big.Rat).Sub(a, new(big.Rat).Mul(quotientRat(a, b), b))
	},
}

func floorRat(a, _ *big.Rat) *big.Rat {
	return new(big.Rat).SetInt(new(big.Int).Div(a.Num(), a.Denom()))
}

func ceilRat(a, _ *big.Rat) *big.Rat { return new(big.Rat).Neg(floorRat(new(big.Rat).Neg(a), nil)) }

func truncateRat(a, _ *big.Rat) *big.Rat {
	return new(big.Rat).SetInt(new(big.Int).Quo(a.Num(), a.Denom()))
}

func quotientRat(a, b *big.Rat) *big.Rat { return truncateRat(new(big.Rat).Quo(a, b), nil) }

func roundRat(a, _ *big.Rat) *big.Rat {
	return truncateRat(new(big.Rat).Add(a, big.NewRat(int64(a.Sign()), 2)), nil)
}

func atRatPlaces(round exactFunction) exactFunction {
	return func(a, b *big.Rat) *big.Rat {
		const mostPlaces = 300
		places, _ := b.Float64()
		unit := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(min(math.Abs(places), mostPlaces))), nil))
		if places < 0 {
			unit.Inv(unit)
		}
		return new(big.Rat).Quo(round(new(big.Rat).Mul(a, unit), nil), unit)
	}
}
