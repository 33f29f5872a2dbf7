package lower

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// Some cut values have no exact fraction (see exact.go): a function's result, a sum of quotients over rows, and whatever would overflow.
// Their nine places do for a key or a total, but cannot tell on which side of a threshold they lie. So a lowering that meets such a test
// starts again, and then keeps a precise number beside each of those values. It starts again with more places until each test is as exact
// as PostgreSQL's own numbers, and refuses a test for which that fails. Samplers before Sampler060 use slop.go in place of this.

const (
	fewestPlaces, mostPlaces = 2 * limbDigits, 4 * limbDigits
	// widestCut is under the 16 digits that PostgreSQL keeps of a quotient.
	widestCut = 2e-16
	// widestMargin is for a test that rests on floats or on an extreme.
	widestMargin = 2e-12
)

// needsMorePlaces is the panic that ends a lowering, so that it starts again.
type needsMorePlaces struct{}

// withEnoughPlaces repeats a translation until its request has enough places.
func withEnoughPlaces[T any](request Request, translate func(Request) T) (result T) {
	request.tables = new([]finishedTable)
	for isDone := false; !isDone; request.places = max(fewestPlaces, request.places+limbDigits) {
		func() {
			defer func() {
				if caught := recover(); caught != nil && caught != (needsMorePlaces{}) {
					panic(caught)
				}
			}()
			result, isDone = translate(request), true
		}()
	}
	return result
}

// needsPrecise is called where nine places will not do. It reports whether the sampler has precise numbers.
func (c compiler) needsPrecise() bool {
	mends := c.rules.Mends(expr.Sampler060)
	if mends && c.places == 0 {
		panic(needsMorePlaces{})
	}
	return mends
}

func refuseImprecise() {
	syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "in a join or a subquery a function's result or a sum of quotients keeps nine decimal places, and too few more can be "+
		"worked out here to test or round it: ROUND its parts before you compute with them, as in ROUND(AVG(paid / billed), 6), or cap them with LEAST")
}

// isLongNumber reports whether an expression is a number that is written with more digits than widestMargin leaves clear.
// Whoever writes those means them, so a test that would ignore them is refused.
func isLongNumber(e *tree.Expr) bool {
	const mostDigits = 12
	if e.Kind != syntax.Number && e.Kind != syntax.String {
		return false
	}
	_, err := strconv.ParseFloat(e.Text, 64)
	digits, _, _ := strings.Cut(strings.ToLower(e.Text), "e")
	return err == nil && strings.Contains(digits, ".") && len(strings.Trim(strings.Replace(digits, ".", "", 1), "+-0")) > mostDigits
}

// addsTinyTerm recognises a long number that is written as a sum, such as 2 + 1e-14.
func (l *lowering) addsTinyTerm(e *tree.Expr) bool {
	const least = 1e-11
	if !isOperator(e, "+") && !isOperator(e, "-") {
		return false
	}
	sizes := [2]float64{1, 1} // where a term is no constant
	for i, term := range e.Args {
		if term.Find(func(part *tree.Expr) bool { return part.Kind == syntax.Column || part.Text == "interval" }) != nil {
			continue
		}
		if n := l.binder.Bind(term); n.Op == expr.Constant && n.Type.IsNumber() && !n.Value.IsNull() {
			sizes[i] = math.Abs(n.Value.Float())
		}
	}
	smaller, larger := min(sizes[0], sizes[1]), max(sizes[0], sizes[1])
	return smaller > 0 && smaller < least*larger
}

// cutNumber names a value. Its other fields only describe it.
type cutNumber struct {
	number *cohort.Expr
	scale  int64
}

// of returns v's precise number. It is nil if there is none, as in a lowering that has needed none yet.
func (r refiner) of(v value) *precise {
	if r.places == 0 {
		return nil
	} else if p := r.ofFraction(v); p != nil {
		return p
	}
	return r.precise[cutNumber{v.number, v.scale}]
}

// lacksPrecise reports whether a new value is to be given a precise number.
func (l *lowering) lacksPrecise(v value) bool {
	_, hasFraction := l.fractions[v]
	return l.places > 0 && v.cut && !hasFraction
}

// keep gives a new value a precise number if it needs one, and returns the value.
func (r refiner) keep(v value, work func() *precise) value {
	if r.lacksPrecise(v) {
		r.precise[cutNumber{v.number, v.scale}] = work()
	}
	return v
}

