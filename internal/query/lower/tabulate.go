package lower

import (
	"slices"
	"strings"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/tree"
)

// mostEvaluations bounds the work on one table. It fits the longest list of codes, and each day of three centuries.
const mostEvaluations = 160_000

// manyEvaluations make a table worth keeping.
const manyEvaluations = 5000

// tabulated compiles an expression of one variable by working out its result for each of the variable's values.
// It returns false if there are too many.
func (c compiler) tabulated(n *expr.Node, variable value) (result value, fits bool) {
	domain := variable.named(c.domainOf(variable))
	if passing, found := c.listed(n, variable.texts); found {
		return value{among(variable.number, passing), whole}, true
	}
	t := tabulation{lowering: c.lowering, node: n, variable: variable.encoding, point: make([]expr.Value, n.Reads+1), ranges: make([]expr.Range, n.Reads+1)}
	for _, cast := range c.casts {
		if n.Find(func(part *expr.Node) bool { return part == cast.From }) != nil {
			t.ownCasts = append(t.ownCasts, cast)
		}
	}
	if !t.coverAll(domain.Spans) {
		return result, false
	}
	t.point[n.Reads] = expr.Null
	forNull := expr.Null
	if domain.Null != bounding.NeverNull {
		forNull = n.Eval(t.point)
	}
	c.spend(2 * len(t.results))
	result.encoding = encodingFor(n.Type, append(t.results, forNull))
	if result.round = onlyZero; result.cut {
		result.slop = errorOf(result)
	}
	for i := range t.steps {
		number, exact := result.encode(t.results[i])
		if t.steps[i].Value = number; result.cut {
			result.noteResult(t.results[i], number, exact)
		}
	}
	result.vanished.isOnlyRound = result.vanished.exists() && result.round == onlyZero && forNull.IsNull()
	result.number = mapped(variable.number, t.steps)
	if days, moves := shiftOf(t.steps); moves && n.Type == expr.Date && variable.texts == nil && c.rules.Has(expr.Sampler060) {
		result.number = plus(variable.number, cohort.Number(days)) // as for date + INTERVAL '30 days', which then bounds a join as date + 30 does
	}
	if n.Type == expr.Boolean && !slices.Contains(t.results, expr.Null) {
		result.number = among(variable.number, slices.DeleteFunc(t.steps, func(step cohort.Span) bool { return step.Value == 0 }))
	}
	switch number, _ := result.encode(forNull); {
	case forNull.IsNull():
	case n.Type != expr.Boolean:
		result.number = choose(isNull(variable.number), cohort.Number(number), result.number)
	case forNull.IsTrue():
		result.number = either(isNull(variable.number), result.number)
	default:
		result.number = all(not(isNull(variable.number)), result.number)
	}
	return refiner{c}.keep(result, func() *precise {
		return refiner{c}.ofResults(&results{variable.number, t.steps, append(t.results, forNull)})
	}), true
}

// shiftOf reports whether some steps only add a constant, and returns that.
func shiftOf(steps []cohort.Span) (added int64, only bool) {
	if len(steps) < 2 || steps[0].Value == cohort.Null {
		return 0, false
	}
	added = steps[0].Value - steps[0].First
	return added, !slices.ContainsFunc(steps, func(step cohort.Span) bool { return step.First != step.Last || step.Value != step.First+added })
}

