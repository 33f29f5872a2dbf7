package tree

import (
	"slices"

	"ration/internal/query/expr"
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

// binder is the state of one call of Bind.
type binder struct {
	dataset *schema.Dataset
	query   *Query
	rules   *expr.Rules
	spent   func(steps int)

	relations, columns int // made so far
	terms, steps       int // left
	longest            int // see allowFor
	castSteps          int // taken, see checkCasts
	recheckSteps       int // taken, see checkRounding
	spellingSteps      int // taken, see checkingSpelling

	showsPublic bool // see BindPublic
	isOuter     bool // see Query.Compile
	addsNoise   bool // see Program

	// defined has the scope in which each WITH query stands.
	defined map[*syntax.Common]*scope
	// replaced has what took the place of the columns of each operator that was simplified away.
	replaced map[*Column]*Expr
}

// Bind gives a statement its meaning in a dataset. It tells spent of its work as it goes, in steps of about 40 ns.
func Bind(statement *syntax.Select, dataset *schema.Dataset, rules *expr.Rules, spent func(steps int)) *Query {
	b := newBinder(dataset, rules, spent)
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
	b.query.Terms = maxTerms - b.terms
	return b.query
}

// BindPublic is Bind for a statement that names no table of patients. It returns the program that gives its rows, and needs no Results.
func BindPublic(statement *syntax.Select, dataset *schema.Dataset, spent func(steps int)) *Program {
	b := newBinder(dataset, &expr.Rules{Sampler: expr.NewestSampler}, spent)
	b.showsPublic, b.steps = true, maxPublicSteps
	b.query.Outer = b.selection(statement, nil)
	b.compute(b.query.Outer)
	program := b.query.Compile(nil, spent)
	b.spend(syntax.Nowhere, program.Steps)
	return program
}

func newBinder(dataset *schema.Dataset, rules *expr.Rules, spent func(steps int)) *binder {
	return &binder{
		dataset: dataset, query: &Query{sampler: rules.Sampler}, rules: rules, spent: spent, terms: maxTerms, steps: maxSteps,
		defined: map[*syntax.Common]*scope{}, replaced: map[*Column]*Expr{},
	}
}

func refuseOnlyPublic(offset int) {
	syntax.Refuse(syntax.Unsupported, offset, "this depends only on public tables, which are part of the schema: count a table of patients' rows by them")
}

func (b *binder) spend(offset, steps int) {
	if b.steps -= steps; b.steps < 0 {
		syntax.Refuse(syntax.TooComplex, offset, "this would take too long to plan: use fewer subqueries, and join public tables only on equal columns")
	}
	b.spent(steps)
}

// allowFor adds the steps for a lookup or a list of codes of some length, if it is the longest so far.
func (b *binder) allowFor(length int) {
	b.steps += stepsPerLookupRow * max(0, length-b.longest)
	b.longest = max(b.longest, length)
}

func (b *binder) addTerms(offset, terms int) {
	if b.terms -= terms; b.terms < 0 {
		syntax.Refuse(syntax.TooComplex, offset, "the query has too many terms once its subqueries are written out: name fewer columns, or use each WITH query less often")
	}
	b.spent(terms)
}

// use counts one more place where an expression is written out.
func (b *binder) use(e *Expr) *Expr {
	b.addTerms(e.Offset, sizeOf(e))
	return e
}

func (b *binder) relation(op Op, offset int, inputs ...*Relation) *Relation {
	if b.relations++; b.relations > maxRelations {
		syntax.Refuse(syntax.TooComplex, offset, "the query has too many tables and joins once its subqueries are written out: use each WITH query less often")
	}
	return &Relation{Op: op, Offset: offset, Inputs: inputs}
}

// addColumn gives a relation one more column, with the type of a node.
func (b *binder) addColumn(r *Relation, name string, like *expr.Node) *Column {
	b.addTerms(r.Offset, 1)
	b.columns++
	return r.addColumn(name, like, b.columns-1)
}

// define gives a relation one more column, with a Value.
func (b *binder) define(r *Relation, name string, value *Expr) *Expr {
	column := b.addColumn(r, name, b.variableFor(value))
	column.Value, column.Role, column.timestamp = value, RoleOf(value), isTimestamp(value)
	return column.At(value.Offset)
}

// selection binds any query. Its expressions may read the columns of outer, which is nil at the top.
func (b *binder) selection(s *syntax.Select, outer *scope) (result *Result) {
	b.addTerms(syntax.Nowhere, 1+len(s.With))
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

// filter keeps the rows that pass some conditions. Until simplify pushes them down, conditions stand as high as they can,
// so that a join finds those that correlate its right input at the top of that input.
func (b *binder) filter(r *Relation, conditions ...*Expr) *Relation {
	if len(conditions) == 0 {
		return r
	}
	if r.Op != Filter {
		r = &Relation{Op: Filter, Offset: conditions[0].Offset, Inputs: []*Relation{r}}
	}
	r.Conditions = append(r.Conditions, conditions...)
	return r
}

// unfiltered undoes filter.
func unfiltered(r *Relation) (*Relation, []*Expr) {
	if r.Op == Filter {
		return r.Inputs[0], r.Conditions
	}
	return r, nil
}

// join completes a Join whose Kind and Conditions are set.
func (b *binder) join(join, left, right *Relation) *Relation {
	var above, own []*Expr
	if join.Kind != Full {
		left, above = unfiltered(left)
		right, own = unfiltered(right)
	}
	join.Inputs, join.Conditions = []*Relation{left, right}, slices.Concat(join.Conditions, own)
	refuseMixing(join)
	if join.Kind == Inner {
		above, join.Conditions = slices.Concat(above, join.Conditions), nil
	}
	return b.filter(join, above...)
}

func refuseMixing(r *Relation) {
	if r.has(Table) && r.has(Noisy) {
		syntax.Refuse(syntax.Subquery, r.Offset, "this compares a patient's rows with a statistic of all patients: "+
			"ask for that statistic first, and write its value into the query, or take it for each patient, with GROUP BY on the patient")
	}
}

// top sorts and cuts a relation. A sort alone matters only where it can reach the answer.
func (b *binder) top(r *Relation, partition []*Expr, order []syntax.Order, limit, skip int) *Relation {
	if partition == nil && limit == syntax.NoLimit && skip == 0 && (order == nil || !r.has(Noisy) && !b.showsPublic) {
		return r
	}
	top := b.relation(Top, r.Offset, r)
	top.Partition, top.Order, top.Limit, top.Skip = partition, order, limit, skip
	return top
}
