package expr

import (
	"cmp"
	"math"
)

// A few functions were wrong for extreme values before Sampler060. Each keeps its identity, by which planners recognise it, and has a twin
// that is right. Binder.noteTwins is the one place that asks for the sampler. Every node that is built on a bound one inherits its choice.

var twins = map[*Function]func(a, b Value) Value{
	ToFloat:    func(v, _ Value) Value { return nearestFloat(v) },
	addDays:    func(d, days Value) Value { return farDate(d.Int() + days.Int()) },
	addMonths:  func(d, months Value) Value { return monthsLater(d, months, farDate) },
	dateToText: func(d, _ Value) Value { return String(d.DateText()) },
	roundAt:    unlessShorter(roundAt.apply),
	truncateAt: unlessShorter(truncateAt.apply),

	fields["year"]:    withoutYearZero(fields["year"]),
	fields["isoyear"]: withoutYearZero(fields["isoyear"]),
}

func init() {
	for f, apply := range twins {
		f.twin = &Function{apply: apply, monotone: f.monotone}
	}
}

// unlessShorter keeps a rounding from a fraction that has no more places than it is to keep. Scaling a long one would make it a float.
func unlessShorter(round func(v, places Value) Value) func(v, places Value) Value {
	return func(v, places Value) Value {
		if v.denominator > 0 && places.Int() >= 0 && PowerOfTen(int(min(places.Int(), maxPlaces)))%v.denominator == 0 {
			return v
		}
		return round(v, places)
	}
}

// function returns what evaluates an Apply.
func (n *Node) function() *Function {
	if n.usesTwins && n.Function.twin != nil {
		return n.Function.twin
	}
	return n.Function
}

// noteTwins gives a bound node its sampler's choice, and records if an older sampler can have answered otherwise.
func (b Binder) noteTwins(n *Node) {
	rules := cmp.Or(b.OfQuery, b.Rules)
	if n.usesTwins = rules.Has(Sampler060); n.Folded.needsTwin {
		rules.ChangedIn(Sampler060)
	}
}

// needsTwin reports whether a node that has arguments can get another value from its function's twin.
// It must say the same under each sampler, or a new job would be filed with the wrong answers.
func (n *Node) needsTwin() bool {
	switch n.Function {
	case ToFloat:
		return n.Args[0].mayBeLongFraction()
	case addDays, addMonths:
		const nearDays = 600_000 // which lead from no day of our time out of the years 1 to 9999
		isTotal := func(part *Node) bool { return part.Op == Variable && part.Type.IsNumber() && part.reach == 0 }
		return n.reach > nearDays || n.Args[0].Op == Constant && n.Args[1].Find(isTotal) != nil // a program's own sum of two columns never overflowed
	case roundAt, truncateAt: // whose float was checked against every digit, unless it was folded
		v, places := n.Args[0].Value, n.Args[1].Value
		return !v.IsNull() && !places.IsNull() && n.Function.apply(v, places) != n.Function.twin.apply(v, places)
	}
	return false // the other twins differ only on dates that are out of those years
}

func (n *Node) mayBeLongFraction() bool {
	const fewPlaces = 6
	switch {
	case n.Op == Constant:
		return n.Value.denominator > 0 && nearestFloat(n.Value) != Real(n.Value.Float())
	case n.Function == roundAt && n.places >= 0 && n.places <= fewPlaces && n.reach < math.MaxInt32:
		return false
	case n.Function == textToNumber:
		return n.Args[0].Width > numericDigits
	}
	return n.Type == Numeric && n.Function != shortened && n.Function != ToNumeric && n.terms.below > 1 && max(n.terms.above, n.terms.below) >= 1<<53
}

// reachOf returns the reach of a node that has arguments.
func reachOf(n *Node) (reach float64) {
	first, last := n.Args[0], n.Args[len(n.Args)-1]
	const longestMonth = 31
	switch f := n.Function; {
	case !n.Type.IsNumber() && n.Type != Date:
	case n.IsChoice():
		for _, arg := range n.Args {
			reach = max(reach, arg.reach)
		}
	case f == nil: // a test that was cast to a number
	case f == Plus || f == Minus || f == addDays:
		reach = first.reach + last.reach
	case f == addMonths:
		reach = first.reach + float64(longestMonth*last.reach)
	case f == Times:
		reach = max(first.reach, 1) * max(last.reach, 1)
	case (f == Over || f == quotient) && last.Op == Constant && last.reach > 0:
		reach = first.reach / last.reach
	case f == remainder:
		reach = min(first.reach, last.reach)
	case f.results != nil:
		reach = f.results.reach
	case f == ofOneNumber["sign"].Function:
	case exactFunctions[f] != nil || n.Type == Date:
		reach = first.reach
	}
	return reach
}

// reach returns the size of a fraction, or 0 for any other value.
func (v Value) reach() float64 {
	if v.denominator <= 0 {
		return 0
	}
	return math.Abs(v.Float())
}

// MayPass reports whether n is an exact number that constants and declared values can make as large as some bound.
func (n *Node) MayPass(bound float64) bool {
	return n.Type.IsNumber() && n.Type != Float && n.reach >= bound
}

// MovesDateBy reports whether a part of n adds a number to a date, which reads a value that matches.
func (n *Node) MovesDateBy(matches func(*Node) bool) bool {
	return n.Find(func(part *Node) bool {
		return (part.Function == addDays || part.Function == addMonths) && part.Args[1].Find(matches) != nil
	}) != nil
}
