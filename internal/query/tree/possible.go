package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/spanset"
	"ration/internal/vocabulary"
)

// resolver works out which concept IDs can matter in a column, from the conditions on it and on the columns that it is joined to.
// Each of its sets may have more IDs than that, and says nothing of NULL, or of a number that is no ID.
type resolver struct {
	*simplifier
	result  *Result
	parents map[*Relation]*Relation
	// asked has the columns whose IDs are being worked out. Meeting one again adds nothing.
	asked map[*Column]bool
}

func newResolver(sim *simplifier, result *Result) *resolver {
	v := &resolver{simplifier: sim, result: result, parents: map[*Relation]*Relation{}, asked: map[*Column]bool{}}
	for r := range result.Input.Walk {
		for _, input := range r.Inputs {
			v.parents[input] = r
		}
	}
	return v
}

// possible returns the IDs that an expression has in the rows of a relation that can reach the result. Dropping the other rows there would change nothing.
func (v *resolver) possible(e *Expr, at *Relation) []vocabulary.Span {
	column := ColumnOf(e)
	v.spend(e.Offset, 4)
	switch choices := choicesOf(e); {
	case column == nil && isConstant(e):
		return spansOf(v.typeOf(e).Value)
	case column == nil && choices[0] != e:
		var ids []vocabulary.Span
		for _, choice := range choices {
			own := v.possible(choice, at)
			if named := v.namedFor(choice, e, own); named != nil {
				own = named
			}
			ids = unionOfSpans(ids, own)
		}
		return ids
	case column == nil:
		return v.resultsOf(e)
	case v.asked[column] || !isWhole(column.Variable) || !at.contains(column.Of):
		return vocabulary.Everything
	}
	v.asked[column] = true
	defer delete(v.asked, column)
	return spanset.Intersection(v.given(column), v.passing(column, at))
}

// namedFor takes a column that is among an expression's choices, and has too many possible IDs to list.
// It returns those for which the conditions of CASE can choose it, if they are few enough. Otherwise it returns nil.
func (v *resolver) namedFor(choice, e *Expr, possible []vocabulary.Span) []vocabulary.Span {
	column := ColumnOf(choice)
	if column == nil || !isWhole(column.Variable) || widthOfSpans(possible) <= MostConceptGroups {
		return nil
	}
	var named []vocabulary.Span
	for _, conditions := range v.conditionsFor(choice, e) {
		ids := possible
		for _, condition := range conditions {
			ids = spanset.Intersection(ids, v.allowedBy(condition, column, &Relation{}))
		}
		named = unionOfSpans(named, ids)
	}
	if named == nil || widthOfSpans(named) > MostConceptGroups || !v.rules.Mends(expr.Sampler070) {
		return nil
	}
	return named
}

// conditionsFor returns, for each place where a part is among an expression's choices, the conditions that hold wherever it is chosen.
func (v *resolver) conditionsFor(choice, e *Expr) (places [][]*Expr) {
	if e == choice {
		return [][]*Expr{nil}
	}
	var earlier []*Expr // that the arms so far were not taken
	for i, arg := range e.Args {
		v.spent(1 + len(earlier))
		if !isChoice(e, i) {
			continue
		}
		own := earlier
		if e.Kind == syntax.Case && i%2 == 1 {
			own, earlier = append(slices.Clip(earlier), e.Args[i-1]), append(earlier, notTrue(e.Args[i-1])...)
		}
		for _, inner := range v.conditionsFor(choice, arg) {
			places = append(places, slices.Concat(own, inner))
		}
	}
	return places
}

// notTrue returns conditions that hold of a row's ID if a test is false or NULL.
func notTrue(test *Expr) (conditions []*Expr) {
	switch {
	case isOperator(test, "or"):
		for _, option := range test.Args {
			conditions = append(conditions, notTrue(option)...)
		}
		return conditions
	case isOperator(test, "not"):
		return []*Expr{operator("or", test.Args[0], operator("is null", test.Args[0]))}
	}
	return []*Expr{operator("or", operator("not", test), operator("is null", test))}
}

func isWhole(n *expr.Node) bool { return n.Type == expr.Integer || n.Type == expr.Bigint }

// choicesOf returns some parts of an expression such that it always has the value of one of them, or NULL. That may be only the whole.
func choicesOf(e *Expr) (choices []*Expr) {
	for i, arg := range e.Args {
		if isChoice(e, i) {
			choices = append(choices, choicesOf(arg)...)
		}
	}
	if choices == nil {
		return []*Expr{e}
	}
	return choices
}

