package tree

import (
	"slices"
	"strconv"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

func operator(text string, args ...*Expr) *Expr {
	return &Expr{Kind: syntax.Operator, Offset: args[0].Offset, Text: text, Args: args}
}

func call(name string, args ...*Expr) *Expr {
	return &Expr{Kind: syntax.Call, Offset: args[0].Offset, Text: name, Args: args}
}

func null(offset int) *Expr { return &Expr{Kind: syntax.Null, Offset: offset} }

func boolean(value bool, offset int) *Expr {
	return &Expr{Kind: syntax.Boolean, Offset: offset, Text: strconv.FormatBool(value)}
}

func isOperator(e *Expr, texts ...string) bool {
	return e.Kind == syntax.Operator && slices.Contains(texts, e.Text)
}

// And returns the conjunction of some conditions, or nil if there is none.
func And(conditions ...*Expr) *Expr {
	switch len(conditions) {
	case 0:
		return nil
	case 1:
		return conditions[0]
	}
	return operator("and", conditions...)
}

// conjuncts splits conditions into the smallest ones that must all be true.
func conjuncts(conditions ...*Expr) (parts []*Expr) {
	for _, e := range conditions {
		switch negated := isOperator(e, "not"); {
		case e.Kind == syntax.Boolean && e.Text == "true":
		case isOperator(e, "and"):
			parts = append(parts, conjuncts(e.Args...)...)
		case e.Kind == syntax.Call && e.Text == "coalesce" && len(e.Args) == 2 && Same(e.Args[1], boolean(false, 0)):
			parts = append(parts, conjuncts(e.Args[0])...)
		case isOperator(e, "<", "<=") && isAbsolute(e.Args[0]) && e.Args[1].Kind == syntax.Number: // so that a join sees the days that it allows
			distance, most := e.Args[0].Args[0], e.Args[1]
			least := operator("-", &Expr{Kind: syntax.Number, Offset: most.Offset, Text: "0"}, most)
			parts = append(parts, operator(e.Text, least, distance), operator(e.Text, distance, most))
		case negated && isOperator(e.Args[0], "not"):
			parts = append(parts, conjuncts(e.Args[0].Args[0])...)
		case negated && isOperator(e.Args[0], "or"):
			for _, option := range e.Args[0].Args {
				parts = append(parts, conjuncts(operator("not", option))...)
			}
		default:
			parts = append(parts, e)
		}
	}
	return parts
}

func isAbsolute(e *Expr) bool {
	return e.Kind == syntax.Call && e.Text == "abs" && len(e.Args) == 1 && e.Clauses == nil
}

// Same reports whether two resolved expressions are written alike.
func Same(a, b *Expr) bool {
	if a == b || a.Kind != b.Kind || a.Kind == syntax.Column {
		return a.Kind == b.Kind && a.Bound == b.Bound
	}
	return a.Text == b.Text && formOf(a) == formOf(b) && slices.EqualFunc(a.Parts(), b.Parts(), Same)
}

// form is all that an expression says beside its Kind, its Text, its column and its Parts.
type form struct {
	computed                       string
	star, distinct, filtered, over bool
	args, partition                int
	directions                     string
	rows                           bool
	from, to                       int
}

func formOf(e *Expr) (f form) {
	if computed, ok := e.Bound.(*expr.Computed); ok {
		f.computed = computed.Name
	}
	if e.Clauses == nil {
		return f
	}
	f.star, f.distinct, f.filtered, f.args = e.Star, e.Distinct, e.Filter != nil, len(e.Args)
	if e.Within != nil {
		f.directions = directions(*e.Within)
	}
	if w := e.Over; w != nil {
		f.over, f.partition, f.rows, f.from, f.to = true, len(w.Partition), w.Rows, w.From, w.To
		f.directions += directions(w.Order...)
	}
	return f
}

func directions(terms ...syntax.Order) (text string) {
	for _, term := range terms {
		text += strconv.FormatBool(term.Descending)[:1] + strconv.FormatBool(term.NullsFirst)[:1]
	}
	return text
}

func (cc *compiler) indexOf(list []*Expr, e *Expr) int {
	return slices.IndexFunc(list, func(other *Expr) bool {
		if cc.spend(e.Offset, 1); other.Kind == e.Kind && other.Text == e.Text {
			cc.spend(e.Offset, sizeOf(e)/4)
		}
		return Same(e, other)
	})
}

func sizeOf(e *Expr) int {
	size := 1 + len(e.Text)/64
	for _, part := range e.Parts() {
		size += sizeOf(part)
	}
	return size
}

func isConstant(e *Expr) bool {
	return e.Find(func(part *Expr) bool { return part.Kind == syntax.Column }) == nil
}

// mayBeNull is false only for a table's patient or day, where no outer join can have padded it.
func (cc *compiler) mayBeNull(e *Expr) bool { return cc.mayBeNullUnder(e, 0) }

// eitherSide is the Bound of a column of FULL JOIN ... USING. That join never pads both of its sides.
type eitherSide struct{}

// mayBeNullUnder is mayBeNull before the last few outer joins.
func (cc *compiler) mayBeNullUnder(e *Expr, joins int) bool {
	switch column := ColumnOf(e); {
	case e.Bound == eitherSide{}:
		return cc.mayBeNullUnder(e.Args[0], joins+1) || cc.mayBeNullUnder(e.Args[1], joins+1)
	case column == nil || column.paddings > joins:
		return true
	case column.Of.Op == Table:
		return column.Position >= FirstDeclared
	case column.Of.Op == Union:
		return slices.ContainsFunc(column.Of.Arms, func(arm []*Expr) bool { return cc.mayBeNull(arm[column.Position]) })
	case column.Of.Op == Compute:
		return cc.mayBeNullUnder(column.Value, joins) || column.inSets && cc.rules.Mends(expr.Sampler050)
	default:
		return column.Of.Op != Group || cc.mayBeNull(column.Value)
	}
}

var strictOperators = []string{"=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "like", "ilike", "not"}

// needs reports whether e is NULL whenever all the columns that match are.
func needs(e *Expr, matches func(*Column) bool) bool {
	args := e.Args
	switch {
	case e.Kind == syntax.Column:
		return matches(ColumnOf(e))
	case isOperator(e, "in"):
		args = args[:1]
	case e.Kind == syntax.Call && (e.Text == "date_trunc" || e.Text == "extract"):
	case e.Kind != syntax.Cast && e.Kind != syntax.Computed && !isOperator(e, strictOperators...):
		return false
	}
	return slices.ContainsFunc(args, func(arg *Expr) bool { return needs(arg, matches) })
}

// rejectsNull reports whether some condition is not true where all the columns that match are NULL.
func rejectsNull(conditions []*Expr, matches func(*Column) bool) bool {
	return slices.ContainsFunc(conditions, func(e *Expr) bool {
		if isOperator(e, "not") && isOperator(e.Args[0], "is null") {
			e = e.Args[0].Args[0]
		}
		return needs(e, matches)
	})
}
