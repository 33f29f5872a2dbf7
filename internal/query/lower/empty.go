package lower

import (
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// emptyAggregate returns the first aggregate across patients that no row of root can add to, or nil. It ends the lowering, whose program it leaves alone.
func (l *lowering) emptyAggregate(root rows) (found *tree.Expr) {
	isTooHardAFault := func() bool { return false }
	syntax.RefuseOnlyIf(isTooHardAFault, func() { found = l.seekEmptyAggregate(root) })
	return found
}

func (l *lowering) seekEmptyAggregate(root rows) (found *tree.Expr) {
	l.analysis, l.rules = bounding.New(l.dataset, l.spend), &expr.Rules{Sampler: expr.Sampler040}
	l.analysis.FindsEmpty = true
	c := l.on(root)
	forEachPart(l.aggregate.Expressions(), func(call *tree.Expr) {
		if found != nil || !tree.IsAggregate(call) {
			return
		}
		argument := always
		if len(call.Args) == 1 {
			argument = c.compile(call.Args[0]).number
		}
		values := l.analysis.Of(choose(c.test(clausesOf(call).Filter), argument, null), c.row)
		if l.analysis.IsEmpty(root.node) || !values.HasValues() || (call.Text == "sum" || call.Text == "avg") && !values.HasNonZero() {
			found = call
		}
	})
	return found
}
