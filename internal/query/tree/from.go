package tree

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
)

// source binds what stands after FROM. The outer of the scope that it returns is outer. Only what is
// LATERAL may read beside, which has the sources before this one too.
func (b *binder) source(s *syntax.FromItem, outer, beside *scope) (*Relation, *scope) {
	var result *Result
	switch {
	case s == nil:
		return b.oneRow(syntax.Nowhere), &scope{outer: outer}
	case s.Join != "":
		joined, names := b.joinSources(s, outer, beside)
		if s.Alias == "" {
			return joined, names
		}
		result = &Result{joined, names.columns}
	case s.Common != nil:
		b.references.read(s.Common)
		result = b.selection(s.Common.Query, b.defined[s.Common])
		result.rename(s.Common.Columns, s.Offset)
	case s.Query != nil && s.Lateral:
		result = b.selection(s.Query, beside)
	case s.Query != nil:
		result = b.selection(s.Query, outer)
	case s.Call != nil:
		result = b.series(s.Call, s.Alias, beside)
	default:
		result = b.stored(s)
	}
	result.rename(s.Columns, s.Offset)
	return result.Input, &scope{outer, result.Items, []namedTable{{s.Alias, slices.Clone(result.Items)}}}
}

func (r *Result) rename(names []string, offset int) {
	if len(names) > len(r.Items) {
		syntax.Refuse(syntax.UnknownColumn, offset, "this has %d columns, and %d names are given for them: remove some", len(r.Items), len(names))
	}
	for i, name := range names {
		r.Items[i].Name = name
	}
}

// all returns a relation's own columns as a Result.
func (r *Relation) all() *Result {
	result := &Result{Input: r}
	for _, column := range r.Columns {
		if isStoredDay := r.Op == Table && column.Position == DayPosition; !isStoredDay || r.Table.HasEvents() {
			result.Items = append(result.Items, syntax.Item{Expr: column.At(r.Offset), Name: column.Name})
		}
	}
	return result
}

// stored binds the name of a table or a lookup.
func (b *binder) stored(s *syntax.FromItem) *Result {
	if s.Dataset == "" || s.Dataset == b.dataset.Name {
		if table := b.dataset.Table(s.Table); table != nil {
			r := b.relation(Table, s.Offset)
			r.setTable(table, b.columns)
			b.addTerms(s.Offset, len(r.Columns))
			b.columns += len(r.Columns)
			return r.all()
		}
		if lookup := b.dataset.Lookup(s.Table); lookup != nil {
			return b.lookup(lookup, s.Offset).all()
		}
		if b.dataset.IsVocabularyTable(s.Table) {
			return b.vocabularyTable(s)
		}
	}
	var names []string
	for _, table := range b.dataset.Tables {
		names = append(names, table.Name)
	}
	names = append(names, b.dataset.PublicTables()...)
	syntax.Refuse(syntax.UnknownDataset, s.Offset, "a query reads one dataset, and %s has no such table: write FROM %s", b.dataset.Name, strings.Join(names, " or "))
	return nil
}

var joinKinds = map[string]JoinKind{"inner": Inner, "left": Left, "right": Left, "full": Full}