// isChoice reports whether an expression can have the value of its argument at a position.
func isChoice(e *Expr, i int) bool {
	switch column := ColumnOf(e.Args[i]); e.Kind {
	case syntax.Case:
		return i%2 == 1 || i == len(e.Args)-1
	case syntax.Call:
		return e.Clauses == nil && (e.Text == "coalesce" || e.Text == "least" || e.Text == "greatest" || e.Text == "nullif" && i == 0)
	case syntax.Cast:
		return (e.Text == "int4" || e.Text == "int8") && column != nil && isWhole(column.Variable)
	default:
		return false
	}
}

// resultsOf returns the IDs that a function which a public table gave can have, such as the ancestor of a row's concept.
func (v *resolver) resultsOf(e *Expr) []vocabulary.Span {
	function, isComputed := e.Bound.(*expr.Computed)
	if !isComputed {
		return vocabulary.Everything
	}
	results, found := function.Results()
	if !found {
		return vocabulary.Everything
	}
	v.vocabulary.spend(e.Offset, len(results))
	return spansOf(results...)
}

// given returns the IDs that a column's own relation can give it.
func (v *resolver) given(column *Column) (ids []vocabulary.Span) {
	switch r := column.Of; {
	case r.Op == Public:
		values := make([]expr.Value, len(r.Rows))
		for i, row := range r.Rows {
			values[i] = row[column.Position]
		}
		v.vocabulary.spend(r.Offset, len(values))
		return spansOf(values...)
	case r.Op == Union:
		for i, arm := range r.Arms {
			ids = unionOfSpans(ids, v.possible(arm[column.Position], r.Inputs[i]))
		}
		return ids
	case r.Op == Noisy && column.Position < r.Keys:
		rows := &Result{r.Aggregate.Input, r.Aggregate.Select.Items}
		v.simplify(rows)
		r.Aggregate.Input = rows.Input
		return newResolver(v.simplifier, rows).possible(rows.Items[column.Position].Expr, rows.Input)
	case r.Op == Compute || r.Op == Group && column.Position < r.Keys:
		return v.possible(column.Value, r.Inputs[0])
	case column.Value != nil && picksValue(column.Value):
		// Dropping one of a patient's rows could change which is picked, so only the conditions below count.
		below := newResolver(v.simplifier, &Result{Input: r.Inputs[0]})
		return below.possible(column.Value.Args[0], r.Inputs[0])
	}
	return vocabulary.Everything
}

// picksValue reports whether a call of an aggregate or a window function gives one of its argument's values, or NULL.
func picksValue(call *Expr) bool {
	return call.Kind == syntax.Call && len(call.Args) == 1 && slices.Contains([]string{"min", "max", "lag", "lead", "first_value", "last_value"}, call.Text)
}

// passing returns the IDs that pass the conditions on a column. Up to a relation, those are all that its rows meet.
// Beyond it they count only while dropping a row there can do nothing but drop rows with the same ID.
func (v *resolver) passing(column *Column, at *Relation) []vocabulary.Span {
	ids, isBeyond := vocabulary.Everything, false
	for r := column.Of; v.parents[r] != nil; r = v.parents[r] {
		parent := v.parents[r]
		isRight := parent.Op == Join && parent.Inputs[1] == r
		if isBeyond = isBeyond || r == at; parent.Op == Filter || parent.Op == Join && parent.Kind != Full && (isRight || parent.Kind == Inner || parent.Kind == Semi) {
			for _, condition := range parent.Conditions {
				ids = spanset.Intersection(ids, v.allowedBy(condition, column, parent))
			}
		}
		switch {
		case parent.Op == Group || parent.Op == Union:
			values := parent.definitions()[:parent.Keys]
			if parent.Op == Union {
				values = parent.Arms[slices.Index(parent.Inputs, r)]
			}
			position := slices.IndexFunc(values, func(e *Expr) bool { return ColumnOf(e) == column })
			if position < 0 {
				return ids
			}
			column = parent.Columns[position]
		case isRight && parent.Kind >= Semi, isBeyond && (parent.Op == Window || parent.Op == Top || parent.Op == Join && (parent.Kind == Full || isRight && parent.Kind == Left)):
			return ids
		}
	}
	return ids
}

