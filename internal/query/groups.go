package query

import (
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
)

// A flat SELECT lists every declared value of its keys, as it always has. Where that would be too many rows, and in every other
// statement, the groups that WHERE rules out are left out. Either way the list follows from the query and the schema alone.

// mostGroups returns the limit on a plan's groups. Under a LIMIT the answer is small however many there are, so the limit is what a scan can hold.
// Every group still gets its noise, also an empty one, so which groups are shown tells no more than their noisy values do.
func mostGroups(result *answer.Select) int {
	if result.Limit != syntax.NoLimit && result.Rules.Has(expr.Sampler040) {
		return scan.MaxCells
	}
	return MaxGroups
}

// keyValue stands for a key in a test of groups.
type keyValue struct {
	position    int
	isTimestamp bool
}

func (k keyValue) IsTimestamp() bool { return k.isTimestamp }

// bindKeyTests prepares the tests that each group of a part must pass. It leaves out one whose rounding might fail a group that has rows.
func (p *planner) bindKeyTests(keys []*expr.Node) {
	isInexact := func(n *expr.Node) bool { return n.Rounds || n.Type == expr.Float && len(n.Args) > 1 }
	for _, test := range p.keyTests {
		binder := expr.Binder{Steps: new(maxBindSteps), Spent: p.pauser.count, Rules: &expr.Rules{Sampler: p.rules.Sampler}, CheckCast: func(expr.TextCast) {}}
		binder.Resolve = func(e *tree.Expr) *expr.Node {
			if key, isKey := e.Bound.(keyValue); isKey {
				return keys[key.position].StandIn(p.result.KeySlot(key.position))
			}
			return nil
		}
		condition := test.Condition.Rewrite(func(e *tree.Expr) *tree.Expr {
			if position, isKey := test.Keys[e]; isKey {
				return &tree.Expr{Kind: syntax.Column, Offset: e.Offset, Bound: keyValue{position, expr.IsTimestamp(e)}}
			}
			return nil
		})
		if !p.rules.Mends(expr.Sampler050) {
			return
		}
		syntax.RefuseOnlyIf(func() bool { return false }, func() {
			if n := binder.Condition(condition); n.Find(isInexact) == nil {
				p.result.GroupTests = append(p.result.GroupTests, n)
			}
		})
	}
}
