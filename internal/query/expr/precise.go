package expr

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// Eval goes on in floats where a fraction outgrows 64 bits, or there is none, as for a root. This file
// bounds the same expression with every digit. Those bounds, its truth, only tell whether that rounding
// can have changed a result. Only totals with no noise make an answer from them.

// Doubt says what rounding has done to an evaluation.
type Doubt struct {
	Wrong bool // it may have changed the result
	Work  int  // of finding out, in steps
	// Long is set if a number was written with too many digits for a fraction, and wide if
	// that is a bigint in PostgreSQL.
	Long, wide bool
	// misread is set if a number became a float although ToFloat can miss its nearest, and roundsOnce if the sampler mends that.
	misread, roundsOnce bool
	needsTwin           bool // see twin.go
	stepped             bool // in one Recheck, the last digits of an argument decided a function such as FLOOR
	ofTotals            bool // the variables have no known size, so any part may round
}

func (d Doubt) and(other Doubt) Doubt {
	return Doubt{
		Wrong: d.Wrong || other.Wrong, Work: min(d.Work+other.Work, mostWork), Long: d.Long || other.Long, wide: d.wide || other.wide,
		misread: d.misread || other.misread, roundsOnce: d.roundsOnce || other.roundsOnce, needsTwin: d.needsTwin || other.needsTwin,
	}
}

// Recheck returns the truth of n over some ranges, for all of which Eval or Bound gave one value.
func (n *Node) Recheck(got Value, variables []Range) (truth Range, d Doubt) {
	truth = n.bound(variables, &d)
	_, known := truth.Single()
	d.Wrong = d.Wrong || !agrees(got, truth, n.Type) || d.stepped && !known
	return truth, d
}

// Exactly returns n's value with every digit. It returns false for a bare variable, or if some variable that n reads has several values.
// Noise is far above any rounding, so only totals that have none need it.
func (n *Node) Exactly(variables []Range) (Value, bool) {
	isUnknown := func(part *Node) bool {
		if part.Op != Variable {
			return false
		}
		_, isKnown := variables[part.Reads].Single()
		return !isKnown
	}
	if n.Op == Variable || n.Find(isUnknown) != nil {
		return Null, false
	}
	return n.bound(variables, &Doubt{ofTotals: true}).Single()
}

// ComputesWith reports whether n reads one of some variables, and has arithmetic that Exactly could give more digits than Eval.
func (n *Node) ComputesWith(isOneOf func(*Node) bool) bool {
	isArithmetic := func(part *Node) bool {
		return part.Op == Apply && part.Type.IsNumber() && part.Type != Float && !part.IsChoice() && part.Find(isOneOf) != nil
	}
	return n.Find(isOneOf) != nil && n.Find(isArithmetic) != nil
}

// AddExactly is Add that keeps every digit of two fractions or long numbers.
func AddExactly(a, b Value) Value {
	sum := Add(a, b)
	if sum.denominator == formFloat {
		if x, y := a.rat(), b.rat(); x != nil && y != nil {
			return new(Doubt).settle(x.Add(x, y))
		}
	}
	return sum
}

// Fixed returns a constant in place of n.
func (n *Node) Fixed(v Value, truth Range) *Node {
	fixed := NewConstant(v, n.Type, n.Offset)
	if fixed.Folded.Long = n.Folded.Long; truth != Only(v) {
		fixed.truth, fixed.Rounds = new(truth), true
	}
	return fixed
}

// folded returns a constant in place of a node that reads no variable.
func (n *Node) folded() *Node {
	v := n.Eval(nil)
	if !n.Rounds {
		return NewConstant(v, n.Type, n.Offset)
	}
	truth, doubt := n.Recheck(v, nil)
	// A number that went through a float on its way is what every digit would have made it.
	if exact, known := truth.Single(); known && n.Type.IsNumber() && exact != v && !exact.isLong() && !doubt.Wrong {
		if doubt.needsTwin = true; n.usesTwins {
			v = exact
		}
	}
	fixed := n.Fixed(v, truth)
	fixed.Folded = doubt
	return fixed
}

// Truth returns the bounds of a constant's value with every digit.
func (n *Node) Truth() Range {
	if n.truth != nil {
		return *n.truth
	}
	return Only(n.Value)
}

// Means reports whether a constant's every digit is v's.
func (n *Node) Means(v Value) bool { return n.truth == nil || *n.truth == Only(v) }

