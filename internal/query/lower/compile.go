package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// compiler turns SQL expressions into a program's, for one kind of row.
type compiler struct {
	*lowering
	values map[*tree.Column]value
	row    []bounding.Domain
}

func (l *lowering) on(r rows) compiler { return compiler{l, r.values, l.analysis.Columns(r.node)} }

func (c compiler) domainOf(v value) bounding.Domain { return c.analysis.Of(v.number, c.row) }

// bind gives an expression its types. Its variables are the numbers of its columns.
func (l *lowering) bind(e *tree.Expr) *expr.Node {
	n, known := l.bound[e]
	if !known {
		if n = l.binder.Bind(e); n.Folded.Wrong {
			refuseDigits(e.Offset)
		}
		l.bound[e], l.hasLongNumber = n, l.hasLongNumber || l.places > 0 && e.Find(isLongNumber) != nil
		l.hasTinyTerm = l.hasTinyTerm || l.places > 0 && e.Find(l.addsTinyTerm) != nil
	}
	return n
}

func (l *lowering) resolve(e *tree.Expr) *expr.Node {
	column := tree.ColumnOf(e)
	if column == nil {
		return nil
	}
	l.columns[column.Number] = column
	variable := *column.Variable
	variable.Offset = e.Offset
	return &variable
}

func (c compiler) compile(e *tree.Expr) value { return c.node(c.bind(e)) }

// kept is compile for a value that is only kept, or told from others of its column. So an end of a span stays compact.
func (c compiler) kept(e *tree.Expr) value { return c.compact(c.bind(e)) }

// compileAs is compile, but reads a quoted literal as a value of some type.
func (c compiler) compileAs(e *tree.Expr, literal expr.Type) value {
	n := c.bind(e)
	if n.Type == expr.Untyped {
		n = expr.Coerce(n, literal)
	}
	return c.node(n)
}

// test compiles the conjunction of some conditions, of which any may be nil.
func (c compiler) test(conditions ...*tree.Expr) *cohort.Expr {
	var tests []*cohort.Expr
	for _, condition := range conditions {
		if condition != nil {
			c.noteUndeclared(condition)
			tests = append(tests, c.node(expr.Coerce(c.bind(condition), expr.Boolean)).number)
		}
	}
	return all(tests...)
}

// ordered compiles an expression so that its integers are in the order of its values.
func (c compiler) ordered(e *tree.Expr) value {
	values := []value{c.kept(e)}
	f, hasFraction := c.fractions[values[0]]
	if c.alike(values, true, e.Offset).role.IsOtherID() {
		refuseIdentifier(e.Offset)
	}
	if hasFraction && c.places > 0 { // it would else be lost, which only a test of the value can notice
		c.fractions[values[0]] = f
	}
	return values[0]
}

func (c compiler) alike(values []value, sorted bool, offset int) encoding {
	return c.unify(values, sorted, func(i int) bounding.Domain { return c.domainOf(values[i]) }, offset)
}

// column returns a column's value. Rows need not hold the patient's ID where it cannot be NULL.
func (c compiler) column(column *tree.Column) value {
	v, held := c.values[column]
	if !held && column.Role == tree.Patient {
		return thePatient
	}
	if !held {
		panic("an operator reads a column that it did not ask its input for")
	}
	return v
}

func (c compiler) nodes(nodes ...*expr.Node) []value {
	values := make([]value, len(nodes))
	for i, n := range nodes {
		values[i] = c.node(n)
	}
	return values
}

func numbersOf(values []value) []*cohort.Expr {
	numbers := make([]*cohort.Expr, len(values))
	for i, v := range values {
		numbers[i] = v.number
	}
	return numbers
}

// node compiles an expression. A part that reads one column becomes a table of its values, which is exactly what a plain
// scan would make of it. Arithmetic stays arithmetic, so that the executor can see the range in b.day <= a.day + 30.
func (c compiler) node(n *expr.Node) value { return c.widened(c.compact(n)) }

// compact is node, but does not widen an end of a span.
func (c compiler) compact(n *expr.Node) value {
	const mostTerms = 10_000
	v := c.unmeasured(n)
	if c.spend(4 + c.sizeOf(v.number)); c.sizeOf(v.number) > mostTerms {
		syntax.Refuse(syntax.TooComplex, n.Offset, "this expression has too many terms: simplify it")
	}
	return v
}