// marginOf returns how far apart two numbers may seem if they are equal. The first result is in proportion to their size.
func (r refiner) marginOf(a, b *precise) (relative, absolute float64) {
	isOnGrid := func(a, b *precise) bool {
		return a.grid > 0 && b.unit > 0 && a.grid%b.unit == 0 && (float64((floatError+a.relativeCut)*b.size())+a.cut+a.blur)*float64(a.grid) < 0.5
	}
	if isOnGrid(a, b) || isOnGrid(b, a) {
		return 0, 0
	}
	a, b = a.offGrid(), b.offGrid()
	both := a.or(b.margin)
	relative, absolute = a.relativeCut+b.relativeCut, a.cut+b.cut
	cut, isLast := relative+absolute/max(1, a.nearest(), b.nearest()), r.places == mostPlaces
	hasMargin := both.isRounded && cut > widestCut || both.ofFloats && both.isComputed
	if hasMargin && (r.hasLongNumber || r.hasTinyTerm && r.rules.Mends(expr.Sampler070)) {
		syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "in a join or a subquery, arithmetic on a function's result is tested to about 12 digits, and a constant here has more: "+
			"shorten it, or write it as the function that it stands for, such as LN(2)")
	}
	allowed := widestCut
	switch {
	case isLast || both.isRounded || both.ofFloats && both.isComputed:
		allowed = widestMargin
	case !both.isComputed:
		allowed = 0
	}
	if cut > allowed && isLast {
		refuseImprecise()
	} else if cut > allowed {
		panic(needsMorePlaces{})
	}
	if both.ofFloats && both.isComputed {
		relative, absolute = relative+floatError, absolute+a.blur+b.blur
	}
	return relative, absolute
}

// widthOf returns a margin as a decimal, for a number that is near p, and a below to multiply that by.
func (r refiner) widthOf(relative, absolute float64, p *precise, below limbs) (width limbs) {
	if whole := float64(relative * p.size()); whole <= mostBlur/2 && !p.above.isConstant() { // which saves looking at p again
		relative, absolute = 0, absolute+whole
	}
	if absolute > 0 {
		width = atLeast(absolute).times(p.below)
	}
	if relative > 0 {
		sign := constantLimb(1, 0)
		if p.high <= 0 {
			sign = constantLimb(-1, 0)
		} else if p.low < 0 {
			sign.number = choose(p.above.isNotNegative(), always, cohort.Number(-1))
		}
		part, _ := atLeast(relative).times(limbs{sign}).timesRoughly(p.above, relative*p.leastBelow*max(p.least, r.lastPlace())/100)
		width = width.plus(part...)
	}
	return width.times(below)
}

// atMost tests a <= b. Its result means nothing if either is NULL.
func (r refiner) atMost(a, b *precise) *cohort.Expr {
	relative, absolute := r.marginOf(a, b)
	shorter, other := b, a
	if len(a.above) < len(b.above) || a.above.isConstant() {
		shorter, other = a, b
	}
	lead := b.above.times(a.below).plus(a.above.times(b.below).negated()...)
	return lead.plus(r.widthOf(relative, absolute, shorter, other.below)...).isNotNegative()
}

// compared returns nil if the sides' integers will do. isFinal says that no term is so faint that it could hide behind a tie.
func (r refiner) compared(kind cohort.Kind, sides []value) (test *cohort.Expr, isFinal bool) {
	if areKeptApart(sides[0], sides[1]) || !r.needsPrecise() {
		return nil, false
	}
	a, b := r.of(sides[0]), r.of(sides[1])
	switch {
	case a == nil || b == nil:
		refuseImprecise()
	case kind == cohort.Less:
		test = not(r.atMost(b, a))
	case kind == cohort.AtMost:
		test = r.atMost(a, b)
	default:
		test = all(r.atMost(a, b), r.atMost(b, a))
	}
	return choose(either(a.absent, b.absent), null, test), !a.isFaint && !b.isFaint
}

