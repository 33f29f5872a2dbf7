package tree

import (
	"iter"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/memo"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/vocabulary"
)

// NewTable returns a relation with the rows of a table.
func NewTable(table *schema.Schema) *Relation {
	r := &Relation{Op: Table, Offset: syntax.Nowhere}
	r.setTable(table, 0)
	return r
}

func (r *Relation) setTable(table *schema.Schema, firstNumber int) {
	r.Table = table
	r.addColumn(table.Unit.Column, expr.NewTextVariable(0, 0, r.Offset), firstNumber).Role = Patient
	r.addColumn(table.Day.Column, expr.NewVariable(0, expr.Date, 0, r.Offset), firstNumber+DayPosition)
	for i := range table.Columns {
		declared := &table.Columns[i]
		column := r.addColumn(declared.Name, VariableOf(declared, 0, r.Offset), firstNumber+FirstDeclared+i)
		if declared.Type == schema.ID {
			column.Role = RoleOfID(declared)
		}
	}
}

// RoleOfID returns the role of a column of type id.
func RoleOfID(declared *schema.Column) Role {
	if declared.Shared {
		return SharedID
	}
	return ID
}

var types = map[schema.Type]expr.Type{
	schema.Integer: expr.Integer, schema.Concept: expr.Integer, schema.Decimal: expr.Numeric, schema.Boolean: expr.Boolean, schema.Date: expr.Date,
	schema.Category: expr.Text, schema.Text: expr.Text, schema.ID: expr.Text,
}

// VariableOf returns a variable that can hold a declared column's values.
func VariableOf(c *schema.Column, number, offset int) *expr.Node {
	if t := types[c.Type]; t != expr.Text {
		return expr.NewVariable(number, t, c.Places, offset).Within(reachOf(c))
	}
	return expr.NewTextVariable(number, widthOf(c), offset)
}

func reachOf(c *schema.Column) int64 {
	if c.Type == schema.Concept { // which drivers are to read as an integer of 32 bits
		return c.Max
	}
	return max(-c.Min, c.Min+int64(c.Size()))
}

var widthOf = memo.Of(func(c *schema.Column) (width int) {
	for _, value := range c.Values {
		width = max(width, expr.TextWidth(value))
	}
	return width
})

func (r *Relation) addColumn(name string, like *expr.Node, number int) *Column {
	column := &Column{Name: name, Number: number, Variable: like.StandIn(number), Of: r, Position: len(r.Columns)}
	r.Columns = append(r.Columns, column)
	return column
}

// IsTimestamp reports whether PostgreSQL gives the column that type. Its Variable is then a date.
func (c *Column) IsTimestamp() bool { return c.timestamp }

// Find returns the first of r and the relations under it that matches, or nil. It does not look into an Aggregate.
func (r *Relation) Find(matches func(*Relation) bool) *Relation {
	if matches(r) {
		return r
	}
	for _, input := range r.Inputs {
		if found := input.Find(matches); found != nil {
			return found
		}
	}
	return nil
}

// Walk yields r and the relations under it, each before its inputs.
func (r *Relation) Walk(yield func(*Relation) bool) {
	r.Find(func(next *Relation) bool { return !yield(next) })
}

func (r *Relation) has(op Op) bool {
	return r.Find(func(under *Relation) bool { return under.Op == op }) != nil
}

func (r *Relation) contains(other *Relation) bool {
	return r.Find(func(under *Relation) bool { return under == other }) != nil
}

func (r *Relation) isOneRow() bool {
	return (r.Op == Group || r.Op == Noisy) && r.Keys == 0 || r.Op == Public && len(r.Rows) == 1
}

func (r *Relation) isOfPatients() bool {
	r, _ = unfiltered(r)
	return r.Op == Table && r.Table.IsUndated()
}

// DisjointSpans returns a table whose spans are declared not to overlap, if r has each of them at most once and no other rows. Otherwise it returns nil.
func (r *Relation) DisjointSpans() *Relation {
	if table := r.onlyTable(); table != nil && table.Table.Day.Span.Disjoint {
		return table
	}
	return nil
}

// HasOneStoredRow reports whether r has only rows of a table that stores at most one of each patient, each at most once.
func (r *Relation) HasOneStoredRow() bool {
	table := r.onlyTable()
	return table != nil && table.Table.RowsPerPatient == 1
}

// onlyTable returns a table of which r has each row at most once, and no other rows, or else nil.
func (r *Relation) onlyTable() *Relation {
	switch {
	case r.Op == Table:
		return r
	case r.Op == Filter || r.Op == Compute || r.Op == Join && (r.Kind >= Semi || r.Kind != Full && r.Inputs[1].isOfPatients()):
		return r.Inputs[0].onlyTable()
	case r.Op == Join && r.Kind == Inner && r.Inputs[0].isOfPatients():
		return r.Inputs[1].onlyTable()
	}
	return nil
}

