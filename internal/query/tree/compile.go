package tree

import (
	"iter"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// compiler types expressions, compiles them for public or noisy rows, and says what they read. It makes no relation.
// A copy has allowances of its own.
type compiler struct {
	rules *expr.Rules
	spent func(steps int)

	steps        int // left
	longest      int // see allowFor
	castSteps    int // taken, see checkCasts
	recheckSteps int // taken, see checkRounding

	isOuter   bool // see Query.Compile
	addsNoise bool // see Program
	computes  bool // see Program
	mayRound  bool // see Program
	rehearses bool // see Query.CheckRounding
}

func (cc *compiler) spend(offset, steps int) {
	if cc.steps -= steps; cc.steps < 0 {
		syntax.Refuse(syntax.TooComplex, offset, "this would take too long to plan: use fewer subqueries, and join public tables only on equal columns")
	}
	cc.spent(steps)
}

// allowFor adds the steps for a lookup or a list of codes of some length, if it is the longest so far.
func (cc *compiler) allowFor(length int) {
	cc.steps += stepsPerLookupRow * max(0, length-cc.longest)
	cc.longest = max(cc.longest, length)
}

// Row is a row of a public table, of a noisy result, or of what an operator made of those. It holds nothing exact about patients.
type Row struct {
	Values []expr.Value
	// Ranges has an interval for what each value would be without noise. It is nil if no value is noisy.
	Ranges []expr.Range
	// Partial says that the row covers part of a period, and Occupied that an interval shows its group to have rows.
	Partial, Occupied bool
	// Hidden says that noise leaves it open whether the row exists. It adds to plain sums, and nothing else sees it. A group of only such rows is hidden too.
	Hidden bool
}

// unknown is the interval of a value for which no bound can be given.
var unknown = expr.Range{HasValue: true, HasNull: true}

// Intervals returns Ranges, which it makes if there are none.
func (r Row) Intervals() []expr.Range {
	if r.Ranges != nil {
		return r.Ranges
	}
	ranges := make([]expr.Range, len(r.Values))
	for i, v := range r.Values {
		ranges[i] = expr.Only(v)
	}
	return ranges
}

// beside returns a row with the values of both.
func (r Row) beside(other Row) Row {
	both := Row{slices.Concat(r.Values, other.Values), nil, r.Partial || other.Partial, r.Occupied || other.Occupied, r.Hidden}
	if r.Ranges != nil || other.Ranges != nil {
		both.Ranges = slices.Concat(r.Intervals(), other.Intervals())
	}
	return both
}

// noise says how noise reaches a column.
type noise uint8

const (
	exact    noise = iota
	additive       // a count or a sum: its error is as often up as down, so the errors of many rows partly cancel
	derived
)

// layout says what the values of some rows are.
type layout struct {
	columns []*Column
	noises  []noise
	// paid says that the rows will exist only once a job has been charged. Nothing may then fail.
	paid bool
	// doubtful says that noise decides which rows there are.
	doubtful bool
	// joint says that the intervals are right only if those of all the noisy results hold together.
	joint bool
	// known has the rows of a public input of an outer query. Their casts are checked at once, since running it may not fail.
	known [][]expr.Value
}

func layoutOf(columns []*Column) *layout {
	return &layout{columns: columns, noises: make([]noise, len(columns))}
}

// formula is an expression that reads a row's values by their positions.
type formula struct {
	*expr.Node
	noise noise
	casts []expr.TextCast // to be checked on each row
	// checker, unless it is nil, is to check the values of some parts against what every digit would give.
	checker *compiler
	checked []*expr.Node
	// keepsDigits says that totals with no noise are not to be rounded.
	keepsDigits bool
}

func (cc *compiler) compile(l *layout, expressions ...*Expr) []formula {
	typer := cc.typer(func(c *Column) *expr.Node {
		cc.spend(syntax.Nowhere, len(l.columns)/32)
		if !slices.Contains(l.columns, c) {
			refuseLateral(c.Of.Offset)
		}
		return c.Variable.StandIn(slices.Index(l.columns, c))
	})
	isNoisy := func(n *expr.Node) bool { return n.Op == expr.Variable && l.noises[n.Reads] != exact }
	formulas := make([]formula, len(expressions))
	for i, e := range expressions {
		f := &formulas[i]
		typer.CheckCast = func(cast expr.TextCast) {
			if f.casts = append(f.casts, cast); l.paid {
				syntax.Refuse(syntax.Unsupported, cast.From.Offset, "text cannot be cast, nor a float made text, at this level: do it in the subquery that reads the table")
			}
		}
		if f.Node = typer.Bind(e); f.Folded.Wrong || f.Folded.Long || f.Find(outgrowsFraction) != nil && cc.rules.Mends(expr.Sampler060) {
			syntax.Refuse(syntax.Unsupported, e.Offset, "this needs more than 18 digits: shorten its constants")
		}
		cc.checkCasts(*f, l.known)
		if parts := roundingParts(f.Node, isNoisy); parts != nil && (!cc.isOuter || cc.rehearses) { // nothing may fail once the job is paid for
			f.checker, f.checked = cc, parts
		} else if parts != nil {
			cc.mayRound = true
		}
		if f.keepsDigits = cc.isOuter && !cc.rehearses && cc.rules.Has(expr.Sampler070); f.Op == expr.Variable {
			f.noise = l.noises[f.Reads]
		} else if f.Find(isNoisy) != nil {
			if cc.isOuter && f.MovesDateBy(isNoisy) { // which can pass the year 9999
				cc.rules.ChangedIn(expr.Sampler060)
			}
			cc.computes = cc.computes || f.ComputesWith(isNoisy)
			combines := f.Reads == expr.ManyVariables && f.Type.IsNumber()
			f.noise, l.joint, cc.addsNoise = derived, l.joint || combines && !f.IsSmooth(isNoisy), cc.addsNoise || combines
		}
	}
	return formulas
}

// roundingParts returns the largest parts of an expression that have no noise, and that may go on in floats.
func roundingParts(n *expr.Node, isNoisy func(*expr.Node) bool) (parts []*expr.Node) {
	if !n.Rounds || n.Op == expr.Variable {
		return nil
	} else if n.Find(isNoisy) == nil {
		return []*expr.Node{n}
	}
	for _, arg := range n.Args {
		if arg.Op != expr.Constant {
			parts = append(parts, roundingParts(arg, isNoisy)...)
		}
	}
	return parts
}

func outgrowsFraction(n *expr.Node) bool { return len(n.Args) > 0 && n.MayPass(1<<62) }

func (cc *compiler) checkCasts(f formula, rows [][]expr.Value) {
	if f.casts == nil {
		return
	}
	if cc.castSteps += len(rows) * f.Size; cc.castSteps > maxOuterSteps {
		refuseLarge(f.Offset)
	}
	for _, row := range rows {
		cc.spent(f.Size)
		f.on(row)
	}
}

// compileCondition returns the conjunction of some conditions.
func (cc *compiler) compileCondition(l *layout, offset int, conditions ...*Expr) formula {
	return cc.compile(l, operator("and", append([]*Expr{boolean(true, offset)}, conditions...)...))[0]
}

func refuseLateral(offset int) {
	syntax.Refuse(syntax.Subquery, offset, "a correlated subquery can give totals of a noisy result, but cannot group, sort or number its rows, nor total a public table's: "+
		"join it to a subquery with GROUP BY, or use a window function")
}

func (f formula) on(values []expr.Value) expr.Value {
	for _, cast := range f.casts {
		cast.Check(values)
	}
	for _, part := range f.checked {
		f.checker.checkRounding(part, values)
	}
	return f.Eval(values)
}

// exactly is expr.Node.Exactly for a formula of totals.
func (f formula) exactly(row Row) (expr.Value, bool) {
	if !f.keepsDigits || f.noise == exact {
		return expr.Null, false
	}
	return f.Exactly(row.Intervals())
}

func (f formula) passes(row Row) bool {
	if value, isExact := f.exactly(row); isExact {
		return value.IsTrue()
	}
	return f.on(row.Values).IsTrue()
}

// checkRounding refuses a query if going on in floats can have changed its result for a public row, or for a group's keys.
func (cc *compiler) checkRounding(n *expr.Node, values []expr.Value) {
	if cc.recheckSteps > maxOuterSteps {
		return // an older sampler's job goes on
	}
	since := uint32(expr.Sampler060)
	if cc.isOuter {
		since = expr.Sampler070
	}
	_, doubt := n.Recheck(n.Eval(values), Row{Values: values}.Intervals())
	cc.spent(n.Size + doubt.Work)
	if cc.recheckSteps += n.Size + doubt.Work; (doubt.Wrong || cc.recheckSteps > maxOuterSteps) && cc.rules.Mends(since) {
		syntax.Refuse(syntax.Unsupported, n.Offset, "this needs more than 18 digits, and rounding could put a row on the wrong side of a boundary: ROUND its parts, or compute with floats")
	}
}

// evaluate returns the row of some formulas' values.
func evaluate(formulas []formula, row Row) Row {
	result := Row{make([]expr.Value, len(formulas)), nil, row.Partial, row.Occupied, false}
	for i, f := range formulas {
		result.Values[i] = f.on(row.Values)
	}
	for i, f := range formulas {
		if value, isExact := f.exactly(row); isExact {
			result.Ranges = result.Intervals()
			result.Values[i], result.Ranges[i] = value, expr.Only(value)
		} else if f.noise != exact {
			result.Ranges = result.Intervals()
			result.Ranges[i] = f.Bound(row.Intervals()).Union(result.Ranges[i])
		}
	}
	return result
}

func isNoisy(formulas ...formula) bool {
	return slices.ContainsFunc(formulas, func(f formula) bool { return f.noise != exact })
}

// stepsOf weighs the time of some formulas, and the memory of their texts.
func stepsOf(formulas ...formula) (steps int) {
	const bytesPerStep = 8
	for _, f := range formulas {
		if f.Op != expr.Variable {
			steps += f.Width / bytesPerStep
		}
		if steps += f.Size; f.noise != exact {
			steps += 3 * f.Size
		}
	}
	return steps
}

// runs yields the longest stretches of a list whose elements are the same as their first.
func runs[T any](list []T, same func(a, b T) bool) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for start, end := 0, 1; start < len(list); start, end = end, end+1 {
			for end < len(list) && same(list[start], list[end]) {
				end++
			}
			if !yield(list[start:end:end]) {
				return
			}
		}
	}
}

