package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// A span's end stores every later date, such as 9999-12-31, as its column's max. A sum of lengths, a key or a percentile would then rest on
// a date that only the schema has. This file follows each end through a query, and refuses such a sum, or an answer that shows the end, unless the
// query caps the end or leaves open spans out. Tests are checked in kinds.go and openrange.go.

// drift says that a value moves without limit as the end of a span gets later.
type drift struct {
	end   *tree.Column
	rises bool
	// via lists the aggregates, windows and series that the end has passed through, each of which can take it to another row.
	via []*tree.Column
	// partialIn is the last CASE, FILTER or default that keeps some open spans from moving the value, or nil.
	partialIn *expr.Node
	// isBent says that more has been done to the end than adding to it, so two open spans may not keep their order.
	isBent bool
	// stored bounds the value on an open span, and actual is what it would be with an end of 9999-12-31.
	stored, actual expr.Range
}

// checkClosed takes the drifts of a key or an aggregate across patients, and refuses it unless the query's conditions end them all.
func (l *lowering) checkClosed(drifts []drift, offset int) {
	if len(drifts) == 0 {
		return
	}
	ofKeys := slices.DeleteFunc(termsOf(l.aggregate.Select.Having), func(term *tree.Expr) bool { return term.Find(tree.IsAggregate) != nil })
	for _, condition := range append(termsOf(l.aggregate.Select.Where), ofKeys...) {
		drifts = l.given(drifts, l.bind(condition), true)
	}
	l.checkClosedIn(l.aggregate.Input, drifts, offset)
}

// checkClosedEarly is checkClosed for a test or an order. A condition comes too late for that once an operator has compared the span with others.
func (l *lowering) checkClosedEarly(drifts []drift, offset int) {
	for _, d := range drifts {
		var lowest *tree.Relation
		source := append([]*tree.Column{d.end}, d.via...)[len(d.via)]
		for r := l.aggregate.Input; r != source.Of; {
			i := slices.IndexFunc(r.Inputs, func(input *tree.Relation) bool { return holds(input, source) })
			if r.Op == tree.Window || r.Op == tree.Top || r.Op == tree.Group || r.Op == tree.Join && (r.Kind == tree.Full || r.Kind != tree.Inner && i == 1) {
				lowest = r
			}
			r = r.Inputs[i]
		}
		if lowest == nil {
			l.checkClosed([]drift{d}, offset)
		} else {
			l.checkClosedIn(lowest, []drift{d}, offset)
		}
	}
}

func (l *lowering) checkClosedIn(scope *tree.Relation, drifts []drift, offset int) {
	for r := range scope.Walk {
		isOnTheLeft := func(d drift) bool { return !holds(r.Inputs[1], d.end) }
		if !filtersAllInputs(r) && (r.Op != tree.Join || r.Kind != tree.Left || slices.ContainsFunc(drifts, isOnTheLeft)) {
			continue
		}
		for _, condition := range r.Conditions {
			drifts = slices.DeleteFunc(slices.Clone(drifts), func(d drift) bool {
				d.via = slices.DeleteFunc(slices.Clone(d.via), func(c *tree.Column) bool { return !holds(r, c) }) // as the condition sees it
				return holds(r, d.end) && len(l.given([]drift{d}, l.bind(condition), true)) == 0
			})
		}
	}
	if len(drifts) > 0 && l.rules.Mends(expr.Sampler050) {
		end := l.endIn(drifts[0].end)
		syntax.Refuse(syntax.Unsupported, offset, "%s stores every later date, such as 9999-12-31, as %v, so this would count open spans until then: "+
			"count only the days up to some date, as with LEAST(%[1]s, '%[3]v'), or only the spans with %[1]s < '%[2]v'", end.Name, day.Day(end.Max), l.days.Last)
	}
}

func holds(r *tree.Relation, c *tree.Column) bool {
	return r.Find(func(under *tree.Relation) bool { return under == c.Of }) != nil
}

// driftsOfCall is for a call of an aggregate or a window function.
func (l *lowering) driftsOfCall(call *tree.Expr) []drift {
	if call.Text == "count" || len(call.Args) == 0 {
		return nil
	}
	argument := call.Args[0]
	if within := clausesOf(call).Within; within != nil {
		argument = within.Expr
	}
	drifts := l.driftsOfExpr(argument)
	if filter := clausesOf(call).Filter; filter != nil && len(drifts) > 0 {
		return l.given(drifts, l.bind(filter), true)
	}
	return drifts
}