// allowedBy returns the IDs of a column for which a condition of a Filter or a Join can be true.
func (v *resolver) allowedBy(condition *Expr, column *Column, holder *Relation) (ids []vocabulary.Span) {
	isColumn := func(e *Expr) bool { return ColumnOf(e) == column }
	isOther := func(e *Expr) bool { return ColumnOf(e) != nil && !isColumn(e) }
	v.spend(condition.Offset, 1)
	switch parts := conjuncts(condition); {
	case condition.Find(isColumn) == nil:
	case len(parts) != 1 || parts[0] != condition:
		ids = vocabulary.Everything
		for _, part := range parts {
			ids = spanset.Intersection(ids, v.allowedBy(part, column, holder))
		}
		return ids
	case isOperator(condition, "or"):
		for _, option := range condition.Args {
			ids = unionOfSpans(ids, v.allowedBy(option, column, holder))
		}
		return ids
	case condition.Find(isOther) == nil:
		return v.passes(v.compile(layoutOf([]*Column{column}), condition)[0].Node)
	case isOperator(condition, "=") && slices.ContainsFunc(condition.Args, isColumn):
		other := condition.Args[1-slices.IndexFunc(condition.Args, isColumn)]
		if side := slices.IndexFunc(holder.Inputs, func(input *Relation) bool { return v.readsOnly(other, input) }); side >= 0 && isWhole(v.typeOf(other)) {
			return v.possible(other, holder.Inputs[side])
		}
	}
	return vocabulary.Everything
}

// passes returns the IDs for which a test of one variable can be true. It halves their range a few hundred times at most.
func (v *resolver) passes(test *expr.Node) (ids []vocabulary.Span) {
	if test.Op == expr.In && test.Args[0].Op == expr.Variable {
		v.vocabulary.spend(test.Offset, len(test.Set))
		return spansOf(test.Set...)
	}
	halvings := 200
	var cover func(first, last uint32)
	cover = func(first, last uint32) {
		v.vocabulary.spend(test.Offset, test.Size)
		v.spent(test.Size)
		switch truths := test.Bound([]expr.Range{expr.Between(expr.Whole(int64(first)), expr.Whole(int64(last)))}).Truths(); {
		case truths&expr.True == 0 && !test.Rounds:
		case truths == expr.True || first == last || halvings == 0:
			ids = append(ids, vocabulary.Span{First: first, Last: last})
		default:
			halvings--
			cover(first, first+(last-first)/2)
			cover(first+(last-first)/2+1, last)
		}
	}
	cover(0, vocabulary.MaxID)
	return unionOfSpans(ids, nil)
}

// besideConcepts asks whether each value of an expression is a stored concept, a public ID or NULL, and some are the first.
// It returns those public IDs, and the declared domain of each stored column, which may be empty. Otherwise it returns no domain.
func (v *resolver) besideConcepts(e *Expr) (public []vocabulary.Span, domains []string) {
	for sources := []*Expr{e}; len(sources) > 0; sources = sources[1:] {
		v.spend(e.Offset, 1)
		var values []expr.Value
		switch source, column := sources[0], ColumnOf(sources[0]); {
		case column == nil && isConstant(source):
			values = append(values, v.typeOf(source).Value)
		case column == nil && choicesOf(source)[0] != source:
			sources = append(sources, choicesOf(source)...)
		case column == nil && picksValue(source):
			sources = append(sources, source.Args[0])
		case column == nil || !isWhole(column.Variable):
			return nil, nil
		case column.Of.Op == Public:
			values = v.eachRow(column.Of, source)
		case column.Of.Op == Table && column.Position >= FirstDeclared && column.Of.Table.Columns[column.Position-FirstDeclared].Type == schema.Concept:
			domains = append(domains, column.Of.Table.Columns[column.Position-FirstDeclared].Domain)
		case sourcesOf(source) == nil:
			return nil, nil
		default:
			sources = append(sources, sourcesOf(source)...)
		}
		if slices.ContainsFunc(values, func(value expr.Value) bool { return !value.IsNull() && !isID(value) }) {
			return nil, nil
		}
		public = unionOfSpans(public, spansOf(values...))
	}
	return public, domains
}

func isID(value expr.Value) bool {
	return !value.IsNull() && value.Int() >= 0 && value.Int() <= vocabulary.MaxID && expr.Compare(expr.Whole(value.Int()), value) == 0
}

// A set of IDs is a list of ascending spans with gaps between them.

func spansOf(numbers ...expr.Value) []vocabulary.Span {
	spans := make([]vocabulary.Span, 0, len(numbers))
	for _, number := range numbers {
		if isID(number) {
			spans = append(spans, vocabulary.Span{First: uint32(number.Int()), Last: uint32(number.Int())})
		}
	}
	return unionOfSpans(spans, nil)
}

// unionOfSpans takes spans in any order.
func unionOfSpans(a, b []vocabulary.Span) []vocabulary.Span {
	return spanset.Of(slices.Concat(a, b))
}

func widthOfSpans(spans []vocabulary.Span) (width int) {
	for _, span := range spans {
		width += int(span.Last-span.First) + 1
	}
	return width
}
