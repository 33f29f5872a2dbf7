package tree

import (
	"slices"
)

func (sim *simplifier) pushJoin(join *Relation, above []*Expr, padded bool) *Relation {
	join.Conditions = sim.currentConditions(join.Conditions)
	above = sim.currentConditions(sim.narrowKind(join, above))
	isPublic := func(r *Relation) bool { return !r.has(Table) && !r.has(Noisy) }
	left, right := join.Inputs[0], join.Inputs[1]
	if join.Kind == Inner {
		join.Conditions, above = slices.Concat(join.Conditions, above), nil
		if isPublic(left) && !isPublic(right) && !sim.relationReads(right, left) {
			left, right = right, left
		}
	}

	var ofLeft, ofRight []*Expr
	move := func(from, to *[]*Expr, belongs func(*Expr) bool) {
		*from = slices.DeleteFunc(*from, func(e *Expr) bool {
			moves := join.Kind != Full && belongs(e)
			if moves {
				*to = append(*to, e)
			}
			return moves
		})
	}
	ignoresRight := func(e *Expr) bool {
		return !sim.reads(e, right) && e.Find(func(part *Expr) bool { return slices.Contains(join.Columns, ColumnOf(part)) }) == nil
	}
	if move(&above, &ofLeft, ignoresRight); join.Kind == Inner || join.Kind == Semi {
		move(&join.Conditions, &ofLeft, ignoresRight)
	}
	move(&join.Conditions, &ofRight, func(e *Expr) bool { return sim.readsOnly(e, right) || !sim.reads(e, left) && !isPublic(right) })

	right = sim.push(right, ofRight, join.Kind == Left || join.Kind == Full || join.Kind == Inner && padded)
	join.Inputs, join.Conditions = []*Relation{left, right}, sim.currentConditions(join.Conditions)
	if join.scalar && !sim.matchesOnce(right, join.Conditions) {
		refuseManyRows(join.Offset)
	}
	join.scalar = false
	checkSpelling := func() {
		if !join.spelt {
			join.spelt = true
			sim.checkSpelling(slices.Concat(join.Conditions, above))
		}
	}
	if !isPublic(left) { // whose own conditions are applied first
		checkSpelling()
	}
	// Two tables of the vocabulary are joined outright, so that the result has plain columns on which patients' rows can be joined.
	isOutright := sim.query.Vocabulary != nil && join.Kind < Semi && isPublic(left) && !sim.isCorrelated(join)
	if right.Op == Public && join.Kind != Full && !left.has(Noisy) && !isOutright {
		if conditions, ok := sim.dissolve(join, padded); ok {
			return sim.push(left, slices.Concat(ofLeft, conditions, above), padded)
		}
	}
	left = sim.push(left, ofLeft, padded || join.Kind == Full)
	join.Inputs[0], join.Conditions = left, sim.currentConditions(join.Conditions)
	checkSpelling()
	right.rewrite(sim.current)
	if left.Columns == nil && left.isOneRow() && join.Conditions == nil && (join.Kind == Inner || join.Kind == Left && right.isOneRow()) {
		return sim.push(right, above, padded)
	}
	join.Lateral = sim.relationReads(right, left)
	if join.Lateral && !right.has(Table) && slices.ContainsFunc([]Op{Group, Window, Top}, right.has) && left.has(Table) {
		refuseLateral(join.Offset)
	}
	return sim.computed(sim.filter(sim.computed(join), sim.currentConditions(above)...))
}

// narrowKind gives a join the simplest kind that the conditions above it allow, and returns those that it still needs.
func (sim *simplifier) narrowKind(join *Relation, above []*Expr) []*Expr {
	right := join.Inputs[1]
	isRight := func(c *Column) bool { return right.contains(c.Of) }
	if join.scalar {
		return above
	}
	if join.Kind == Left && rejectsNull(above, isRight) {
		join.Kind = Inner
	}
	for i, e := range above {
		negated := isOperator(e, "not")
		if negated {
			e = e.Args[0]
		}
		switch {
		case join.Kind == Mark && ColumnOf(e) == join.Columns[0]:
			sim.replaced[join.Columns[0]] = boolean(!negated, e.Offset)
			if join.Kind, join.Columns = Semi, nil; negated {
				join.Kind = Anti
			}
		case join.Kind == Left && !negated && isOperator(e, "is null") && isNullOnlyIfPadded(e.Args[0], join):
			for _, column := range right.Visible() {
				sim.replaced[column] = sim.nullLike(column.At(e.Offset))
			}
			join.Kind = Anti
			sim.renew(join)
		default:
			continue
		}
		return slices.Delete(above, i, i+1)
	}
	return above
}

// isNullOnlyIfPadded reports whether e is a column of a Left join's right input that has a value in every row that matches.
func isNullOnlyIfPadded(e *Expr, join *Relation) bool {
	column, right := ColumnOf(e), join.Inputs[1]
	if column == nil || !right.contains(column.Of) {
		return false
	}
	return rejectsNull(join.Conditions, func(c *Column) bool { return c == column }) || column.Of == right && right.Op == Table && column.Position < FirstDeclared
}

// renew gives a join's right input new columns in place of those that it passed on, which are about to be replaced everywhere else.
func (b *builder) renew(join *Relation) {
	renewed := map[*Column]*Column{}
	for _, column := range join.Inputs[1].Visible() {
		renewed[column] = new(*column)
		column.Of.Columns[column.Position] = renewed[column]
	}
	join.rewrite(func(e *Expr) *Expr { return swapColumns(e, renewed) })
}

func swapColumns(e *Expr, others map[*Column]*Column) *Expr {
	return e.Rewrite(func(part *Expr) *Expr {
		if other := others[ColumnOf(part)]; other != nil {
			return swapColumns(other.At(part.Offset), others)
		}
		return nil
	})
}

// samePatients makes whatever stands above an inner join on the patient read the left input's patient.
// The right input is then often read by nothing, and the join becomes a Semi.
func samePatients(result *Result) {
	equal := map[*Column]*Column{}
	swap := func(e *Expr) *Expr { return swapColumns(e, equal) }
	var visit func(r *Relation)
	visit = func(r *Relation) {
		for _, input := range r.Inputs {
			visit(input)
		}
		r.rewriteOwn(swap)
		for _, e := range r.Conditions {
			for side := 0; side < 2 && r.Op == Join && r.Kind == Inner && isOperator(e, "="); side++ {
				left, right := ColumnOf(e.Args[side]), ColumnOf(e.Args[1-side])
				if left != nil && right != nil && left.Role == Patient && right.Role == Patient && r.Inputs[0].contains(left.Of) && r.Inputs[1].contains(right.Of) {
					equal[right] = left
				}
			}
		}
	}
	visit(result.Input)
	for i, item := range result.Items {
		result.Items[i].Expr = swap(item.Expr)
	}
}