// listed returns the texts that pass a list or a prefix, or its negation. That is far quicker than evaluating each text.
func (l *lowering) listed(n *expr.Node, texts *dictionary) (passing []cohort.Span, found bool) {
	if texts == nil {
		return nil, false
	}
	add := func(position int) {
		passing = append(passing, cohort.Span{First: int64(position), Last: int64(position)})
	}
	switch {
	case n.Function == expr.Not && n.Args[0].Op != expr.Variable:
		failing, found := l.listed(n.Args[0], texts)
		return bounding.Between(0, int64(len(texts.list))-1).Within(bounding.Outside(failing)).Spans, found
	case n.Args[0].Op != expr.Variable:
		return nil, false
	case n.Op == expr.In:
		l.spend(2 * len(n.Set))
		for _, v := range n.Set {
			if position, found := texts.find(v.Text()); found {
				add(position)
			}
		}
	case n.Function == expr.Like:
		prefix, isOpen := strings.CutSuffix(n.Args[1].Value.Text(), "%")
		if !isOpen || strings.ContainsAny(prefix, `%_\`) || !texts.isSorted {
			return nil, false
		}
		first, _ := texts.find(prefix)
		end, _ := texts.find(prefix + "\xff") // a byte that no text has
		return bounding.Between(int64(first), int64(end)-1).Spans, true
	default:
		return nil, false
	}
	return bounding.Listing(passing).Spans, true
}

// tabulation collects the runs of a variable's integers over which an expression has one result.
type tabulation struct {
	*lowering
	node        *expr.Node
	variable    encoding
	point       []expr.Value
	ranges      []expr.Range
	ownCasts    []expr.TextCast
	evaluations int

	steps   []cohort.Span
	results []expr.Value // one for each step
}

// finishedTable is a tabulation of some spans. A lowering that starts again for more places need not repeat it.
type finishedTable struct {
	node    *expr.Node
	scale   int64
	spans   []cohort.Span
	steps   []cohort.Span
	results []expr.Value
}

// coverAll returns false if the spans have too many values.
func (t *tabulation) coverAll(spans []cohort.Span) bool {
	if t.variable.texts != nil || t.ownCasts != nil {
		return t.coverEach(spans)
	}
	if t.coverExceptions(spans) {
		return true
	}
	for _, known := range *t.tables {
		if t.places > 0 && known.scale == t.variable.scale && known.node.Type == t.node.Type &&
			expr.Equal(known.node, t.node) && expr.SameDigits(known.node, t.node) && slices.Equal(known.spans, spans) {
			t.steps, t.results = slices.Clone(known.steps), slices.Clip(known.results)
			return true
		}
	}
	fits := t.coverEach(spans)
	if fits && t.evaluations > manyEvaluations {
		*t.tables = append(*t.tables, finishedTable{t.node, t.variable.scale, spans, slices.Clone(t.steps), t.results})
	}
	return fits
}

// looksUpConcept reports whether an expression only looks a wide column up in public tables, so that its result is far narrower than the column.
func (c compiler) looksUpConcept(n *expr.Node, column value) bool {
	if c.dataset.Vocabulary == nil || column.role != tree.Plain || column.texts != nil {
		return false
	}
	low, high := c.domainOf(column).Ends()
	_, found := n.Exceptions()
	return found && high-low > tree.MostConceptGroups
}

// coverExceptions spares a concept the halving of its two billion IDs, if the expression only looks it up in public tables.
func (t *tabulation) coverExceptions(spans []cohort.Span) bool {
	if t.dataset.Vocabulary == nil || t.variable.scale != 1 || t.variable.end != nil {
		return false
	}
	exceptions, found := t.node.Exceptions()
	for i := 0; found && i < len(spans); i++ {
		for first, last := range expr.Runs(exceptions, spans[i].First, spans[i].Last) {
			t.point[t.node.Reads] = expr.Whole(first)
			t.add(first, last, t.node.Eval(t.point))
		}
	}
	return found
}

func (t *tabulation) coverEach(spans []cohort.Span) bool {
	return !slices.ContainsFunc(spans, func(span cohort.Span) bool { return !t.cover(span.First, span.Last) })
}

// cover halves a run of numbers until the expression's bounds show that it is constant there.
func (t *tabulation) cover(first, last int64) bool {
	const shortRun = 8
	n := t.node
	if last-first < shortRun || t.variable.texts != nil {
		for number := first; number <= last; number++ {
			t.point[n.Reads] = t.variable.decode(number)
			for _, cast := range t.ownCasts {
				cast.Check(t.point)
			}
			t.add(number, number, n.Eval(t.point))
		}
		return t.evaluations <= mostEvaluations
	}
	t.spend(2 * n.Size)
	t.ranges[n.Reads] = expr.Between(t.variable.decode(first), t.variable.decode(last))
	if result, isConstant := n.Bound(t.ranges).Single(); isConstant {
		t.add(first, last, result)
		return t.evaluations <= mostEvaluations
	}
	middle := first + (last-first)/2
	return t.cover(first, middle) && t.cover(middle+1, last)
}

func (t *tabulation) add(first, last int64, result expr.Value) {
	t.evaluations++
	if t.spend(t.node.Size); t.node.Rounds {
		t.ranges[t.node.Reads] = expr.Between(t.variable.decode(first), t.variable.decode(last))
		_, doubt := t.node.Recheck(result, t.ranges)
		if t.spend(doubt.Work); doubt.Wrong {
			refuseDigits(t.node.Offset)
		}
	}
	if end := len(t.steps) - 1; end >= 0 && t.results[end] == result {
		t.steps[end].Last = last
		return
	}
	t.steps, t.results = append(t.steps, cohort.Span{First: first, Last: last}), append(t.results, result)
}
