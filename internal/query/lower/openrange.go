package lower

import (
	"cmp"
	"slices"
	"sort"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// This file says how far a drift gets, so that openend.go can tell a cap or a test that the stored end already reaches from one that lies beyond it.

var unknownRange = expr.Range{HasValue: true}

func isKnown(r expr.Range) bool { return r.HasValue && !r.Low.IsNull() && !r.High.IsNull() }

// usualRange bounds a value on the spans that have ended. No span starts after the job's last day, and other stored dates are taken to lie at most two years later.
func (l *lowering) usualRange(n *expr.Node) expr.Range {
	switch l.spend(1); n.Op {
	case expr.Constant:
		return expr.Only(n.Value)
	case expr.Variable:
		return l.usualRangeOfColumn(l.columns[n.Reads])
	}
	if r, isLookedUp := n.Span(); isLookedUp {
		return r
	}
	args := l.usualRanges(n.Args)
	for i, arm := range n.Args {
		if n.Op == expr.Case && (isLastDay(arm) || l.isNeverAlone(n.Args, i)) {
			args[i] = expr.Only(expr.Null) // see rangeAtLastDay
		}
	}
	r := boundOf(n, args)
	if l.isOwnLength(n) {
		r.Low = expr.Whole(0)
	}
	if _, isCap := extremes[n.Function]; isCap { // which an open span reaches
		for i, side := range n.Args {
			if !isLastDay(n.Args[1-i]) && slices.ContainsFunc(l.driftsOf(side), func(d drift) bool { return d.rises == (n.Function == expr.Smaller) }) {
				r = r.Union(args[1-i])
			}
		}
	}
	return r
}

// isNeverAlone reports whether an arm of a CASE is one side of LEAST or GREATEST, for when the other is NULL, which that can't be.
func (l *lowering) isNeverAlone(arms []*expr.Node, i int) bool {
	if !isExtreme(arms) || i < 2 || i%2 == 0 && i < len(arms)-1 {
		return false
	}
	sides := arms[1].Args
	return expr.Equal(arms[i], sides[0]) && !l.mayBeNull(sides[1]) || expr.Equal(arms[i], sides[1]) && !l.mayBeNull(sides[0])
}

func isLastDay(n *expr.Node) bool {
	return n.Op == expr.Constant && n.Type == expr.Date && n.Value == expr.Whole(int64(expr.LastDay))
}

// isOwnLength recognises a span's end less its start.
func (l *lowering) isOwnLength(n *expr.Node) bool {
	if n.Function != expr.Minus || n.Args[0].Op != expr.Variable || n.Args[1].Op != expr.Variable || !l.readsOnlyAnEnd(n.Args[0]) {
		return false
	}
	end, start := l.columns[n.Args[0].Reads], l.columns[n.Args[1].Reads]
	return start.Of == end.Of && isStart(start)
}

func isStart(c *tree.Column) bool {
	return c.Of.Op == tree.Table && c.Of.Table.HasSpans() && c.Position == tree.FirstDeclared+c.Of.Table.Index(c.Of.Table.Day.Span.Start)
}

// startedBy returns the tables of spans whose start an expression passes on as it is.
func startedBy(e *tree.Expr) (tables []*tree.Relation) {
	switch c := tree.ColumnOf(e); {
	case e.Kind == syntax.Cast && e.Text == "date":
		return startedBy(e.Args[0])
	case c == nil:
	case c.Value != nil:
		return startedBy(c.Value)
	case isStart(c):
		return []*tree.Relation{c.Of}
	default:
		for _, arm := range c.Of.Arms {
			tables = append(tables, startedBy(arm[c.Position])...)
		}
	}
	return tables
}

// rangeAtLastDay bounds a value on the rows where the query itself makes a date 9999-12-31, as COALESCE(death_date, '9999-12-31') can.
// That is kept apart from the usual range, since no date lies between the two.
func (l *lowering) rangeAtLastDay(n *expr.Node) (r expr.Range) {
	switch l.spend(1); {
	case n.Op == expr.Variable:
		return l.rangeOfColumnAtLastDay(l.columns[n.Reads])
	case isTest(n):
		return r
	}
	for i, arg := range n.Args {
		own := l.rangeAtLastDay(arg)
		switch {
		case n.Op != expr.Case && own.HasValue:
			own = drift{stored: own}.through(n, i, l.usualRanges(n.Args)).stored
		case n.Op != expr.Case:
		case l.isNeverAlone(n.Args, i):
			continue
		case isLastDay(arg):
			own = expr.Only(arg.Value)
		}
		r = r.Union(own)
	}
	return r
}

func (l *lowering) rangeOfColumnAtLastDay(c *tree.Column) (r expr.Range) {
	var sources []*tree.Expr
	switch {
	case c.Value == nil:
		for _, arm := range c.Of.Arms {
			sources = append(sources, arm[c.Position])
		}
	case c.Of.Op != tree.Window && !tree.IsAggregate(c.Value):
		sources = []*tree.Expr{c.Value}
	case c.Value.Text != "count":
		sources = c.Value.Args
	}
	for _, source := range sources {
		if n := l.bindAs(source, c); isLastDay(n) {
			r = r.Union(expr.Only(n.Value))
		} else {
			r = r.Union(l.rangeAtLastDay(n))
		}
	}
	return r
}

// bindAs reads a quoted literal as a value of a column's type.
func (l *lowering) bindAs(e *tree.Expr, c *tree.Column) *expr.Node {
	n := l.bind(e)
	if n.Type == expr.Untyped {
		return expr.Coerce(n, c.Variable.Type)
	}
	return n
}

// rangesBeside returns the ranges of an operation's arguments, once for each kind of row that one of them can meet.
func (l *lowering) rangesBeside(n *expr.Node, argument int) [][]expr.Range {
	kinds := [][]expr.Range{l.usualRanges(n.Args)}
	for i, arg := range n.Args {
		if r := l.rangeAtLastDay(arg); i != argument && r.HasValue {
			kinds = append(kinds, slices.Replace(slices.Clone(kinds[0]), i, i+1, r))
		}
	}
	return kinds
}

// dilute widens, in place, the drifts of a patient's mean, since their other spans pull it towards the usual.
func (l *lowering) dilute(drifts []drift, mean *tree.Column) {
	for i := range drifts {
		d, usual := &drifts[i], l.usualRange(l.bind(mean.Value.Args[0]))
		repeatsRows := mean.Of.Find(func(r *tree.Relation) bool {
			return r.Op == tree.Public || r.Op == tree.Table && r != d.end.Of && !r.Table.IsUndated()
		}) != nil
		if table := d.end.Of.Table; !repeatsRows && isKnown(usual) && isKnown(d.stored) {
			spans := expr.Whole(int64(max(1, table.MostDays(l.days)*table.Unit.RowsPerDay)))
			mixed := func(closed, open expr.Value) expr.Value {
				return expr.Add(closed, expr.Divide(expr.Subtract(open, closed), spans))
			}
			usual = expr.Between(mixed(usual.Low, d.stored.Low), mixed(usual.High, d.stored.High))
		}
		d.stored = d.stored.Union(usual)
	}
}

// addUp widens, in place, the drifts of a patient's total, since their other spans take it further from 0.
func addUp(drifts []drift) {
	many := expr.Whole(1_000_000)
	for i, d := range drifts {
		if one := d.stored.Union(d.actual); isKnown(one) {
			drifts[i].actual = d.actual.Union(expr.Between(expr.Multiply(one.Low, many), expr.Multiply(one.High, many)))
		}
	}
}

// driftsOfSeries is for the months of a span's own generate_series. It has none if WHERE has cut that short.
func (l *lowering) driftsOfSeries(c *tree.Column) []drift {
	const year = 366
	last := l.usualRangeOfColumn(c).High
	isCutShort := last.IsNull() || last != c.Latest && (last.Int() <= int64(l.days.Last) || last.Int() < c.Latest.Int()-year)
	if isCutShort && len(c.Later) == 0 {
		return nil
	}
	return passing(l.driftsOfExpr(c.Until), c)
}

func (l *lowering) usualRanges(nodes []*expr.Node) (ranges []expr.Range) {
	for _, n := range nodes {
		ranges = append(ranges, l.usualRange(n))
	}
	return ranges
}

// boundOf bounds an operation by the ranges of its arguments.
func boundOf(n *expr.Node, args []expr.Range) expr.Range {
	operation := *n
	operation.Args = nil
	for i, arg := range n.Args {
		operation.Args = append(operation.Args, arg.StandIn(i))
	}
	r := operation.Bound(args)
	if r.HasValue && !isKnown(r) {
		r = cmp.Or(cycleOf(&operation, args), r)
	}
	if n.Type == expr.Date && n.Op == expr.Apply && r.HasValue && !isKnown(r) { // the steps of make_date ascend too, wherever they have a value
		var lows, highs []expr.Value
		for _, arg := range args {
			lows, highs = append(lows, arg.Low), append(highs, arg.High)
		}
		return expr.Between(operation.Eval(lows), operation.Eval(highs))
	}
	return r
}

// cycleOf bounds a remainder, or a part of a date such as its month. It returns the zero Range for any other operation.
func cycleOf(n *expr.Node, args []expr.Range) (r expr.Range) {
	switch {
	case n.Function == expr.Remainder && isKnown(args[1]):
		r = args[1].Union(expr.Between(expr.Subtract(expr.Whole(0), args[1].High), expr.Subtract(expr.Whole(0), args[1].Low)))
		if isKnown(args[0]) && args[0].Low.Float() >= 0 {
			r.Low = expr.Whole(0)
		}
	case n.Op == expr.Apply && len(n.Args) == 1 && n.Args[0].Type == expr.Date && n.Type.IsNumber() && n.Name() == "":
		for date := day.Date(2020, 1, 1); date <= day.Date(2020, 12, 31); date++ { // which has 366 days, and 53 weeks
			r = r.Union(expr.Only(n.Eval([]expr.Value{expr.Whole(int64(date))})))
		}
	}
	r.HasNull = r.HasValue
	return r
}

func (l *lowering) usualRangeOfColumn(c *tree.Column) expr.Range {
	r, known := l.usual[c]
	switch {
	case known:
	case c.Variable.Type != expr.Date && !c.Variable.Type.IsNumber():
		r = unknownRange
	case c.Of.Op == tree.Table:
		r = l.usualRangeOfStored(c)
	case c.Of.Op == tree.Public:
		l.spend(len(c.Of.Rows))
		position := slices.Index(c.Of.Columns, c)
		for _, row := range c.Of.Rows {
			r = r.Union(expr.Only(row[position]))
		}
	case c.Value == nil:
		for _, arm := range c.Of.Arms {
			r = r.Union(l.usualRange(l.bind(arm[c.Position])))
		}
	case c.Of.Op != tree.Window && !tree.IsAggregate(c.Value):
		r = l.usualRange(l.bind(c.Value))
	case c.Value.Text == "count" || c.Value.Text == "sum" || len(c.Value.Args) == 0:
		r = cmp.Or(l.totals[c], unknownRange)
	default:
		r = l.usualRange(l.bind(c.Value.Args[0]))
		if args := c.Value.Args; len(args) == 3 && !isLastDay(l.bindAs(args[2], c)) { // the default of LAG or LEAD
			r = r.Union(l.usualRange(l.bindAs(args[2], c)))
		}
	}
	r.HasNull = true
	l.usual[c] = r
	return r
}

func (l *lowering) usualRangeOfStored(c *tree.Column) expr.Range {
	const twoYears = 731
	last := int64(l.days.Last)
	start, end, lasts := c.Of.Table.Ends()
	if position := c.Position - tree.FirstDeclared; position >= 0 && (!c.Of.Table.HasSpans() || lasts && position != start && position != end) {
		last += twoYears
	}
	for _, table := range l.dataset.Tables {
		if _, end, lasts := table.Ends(); lasts {
			last = min(last, table.Columns[end].Max-1)
		}
	}
	if c.Position < tree.FirstDeclared {
		return expr.Between(expr.Whole(min(int64(l.days.First), last)), expr.Whole(last))
	}
	declared := &c.Of.Table.Columns[c.Position-tree.FirstDeclared]
	if declared.Type == schema.Date {
		if l.endIn(c) == nil {
			last = l.latestPassing(c, min(declared.Min, last), min(declared.Max, last))
		}
		return expr.Between(expr.Whole(min(declared.Min, last)), expr.Whole(min(declared.Max, last)))
	}
	scale := expr.PowerOfTen(declared.Places)
	return expr.Between(expr.Fraction(declared.Min, scale), expr.Fraction(declared.Max, scale))
}

// latestPassing returns a day of some range, after which no date of a column passes the query's conditions on that column alone.
func (l *lowering) latestPassing(c *tree.Column, first, last int64) int64 {
	for _, condition := range l.aggregate.EarlyConditions(c) {
		if !slices.Equal(columnsOf(condition), []*tree.Column{c}) {
			continue
		}
		test, ranges := l.bind(condition), make([]expr.Range, c.Number+1)
		last = first + int64(sort.Search(int(last-first), func(days int) bool {
			l.spend(test.Size)
			ranges[c.Number] = expr.Between(expr.Whole(first+int64(days)+1), expr.Whole(last))
			return test.Bound(ranges).Truths()&expr.True == 0
		}))
	}
	return last
}

// through returns what an operation makes of the drift of one argument, given the usual ranges of all.
func (d drift) through(n *expr.Node, argument int, usual []expr.Range) drift {
	with := func(own expr.Range) expr.Range {
		r := boundOf(n, slices.Replace(slices.Clone(usual), argument, argument+1, own))
		if r.HasNull = false; n.Type == expr.Date && n.Args[argument].Type == expr.Date && !isKnown(r) { // it has passed the calendar's end
			if n.Function == expr.AddDays || n.Function == expr.AddMonths {
				return own.Union(expr.Only(expr.Whole(int64(expr.LastDay) + 1)))
			}
			return own
		}
		return r
	}
	d.stored, d.actual = with(d.stored), with(d.actual)
	return d
}

// throughBoth is through, where the other argument may follow the same end, as the years and the months of a length do.
func (l *lowering) throughBoth(d drift, n *expr.Node, argument int, usual []expr.Range) drift {
	stored, actual := slices.Clone(usual), slices.Clone(usual)
	for i, arg := range n.Args {
		if i == argument {
			continue
		}
		var own drift
		for _, other := range l.driftsOf(arg) {
			if other.isOfSameSpan(d) && other.partialIn == nil {
				own.stored, own.actual = own.stored.Union(other.stored), own.actual.Union(other.actual)
				stored[i], actual[i] = own.stored, own.actual
			}
		}
	}
	d.stored, d.actual = d.through(n, argument, stored).stored, d.through(n, argument, actual).actual
	return d
}

// isSettled reports whether a value is the same at both dates, as the month may be.
func (d drift) isSettled() bool {
	_, isSingle := d.stored.Single()
	return isSingle && isKnown(d.stored) && d.stored == d.actual
}

// decides reports whether a comparison may tell the stored value of one side from the actual one, on some row.
func (l *lowering) decides(d drift, test *expr.Node, side int) bool {
	return !d.isSettled() && slices.ContainsFunc(l.rangesBeside(test, side), func(between []expr.Range) bool {
		between[side] = d.stored.Union(d.actual)
		return boundOf(test, between).Truths()&^expr.Unknown == expr.True|expr.False
	})
}

// fallsShortOf reports whether the stored value is known not to reach a cap, on some row.
func (d drift) fallsShortOf(limit expr.Range) bool {
	if !isKnown(d.stored) || !isKnown(limit) || d.isSettled() {
		return false
	}
	return d.rises && expr.Compare(d.stored.Low, limit.High) < 0 || !d.rises && expr.Compare(d.stored.High, limit.Low) > 0
}

// checkOpenOrder is checkOpenKeys for an order. Unless it has peers, rows that tie on its last key may come either way.
// Two open spans of a patient are taken not to have one start, or the usual ORDER BY start, COALESCE(end, '9999-12-31') could not run.
func (l *lowering) checkOpenOrder(order []syntax.Order, hasPeers bool) {
	var started []*tree.Relation
	for i, term := range order {
		l.checkOpenKey(term.Expr, !hasPeers && i == len(order)-1, started)
		started = append(started, startedBy(term.Expr)...)
	}
}

// checkOpenKeys refuses to sort rows or tell them apart by a value, unless open spans are sure to have the same places at both dates.
func (l *lowering) checkOpenKeys(keys ...*tree.Expr) {
	for _, key := range keys {
		l.checkOpenKey(key, false, nil)
	}
}

func (l *lowering) checkOpenKey(key *tree.Expr, maySplitTies bool, started []*tree.Relation) {
	if !l.readsSpans || l.seeksDays {
		return
	}
	l.checkClosedEarly(slices.DeleteFunc(slices.Clone(l.driftsOfExpr(key)), func(d drift) bool {
		n := l.bind(key)
		others := l.usualRange(n)
		if !maySplitTies && !slices.Contains(started, d.end.Of) || n.Type != expr.Date {
			others = others.Union(l.rangeAtLastDay(n))
		}
		own := d.stored.Union(d.actual)
		keepsOrder := !d.isBent || d.stored.Low == d.stored.High && d.actual.Low == d.actual.High
		return keepsOrder && isKnown(own) && isKnown(others) && (expr.Compare(own.Low, others.High) > 0 || expr.Compare(own.High, others.Low) < 0)
	}), key.Offset)
}

// checkOpenTests refuses any comparison that has been bound, if it tells the stored end of an open span from the actual one.
// It also refuses a series that runs until such an end.
func (l *lowering) checkOpenTests() {
	for r := range l.aggregate.Input.Walk {
		for _, c := range r.Columns {
			if c.Until != nil {
				l.checkClosed(l.driftsOfColumn(c), c.Until.Offset)
			}
		}
	}
	for _, test := range l.comparisons {
		for side, arg := range test.Args {
			if drifts := l.driftsOf(arg); len(drifts) > 0 {
				l.checkClosedEarly(slices.DeleteFunc(slices.Clone(drifts), func(d drift) bool { return !l.decides(d, test, side) }), test.Offset)
			}
		}
	}
}
