package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// A Reference says what the name of a column resolved to.
type Reference struct {
	Offset int    // of the name
	Depth  int    // of the query that has the column, counted outwards from the one with the name
	Column string // its own name, before any renaming; empty for an expression
}

// references collects what a binder has resolved. A nil one collects nothing.
type references struct {
	list []Reference
	// unread has the WITH queries that nothing has read yet, in the order in which they were met.
	unread []*syntax.Common
}

func (r *references) add(name *Expr, depth int, found *Expr) {
	if r == nil {
		return
	}
	reference := Reference{Offset: name.Offset, Depth: depth}
	if column := ColumnOf(found); column != nil {
		reference.Column = column.Name
	}
	r.list = append(r.list, reference)
}

func (r *references) define(commons []*syntax.Common) {
	if r != nil {
		r.unread = append(r.unread, commons...)
	}
}

func (r *references) read(common *syntax.Common) {
	if r != nil {
		r.unread = slices.DeleteFunc(r.unread, func(other *syntax.Common) bool { return other == common })
	}
}

// referToWindows notes the names in a WINDOW clause, which no call may use. It leaves the SELECT as it was.
func (k *selectBinder) referToWindows(s *syntax.Select) {
	if k.references == nil {
		return
	}
	aside := &selectBinder{binder: k.binder, Result: k.Result, scope: k.scope}
	for _, window := range s.Windows {
		for _, term := range slices.Concat(window.Partition, SortKeys(window.Order)) {
			aside.resolve(term, anyValue)
		}
	}
}

// ReferencesIn resolves every name in some views, also those in a WITH query or a window that nothing reads, which Bind skips.
func ReferencesIn(views []*syntax.Common, dataset *schema.Dataset, rules *expr.Rules, spent func(steps int)) []Reference {
	b, found := newBinder(dataset, rules, spent), &references{unread: slices.Clone(views)}
	for b.references = found; len(found.unread) > 0; {
		last := found.unread[len(found.unread)-1] // which may read the earlier ones
		found.read(last)
		b.selection(last.Query, b.defined[last])
	}
	return found.list
}
