package query

import (
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// An analyst who asks about one facility may go on to ask about the other 199, one by one. A
// quote tells them when a single query with GROUP BY would do, and finds that out by planning it.

// sameWithin is how far two costs, or two noises, may differ and still be called about the same.
// A job without a slice spends up to 1% more of its charge on time than one with a slice.
const sameWithin = 1.02

// ColumnOfOneValue returns the column of which the plan counts just one value, or nil.
// Of several such columns it returns the one with the most values.
func (p *Plan) ColumnOfOneValue() *schema.Column {
	if slices.ContainsFunc(p.Parts(), func(part *Plan) bool { return part.Program != nil }) {
		return nil
	}
	slice := p.Slice
	if slice == "" && p.outer == nil {
		slice = sliceOf(p.table, p.Scan) // a very cheap job is charged without its slice
	}
	if values := slice.Ranges(); len(values) == 1 && values[0].First == values[0].Last {
		return &p.table.Columns[positionOf(p.table, slice)]
	}
	return nil
}

// CostsTheSameGroupedBy reports whether the plan's statement would have about the same cost and
// noise with GROUP BY a column in place of WHERE's conditions on that column.
func (p *Plan) CostsTheSameGroupedBy(column string, statement *Statement, dataset *schema.Dataset, ask privacy.Ask) bool {
	if !statement.tree.Flat {
		return false
	}
	tree, finder := *statement.tree, columnFinder{column, map[*syntax.Expr]columnReads{}}
	tree.Where = finder.withoutItsTerms(tree.Where)
	tree.GroupBy = append(slices.Clone(tree.GroupBy), &syntax.Expr{Kind: syntax.Column, Text: column})
	usesColumn := func(item syntax.Item) bool { return item.Expr.Kind != syntax.Column && finder.reads(item.Expr).this }
	if tree.Limit != syntax.NoLimit || tree.Skip > 0 || finder.reads(tree.Where).this || slices.ContainsFunc(tree.Items, usesColumn) {
		return false // the answer would still lack some values
	}
	grouped, err := Prepare(&Statement{tree: &tree, sampler: statement.sampler, sharer: statement.sharer, daily: statement.daily, lanes: statement.lanes}, dataset, p.Days, ask)
	asAccurate := func(all, one privacy.Noise) bool {
		return all.Mechanism == one.Mechanism && all.Scale <= sameWithin*one.Scale
	}
	return err == nil && float64(grouped.Cost) <= sameWithin*float64(p.Cost) && slices.EqualFunc(grouped.Noises, p.Noises, asAccurate)
}

// columnReads says whether an expression names one column, and whether it names others.
type columnReads struct{ this, others bool }

// columnFinder looks for one column in expressions. It remembers each result, since expressions share their parts.
type columnFinder struct {
	column string
	found  map[*syntax.Expr]columnReads
}

func (f columnFinder) reads(e *syntax.Expr) columnReads {
	reads, known := f.found[e]
	if e == nil || known {
		return reads
	}
	if e.Kind == syntax.Column {
		reads = columnReads{this: e.Text == f.column, others: e.Text != f.column}
	} else if e.Clauses != nil {
		reads = f.reads(e.Filter)
	}
	for _, argument := range e.Args {
		inside := f.reads(argument)
		reads = columnReads{reads.this || inside.this, reads.others || inside.others}
	}
	f.found[e] = reads
	return reads
}

// withoutItsTerms leaves out the terms of an AND that read the column and no other. It returns nil if none is left.
func (f columnFinder) withoutItsTerms(condition *syntax.Expr) *syntax.Expr {
	switch reads := f.reads(condition); {
	case reads.this && !reads.others:
		return nil
	case !reads.this || condition.Kind != syntax.Operator || condition.Text != "and":
		return condition
	}
	rest := *condition
	rest.Args = nil
	for _, term := range condition.Args {
		if kept := f.withoutItsTerms(term); kept != nil {
			rest.Args = append(rest.Args, kept)
		}
	}
	if len(rest.Args) == 1 {
		return rest.Args[0]
	}
	return &rest
}