func (l *lowering) driftsOfExpr(e *tree.Expr) []drift {
	if !slices.ContainsFunc(columnsOf(e), func(c *tree.Column) bool { return len(l.driftsOfColumn(c)) > 0 }) {
		return nil
	}
	return l.driftsOf(l.bind(e))
}

func (l *lowering) driftsOfColumn(c *tree.Column) []drift {
	drifts, known := l.drifts[c]
	switch {
	case known:
	case c.Of.Op == tree.Table:
		if _, end, lasts := c.Of.Table.Ends(); lasts && c.Position == tree.FirstDeclared+end {
			drifts = []drift{{end: c, rises: true, stored: expr.Only(expr.Whole(c.Of.Table.Columns[end].Max)), actual: expr.Only(expr.Whole(int64(expr.LastDay)))}}
		}
	case c.Until != nil:
		drifts = l.driftsOfSeries(c)
	case c.Value == nil:
		for _, arm := range c.Of.Arms {
			drifts = together(drifts, l.driftsOfExpr(arm[c.Position]))
		}
	case c.Of.Op == tree.Window || tree.IsAggregate(c.Value):
		drifts = passing(l.driftsOfCall(c.Value), c)
		passesOverNull := func(d drift) bool { return l.mayBeNullBeside(d, l.bind(c.Value.Args[0])) }
		if len(drifts) > 0 && (clausesOf(c.Value).Filter != nil || slices.ContainsFunc(l.driftsOfCall(c.Value), passesOverNull)) {
			drifts = partial(drifts, c.Variable)
		}
		if len(c.Value.Args) == 3 { // the default of LAG or LEAD, which is of the row itself
			drifts = together(drifts, partial(l.driftsOfExpr(c.Value.Args[2]), c.Variable))
		}
		switch c.Value.Text {
		case "avg":
			l.dilute(drifts, c)
		case "sum":
			addUp(drifts)
		}
	default:
		drifts = l.driftsOfExpr(c.Value)
	}
	l.drifts[c] = drifts
	return drifts
}

func (l *lowering) driftsOf(n *expr.Node) []drift {
	drifts, known := l.driftsByNode[n]
	if !known {
		drifts = l.findDrifts(n)
		l.driftsByNode[n] = drifts
	}
	return drifts
}

func (l *lowering) findDrifts(n *expr.Node) (drifts []drift) {
	switch l.spend(1); {
	case isTest(n) || n.Reads == expr.NoVariable:
		return nil
	case n.Op == expr.Variable:
		return l.driftsOfColumn(l.columns[n.Reads])
	case l.readsOnlyAnEnd(n) && n.Type != expr.Date && l.atEnd(n, l.endIn(l.columns[n.Reads]).Max) == l.atEnd(n, int64(expr.LastDay)):
		return nil
	case n.Op == expr.Case:
		return l.driftsOfChoice(n, n.Args)
	case n.Function == expr.Smaller || n.Function == expr.Larger:
		return l.driftsOfExtreme(n)
	}
	isNegative := func(arg *expr.Node) bool { return arg.Op == expr.Constant && arg.Value.Float() < 0 }
	negates := (n.Function == expr.Times || n.Function == expr.Over) && slices.ContainsFunc(n.Args, isNegative)
	var pulls []drift
	for i, arg := range n.Args {
		for _, own := range l.driftsOf(arg) {
			own.rises = own.rises != (negates || i == 1 && (n.Function == expr.Minus || n.Function == expr.Over || n.Function == expr.Quotient))
			own.isBent = own.isBent || n.Function != expr.Plus && n.Function != expr.Minus && n.Function != expr.AddDays
			pulls = append(pulls, own)
			for _, others := range l.rangesBeside(n, i) {
				if d := l.throughBoth(own, n, i, others); !d.isSettled() {
					drifts = together(drifts, []drift{d})
				}
			}
		}
	}
	if slices.ContainsFunc(pulls, func(d drift) bool { return slices.ContainsFunc(pulls, d.mayCancel) }) {
		return partial(drifts, n)
	}
	return drifts
}