// expressionFields yields where each expression of r and the relations under it is kept.
func (r *Relation) expressionFields() iter.Seq[**Expr] {
	var places []**Expr
	for under := range r.Walk {
		for _, list := range append([][]*Expr{under.Conditions, under.Partition}, under.Arms...) {
			for i := range list {
				places = append(places, &list[i])
			}
		}
		for i := range under.Order {
			places = append(places, &under.Order[i].Expr)
		}
		for i := 0; i < len(under.Columns) && under.Columns[i].Value != nil; i++ {
			places = append(places, &under.Columns[i].Value)
		}
	}
	return slices.Values(places)
}

// rewrite changes each expression of r and the relations under it. A call of an aggregate stays one: only its parts change.
func (r *Relation) rewrite(change func(*Expr) *Expr) {
	for field := range r.expressionFields() {
		if IsAggregate(*field) {
			*field = (*field).Map(change)
		} else {
			*field = change(*field)
		}
	}
}

// readsAny reports whether e reads a column that is in r, or with inside false, one that is not.
func (cc *compiler) readsAny(e *Expr, r *Relation, inside bool) bool {
	steps := 0
	found := e.Find(func(part *Expr) bool {
		column := ColumnOf(part)
		steps++
		return column != nil && inside == (r.Find(func(under *Relation) bool { steps++; return under == column.Of }) != nil)
	})
	cc.spend(e.Offset, 1+steps/8)
	return found != nil
}

func (cc *compiler) reads(e *Expr, r *Relation) bool { return cc.readsAny(e, r, true) }

func (cc *compiler) readsOnly(e *Expr, r *Relation) bool { return !cc.readsAny(e, r, false) }

func (r *Relation) hasExpression(matches func(*Expr) bool) bool {
	for field := range r.expressionFields() {
		if matches(*field) {
			return true
		}
	}
	return false
}

func (cc *compiler) relationReads(reader, r *Relation) bool {
	return reader.hasExpression(func(e *Expr) bool { return cc.reads(e, r) })
}

// isCorrelated reports whether r reads a column of a query around it.
func (cc *compiler) isCorrelated(r *Relation) bool {
	return r.hasExpression(func(e *Expr) bool { return !cc.readsOnly(e, r) })
}

// equality is a condition that equates an expression of one relation with one that does not read it.
type equality struct{ own, other *Expr }

// equalities splits conditions into those that are an equality for r, and the rest.
func (cc *compiler) equalities(conditions []*Expr, r *Relation) (equal []equality, rest []*Expr) {
	for _, e := range conditions {
		own := -1
		if isOperator(e, "=") {
			own = slices.IndexFunc(e.Args, func(side *Expr) bool { return cc.reads(side, r) })
		}
		if own >= 0 && cc.readsOnly(e.Args[own], r) && !cc.reads(e.Args[1-own], r) {
			equal = append(equal, equality{e.Args[own], e.Args[1-own]})
		} else {
			rest = append(rest, e)
		}
	}
	return equal, rest
}

// matchesOnce reports whether at most one row of r can pass some conditions, for any values of the other columns that they read.
func (cc *compiler) matchesOnce(r *Relation, conditions []*Expr) bool {
	return cc.seemsToMatchOnce(r, conditions, false) && (cc.seemsToMatchOnce(r, conditions, true) || !cc.rules.Mends(expr.Sampler050))
}

// seemsToMatchOnce is matchesOnce if it is strict. Otherwise it has the fault of the samplers before Sampler050.
func (cc *compiler) seemsToMatchOnce(r *Relation, conditions []*Expr, strict bool) bool {
	equal, _ := cc.equalities(conditions, r)
	isLoose := func(key *Expr) bool {
		return !slices.ContainsFunc(equal, func(e equality) bool { return Same(e.own, key) })
	}
	switch r.Op {
	case Table:
		return r.Table.IsUndated() && !isLoose(r.all().expressions()[PatientPosition])
	case Union:
		return false
	case Vocabulary:
		return r.source == vocabulary.Concept && !isLoose(r.Columns[0].At(r.Offset))
	case Public:
		return len(r.Rows) <= 1 || slices.ContainsFunc(equal, func(e equality) bool { return cc.indexBy(r, e.own).most <= 1 })
	case Group, Noisy:
		return !slices.ContainsFunc(r.all().expressions()[:r.Keys], isLoose)
	case Top:
		if r.Limit <= 1 && !slices.ContainsFunc(r.Partition, isLoose) {
			return true
		}
	case Filter:
		conditions = slices.Concat(conditions, r.Conditions)
	case Join:
		if r.Kind == Full || r.Kind < Semi && !cc.seemsToMatchOnce(r.Inputs[1], r.Conditions, strict) {
			return false
		}
	}
	// A column that r adds, such as a window's value, differs among the input's rows. So a condition that reads one fixes nothing there.
	input := r.Inputs[0]
	isAdded := func(e *Expr) bool { return ColumnOf(e) != nil && cc.reads(e, r) && !cc.reads(e, input) }
	below := slices.DeleteFunc(slices.Clone(conditions), func(e *Expr) bool { return strict && e.Find(isAdded) != nil })
	return cc.seemsToMatchOnce(input, below, strict)
}
