package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// signature describes an aggregate or a window function.
type signature struct {
	fewest, most int       // arguments
	result       expr.Type // Untyped for that of the argument, and Numeric for a number that follows from it
	needsWindow  bool
}

var (
	ofNumbers, ofAnyType = signature{1, 1, expr.Numeric, false}, signature{1, 1, expr.Untyped, false}
	ofBooleans, ranking  = signature{1, 1, expr.Boolean, false}, signature{0, 0, expr.Bigint, true}

	signatures = map[string]signature{
		"count": {1, 1, expr.Bigint, false}, "grouping": {1, 31, expr.Integer, false},
		"sum": ofNumbers, "avg": ofNumbers, "variance": ofNumbers, "var_samp": ofNumbers, "var_pop": ofNumbers,
		"stddev": ofNumbers, "stddev_samp": ofNumbers, "stddev_pop": ofNumbers,
		"min": ofAnyType, "max": ofAnyType, "percentile_disc": ofAnyType,
		"median": {1, 1, expr.Float, false}, "percentile_cont": {1, 1, expr.Float, false},
		"bool_or": ofBooleans, "bool_and": ofBooleans, "every": ofBooleans,

		"row_number": ranking, "rank": ranking, "dense_rank": ranking, "ntile": {1, 1, expr.Integer, true},
		"percent_rank": {0, 0, expr.Float, true}, "cume_dist": {0, 0, expr.Float, true},
		"lag": {1, 3, expr.Untyped, true}, "lead": {1, 3, expr.Untyped, true},
		"first_value": {1, 1, expr.Untyped, true}, "last_value": {1, 1, expr.Untyped, true},
	}
)

func isWindow(e *Expr) bool { return e.Clauses != nil && e.Over != nil }

// IsAggregate reports whether e is a call of an aggregate, with no OVER.
func IsAggregate(e *Expr) bool {
	if e.Kind != syntax.Call || isWindow(e) {
		return false
	}
	s, known := signatures[e.Text]
	return known && !s.needsWindow
}

func refuseWindows(e *Expr, clause string) {
	if window := e.Find(isWindow); window != nil {
		syntax.Refuse(syntax.Misplaced, window.Offset, "a window function cannot stand in %s: select it in a subquery, and use that column", clause)
	}
}

func refuseAggregates(e *Expr, clause string) {
	refuseWindows(e, clause)
	if aggregate := e.Find(IsAggregate); aggregate != nil {
		syntax.Refuse(syntax.Misplaced, aggregate.Offset, "an aggregate cannot stand in %s: test it with HAVING, or select it in a subquery", clause)
	}
}

// subjectOf returns the expression whose values a call of an aggregate or a window function works on, or nil.
func subjectOf(call *Expr) *Expr {
	if call.Clauses != nil && call.Within != nil {
		return call.Within.Expr
	} else if len(call.Args) > 0 {
		return call.Args[0]
	}
	return nil
}

func isTimestamp(e *Expr) bool {
	if s, known := signatures[e.Text]; known && e.Kind == syntax.Call && s.result == expr.Untyped {
		e = subjectOf(e)
	}
	return expr.IsTimestamp(e)
}

// typer returns a binder of expressions, which gets the variable for each column from a function.
func (cc *compiler) typer(variable func(*Column) *expr.Node) expr.Binder {
	typer := expr.Binder{Steps: &cc.steps, Spent: cc.spent, Rules: &expr.Rules{Sampler: expr.Sampler040}, OfQuery: cc.rules}
	typer.Resolve = func(e *Expr) *expr.Node {
		if column := ColumnOf(e); column != nil {
			n := variable(column)
			n.Offset = e.Offset
			return n
		}
		if s, known := signatures[e.Text]; known {
			if s.result == expr.Boolean && len(e.Args) == 1 && e.Args[0].Kind == syntax.String && cc.rules.Mends(expr.Sampler050) {
				syntax.Refuse(syntax.WrongType, e.Offset, "%s takes no text: write TRUE or FALSE without quotes", e.Text)
			}
			return resultOf(e, typer)
		}
		return nil
	}
	return typer
}

