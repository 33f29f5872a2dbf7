package typing

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/syntax"
)

var typesByName = map[string]uint32{
	"bool": boolean, "text": text, "varchar": pgtype.VarcharOID, "int2": int2, "int4": int4, "int8": int8, "numeric": numeric, "float4": float4, "float8": float8,
	"date": date, "timestamp": timestamp, "timestamptz": timestamptz, "interval": interval, "oid": pgtype.OIDOID, syntax.Moment: timestamptz,
}

func (t *typer) values(list []*syntax.Expr, in *scope) []value {
	values := make([]value, len(list))
	for i, e := range list {
		values[i] = t.value(e, in)
	}
	return values
}

func (t *typer) condition(e *syntax.Expr, in *scope) {
	if e != nil {
		t.settle(t.value(e, in), boolean)
	}
}

func (t *typer) value(e *syntax.Expr, in *scope) value {
	if own := t.parameterAt(e); own != nil {
		return value{e, *own}
	}
	kind, isTyped := t.typed[e]
	if !isTyped {
		kind = t.typeOf(e, in)
		t.typed[e] = kind
		t.noteMove(e)
	}
	return value{e, kind}
}

func (t *typer) typeOf(e *syntax.Expr, in *scope) uint32 {
	switch e.Kind {
	case syntax.Number:
		return typeOfNumber(e.Text)
	case syntax.Boolean:
		return boolean
	case syntax.Column:
		column := in.find(e)
		t.dates[e] = column.Dates
		return column.Type
	case syntax.Cast:
		cast := t.values(e.Args[:1], in)
		t.noteReals(e.Text == "float8", cast...)
		t.note(cast[0], func(p *Literal) { p.IsCast = true })
		return t.settleAll(cast, typesByName[e.Text])
	case syntax.Case:
		if ends := t.values(t.overlaps[e], in); len(ends) > 0 {
			t.settleAll(ends, instantFor(ends))
			return boolean
		}
		var results []value
		for i, arm := range e.Args {
			if i%2 == 1 || i == len(e.Args)-1 {
				results = append(results, t.value(arm, in))
			} else {
				t.condition(arm, in)
			}
		}
		return t.unify(results...)
	case syntax.Operator:
		return t.operator(e, in)
	case syntax.Call:
		return t.call(e, in)
	case syntax.Nested:
		columns := t.subquery(e.Query, in)
		if e.Text == "" && len(columns) > 0 {
			t.dates[e] = columns[0].Dates
			return columns[0].Type
		}
		for _, tested := range e.Args {
			for i, part := range t.values(partsOf(tested), in) {
				if i < len(columns) {
					t.settle(part, columns[i].Type)
				}
			}
		}
		return boolean
	}
	return unknown
}

func typeOfNumber(digits string) uint32 {
	if _, err := strconv.ParseInt(digits, 10, 32); err == nil {
		return int4
	}
	if _, err := strconv.ParseInt(digits, 10, 64); err == nil {
		return int8
	}
	return numeric
}

// partsOf returns the terms of a list in parentheses, or else e alone.
func partsOf(e *syntax.Expr) []*syntax.Expr {
	if e.Kind == syntax.Operator && e.Text == "row" {
		return e.Args
	}
	return []*syntax.Expr{e}
}

func (t *typer) operator(e *syntax.Expr, in *scope) uint32 {
	switch e.Text {
	case "and", "or", "not":
		for _, term := range e.Args {
			t.condition(term, in)
		}
	case "=", "<>", "<", "<=", ">", ">=", "is distinct from":
		t.compare(e.Args, in)
	case "in":
		t.list(e.Args[0], e.Args[1:], in)
	case "like", "ilike", "~", "~*":
		t.settleAll(t.values(e.Args, in), text)
	case "||":
		return t.settleAll(t.values(e.Args, in), text)
	case "^":
		return t.inexact(t.values(e.Args, in))
	case "+", "-", "*", "/", "%":
		return t.arithmetic(e, t.value(e.Args[0], in), t.value(e.Args[1], in))
	default:
		t.values(e.Args, in)
	}
	return boolean
}

