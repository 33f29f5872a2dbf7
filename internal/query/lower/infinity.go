package lower

import (
	"slices"
	"strconv"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// A load stores each end of a span on or after its column's max as the top code. That code is infinity, which SQL sees as 9999-12-31.
//
// The stored integers already sort as the dates do. So an end stays compact, with its top code at max, for as long as it is only moved, sorted,
// or compared with earlier dates. Any other use widens it, and compiler.node does that by default. Range analysis then shows
// which sums have no bound but infinity. Where max is so near that spans may really end after it, a query that could tell is refused. See journal/open-ends.md.

// leastYearsToMax is how far max must lie beyond a job's days for an end on or after it to be taken as open. A span may really end on a nearer one.
const leastYearsToMax = 10

// lastRealEnd is the last day on which a span with the top code is taken to be able to end.
func (l *lowering) lastRealEnd() int64 { return int64(l.days.Last.NewYear(leastYearsToMax)) - 1 }

// withOpenEnds translates a request. Most queries have one result wherever the top code lies, and keep the smaller program that takes it for max.
func withOpenEnds(request Request) *Derived {
	l := newLowering(request)
	derived := l.translate(request)
	if !l.seesOpenEnd {
		return derived
	}
	dependsOnTopCode := tryBothEnds(request)
	if !dependsOnTopCode(bounding.AnyRows) || !l.rules.Mends(expr.Sampler060) {
		return derived
	}
	derived = newLowering(request).widening().translate(request)
	// A job that reads fewer days than it asked for is translated again.
	if end := l.nearestEnd; derived.Days == request.Days && end.Max <= l.lastRealEnd() && dependsOnTopCode(bounding.UsualRows) {
		syntax.Refuse(syntax.Unsupported, syntax.Nowhere, "%s stores every date from %v on alike, so an open span looks like one that really ends then, and this query could tell them apart: "+
			"count only the days up to some date, as with LEAST(%[1]s, '%[3]v'), or write %[1]s >= '%[2]v' for those and the open spans, or %[1]s < '%[2]v' for the others", end.Name, day.Day(end.Max), l.days.Last)
	}
	return derived
}

// tryBothEnds translates a request so that its program is right with the top code at max, at a real end after it, and at infinity. It returns a test of whether they differ.
func tryBothEnds(request Request) (dependsOnTopCode func(bounding.Rows) bool) {
	request.Rules = new(*request.Rules)
	trial := newLowering(request).widening()
	trial.analysis.KeepsTop, trial.analysis.LastRealEnd = true, trial.lastRealEnd()
	var program *cohort.Program
	syntax.RefuseOnlyIf(func() bool { return false }, func() { program = trial.translate(request).Program })
	return func(rows bounding.Rows) bool {
		if program == nil {
			return true
		}
		var values []*cohort.Expr
		for _, column := range program.Columns {
			values = append(values, column.Value)
		}
		depends := true
		syntax.RefuseOnlyIf(func() bool { return false }, func() { depends = trial.analysis.DependsOnTopCode(rows, program.Root, values) })
		return depends
	}
}

// daysWithOpenEnds returns the days that a request reads.
func daysWithOpenEnds(request Request) day.Range {
	rootOf := func(l *lowering) *cohort.Node {
		l.seeksDays, l.analysis.SplitsNulls = true, true
		return l.root(request.Aggregate, needOf(request.Aggregate)).node
	}
	l := newLowering(request)
	root := rootOf(l)
	if l.seesOpenEnd && l.rules.Has(expr.Sampler060) {
		root = rootOf(newLowering(request).widening())
	}
	for _, read := range bounding.Reads(root) {
		if request.Reads != nil && read.Stored != noStoredRow {
			request.Reads(read.Table, read.Days)
		}
	}
	return daysRead(root)
}

func (l *lowering) widening() *lowering {
	l.widensEnds, l.analysis.SplitsNulls, l.analysis.HasOpenEnds = true, true, true
	if l.rules.Has(expr.Sampler070) { // since an older sampler's plan can follow from where it ran out of steps
		l.analysis.Remember()
	}
	return l
}

// endOf returns a table's column if it is the end of its spans, and max is not itself infinity. Otherwise it returns nil.
func endOf(table *schema.Schema, position int) *schema.Column {
	if _, end, lasts := table.Ends(); lasts && position == end && table.Columns[end].Max < bounding.Infinity {
		return &table.Columns[end]
	}
	return nil
}

// mayBeOpen reports whether a value is a compact end that can have the top code.
func (c compiler) mayBeOpen(v value) bool { return v.end != nil && c.domainOf(v).Has(v.end.Max) }

// asStored returns a compact end as an ordinary date, for a use that has one result at max and at infinity.
func asStored(v value) value {
	v.end = nil
	return v
}

// widened returns a value whose integer is its true one.
func (c compiler) widened(v value) value {
	if c.mayBeOpen(v) {
		if c.seesOpenEnd = true; c.widensEnds {
			v.number = bounding.OpenEnd(v.number, v.end.Max)
		}
	}
	return asStored(v)
}

// inOneOrder makes the integers of some values sort as the values do, in place. It returns their end if they have stayed compact.
// compilerOf returns the compiler for the value at an index.
func inOneOrder(values []value, compilerOf func(int) compiler) (end *schema.Column) {
	for i, v := range values {
		if compilerOf(i).mayBeOpen(v) {
			end = v.end
		}
	}
	fits := end != nil
	for i := 0; fits && i < len(values); i++ {
		domain := compilerOf(i).domainOf(values[i])
		_, high := domain.Ends()
		fits = !domain.HasValues() || high < end.Max || values[i].end != nil && values[i].end.Max == end.Max
	}
	for i, v := range values {
		if values[i] = asStored(v); !fits {
			values[i], end = compilerOf(i).widened(v), nil
		}
	}
	return end
}

func (c compiler) inOneOrder(values []value) *schema.Column {
	return inOneOrder(values, func(int) compiler { return c })
}

func (c compiler) compacts(nodes ...*expr.Node) []value {
	values := make([]value, len(nodes))
	for i, n := range nodes {
		values[i] = c.compact(n)
	}
	return values
}

// isAtMost reports whether a date cannot lie after an end's max.
func (c compiler) isAtMost(v value, end *schema.Column) bool {
	_, high := c.domainOf(v).Ends()
	return end != nil && high <= end.Max && !c.mayBeOpen(v)
}

// sidesOf compiles the sides of < or <=. Even max itself passes date <= end, and fails end < date, wherever the top code lies.
func (c compiler) sidesOf(test *expr.Node) []value {
	sides, end := c.compacts(test.Args...), 0
	if test.Function == expr.AtMost {
		end = 1
	}
	if sides[end].end != nil && c.isAtMost(sides[1-end], sides[end].end) {
		return []value{asStored(sides[0]), asStored(sides[1])}
	}
	c.inOneOrder(sides)
	return sides
}

// undeclaredNull is NULL, with the domain of a NULL that the schema does not allow.
var undeclaredNull = mapped(always, []cohort.Span{{}})

// extremeOf compiles LEAST or GREATEST. A date that the schema says is never NULL caps an end even on a row where it is.
func (c compiler) extremeOf(kind cohort.Kind, a, b *expr.Node) value {
	sides := c.compacts(a, b)
	for i, side := range sides {
		if kind == cohort.Least && side.end != nil && c.isAtMost(sides[1-i], side.end) && c.domainOf(sides[1-i]).Null != bounding.DeclaredNull {
			return c.extreme(kind, a.Offset, []value{asStored(sides[0]), asStored(sides[1])})
		}
	}
	end := c.inOneOrder(sides)
	given := slices.Clone(sides)
	result := c.extreme(kind, a.Offset, sides)
	for _, side := range given {
		if !c.widensEnds || kind != cohort.Least || result.cut || c.domainOf(result).Endless == 0 {
			break
		}
		if limit := c.domainOf(side); limit.Null == bounding.UndeclaredNull && limit.Endless == 0 && limit.HasValues() {
			_, high := limit.Ends()
			capped := cohort.Apply(cohort.Least, result.number, cohort.Number(product(high, result.scale/side.scale)))
			result.number = choose(isNull(result.number), null, capped)
		}
	}
	result.end = end
	return result
}

func valueAt(n *expr.Node, v expr.Value) expr.Value {
	point := make([]expr.Value, n.Reads+1)
	point[n.Reads] = v
	return n.Eval(point)
}

// argumentFor returns the value of the only column that an expression reads, as the expression needs it.
func (c compiler) argumentFor(n *expr.Node, variable value) value {
	if c.mayBeOpen(variable) {
		c.spend(2 * n.Size)
		if c.checkNamesNoLaterDate(n, variable.end); !c.isOneFromMaxOn(n, variable.end) {
			return c.widened(variable)
		}
	}
	return asStored(variable)
}

// isOneFromMaxOn reports whether an expression of an end surely has one result on all the days that the top code stands for.
// The month does not, even if max is in December as infinity is.
func (l *lowering) isOneFromMaxOn(n *expr.Node, end *schema.Column) bool {
	result, isOne := valueAt(n, expr.Whole(end.Max)), true
	if end.Max < l.lastRealEnd() {
		ranges := make([]expr.Range, n.Reads+1)
		ranges[n.Reads] = expr.Between(expr.Whole(end.Max), expr.Whole(l.lastRealEnd()))
		_, isOne = n.Bound(ranges).Single()
	}
	return isOne && result == valueAt(n, expr.Whole(bounding.Infinity))
}

// checkNamesNoLaterDate refuses a test of an end that tells apart some dates from max on, other than infinity.
// Its author expects spans to end there, and no stored row says whether they did.
func (c compiler) checkNamesNoLaterDate(n *expr.Node, end *schema.Column) {
	last := int64(day.Date(9998, 12, 31))
	later := []expr.Value{expr.Whole(last)}
	n.Find(func(part *expr.Node) bool {
		for _, date := range append(slices.Clip(part.Set), part.Value) {
			isDate := part.Type == expr.Date && part.Op == expr.Constant || part.Op == expr.In && part.Args[0].Type == expr.Date
			if isDate && !date.IsNull() && end.Max < date.Int() && date.Int() < last {
				later = append(later, date)
			}
		}
		return false
	})
	test := n.Find(func(part *expr.Node) bool {
		if part.Type != expr.Boolean || part.Reads < 0 {
			return false
		}
		c.spend(len(later) * part.Size)
		stored := valueAt(part, expr.Whole(end.Max)).IsTrue()
		return slices.ContainsFunc(later, func(date expr.Value) bool { return valueAt(part, date).IsTrue() != stored })
	})
	if c.seesOpenEnd = c.seesOpenEnd || test != nil; test != nil && c.widensEnds {
		syntax.Refuse(syntax.Unsupported, test.Offset, "%s stores every later date than %v as open, and that day too, so this test can't tell them apart: "+
			"write %[1]s >= '%[2]v' for the open spans, or %[1]s < '%[2]v' for the others", end.Name, day.Day(end.Max))
	}
}

func (l *lowering) refuseEndless(offset int) {
	syntax.Refuse(syntax.Unsupported, offset, "this would count open spans until 9999-12-31: "+
		"count only the days up to some date, as with LEAST(%s, '%v'), or only the spans with %[1]s < '%[3]v'", l.nearestEnd.Name, l.days.Last, day.Day(l.nearestEnd.Max))
}

// ofOpenEnd is ofRow for an expression of one column that may be an open end, or follow from one. It returns nil for any other.
func (d *deriver) ofOpenEnd(e *tree.Expr, column *tree.Column, purpose use) *tree.Expr {
	c, n := d.on(d.root), d.bind(e)
	only := c.column(column)
	if only.end == nil && !d.isEndless(only) || n.Reads < 0 {
		return nil
	}
	if d.isEndless(c.argumentFor(n, only)) {
		if by := d.computedByProgram(e, purpose); by != nil {
			return by
		}
		d.refuseEndless(e.Offset)
	}
	d.root.values[column] = asStored(only)
	defer func() { d.root.values[column] = only }()
	return d.ofRow(e, purpose)
}

// computedByProgram is newColumn for an expression of the root's rows. Only a key may show an open end, and only if it has few groups.
func (d *deriver) computedByProgram(e *tree.Expr, purpose use) *tree.Expr {
	c, n := d.on(d.root), d.bind(e)
	v := c.node(n)
	if d.isEndless(v) && (purpose != asKey || c.domainOf(v).Size() > fewValues) {
		d.refuseEndless(e.Offset)
	}
	column := d.newColumn(v, n, purpose)
	if purpose == asKey && v.cut {
		d.roundedKeys = append(d.roundedKeys, column)
	}
	return column
}

func (d *deriver) isEndless(v value) bool {
	return d.widensEnds && d.on(d.root).domainOf(v).Endless != 0
}

// ofEndlessAggregate is ofAggregate for an argument that follows an open end. It returns nil for any other.
func (d *deriver) ofEndlessAggregate(call *tree.Expr, purpose use) *tree.Expr {
	clauses := clausesOf(call)
	var argument *tree.Expr
	if clauses.Within != nil {
		argument = clauses.Within.Expr
	} else if len(call.Args) == 1 {
		argument = call.Args[0]
	}
	if !d.widensEnds || argument == nil || len(columnsOf(argument)) == 0 {
		return nil
	}
	c, n := d.on(d.root), d.bind(argument)
	if n.Type != expr.Date && !n.Type.IsNumber() {
		return nil
	}
	v := c.node(n)
	if !d.isEndless(v) {
		return nil
	}
	reading := func(v value) *tree.Expr {
		column := d.newColumn(v, n, purpose)
		if column == nil {
			d.refuseEndless(call.Offset)
		}
		return call.Map(func(part *tree.Expr) *tree.Expr {
			if part == argument {
				return column
			}
			return d.ofRow(part, purpose)
		})
	}
	switch v.number = choose(c.test(clauses.Filter), v.number, null); {
	case call.Text == "count":
		return reading(value{choose(isNull(v.number), null, never), whole})
	case !d.isEndless(v):
		return reading(v)
	case purpose != asRank:
		d.refuseEndless(call.Offset)
	}
	return d.withoutGap(v, n, reading)
}

// withoutGap takes a percentile of values that open spans put far from the others. Its bins would otherwise cover 8,000 years.
// So it closes the gap, which keeps the order, and opens it again in the result. reading returns the aggregate of a value.
func (d *deriver) withoutGap(v value, n *expr.Node, reading func(value) *tree.Expr) *tree.Expr {
	domain := d.on(d.root).domainOf(v)
	var from, to int64 // whole numbers within the widest gap
	for i := 1; i < len(domain.Spans); i++ {
		first, last := expr.Floor(v.decode(domain.Spans[i-1].Last)).Int()+1, expr.Floor(v.decode(domain.Spans[i].First)).Int()
		if last-first > to-from {
			from, to = first, last
		}
	}
	low, high := domain.Ends()
	gap, isLow := (to-from)*v.scale, domain.Endless == bounding.Below
	if gap <= (high-low)/2 || domain.Endless == bounding.Below|bounding.Above {
		d.refuseEndless(n.Offset)
	}
	// The closed spans' values stay as they are, and the others move next to them.
	edge, shift, isOpen := from, to-from, ">="
	number := cohort.Apply(cohort.Greatest, cohort.Apply(cohort.Least, v.number, cohort.Number(from*v.scale)), minus(v.number, cohort.Number(gap)))
	if isLow {
		edge, shift, isOpen = to-1, from-to, "<="
		number = cohort.Apply(cohort.Least, cohort.Apply(cohort.Greatest, v.number, cohort.Number(edge*v.scale)), plus(v.number, cohort.Number(gap)))
	}
	v.number = choose(isNull(v.number), null, number)
	result := reading(v)

	part := func(kind syntax.Kind, text string, args ...*tree.Expr) *tree.Expr {
		return &tree.Expr{Kind: kind, Offset: n.Offset, Text: text, Args: args}
	}
	integer := func(i int64) *tree.Expr {
		return part(syntax.Cast, "int8", part(syntax.String, strconv.FormatInt(i, 10)))
	}
	threshold := integer(edge)
	if n.Type == expr.Date {
		threshold = part(syntax.Cast, "date", part(syntax.String, day.Day(edge).String()))
	}
	moved := part(syntax.Case, "", part(syntax.Operator, isOpen, result, threshold), integer(shift), integer(0))
	return part(syntax.Operator, "+", result, part(syntax.Cast, "int4", moved))
}
