package cohort

import (
	"errors"
	"fmt"
	"slices"

	"ration/internal/scan"
	"ration/internal/schema"
)

// Limits on a program's size. A shared expression counts each time that it is used.
const (
	maxNodes = 2000
	maxTerms = 50_000  // expressions and their arguments
	maxItems = 1 << 22 // spans, and values of public rows
	maxWidth = 1000    // columns of a node
	// maxReadDays lets a row's day share a word with its patient.
	maxReadDays = 1 << (32 - shelfBits)
)

// ErrTooLarge marks a program that has a meaning, but is too long, or could need too much memory or too large a number.
var ErrTooLarge = errors.New("the query is too large")

// validator refuses a program that has no meaning. It keeps the first fault that it finds.
type validator struct {
	tables       []*schema.Schema
	widths       map[*Node]int
	terms, items int
	err          error
}

func validate(tables []*schema.Schema, p *Program) error {
	v := &validator{tables: tables, widths: map[*Node]int{}}
	width := v.node(p.Root)
	for _, anchor := range p.Anchors {
		if v.node(anchor); v.err == nil {
			v.require(anchor.Op == Read && hasDays(tables[anchor.Table]), "an anchor is not a read of a table with days")
		}
	}
	v.fit(len(p.Columns) <= maxWidth, "columns")
	for _, c := range p.Columns {
		v.expr(c.Value, width)
		v.require(1 <= c.Size && c.Size <= schema.MaxSize, "a column has no codes, or too many")
	}
	v.optional(p.Day, width)
	l := p.Limits
	v.require(min(l.RowsPerDay, l.Days, l.Groups, l.RowsPerGroup, l.Rows) >= 0, "a limit is negative")
	if v.require(p.Scan != nil, "it has no scan") {
		v.scan(p.DerivedTable(), p.Scan)
	}
	return v.err
}

func (v *validator) scan(table *schema.Schema, s *scan.Scan) {
	if _, v.err = scan.Check(table, s); v.err != nil {
		return
	}
	v.filter(s.Where)
	keys := slices.Clone(s.Keys)
	for _, m := range s.Measures {
		if v.filter(m.Where); v.count(1, 0) && m.Bins != nil {
			keys = append(keys, *m.Bins)
		}
	}
	for _, key := range keys {
		v.count(1+len(key.Cases), len(key.Bands))
		for _, c := range key.Cases {
			v.filter(c.When)
		}
	}
}

// require reports whether all is well so far.
func (v *validator) require(holds bool, otherwise string) bool {
	if !holds && v.err == nil {
		v.err = errors.New("check program: " + otherwise)
	}
	return v.err == nil
}

func (v *validator) fit(holds bool, what string) bool {
	if !holds && v.err == nil {
		v.err = fmt.Errorf("%w: it has too many %s", ErrTooLarge, what)
	}
	return v.err == nil
}

// node returns the number of columns that a node yields.
func (v *validator) node(n *Node) int {
	if width, seen := v.widths[n]; seen || !v.require(n != nil && n.Op < operators, "an operator is missing or unknown") {
		return width
	}
	if v.widths[n] = 0; !v.fit(len(v.widths) <= maxNodes, "steps") || !v.require(takesInputs(n.Op, len(n.Inputs)), "an operator has the wrong number of inputs") {
		return 0
	}
	widths, seen := each(n.Inputs, v.node), 0
	for _, width := range widths {
		seen += width
	}
	v.expressions(n, seen)
	switch n.Op {
	case Read:
		v.read(n)
	case Union:
		v.require(slices.Min(widths) == slices.Max(widths), "the arms of a union differ in their columns")
	case Expand, LeftExpand:
		v.public(n)
	case Top:
		v.require(n.Count >= 0, "a count is negative")
	default:
	}
	if v.err != nil {
		return 0
	}
	width := n.widthOver(widths)
	v.fit(width <= maxWidth, "columns")
	v.widths[n] = width
	return width
}

func takesInputs(op Operator, count int) bool {
	switch op {
	case Read:
		return count == 0
	case Union:
		return count >= 1
	case Semi, Anti, Attach, Join, LeftJoin, FullJoin:
		return count == 2
	default:
		return count == 1
	}
}

