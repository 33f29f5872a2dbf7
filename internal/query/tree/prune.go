package tree

import "slices"

// pruner drops the columns and operators that nothing reads. It goes from the top down, so that it has met every reader of a relation before that relation.
type pruner struct {
	*simplifier
	read    map[*Column]bool
	changed bool
	paired  bool // a join above makes pairs of the rows, so it pays to have fewer
	// inStatistic says that the next Group stands for a statistic.
	inStatistic bool
}

func (p *pruner) note(expressions ...*Expr) {
	for _, e := range expressions {
		e.Find(func(part *Expr) bool {
			p.read[ColumnOf(part)] = true
			return false
		})
	}
}

func (p *pruner) isRead(columns []*Column) bool {
	return slices.ContainsFunc(columns, func(c *Column) bool { return p.read[c] })
}

// ignoreDuplicates reports whether no aggregate among some keys and calls changes if a row is repeated.
func ignoreDuplicates(values []*Expr) bool {
	return !slices.ContainsFunc(values, func(e *Expr) bool {
		return IsAggregate(e) && (e.Clauses == nil || !e.Distinct) && !slices.Contains([]string{"min", "max", "bool_or", "bool_and", "every"}, e.Text)
	})
}

// prune returns r without what is not read. asSet says that its readers ignore duplicate rows.
func (p *pruner) prune(r *Relation, asSet bool) *Relation {
	if simpler := p.simpler(r, asSet); simpler != nil {
		p.changed = true
		return p.prune(simpler, asSet)
	}
	r.rewriteOwn(func(e *Expr) *Expr { p.note(e); return e })
	switch r.Op {
	case Group:
		asSet, p.inStatistic = !p.inStatistic && ignoreDuplicates(r.definitions()), false
	case Window, Top:
		asSet = false
	}
	paired := p.paired || r.Op == Join && r.Kind < Semi && r.Inputs[1].has(Table)
	for i, input := range slices.Backward(r.Inputs) { // a right input may read the left one
		p.paired = paired
		r.Inputs[i] = p.prune(input, asSet || r.Op == Join && r.Kind >= Semi && i == 1)
	}
	return r
}

// simpler returns what can take r's place, which may be r in a changed form, or nil.
func (p *pruner) simpler(r *Relation, asSet bool) *Relation {
	switch r.Op {
	case Join:
		return p.simplerJoin(r, asSet)
	case Compute, Window, Group, Union:
		p.dropColumns(r)
	}
	if (r.Op == Compute || r.Op == Window) && len(r.Columns) == 0 {
		return r.Inputs[0]
	}
	mustStay := func(c *Column) bool { return c.Position >= r.Keys || c.paddings > 0 && !isNullWhenPadded(c.Value, r) }
	if r.Op == Group && r.Keys > 0 && !slices.ContainsFunc(r.Columns, mustStay) && (asSet && !p.paired || p.isDistinct(r)) {
		for _, column := range r.Columns {
			if p.read[column] {
				p.note(column.Value)
			}
		}
		return p.inline(r)
	}
	return nil
}

// isDistinct reports whether no two rows of a Group's input have the same keys.
func (p *pruner) isDistinct(group *Relation) bool {
	input, _ := unfiltered(group.Inputs[0])
	return (input.Op == Group || input.Op == Noisy) &&
		!slices.ContainsFunc(input.all().expressions()[:input.Keys], func(key *Expr) bool { return p.indexOf(group.definitions(), key) < 0 })
}

func (p *pruner) dropColumns(r *Relation) {
	for position, column := range slices.Backward(r.Columns) {
		if p.read[column] || position < r.Keys {
			continue
		}
		r.Columns, p.changed = slices.Delete(r.Columns, position, position+1), true
		for i, arm := range r.Arms {
			r.Arms[i] = slices.Delete(arm, position, position+1)
		}
	}
	for position, column := range r.Columns {
		column.Position = position
	}
}

func (p *pruner) simplerJoin(join *Relation, asSet bool) *Relation {
	left, right := join.Inputs[0], join.Inputs[1]
	ofLeft, ofRight := left.Visible(), right.Visible()
	p.spend(join.Offset, len(ofLeft)+len(ofRight))
	switch {
	case join.Kind == Mark && !p.isRead(join.Columns):
		return left
	case join.Kind > Left:
		return nil
	case join.Kind == Inner && !asSet && (left.DisjointSpans() != nil && !right.isOfPatients() || right.DisjointSpans() != nil && !left.isOfPatients()):
		return nil // as a Semi it would count the spans, and only as a join can it be made to pick one
	case !p.isRead(ofRight) && (asSet || p.matchesOnce(right, join.Conditions)):
		if join.Kind == Left {
			return left
		}
	case join.Kind == Inner && !join.Lateral && right.has(Table) && !p.isRead(ofLeft) && (asSet || p.matchesOnce(left, join.Conditions)):
		slices.Reverse(join.Inputs)
	default:
		return nil
	}
	join.Kind = Semi
	return join
}
