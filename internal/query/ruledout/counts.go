package ruledout

import (
	"slices"

	"ration/internal/query/tree"
)

// rowCount is a COUNT of a Group that has keys, and the row that stands for its group.
type rowCount struct {
	*row
	column      *tree.Column
	value, when *tree.Expr
}

// applyCounts adds what UsualRows says of each count that some keys read. It reports whether that is anything.
func (m *model) applyCounts(keys []*tree.Expr) (found bool) {
	for _, c := range m.counts {
		if !slices.ContainsFunc(keys, func(key *tree.Expr) bool {
			m.spend(20)
			return key.Find(func(e *tree.Expr) bool { return e.Bound == c.value.Bound }) != nil
		}) {
			continue
		}
		assume := func(test *tree.Expr) {
			m.require(nil, operator("or", isNotTrue(both(c.when, always)), test))
			m.relating[m.conditions[len(m.conditions)-1]], found = true, true
		}
		if isGroupedByKey(c.column.Of) {
			assume(operator("<=", c.value, number(1)))
		}
		if test := c.testOfZero(); test != nil {
			assume(operator("or", operator(">", c.value, number(0)), test))
		}
	}
	return found
}

// testOfZero returns what holds of the row if the count is 0, and only nullable columns are empty. It is nil if no other column bears on the count.
func (c rowCount) testOfZero() (test *tree.Expr) {
	call := c.column.Value
	if len(call.Args) != 1 || call.Clauses != nil && call.Filter != nil || !c.readsOnlyStored(call.Args[0]) {
		return nil
	}
	counted := c.of(call.Args[0])
	counted.Find(func(e *tree.Expr) bool {
		if u, is := e.Bound.(*unknown); is && u.isUsuallyFilled {
			test = both(test, operator("not", operator("is null", e)))
		}
		return false
	})
	if test == nil {
		return nil
	}
	return both(test, operator("is null", counted))
}

// readsOnlyStored reports whether an expression follows from stored columns, with no outer join between those and the count. Reading it then opens no gap.
func (c rowCount) readsOnlyStored(e *tree.Expr) bool {
	return e.Find(func(part *tree.Expr) bool {
		column := tree.ColumnOf(part)
		if c.spend(1); column == nil {
			return false
		}
		switch of := column.Of; {
		case c.unmatched[of] != c.unmatched[c.column.Of]:
			return true
		case of.Op == tree.Union:
			return slices.ContainsFunc(of.Arms, func(arm []*tree.Expr) bool { return !c.readsOnlyStored(arm[column.Position]) })
		case of.Op == tree.Compute || of.Op == tree.Group && column.Position < of.Keys:
			return !c.readsOnlyStored(column.Value)
		default:
			return of.Op != tree.Table
		}
	}) == nil
}

// isGroupedByKey reports whether a Group takes rows of one table, and has all of that table's key among its own.
func isGroupedByKey(group *tree.Relation) bool {
	read := group.Inputs[0]
	for read.Op == tree.Filter || read.Op == tree.Compute || read.Op == tree.Join && (read.Kind == tree.Semi || read.Kind == tree.Anti) {
		read = read.Inputs[0]
	}
	return read.Op == tree.Table && read.Table.DeclaresKey() && !slices.ContainsFunc(read.Columns, func(c *tree.Column) bool {
		return c.Role != tree.Patient && read.Table.IsInKey(c.Name) &&
			!slices.ContainsFunc(group.Columns[:group.Keys], func(key *tree.Column) bool { return tree.ColumnOf(key.Value) == c })
	})
}
