package lower

import (
	"reflect"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// A schema can say that a patient's spans do not overlap. A join to the span that holds a date then gives each row one match at most.
// No load enforces that, so no price may rest on it. This file instead writes a program that picks one span, whatever the rows are,
// and package bounding sees that by its ordinary rules. journal/one-row-for-each-patient.md has the argument.

// withOneSpan returns the left rows and the match of a join, changed so that a left row matches at most one of a table's spans.
// It returns them as they are unless the join's test says that the span holds some date of the left row.
func (l *lowering) withOneSpan(r rows, m matching, spans *tree.Relation) (rows, matching) {
	if spans == nil || m.right.correlated || l.seeksDays {
		return r, m
	}
	valueOf := func(name string) value {
		return m.right.values[spans.Columns[tree.FirstDeclared+spans.Table.Index(name)]]
	}
	start, end, width := valueOf(spans.Table.Day.Span.Start), valueOf(spans.Table.Day.Span.End), l.width(r)
	if start.number == nil || end.number == nil {
		return r, m
	}
	endsLater := testOfHeldDate(m.test, width, start, end)
	if endsLater == nil {
		return r, m
	}
	l.note("The spans of %s are declared not to overlap. Where some do, a join takes only the earliest of those that hold a date.", spans.Table.Name)
	first, _ := withoutOffset(start.number)
	earliest := cohort.Aggregate{Function: cohort.Min, Value: shifted(first, width)}
	r = r.under(&cohort.Node{Op: cohort.Attach, Inputs: []*cohort.Node{m.right.node}, Where: endsLater, Aggregates: []cohort.Aggregate{earliest}})
	m.right = m.right.under(&cohort.Node{Op: cohort.Top, Values: []*cohort.Expr{first}, Order: []cohort.Sort{{Value: end.number, Descending: true}}, Count: 1})
	m.test = all(equal(cohort.At(width), shifted(first, width+1)), cohort.Renumbered(m.test, func(at int) int {
		if at >= width {
			return at + 1
		}
		return at
	}))
	return r, m
}

// withOneRow returns the rows of a relation that has one stored row of a patient at most, such as their death, under a Top that says so.
// It drops none of them. So a join to them repeats no row, and its price does not rest on how loads keep that limit.
func (l *lowering) withOneRow(r rows, relation *tree.Relation) rows {
	if !relation.HasOneStoredRow() || r.correlated || l.seeksDays {
		return r
	}
	return r.under(&cohort.Node{Op: cohort.Top, Count: 1})
}

// testOfHeldDate looks for start <= x + a and x + b <= end among the terms of a join's test, with a <= b. It returns the second, or nil.
func testOfHeldDate(test *cohort.Expr, width int, start, end value) *cohort.Expr {
	limitsOf := func(term *cohort.Expr) []cohort.Comparison {
		parts := cohort.Split(term, width, func(...*cohort.Expr) bool { return true })
		return slices.DeleteFunc(slices.Concat(parts.Limits, parts.Others), func(c cohort.Comparison) bool { return c.Kind != cohort.AtMost })
	}
	terms := []*cohort.Expr{test}
	if test.Kind == cohort.And {
		terms = test.Args
	}
	startField, firstStart := withoutOffset(start.number)
	isOpen := func(arm *cohort.Expr) bool { return reflect.DeepEqual(arm, isNull(shifted(end.number, width))) }
	for _, term := range terms {
		compared := term
		if term.Kind == cohort.Or && len(term.Args) == 2 && slices.ContainsFunc(term.Args, isOpen) {
			compared = term.Args[1-slices.IndexFunc(term.Args, isOpen)]
		}
		for _, onEnd := range limitsOf(compared) {
			beyond, isEnd := daysBeyond(onEnd.Key, end)
			if isEnd && onEnd.Lower && slices.ContainsFunc(limitsOf(test), func(onStart cohort.Comparison) bool {
				return !onStart.Lower && reflect.DeepEqual(onStart.Key, startField) && reflect.DeepEqual(onStart.Base, onEnd.Base) &&
					onStart.Offset+firstStart <= onEnd.Offset-beyond
			}) {
				return term
			}
		}
	}
	return nil
}

// daysBeyond returns the most by which an expression passes the end of a span that is not open, or false if it may be anything.
func daysBeyond(e *cohort.Expr, end value) (days int64, ok bool) {
	e, offset := withoutOffset(e)
	field, first := withoutOffset(end.number)
	switch {
	case reflect.DeepEqual(e, field):
		return offset - first, true
	case end.end != nil && e.Kind == cohort.Coalesce && reflect.DeepEqual(e, bounding.OpenEnd(e.Args[len(e.Args)-1], end.end.Max)):
		days, ok = daysBeyond(e.Args[1], end)
	case e.Kind == cohort.Case && len(e.Args) == 3 && isEveryEnd(e.Args[0], field, end.end):
		days, ok = daysBeyond(e.Args[1], end)
	case e.Kind == cohort.Coalesce:
		days, ok = daysBeyond(e.Args[0], end)
	case e.Kind == cohort.Least:
		for i := 0; i < len(e.Args) && !ok; i++ {
			days, ok = daysBeyond(e.Args[i], end)
		}
	}
	return days + offset, ok
}

// isEveryEnd reports whether a test passes each code of an end that is not NULL. A COALESCE can become a CASE on such a test.
func isEveryEnd(test, field *cohort.Expr, end *schema.Column) bool {
	switch test.Kind {
	case cohort.And:
		return !slices.ContainsFunc(test.Args, func(term *cohort.Expr) bool { return !isEveryEnd(term, field, end) })
	case cohort.In:
		return end != nil && reflect.DeepEqual(test.Args[0], field) && len(test.Spans) == 1 && test.Spans[0].First <= 0 && test.Spans[0].Last >= int64(end.Size())-1
	default:
		return reflect.DeepEqual(test, not(isNull(field)))
	}
}
