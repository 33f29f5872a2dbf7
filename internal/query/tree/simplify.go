package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// simplifier rewrites relations into fewer that mean the same, and computes the public ones.
type simplifier struct {
	builder
	// replaced has what took the place of the columns of each operator that was simplified away.
	replaced      map[*Column]*Expr
	spellingSteps int // taken, see checkingSpelling
	vocabulary    vocabularyUse
}

// simplify brings a result to its normal form, which has the rows that matter in place of each table of the vocabulary.
func (sim *simplifier) simplify(result *Result) {
	for sim.normalize(result); result.Input.has(Vocabulary); sim.normalize(result) {
		newResolver(sim, result).readSome()
	}
}

// normalize is simplify, but leaves the vocabulary unread. Two passes take turns, as each can give the other more to do:
// push moves conditions down and computes what is public, and prune drops what nothing reads.
func (sim *simplifier) normalize(result *Result) {
	const mostRounds = 4
	for round := 1; ; round++ {
		result.Input = sim.push(result.Input, nil, false)
		sim.settle(result)
		samePatients(result)
		p := &pruner{simplifier: sim, read: map[*Column]bool{}}
		p.note(result.expressions()...)
		if round == mostRounds {
			return
		}
		isAggregate := slices.ContainsFunc(result.expressions(), IsAggregate)
		p.inStatistic = sim.query.countsEveryRow && !isAggregate
		asSet := isAggregate && !sim.query.countsEveryRow && ignoreDuplicates(result.expressions())
		if result.Input = p.prune(result.Input, asSet); !p.changed {
			return
		}
		sim.settle(result)
	}
}

// settle writes out what has replaced columns.
func (sim *simplifier) settle(result *Result) {
	result.Input.rewrite(sim.current)
	for i, item := range result.Items {
		result.Items[i].Expr = sim.current(item.Expr)
	}
}

func (sim *simplifier) current(e *Expr) *Expr {
	sim.spend(e.Offset, 1+sizeOf(e)/4)
	return e.Rewrite(func(part *Expr) *Expr {
		if replacement := sim.replaced[ColumnOf(part)]; replacement != nil {
			return sim.current(sim.useAt(replacement, part.Offset))
		}
		return nil
	})
}

func (sim *simplifier) currentConditions(conditions []*Expr) (current []*Expr) {
	for _, e := range conditions {
		current = append(current, conjuncts(sim.current(e))...)
	}
	return current
}

func (r *Relation) definitions() (values []*Expr) {
	for _, column := range r.Columns {
		values = append(values, column.Value)
	}
	return values
}

// push returns r under some conditions, with each of those and of its own as low as it can stand.
// padded says that an outer join above r can put NULLs in place of its rows.
func (sim *simplifier) push(r *Relation, conditions []*Expr, padded bool) *Relation {
	conditions = sim.currentConditions(conditions)
	if correlated, own := sim.heldAbove(r, conditions, padded); correlated != nil {
		return sim.filter(sim.push(r, own, padded), sim.currentConditions(correlated)...)
	}
	switch r.Op {
	case Table:
		conditions = slices.DeleteFunc(conditions, func(e *Expr) bool {
			return slices.ContainsFunc(r.Columns[:FirstDeclared], func(c *Column) bool { return isOperator(e, "not") && Same(e.Args[0], operator("is null", c.At(0))) })
		})
	case Filter:
		return sim.push(r.Inputs[0], slices.Concat(r.Conditions, conditions), padded)
	case Join:
		return sim.pushJoin(r, conditions, padded)
	case Union:
		for i, arm := range r.Arms {
			var own []*Expr
			for _, e := range conditions {
				own = append(own, sim.substitute(sim.use(e), r, arm))
			}
			r.Inputs[i] = sim.push(r.Inputs[i], own, false)
		}
		conditions = nil
	case Compute, Group, Window, Top:
		if top, rest := sim.firstRows(r, conditions); top != nil {
			r, conditions = top, rest
		}
		var below []*Expr
		conditions = slices.DeleteFunc(conditions, func(e *Expr) bool {
			passes := r.letsPass(e)
			if passes {
				below = append(below, sim.substitute(e, r, r.definitions()))
			}
			return passes
		})
		r.Inputs[0] = sim.pushUnderTotal(r, below, padded && r.Op != Group)
		if r.Op == Compute && !padded {
			return sim.inline(r)
		}
		r = mergeTops(r)
	}
	r.rewriteOwn(sim.current)
	return sim.computed(sim.filter(sim.computed(r), sim.currentConditions(conditions)...))
}