// between counts halves of 1/steps. It gives p if that is a multiple of 1/steps, and otherwise the middle of the two multiples around it.
// If the lower of those will do, that takes half the work. v is the same number as it was cut. It returns nil if it cannot.
func (r refiner) between(v value, p *precise, steps int64, lowerWillDo bool) *cohort.Expr {
	if p == nil || (p.size()+1)*float64(steps) >= mostInLimb {
		return nil
	}
	step := exactly(limb{}, steps)
	step.low, step.high = p.low, p.high
	var halves *cohort.Expr
	short := p
	divisor, fits := p.below.asDivisor()
	if !fits || (p.size()+1)*float64(steps)*divisor.most >= mostInLimb {
		short, divisor = r.asDecimal(p), one[0]
	}
	if short != nil {
		relative, absolute := r.marginOf(short, step)
		width := r.widthOf(relative, absolute, short, one)
		down := func(d limbs) *cohort.Expr {
			return cohort.Apply(cohort.FloorDivide, d.plus(width...).times(limbs{constantLimb(steps, 0)}).floor().within(2*mostInLimb), divisor.number)
		}
		if halves = times(down(short.above), 2); !lowerWillDo {
			halves = minus(down(short.above), down(short.above.negated()))
		}
	} else if errorOf(v)*float64(steps) < 0.4 { // so the cut value shows the nearest multiple
		nearest := clamped(rounded(v, steps).number, p.stepsBelow(steps), -p.negated().stepsBelow(steps))
		step.above = limbs{{nearest, 0, (p.size() + 1) * float64(steps)}}
		halves = plus(times(nearest, 2), minus(r.atMost(step, p), r.atMost(p, step)))
	} else {
		return nil
	}
	return choose(p.absent, null, clamped(halves, 2*p.stepsBelow(steps), -2*p.negated().stepsBelow(steps)))
}

func (l limb) within(most int64) *cohort.Expr {
	if l.most <= float64(most) {
		return l.number
	}
	return clamped(l.number, -most, most)
}

// stepsBelow returns a count of 1/steps that the number is never under. A bound that only its own rounding keeps from a multiple is on it.
func (p *precise) stepsBelow(steps int64) int64 {
	count := float64(p.low * float64(steps))
	slack := float64(floatError * math.Abs(count))
	if nearest := math.Round(count); count == nearest && slack < 0.01 || p.isComputed && slack < 0.01 && math.Abs(count-nearest) <= slack {
		return int64(nearest)
	}
	return int64(math.Floor(count - slack))
}

// staying says where a function with steps stays as it is from a step up to the next.
type staying uint8

const (
	nowhere     staying = iota // as CEIL
	ifPositive                 // as ROUND
	withAnySign                // as FLOOR
)

// forSteps is compiler.forSteps for a value whose fraction is not known.
func (r refiner) forSteps(v value, steps int64, stays staying) value {
	if !r.needsPrecise() {
		return v
	}
	p := r.of(v)
	exact := value{r.between(v, p, steps, stays == withAnySign || stays == ifPositive && p != nil && p.low >= 0), encoding{scale: 2 * steps, grows: v.grows}}
	if exact.number == nil {
		refuseImprecise()
	} else if p.isFaint {
		exact.loss, exact.shifted, exact.vanished = v.loss, v.shifted, v.vanished
	}
	return exact
}

// cutAnew returns a value with up to nine places of a number, for which arithmetic on its arguments' own integers is no good.
func (r refiner) cutAnew(p *precise, args []value) value {
	const rowsInASum = 1 << 12
	decimal, scale := r.asDecimal(p), int64(finestScale)
	for decimal != nil && scale > coarsestScale && p.size()*float64(scale) > roomyValue/rowsInASum {
		scale /= 10
	}
	if decimal != nil && decimal.cut*float64(scale) > 0.1 && r.places < mostPlaces {
		panic(needsMorePlaces{})
	}
	if decimal == nil || p.isFaint || p.size()*float64(scale) >= mostInLimb {
		refuseDigits(syntax.Nowhere)
	}
	units := decimal.above.times(limbs{constantLimb(scale, 0)}).plus(constantLimb(limbBase/2, limbDigits)).floor()
	v := value{choose(p.absent, null, clamped(units.number, p.stepsBelow(scale), -p.negated().stepsBelow(scale))), encoding{scale: scale, cut: true}}
	v.slop, v.ofFunction, v.grows = 1/float64(scale), p.ofFloats, args[0].grows || args[1].grows
	return r.keep(v, func() *precise { return p })
}

var onValues = map[*expr.Function]func(a, b expr.Value) expr.Value{
	expr.Plus: expr.Add, expr.Minus: expr.Subtract, expr.Times: expr.Multiply, expr.Over: expr.Divide,
}

