package bounding

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/scan"
)

// This file is for an analysis with FindsEmpty, by which a query that could only count noise is refused.

// ofTest returns the results other than NULL that a test can have, given the domains of its arguments.
func (a *Analysis) ofTest(test *cohort.Expr, args []Domain) (results Domain) {
	if !a.FindsEmpty {
		return Between(0, 1)
	}
	mayBeFalse := func(d Domain) bool { return d.Has(0) }
	some := func(holds func(Domain) bool) bool { return slices.ContainsFunc(args, holds) }
	each := func(holds func(Domain) bool) bool { return !some(func(d Domain) bool { return !holds(d) }) }
	passes, fails := true, true
	switch test.Kind {
	case cohort.In:
		passes, fails = args[0].Within(Domain{Spans: test.Spans}).HasValues(), args[0].Within(Outside(test.Spans)).HasValues()
	case cohort.IsNull:
		fails = args[0].HasValues()
	case cohort.Not:
		passes, fails = some(mayBeFalse), some(Domain.HasNonZero)
	case cohort.And:
		passes, fails = each(Domain.HasNonZero), some(mayBeFalse)
	case cohort.Or:
		passes, fails = some(Domain.HasNonZero), each(mayBeFalse)
	case cohort.Equal:
		passes = args[0].Within(args[1]).HasValues()
	case cohort.Less, cohort.AtMost:
		low, _ := args[0].Ends()
		_, high := args[1].Ends()
		passes = each(Domain.HasValues) && (low < high || low == high && test.Kind == cohort.AtMost)
	}
	if passes {
		results = Between(1, 1)
	}
	if fails {
		results = results.union(Between(0, 0))
	}
	return results
}

// HasNonZero reports whether a test can be true, or a number add to a sum.
func (d Domain) HasNonZero() bool {
	low, high := d.Ends()
	return d.HasValues() && (low != 0 || high != 0)
}

// IsEmpty reports whether a node is known to yield no row.
func (a *Analysis) IsEmpty(node *cohort.Node) bool {
	isEmpty, known := a.empty[node]
	if a.spend(1); known {
		return isEmpty
	}
	switch node.Op {
	case cohort.Read:
		isEmpty = slices.ContainsFunc(a.Columns(node), Domain.isEmpty) || passesNothing(node.Stored)
	case cohort.Union, cohort.FullJoin:
		isEmpty = !slices.ContainsFunc(node.Inputs, func(input *cohort.Node) bool { return !a.IsEmpty(input) })
	case cohort.Filter, cohort.Join, cohort.Semi:
		isEmpty = a.matchesNothing(node)
	default:
		isEmpty = a.IsEmpty(node.Inputs[0])
	}
	a.empty[node] = isEmpty
	return isEmpty
}

func (a *Analysis) matchesNothing(node *cohort.Node) bool {
	return a.FindsEmpty && (slices.ContainsFunc(node.Inputs, a.IsEmpty) || node.Where != nil && !a.Of(node.Where, a.inputColumns(node)).HasNonZero())
}

func passesNothing(f *scan.Filter) bool {
	return f != nil && (f.Op == scan.OpFalse || f.Op == scan.OpIn && len(f.Spans) == 0 || f.Op == scan.OpAnd && slices.ContainsFunc(f.Children, passesNothing))
}

// ofNoValues returns the domain of an aggregate that meets no value.
func ofNoValues(function cohort.Function) Domain {
	if function == cohort.Exists || function == cohort.Count || function == cohort.CountDistinct {
		return Between(0, 0)
	}
	return Domain{Null: DeclaredNull}
}
