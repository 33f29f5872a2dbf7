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

// inputsOfScore returns one for each term of a score. Bounds around the whole score were for its given coefficients, and go with them.
func (d *deriver) inputsOfScore(score *tree.Expr, input study.Input) (inputs []study.Input) {
	bare := score
	if inner := withoutBounds(score); inner != score && hidesCoefficients(d, score, true) {
		bare = inner
	}
	terms := d.appendTerms(nil, bare)
	if terms == nil {
		terms = []*tree.Expr{bare}
	}
	for i, term := range terms {
		input.Name = fmt.Sprintf("term %d of %s", 1+i, syntax.LogOdds)
		if hidesCoefficients(d, term, len(terms) == 1) {
			syntax.Refuse(syntax.Unsupported, term.Offset, "%s has weights inside it, which can't be fitted again: "+
				"write the score as a plain weighted sum, or list its terms as %s, which costs the same", input.Name, syntax.Covariates)
		}
		own := d.addInput(term, input)
		if bare != score && own.ShowsNull {
			syntax.Refuse(syntax.Unsupported, term.Offset, "%s can be NULL, and each term is fitted again by itself: put COALESCE around this term, and not around the sum", input.Name)
		}
		own.IsChoice = choosesConstant(term) && own.Levels != nil
		inputs = append(inputs, own)
	}
	return inputs
}

// withoutBounds takes off each outer LEAST, GREATEST or COALESCE whose other arguments are constants.
func withoutBounds(e *tree.Expr) *tree.Expr {
	if e.Kind != syntax.Call || e.Text != "least" && e.Text != "greatest" && e.Text != "coalesce" {
		return e
	}
	if parts := varyingArgs(e); len(parts) == 1 {
		return withoutBounds(parts[0])
	}
	return e
}

// hidesCoefficients reports whether a term may have some that fitting its own would not replace.
// Whole weights are taken to define a covariate, such as an index of points, unless that is all of the score.
func hidesCoefficients(d *deriver, term *tree.Expr, isAlone bool) bool {
	parts := []*tree.Expr{term}
	if choosesConstant(term) { // each arm is fitted
		parts = term.Args
	}
	isSum := func(part *tree.Expr) bool { return len(d.appendTerms(nil, part)) > 1 }
	return slices.ContainsFunc(parts, func(part *tree.Expr) bool { return fractionsIn(d, part) == mixed }) || isAlone && term.Find(isSum) != nil
}

// fractions says how the weights that are not whole numbers enter an expression.
type fractions int

const (
	noFraction fractions = iota
	// oneFactor only sets the unit of a quantity.
	oneFactor
	// mixed is any other way, such as one part's weight against another's.
	mixed
)

func fractionsIn(d *deriver, e *tree.Expr) (found fractions) {
	d.spend(1)
	if readsNoColumn(e) {
		return noFraction
	}
	for _, arg := range e.Args {
		found = max(found, fractionsIn(d, arg))
	}
	isFraction := func(arg *tree.Expr) bool { return readsNoColumn(arg) && d.bind(arg).Type >= expr.Numeric }
	switch {
	case found == mixed || choosesConstant(e) && d.bind(e).Type >= expr.Numeric:
		return mixed
	case isOperator(e, "*") && slices.ContainsFunc(e.Args, isFraction):
		return oneFactor
	case found == noFraction || !d.bind(e).Type.IsNumber():
		return noFraction
	case isOperator(e, "*") || isOperator(e, "/") || len(e.Args) == 1 || e.Kind == syntax.Call && len(varyingArgs(e)) == 1:
		return oneFactor
	}
	return mixed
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

func varyingArgs(e *tree.Expr) []*tree.Expr {
	return slices.DeleteFunc(slices.Clone(e.Args), readsNoColumn)
}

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
