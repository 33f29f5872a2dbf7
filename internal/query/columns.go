package query

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// A storedColumn is a declared column, by the positions of its table and of itself. No update moves one.
type storedColumn struct{ table, column int }

// ReadsColumn reports whether a plan from Prepare reads a column of a table, whether by name, by position or through *.
func (p *Plan) ReadsColumn(table *schema.Schema, column int) bool {
	return slices.Contains(p.columns, storedColumn{table.Position, column})
}

// ReadsLookup is ReadsColumn for a lookup.
func (p *Plan) ReadsLookup(name string) bool {
	return slices.ContainsFunc(p.lookups, func(lookup *schema.Lookup) bool { return lookup.Name == name })
}

// columns returns those of the stored tables that the statement reads.
func (s *boundStatement) columns() (places []storedColumn) {
	for _, a := range s.Aggregates {
		terms := a.Terms()
		met := map[*syntax.Expr]bool{nil: true}
		for i := 0; i < len(terms); i++ {
			e := terms[i]
			if met[e] { // parts are shared
				continue
			}
			if at, isStored := storedColumnOf(e, a.Input.Table); isStored && !slices.Contains(places, at) {
				places = append(places, at)
			}
			if parts := e.Parts(); parts != nil {
				met[e], terms = true, append(terms, parts...)
			}
		}
	}
	return places
}

// storedColumnOf takes a bare name, which only a flat statement has, for a column of its only table.
func storedColumnOf(e *syntax.Expr, only *schema.Schema) (at storedColumn, isStored bool) {
	if column := tree.ColumnOf(e); column != nil && column.Of.Op == tree.Table {
		at = storedColumn{column.Of.Table.Position, column.Position - tree.FirstDeclared}
		return at, at.column >= 0
	} else if column == nil && e.Kind == syntax.Column && only != nil {
		at = storedColumn{only.Position, only.Index(strings.ToLower(e.Text))}
		return at, at.column >= 0
	}
	return at, false
}
