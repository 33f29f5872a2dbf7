package tree

import (
	"math"
	"slices"
	"strings"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// aggregator is a call of an aggregate over public or noisy rows.
type aggregator struct {
	name string
	// inputs are a row's value, and whether the row passes FILTER.
	inputs               []formula
	distinct, descending bool
	fraction             float64 // of a percentile
	noise                noise
	// bounded says that the result rises with each value, and that noise does not decide which values there are.
	// Its interval then runs from the aggregate of the values' low ends to that of their high ends.
	bounded bool
}

func (cc *stepCompiler) newAggregator(l *layout, call *Expr) *aggregator {
	a, subject, filter := &aggregator{name: call.Text, fraction: 0.5}, subjectOf(call), []*Expr(nil)
	if subject == nil {
		subject = boolean(true, call.Offset)
	}
	if call.Clauses != nil {
		if a.distinct = call.Distinct; call.Filter != nil {
			filter = append(filter, call.Filter)
		}
		if call.Within != nil {
			a.fraction, a.descending = Fraction(cc.typeOf(call.Args[0])), call.Within.Descending
		}
	}
	a.inputs = append(cc.compile(l, subject), cc.compileCondition(l, call.Offset, filter...))
	a.bounded = !l.doubtful && !a.distinct && !isNoisy(a.inputs[1]) && !a.isSpread()
	if a.inputs[0].noise == additive && a.bounded && (a.name == "sum" || a.name == "avg") {
		a.noise, cc.addsNoise = additive, true
	} else if l.doubtful || isNoisy(a.inputs...) {
		a.noise, l.joint = derived, l.joint || a.bounded
	}
	return a
}

// Fraction returns the argument of a percentile.
func Fraction(n *expr.Node) float64 {
	n = expr.Coerce(n, expr.Float)
	if fraction := n.Value.Float(); n.Op != expr.Constant || !(fraction >= 0 && fraction <= 1) {
		syntax.Refuse(syntax.WrongType, n.Offset, "a percentile is a constant from 0 to 1: write 0.9 for the 90th")
	}
	return n.Value.Float()
}

func (a *aggregator) isSpread() bool {
	return strings.HasPrefix(a.name, "var") || strings.HasPrefix(a.name, "stddev")
}

// keepsValues reports whether the result needs all the values at once.
func (a *aggregator) keepsValues() bool {
	return a.distinct || a.isSpread() || a.name == "median" || strings.HasPrefix(a.name, "percentile")
}

// steps returns the work for each row.
func (a *aggregator) steps() int {
	const adding = 8
	return adding + stepsOf(a.inputs...)
}

// tally is the state of an aggregator: the values so far, and the ends of their intervals.
type tally struct {
	*aggregator
	values, lows, highs totals
	open                bool // some value has no bound, or may be NULL
	marks               Row  // with no value
}

type totals struct {
	count            int64
	sum, least, most expr.Value
	all              []expr.Value // if the aggregator keepsValues
	isNoisy          bool         // some value so far has an interval of some width
}

func (t *tally) add(row Row) {
	in := evaluate(t.inputs, row)
	if !in.Values[1].IsTrue() {
		return
	}
	t.marks.Partial, t.marks.Occupied = t.marks.Partial || row.Partial, t.marks.Occupied || row.Occupied
	if in.Ranges != nil && in.Ranges[0].Low != in.Ranges[0].High {
		t.values.isNoisy, t.lows.isNoisy, t.highs.isNoisy = true, true, true
	}
	if t.include(&t.values, in.Values[0]); in.Ranges != nil && in.Ranges[0].HasValue {
		ends := in.Ranges[0]
		t.open = t.open || ends.HasNull || ends.Low.IsNull() || ends.High.IsNull()
		t.include(&t.lows, ends.Low)
		t.include(&t.highs, ends.High)
	}
}

// row returns the result as a row of one value.
func (t *tally) row() Row {
	row, value := t.marks, t.result(t.values)
	if row.Values = []expr.Value{value}; t.noise != exact {
		if row.Ranges = []expr.Range{unknown}; t.bounded && !t.open {
			row.Ranges[0] = expr.Only(value).Union(expr.Only(t.result(t.lows))).Union(expr.Only(t.result(t.highs)))
		}
	}
	return row
}

func (a *aggregator) include(t *totals, v expr.Value) {
	if v.IsNull() {
		return
	}
	if t.count++; t.count == 1 {
		t.sum, t.least, t.most = v, v, v
	} else if a.inputs[0].keepsDigits && !t.isNoisy && a.inputs[0].Type.IsNumber() {
		t.sum = expr.AddExactly(t.sum, v)
	} else if a.inputs[0].Type.IsNumber() {
		t.sum = expr.Add(t.sum, v)
	}
	if expr.Compare(v, t.least) < 0 {
		t.least = v
	} else if expr.Compare(v, t.most) > 0 {
		t.most = v
	}
	if a.keepsValues() {
		t.all = append(t.all, v)
	}
}

func (a *aggregator) result(t totals) expr.Value {
	if slices.SortFunc(t.all, expr.Compare); a.distinct {
		all := t.all
		t = totals{}
		for run := range runs(all, func(x, y expr.Value) bool { return expr.Compare(x, y) == 0 }) {
			a.include(&t, run[0])
		}
	}
	switch {
	case a.name == "count":
		return expr.Whole(t.count)
	case a.name == "sum" || t.count == 0:
		return t.sum
	case a.name == "avg":
		return expr.Divide(t.sum, expr.Whole(t.count))
	case a.name == "min" || a.name == "bool_and" || a.name == "every":
		return t.least
	case a.name == "max" || a.name == "bool_or":
		return t.most
	case a.isSpread():
		return a.spread(t)
	}
	return a.percentile(t.all)
}

func (a *aggregator) spread(t totals) expr.Value {
	count, squares := float64(t.count), 0.0
	for _, v := range t.all {
		distance := v.Float() - t.sum.Float()/count
		squares += float64(distance * distance)
	}
	if !strings.HasSuffix(a.name, "_pop") {
		count--
	}
	if strings.HasPrefix(a.name, "stddev") {
		return expr.Real(math.Sqrt(squares / count))
	}
	return expr.Real(squares / count)
}

func (a *aggregator) percentile(sorted []expr.Value) expr.Value {
	if a.descending {
		slices.Reverse(sorted)
	}
	if a.name == "percentile_disc" {
		return sorted[max(0, int(math.Ceil(a.fraction*float64(len(sorted))))-1)]
	}
	rank := float64(a.fraction * float64(len(sorted)-1))
	low, high := sorted[int(rank)].Float(), sorted[int(math.Ceil(rank))].Float()
	return expr.Real(low + float64((rank-math.Floor(rank))*(high-low)))
}

func (a *aggregator) of(rows []*keyedRow) Row {
	t := tally{aggregator: a}
	for _, row := range rows {
		t.add(row.Row)
	}
	return t.row()
}

func (cc *stepCompiler) groupStep(r *Relation, s, input *step) {
	sorted := cc.newSorter(&s.layout, r.definitions()[:r.Keys], nil)
	s.choosesBy(sorted.keys...)
	var aggregators []*aggregator
	var noises []noise
	for _, key := range sorted.keys {
		noises = append(noises, key.noise)
	}
	for _, call := range r.definitions()[r.Keys:] {
		a := cc.newAggregator(&s.layout, call)
		aggregators, noises, s.work = append(aggregators, a), append(noises, a.noise), s.work+s.rows*a.steps()
	}
	if s.noises, s.work = noises, s.work+s.rows*sorted.steps(); r.Keys == 0 {
		s.rows = 1
	}
	// A sum of other values can't have them, and may be divided by a plain one.
	addsHidden := !slices.ContainsFunc(aggregators, func(a *aggregator) bool { return a.name == "sum" && a.noise == derived })
	s.run = func(results Results) (rows []Row) {
		groups := slices.Collect(sorted.split(input.run(results)))
		if groups == nil && r.Keys == 0 {
			groups = append(groups, nil)
		}
		for _, group := range groups {
			var row Row
			shown := slices.DeleteFunc(slices.Clone(group), func(row *keyedRow) bool { return row.Hidden })
			if r.Keys > 0 && len(shown) == 0 {
				row = evaluate(sorted.keys, group[0].Row)
				row.Hidden = true
			} else if r.Keys > 0 {
				row = evaluate(sorted.keys, shown[0].Row)
			}
			for _, a := range aggregators {
				if addsHidden && a.name == "sum" && a.noise == additive {
					row = row.beside(a.of(group))
				} else {
					row = row.beside(a.of(shown))
				}
			}
			rows = append(rows, row)
		}
		return rows
	}
}
