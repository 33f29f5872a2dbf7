package query

import (
	"math"
	"math/bits"
	"slices"

	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// linear is a constant plus multiples of columns' codes, all exact. It is NULL
// where any of its columns is, even one whose factor is 0.
type linear struct {
	constant expr.Value
	terms    []linearTerm
}

type linearTerm struct {
	variable int
	factor   expr.Value
}

// linearize returns n as a linear form, if it is one. With floats set, it takes
// floating-point arithmetic to be exact.
func (x *evaluator) linearize(n *expr.Node, floats bool) (form linear, ok bool) {
	switch {
	case n.Type == expr.Float && !floats:
		return form, false
	case n.Op == expr.Constant:
		form.constant = asDecimal(n.Value)
		return form, form.isExact()
	case n.Op == expr.Variable:
		if n.Reads == domain.Day || x.IsCategory(n.Reads) {
			return form, false
		}
		unit := expr.Fraction(1, expr.PowerOfTen(x.Schema.Columns[n.Reads-1].Places))
		return linear{x.Decode(n.Reads, 0), []linearTerm{{n.Reads, unit}}}, true
	case (n.Function == expr.ToFloat || n.Function == expr.ToNearestFloat || n.Function == expr.ToNumeric) && floats:
		return x.linearize(n.Args[0], floats)
	case n.Function != expr.Plus && n.Function != expr.Minus && n.Function != expr.Times && n.Function != expr.Over && !n.AddsDays():
		return form, false
	}
	a, aOK := x.linearize(n.Args[0], floats)
	b, bOK := x.linearize(n.Args[1], floats)
	switch {
	case !aOK || !bOK:
		return form, false
	case n.Function == expr.Plus:
		form = a.plus(b)
	case n.AddsDays(): // which is NULL outside the calendar
		form = a.plus(b)
		return form, form.isExact() && x.magnitude(form) < -float64(expr.FirstDay)
	case n.Function == expr.Minus:
		form = a.plus(b.times(expr.Whole(-1)))
	case n.Function == expr.Times && a.terms == nil:
		form = b.times(a.constant)
	case n.Function == expr.Times && b.terms == nil:
		form = a.times(b.constant)
	case b.terms == nil && b.constant != expr.Whole(0):
		form = a.times(expr.Divide(expr.Whole(1), b.constant))
	}
	return form, form.isExact()
}

// asDecimal turns a float that is a short decimal, as 0.1 is, into that decimal.
func asDecimal(v expr.Value) expr.Value {
	const unit = 1e6
	if _, _, exact := v.Exact(); exact || v.IsNull() {
		return v
	}
	if decimal := expr.Fraction(expr.Real(math.Round(min(max(v.Float(), -1e12), 1e12)*unit)).Int(), unit); decimal.Float() == v.Float() {
		return decimal
	}
	return v
}

func (l linear) isExact() bool {
	_, _, exact := l.constant.Exact()
	return exact && !slices.ContainsFunc(l.terms, func(t linearTerm) bool { _, _, exact := t.factor.Exact(); return !exact })
}

func (l linear) times(factor expr.Value) linear {
	scaled := linear{expr.Multiply(l.constant, factor), slices.Clone(l.terms)}
	for i, t := range l.terms {
		scaled.terms[i].factor = expr.Multiply(t.factor, factor)
	}
	return scaled
}

func (l linear) plus(other linear) linear {
	sum := linear{expr.Add(l.constant, other.constant), slices.Clone(l.terms)}
	for _, t := range other.terms {
		if i := slices.IndexFunc(sum.terms, func(s linearTerm) bool { return s.variable == t.variable }); i >= 0 {
			sum.terms[i].factor = expr.Add(sum.terms[i].factor, t.factor)
		} else {
			sum.terms = append(sum.terms, t)
		}
	}
	return sum
}

// maxScale bounds a common denominator.
const maxScale = 1e12

// widenScale returns the least multiple of scale that makes v whole, or 0 if
// there is none up to maxScale or scale is 0.
func widenScale(scale int64, v expr.Value) int64 {
	_, denominator, exact := v.Exact()
	if !exact || scale == 0 {
		return 0
	}
	factor := denominator / expr.GCD(scale, denominator)
	if factor > maxScale/scale {
		return 0
	}
	return scale * factor
}

// widenScale does so for every coefficient.
func (l linear) widenScale(scale int64) int64 {
	for _, t := range l.terms {
		scale = widenScale(scale, t.factor)
	}
	return widenScale(scale, l.constant)
}

// magnitude bounds the size of a form, and of every partial sum of its terms.
func (x *evaluator) magnitude(l linear) float64 {
	total := math.Abs(l.constant.Float())
	for _, t := range l.terms {
		total += float64(math.Abs(t.factor.Float()) * float64(x.Size(t.variable)))
	}
	return total
}

// defined returns the rows on which a form is not NULL.
func (x *evaluator) defined(l linear) *scan.Filter {
	filters := make([]*scan.Filter, len(l.terms))
	for i, t := range l.terms {
		filters[i] = x.in(t.variable, complement(nil, x.Size(t.variable)))
	}
	return x.all(filters...)
}

// inequality is filter for a comparison of linear forms, and nil for anything
// else. Exactly one of true and false must be wanted.
func (x *evaluator) inequality(n *expr.Node, wanted expr.Truths) *scan.Filter {
	if n.Function != expr.Less && n.Function != expr.AtMost {
		return nil
	}
	x.spend(n, 4*n.Size)
	left, leftOK := x.linearize(n.Args[0], false)
	right, rightOK := x.linearize(n.Args[1], false)
	if !leftOK || !rightOK {
		return nil
	}
	// Which evaluator takes a comparison must not depend on the outcome that is wanted.
	strict := n.Function == expr.Less
	f, opposite := x.atMost(left, right, strict), x.atMost(right, left, !strict)
	if f == nil || opposite == nil {
		if f != opposite {
			x.rules.ChangedIn(expr.Sampler030)
			x.isLopsided = true
		}
		return nil
	}
	x.recheckDecimals(n)
	if wanted&expr.False != 0 {
		f = opposite
	}
	for _, t := range f.Terms {
		// The scan builds an adder for each bit that is set in a factor.
		const stepsPerAdder = 200
		x.spend(n, stepsPerAdder*bits.OnesCount64(uint64(max(t.Factor, -t.Factor))))
	}
	if wanted&expr.Unknown != 0 {
		return x.orNull(f)
	}
	return f
}

// atMost returns the rows on which left is at most right, or with strict set below it. It
// returns nil if the numbers are too large to be compared exactly.
func (x *evaluator) atMost(left, right linear, strict bool) *scan.Filter {
	difference := left.plus(right.times(expr.Whole(-1)))
	scale := difference.widenScale(1)
	if difference = difference.times(expr.Whole(scale)); scale == 0 || !difference.isExact() || x.magnitude(difference) >= 0x1p59 {
		return nil
	}
	f := scan.AtMost(-difference.constant.Int())
	if strict {
		f.Bound--
	}
	for _, t := range difference.terms {
		f.Terms = append(f.Terms, scan.Term{Column: t.variable - 1, Factor: t.factor.Int()})
	}
	return f
}
