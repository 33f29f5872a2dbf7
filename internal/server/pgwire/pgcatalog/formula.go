package pgcatalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A formula is a compiled expression.
type formula struct {
	node  *expr.Node
	kind  uint32 // its type, of which node has only the class
	reads []int  // slots
}

// A term is an expression in forms that expr knows. Its kind is 0 if the class that expr finds is all of its type.
type term struct {
	*syntax.Expr
	kind uint32
}

// variable returns the node that reads a slot. The width that it gives a text makes a long pattern count as much work.
func variable(slot int, kind uint32) *expr.Node {
	const width = 256
	if class := classOf(kind); class != expr.Text {
		return expr.NewVariable(slot, class, 0, syntax.Nowhere)
	}
	return expr.NewTextVariable(slot, width, syntax.Nowhere)
}

func (m *machine) compile(e *syntax.Expr, in *scope) formula {
	firstRead := len(m.reads)
	f := m.bind(m.lower(e, in))
	f.reads = slices.Clip(m.reads[firstRead:])
	return f
}

func (m *machine) bind(t term) formula {
	steps := 10 * expr.MaxSize
	binder := expr.Binder{Steps: &steps, Spent: m.spend, Rules: &expr.Rules{Sampler: expr.NewestSampler}, Resolve: func(e *syntax.Expr) *expr.Node {
		n, isColumn := e.Bound.(name)
		if !isColumn {
			return nil
		}
		node := variable(n.slot, n.Type)
		node.Offset = e.Offset
		return node
	}}
	node := binder.Bind(t.Expr)
	return formula{node: node, kind: cmp.Or(t.kind, usualTypes[node.Type])}
}

// compileAs is compile for a place that takes one type.
func (m *machine) compileAs(e *syntax.Expr, in *scope, kind uint32) formula {
	f := m.compile(e, in)
	f.node = expr.Coerce(f.node, classOf(kind))
	return f
}

func (m *machine) compileAll(list []*syntax.Expr, in *scope) (formulas []formula) {
	for _, e := range list {
		formulas = append(formulas, m.compile(e, in))
	}
	return formulas
}

// closure returns a term that calls a function whenever its value is needed, and only then.
func (m *machine) closure(offset int, kind uint32, value func() expr.Value) term {
	computed := expr.ComputedFunction(strconv.Itoa(m.newSlot()), variable(0, kind), func(expr.Value) expr.Value { return value() })
	argument := name{Column: Column{Type: pgtype.Int4OID}, slot: anySlot}
	return term{computed.Of(offset, argument.at(offset)), kind}
}

// applied returns a term that is a function of some formulas' values, or NULL if any of them is.
func (m *machine) applied(offset int, kind uint32, args []formula, of func([]expr.Value) expr.Value) term {
	return m.closure(offset, kind, func() expr.Value {
		if values := m.values(args); !slices.Contains(values, expr.Null) {
			return of(values)
		}
		return expr.Null
	})
}

func (m *machine) column(n *name, offset int) term {
	m.reads = append(m.reads, n.slot)
	return term{n.at(offset), n.Type}
}

// lower replaces each part of an expression that expr does not know, or knows only within limits that suit a job, with a closure.
func (m *machine) lower(e *syntax.Expr, in *scope) term {
	m.compiled(1)
	switch {
	case e.Kind == syntax.Column:
		if found := in.find(e); found != nil {
			return m.column(found, e.Offset)
		} else if e.Table == "" && slices.Contains(keywordFunctions, e.Text) {
			return m.call(e, in)
		}
		syntax.Refuse(syntax.UnknownColumn, e.Offset, "column %.80q does not exist", strings.TrimPrefix(e.Table+"."+e.Text, "."))
	case e.Kind == syntax.Star:
		syntax.Refuse(syntax.Unsupported, e.Offset, "a whole row cannot stand here: name a column")
	case e.Kind == syntax.Nested:
		return m.subquery(e, in)
	case e.Kind == syntax.Cast:
		return m.cast(e, in)
	case e.Kind == syntax.Call && (e.Clauses != nil || slices.Contains(aggregateNames, e.Text)):
		return m.column(m.stage(e, in), e.Offset)
	case e.Kind == syntax.Call || e.Kind == syntax.Operator:
		if t := m.call(e, in); t.Expr != nil {
			return t
		}
	}
	plain, kind := *e, uint32(0)
	plain.Args = make([]*syntax.Expr, len(e.Args))
	args := make([]term, len(e.Args))
	for i, arg := range e.Args {
		args[i] = m.lower(arg, in)
	}
	for i, lowered := range m.forExpr(e, args) {
		if plain.Args[i] = lowered.Expr; mayBeResult(e, i) && lowered.kind != usualTypes[classOf(lowered.kind)] {
			kind = cmp.Or(kind, lowered.kind)
		}
	}
	return term{&plain, kind}
}

