package query

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// AccessDenied is the code of CheckAccess's refusals.
const AccessDenied = "access_denied"

// CheckAccess refuses a statement that may read a hidden table, lookup or column. It goes by the statement's
// words alone, before any planning, so that a statement means the same to everybody who may send it.
//
// A star may pass a hidden column on, as in FROM (SELECT * FROM visits) AS v, as long as nothing then uses that
// column. journal/access.md argues that the walk finds every use.
func (s *Statement) CheckAccess(hidden schema.Hidden) (err error) {
	defer syntax.Catch(s.tree.SQL, &err)
	w := accessWalk{hidden: hidden, met: map[*syntax.Expr]bool{}, commons: map[*syntax.Common][]string{}, pauser: pauser{sharer: s.sharer}}
	useAll(w.query(s.tree, nil), syntax.Nowhere)
	return nil
}

type accessWalk struct {
	met     map[*syntax.Expr]bool
	hidden  schema.Hidden
	commons map[*syntax.Common][]string // the hidden columns that each WITH query passes on
	pauser  pauser
}

// A carrier is a source in FROM that has hidden columns.
type carrier struct {
	alias   string
	columns []string
}

// carriedBy returns the hidden columns of the carriers with an alias, or of all of them if that is empty.
func (w *accessWalk) carriedBy(carriers []carrier, alias string) (columns []string) {
	for _, c := range carriers {
		if alias == "" || strings.EqualFold(alias, c.alias) {
			columns = append(columns, c.columns...)
		}
	}
	w.pauser.count(len(carriers) + len(columns))
	slices.Sort(columns)
	return slices.Compact(columns)
}

// useAll is for a place that uses columns without naming them.
func useAll(hiddenColumns []string, offset int) {
	if len(hiddenColumns) > 0 {
		syntax.Refuse(AccessDenied, offset, "this uses all columns of a table, and you may not query some of them: name the columns that you need")
	}
}

func (w *accessWalk) useName(scope []carrier, alias, name string, offset int) {
	for _, c := range scope {
		w.pauser.count(1 + len(c.columns)/8)
		if (alias == "" || strings.EqualFold(alias, c.alias)) && slices.ContainsFunc(c.columns, spelledAs(name)) {
			syntax.Refuse(AccessDenied, offset, "you may not query the column %.80q: ask a steward for access; "+
				"if you mean another of that name, put its table before it, or rename it", name)
		}
	}
}

// spelledAs matches in both ways that binding does. They differ for a few letters outside ASCII.
func spelledAs(written string) func(declared string) bool {
	lower := strings.ToLower(written)
	return func(declared string) bool { return declared == lower || strings.EqualFold(declared, written) }
}

// query checks a query, and returns the hidden columns that its stars pass on.
func (w *accessWalk) query(s *syntax.Select, outer []carrier) (passed []string) {
	for _, common := range s.With {
		w.commons[common] = w.query(common.Query, outer)
		if common.Columns != nil {
			useAll(w.commons[common], syntax.Nowhere)
		}
	}
	if both := s.Combination; both != nil {
		useAll(w.query(both.Left, outer), both.Offset)
		useAll(w.query(both.Right, outer), both.Offset)
	}
	own := w.source(s.From, outer)
	scope := slices.Concat(outer, own)
	terms := slices.Clone(s.DistinctOn)
	for _, term := range s.OrderBy {
		terms = append(terms, term.Expr)
	}
	byPosition := slices.ContainsFunc(terms, func(e *syntax.Expr) bool { return e.Kind == syntax.Number })
	var stars []carrier
	for _, item := range s.Items {
		if item.Expr.Kind == syntax.Star && !s.Distinct && s.GroupBy == nil && !byPosition {
			stars = append(stars, carrier{columns: w.carriedBy(own, item.Expr.Table)})
		} else {
			w.expression(item.Expr, scope)
		}
	}
	for _, e := range slices.Concat(terms, s.GroupBy, slices.Concat(s.Values...), []*syntax.Expr{s.Where, s.Having}) {
		w.expression(e, scope)
	}
	return w.carriedBy(stars, "")
}

