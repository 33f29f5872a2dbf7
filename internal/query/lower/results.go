package lower

import (
	"math"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// results has every digit of a function's values. Arithmetic with a constant or with another function of that integer, or a further function, only makes another such table.
type results struct {
	argument *cohort.Expr
	steps    []cohort.Span // of the argument
	// values has one for each step, and last the one for a NULL argument.
	values []expr.Value
}

// faintest is the least term that floatError leaves clear beside a number such as 1 or 10.
const faintest = 1e-12

func constantResult(v expr.Value) *results {
	return &results{never, []cohort.Span{{}}, []expr.Value{v, expr.Null}}
}

func (t *results) through(f func(expr.Value) expr.Value) *results {
	values := slices.Clone(t.values)
	for i, v := range values {
		if !v.IsNull() {
			values[i] = f(v)
		}
	}
	return &results{t.argument, t.steps, values}
}

// beside applies an operation to the results of two functions. It returns nil unless they have the same argument.
func (t *results) beside(other *results, f func(a, b expr.Value) expr.Value) *results {
	of := func(a, b expr.Value) expr.Value {
		if a.IsNull() || b.IsNull() {
			return expr.Null
		}
		return f(a, b)
	}
	switch {
	case t == nil || other == nil:
		return nil
	case isNumber(other.argument):
		return t.through(func(v expr.Value) expr.Value { return of(v, other.values[0]) })
	case isNumber(t.argument):
		return other.through(func(v expr.Value) expr.Value { return of(t.values[0], v) })
	case !reflect.DeepEqual(t.argument, other.argument):
		return nil
	}
	both := &results{argument: t.argument}
	for i, j := 0, 0; i < len(t.steps) && j < len(other.steps); {
		a, b := t.steps[i], other.steps[j]
		if first, last := max(a.First, b.First), min(a.Last, b.Last); first <= last {
			both.steps, both.values = append(both.steps, cohort.Span{First: first, Last: last}), append(both.values, of(t.values[i], other.values[j]))
		}
		if a.Last < b.Last {
			i++
		} else {
			j++
		}
	}
	both.values = append(both.values, of(t.values[len(t.steps)], other.values[len(other.steps)]))
	return both
}

// digitsOf cuts a number after some places, and returns its whole part and then its other limbs. They all have its sign.
// A float is taken for the shortest decimal that it is nearest to.
func digitsOf(v expr.Value, places int) (digits []int64, isExact bool) {
	text := strconv.FormatFloat(math.Abs(v.Float()), 'f', -1, 64)
	if above, below, isFraction := v.Exact(); isFraction {
		const mostDigitsOfBelow = 19
		text = big.NewRat(max(above, -above), below).FloatString(places + mostDigitsOfBelow)
	}
	wholes, rest, _ := strings.Cut(text, ".")
	rest += strings.Repeat("0", max(0, places-len(rest)))
	parts := []string{wholes}
	for at := 0; at < places; at += limbDigits {
		parts = append(parts, rest[at:at+limbDigits])
	}
	for _, part := range parts {
		digit, _ := strconv.ParseInt(part, 10, 64)
		if v.Float() < 0 {
			digit = -digit
		}
		digits = append(digits, digit)
	}
	return digits, strings.Trim(rest[places:], "0") == ""
}

// ofResults looks up each limb. It returns nil if a value is huge.
func (r refiner) ofResults(t *results) *precise {
	const stepsPerValue = 12
	r.spend(stepsPerValue * len(t.values))
	p := &precise{below: one, leastBelow: 1, low: unbounded, high: -unbounded, least: unbounded, margin: margin{ofFloats: true}, results: t}
	columns := make([][]int64, 1+r.places/limbDigits)
	for _, v := range t.values {
		digits, isExact := slices.Repeat([]int64{cohort.Null}, len(columns)), true
		if !v.IsNull() {
			digits, isExact = digitsOf(v, r.places)
			p.low, p.high = min(p.low, v.Float()), max(p.high, v.Float())
		}
		if !isExact {
			p.cut = r.lastPlace()
		}
		if !v.IsNull() && v.Float() != 0 {
			p.least = min(p.least, math.Abs(v.Float()))
		}
		for i, digit := range digits {
			columns[i] = append(columns[i], digit)
		}
	}
	if p.isFaint = p.least < faintest; p.low > p.high {
		p.low, p.high = 0, 0
	} else if p.size() > expr.ShortDigits {
		return nil
	}
	for i, column := range columns {
		looked := t.lookedUp(column, i*limbDigits)
		if p.above = p.above.plus(looked); i == 0 {
			p.absent = isNull(looked.number)
		}
	}
	return p
}

// lookedUp returns the limb that has one of some digits for each of the values.
func (t *results) lookedUp(digits []int64, places int) limb {
	looked, forNull := limb{cohort.Number(digits[0]), places, 0}, digits[len(t.steps)]
	var steps []cohort.Span
	for i, digit := range digits {
		if digit != cohort.Null {
			looked.most = max(looked.most, math.Abs(float64(digit)))
		}
		if i < len(t.steps) {
			steps = appendStep(steps, cohort.Span{First: t.steps[i].First, Last: t.steps[i].Last, Value: digit})
		}
	}
	if !isNumber(t.argument) {
		looked.number = mapped(t.argument, steps)
	}
	if forNull != cohort.Null {
		looked.number = choose(isNull(t.argument), cohort.Number(forNull), looked.number)
	}
	return looked
}

// ofComputed is ofResults for results that were computed from others. They are NULL where like is, and have its blur.
func (r refiner) ofComputed(t *results, like *precise) *precise {
	result := r.unless(like.absent, r.ofResults(t))
	if result != nil {
		result.isComputed, result.isFaint, result.blur = true, result.isFaint || like.isFaint, like.blur
	}
	return result
}

func (r refiner) inverseOfResults(p *precise) *precise {
	like := *p
	like.blur = min(p.blur/p.least/p.least, mostBlur)
	return r.ofComputed(p.results.through(func(v expr.Value) expr.Value { return expr.Divide(expr.Whole(1), v) }), &like)
}
