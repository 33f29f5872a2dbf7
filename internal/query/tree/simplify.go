package tree

import (
	"slices"

	"ration/internal/query/syntax"
)

// simplify brings a result to its normal form. Two passes take turns, as each can give the other more to do:
// push moves conditions down and computes what is public, and prune drops what nothing reads.
func (b *binder) simplify(result *Result) {
	const mostRounds = 4
	for round := 1; ; round++ {
		result.Input = b.push(result.Input, nil, false)
		b.settle(result)
		samePatients(result)
		p := &pruner{binder: b, read: map[*Column]bool{}}
		p.note(result.expressions()...)
		if round == mostRounds {
			return
		}
		isAggregate := slices.ContainsFunc(result.expressions(), IsAggregate)
		if result.Input = p.prune(result.Input, isAggregate && ignoreDuplicates(result.expressions())); !p.changed {
			return
		}
		b.settle(result)
	}
}

// settle writes out what has replaced columns.
func (b *binder) settle(result *Result) {
	result.Input.rewrite(b.current)
	for i, item := range result.Items {
		result.Items[i].Expr = b.current(item.Expr)
	}
}

func (b *binder) current(e *Expr) *Expr {
	b.spend(e.Offset, 1+sizeOf(e)/4)
	return e.Rewrite(func(part *Expr) *Expr {
		if replacement := b.replaced[ColumnOf(part)]; replacement != nil {
			return b.current(b.useAt(replacement, part.Offset))
		}
		return nil
	})
}

func (b *binder) currentConditions(conditions []*Expr) (current []*Expr) {
	for _, e := range conditions {
		current = append(current, conjuncts(b.current(e))...)
	}
	return current
}

// substitute puts values in place of a relation's own columns.
func (b *binder) substitute(e *Expr, r *Relation, values []*Expr) *Expr {
	return e.Rewrite(func(part *Expr) *Expr {
		if column := ColumnOf(part); column != nil && column.Of == r {
			return b.useAt(values[column.Position], part.Offset)
		}
		return nil
	})
}

func (r *Relation) definitions() (values []*Expr) {
	for _, column := range r.Columns {
		values = append(values, column.Value)
	}
	return values
}

// push returns r under some conditions, with each of those and of its own as low as it can stand.
// padded says that an outer join above r can put NULLs in place of its rows.
func (b *binder) push(r *Relation, conditions []*Expr, padded bool) *Relation {
	conditions = b.currentConditions(conditions)
	switch r.Op {
	case Table:
		conditions = slices.DeleteFunc(conditions, func(e *Expr) bool {
			return slices.ContainsFunc(r.Columns[:FirstDeclared], func(c *Column) bool { return isOperator(e, "not") && Same(e.Args[0], operator("is null", c.At(0))) })
		})
	case Filter:
		return b.push(r.Inputs[0], slices.Concat(r.Conditions, conditions), padded)
	case Join:
		return b.pushJoin(r, conditions, padded)
	case Union:
		for i, arm := range r.Arms {
			var own []*Expr
			for _, e := range conditions {
				own = append(own, b.substitute(b.use(e), r, arm))
			}
			r.Inputs[i] = b.push(r.Inputs[i], own, false)
		}
		conditions = nil
	case Compute, Group, Window, Top:
		if top, rest := b.firstRows(r, conditions); top != nil {
			r, conditions = top, rest
		}
		var below []*Expr
		conditions = slices.DeleteFunc(conditions, func(e *Expr) bool {
			passes := r.letsPass(e)
			if passes {
				below = append(below, b.substitute(e, r, r.definitions()))
			}
			return passes
		})
		r.Inputs[0] = b.push(r.Inputs[0], below, padded && r.Op != Group)
		if r.Op == Compute && !padded {
			return b.inline(r)
		}
		r = mergeTops(r)
	}
	r.rewriteOwn(b.current)
	return b.computed(b.filter(b.computed(r), b.currentConditions(conditions)...))
}

// rewriteOwn changes only r's own expressions.
func (r *Relation) rewriteOwn(change func(*Expr) *Expr) {
	alone := *r
	alone.Inputs = nil
	alone.rewrite(change)
}

// inline removes an operator, and has its columns replaced by their values.
func (b *binder) inline(r *Relation) *Relation {
	for _, column := range r.Columns {
		b.replaced[column] = column.Value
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
func (b *binder) firstRows(r *Relation, conditions []*Expr) (*Relation, []*Expr) {
	if r.Op != Window || len(r.Columns) != 1 || r.Columns[0].Value.Text != "row_number" {
		return nil, nil
	}
	number, one := r.Columns[0], &Expr{Kind: syntax.Number, Offset: r.Offset, Text: "1"}
	i := b.indexOf(conditions, operator("=", number.At(r.Offset), one))
	if i < 0 {
		return nil, nil
	}
	b.replaced[number] = b.unified(one, number.At(r.Offset))[0]
	top := b.top(r.Inputs[0], slices.Clone(number.Value.Over.Partition), slices.Clone(number.Value.Over.Order), 1, 0)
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