// sizeOf counts a shared part each time that it is used, as any walk over the expression would.
func (l *lowering) sizeOf(e *cohort.Expr) int {
	if l.sizes[e] == 0 {
		l.sizes[e] = 1
		for _, arg := range e.Args {
			l.sizes[e] += l.sizeOf(arg)
		}
	}
	return l.sizes[e]
}

func (c compiler) unmeasured(n *expr.Node) value {
	switch {
	case n.Op == expr.Constant:
		e := encodingFor(n.Type, []expr.Value{n.Value})
		number, exact := e.encode(n.Value)
		if !exact && n.Type != expr.Float {
			refuseDigits(n.Offset)
		} else if !exact { // it is cut as a quotient would be
			number = int64(n.Value.Float() * float64(e.scale))
			e.noteResult(n.Value, number, false)
		}
		return refiner{c}.keep(value{cohort.Number(number), e}, func() *precise { return refiner{c}.ofResults(constantResult(n.Value)) })
	case n.Op == expr.Variable:
		return c.column(c.columns[n.Reads])
	case n.Reads >= 0 && n.Op != expr.IsNull && !isArithmetic(n):
		variable := c.argumentFor(n, c.column(c.columns[n.Reads]))
		if splits := variable.texts != nil && (n.Op == expr.And || n.Op == expr.Or); variable.role == tree.Plain && !splits && !variable.cut { // see cutAlike
			if v, fits := c.tabulated(n, variable); fits {
				return v
			}
		}
	}
	return c.byOperation(n)
}

func (c compiler) byOperation(n *expr.Node) value {
	switch {
	case isEquality(n):
		sides := c.compacts(n.Args[0].Args...)
		c.inOneOrder(sides)
		return value{c.equality(n.Offset, sides...), whole}
	case n.Op == expr.And:
		return value{all(numbersOf(c.nodes(n.Args...))...), whole}
	case n.Op == expr.Or:
		return value{either(numbersOf(c.nodes(n.Args...))...), whole}
	case n.Op == expr.IsNull:
		return value{isNull(c.compact(n.Args[0]).number), whole}
	case n.Function == expr.Not:
		return value{not(c.node(n.Args[0]).number), whole}
	case n.Function == expr.Less:
		return c.comparison(cohort.Less, n)
	case n.Function == expr.AtMost:
		return c.comparison(cohort.AtMost, n)
	case n.Op == expr.Case:
		return c.choice(n)
	case n.Function == expr.Larger && n.Args[1].Function == expr.Minus && n.Args[1].Args[0].Op == expr.Constant && expr.Equal(n.Args[0], n.Args[1].Args[1]):
		return c.extreme(cohort.Greatest, n.Args[0].Offset, c.nodes(n.Args...)) // ABS, whose two sides are NULL together
	case n.Function == expr.Plus || n.Function == expr.Minus:
		sum, terms := c.sumOfTerms(n)
		cut := slices.DeleteFunc(terms, func(term value) bool { return !term.cut && sum.scale%term.scale == 0 })
		if _, isExact := c.fractions[sum]; len(cut) > 1 && !isExact && c.rules.Mends(expr.Sampler050) {
			return refiner{c}.keep(snapped(sum, cohort.Number(int64(len(cut)))), func() *precise { return refiner{c}.of(sum) })
		}
		return sum
	}
	if operation := arithmetic[n.Function]; operation != nil {
		return c.calculated(n.Function, c.nodes(n.Args...), operation)
	}
	return c.ofOneArgument(n)
}

func (c compiler) equality(offset int, sides ...value) *cohort.Expr {
	if test := c.comparedExactly(cohort.Equal, sides); test != nil {
		return test
	}
	refined, isFinal := refiner{c}.compared(cohort.Equal, sides)
	if isFinal {
		return refined
	}
	c.checkComparable(sides[0], sides[1])
	c.refuseTieIf(c.mayHideLess(sides[0], sides[1]) || c.mayHideLess(sides[1], sides[0]))
	if refined != nil {
		c.checkFaintTerms(sides)
		return refined
	}
	given := slices.Clone(sides)
	common := c.alike(sides, false, offset)
	if given[0].slop != given[1].slop || given[0].slop > 1/float64(given[0].scale) { // or else both are plain results of functions
		if units := c.tolerance(common.scale, given...); units != never {
			a, b := sides[0].number, sides[1].number
			return all(cohort.Apply(cohort.AtMost, a, plus(b, units)), cohort.Apply(cohort.AtMost, b, plus(a, units)))
		}
	}
	return equal(sides[0].number, sides[1].number)
}

