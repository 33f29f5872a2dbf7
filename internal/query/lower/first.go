package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/tree"
)

// attachFirstRow lowers a correlated subquery with ORDER BY and LIMIT 1, such as the last result before each visit, without making pairs. It packs a right row's sort keys
// and columns into the digits of one number, takes the least such number among the matches, and unpacks that. It returns false for any other subquery, or if the digits do not fit.
func (l *lowering) attachFirstRow(r rows, top *tree.Relation, kind tree.JoinKind, above need) (attached rows, fits bool) {
	isPlain := func(column *tree.Column) bool { return column.Role != tree.Patient }
	if top.Op != tree.Top || top.Limit != 1 || top.Skip != 0 || top.Partition != nil || !slices.ContainsFunc(outerColumns(top), isPlain) {
		return r, false
	}
	if !l.isOfOnePatient(top.Inputs[0]) && l.rules.Mends(expr.Sampler050) {
		return r, false
	}
	columns := above.among(top.Visible())
	m := l.match(r, top.Inputs[0], nil, need{distinct: true}.with(columns...).reading(tree.SortKeys(top.Order)...))

	// A digit is 0 for a NULL that comes first, counts from 1 for the values, and has room after those for a NULL that comes last.
	type digit struct{ low, base int64 }
	packed, room := never, float64(cohort.MaxValue/2)
	pack := func(number *cohort.Expr, nullsFirst bool) digit {
		low, high := l.analysis.Of(number, m.both.row).Ends()
		d, forNull := digit{low, high - low + 3}, never
		if !nullsFirst {
			forNull = cohort.Number(d.base - 1)
		}
		if room /= float64(d.base); room >= 1 {
			packed = plus(times(packed, d.base), cohort.Apply(cohort.Coalesce, minus(number, cohort.Number(low-1)), forNull))
		}
		return d
	}
	for _, term := range top.Order {
		number := m.both.told(m.both.ordered(term.Expr)).number
		if term.Descending {
			number = times(number, -1)
		}
		pack(number, term.NullsFirst)
	}
	digits := make([]digit, len(columns))
	for i, column := range columns {
		digits[i] = pack(m.both.column(column).number, true)
	}
	if room < 1 {
		return r, false
	}

	attached, rest := r.under(m.node(cohort.Attach)), cohort.At(l.width(r))
	attached.node.Aggregates = []cohort.Aggregate{{Function: cohort.Min, Value: packed}}
	if kind == tree.Inner {
		attached = filtered(attached, not(isNull(rest)))
	}
	for i, d := range slices.Backward(digits) {
		own, values := cohort.Apply(cohort.Remainder, rest, cohort.Number(d.base)), cohort.Span{First: 1, Last: d.base - 2}
		number := choose(among(own, []cohort.Span{values}), plus(clamped(own, values.First, values.Last), cohort.Number(d.low-1)), null)
		attached.values[columns[i]] = value{number, m.both.column(columns[i]).encoding}
		rest = cohort.Apply(cohort.Divide, rest, cohort.Number(d.base))
	}
	return attached, true
}
