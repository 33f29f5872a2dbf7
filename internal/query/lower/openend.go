package lower

import (
	"cmp"
	"slices"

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
	// isLength says that the end has been computed with another column, such as the span's start.
	isLength bool
	// stored bounds the value on an open span, and actual is what it would be with an end of 9999-12-31.
	stored, actual expr.Range
}

// ofEndsAlone is for the drifts of a key or a percentile. Those of lengths are let through: see journal/bugs/open-end-shows-as-max.md.
func ofEndsAlone(drifts []drift) []drift {
	return slices.DeleteFunc(slices.Clone(drifts), func(d drift) bool { return d.isLength })
}

// checkClosed takes the drifts of a key or an aggregate across patients, and refuses it unless the query's conditions end them all.
func (l *lowering) checkClosed(drifts []drift, offset int) {
	if len(drifts) == 0 {
		return
	}
	ofKeys := slices.DeleteFunc(termsOf(l.aggregate.Select.Having), func(term *tree.Expr) bool { return term.Find(tree.IsAggregate) != nil })
	conditions := append(termsOf(l.aggregate.Select.Where), ofKeys...)
	for r := range l.aggregate.Input.Walk {
		isOnTheLeft := func(d drift) bool {
			return r.Inputs[1].Find(func(under *tree.Relation) bool { return under == d.end.Of }) == nil
		}
		if filtersAllInputs(r) || r.Op == tree.Join && r.Kind == tree.Left && !slices.ContainsFunc(drifts, isOnTheLeft) {
			conditions = append(conditions, r.Conditions...)
		}
	}
	for _, condition := range conditions {
		drifts = l.given(drifts, l.bind(condition), true)
	}
	if len(drifts) > 0 && l.rules.Mends(expr.Sampler050) {
		end := l.endIn(drifts[0].end)
		syntax.Refuse(syntax.Unsupported, offset, "%s stores every later date, such as 9999-12-31, as %v, so this would count open spans until then: "+
			"count only the days up to some date, as with LEAST(%[1]s, '%[3]v'), or only the spans with %[1]s < '%[2]v'", end.Name, day.Day(end.Max), l.days.Last)
	}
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
	case c.Value == nil:
		for _, arm := range c.Of.Arms {
			drifts = together(drifts, l.driftsOfExpr(arm[c.Position]))
		}
	case c.Of.Op == tree.Window || tree.IsAggregate(c.Value):
		drifts = l.driftsOfCall(c.Value)
	default:
		drifts = l.driftsOfExpr(c.Value)
	}
	l.drifts[c] = drifts
	return drifts
}

func (l *lowering) driftsOf(n *expr.Node) (drifts []drift) {
	switch l.spend(1); {
	case isTest(n) || n.Reads == expr.NoVariable:
		return nil
	case n.Op == expr.Variable:
		return l.driftsOfColumn(l.columns[n.Reads])
	case n.Op == expr.Case:
		return l.driftsOfChoice(n.Args)
	case n.Function == expr.Smaller || n.Function == expr.Larger:
		return l.driftsOfExtreme(n)
	}
	isNegative := func(arg *expr.Node) bool { return arg.Op == expr.Constant && arg.Value.Float() < 0 }
	negates := (n.Function == expr.Times || n.Function == expr.Over) && slices.ContainsFunc(n.Args, isNegative)
	meetsAnother := false
	for i, arg := range n.Args {
		own := l.driftsOf(arg)
		meetsAnother = meetsAnother || len(own) == 0 && arg.Reads != expr.NoVariable && !slices.ContainsFunc(n.Args, func(other *expr.Node) bool {
			return other != arg && expr.Equal(dateIn(other), dateIn(arg))
		})
		for _, d := range own {
			d.rises = d.rises != (negates || n.Function == expr.Minus && i == 1)
			d = d.through(n, i, l.usualRanges(n.Args))
			if _, isSingle := d.stored.Single(); !isSingle || !isKnown(d.stored) || d.stored != d.actual { // the month may be the same at both dates
				drifts = together(drifts, []drift{d})
			}
		}
	}
	for i := range drifts {
		drifts[i].isLength = drifts[i].isLength || meetsAnother && n.Reads == expr.ManyVariables && n.Type != expr.Date && n.Type != expr.Text
	}
	return drifts
}

// dateIn returns the first date that a value is taken from, or else the value.
func dateIn(n *expr.Node) *expr.Node {
	return cmp.Or(n.Find(func(part *expr.Node) bool { return part.Type == expr.Date }), n)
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
			case slices.ContainsFunc(sides[1-i], meetsCap):
			case len(sides[1-i]) == 0 && d.fallsShortOf(usual[1-i]):
				d.isLength = false // since it seems to be capped
			default:
				continue
			}
			drifts = together(drifts, []drift{d})
		}
	}
	return drifts
}