// calculated ends compiler.calculated, for a result that could not be cut from its fraction.
func (r refiner) calculated(function *expr.Function, args []value, hasFraction bool, roughly func() value) value {
	overflows := function == expr.Times && max(r.largest(args[0])*r.largest(args[1]), float64(args[0].scale)*float64(args[1].scale)) >= cohort.MaxValue
	given, result := slices.Clone(args), value{}
	if !slices.ContainsFunc(args, isCut) || !overflows && (function != expr.Remainder || hasFraction) || !r.needsPrecise() {
		isFinal := func() bool { return function != expr.Over || given[0].loss+given[1].loss > 0 || !r.needsPrecise() }
		syntax.RefuseOnlyIf(isFinal, func() { result = roughly() }) // a quotient is refused if it overflows
	}
	if result.number == nil {
		return r.cutAnew(r.applied(function, given), given)
	}
	return r.keep(result, func() *precise { return r.applied(function, given) })
}

func (r refiner) applied(function *expr.Function, args []value) (result *precise) {
	a, b := r.of(args[0]), r.of(args[len(args)-1])
	switch {
	case a == nil || b == nil:
		return nil
	case function == expr.Plus:
		result = r.sum(a, b)
	case function == expr.Minus:
		result = r.sum(a, b.negated())
	case function == expr.Times:
		result = r.product(a, b)
	case function == expr.Over:
		result = r.quotient(a, b)
	case function == expr.Remainder:
		return r.remainder(args, a, b)
	case function == expr.Smaller || function == expr.Larger:
		return r.unless(either(a.absent, b.absent), r.extreme(extremes[function], a, b))
	case len(args) == 1: // a cast
		return a
	default:
		return nil
	}
	resultsOf := func(v value, p *precise) *results {
		if !v.cut && isNumber(v.number) {
			return constantResult(v.decode(v.number.Value))
		}
		return p.results
	}
	if result != nil && result.ofFloats {
		if both := resultsOf(args[0], a).beside(resultsOf(args[1], b), onValues[function]); both != nil {
			return r.ofComputed(both, result)
		}
	}
	return result
}

func (r refiner) remainder(args []value, a, b *precise) *precise {
	// A subtraction would leave a large float's error, where the quotient's own margin shows that it is whole.
	quotient, isLarge := r.quotient(a, b), (a.ofFloats || b.ofFloats) && floatError*a.size() > mostBlur
	halves := r.between(r.quotientOf(args[0], args[1]), quotient, 1, !isLarge && quotient != nil && quotient.low >= 0)
	if halves == nil {
		return nil
	}
	wholes := r.ofFraction(value{cohort.Apply(cohort.Divide, halves, cohort.Number(2)), whole})
	rest := r.sum(a, r.product(wholes, b).negated())
	if isLarge {
		rest = r.chosen(equal(cohort.Apply(cohort.Remainder, halves, cohort.Number(2)), never), exactly(limb{}, 1), rest)
	}
	if rest != nil {
		rest.low, rest.high = max(min(a.low, 0), -b.size()), min(max(a.high, 0), b.size())
	}
	return rest
}

// choice is for the first of some results whose test is true, or else the last, which has none.
func (r refiner) choice(results []value, tests []*cohort.Expr) *precise {
	p := r.of(results[len(tests)])
	for i, test := range slices.Backward(tests) {
		p = r.chosen(test, r.of(results[i]), p)
	}
	return p
}

// carryPrecise is carry for a value that has no fraction.
func (l *lowering) carryPrecise(from, to value, move func(*cohort.Expr) *cohort.Expr) {
	if p := l.precise[cutNumber{from.number, from.scale}]; p != nil && l.lacksPrecise(to) {
		l.precise[cutNumber{to.number, to.scale}] = p.moved(to.number, move)
	}
}