// mayCancel reports whether two open ends can leave a value where it was, as in a.end_date - b.end_date.
func (d drift) mayCancel(other drift) bool {
	return d.rises != other.rises && (!d.isOfSameSpan(other) || !d.isPartialLike(other))
}

func (d drift) isOfSameSpan(other drift) bool {
	return d.end == other.end && slices.Equal(d.via, other.via)
}

// driftsOfExtreme is for LEAST or GREATEST of two values. One caps the other unless it drifts the same way, or lies beyond the stored end.
func (l *lowering) driftsOfExtreme(n *expr.Node) (drifts []drift) {
	sides := [2][]drift{l.driftsOf(n.Args[0]), l.driftsOf(n.Args[1])}
	meetsCap := func(d drift) bool { return d.rises == (n.Function == expr.Smaller) }
	for i, own := range sides {
		for _, d := range own {
			switch usual := l.usualRanges(n.Args); {
			case !meetsCap(d):
				d = d.through(n, i, usual)
			case d.fallsShortOf(usual[1-i]):
				d.actual, d.isBent, d.partialIn = d.actual.Union(d.stored), true, n
			case slices.ContainsFunc(sides[1-i], meetsCap), d.fallsShortOf(l.rangeAtLastDay(n.Args[1-i])):
				d.partialIn = n
			default:
				continue
			}
			drifts = together(drifts, []drift{d})
		}
	}
	return drifts
}

// readsOnlyAnEnd reports whether an expression is of a stored end alone, or of a patient's latest, so that atEnd can try it.
func (l *lowering) readsOnlyAnEnd(n *expr.Node) bool {
	if n.Reads < 0 {
		return false
	}
	c := l.columns[n.Reads]
	if c.Value != nil && c.Value.Text == "max" && tree.IsAggregate(c.Value) {
		c = tree.ColumnOf(c.Value.Args[0])
	}
	return c != nil && c.Of.Op == tree.Table && l.endIn(l.columns[n.Reads]) != nil
}

func (l *lowering) atEnd(n *expr.Node, date int64) expr.Value {
	l.spend(n.Size)
	point := make([]expr.Value, n.Reads+1)
	point[n.Reads] = expr.Whole(date)
	return n.Eval(point)
}

// isTest also knows a test that is cast to an integer.
func isTest(n *expr.Node) bool {
	return n.Type == expr.Boolean || n.Op == expr.In || n.Op == expr.IsNull || n.Function == expr.Less || n.Function == expr.AtMost
}

func (l *lowering) driftsOfChoice(n *expr.Node, arms []*expr.Node) []drift {
	if len(arms) == 1 {
		return l.driftsOf(arms[0])
	} else if isExtreme(arms) {
		drifts := l.driftsOf(arms[1])
		for i, side := range arms[1].Args {
			if l.mayBeNull(arms[1].Args[1-i]) { // and then caps nothing
				drifts = together(drifts, partial(l.driftsOf(side), arms[1]))
			}
		}
		return drifts
	}
	taken := func(drifts []drift, outcome bool) []drift {
		if drifts = l.given(drifts, arms[0], outcome); len(l.given(drifts, arms[0], !outcome)) > 0 {
			return partial(drifts, n)
		}
		return drifts
	}
	return together(taken(l.driftsOf(arms[1]), true), taken(l.driftsOfChoice(n, arms[2:]), false))
}

// isExtreme recognises the arms of LEAST or GREATEST. See choice.
func isExtreme(arms []*expr.Node) bool {
	_, is := extremes[arms[1].Function]
	return is && isFallback(arms, 0)
}

// mayBeNull reports whether the schema or the query lets a value be NULL.
func (l *lowering) mayBeNull(n *expr.Node) bool {
	return l.mayBeNullUnless(n, func(*tree.Column) bool { return false })
}