func (v *validator) expressions(n *Node, width int) {
	v.optional(n.Where, width)
	for _, e := range n.Values {
		v.expr(e, width)
	}
	for _, s := range n.Order {
		v.expr(s.Value, width)
	}
	for _, a := range n.Aggregates {
		v.optional(a.Value, width)
		allowed := a.Function <= Max
		if n.Op == Window {
			allowed = a.Function < functions && a.Function != CountDistinct
		}
		v.require(allowed, "a function is unknown, or not for its operator")
		v.require(-Unbounded <= min(a.Frame.From, a.Frame.To) && max(a.Frame.From, a.Frame.To) <= Unbounded, "a frame is too long")
	}
}

func (v *validator) read(n *Node) {
	if !v.require(0 <= n.Table && n.Table < len(v.tables), "the dataset has no such table") {
		return
	}
	table := v.tables[n.Table]
	v.require(hasDays(table) || n.Stored == nil, "a read of a table of patients has a filter")
	v.scan(table, &scan.Scan{Days: daysOf(table, n), Where: n.Stored})
	v.fit(daysOf(table, n).Len() <= maxReadDays, "days")
	for _, c := range n.Columns {
		v.require(0 <= c && c < len(table.Columns) || c == scan.DayColumn && hasDays(table), "the table has no such column")
	}
}

// filter counts the terms of a filter that scan.Check has accepted. That checks only the parts that are used.
func (v *validator) filter(f *scan.Filter) {
	if f == nil {
		return
	}
	combines := f.Op == scan.OpAnd || f.Op == scan.OpOr || f.Op == scan.OpNot
	v.require((combines || len(f.Children) == 0) && (f.Op == scan.OpAtMost || len(f.Terms) == 0), "a filter has parts that it does not use")
	if v.count(1+len(f.Terms), len(f.Spans)) {
		for _, child := range f.Children {
			v.filter(child)
		}
	}
}

func (v *validator) count(terms, items int) bool {
	v.terms, v.items = v.terms+terms, v.items+items
	return v.fit(v.terms <= maxTerms, "terms") && v.fit(v.items <= maxItems, "listed values")
}

func (v *validator) public(n *Node) {
	if !v.require(len(n.Public) > 0 && len(n.Public[0]) >= len(n.Values), "a public relation has no rows, or too few columns") {
		return
	}
	for _, row := range n.Public {
		v.count(0, 1+len(row))
		v.require(len(row) == len(n.Public[0]), "public rows differ in length")
		v.numbers(row...)
	}
}

func (v *validator) numbers(values ...int64) {
	for _, value := range values {
		v.fit(value == Null || -MaxValue <= value && value <= MaxValue, "digits in a number")
	}
}

func (v *validator) optional(e *Expr, width int) {
	if e != nil {
		v.expr(e, width)
	}
}

func (v *validator) expr(e *Expr, width int) {
	if !v.require(e != nil && e.Kind.Takes(len(e.Args)), "an expression is missing, unknown or has the wrong number of arguments") ||
		!v.count(1, len(e.Spans)) {
		return
	}
	v.require(e.Kind != Field || 0 <= e.Value && e.Value < int64(width), "an expression names a column that is not there")
	v.numbers(e.Value)
	for i, span := range e.Spans {
		v.require(span.First <= span.Last && (i == 0 || e.Spans[i-1].Last < span.First), "spans are not ascending and disjoint")
		v.numbers(span.Value)
	}
	for _, arg := range e.Args {
		v.expr(arg, width)
	}
}

// Takes reports whether an expression of this kind may have so many arguments.
func (kind Kind) Takes(count int) bool {
	switch kind {
	case Constant, Field:
		return count == 0
	case IsNull, Not, In, Map, MonthOf, FirstDayOf:
		return count == 1
	case And, Or, Coalesce, Least, Greatest:
		return count >= 1
	case Case:
		return count%2 == 1
	default:
		return kind < kinds && count == 2
	}
}