// source checks what stands after FROM, which may be nil, and returns its carriers.
func (w *accessWalk) source(s *syntax.Source, outer []carrier, beside ...carrier) (carriers []carrier) {
	if s == nil {
		return nil
	}
	var columns []string
	switch {
	case s.Join != "":
		carriers = w.join(s, outer, beside)
		if s.Alias == "" && s.Columns == nil {
			return carriers
		}
		columns = w.carriedBy(carriers, "")
	case s.Common != nil:
		columns = w.commons[s.Common]
	case s.Query != nil && s.Lateral:
		columns = w.query(s.Query, slices.Concat(outer, beside))
	case s.Query != nil:
		columns = w.query(s.Query, outer)
	case s.Call != nil:
		w.expression(s.Call, slices.Concat(outer, beside))
	default:
		columns = w.stored(s)
	}
	if s.Columns != nil {
		useAll(columns, s.Offset)
	}
	if len(columns) == 0 {
		return nil
	}
	return []carrier{{s.Alias, columns}}
}

func (w *accessWalk) join(s *syntax.Source, outer, beside []carrier) []carrier {
	left := w.source(s.Left, outer, beside...)
	both := slices.Concat(left, w.source(s.Right, outer, slices.Concat(beside, left)...))
	if len(both) > mostCarriers {
		syntax.Refuse(syntax.TooComplex, s.Offset, "this joins too many tables: join at most %d in one FROM", mostCarriers)
	}
	if s.Natural {
		useAll(w.carriedBy(both, ""), s.Offset)
	}
	for _, name := range s.Using {
		w.useName(both, "", name, s.Offset)
	}
	w.expression(s.On, slices.Concat(outer, beside, both))
	return both
}

// mostCarriers bounds the walk's work, which is free.
const mostCarriers = 64

// stored returns the hidden columns of a table.
func (w *accessWalk) stored(s *syntax.Source) (columns []string) {
	if w.hidden.Covers(s.Table, "") {
		syntax.Refuse(AccessDenied, s.Offset, "you may not query %.80q: ask a steward for access", s.Table)
	}
	for _, part := range w.hidden {
		if strings.EqualFold(part.Table, s.Table) {
			columns = append(columns, part.Column)
		}
	}
	return columns
}

// expression checks an expression, which may be nil.
func (w *accessWalk) expression(e *syntax.Expr, scope []carrier) {
	if e == nil || w.isRepeated(e) {
		return
	}
	switch {
	case e.Kind == syntax.Column:
		w.useName(scope, e.Table, e.Text, e.Offset)
	case e.Kind == syntax.Star:
		useAll(w.carriedBy(scope, e.Table), e.Offset)
	case e.Clauses != nil && e.Query != nil:
		if passed := w.query(e.Query, scope); e.Text != "exists" {
			useAll(passed, e.Offset)
		}
	}
	for _, part := range e.Parts() {
		w.expression(part, scope)
	}
}

// isRepeated reports whether the walk has met e before. The parser shares parts, as of x BETWEEN 1 AND 2, so nesting could double the work at each level.
func (w *accessWalk) isRepeated(e *syntax.Expr) bool {
	if e.Args == nil && e.Clauses == nil {
		return false
	}
	met := w.met[e]
	w.met[e] = true
	return met
}

// HasHidden reports whether a shared table is of a hidden table, or has a hidden column.
func (t *SharedTable) HasHidden(hidden schema.Hidden) bool {
	isHidden := func(a axis) bool { return hidden.Covers(t.schema.Name, t.schema.Columns[a.column].Name) }
	return hidden.Covers(t.schema.Name, "") || slices.ContainsFunc(t.axes, isHidden)
}
