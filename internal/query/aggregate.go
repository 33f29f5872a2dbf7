package query

import (
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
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
	case "corr", "covar_samp", "covar_pop", "regr_slope":
		syntax.Refuse(syntax.Unsupported, call.Offset, "statistics of two columns are not supported: take the AVG of one, grouped by bands of the other")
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
func (p *planner) bindAggregate(call *syntax.Expr, form answer.Function) *expr.Node {
	var clauses syntax.Clauses
	if call.Clauses != nil {
		clauses = *call.Clauses
	}
	binder := p.rowBinder("another aggregate")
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
	case form.Kind == answer.Count && (clauses.Distinct || p.isUnit(call.Args[0])):
		a.Patients, a.argument = clauses.Distinct, p.bindPatients(binder, call.Args[0])
	case clauses.Distinct:
		p.refuseDistinct(call)
	case ordered:
		a.Fraction, a.argument, a.Descending = tree.Fraction(binder.Bind(call.Args[0])), binder.Bind(clauses.Within.Expr), clauses.Within.Descending
	default:
		a.argument = binder.Bind(call.Args[0])
	}
	if a.Extreme {
		p.note(extremesNote)
	} else if a.Kind != answer.Count && (!a.Discrete || a.argument.Type == expr.Untyped || !p.rules.Has(expr.Sampler040)) {
		a.argument = expr.Number(a.argument)
	}

	i := slices.IndexFunc(p.aggregates, func(other aggregate) bool { return a.Function == other.Function && a.sameRows(&other) })
	if i < 0 {
		if i = len(p.aggregates); i == MaxAggregates {
			syntax.Refuse(syntax.TooComplex, call.Offset, "a query has at most %d aggregates: use GROUP BY in place of many filters", MaxAggregates)
		}
		p.aggregates, p.result.Aggregates = append(p.aggregates, a), append(p.result.Aggregates, a.Aggregate)
		p.bindsWhole(a.argument)
		p.bindsWhole(a.filter)
	}
	p.recheckSame(a.argument, p.aggregates[i].argument)
	p.recheckSame(a.filter, p.aggregates[i].filter)
	slot := expr.NewVariable(p.FirstSlot()+i, a.resultType(), -1, call.Offset)
	if a.Discrete {
		slot.Width = a.argument.Width
	}
	return slot
}

const extremesNote = "MIN and MAX would be one patient's value, so each is a noisy percentile instead: the one nearest to that end that the noise allows. " +
	"The true extreme is usually further out, and a number's interval is for that."

// bindPatients binds the unit, or a CASE that gives either the unit or NULL, as
// an expression that is NULL on the same rows. It is nil for the unit alone.
func (p *planner) bindPatients(binder expr.Binder, e *syntax.Expr) *expr.Node {
	if p.isUnit(e) {
		return nil
	}
	if e.Kind != syntax.Case {
		p.refuseDistinct(e)
	}
	marked := *e
	marked.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		if isResult := i%2 == 1 || i == len(e.Args)-1; isResult && p.isUnit(arg) {
			marked.Args[i] = &syntax.Expr{Kind: syntax.Boolean, Text: "true", Offset: arg.Offset}
		} else if isResult && arg.Kind != syntax.Null {
			p.refuseDistinct(arg)
		}
	}
	return binder.Bind(&marked)
}

func (p *planner) refuseDistinct(e *syntax.Expr) {
	syntax.Refuse(syntax.Unsupported, e.Offset, "DISTINCT works only in COUNT(DISTINCT %s): to see which values of a column are common, GROUP BY it", p.table.Unit.Column)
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

// planAggregates chooses the measures and statistics.
func (p *planner) planAggregates() {
	for i := range p.aggregates {
		a := &p.aggregates[i]
		when := p.condition(a.filter)
		switch a.Kind {
		case answer.Count:
			p.planCount(a, when)
			continue
		case answer.Quantile:
			p.planQuantile(i, when)
			continue
		}
		q := p.quantify(a.argument, when, a.Kind == answer.Spread)
		a.Bounds = q.Bounds
		// A sum beside a mean of the same rows comes from the mean's statistics, for free.
		a.Centred = slices.ContainsFunc(p.aggregates, func(other aggregate) bool {
			return (other.Kind == answer.Mean || other.Kind == answer.Spread) && a.sameRows(&other)
		})
		if !a.Centred {
			a.Sum = p.sumOf(q)
			continue
		}
		if a.Kind == answer.Sum {
			p.rules.ChangedIn(expr.Sampler030)
			a.RoundsDown = !p.rules.Has(expr.Sampler030)
		}
		if a.Rows, a.Sum = p.rowsOf(q), p.centredOf(q, false); a.Kind == answer.Spread {
			a.Squares = p.centredOf(q, true)
		}
	}
}

// rowsWithValue returns the rows that pass when, and on which an aggregate's argument is not NULL.
func (p *planner) rowsWithValue(a *aggregate, when *scan.Filter) *scan.Filter {
	if a.argument == nil {
		return when
	}
	if form, ok := p.linearize(a.argument, true); ok {
		return p.all(when, p.defined(form))
	}
	return p.all(when, p.filter(expr.NullTest(a.argument), expr.False))
}

func (p *planner) planCount(a *aggregate, when *scan.Filter) {
	when = p.rowsWithValue(a, when)
	if a.Scale = 1; a.Patients {
		a.Sum = p.distinctOf(when)
	} else {
		a.Sum = p.countOf(when)
	}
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
					p.aggregates[i].Joint = max(p.aggregates[i].Joint, len(read))
				}
			}
		}
	}
}