// mayBeResult reports whether an expression can have the value of one of its arguments, and so has that type.
func mayBeResult(e *syntax.Expr, argument int) bool {
	if e.Kind == syntax.Case {
		return argument%2 == 1 || argument == len(e.Args)-1
	}
	return e.Kind == syntax.Call && slices.Contains([]string{"coalesce", "nullif", "greatest", "least"}, e.Text)
}

func (m *machine) subquery(e *syntax.Expr, in *scope) term {
	firstRead, firstSlot := len(m.reads), len(m.slots)
	r := m.query(e.Query, in)
	needs := below(m.reads[firstRead:], firstSlot)
	rows, kind := onceUnless(len(needs) > 0, r.rows), known(r.columns[0].Type)
	if e.Text == "exists" {
		return m.closure(e.Offset, pgtype.BoolOID, func() expr.Value { return expr.Bool(len(rows()) > 0) })
	} else if len(r.columns) > 1 {
		syntax.Refuse(syntax.Subquery, e.Offset, "this subquery must have one column")
	}
	switch e.Text {
	case "array":
		return m.closure(e.Offset, arrayOf(kind), func() expr.Value { return m.array(firstColumn(rows()), kind) })
	case "":
		return m.closure(e.Offset, kind, func() expr.Value {
			found := firstColumn(rows())
			if len(found) > 1 {
				syntax.Refuse(syntax.Subquery, e.Offset, "more than one row returned by a subquery used as an expression")
			}
			return append(found, expr.Null)[0]
		})
	}
	return m.quantified(e.Args[0], e.Text, false, kind, in, func() []expr.Value { return firstColumn(rows()) })
}

// quantified compares an expression with any or all of a list's values.
func (m *machine) quantified(left *syntax.Expr, operator string, all bool, kind uint32, in *scope, list func() []expr.Value) term {
	element := name{Column: Column{Type: kind}, slot: m.newSlot()}
	test := m.compile(&syntax.Expr{Kind: syntax.Operator, Offset: left.Offset, Text: operator, Args: []*syntax.Expr{left, element.at(left.Offset)}}, in)
	return m.closure(left.Offset, pgtype.BoolOID, func() expr.Value {
		result := expr.Bool(all)
		for _, v := range list() {
			m.slots[element.slot] = v
			if passes := m.value(test); passes.IsNull() {
				result = expr.Null
			} else if passes.IsTrue() != all {
				return passes
			}
		}
		return result
	})
}

func (m *machine) cast(e *syntax.Expr, in *scope) term {
	if e.Text == syntax.Moment {
		return m.moment(e, in)
	}
	value, plain := m.lower(e.Args[0], in), *e
	plain.Args = append([]*syntax.Expr{value.Expr}, e.Args[1:]...)
	to, isKnown := typeNamed(e.Text)
	switch from := value.kind; {
	case !isKnown:
		syntax.Refuse(syntax.Unsupported, e.Offset, "type %.80q does not exist", e.Text)
	case e.Text == "interval" || strings.HasPrefix(e.Text, "timestamp"): // expr takes the latter for a date
		return term{Expr: &plain}
	case isNamer(to) || isNamer(from) && classOf(to) == expr.Text || isVector(from) && elementOf(to) != 0:
		f := m.bind(value)
		m.need = max(m.need, needOf(to))
		return m.applied(e.Offset, to, []formula{f}, func(v []expr.Value) expr.Value {
			if isVector(from) {
				return m.array(m.elements(v[0], from), elementOf(from))
			} else if isNamer(to) && f.node.Type.IsNumber() {
				return v[0]
			}
			return m.read(m.text(v[0], f.kind), to)
		})
	case isOpaque(to):
		m.need = max(m.need, needOf(elementOf(to)))
		return m.converted(value, to)
	}
	if plain.Text = types()[usualTypes[classOf(to)]].name; classOf(to) == expr.Text {
		plain.Text = "varchar" // which may have a length
	}
	return term{&plain, to}
}

// moment shows now(), moved by any whole days. It is the only time of day that the catalog knows.
func (m *machine) moment(e *syntax.Expr, in *scope) term {
	if !e.ReadsClock() {
		return term{Expr: e} // which expr refuses
	}
	return m.applied(e.Offset, pgtype.TimestamptzOID, []formula{m.compile(e.Args[0], in)}, func(v []expr.Value) expr.Value {
		return expr.String(v[0].DateText() + m.Now.Format(" 15:04:05.999999-07:00"))
	})
}