// isEquality recognises a = b, which the binder writes as a <= b AND b <= a.
func isEquality(n *expr.Node) bool {
	return n.Op == expr.And && len(n.Args) == 2 && n.Args[0].Function == expr.AtMost && n.Args[1].Function == expr.AtMost &&
		expr.Equal(n.Args[0].Args[0], n.Args[1].Args[1]) && expr.Equal(n.Args[0].Args[1], n.Args[1].Args[0])
}

func (c compiler) comparison(kind cohort.Kind, n *expr.Node) value {
	sides := c.sidesOf(n)
	if test := c.comparedExactly(kind, sides); test != nil {
		return value{test, whole}
	}
	test, isFinal := refiner{c}.compared(kind, sides)
	if isFinal {
		return value{test, whole}
	}
	c.checkComparable(sides[0], sides[1])
	mayErr := kind == cohort.Less && c.mayHideLess(sides[0], sides[1]) || kind == cohort.AtMost && c.mayHideLess(sides[1], sides[0])
	if test != nil {
		c.checkFaintTerms(sides)
	} else {
		test = c.comparedAsCut(kind, n.Args[0].Offset, sides)
	}
	if mayErr && c.rules.Mends(expr.Sampler050) {
		return c.tieBroken(n, value{test, whole})
	}
	return value{test, whole}
}

// comparedAsCut compares the sides' integers, with the tolerance of older samplers.
func (c compiler) comparedAsCut(kind cohort.Kind, offset int, sides []value) *cohort.Expr {
	given := slices.Clone(sides)
	compared := c.ofOrdered(kind, offset, sides)
	switch units := c.tolerance(compared.scale, given...); {
	case units == never:
		return compared.number
	case kind == cohort.Less:
		return cohort.Apply(kind, plus(sides[0].number, units), sides[1].number)
	default:
		return cohort.Apply(kind, sides[0].number, plus(sides[1].number, units))
	}
}

// ofOrdered applies an operation that depends on the order of its arguments.
func (c compiler) ofOrdered(kind cohort.Kind, offset int, values []value) value {
	common := c.alike(values, true, offset)
	if common.role != tree.Plain {
		refuseIdentifier(offset)
	}
	return value{cohort.Apply(kind, numbersOf(values)...), common}
}

// choice compiles a CASE. The binder also writes LEAST(a, b) as one: the smaller unless that is NULL, or else a, or else b.
func (c compiler) choice(n *expr.Node) value {
	arms := n.Args
	if kind, isExtreme := extremes[arms[1].Function]; isExtreme && isFallback(arms, 0) {
		a, b := arms[1].Args[0], arms[1].Args[1]
		if len(arms) == 3 && a.Op == expr.Constant && expr.Equal(arms[2], a) || len(arms) == 5 && isFallback(arms, 2) && expr.Equal(arms[3], a) && expr.Equal(arms[4], b) {
			return c.extremeOf(kind, a, b)
		} else if len(arms) == 3 && b.Op == expr.Constant && expr.Equal(arms[2], b) && c.aggregate.Select.Statistic != nil {
			return c.extremeOf(kind, a, b) // which is seen never to be NULL; a plain query must keep the groups that it has always had
		}
	}
	var results []value
	for i := 1; i < len(arms); i += 2 {
		results = append(results, c.compact(arms[i]))
	}
	results = append(results, c.compact(arms[len(arms)-1]))
	return c.oneOf(results, func(i int) *cohort.Expr { return c.node(arms[2*i]).number }, n.Offset)
}

// oneOf returns the first of some results whose test is true, or else the last, which has none.
func (c compiler) oneOf(results []value, testOf func(int) *cohort.Expr, offset int) value {
	end := c.inOneOrder(results)
	r, fractions := c.reckon(results...)
	given, tests := slices.Clone(results), make([]*cohort.Expr, len(results)-1)
	common, last := c.alike(results, false, offset), len(results)-1
	number, exact := results[last].number, fractions[last]
	for i, result := range slices.Backward(results[:last]) {
		test := testOf(i)
		tests[i] = test
		if number = choose(test, result.number, number); !r.failed {
			exact = r.chosen(test, fractions[i], exact)
		}
	}
	common.end = end
	return refiner{c}.keep(r.keep(value{number, common}, exact), func() *precise { return refiner{c}.choice(given, tests) })
}