func (b *binder) joinSources(s *syntax.FromItem, outer, beside *scope) (*Relation, *scope) {
	left, leftNames := b.source(s.Left, outer, beside)
	if s.Join == "right" || s.Join == "full" {
		left = b.pad(left, leftNames)
	} else {
		beside = &scope{beside, leftNames.columns, leftNames.tables}
	}
	right, rightNames, within := b.rowSeries(s.Right, outer, beside)
	if right == nil {
		right, rightNames = b.source(s.Right, outer, beside)
	}
	if s.Join == "left" || s.Join == "full" {
		right = b.pad(right, rightNames)
	}
	for _, table := range rightNames.tables {
		if table.alias != "" && leftNames.own(&Expr{Table: table.alias}) != nil {
			syntax.Refuse(syntax.AmbiguousName, s.Right.Offset, "FROM has two tables named %s: give one an alias", table.alias)
		}
	}

	join := b.relation(Join, s.Offset)
	names := &scope{outer: outer, tables: slices.Concat(leftNames.tables, rightNames.tables)}
	join.Kind = joinKinds[s.Join]
	names.columns, join.Conditions = b.merge(s, leftNames.columns, rightNames.columns)
	on := &selectBinder{binder: b, scope: names}
	join.Conditions = slices.Concat(join.Conditions, within, on.conditions(s.On, "ON"))
	if s.Join == "right" {
		left, right = right, left
	}
	if join.Kind == Inner {
		on.Input = b.join(join, left, right)
		on.attachSubqueries()
		return on.Input, names
	}
	for _, subquery := range on.subqueries {
		switch {
		case !b.relationReads(subquery, left):
			right = b.attach(subquery, right)
		case !b.relationReads(subquery, right):
			left = b.attach(subquery, left)
		default:
			syntax.Refuse(syntax.Subquery, subquery.Offset, "a subquery in the ON of an outer join can read only one side: write the join with EXISTS")
		}
	}
	return b.join(join, left, right), names
}

// merge returns the columns of a join, with those of USING first and only once, and the conditions that USING stands for.
func (b *binder) merge(s *syntax.FromItem, left, right []syntax.Item) (columns []syntax.Item, conditions []*Expr) {
	using := s.Using
	for _, column := range left {
		if s.Natural && b.named(right, column.Name, s.Offset) != nil {
			using = append(using, column.Name)
		}
	}
	for _, name := range using {
		named := &Expr{Text: name, Offset: s.Offset}
		first, second := b.column(&scope{columns: left}, named), b.column(&scope{columns: right}, named)
		conditions = append(conditions, operator("=", first, second))
		switch both := b.unified(first, second); s.Join {
		case "right":
			first = both[1]
		case "full":
			first = call("coalesce", both...)
			first.Bound = eitherSide{}
		default:
			first = both[0]
		}
		columns = append(columns, syntax.Item{Expr: first, Name: name})
	}
	b.spend(s.Offset, (len(left)+len(right))*(1+len(using)/8))
	others := slices.DeleteFunc(slices.Concat(left, right), func(column syntax.Item) bool { return slices.Contains(using, column.Name) })
	return append(columns, others...), conditions
}

// pad prepares a relation whose rows an outer join can replace with NULLs. An expression such as 1 AS flag must then
// be NULL too, so it can no longer be written out above the join, and becomes a column of a Compute.
func (b *builder) pad(r *Relation, names *scope) *Relation {
	r = b.materialize(r, names, func(e *Expr) bool { return isNullWhenPadded(e, r) })
	for _, column := range r.Visible() {
		column.paddings++
	}
	return r
}

// materialize makes each name of a scope stand for a new column of a Compute, unless its expression may stay.
func (b *builder) materialize(r *Relation, names *scope, mayStay func(*Expr) bool) *Relation {
	r, conditions := unfiltered(r)
	compute, computed := b.relation(Compute, r.Offset, r), map[*Expr]*Expr{}
	for _, table := range append([]namedTable{{columns: names.columns}}, names.tables...) {
		for i, item := range table.columns {
			if !mayStay(item.Expr) {
				if computed[item.Expr] == nil {
					computed[item.Expr] = b.define(compute, item.Name, item.Expr)
				}
				table.columns[i].Expr = computed[item.Expr]
			}
		}
		b.spend(r.Offset, len(table.columns)*(1+b.relations/8))
	}
	if compute.Columns != nil {
		r = compute
	}
	return b.filter(r, conditions...)
}

// isNullWhenPadded reports whether e is a column of r, and will stay one. Simplifying can turn the column of a Mark or a Window into a constant.
func isNullWhenPadded(e *Expr, r *Relation) bool {
	column := ColumnOf(e)
	return column != nil && column.Of.Op != Join && column.Of.Op != Window && r.contains(column.Of)
}
