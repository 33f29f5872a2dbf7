package tree

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
)

// scope has the names that an expression can use.
type scope struct {
	outer   *scope        // of the query around this one, or nil
	columns []syntax.Item // that a bare name or * can mean
	tables  []namedTable
}

type namedTable struct {
	alias   string
	columns []syntax.Item
}

// own returns the columns that a column or a star can mean without looking further out.
func (s *scope) own(e *Expr) []syntax.Item {
	if e.Table == "" {
		return s.columns
	}
	if i := slices.IndexFunc(s.tables, func(t namedTable) bool { return t.alias == e.Table }); i >= 0 {
		return s.tables[i].columns
	}
	return nil
}

// named returns the expression of the column with a name, or nil. A quoted name in another case will do if no column has it exactly.
func (b *binder) named(columns []syntax.Item, name string, offset int) (found *Expr) {
	b.spend(offset, 1+len(columns)/8)
	for _, column := range columns {
		if column.Name != name {
			continue
		}
		if found != nil && !Same(found, column.Expr) {
			syntax.Refuse(syntax.AmbiguousName, offset, "%.40q could mean two columns: put its table before it, or rename one with AS", name)
		}
		found = column.Expr
	}
	if lower := strings.ToLower(name); found == nil && lower != name {
		return b.named(columns, lower, offset)
	}
	return found
}

// column resolves a name, in the innermost scope that has it.
func (b *binder) column(innermost *scope, e *Expr) *Expr {
	var nearest []syntax.Item
	for s, depth := innermost, 0; s != nil && (nearest == nil || e.Table == ""); s, depth = s.outer, depth+1 {
		if found := b.named(s.own(e), e.Text, e.Offset); found != nil {
			b.references.add(e, depth, found)
			return b.useAt(found, e.Offset)
		}
		if nearest == nil {
			nearest = s.own(e)
		}
	}
	if e.Table != "" && nearest == nil {
		syntax.Refuse(syntax.UnknownColumn, e.Offset, "%s is not in FROM: join it, or use the alias that it has there", e.Table)
	}
	var names []string
	for _, column := range nearest {
		names = append(names, column.Name)
	}
	RefuseUnknownColumn(e, "FROM", names)
	return nil
}

// RefuseUnknownColumn refuses a name that is not among those of a table.
func RefuseUnknownColumn(e *Expr, table string, names []string) {
	if strings.HasPrefix(e.Text, "current_") || e.Text == "localtimestamp" {
		syntax.RefuseClock(e.Offset)
	}
	syntax.Refuse(syntax.UnknownColumn, e.Offset, "%s has no column %.40q: use one of %.2000s; text goes in single quotes", table, e.Text, strings.Join(names, ", "))
}