// heldAbove picks the conditions that compare r's rows with a row of an outer query, if they should go no lower. Under r they would make
// it run once for each outer row, and above it they are those of one match. They do go under a join that pairs rows, which they narrow.
func (sim *simplifier) heldAbove(r *Relation, conditions []*Expr, padded bool) (correlated, own []*Expr) {
	if r.Op == Table || r.Op == Filter || r.Op == Compute && !padded || len(conditions) == 0 || !sim.rules.Has(expr.Sampler060) || !r.has(Table) {
		return nil, conditions
	}
	makesRows := func(under *Relation) bool { return under.Op != Filter && under.Op != Compute }
	if r.Op == Join && r.Kind < Semi && !r.Inputs[1].Find(makesRows).isOneRow() {
		return nil, conditions
	}
	for _, e := range conditions {
		isOuter := func(part *Expr) bool {
			return ColumnOf(part) != nil && ColumnOf(part).Role != Patient && !sim.reads(part, r)
		}
		if e.Find(isOuter) != nil {
			correlated = append(correlated, e)
		} else {
			own = append(own, e)
		}
	}
	return correlated, own
}

// rewriteOwn changes only r's own expressions.
func (r *Relation) rewriteOwn(change func(*Expr) *Expr) {
	alone := *r
	alone.Inputs = nil
	alone.rewrite(change)
}

// inline removes an operator, and has its columns replaced by their values.
func (sim *simplifier) inline(r *Relation) *Relation {
	for _, column := range r.Columns {
		sim.replaced[column] = column.Value
	}
	return r.Inputs[0]
}

// letsPass reports whether a condition keeps the same rows under r as above it.
func (r *Relation) letsPass(condition *Expr) bool {
	readsOnly := func(keys []*Expr) bool {
		return len(keys) > 0 && condition.Find(func(part *Expr) bool {
			return part.Kind == syntax.Column && !slices.ContainsFunc(keys, func(key *Expr) bool { return Same(key, part) })
		}) == nil
	}
	switch r.Op {
	case Group:
		return readsOnly(r.all().expressions()[:r.Keys])
	case Window:
		return !slices.ContainsFunc(r.Columns, func(c *Column) bool { return !readsOnly(c.Value.Over.Partition) })
	case Top:
		return r.onlySorts() || readsOnly(r.Partition)
	}
	return true
}

func (r *Relation) onlySorts() bool { return r.Limit == syntax.NoLimit && r.Skip == 0 }

// firstRows turns a Window of ROW_NUMBER() under the condition that this is 1 into the Top that DISTINCT ON gives.
// It returns that and the other conditions, or nil.
func (sim *simplifier) firstRows(r *Relation, conditions []*Expr) (*Relation, []*Expr) {
	if r.Op != Window || len(r.Columns) != 1 || r.Columns[0].Value.Text != "row_number" {
		return nil, nil
	}
	number, one := r.Columns[0], &Expr{Kind: syntax.Number, Offset: r.Offset, Text: "1"}
	i := sim.indexOf(conditions, operator("=", number.At(r.Offset), one))
	if i < 0 {
		return nil, nil
	}
	sim.replaced[number] = sim.unified(one, number.At(r.Offset))[0]
	top := sim.top(r.Inputs[0], slices.Clone(number.Value.Over.Partition), slices.Clone(number.Value.Over.Order), 1, 0)
	top.Offset = r.Offset
	return top, slices.Delete(conditions, i, i+1)
}

// mergeTops makes one Top of two, if the inner one only sorts or the outer one only cuts.
func mergeTops(outer *Relation) *Relation {
	switch inner := outer.Inputs[0]; {
	case outer.Op != Top || inner.Op != Top || outer.Partition != nil || inner.Partition != nil:
	case inner.onlySorts():
		outer.Inputs, outer.Order = inner.Inputs, slices.Concat(outer.Order, inner.Order)
	case outer.Order == nil:
		if inner.Limit != syntax.NoLimit {
			outer.Limit = min(outer.Limit, max(0, inner.Limit-outer.Skip))
		}
		outer.Inputs, outer.Order, outer.Skip = inner.Inputs, inner.Order, min(inner.Skip+outer.Skip, syntax.NoLimit-1)
	}
	return outer
}
