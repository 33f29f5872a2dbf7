package lower

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// This file says how far a drift gets, so that openend.go can tell a cap or a test that the stored end already reaches from one that lies beyond it.

var unknownRange = expr.Range{HasValue: true}

func isKnown(r expr.Range) bool { return r.HasValue && !r.Low.IsNull() && !r.High.IsNull() }

// usualRange bounds a value on the spans that have ended. No span starts after the job's last day, and other stored dates are taken to keep to that too.
func (l *lowering) usualRange(n *expr.Node) expr.Range {
	switch l.spend(1); n.Op {
	case expr.Constant:
		return expr.Only(n.Value)
	case expr.Variable:
		return l.usualRangeOfColumn(l.columns[n.Reads])
	}
	args := l.usualRanges(n.Args)
	for i, arm := range n.Args {
		if n.Op == expr.Case && arm.Op == expr.Constant && arm.Type == expr.Date && arm.Value == expr.Whole(int64(expr.LastDay)) {
			args[i] = expr.Only(expr.Null) // as in COALESCE(end_date, '9999-12-31'), it stands for an open span
		}
	}
	return boundOf(n, args)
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
	if n.Type == expr.Date && n.Op == expr.Apply && !isKnown(r) { // the steps of make_date ascend too, wherever they have a value
		var lows, highs []expr.Value
		for _, arg := range args {
			lows, highs = append(lows, arg.Low), append(highs, arg.High)
		}
		return expr.Between(operation.Eval(lows), operation.Eval(highs))
	}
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
		r = unknownRange
	default:
		r = l.usualRange(l.bind(c.Value.Args[0]))
	}
	r.HasNull = true
	l.usual[c] = r
	return r
}

func (l *lowering) usualRangeOfStored(c *tree.Column) expr.Range {
	last := int64(l.days.Last)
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
		return expr.Between(expr.Whole(min(declared.Min, last)), expr.Whole(min(declared.Max, last)))
	}
	scale := expr.PowerOfTen(declared.Places)
	return expr.Between(expr.Fraction(declared.Min, scale), expr.Fraction(declared.Max, scale))
}

// through returns what an operation makes of the drift of one argument, given the usual ranges of all.
func (d drift) through(n *expr.Node, argument int, usual []expr.Range) drift {
	with := func(own expr.Range) expr.Range {
		r := boundOf(n, slices.Replace(slices.Clone(usual), argument, argument+1, own))
		if r.HasNull = false; n.Type == expr.Date && n.Args[argument].Type == expr.Date && !isKnown(r) { // it has passed the calendar's end
			return own
		}
		return r
	}
	d.stored, d.actual = with(d.stored), with(d.actual)
	return d
}

// decides reports whether a comparison is known to tell the stored value of one side from the actual one, on some row.
func (d drift) decides(test *expr.Node, side int, usual []expr.Range) bool {
	between := slices.Replace(slices.Clone(usual), side, side+1, d.stored.Union(d.actual))
	if d.stored == d.actual || slices.ContainsFunc(between, func(r expr.Range) bool { return !isKnown(r) }) {
		return false
	}
	return boundOf(test, between).Truths()&^expr.Unknown == expr.True|expr.False
}

// fallsShortOf reports whether the stored value is known not to reach a cap, on some row.
func (d drift) fallsShortOf(limit expr.Range) bool {
	if !isKnown(d.stored) || !isKnown(limit) || d.stored == d.actual {
		return false
	}
	return d.rises && expr.Compare(d.stored.Low, limit.High) < 0 || !d.rises && expr.Compare(d.stored.High, limit.Low) > 0
}

// checkOpenTests refuses any comparison that has been bound, if it tells the stored end of an open span from the actual one.
func (l *lowering) checkOpenTests() {
	for _, test := range l.comparisons {
		for side, arg := range test.Args {
			if drifts := l.driftsOf(arg); len(drifts) > 0 {
				usual := l.usualRanges(test.Args)
				l.checkClosed(slices.DeleteFunc(slices.Clone(drifts), func(d drift) bool { return !d.decides(test, side, usual) }), test.Offset)
			}
		}
	}
}