// mayBeNullUnless is mayBeNull, on a row where some columns are known to have a value.
func (l *lowering) mayBeNullUnless(n *expr.Node, hasValue func(*tree.Column) bool) bool {
	mayBeNull := func(part *expr.Node) bool { return l.mayBeNullUnless(part, hasValue) }
	switch l.spend(1); {
	case n.Op == expr.Constant:
		return n.Value.IsNull()
	case n.Op == expr.Variable:
		c := l.columns[n.Reads]
		return !hasValue(c) && l.columnMayBeNull(c) && !l.aggregate.DropsNull(c)
	case n.Op != expr.Case:
		return slices.ContainsFunc(n.Args, mayBeNull)
	case isExtreme(n.Args):
		return mayBeNull(n.Args[1].Args[0]) && mayBeNull(n.Args[1].Args[1])
	}
	for i := 0; i+1 < len(n.Args); i += 2 {
		if !isFallback(n.Args, i) && mayBeNull(n.Args[i+1]) {
			return true
		}
	}
	return mayBeNull(n.Args[len(n.Args)-1])
}

// mayBeNullBeside is mayBeNull, on a row where a drift's end is open.
func (l *lowering) mayBeNullBeside(d drift, n *expr.Node) bool {
	return l.mayBeNullUnless(n, func(c *tree.Column) bool {
		return slices.ContainsFunc(l.driftsOfColumn(c), func(own drift) bool { return own.isOfSameSpan(d) && (own.partialIn == nil || own.isPartialLike(d)) })
	})
}

func (l *lowering) columnMayBeNull(c *tree.Column) bool {
	switch call := c.Value; {
	case c.IsPadded():
		return true
	case c.Of.Op == tree.Table:
		return c.Position >= tree.FirstDeclared && c.Of.Table.Columns[c.Position-tree.FirstDeclared].Nullable
	case call == nil:
		return slices.ContainsFunc(c.Of.Arms, func(arm []*tree.Expr) bool { return l.mayBeNull(l.bind(arm[c.Position])) })
	case c.Of.Op != tree.Window && !tree.IsAggregate(call):
		return l.mayBeNull(l.bind(call))
	case call.Text == "count" || len(call.Args) == 0:
		return false
	case call.Text == "lag" || call.Text == "lead":
		return len(call.Args) < 3 || l.mayBeNull(l.bind(call.Args[2])) || l.mayBeNull(l.bind(call.Args[0]))
	default:
		over := clausesOf(call).Over
		mayHaveNoRow := over != nil && (over.From > 0 || over.To < 0) || c.Of.Op == tree.Group && c.Of.Keys == 0 || clausesOf(call).Filter != nil
		return mayHaveNoRow || l.mayBeNull(l.bind(call.Args[0]))
	}
}

// given returns those of some drifts whose end can be open on a row where a test has some outcome. As in CASE, NULL counts as false.
func (l *lowering) given(drifts []drift, test *expr.Node, outcome bool) []drift {
	return l.givenEither(drifts, test, outcome, !outcome)
}

