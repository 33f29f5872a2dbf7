package query

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
)

type aggregateKind uint8

const (
	counted aggregateKind = iota
	summed
	averaged
	spread
	ranked
)

// aggregateForm is what the spelling of a call says, apart from its argument.
type aggregateForm struct {
	kind             aggregateKind
	patients         bool // counted: distinct patients, not rows
	population, root bool // spread
	// For ranked.
	discrete, descending bool
	fraction             float64
	extreme              bool // MIN or MAX
}

var aggregateForms = map[string]aggregateForm{
	"count":           {kind: counted},
	"sum":             {kind: summed},
	"avg":             {kind: averaged},
	"variance":        {kind: spread},
	"var_samp":        {kind: spread},
	"var_pop":         {kind: spread, population: true},
	"stddev":          {kind: spread, root: true},
	"stddev_samp":     {kind: spread, root: true},
	"stddev_pop":      {kind: spread, root: true, population: true},
	"median":          {kind: ranked, fraction: 0.5},
	"percentile_cont": {kind: ranked},
	"percentile_disc": {kind: ranked, discrete: true},
	"min":             {kind: ranked, discrete: true, extreme: true},
	"max":             {kind: ranked, discrete: true, extreme: true, descending: true},
}

// lookUpAggregate also refuses the well-known functions that Ration cannot have.
func lookUpAggregate(call *syntax.Expr) (aggregateForm, bool) {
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

// aggregate is a call of an aggregate function, and how it is estimated.
type aggregate struct {
	aggregateForm
	argument, filter *expr.Node // either may be nil
	offset           int

	bounds
	// Indexes of statistics. A summed aggregate that is centred uses rows too,
	// and a counted one has only sum.
	rows, sum, squares int
	centred            bool
	// roundsDown is set for a centred sum of sampler 1.
	roundsDown bool
	// joint, unless it is 0, is how many intervals must hold together with this one, itself included.
	joint int
	// picked is set if noisy values pick the rows. Then joint counts the intervals of every group.
	picked bool
}

// bindAggregate returns the slot that will hold a call's value.
func (p *planner) bindAggregate(call *syntax.Expr, form aggregateForm) *expr.Node {
	var clauses syntax.Clauses
	if call.Clauses != nil {
		clauses = *call.Clauses
	}
	binder := p.rowBinder("another aggregate")
	a := aggregate{aggregateForm: form, offset: call.Offset, filter: binder.Condition(clauses.Filter)}
	ordered := form.kind == ranked && call.Text != "median" && !form.extreme
	switch {
	case ordered && (clauses.Within == nil || len(call.Args) != 1):
		syntax.Refuse(syntax.BadSyntax, call.Offset, "write %s(0.9) WITHIN GROUP (ORDER BY column)", call.Text)
	case !ordered && clauses.Within != nil:
		syntax.Refuse(syntax.BadSyntax, call.Offset, "%s takes no WITHIN GROUP: put the column in its parentheses", call.Text)
	case form.kind == counted && clauses.Star:
	case len(call.Args) != 1:
		syntax.Refuse(syntax.WrongType, call.Offset, "%s takes one argument: give it a column, or write COUNT(*)", call.Text)
	case form.kind == counted && (clauses.Distinct || p.isUnit(call.Args[0])):
		a.patients, a.argument = clauses.Distinct, p.bindPatients(binder, call.Args[0])
	case clauses.Distinct:
		p.refuseDistinct(call)
	case ordered:
		a.fraction, a.argument, a.descending = tree.Fraction(binder.Bind(call.Args[0])), binder.Bind(clauses.Within.Expr), clauses.Within.Descending
	default:
		a.argument = binder.Bind(call.Args[0])
	}
	if a.extreme {
		p.note(extremesNote)
	} else if a.kind != counted && (!a.discrete || a.argument.Type == expr.Untyped || !p.rules.Has(expr.Sampler040)) {
		a.argument = expr.Number(a.argument)
	}

	i := slices.IndexFunc(p.aggregates, func(other aggregate) bool { return a.aggregateForm == other.aggregateForm && a.sameRows(&other) })
	if i < 0 {
		if i = len(p.aggregates); i == MaxAggregates {
			syntax.Refuse(syntax.TooComplex, call.Offset, "a query has at most %d aggregates: use GROUP BY in place of many filters", MaxAggregates)
		}
		p.aggregates = append(p.aggregates, a)
		p.bindsWhole(a.argument)
		p.bindsWhole(a.filter)
	}
	p.recheckSame(a.argument, p.aggregates[i].argument)
	p.recheckSame(a.filter, p.aggregates[i].filter)
	slot := expr.NewVariable(p.firstSlot()+i, a.resultType(), -1, call.Offset)
	if a.discrete {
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
	case a.kind == counted || a.kind == summed && a.argument.Type == expr.Integer:
		return expr.Bigint
	case a.discrete:
		return a.argument.Type
	case a.kind == ranked || a.argument.Type == expr.Float:
		return expr.Float
	}
	return expr.Numeric
}

// planAggregates chooses the measures and statistics.
func (p *planner) planAggregates() {
	for i := range p.aggregates {
		a := &p.aggregates[i]
		when := p.condition(a.filter)
		switch a.kind {
		case counted:
			p.planCount(a, when)
			continue
		case ranked:
			p.planQuantile(i, when)
			continue
		}
		q := p.quantify(a.argument, when, a.kind == spread)
		a.bounds = q.bounds
		// A sum beside a mean of the same rows comes from the mean's statistics, for free.
		a.centred = slices.ContainsFunc(p.aggregates, func(other aggregate) bool {
			return (other.kind == averaged || other.kind == spread) && a.sameRows(&other)
		})
		if !a.centred {
			a.sum = p.sumOf(q)
			continue
		}
		if a.kind == summed {
			p.rules.ChangedIn(expr.Sampler030)
			a.roundsDown = !p.rules.Has(expr.Sampler030)
		}
		if a.rows, a.sum = p.rowsOf(q), p.centredOf(q, false); a.kind == spread {
			a.squares = p.centredOf(q, true)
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
	if a.scale = 1; a.patients {
		a.sum = p.distinctOf(when)
	} else {
		a.sum = p.countOf(when)
	}
}

// widenJointIntervals finds the columns, such as the greatest of several counts, whose interval
// fails whenever that of any one aggregate does.
func (p *planner) widenJointIntervals() {
	for _, o := range p.outputs {
		if !o.noisy || o.value.Reads != expr.ManyVariables || !o.value.Type.IsNumber() || o.value.IsSmooth(p.isNoisy) {
			continue
		}
		read := map[int]bool{}
		o.value.Find(func(n *expr.Node) bool {
			if p.isNoisy(n) {
				read[n.Reads-p.firstSlot()] = true
			}
			return false
		})
		for i := range read {
			if len(read) > 1 {
				p.rules.ChangedIn(expr.Sampler030)
				if p.rules.Has(expr.Sampler030) {
					p.aggregates[i].joint = max(p.aggregates[i].joint, len(read))
				}
			}
		}
	}
}