// extremeOf is for MIN and MAX. They take one integer, so it has as many digits as fit.
func (r refiner) extremeOf(v value, aggregate func(*cohort.Expr) *cohort.Expr) *precise {
	p, steps, places := r.of(v), int64(1e16), 16
	if p == nil {
		return nil
	}
	decimal := r.asDecimal(p)
	for steps > 1 && ((p.size()+1)*float64(steps) >= mostInLimb || decimal == nil && max(errorOf(v), 1e-5)*float64(steps) > 0.1) {
		steps, places = steps/10, places-1
	}
	extreme, most := p.offGrid(), float64((p.size()+1)*float64(steps))
	if decimal != nil {
		extreme = decimal.offGrid()
	}
	var count *cohort.Expr
	unit := constantLimb(1, places)
	if decimal != nil && float64(steps)*widestMargin >= 10 { // so fine a step needs no grid, which takes twice the work
		count = choose(p.absent, null, decimal.above.times(limbs{constantLimb(1, -places)}).floor().within(int64(most)))
		extreme.cut, extreme.isRounded = extreme.cut+1/float64(steps), true
	} else if count = r.between(v, p, steps, false); count != nil {
		unit, most, extreme.grid = constantLimb(5, places+1), 2*most, steps
	} else {
		return nil
	}
	count = aggregate(count)
	extreme.above, extreme.below, extreme.leastBelow, extreme.absent = limbs{{count, 0, most}}.times(limbs{unit}), one, 1, isNull(count)
	return extreme
}

// totalOf starts a SUM, or an AVG. It returns a function that completes it, given the count of its terms and a bound on that.
func (r refiner) totalOf(v value, isMean bool, sum func(*cohort.Expr) *cohort.Expr) func(count limb) *precise {
	term := r.of(v)
	if term != nil && !term.below.isConstant() {
		term = r.asDecimal(term)
	}
	if term == nil {
		return func(limb) *precise { return nil }
	}
	total := term.offGrid()
	total.above = term.above.summable().each(func(e *cohort.Expr) *cohort.Expr { return sum(choose(term.absent, null, e)) })
	if total.isComputed = true; !term.hasOneSign() {
		total.cut, total.blur, total.relativeCut, total.least = total.cut+float64(term.relativeCut*term.size()), term.blur+term.blurOfSubtracting(), 0, 0
	}
	return func(count limb) *precise {
		rows, sums := max(1, count.most), total.above
		total.above, total.absent = nil, equal(count.number, never)
		for _, l := range sums {
			total.above = total.above.plus(limb{l.number, l.places, l.most * rows})
		}
		if isMean {
			total.below, total.least = total.below.times(limbs{{count.number, 0, rows}}), max(total.least/rows, total.nearest())
		} else {
			total.low, total.high = min(total.low, total.low*rows), max(total.high, total.high*rows)
			total.cut, total.blur = total.cut*rows, min(total.blur*rows, mostBlur)
		}
		return total
	}
}

// preciseOfUnion is for a column of a Union, which had some value in each arm. field adds a column with an integer from each.
func (l *lowering) preciseOfUnion(arms []rows, from []value, field func([]*cohort.Expr) *cohort.Expr) *precise {
	numbers := make([]*precise, len(arms))
	for i, arm := range arms {
		numbers[i] = refiner{l.on(arm)}.of(from[i])
	}
	return refiner{compiler{lowering: l}}.oneOf(field, numbers...)
}

// ofFunction is for a function of a cut value, whose table was made from that value's nine places. Only the argument's own results can do better.
func (r refiner) ofFunction(function *expr.Node, argument, result value) value {
	if !result.cut && r.needsPrecise() { // so its result would pass for exact
		refuseImprecise()
	}
	return r.keep(result, func() *precise {
		p := r.of(argument)
		if p == nil || p.results == nil {
			return nil
		}
		r.spend(function.Size * len(p.results.values))
		return r.ofComputed(p.results.through(func(v expr.Value) expr.Value { return function.Eval([]expr.Value{v}) }), p)
	})
}

// ofKey is for a key of a Group that has all its keys. Rows agree in it only to nine places, so it takes the largest.
func (r refiner) ofKey(key value, group *cohort.Node) *precise {
	return r.extremeOf(key, func(e *cohort.Expr) *cohort.Expr {
		group.Aggregates = append(group.Aggregates, cohort.Aggregate{Function: cohort.Max, Value: e})
		return cohort.At(len(group.Values) + len(group.Aggregates) - 1)
	})
}

// ofPublic is for a column of a public table, which has its row's number in a field.
func (r refiner) ofPublic(row *cohort.Expr, values []expr.Value) *precise {
	steps := make([]cohort.Span, len(values))
	for i := range steps {
		steps[i] = cohort.Span{First: int64(i), Last: int64(i)}
	}
	return r.ofResults(&results{row, steps, append(slices.Clip(values), expr.Null)})
}
