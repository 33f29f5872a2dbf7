package lower

import (
	"cmp"
	"math"
	"reflect"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// limbs is a decimal of any length, as a sum of a program's integers. Its limbs are in ascending order of their places.
// They may overlap and differ in sign, so nothing is carried from one to the next until one could overflow.
// Where the decimal is NULL, they can be anything.
type limbs []limb

// limb is the term number / 10^places.
type limb struct {
	number *cohort.Expr
	places int
	// most bounds the size of number, and is never below what the executor's own check will find.
	most float64
}

const (
	// limbDigits is how many digits a limb has once it is split. The product of two such limbs is far under mostInLimb.
	limbDigits, limbBase = 8, 100_000_000
	mostInLimb           = cohort.MaxValue / 16
	// mostInTerm leaves room for a sum over a million rows.
	mostInTerm = 1e12
)

func constantLimb(number int64, places int) limb {
	return limb{cohort.Number(number), places, math.Abs(float64(number))}
}

var one = limbs{constantLimb(1, 0)}

// atLeast returns one limb that is not under a positive number, and has about three digits.
func atLeast(number float64) limbs {
	places := 0
	for ; number < 100; number *= 10 {
		places++
	}
	for ; places%limbDigits != 0; number *= 10 {
		places++
	}
	return limbs{constantLimb(int64(math.Ceil(number)), places)}
}

func (l limb) split() (high, low limb) {
	if isNumber(l.number) {
		return constantLimb(l.number.Value/limbBase, l.places-limbDigits), constantLimb(l.number.Value%limbBase, l.places)
	}
	base := cohort.Number(limbBase)
	return limb{cohort.Apply(cohort.Divide, l.number, base), l.places - limbDigits, math.Ceil(l.most / limbBase)},
		limb{cohort.Apply(cohort.Remainder, l.number, base), l.places, limbBase}
}

func (l limb) plus(other limb) limb {
	if isNumber(l.number) && isNumber(other.number) {
		return constantLimb(l.number.Value+other.number.Value, l.places)
	}
	return limb{plus(l.number, other.number), l.places, l.most + other.most}
}

func (l limb) times(other limb) limb {
	if isNumber(l.number) {
		l, other = other, l
	}
	product := limb{cohort.Apply(cohort.Multiply, l.number, other.number), l.places + other.places, float64(l.most * other.most)}
	if isNumber(other.number) {
		product.number = times(l.number, other.number.Value)
	}
	return product
}

func (d limbs) plus(more ...limb) limbs {
	for d, more = slices.Clone(d), slices.Clone(more); len(more) > 0; more = more[1:] {
		next := more[0]
		i, isTaken := slices.BinarySearchFunc(d, next.places, func(l limb, places int) int { return cmp.Compare(l.places, places) })
		switch {
		case next.most == 0:
		case !isTaken && next.most <= mostInLimb:
			d = slices.Insert(d, i, next)
		case isTaken && d[i].most+next.most <= mostInLimb:
			d[i] = d[i].plus(next)
		default:
			if isTaken && d[i].most > next.most {
				d[i], next = next, d[i]
			}
			high, low := next.split()
			more = append(more, high, low)
		}
	}
	return d
}

func (d limbs) negated() limbs { return d.times(limbs{constantLimb(-1, 0)}) }

func (d limbs) times(other limbs) limbs {
	product, _ := d.timesRoughly(other, 0)
	return product
}

// timesRoughly leaves out each product of two limbs that is under some size. It returns a bound on their sum.
func (d limbs) timesRoughly(other limbs, negligible float64) (product limbs, dropped float64) {
	var add func(a, b limb)
	add = func(a, b limb) {
		if a.most < b.most {
			a, b = b, a
		}
		switch size := float64(a.most * b.most * math.Pow10(-a.places-b.places)); {
		case size <= negligible:
			dropped += size
		case a.most*b.most <= mostInLimb:
			product = product.plus(a.times(b))
		default:
			high, low := a.split()
			add(high, b)
			add(low, b)
		}
	}
	for _, a := range d {
		for _, b := range other {
			add(a, b)
		}
	}
	return product, dropped
}

// each applies something that keeps a number within its bounds, such as a move to another row.
func (d limbs) each(change func(*cohort.Expr) *cohort.Expr) limbs {
	d = slices.Clone(d)
	for i := range d {
		d[i].number = change(d[i].number)
	}
	return d
}

// aligned returns some decimals with one limb for each number of places that any of them has.
func aligned(decimals ...limbs) (columns [][]limb) {
	var places []int
	for _, l := range slices.Concat(decimals...) {
		places = append(places, l.places)
	}
	slices.Sort(places)
	for _, own := range slices.Compact(places) {
		column := slices.Repeat([]limb{constantLimb(0, own)}, len(decimals))
		for i, d := range decimals {
			if at := slices.IndexFunc(d, func(l limb) bool { return l.places == own }); at >= 0 {
				column[i] = d[at]
			}
		}
		columns = append(columns, column)
	}
	return columns
}

// merged returns the decimal that is one of several. pick does so for their integers.
func merged(pick func([]*cohort.Expr) *cohort.Expr, decimals ...limbs) (result limbs) {
	if first := decimals[0]; first.isConstant() && !slices.ContainsFunc(decimals, func(d limbs) bool { return !d.equals(first) }) {
		return first
	}
	for _, column := range aligned(decimals...) {
		picked, numbers := limb{places: column[0].places}, []*cohort.Expr(nil)
		for _, l := range column {
			picked.most, numbers = max(picked.most, l.most), append(numbers, l.number)
		}
		picked.number = pick(numbers)
		result = append(result, picked)
	}
	return result
}

func (d limbs) equals(other limbs) bool { return reflect.DeepEqual(d, other) }

func (d limbs) isConstant() bool {
	return !slices.ContainsFunc(d, func(l limb) bool { return !isNumber(l.number) })
}

// floor rounds down to a whole number. A result beyond twice mostInLimb keeps only its sign, and stays beyond that.
func (d limbs) floor() limb {
	d = d.plus() // which also copies it
	for len(d) > 0 && d[len(d)-1].places > 0 {
		last := d[len(d)-1]
		digits := min(last.places, 2*limbDigits)
		if len(d) > 1 {
			digits = min(digits, last.places-d[len(d)-2].places)
		}
		unit := expr.PowerOfTen(digits)
		d = d[:len(d)-1].withLast(limb{cohort.Apply(cohort.FloorDivide, last.number, cohort.Number(unit)), last.places - digits, math.Ceil(last.most / float64(unit))})
	}
	sum := constantLimb(0, 0)
	if len(d) > 0 {
		sum, d = d[0], d[1:]
	}
	for sum.places < 0 {
		digits := min(-sum.places, limbDigits)
		if len(d) > 0 {
			digits = min(digits, d[0].places-sum.places)
		}
		unit := expr.PowerOfTen(digits)
		if most := 8 * mostInLimb / unit; sum.most > float64(most) {
			sum.number, sum.most = clamped(sum.number, -most, most), float64(most)
		}
		if sum = sum.times(constantLimb(unit, digits)); len(d) > 0 && d[0].places == sum.places {
			sum, d = sum.plus(d[0]), d[1:]
		}
	}
	return sum
}

// withLast adds a small limb that has no fewer places than any of d's. It may change d.
func (d limbs) withLast(last limb) limbs {
	if end := len(d) - 1; end >= 0 && d[end].places == last.places {
		return append(d[:end], d[end].plus(last))
	}
	return append(d, last)
}

func (d limbs) isNotNegative() *cohort.Expr {
	return cohort.Apply(cohort.AtMost, never, d.floor().number)
}

// asDivisor returns a positive decimal as one integer, or false if it is not whole, or leaves long division no room.
func (d limbs) asDivisor() (divisor limb, fits bool) {
	if d[len(d)-1].places > 0 {
		return divisor, false
	}
	divisor = d.floor()
	return divisor, divisor.most*10 <= mostInLimb
}

// over is long division, which it cuts after at least some places. Each limb of the dividend is divided by itself,
// so that each digit after its first has a known bound. The result is off by under a last place for each of them.
func (d limbs) over(divisor limb, places int) (quotient limbs) {
	step := limbDigits
	for divisor.most*math.Pow10(step) > mostInLimb {
		step /= 2
	}
	unit := expr.PowerOfTen(step)
	for _, rest := range d {
		for rest.places < places && rest.most*float64(unit) <= mostInTerm { // which saves divisions
			rest = rest.times(constantLimb(unit, step))
		}
		first := limb{cohort.Apply(cohort.Divide, rest.number, divisor.number), rest.places, rest.most}
		if isNumber(divisor.number) {
			first.most = math.Ceil(rest.most / divisor.most)
		}
		for quotient = quotient.plus(first); rest.places < places; {
			rest = limb{cohort.Apply(cohort.Remainder, rest.number, divisor.number), rest.places, divisor.most}.times(constantLimb(unit, step))
			// The executor cannot see that a remainder is under its divisor.
			quotient = quotient.plus(limb{clamped(cohort.Apply(cohort.Divide, rest.number, divisor.number), -unit, unit), rest.places, float64(unit)})
		}
	}
	return quotient
}

// summable splits the limbs that could overflow in a sum over a patient's rows.
func (d limbs) summable() (small limbs) {
	for _, l := range d {
		for ; l.most > mostInTerm; l, _ = l.split() {
			_, low := l.split()
			small = small.plus(low)
		}
		small = small.plus(l)
	}
	return small
}
