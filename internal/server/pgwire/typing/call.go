package typing

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
)

// signature describes a function that has one form.
type signature struct {
	result uint32
	args   []uint32
}

func returns(result uint32, args ...uint32) signature { return signature{result, args} }

var signatures = map[string]signature{
	"count": returns(int8), "row_number": returns(int8), "rank": returns(int8), "dense_rank": returns(int8), "grouping": returns(int4),
	"ntile": returns(int4, int4), "percent_rank": returns(float8), "cume_dist": returns(float8),
	"median": returns(float8, float8), "percentile_cont": returns(float8, float8),
	"bool_or": returns(boolean, boolean), "bool_and": returns(boolean, boolean), "every": returns(boolean, boolean),

	"substr": returns(text, text, int4, int4), "left": returns(text, text, int4), "right": returns(text, text, int4),
	"lower": returns(text, text), "upper": returns(text, text), "trim": returns(text, text), "concat": returns(text),
	"length": returns(int4, text), "char_length": returns(int4, text), "strpos": returns(int4, text, text), "position": returns(int4, text, text),
	"starts_with": returns(boolean, text, text), "split_part": returns(text, text, text, int4), "replace": returns(text, text, text, text),

	"date": returns(date, date), "make_date": returns(date, int4, int4, int4), "to_date": returns(date, text, text), "to_char": returns(text, timestamp, text),
	"extract": returns(numeric, text, timestamp), "date_part": returns(float8, text, timestamp), "epiweek": returns(int4, date), "epiyear": returns(int4, date),
}

// samples has a valid value for each argument that the planner needs to know.
var samples = map[string][]string{
	"percentile_cont": {"0.5"}, "percentile_disc": {"0.5"}, "ntile": {"2"}, "lag": {1: "1"}, "lead": {1: "1"},
	"round": {1: "1"}, "trunc": {1: "1"}, "width_bucket": {1: "-987", "987", "2"}, "split_part": {2: "1"},
	"date_trunc": {"day"}, "date_part": {"day"}, "to_char": {1: "YYYY"}, "to_date": {"2000-01-01", "YYYY-MM-DD"},
}

var sampleDate = strings.NewReplacer("YYYY", "2000", "MM", "01", "DD", "01")

func (t *typer) call(e *syntax.Expr, in *scope) uint32 {
	args := t.values(e.Args, in)
	for i, sample := range samples[e.Text] {
		if i < len(args) {
			if e.Text == "to_date" && i == 0 && len(args) == 2 && e.Args[1].Kind == syntax.String && e.Args[1].Text != StandIn {
				sample = sampleDate.Replace(strings.ToUpper(e.Args[1].Text))
			}
			literal := args[i]
			for literal.Kind == syntax.Cast {
				literal.Expr = literal.Args[0]
			}
			t.note(literal, func(p *Literal) { p.Sample = sample })
		}
	}
	args = append(args, make([]value, max(0, 4-len(args)))...) // so that a call with too few needs no check
	var within value
	if e.Clauses != nil && e.Within != nil {
		within = t.value(e.Within.Expr, in)
	}
	result := t.resultOf(e, args, within)
	if e.Clauses != nil {
		t.condition(e.Filter, in)
		t.values(e.Parts(), in)
		t.frame(e.Over, in)
	}
	return result
}

// frame types the parameters that give a RANGE its distances. The window may be nil.
func (t *typer) frame(w *syntax.Window, in *scope) {
	if w == nil || w.Rows || len(w.Order) != 1 {
		return
	}
	distance := t.value(w.Order[0].Expr, in).kind
	if slices.Contains(times, distance) {
		distance = interval
	}
	for _, offset := range w.EndOffsets {
		if own := t.parameters[offset]; own != nil && *own == unknown {
			*own = distance
		}
	}
}

func (t *typer) resultOf(e *syntax.Expr, args []value, within value) uint32 {
	switch e.Text {
	case "coalesce", "greatest", "least", "nullif", "min", "max", "first_value", "last_value":
		return t.unify(args...)
	case "lag", "lead":
		t.settle(args[1], int4)
		return t.unify(args[0], args[2])
	case "percentile_disc":
		t.settle(args[0], float8)
		return within.kind
	case "sum", "avg", "variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop":
		if of := t.settleAll(args, widest(float8, args...)); of == float4 || of == float8 {
			return float8
		} else if e.Text == "sum" && (of == int2 || of == int4) {
			return int8
		}
		return numeric
	case "abs", "mod":
		return t.settleAll(args, widest(float8, args...))
	case "round", "trunc":
		if len(e.Args) == 2 {
			return t.apply(returns(numeric, numeric, int4), args)
		}
		return t.inexact(args)
	case "floor", "ceil", "ceiling", "sign", "sqrt", "exp", "ln", "log", "log10", "power", "pow":
		return t.inexact(args)
	case "width_bucket":
		t.inexact(args[:3])
		return t.settleAll(args[3:], int4)
	case "substring": // with no number among them, its arguments are those of a regular expression
		t.settle(args[0], text)
		t.unify(args[1:]...)
		return text
	case "date_trunc":
		if args[1].kind == date || args[1].kind == timestamptz {
			return t.apply(returns(timestamptz, text), args)
		}
		return t.apply(returns(timestamp, text, timestamp), args)
	case "age":
		t.settleAll(args, instantFor(args))
		return interval
	case "generate_series":
		if common := widest(int4, args...); slices.Contains(numbers, common) {
			return t.settleAll(args, common)
		}
		t.settle(args[2], interval)
		return t.settleAll(args[:2], instantFor(args[:2]))
	}
	return t.apply(signatures[e.Text], args)
}

func (t *typer) apply(s signature, args []value) uint32 {
	for i, kind := range s.args {
		t.settle(args[i], kind)
	}
	return s.result
}

// instantFor picks the form of a function that exists for both kinds of timestamp, and not for dates.
func instantFor(args []value) uint32 {
	if widest(timestamptz, args...) == timestamp {
		return timestamp
	}
	return timestamptz
}