func (t *typer) compare(sides []*syntax.Expr, in *scope) {
	rows := make([][]Column, len(sides))
	for i, side := range sides {
		for _, v := range t.values(partsOf(side), in) {
			rows[i] = append(rows[i], Column{Type: v.kind, value: v.Expr})
		}
	}
	if slices.ContainsFunc(rows, func(row []Column) bool { return len(row) == 1 && slices.Contains(times, row[0].Type) }) {
		for i, side := range sides {
			if parameter := t.shifted[side]; parameter != nil {
				*t.parameterAt(parameter), t.Literals[parameter.Offset] = date, Literal{Type: date}
				t.typed[side], rows[i][0].Type = date, date
			}
		}
	}
	t.stacked(rows...)
	// Two reals compare as their doubles do. But a quoted literal beside a real becomes one, and so do the other items of a list.
	compared := t.values(sides, in)
	isUntyped := func(v value) bool { return v.kind == unknown }
	isNoReal := func(v value) bool { return v.kind != float4 }
	t.noteReals(!slices.ContainsFunc(compared, isUntyped) && (len(sides) == 2 || !slices.ContainsFunc(compared[1:], isNoReal)), compared...)
}

// noteShift records the parameter of a sum such as $1 - 6, if only that sum makes it an integer. PostgreSQL would refuse to
// compare it with a date. The planner takes that, so compare then makes the parameter a date.
func (t *typer) noteShift(e *syntax.Expr, from, by value) {
	switch {
	case e.Text != "+" && e.Text != "-" || by.kind != int4:
	case from.kind == unknown && t.parameterAt(from.Expr) != nil:
		t.shifted[e] = from.Expr
	case t.shifted[from.Expr] != nil:
		t.shifted[e] = t.shifted[from.Expr]
	}
}

// list types IN. The items that read no column get one type, and each other item is compared by itself.
func (t *typer) list(tested *syntax.Expr, items []*syntax.Expr, in *scope) {
	if constants := slices.DeleteFunc(slices.Clone(items), t.readsColumn); len(constants) > 0 {
		t.compare(slices.Insert(constants, 0, tested), in)
	}
	for _, item := range items {
		if t.readsColumn(item) {
			t.compare([]*syntax.Expr{tested, item}, in)
		}
	}
}

func (t *typer) readsColumn(e *syntax.Expr) bool {
	reads, known := t.reading[e]
	if !known {
		reads = e.Kind == syntax.Column || slices.ContainsFunc(e.Parts(), t.readsColumn)
		t.reading[e] = reads
	}
	return reads
}

// inexact types the arguments of a function that exists only for numeric and for floats.
func (t *typer) inexact(args []value) uint32 {
	if widest(float8, args...) == numeric {
		return t.settleAll(args, numeric)
	}
	t.noteReals(true, args...)
	return t.settleAll(args, float8)
}

// arithmetic also types what PostgreSQL calls ambiguous and the planner takes, such as day + $1.
func (t *typer) arithmetic(e *syntax.Expr, a, b value) uint32 {
	isTime := func(v value) bool { return slices.Contains(times, v.kind) }
	if e.Text == "+" && isTime(b) || e.Text == "*" && a.kind == interval {
		a, b = b, a
	}
	switch {
	case b.kind == interval && e.Text == "*":
		t.note(a, func(p *Literal) { p.Multiplies, p.Sample = true, "1" })
		if e.Offset == a.Offset { // the parser's spelling of make_interval
			t.settle(a, int4)
		} else {
			t.settle(a, float8)
		}
		return interval
	case b.kind == interval && a.kind != interval:
		return t.settleAll([]value{a}, widest(timestamp, a, value{kind: timestamp}))
	case e.Text == "-" && (isTime(b) || isTime(a) && b.kind == unknown):
		common := t.unify(a, b)
		if t.SubtractsInstants = t.SubtractsInstants || common == timestamptz; common == date {
			return int4
		}
		return interval
	case a.kind == date:
		t.settle(b, int4)
		return date
	case isTime(a):
		t.settle(b, interval)
		return a.kind
	}
	if t.noteShift(e, a, b); e.Text == "+" {
		t.noteShift(e, b, a)
	}
	isNegation := e.Text == "-" && a.Kind == syntax.Number && a.Text == "0" // as the parser spells it
	if (a.kind == float4) != (b.kind == float4) && a.kind != unknown && b.kind != unknown && !isNegation {
		t.noteReals(true, a, b)
		return float8
	}
	return t.settleAll([]value{a, b}, widest(numeric, a, b))
}