// readsOnlyAnEnd reports whether an expression is of a stored end alone, so that atEnd can try it.
func (l *lowering) readsOnlyAnEnd(n *expr.Node) bool {
	return n.Reads >= 0 && l.columns[n.Reads].Of.Op == tree.Table && l.endIn(l.columns[n.Reads]) != nil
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

func (l *lowering) driftsOfChoice(arms []*expr.Node) []drift {
	if len(arms) == 1 {
		return l.driftsOf(arms[0])
	} else if isExtreme(arms) {
		drifts := l.driftsOf(arms[1])
		for i, side := range arms[1].Args {
			if l.mayBeNull(arms[1].Args[1-i]) { // and then caps nothing
				drifts = together(drifts, l.driftsOf(side))
			}
		}
		return drifts
	}
	return together(l.given(l.driftsOf(arms[1]), arms[0], true), l.given(l.driftsOfChoice(arms[2:]), arms[0], false))
}

// isExtreme recognises the arms of LEAST or GREATEST. See choice.
func isExtreme(arms []*expr.Node) bool {
	_, is := extremes[arms[1].Function]
	return is && isFallback(arms, 0)
}

// mayBeNull reports whether the schema or the query lets a value be NULL.
func (l *lowering) mayBeNull(n *expr.Node) bool {
	switch l.spend(1); {
	case n.Op == expr.Constant:
		return n.Value.IsNull()
	case n.Op == expr.Variable:
		return l.columnMayBeNull(l.columns[n.Reads])
	case n.Op != expr.Case:
		return slices.ContainsFunc(n.Args, l.mayBeNull)
	case isExtreme(n.Args):
		return l.mayBeNull(n.Args[1].Args[0]) && l.mayBeNull(n.Args[1].Args[1])
	}
	for i := 0; i+1 < len(n.Args); i += 2 {
		if !isFallback(n.Args, i) && l.mayBeNull(n.Args[i+1]) {
			return true
		}
	}
	return l.mayBeNull(n.Args[len(n.Args)-1])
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
	default:
		mayHaveNoRow := call.Text == "lag" || call.Text == "lead" || c.Of.Op == tree.Group && c.Of.Keys == 0 || clausesOf(call).Filter != nil
		return mayHaveNoRow && len(call.Args) < 3 || l.mayBeNull(l.bind(call.Args[0]))
	}
}

// given returns those of some drifts whose end can be open on a row where a test has some outcome.
func (l *lowering) given(drifts []drift, test *expr.Node, outcome bool) []drift {
	var limited []drift
	switch l.spend(1); {
	case len(drifts) == 0:
	case l.readsOnlyAnEnd(test):
		if end := l.columns[test.Reads]; l.atEnd(test, l.endIn(end).Max).IsTrue() != outcome {
			limited = l.driftsOfColumn(end)
		}
	case test.Op == expr.Variable && outcome:
		if call := l.columns[test.Reads].Value; call != nil && (call.Text == "bool_and" || call.Text == "every") && tree.IsAggregate(call) && clausesOf(call).Filter == nil {
			return l.given(drifts, l.bind(call.Args[0]), true)
		}
	case test.Function == expr.Not:
		return l.given(drifts, test.Args[0], !outcome)
	case test.Op == expr.And && outcome || test.Op == expr.Or && !outcome:
		for _, term := range test.Args {
			drifts = l.given(drifts, term, outcome)
		}
	case test.Op == expr.And || test.Op == expr.Or:
		var possible []drift
		for _, term := range test.Args {
			possible = together(possible, l.given(drifts, term, outcome))
		}
		return possible
	case test.Op == expr.IsNull && outcome:
		limited = l.driftsOf(test.Args[0])
	case test.Op == expr.In && outcome:
		limited = slices.DeleteFunc(slices.Clone(l.driftsOf(test.Args[0])), func(d drift) bool { return d.decides(test, 0, l.usualRanges(test.Args)) })
	case test.Function == expr.Less || test.Function == expr.AtMost:
		for i, side := range test.Args {
			isLower := (i == 0) == outcome
			mayPass := func(d drift) bool {
				return d.rises != isLower || d.fallsShortOf(l.usualRange(test.Args[1-i])) || d.decides(test, i, l.usualRanges(test.Args))
			}
			limited = append(limited, slices.DeleteFunc(slices.Clone(l.driftsOf(side)), mayPass)...)
		}
	}
	return slices.DeleteFunc(slices.Clone(drifts), func(d drift) bool {
		return slices.ContainsFunc(limited, func(other drift) bool { return other.end == d.end })
	})
}

// together returns a new list with the drifts of both, each once.
func together(a, b []drift) []drift {
	both := slices.Clone(a)
	for _, d := range b {
		if i := slices.IndexFunc(both, func(other drift) bool {
			return other.end == d.end && other.rises == d.rises && other.isLength == d.isLength
		}); i < 0 {
			both = append(both, d)
		} else {
			both[i].stored, both[i].actual = both[i].stored.Union(d.stored), both[i].actual.Union(d.actual)
		}
	}
	return both
}
