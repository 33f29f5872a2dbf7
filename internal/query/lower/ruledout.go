package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// A column's domain shows what the conditions leave of that column, but not of a value of several columns, such as an age. This
// file finds the groups that a condition on such a value rules out, where the key is a function of that value alone, as an age band is.

// valuesRuledOut returns some values that no row's key can have, in order. It gives up rather than refuse the query.
func (d *deriver) valuesRuledOut(key *tree.Expr) (values []expr.Value) {
	steps := mostSteps / 10
	searcher := &lowering{spend: func(more int) {
		if steps -= more; steps < 0 {
			syntax.Refuse(syntax.TooComplex, key.Offset, "this key has too many cases")
		}
		d.report(more)
	}}
	syntax.RefuseOnlyIf(func() bool { return false }, func() { values = d.findRuledOut(searcher, d.bind(key)) })
	return values
}

func (d *deriver) findRuledOut(searcher *lowering, key *expr.Node) []expr.Value {
	core := searcher.coreOf(key)
	if core == nil {
		return nil
	}
	var tests []*expr.Node
	for _, condition := range d.aggregate.Conditions() {
		if test := d.bound[condition]; test != nil && test.Reads == expr.ManyVariables && searcher.readsOnly(test, core) {
			tests = append(tests, test)
		}
	}
	if tests == nil {
		return nil
	}
	c := d.on(d.root)
	v := c.node(core)
	if v.cut || v.role != tree.Plain || mayRoundFloats(key) || key.Type != expr.Text && c.node(key).cut {
		return nil
	}
	// over returns an expression's results on some runs of the core's integers, and its result where the core is NULL.
	over := func(n *expr.Node, spans []cohort.Span) (tabulation, expr.Value) {
		t := tabulation{lowering: searcher, variable: v.encoding, point: make([]expr.Value, 1), ranges: make([]expr.Range, 1)}
		t.node = n.Rewrite(func(part *expr.Node) *expr.Node {
			if expr.Equal(part, core) {
				return part.StandIn(0)
			}
			return nil
		})
		if t.node.Reads != 0 || slices.ContainsFunc(spans, func(span cohort.Span) bool { return !t.cover(span.First, span.Last) }) {
			searcher.spend(mostSteps)
		}
		return t, t.node.Eval([]expr.Value{expr.Null})
	}
	domain := v.named(c.domainOf(v))
	spans, passesNull := domain.Spans, true
	every, ofNull := over(key, spans)
	if domain.Null == bounding.DeclaredNull {
		every.results = append(every.results, ofNull)
	}
	for _, test := range tests {
		t, forNull := over(test, spans)
		spans, passesNull = nil, passesNull && forNull.IsTrue()
		for i, step := range t.steps {
			if t.results[i].IsTrue() {
				spans = append(spans, step)
			}
		}
	}
	kept, _ := over(key, spans)
	if passesNull {
		kept.results = append(kept.results, ofNull)
	}
	slices.SortFunc(kept.results, expr.Compare)
	values := slices.DeleteFunc(every.results, func(value expr.Value) bool {
		_, isKept := slices.BinarySearchFunc(kept.results, value, expr.Compare)
		return isKept
	})
	return slices.Compact(slices.SortedFunc(slices.Values(values), expr.Compare))
}

// mayRoundFloats reports whether a key's floats may come to another value than in a program, which takes them to be exact.
// Whole numbers do not, and nor does the FLOOR of their quotient.
func mayRoundFloats(key *expr.Node) bool {
	isWhole := func(n *expr.Node) bool {
		return n.Op == expr.Constant && n.Value == expr.Floor(n.Value) || n.Function == expr.ToFloat && (n.Args[0].Type < expr.Numeric || n.Args[0].Function == expr.RoundDown)
	}
	return key.Find(func(n *expr.Node) bool {
		return n.Type == expr.Float && n.Op == expr.Apply && len(n.Args) == 2 && (!isWhole(n.Args[0]) || !isWhole(n.Args[1]))
	}) != nil
}

// coreOf returns the smallest part through which a key reads all of its several columns, or nil. It passes over floats.
func (l *lowering) coreOf(key *expr.Node) (core *expr.Node) {
	for part := key; part.Reads == expr.ManyVariables; {
		if part.Type != expr.Float && l.readsOnly(key, part) {
			core = part
		}
		part = part.Args[slices.IndexFunc(part.Args, func(arg *expr.Node) bool { return arg.Reads != expr.NoVariable })]
	}
	return core
}

// readsOnly reports whether an expression reads no column outside the copies of some part.
func (l *lowering) readsOnly(n, part *expr.Node) bool {
	l.spend(1)
	return expr.Equal(n, part) || n.Op != expr.Variable && !slices.ContainsFunc(n.Args, func(arg *expr.Node) bool { return !l.readsOnly(arg, part) })
}
