package tree

import (
	"cmp"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// mostBands allows the months of three years.
const mostBands = 40

// bands is for a join of one stored column to a few public rows on something other than equality, such as age BETWEEN low AND high.
// It writes the conditions out for each public row. It returns whether any matches and, as a CASE, each column of the row that does.
// It returns nil if the join needs those columns and a value might match two rows.
func (b *builder) bands(join *Relation) (matches *Expr, values []*Expr) {
	right, condition := join.Inputs[1], And(join.Conditions...)
	var subject *Column
	readsTwo := condition.Find(func(part *Expr) bool {
		if column := ColumnOf(part); column != nil && column.Of != right {
			subject = cmp.Or(subject, column)
			return subject != column
		}
		return false
	}) != nil
	if readsTwo || subject == nil || subject.Of.Op != Table || subject.Role != Plain || !join.contains(subject.Of) ||
		len(right.Rows) == 0 || len(right.Rows) > mostBands || !rejectsNull(join.Conditions, func(c *Column) bool { return c == subject }) {
		return nil, nil
	}
	var tests []*Expr
	arms := make([][]*Expr, len(right.Columns))
	for _, row := range right.Rows {
		constants := b.constantsOf(right, row)
		test := b.substitute(b.use(condition), right, constants)
		for i, constant := range constants {
			arms[i] = append(arms[i], test, constant)
		}
		tests = append(tests, test)
	}
	if join.Kind < Semi && !b.areDisjoint(b.compile(layoutOf([]*Column{subject}), tests...), subject) {
		return nil, nil
	}
	for _, own := range arms {
		values = append(values, &Expr{Kind: syntax.Case, Offset: join.Offset, Args: append(own, null(join.Offset))})
	}
	return operator("or", tests...), values
}

func (cc *compiler) constantsOf(public *Relation, row []expr.Value) (constants []*Expr) {
	for i, column := range public.Columns {
		constants = append(constants, cc.constantLike(column.At(public.Offset), row[i]))
	}
	return constants
}

// areDisjoint reports whether it can show that no value of a stored column passes two tests. It tries each value of
// a category, and halves any other range until at most one test may hold in it. It gives up when half of the steps are gone.
func (cc *compiler) areDisjoint(tests []formula, column *Column) bool {
	declared := &schema.Column{Min: int64(expr.FirstDay), Max: int64(expr.LastDay)}
	if column.Position >= FirstDeclared {
		declared = &column.Of.Table.Columns[column.Position-FirstDeclared]
	}
	cc.allowFor(len(declared.Values))
	reserve := cc.steps / 2
	overlap := func(low, high expr.Value) bool {
		possible, ranges := 0, []expr.Range{expr.Between(low, high)}
		for _, test := range tests {
			if cc.spend(test.Offset, test.Size); test.Bound(ranges).Truths()&expr.True != 0 {
				possible++
			}
		}
		return possible > 1 || cc.steps < reserve
	}
	if declared.Type == schema.Category {
		return !slices.ContainsFunc(declared.Values, func(value string) bool { return overlap(expr.String(value), expr.String(value)) })
	}
	unit := expr.PowerOfTen(declared.Places)
	var within func(low, high int64) bool
	within = func(low, high int64) bool {
		middle := low + (high-low)/2
		return !overlap(expr.Fraction(low, unit), expr.Fraction(high, unit)) || low < high && within(low, middle) && within(middle+1, high)
	}
	if !within(declared.Min, declared.Min+int64(declared.Size())-1) {
		return false
	}
	open := expr.Whole(int64(expr.LastDay))
	return !isEnd(column.At(0)) || !overlap(open, open) || !cc.rules.Mends(expr.Sampler070)
}
