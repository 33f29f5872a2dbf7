package query

import (
	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// Column describes one column of a result.
type Column struct {
	Name string
	Type expr.Type
	// HasInterval is set for a noisy number.
	HasInterval bool
}

// Describe returns the names and types of a statement's result. Prepare may still refuse the statement.
func (s *Statement) Describe(dataset *schema.Dataset) (columns []Column, err error) {
	defer syntax.Catch(s.tree.SQL, &err)
	if s.ReadsOnlyLookups(dataset) {
		return columnsOf(s.bindPublic(dataset)), nil
	}
	bound := s.bind(dataset)
	if bound.Outer != nil {
		return columnsOf(bound.outline()), nil
	}
	p := bound.planner(day.Range{})
	p.unchecked = true
	p.rowBinder("WHERE").Condition(p.tree.Where)
	p.bindResult()
	for _, o := range p.outputs {
		columns = append(columns, Column{o.name, o.value.Type, o.noisy && o.value.Type.IsNumber()})
	}
	return columns, nil
}

func columnsOf(program *tree.Program) (columns []Column) {
	for _, c := range program.Columns {
		columns = append(columns, Column{c.Name, c.Value.Type, c.Noisy && c.Value.Type.IsNumber()})
	}
	return columns
}

// ColumnsOf returns the columns of one of a dataset's lookups or tables. A table's are the unit, any day, and then the declared ones.
func ColumnsOf(dataset *schema.Dataset, name string) (columns []Column) {
	table := dataset.Table(name)
	if table == nil {
		for _, c := range dataset.Lookup(name).Columns {
			columns = append(columns, Column{Name: c.Name, Type: tree.TypeOf(c.Type)})
		}
		return columns
	}
	columns = []Column{{Name: table.Unit.Column, Type: expr.Text}}
	if table.HasEvents() {
		columns = append(columns, Column{Name: table.Day.Column, Type: expr.Date})
	}
	for i := range table.Columns {
		columns = append(columns, Column{Name: table.Columns[i].Name, Type: tree.TypeOf(table.Columns[i].Type)})
	}
	return columns
}

// PicksRows reports whether noisy values decide which rows the answer has, so that its intervals are widened.
func (p *Plan) PicksRows() bool { return p.hasPickedIntervals() }
