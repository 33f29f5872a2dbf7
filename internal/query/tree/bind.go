package tree

import (
	"ration/internal/query/expr"
	"ration/internal/query/memo"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// Binding is free, so its limits are tight. A WITH query is bound anew for each use, and a named expression
// is written out for each use, so both can double at every level of nesting until they meet these.
const (
	maxRelations = 600
	// maxTerms counts the columns, and the parts of all expressions as they are written out.
	maxTerms = 100_000
	// maxSteps counts walks over expressions, and work on public rows. Each row of the longest lookup that is read adds stepsPerLookupRow.
	maxSteps, stepsPerLookupRow = 1_000_000, 40
	// maxPublicSteps takes the place of maxSteps in BindPublic, so that a whole lookup can be sorted.
	maxPublicSteps = 4 * maxSteps
)

// binder resolves a statement's names, and makes its relations. One call of Bind has one.
type binder struct {
	simplifier
	dataset *schema.Dataset
	// defined has the scope in which each WITH query stands.
	defined    map[*syntax.Common]*scope
	references *references // nil except in ReferencesIn
}

// Bind gives a statement its meaning in a dataset. It tells spent of its work as it goes, in steps of about 40 ns.
func Bind(statement *syntax.Select, dataset *schema.Dataset, rules *expr.Rules, spent func(steps int)) *Query {
	b := newBinder(dataset, rules, spent)
	if statement.Statistic != nil {
		statement = b.asAggregate(statement)
	}
	result := b.selection(statement, nil)
	switch offset := result.Items[0].Expr.Offset; {
	case result.Input.has(Table):
		syntax.Refuse(syntax.RawRows, offset, "rows cannot be selected, only statistics across patients: write COUNT(*), SUM or AVG in the outermost SELECT, "+
			"and GROUP BY its other columns, but not by the patient")
	case !result.Input.has(Noisy):
		refuseOnlyPublic(offset)
	}
	b.breakTiesAlike(result)
	b.simplify(result)
	b.finish(result, statement)
	if statement.Statistic != nil {
		b.query.checkStatistic(statement.Statistic)
	}
	b.query.Terms = maxTerms - b.terms
	return b.query
}

// BindPublic is Bind for a statement that names no table of patients. It returns the program that gives its rows, and needs no Results.
func BindPublic(statement *syntax.Select, dataset *schema.Dataset, audience memo.Audience, spent func(steps int)) *Program {
	b := newBinder(dataset, &expr.Rules{Sampler: expr.NewestSampler, Audience: audience}, spent)
	b.showsPublic, b.steps = true, maxPublicSteps
	b.query.Outer = b.selection(statement, nil)
	b.compute(b.query.Outer)
	program := b.query.Compile(nil, spent)
	if b.spend(syntax.Nowhere, program.Steps); program.MayRound {
		b.query.CheckRounding(program.Rules, nil, spent)
	}
	return program
}

// A Typed is a column of a subquery. Its Value has only a type.
type Typed struct {
	Name  string
	Value *expr.Node
}

// Describe binds a statement as the subquery of another, and returns its columns.
func Describe(statement *syntax.Select, dataset *schema.Dataset, audience memo.Audience, spent func(steps int)) (columns []Typed) {
	b := newBinder(dataset, &expr.Rules{Sampler: expr.NewestSampler, Audience: audience}, spent)
	for _, item := range b.selection(statement, nil).Items {
		columns = append(columns, Typed{item.Name, b.variableFor(item.Expr)})
	}
	return columns
}

func newBinder(dataset *schema.Dataset, rules *expr.Rules, spent func(steps int)) *binder {
	b := &binder{dataset: dataset, defined: map[*syntax.Common]*scope{}}
	b.builder = builder{compiler: compiler{rules: rules, spent: spent, steps: maxSteps}, query: &Query{sampler: rules.Sampler}, terms: maxTerms}
	b.replaced, b.vocabulary.declared = map[*Column]*Expr{}, dataset.Vocabulary
	return b
}

func refuseOnlyPublic(offset int) {
	syntax.Refuse(syntax.Unsupported, offset, "this depends only on public tables, which are part of the schema: count a table of patients' rows by them")
}

// selection binds any query. Its expressions may read the columns of outer, which is nil at the top.
func (b *binder) selection(s *syntax.Select, outer *scope) (result *Result) {
	b.addTerms(syntax.Nowhere, 1+len(s.With))
	b.references.define(s.With)
	for _, common := range s.With {
		b.defined[common] = outer
	}
	switch {
	case s.Combination != nil:
		result = b.combination(s.Combination, outer)
	case s.Values != nil:
		result = b.values(s.Values, outer)
	default:
		return b.plainSelect(s, outer)
	}
	k := &selectBinder{binder: b, scope: &scope{outer: outer, columns: result.Items}, Result: *result}
	k.bindOrder(s)
	for _, term := range k.order {
		refuseAggregates(term.Expr, "this ORDER BY")
	}
	k.attachSubqueries()
	result.Input = b.top(k.Input, nil, k.order, s.Limit, s.Skip)
	return result
}

// unfiltered undoes filter.
func unfiltered(r *Relation) (*Relation, []*Expr) {
	if r.Op == Filter {
		return r.Inputs[0], r.Conditions
	}
	return r, nil
}

func refuseMixing(r *Relation) {
	if r.has(Table) && r.has(Noisy) {
		syntax.Refuse(syntax.Subquery, r.Offset, "this compares a patient's rows with a statistic of all patients: "+
			"ask for that statistic first, and write its value into the query, or take it for each patient, with GROUP BY on the patient")
	}
}
