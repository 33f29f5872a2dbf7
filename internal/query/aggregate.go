package query

import (
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

var aggregateForms = map[string]answer.Function{
	"count":           {Kind: answer.Count},
	"sum":             {Kind: answer.Sum},
	"avg":             {Kind: answer.Mean},
	"variance":        {Kind: answer.Spread},
	"var_samp":        {Kind: answer.Spread},
	"var_pop":         {Kind: answer.Spread, Population: true},
	"stddev":          {Kind: answer.Spread, Root: true},
	"stddev_samp":     {Kind: answer.Spread, Root: true},
	"stddev_pop":      {Kind: answer.Spread, Root: true, Population: true},
	"median":          {Kind: answer.Quantile, Fraction: 0.5},
	"percentile_cont": {Kind: answer.Quantile},
	"percentile_disc": {Kind: answer.Quantile, Discrete: true},
	"min":             {Kind: answer.Quantile, Discrete: true, Extreme: true},
	"max":             {Kind: answer.Quantile, Discrete: true, Extreme: true, Descending: true},
}

// lookUpAggregate also refuses the well-known functions that Ration cannot have.
func lookUpAggregate(call *syntax.Expr) (answer.Function, bool) {
	switch call.Text {
	case "mode", "json_agg", "any_value":
		syntax.Refuse(syntax.RawRows, call.Offset, "this would show rows' own values: GROUP BY the column and ORDER BY COUNT(*) DESC")
	case "bool_or", "bool_and", "every":
		syntax.Refuse(syntax.Unsupported, call.Offset, "one row can decide this: count the rows instead, with COUNT(*) FILTER (WHERE ...)")
	case "now":
		syntax.RefuseClock(call.Offset)
	}
	form, ok := aggregateForms[call.Text]
	return form, ok
}

// aggregate is a call of an aggregate function, with the answer's description of it.
type aggregate struct {
	*answer.Aggregate
	argument, filter *expr.Node // either may be nil
	offset           int
}

// bindAggregate returns the slot that will hold a call's value.
func (b *selectBinder) bindAggregate(call *syntax.Expr, form answer.Function) *expr.Node {
	var clauses syntax.Clauses
	if call.Clauses != nil {
		clauses = *call.Clauses
	}
	binder := b.rowBinder("another aggregate")
	a := aggregate{Aggregate: &answer.Aggregate{Function: form}, offset: call.Offset, filter: binder.Condition(clauses.Filter)}
	ordered := form.Kind == answer.Quantile && call.Text != "median" && !form.Extreme
	switch {
	case ordered && (clauses.Within == nil || len(call.Args) != 1):
		syntax.Refuse(syntax.BadSyntax, call.Offset, "write %s(0.9) WITHIN GROUP (ORDER BY column)", call.Text)
	case !ordered && clauses.Within != nil:
		syntax.Refuse(syntax.BadSyntax, call.Offset, "%s takes no WITHIN GROUP: put the column in its parentheses", call.Text)
	case form.Kind == answer.Count && clauses.Star:
	case len(call.Args) != 1:
		syntax.Refuse(syntax.WrongType, call.Offset, "%s takes one argument: give it a column, or write COUNT(*)", call.Text)
	case form.Kind == answer.Count && (clauses.Distinct || b.isUnit(call.Args[0])):
		a.Patients, a.argument = clauses.Distinct, b.bindPatients(binder, call.Args[0])
	case clauses.Distinct:
		b.refuseDistinct(call)
	case ordered:
		a.Fraction, a.argument, a.Descending = tree.Fraction(binder.Bind(call.Args[0])), binder.Bind(clauses.Within.Expr), clauses.Within.Descending
	default:
		a.argument = binder.Bind(call.Args[0])
	}
	if a.Extreme {
		b.note(extremesNote)
	} else if a.Kind != answer.Count && (!a.Discrete || a.argument.Type == expr.Untyped || !b.rules.Has(expr.Sampler040)) {
		a.argument = expr.Number(a.argument)
	}

	i := slices.IndexFunc(b.aggregates, func(other aggregate) bool { return a.Function == other.Function && a.sameRows(&other) })
	if i < 0 {
		if i = len(b.aggregates); i == MaxAggregates {
			syntax.Refuse(syntax.TooComplex, call.Offset, "a query has at most %d aggregates: use GROUP BY in place of many filters", MaxAggregates)
		}
		b.aggregates, b.result.Aggregates = append(b.aggregates, a), append(b.result.Aggregates, a.Aggregate)
		b.bindsWhole(a.argument)
		b.bindsWhole(a.filter)
	}
	b.recheckSame(a.argument, b.aggregates[i].argument)
	b.recheckSame(a.filter, b.aggregates[i].filter)
	slot := expr.NewVariable(b.FirstSlot()+i, a.resultType(), -1, call.Offset)
	if a.Discrete {
		slot.Width = a.argument.Width
	}
	return slot
}

const extremesNote = "MIN and MAX would be one patient's value, so each is a noisy percentile instead: the one nearest to that end that the noise allows. " +
	"The true extreme is usually further out, and a number's interval is for that."

// bindPatients binds the unit, or a CASE that gives either the unit or NULL, as
// an expression that is NULL on the same rows. It is nil for the unit alone.
func (b *selectBinder) bindPatients(binder expr.Binder, e *syntax.Expr) *expr.Node {
	if b.isUnit(e) {
		return nil
	}
	if e.Kind != syntax.Case {
		b.refuseDistinct(e)
	}
	marked := *e
	marked.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		if isResult := i%2 == 1 || i == len(e.Args)-1; isResult && b.isUnit(arg) {
			marked.Args[i] = &syntax.Expr{Kind: syntax.Boolean, Text: "true", Offset: arg.Offset}
		} else if isResult && arg.Kind != syntax.Null {
			b.refuseDistinct(arg)
		}
	}
	return binder.Bind(&marked)
}

func (b *selectBinder) refuseDistinct(e *syntax.Expr) {
	syntax.Refuse(syntax.Unsupported, e.Offset, "DISTINCT works only in COUNT(DISTINCT %s): to see which values of a column are common, GROUP BY it", b.Schema.Unit.Column)
}

func (a *aggregate) sameRows(other *aggregate) bool {
	return expr.Equal(a.argument, other.argument) && expr.Equal(a.filter, other.filter)
}

func (a *aggregate) resultType() expr.Type {
	switch {
	case a.Kind == answer.Count || a.Kind == answer.Sum && a.argument.Type == expr.Integer:
		return expr.Bigint
	case a.Discrete:
		return a.argument.Type
	case a.Kind == answer.Quantile || a.argument.Type == expr.Float:
		return expr.Float
	}
	return expr.Numeric
}

// widenJointIntervals finds the columns, such as the greatest of several counts, whose interval
// fails whenever that of any one aggregate does.
func (p *planner) widenJointIntervals() {
	for _, o := range p.result.Columns {
		if !o.Noisy || o.Value.Reads != expr.ManyVariables || !o.Value.Type.IsNumber() || o.Value.IsSmooth(p.result.IsNoisy) {
			continue
		}
		read := map[int]bool{}
		o.Value.Find(func(n *expr.Node) bool {
			if p.result.IsNoisy(n) {
				read[n.Reads-p.FirstSlot()] = true
			}
			return false
		})
		for i := range read {
			if len(read) > 1 {
				p.rules.ChangedIn(expr.Sampler030)
				if p.rules.Has(expr.Sampler030) {
					p.binding.aggregates[i].Joint = max(p.binding.aggregates[i].Joint, len(read))
				}
			}
		}
	}
}