// Scales reports whether n only multiplies, divides, rounds or passes on its arguments, so that an
// error in their last digits stays in its own last digit.
func (n *Node) Scales() bool {
	return n.Op == Case || n.Op == IsNull || n.Type == Text || slices.Contains([]*Function{Times, Over, ToFloat, ToNearestFloat, toWhole, roundAt}, n.Function)
}

// SameDigits reports whether the constants of two expressions of one shape agree in every digit.
func SameDigits(a, b *Node) bool {
	if a.Op == Constant {
		return a.Truth() == b.Truth()
	}
	return a == b || slices.Equal(a.preciseSet, b.preciseSet) && slices.EqualFunc(a.Args, b.Args, SameDigits)
}

// keepPrecise notes what rounding did to the constants of an In.
func (n *Node) keepPrecise(constants []*Node) {
	n.Folded.Wrong = slices.ContainsFunc(constants, func(c *Node) bool { return c.Folded.Wrong })
	n.Folded.needsTwin = slices.ContainsFunc(constants, func(c *Node) bool { return c.Folded.needsTwin })
	if n.Args[0].Type.IsNumber() && slices.ContainsFunc(constants, func(c *Node) bool { return c.truth != nil }) {
		for _, c := range constants {
			v, known := c.Truth().Single()
			n.preciseSet, n.Folded.Wrong = append(n.preciseSet, v), n.Folded.Wrong || !known
		}
		slices.SortFunc(n.preciseSet, Compare)
	}
}

// agrees lets a number that is not exact differ from the truth in its last digits, and nothing else.
func agrees(got Value, truth Range, t Type) bool {
	const lastDigits, sevenDigits = 1e-13, 1e-7
	want, known := truth.Single()
	if !t.IsNumber() || got.IsNull() || truth.HasNull || got.denominator > 0 && known && want.denominator > 0 {
		return known && got == want
	}
	size := math.Abs(got.Float())
	slack := sevenDigits * max(1, size)
	if known {
		slack = sevenDigits + float64(lastDigits*size)
		if want.Float() != 0 {
			slack = min(slack, sevenDigits*math.Abs(want.Float()))
		}
	}
	return !truth.isOpen() && max(got.Float()-truth.Low.Float(), truth.High.Float()-got.Float()) <= slack
}

// bound is Function.bound with every digit.
func (d *Doubt) bound(n *Node, a, b Range) Range {
	if n.Function == shortened { // see approximate
		return a
	}
	var corners Range
	twin := Function{monotone: n.Function.monotone, apply: func(x, y Value) Value {
		at := d.apply(n, x, y)
		corners = corners.Union(at)
		return at.Low
	}}
	if n.Function == numericPower && b.Low == b.High && !a.isOpen() && !b.isOpen() { // monotone on either side of 0
		if twin.monotone = always; a.Low.Float() < 0 && a.High.Float() > 0 {
			twin.apply(Whole(0), b.Low)
		}
	}
	truth := twin.bound(a, b).Union(corners)
	if truth.Low != truth.High && isStep(n.Function) && !a.isOpen() && agrees(Real(a.Low.Float()), a, Numeric) {
		d.stepped = true
	}
	return truth
}

// isStep reports whether f makes a whole step of an error in its argument's last digits.
func isStep(f *Function) bool {
	return exactFunctions[f] != nil && !slices.Contains([]*Function{Plus, Minus, Times, Over, quotient, remainder}, f)
}

func (d *Doubt) apply(n *Node, a, b Value) Range {
	f := n.Function
	plain := n.function().apply(a, b)
	if (f == numberToText || f == exactToText) && a.isLong() {
		return Only(String(a.rat().FloatString(int(b.Int()))))
	}
	if !n.Type.IsNumber() || n.Type == Float || n.IsChoice() || plain.IsNull() || f.terms(a.terms(), b.terms()).fit() {
		return Only(plain)
	}
	switch f {
	case textToNumber:
		return Only(d.read(a.text, plain))
	case ToNumeric:
		return Only(d.read(strconv.FormatFloat(a.Float(), 'e', numericDigits-1, 64), plain))
	case toWhole:
		if a.denominator == formFloat && !a.isLong() {
			return Only(d.settle(roundRat(new(big.Rat).SetFloat64(a.Float()), nil)))
		}
	}
	exactly, x, y := exactFunctions[f], a.rat(), b.rat()
	switch {
	case x == nil || y == nil: // a float's arithmetic is its own
	case exactly != nil:
		return Only(d.settle(exactly(x, y)))
	case f == numericPower && y.IsInt() && math.Abs(b.Float())*float64(bitsOf(x)) <= mostBits/4:
		return Only(d.settle(raiseRat(x, y)))
	case f == numericPower || irrational[f]:
		return d.approximate(f, a, b, plain)
	}
	return Only(plain)
}