// isFallback reports whether the arm of a CASE at some position is WHEN x IS NOT NULL THEN x.
func isFallback(arms []*expr.Node, i int) bool {
	return arms[i].Function == expr.Not && arms[i].Args[0].Op == expr.IsNull && expr.Equal(arms[i].Args[0].Args[0], arms[i+1])
}

var extremes = map[*expr.Function]cohort.Kind{expr.Smaller: cohort.Least, expr.Larger: cohort.Greatest}

// ofOneArgument makes a table of a function over the values of its only argument that is not a constant.
func (c compiler) ofOneArgument(n *expr.Node) value {
	varying := slices.DeleteFunc(slices.Clone(n.Args), func(arg *expr.Node) bool { return arg.Op == expr.Constant })
	arguments := c.nodes(varying...)
	for _, argument := range arguments {
		c.told(argument)
	}
	if slices.ContainsFunc(arguments, func(v value) bool { return v.role != tree.Plain }) {
		refuseIdentifier(n.Offset)
	}
	if date := calendarParts[n.Function]; date != nil && len(varying) > 1 && c.rules.Has(expr.Sampler060) {
		return value{date(c, arguments[0], arguments[1]), whole}
	} else if len(varying) > 1 {
		syntax.Refuse(syntax.Unsupported, n.Offset, "in a join or a subquery, two columns can be compared, chosen between and used in arithmetic, but not put through this: apply it to one column at a time")
	}
	if n.Op == expr.In && arguments[0].cut {
		var tests []*cohort.Expr
		for _, member := range n.Set {
			tests = append(tests, c.equality(n.Offset, arguments[0], c.node(expr.NewConstant(member, varying[0].Type, n.Offset))))
		}
		return value{either(tests...), whole}
	}
	function := n.Rewrite(func(part *expr.Node) *expr.Node {
		if part == varying[0] {
			return part.StandIn(0)
		}
		return nil
	})
	if n.Function == expr.AddMonths && varying[0] == n.Args[0] {
		return c.monthsLater(function, arguments[0])
	}
	if steps := stepsOf(n); steps > 0 {
		arguments[0] = c.onStep(c.forSteps(arguments[0], steps, nowhere), steps)
	} else if arguments[0].cut && n.Function == expr.Shortened && c.rules.Mends(expr.Sampler060) { // a table would take nine places for all that it has
		return refiner{c}.ofFunction(function, arguments[0], arguments[0])
	}
	v, fits := c.tabulated(function, arguments[0])
	if !fits {
		syntax.Refuse(syntax.TooComplex, n.Offset, "this function's argument has too many values: cap it with LEAST, or band it with FLOOR")
	}
	if arguments[0].cut && stepsOf(n) == 0 {
		return refiner{c}.ofFunction(function, arguments[0], v)
	}
	return v
}

// stepsOf returns the steps in 1 of a function such as TRUNC, or 0 for a smooth one.
func stepsOf(n *expr.Node) int64 {
	switch n.Function {
	case expr.Sign, expr.Truncate:
		return 1
	case expr.RoundToEven:
		return 2
	case expr.TruncateAt:
		if places := n.Args[1]; places.Op == expr.Constant && !places.Value.IsNull() {
			return expr.PowerOfTen(int(min(max(places.Value.Int(), 0), 9)))
		}
	}
	return 0
}

// monthsLater adds months to a date as a number of days, which varies little, so that the result stays near the date for all to see.
func (c compiler) monthsLater(function *expr.Node, date value) value {
	if function.Args[1].Value == expr.Whole(0) {
		return date
	}
	var steps []cohort.Span
	for _, span := range c.domainOf(date).Spans {
		c.spend(int(min(span.Last-span.First, mostSteps)))
		for day := span.First; day <= span.Last; day++ {
			days := cohort.Null
			if later := function.Eval([]expr.Value{expr.Whole(day)}); !later.IsNull() {
				days = later.Int() - day
			}
			steps = appendStep(steps, cohort.Span{First: day, Last: day, Value: days})
		}
	}
	return value{plus(date.number, mapped(date.number, steps)), whole}
}

func appendStep(steps []cohort.Span, next cohort.Span) []cohort.Span {
	if last := len(steps) - 1; last >= 0 && steps[last].Value == next.Value && steps[last].Last+1 == next.First {
		steps[last].Last = next.Last
		return steps
	}
	return append(steps, next)
}