// givenEither is given, for a test that has the outcome, or is NULL if orNull is set.
func (l *lowering) givenEither(drifts []drift, test *expr.Node, outcome, orNull bool) []drift {
	var limited []drift
	switch l.spend(1); {
	case len(drifts) == 0:
	case l.readsOnlyAnEnd(test):
		end := l.columns[test.Reads]
		if result := l.atEnd(test, l.endIn(end).Max); result != expr.Bool(outcome) && (!orNull || !result.IsNull()) {
			limited = l.driftsOfColumn(end)
		}
	case test.Op == expr.Variable && outcome && !orNull:
		if call := l.columns[test.Reads].Value; call != nil && (call.Text == "bool_and" || call.Text == "every") && tree.IsAggregate(call) && clausesOf(call).Filter == nil {
			return slices.DeleteFunc(slices.Clone(drifts), func(d drift) bool {
				d.via = before(d.via, l.columns[test.Reads].Of)
				return len(l.given([]drift{d}, l.bind(call.Args[0]), true)) == 0
			})
		}
	case test.Function == expr.Not:
		return l.givenEither(drifts, test.Args[0], !outcome, orNull)
	case test.Op == expr.And && outcome || test.Op == expr.Or && !outcome:
		for _, term := range test.Args {
			drifts = l.givenEither(drifts, term, outcome, orNull)
		}
	case test.Op == expr.And || test.Op == expr.Or:
		var possible []drift
		for _, term := range test.Args {
			possible = together(possible, l.givenEither(drifts, term, outcome, orNull))
		}
		return possible
	case test.Op == expr.IsNull && outcome:
		limited = slices.DeleteFunc(slices.Clone(l.driftsOf(test.Args[0])), func(d drift) bool { return l.mayBeNullBeside(d, test.Args[0]) })
	case test.Op == expr.In && outcome && !orNull:
		limited = slices.DeleteFunc(slices.Clone(l.driftsOf(test.Args[0])), func(d drift) bool { return l.decides(d, test, 0) })
	case test.Function == expr.Less || test.Function == expr.AtMost:
		for i, side := range test.Args {
			isLower := (i == 0) == outcome
			mayPass := func(d drift) bool {
				keepsPace := func(other drift) bool { return other.rises == d.rises }
				liesBeyond := func(ranges []expr.Range) bool { return d.fallsShortOf(ranges[1-i]) }
				return d.rises != isLower || orNull && l.mayBeNullBeside(d, test) || slices.ContainsFunc(l.driftsOf(test.Args[1-i]), keepsPace) ||
					slices.ContainsFunc(l.rangesBeside(test, i), liesBeyond) || l.decides(d, test, i)
			}
			mayPassOtherwise := func(d drift) bool { // on the rows that it does not move, as in ABS
				return d.partialIn != nil && slices.ContainsFunc(l.driftsOf(side), func(other drift) bool { return other.isOfSameSpan(d) && other.isPartialLike(d) && mayPass(other) })
			}
			limited = append(limited, slices.DeleteFunc(slices.Clone(l.driftsOf(side)), func(d drift) bool { return mayPass(d) || mayPassOtherwise(d) })...)
		}
	}
	return slices.DeleteFunc(slices.Clone(drifts), func(d drift) bool {
		return slices.ContainsFunc(limited, func(other drift) bool { return other.bounds(d) })
	})
}

// bounds reports whether a limit on the value that has one drift shows that another's end is not open. The end of the span before, or
// a patient's earliest end, says nothing of this span's. Their latest end does.
func (d drift) bounds(other drift) bool {
	if d.end != other.end || d.partialIn != nil && !d.isPartialLike(other) {
		return false
	} else if slices.Equal(d.via, other.via) {
		return true
	} else if len(d.via) == 0 {
		return other.via[0].Until != nil && len(other.via) == 1
	}
	last := d.via[len(d.via)-1]
	if last.Value == nil || d.partialIn != nil {
		return false
	}
	function, over := functions[last.Value.Text], clausesOf(last.Value).Over
	seesAll := function == cohort.Sum || function == cohort.Max && d.rises
	if over != nil {
		return seesAll && over.From <= 0 && over.To >= 0 && slices.Equal(d.via[:len(d.via)-1], other.via)
	}
	return seesAll && slices.Equal(before(d.via, last.Of), before(other.via, last.Of))
}

// before returns the part of a drift's way that lies under an operator.
func before(via []*tree.Column, r *tree.Relation) []*tree.Column {
	if i := slices.IndexFunc(via, func(c *tree.Column) bool { return c.Of == r }); i >= 0 {
		return via[:i]
	}
	return via
}

func passing(drifts []drift, c *tree.Column) (passed []drift) {
	for _, d := range drifts {
		d.via = append(slices.Clip(d.via), c)
		passed = append(passed, d)
	}
	return passed
}

func (d drift) isPartialLike(other drift) bool {
	return d.partialIn == other.partialIn || d.partialIn != nil && other.partialIn != nil && expr.Equal(d.partialIn, other.partialIn)
}

func partial(drifts []drift, in *expr.Node) (marked []drift) {
	for _, d := range drifts {
		d.partialIn = in
		marked = append(marked, d)
	}
	return marked
}

// together returns a new list with the drifts of both, each once.
func together(a, b []drift) []drift {
	both := slices.Clone(a)
	for _, d := range b {
		if i := slices.IndexFunc(both, func(other drift) bool {
			return other.isOfSameSpan(d) && other.rises == d.rises && other.isPartialLike(d)
		}); i < 0 {
			both = append(both, d)
		} else {
			both[i].stored, both[i].actual = both[i].stored.Union(d.stored), both[i].actual.Union(d.actual)
			both[i].isBent = both[i].isBent || d.isBent
		}
	}
	return both
}
