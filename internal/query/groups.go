package query

import (
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
)

// A flat SELECT lists every declared value of its keys, as it always has. Where that would be too many rows, and in every other
// statement, the groups that WHERE rules out are left out. Either way the list follows from the query and the schema alone.

// mostGroups returns the limit on a plan's groups. Under a LIMIT the answer is small however many there are, so the limit is what a scan can hold.
// Every group still gets its noise, also an empty one, so which groups are shown tells no more than their noisy values do.
func (p *Plan) mostGroups() int {
	if p.result.Limit != syntax.NoLimit && p.rules.Has(expr.Sampler040) {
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

// codesWithRows returns a set that holds a variable's code in every row that is counted.
func (p *planner) codesWithRows(variable int) []scan.Span {
	codes := p.allowed(p.where, variable)
	if source, isDerived := p.source.(*derivedRows); isDerived && variable == domain.Day && source.derived.DaysWithRows != nil {
		var days []scan.Span
		for _, span := range source.derived.DaysWithRows {
			days = append(days, scan.Span{First: uint32(span.First - int64(p.Days.First)), Last: uint32(span.Last - int64(p.Days.First))})
		}
		return intersection(codes, days)
	}
	return codes
}

// someCodes returns the dimension of a plain column, with a group for each of some codes, or false if those are too many.
func (p *planner) someCodes(variable int, codes []scan.Span) (d answer.Dimension, ok bool) {
	d.Key.Column = variable - 1
	for _, span := range codes {
		d.Key.Bands = append(d.Key.Bands, scan.Band{First: span.First, Last: span.Last, Group: uint32(d.Key.Groups), Width: 1})
		if d.Key.Groups += int(span.Last-span.First) + 1; d.Key.Groups > MaxGroups {
			return d, false
		}
		for code := span.First; code <= span.Last; code++ {
			d.Values = append(d.Values, p.Decode(variable, code))
		}
	}
	return d, true
}

// overlaps reports whether a set has any code of a span.
func overlaps(set []scan.Span, span scan.Span) bool {
	i, _ := slices.BinarySearchFunc(set, span.First, func(s scan.Span, first uint32) int { return int(s.Last) - int(first) })
	return i < len(set) && set[i].First <= span.Last
}
