package lower

import (
	"fmt"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/study"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// The coefficients of an effect's log_odds come from a noisy fit, whose errors the effect can't know. So it takes only the score's terms, and fits them again.

// inputsOfScore returns one for each term of a score.
func (d *deriver) inputsOfScore(score *tree.Expr, input study.Input) (inputs []study.Input) {
	terms := d.appendTerms(nil, score)
	if terms == nil {
		terms = []*tree.Expr{score}
	}
	if len(terms) == 1 {
		checkBare(d, terms[0])
	}
	for i, term := range terms {
		input.Name = fmt.Sprintf("term %d of %s", 1+i, syntax.LogOdds)
		own := d.addInput(term, input)
		own.IsChoice = choosesConstant(term) && own.Levels != nil
		inputs = append(inputs, own)
	}
	return inputs
}

// checkBare refuses a score whose only term has a weighted sum inside it, as under LEAST or COALESCE. Those weights could not be fitted again.
func checkBare(d *deriver, term *tree.Expr) {
	if term.Find(func(part *tree.Expr) bool { return len(d.appendTerms(nil, part)) > 1 }) != nil {
		syntax.Refuse(syntax.Unsupported, term.Offset, "%s must be a plain weighted sum, so that its coefficients can be fitted again: "+
			"put LEAST, GREATEST, COALESCE or any other function around its terms, and not around the sum", syntax.LogOdds)
	}
}

// appendTerms adds the different parts of a weighted sum, without their weights. A sum with no weights, such as a difference of years, is one term.
func (d *deriver) appendTerms(terms []*tree.Expr, e *tree.Expr) []*tree.Expr {
	d.spend(1 + len(terms))
	isLinear := isOperator(e, "+") || isOperator(e, "-") || d.isScaled(e) || castsExactly(e)
	hasWeight := func(part *tree.Expr) bool { return d.isScaled(part) || choosesConstant(part) }
	isOther := func(arg *tree.Expr) bool { return !readsNoColumn(arg) && !d.bind(arg).Type.IsNumber() }
	switch {
	case readsNoColumn(e):
	case isLinear && e.Find(hasWeight) != nil && !slices.ContainsFunc(e.Args, isOther):
		for _, arg := range e.Args {
			terms = d.appendTerms(terms, arg)
		}
	case !slices.ContainsFunc(terms, func(term *tree.Expr) bool { return tree.Same(term, e) }):
		terms = append(terms, e)
	}
	return terms
}

func readsNoColumn(e *tree.Expr) bool { return len(columnsOf(e)) == 0 }

// isScaled is false for a quotient of integers, which is cut to a whole number.
func (d *deriver) isScaled(e *tree.Expr) bool {
	return isOperator(e, "*") && slices.ContainsFunc(e.Args, readsNoColumn) || isOperator(e, "/") && readsNoColumn(e.Args[1]) && d.bind(e).Type >= expr.Numeric
}

// castsExactly is false for a type with a precision, to which the cast rounds.
func castsExactly(e *tree.Expr) bool {
	return e.Kind == syntax.Cast && len(e.Args) == 1 && (e.Text == "numeric" || e.Text == "float8")
}

// choosesConstant reports whether an expression is a CASE whose results read no column.
func choosesConstant(e *tree.Expr) bool {
	if e.Kind != syntax.Case {
		return false
	}
	for i, arg := range e.Args {
		if (i%2 == 1 || i == len(e.Args)-1) && !readsNoColumn(arg) {
			return false
		}
	}
	return true
}
