package query

import (
	"ration/internal/day"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/study"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
	"ration/internal/vocabulary"
)

// Column describes one column of a result.
type Column struct {
	Name string
	Type expr.Type
	// HasInterval is set for a noisy number or date, and for a percentile of a text.
	HasInterval bool
}

// describe calls an integer a Bigint if it may not fit in 32 bits, which is what a driver would read it into.
func describe(name string, value *expr.Node, noisy bool) Column {
	if value.MayPassInt32() {
		return Column{name, expr.Bigint, noisy}
	}
	return Column{name, value.Type, noisy && (value.Type.IsNumber() || answer.IsRanked(value))}
}

// valueOfSlot replaces an aggregate that gives one of its argument's values, such as MAX, by that argument.
func (b *selectBinder) valueOfSlot(n *expr.Node) *expr.Node {
	if i := n.Reads - b.FirstSlot(); n.Op == expr.Variable && i >= 0 && i < len(b.aggregates) && b.aggregates[i].Discrete {
		return b.aggregates[i].argument.StandIn(n.Reads)
	}
	return nil
}

// Describe returns the names and types of a statement's result. Prepare may still refuse the statement.
func (s *Statement) Describe(dataset *schema.Dataset) (columns []Column, err error) {
	defer syntax.Catch(s.tree.SQL, &err)
	if s.ReadsOnlyLookups(dataset) {
		return columnsOf(s.bindPublic(dataset)), nil
	}
	bound := s.bind(dataset)
	if bound.statistic != nil {
		for _, c := range study.ColumnsOf(bound.statistic, bound.lowered(bound.Aggregates[0], day.Range{}).Inputs) {
			columns = append(columns, Column{c.Name, c.Type, c.HasInterval})
		}
		return columns, nil
	} else if bound.Outer != nil {
		return columnsOf(bound.outline()), nil
	}
	p := bound.planner(day.Range{})
	p.unchecked = true
	p.binding.rowBinder("WHERE").Condition(p.tree.Where)
	p.binding.bindResult()
	for _, o := range p.result.Columns {
		columns = append(columns, describe(o.Name, o.Value.Rewrite(p.binding.valueOfSlot), o.Noisy))
	}
	return columns, nil
}

func columnsOf(program *tree.Program) (columns []Column) {
	for _, c := range program.Columns {
		columns = append(columns, describe(c.Name, c.Value, c.Noisy))
	}
	return columns
}

// ColumnsOf returns the columns of one of a dataset's lookups or tables. A table's are the unit, any day, and then the declared ones.
func ColumnsOf(dataset *schema.Dataset, name string) (columns []Column) {
	table := dataset.Table(name)
	if t, found := vocabulary.TableNamed(name); found && dataset.IsVocabularyTable(name) {
		for _, c := range t.Columns() {
			columns = append(columns, describe(c.Name, tree.VocabularyVariable(c, 0), false))
		}
		return columns
	}
	if table == nil {
		lookup := dataset.Lookup(name)
		for i, variable := range tree.VariablesOf(lookup) {
			columns = append(columns, describe(lookup.Columns[i].Name, variable, false))
		}
		return columns
	}
	columns = []Column{{Name: table.Unit.Column, Type: expr.Text}}
	if table.HasEvents() {
		columns = append(columns, Column{Name: table.Day.Column, Type: expr.Date})
	}
	for i := range table.Columns {
		columns = append(columns, describe(table.Columns[i].Name, tree.VariableOf(&table.Columns[i], 0, syntax.Nowhere), false))
	}
	return columns
}