// typeOf returns a node with e's type. It is a constant if e is.
func (cc *compiler) typeOf(e *Expr) *expr.Node {
	const stepsPerPart = 4
	cc.spend(e.Offset, stepsPerPart*sizeOf(e))
	return cc.typer(func(c *Column) *expr.Node { return c.Variable.StandIn(c.Number) }).Bind(e)
}

// resultOf checks a call of an aggregate or a window function, and returns a variable of its type.
func resultOf(e *Expr, typer expr.Binder) *expr.Node {
	s, ordered := signatures[e.Text], e.Text == "percentile_cont" || e.Text == "percentile_disc"
	switch {
	case s.needsWindow && !isWindow(e):
		syntax.Refuse(syntax.Misplaced, e.Offset, "%s needs a window: add such as OVER (PARTITION BY patient_id ORDER BY day)", e.Text)
	case e.Text == "grouping" && e.Clauses != nil:
		syntax.Refuse(syntax.Misplaced, e.Offset, "GROUPING takes only terms of GROUP BY: remove the rest")
	case ordered != (e.Clauses != nil && e.Within != nil):
		syntax.Refuse(syntax.BadSyntax, e.Offset, "WITHIN GROUP goes with percentiles alone: write PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY column)")
	case e.Text == "count" && e.Clauses != nil && e.Star:
	case len(e.Args) < s.fewest || len(e.Args) > s.most:
		syntax.Refuse(syntax.WrongType, e.Offset, "%s does not take %d arguments: give it %d", e.Text, len(e.Args), s.fewest)
	}
	switch s.result {
	case expr.Untyped:
		values := []*expr.Node{typer.Bind(subjectOf(e))}
		if len(e.Args) == 3 { // the default of LAG or LEAD
			values = append(values, typer.Bind(e.Args[2]))
		}
		return expr.Common(values...)
	case expr.Float:
		if subject := subjectOf(e); subject != nil {
			expr.Number(typer.Bind(subject))
		}
	case expr.Boolean:
		typer.Condition(e.Args[0])
	case expr.Numeric:
		if t := expr.Number(typer.Bind(e.Args[0])).Type; t == expr.Float {
			s.result = t
		} else if t == expr.Integer && e.Text == "sum" {
			s.result = expr.Bigint
		} else {
			return expr.NewVariable(0, expr.Numeric, -1, e.Offset)
		}
	}
	return expr.NewVariable(0, s.result, 0, e.Offset)
}

// variableFor returns a variable that can hold any of some values.
func (cc *compiler) variableFor(values ...*Expr) *expr.Node {
	nodes := make([]*expr.Node, len(values))
	for i, value := range values {
		nodes[i] = cc.typeOf(value)
	}
	return expr.Common(nodes...)
}

var castNames = [...]string{
	expr.Boolean: "bool", expr.Text: "text", expr.Date: "date", expr.Integer: "int4", expr.Bigint: "int8", expr.Numeric: "numeric", expr.Float: "float8",
}

func cast(e *Expr, to expr.Type) *Expr {
	return &Expr{Kind: syntax.Cast, Offset: e.Offset, Text: castNames[to], Args: []*Expr{e}}
}

// unified casts some values to the one type that fits them all.
func (cc *compiler) unified(values ...*Expr) []*Expr {
	common, values := cc.variableFor(values...).Type, slices.Clone(values)
	for i, value := range values {
		if cc.typeOf(value).Type != common {
			values[i] = cast(value, common)
		}
	}
	return values
}

// constantLike returns a constant with e's type.
func (cc *compiler) constantLike(e *Expr, v expr.Value) *Expr {
	constant := expr.ComputedValue(v, cc.variableFor(e))
	constant.Timestamp = isTimestamp(e)
	return constant.Of(e.Offset)
}

func (cc *compiler) nullLike(e *Expr) *Expr { return cc.constantLike(e, expr.Null) }

func (cc *compiler) isNull(e *Expr) bool { return isConstant(e) && cc.typeOf(e).Value.IsNull() }
