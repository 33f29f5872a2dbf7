package tree

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"ration/internal/query/syntax"
)

// printer writes a tree so that two are written alike only if they mean the same. It leaves out what
// a spelling chooses freely: aliases, the order of conditions, and which way round a comparison stands.
type printer struct {
	numbers    map[*Relation]int
	aggregates []*Aggregate
}

func newPrinter() *printer { return &printer{numbers: map[*Relation]int{}} }

// String writes the query's normal form. Spellings of one question have the same.
func (q *Query) String() string {
	var parts []string
	for _, a := range q.Aggregates {
		parts = append(parts, newPrinter().aggregate(a, q.Outer == nil))
	}
	if q.Outer != nil {
		p := newPrinter()
		p.aggregates = q.Aggregates
		parts = append(parts, "from "+p.relation(q.Outer.Input)+p.items(q.Outer.Items, true))
	}
	return strings.Join(parts, "\n") + q.statistic
}

func (p *printer) aggregate(a *Aggregate, named bool) string {
	s := a.Select
	text := "from " + p.relation(a.Input)
	if s.Where != nil {
		text += " where" + p.set(conjuncts(s.Where))
	}
	if text += " by" + p.list(s.GroupBy) + p.items(s.Items, named); s.Having != nil {
		text += " having" + p.set(conjuncts(s.Having))
	}
	return text + p.top(s.OrderBy, s.Limit, s.Skip)
}

func (p *printer) items(items []syntax.Item, named bool) string {
	var texts []string
	for _, item := range items {
		if texts = append(texts, p.expression(item.Expr)); named {
			texts = append(texts, strconv.Quote(item.Name))
		}
	}
	return " select" + enclose(texts)
}

func (p *printer) top(order []syntax.Order, limit, skip int) string {
	if len(order) == 0 && limit == syntax.NoLimit && skip == 0 {
		return ""
	}
	return fmt.Sprintf(" order%s%s limit %d skip %d", p.list(SortKeys(order)), directions(order...), limit, skip)
}

// SortKeys returns the expressions that an ORDER BY sorts by.
func SortKeys(order []syntax.Order) (keys []*Expr) {
	for _, term := range order {
		keys = append(keys, term.Expr)
	}
	return keys
}

var (
	opNames   = strings.Fields("table public noisy filter compute join group window top union vocabulary")
	kindNames = strings.Fields("inner left full semi anti mark")
)

func (p *printer) relation(r *Relation) string {
	name, parts := opNames[r.Op], []string(nil)
	for _, input := range r.Inputs {
		parts = append(parts, p.relation(input))
	}
	if len(r.Columns) > 0 {
		p.numbers[r] = len(p.numbers)
	}
	switch r.Op {
	case Table:
		return strconv.Quote(r.Table.Name)
	case Public:
		parts = append(parts, fmt.Sprintf("%d %x", len(r.Rows), r.digest()))
		for _, column := range r.Columns {
			parts = append(parts, column.Variable.Type.String(), strconv.Itoa(column.Variable.Places()))
		}
	case Vocabulary:
		parts = append(parts, r.source.String())
	case Noisy:
		parts = append(parts, strconv.Itoa(slices.Index(p.aggregates, r.Aggregate)))
	case Join:
		name, parts = kindNames[r.Kind], append(parts, p.set(r.Conditions))
	case Filter:
		parts = append(parts, p.set(r.Conditions))
	case Top:
		parts = append(parts, p.set(r.Partition)+p.top(r.Order, r.Limit, r.Skip))
	case Union:
		for _, arm := range r.Arms {
			parts = append(parts, p.list(arm))
		}
	default:
		parts = append(parts, p.list(r.definitions()[:r.Keys]), p.list(r.definitions()[r.Keys:]))
	}
	return name + enclose(parts)
}

func enclose(texts []string) string { return "(" + strings.Join(texts, " ") + ")" }

func (p *printer) each(list []*Expr) (texts []string) {
	for _, e := range list {
		texts = append(texts, p.expression(e))
	}
	return texts
}

func (p *printer) list(list []*Expr) string { return enclose(p.each(list)) }

func (p *printer) set(list []*Expr) string {
	return enclose(slices.Sorted(slices.Values(p.each(list))))
}

func (p *printer) expression(e *Expr) string {
	switch column := ColumnOf(e); {
	case column != nil && column.Of.Op == Table:
		return fmt.Sprintf("#%d.%q", p.numbers[column.Of], column.Name)
	case column != nil:
		return fmt.Sprintf("#%d.%d", p.numbers[column.Of], column.Position)
	case isOperator(e, "=", "<>", "and", "or"):
		return shortened(e.Text + p.set(e.Args))
	case isOperator(e, ">", ">="):
		return p.expression(operator("<"+e.Text[1:], e.Args[1], e.Args[0]))
	}
	text := strconv.Itoa(int(e.Kind)) + strconv.Quote(e.Text)
	if f := formOf(e); f != (form{}) {
		text += strconv.Quote(fmt.Sprint(f))
	}
	return shortened(text + p.list(e.Parts()))
}

// shortened returns a long text's hash, so that a deep expression is not copied again at each of its levels.
func shortened(text string) string {
	if len(text) <= 256 {
		return text
	}
	return fmt.Sprintf("$%x", sha256.Sum256([]byte(text)))
}