// sorter divides rows into partitions, and sorts each.
type sorter struct {
	keys       []formula // of the partition, and then of the order
	partitions int       // how many keys are the partition's
	order      []syntax.Order
}

// keyedRow is a row with the values of a sorter's keys.
type keyedRow struct {
	Row
	keys []expr.Value
}

func (cc *compiler) newSorter(l *layout, partition []*Expr, order []syntax.Order) sorter {
	return sorter{cc.compile(l, slices.Concat(partition, SortKeys(order))...), len(partition), append(make([]syntax.Order, len(partition)), order...)}
}

// steps returns the work for each row.
func (s sorter) steps() int {
	const comparisons = 10
	return stepsOf(s.keys...) + comparisons*len(s.keys)
}

func (s sorter) compare(a, b []expr.Value) int {
	for i := range a {
		if order := expr.CompareInOrder(a[i], b[i], s.order[i].Descending, s.order[i].NullsFirst); order != 0 {
			return order
		}
	}
	return 0
}

// split yields the partitions. Rows that tie keep their order.
func (s sorter) split(rows []Row) iter.Seq[[]*keyedRow] {
	sorted := make([]*keyedRow, len(rows))
	for i, row := range rows {
		sorted[i] = &keyedRow{row, evaluate(s.keys, row).Values}
	}
	slices.SortStableFunc(sorted, func(a, b *keyedRow) int { return s.compare(a.keys, b.keys) })
	return runs(sorted, func(a, b *keyedRow) bool { return s.compare(a.keys[:s.partitions], b.keys) == 0 })
}
