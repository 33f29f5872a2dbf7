package lower

import (
	"maps"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

func isOperator(e *tree.Expr, name string) bool { return e.Kind == syntax.Operator && e.Text == name }

// join picks the cheapest operator that gives the same result. Pairs of rows cost time, memory and budget, so it makes them only where they are needed.
func (l *lowering) join(relation *tree.Relation, above need) rows {
	kind, left, right := relation.Kind, relation.Inputs[0], relation.Inputs[1]
	if oneRow, tests := withoutFilter(right); isOneRow(oneRow) && (kind == tree.Inner || kind == tree.Semi) && len(tests)+len(relation.Conditions) > 0 && l.rules.Has(expr.Sampler060) {
		// A test of a subquery's aggregates, as in WHERE (SELECT COUNT(*) ...) >= 2, comes after they are attached.
		attached := &tree.Relation{Op: tree.Join, Kind: tree.Left, Lateral: relation.Lateral, Offset: relation.Offset, Inputs: []*tree.Relation{left, oneRow}}
		return l.filter(attached, slices.Concat(tests, relation.Conditions), above)
	}
	// A side is only tested if its rows may be repeated at will, and all that is read of them is that they are there.
	isOnlyTested := func(side *tree.Relation) bool {
		return above.distinct && side.Op != tree.Public && !slices.ContainsFunc(above.among(side.Visible()), func(column *tree.Column) bool {
			return !l.hasValue(side, column.At(0)) || column.Role != tree.Patient && (kind != tree.Left || l.isValueRead(column, relation))
		})
	}
	if kind == tree.Inner && !relation.Lateral && right.Op != tree.Public && isOnlyTested(left) {
		left, right = right, left
	}
	if kind == tree.Inner && !relation.Lateral && right.Op != tree.Public && left.DisjointSpans() != nil && right.DisjointSpans() == nil && !isOnlyTested(right) {
		left, right = right, left
	}
	conditions := relation.Conditions
	read := slices.Concat(columnsOf(conditions...), outerColumns(right))
	r := l.correlate(l.withOneRow(l.lower(left, above.with(read...)), left), read)

	switch {
	case right.Op == tree.Public && kind == tree.Inner:
		return l.expand(cohort.Expand, r, right, conditions, above)
	case right.Op == tree.Public && kind == tree.Left && len(keysOf(right, conditions)) == len(conditions):
		return l.expand(cohort.LeftExpand, r, right, conditions, above)
	case isOneRow(right) && len(conditions) == 0 && (kind == tree.Inner || kind == tree.Left):
		return l.attachOneRow(r, right, above)
	case kind == tree.Semi || kind == tree.Inner && isOnlyTested(right):
		return r.under(l.match(r, right, conditions, need{distinct: true}).node(cohort.Semi))
	case kind == tree.Anti:
		return r.under(l.match(r, right, conditions, need{distinct: true}).node(cohort.Anti))
	case kind == tree.Mark:
		marked, exists := l.mark(r, right, conditions)
		marked.values[relation.Columns[0]] = value{exists, whole}
		return marked
	case kind == tree.Left && isOnlyTested(right): // as for COUNT(DISTINCT b.patient_id)
		marked, exists := l.mark(r, right, conditions)
		for _, column := range above.among(right.Visible()) {
			marked.values[column] = value{choose(exists, always, null), encoding{role: column.Role, scale: 1}}
		}
		return marked
	}
	if len(conditions) == 0 && kind != tree.Full {
		if first, fits := l.attachFirstRow(r, right, kind, above); fits {
			return first
		}
	}
	if above.distinct {
		r = l.withoutRepeats(r, above.with(read...).among(left.Visible()))
	}
	return l.pairs(kind, r, left, right, conditions, above)
}

func withoutFilter(relation *tree.Relation) (*tree.Relation, []*tree.Expr) {
	if relation.Op == tree.Filter {
		return relation.Inputs[0], relation.Conditions
	}
	return relation, nil
}

// isValueRead reports whether anything outside a join does more with a column than test it for NULL.
func (l *lowering) isValueRead(column *tree.Column, join *tree.Relation) (isRead bool) {
	outside := &tree.Expr{Args: append(exprsOf(l.aggregate.Input, join), l.aggregate.Expressions()...)}
	forEachPart([]*tree.Expr{outside}, func(part *tree.Expr) {
		l.spend(2)
		isRead = isRead || !isOperator(part, "is null") && slices.ContainsFunc(part.Parts(), func(arg *tree.Expr) bool { return arg != nil && tree.ColumnOf(arg) == column })
	})
	return isRead
}

var joinOperators = map[tree.JoinKind]cohort.Operator{tree.Inner: cohort.Join, tree.Left: cohort.LeftJoin, tree.Full: cohort.FullJoin}

func (l *lowering) pairs(kind tree.JoinKind, r rows, left, right *tree.Relation, conditions []*tree.Expr, above need) rows {
	if kind == tree.Full && l.outer.lists.node != nil && (r.correlated || len(outerColumns(right)) > 0) {
		syntax.Refuse(syntax.Unsupported, right.Offset, "a FULL JOIN in a subquery cannot read the outer query's columns: test them in the subquery's WHERE")
	}
	unpadded := r
	if kind == tree.Full {
		r = l.reshaped(cohort.Project, r, above.reading(conditions...).among(left.Visible()), above.among(left.Visible()))
	}
	m := l.matchReshaped(r.knowing(unpadded), right, conditions, above, func(matches rows, columns []*tree.Column) rows {
		if above.distinct {
			matches = l.withoutRepeats(matches, columns)
		}
		if kind == tree.Inner {
			return matches
		}
		return l.reshaped(cohort.Project, matches, columns, above.among(right.Visible()))
	})
	if m.right = l.withOneRow(m.right, right); kind != tree.Full {
		r, m = l.withOneSpan(r, m, right.DisjointSpans())
	}
	joined := r.under(m.node(joinOperators[kind]))
	joined.values = l.beside(r, m.right)
	return joined
}

// knowing returns r with those columns as constants that were so before they were given fields.
func (r rows) knowing(before rows) rows {
	r.values = maps.Clone(r.values)
	for column := range r.values {
		if v, held := before.values[column]; !held {
			delete(r.values, column)
		} else if v.number.Kind == cohort.Constant {
			r.values[column] = v
		}
	}
	return r
}

// withoutRepeats keeps one row for each list of values of some columns, if that is sure to leave a patient fewer.
func (l *lowering) withoutRepeats(r rows, columns []*tree.Column) rows {
	if distinct := l.reshaped(cohort.Group, r, columns, nil); l.analysis.Rows(distinct.node).Total < l.analysis.Rows(r.node).Total {
		return distinct
	}
	return r
}

// mark adds a field that says whether each row has a match.
func (l *lowering) mark(r rows, right *tree.Relation, conditions []*tree.Expr) (marked rows, exists *cohort.Expr) {
	node := l.match(r, right, conditions, need{distinct: true}).node(cohort.Attach)
	node.Aggregates = []cohort.Aggregate{{Function: cohort.Exists}}
	return r.under(node), cohort.At(l.width(r))
}

// matching is the right input of an operator, with the test of whether one of its rows matches a left row.
type matching struct {
	right rows
	both  compiler // for expressions of a left row and a right one
	test  *cohort.Expr
}

// node returns the operator without its left input, for rows.under.
func (m matching) node(op cohort.Operator) *cohort.Node {
	return &cohort.Node{Op: op, Inputs: []*cohort.Node{m.right.node}, Where: asWhere(m.test)}
}

func (l *lowering) match(left rows, right *tree.Relation, conditions []*tree.Expr, above need) matching {
	return l.matchReshaped(left, right, conditions, above, func(matches rows, _ []*tree.Column) rows { return matches })
}

// matchReshaped lowers the right input of an operator. The left rows must hold all outer columns that it and the conditions read.
// reshape may change the right rows, but must keep the columns that it is given.
func (l *lowering) matchReshaped(left rows, right *tree.Relation, conditions []*tree.Expr, above need, reshape func(rows, []*tree.Column) rows) matching {
	right, conditions = withoutCorrelatedFilter(right, conditions)
	above = above.reading(conditions...)

	enclosing := l.outer
	defer func() { l.outer = enclosing }()
	read := outerColumns(right)
	if right.Op == tree.Public {
		read = columnsOf(lookedUp(keysOf(right, conditions))...)
	}
	read = slices.DeleteFunc(read, func(column *tree.Column) bool { return l.on(left).column(column) == thePatient })
	left.correlated = false
	l.outer = outerQuery{read, l.reshaped(cohort.Group, left, read, nil)}
	l.outer.lists.correlated = true

	var unshaped rows
	if right.Op == tree.Public {
		unshaped = l.expand(cohort.Expand, l.outer.lists, right, conditionsOf(keysOf(right, conditions)), above)
	} else {
		unshaped = l.lower(right, above)
	}
	m := matching{right: reshape(unshaped, above.among(right.Visible()))}
	m.both = compiler{l, l.beside(left, m.right.knowing(unshaped)), slices.Concat(l.analysis.Columns(left.node), l.analysis.Columns(m.right.node))}
	m.test = m.both.test(conditions...)
	for _, column := range read {
		if outer := left.values[column].number; m.right.correlated && outer.Kind != cohort.Constant {
			m.test = all(m.test, cohort.Apply(cohort.Same, outer, shifted(m.right.values[column].number, l.width(left))))
		}
	}
	return m
}

// withoutCorrelatedFilter moves the conditions that read outer columns from a Filter to those of the join above it.
func withoutCorrelatedFilter(relation *tree.Relation, conditions []*tree.Expr) (*tree.Relation, []*tree.Expr) {
	if relation.Op != tree.Filter {
		return relation, conditions
	}
	input, conditions := withoutCorrelatedFilter(relation.Inputs[0], slices.Clone(conditions))
	own, visible := &tree.Relation{Op: tree.Filter, Inputs: []*tree.Relation{input}}, need{}.with(relation.Visible()...)
	for _, condition := range relation.Conditions {
		if columns := columnsOf(condition); len(visible.among(columns)) == len(columns) {
			own.Conditions = append(own.Conditions, condition)
		} else {
			conditions = append(conditions, condition)
		}
	}
	if own.Conditions == nil {
		return input, conditions
	}
	return own, conditions
}