var irrational = map[*Function]bool{
	ofOneNumber["sqrt"].Function: true, ofOneNumber["exp"].Function: true, ofOneNumber["ln"].Function: true,
	ofOneNumber["log"].Function: true, ofOneNumber["log10"].Function: true,
}

// approximate bounds a root, a logarithm or a power. Only one that takes short numbers to a short decimal is exact.
func (d *Doubt) approximate(f *Function, a, b, plain Value) Range {
	const short, lastBits, margin, tiny, steps = 1e12, 0x1p-51, 2e-14, 1e-86, 8
	d.Work += steps
	both := a.terms().times(b.terms())
	if v := shorten(plain); v.denominator > 0 && max(both.above, both.below) < short && d.gives(f, a, b, v) {
		return Only(v)
	}
	around := func(v Value) Range {
		reach := float64(lastBits * math.Abs(v.Float()))
		return Between(Real(v.Float()-reach), Real(v.Float()+reach))
	}
	exponents := Only(b)
	if b.denominator != 1 {
		exponents = around(b)
	}
	bounds := (&Function{apply: f.apply, monotone: always}).bound(around(a), exponents)
	if bounds.HasNull {
		return anything
	}
	// Both ends move by a hash of the arguments, far less than the margin, so that the bounds of other
	// arguments are neither these nor within them. Equal bounds then stand for equal values.
	name := []byte(a.text + b.text)
	for _, term := range []int64{a.numerator, a.denominator, b.numerator, b.denominator} {
		name = binary.AppendVarint(name, term)
	}
	hash := float64(crc32.ChecksumIEEE(name)>>8) * 0x1p-24
	reach := max(float64(margin*max(-bounds.Low.Float(), bounds.High.Float())), tiny)
	end := func(v float64) Value {
		r := new(big.Rat).SetFloat64(v)
		if r == nil {
			return Null
		}
		_, scale := math.Frexp(reach / 8)
		return d.settle(r.Add(r, new(big.Rat).SetFloat64(math.Ldexp(hash, scale))))
	}
	return Between(end(bounds.Low.Float()-reach), end(bounds.High.Float()+reach))
}

// gives proves that a root, a logarithm or a power of fractions is the fraction v, and not just near it.
func (d *Doubt) gives(f *Function, a, b, v Value) bool {
	switch f {
	case numericPower:
		return d.isPower(a, b, v)
	case ofOneNumber["sqrt"].Function:
		return d.isPower(a, Fraction(1, 2), v)
	case ofOneNumber["exp"].Function:
		return a == Whole(0)
	case ofOneNumber["ln"].Function:
		return a == Whole(1)
	}
	return d.isPower(Whole(10), v, a)
}

// isPower raises both sides of base ^ exponent = v to the exponent's denominator.
func (d *Doubt) isPower(base, exponent, v Value) bool {
	const mostFactors = 63 // that a fraction can have
	if base.denominator == 1 && magnitude(base.numerator) <= 1 {
		return true
	}
	if magnitude(exponent.numerator) > mostFactors || exponent.denominator > mostFactors {
		return false
	}
	left, right := raiseRat(base.rat(), big.NewRat(exponent.numerator, 1)), raiseRat(v.rat(), big.NewRat(exponent.denominator, 1))
	d.Work += stepsFor(left) + stepsFor(right)
	return left.Cmp(right) == 0
}

// read returns the number that parseNumber made v of.
func (d *Doubt) read(text string, v Value) Value {
	const mostBytes, mostExponentDigits = 400, 3
	if v.denominator != formFloat {
		return v
	}
	text = strings.ToLower(strings.TrimSpace(text))
	_, exponent, _ := strings.Cut(text, "e")
	if len(text) <= mostBytes && len(strings.TrimLeft(exponent, "+-0")) <= mostExponentDigits {
		if exact, ok := new(big.Rat).SetString(text); ok {
			return d.settle(exact)
		}
	}
	d.Wrong = true
	return v
}

// stepsFor returns the work of an operation that gave r.
func stepsFor(r *big.Rat) int {
	const stepsPerOperation, bitsPerStep = 4, 24
	return stepsPerOperation + (r.Num().BitLen()+r.Denom().BitLen())/bitsPerStep
}

func (d *Doubt) settle(r *big.Rat) Value {
	d.Work += stepsFor(r)
	v := fromRat(r)
	if bitsOf(r) > mostBits || v.Float() == 0 && r.Sign() != 0 {
		d.Wrong, v.text = true, ""
	}
	return v
}
