package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/scan"
	"ration/internal/schema"
)

// rewritten returns a node with the same rows, in which a FullJoin and an Expand are spelled with other operators.
// What is left of an Expand has no input, and yields its public rows. With faster, it also spares some operators their pairs.
func rewritten(root *cohort.Node, faster bool) *cohort.Node {
	widths, done := root.Widths(), map[*cohort.Node]*cohort.Node{}
	room := mostLayerColumns
	for _, old := range root.All() {
		n := *old
		n.Inputs = each(old.Inputs, func(input *cohort.Node) *cohort.Node { return done[input] })
		switch {
		case faster && n.Op == cohort.Group && old.Inputs[0].Op == cohort.Join:
			done[old] = groupOfJoin(&n, widths[old.Inputs[0].Inputs[0]])
		case faster && (n.Op == cohort.Semi || n.Op == cohort.Anti):
			done[old] = existsInAnyArm(&n, widths[old])
		case n.Op == cohort.Read:
			done[old] = old // which may be an anchor too
		case n.Op == cohort.FullJoin:
			done[old] = fullJoin(&n, widths[old.Inputs[0]], widths[old.Inputs[1]])
		case n.Op == cohort.Expand || n.Op == cohort.LeftExpand:
			done[old] = expansion(&n, widths[old.Inputs[0]], &room)
		default:
			done[old] = &n
		}
	}
	return done[root]
}

func fields(count int) []*cohort.Expr {
	list := make([]*cohort.Expr, count)
	for i := range list {
		list[i] = cohort.At(i)
	}
	return list
}

func projection(input *cohort.Node, values ...[]*cohort.Expr) *cohort.Node {
	return &cohort.Node{Op: cohort.Project, Inputs: []*cohort.Node{input}, Values: slices.Concat(values...)}
}

// fullJoin adds to a left join the right rows that match nothing.
func fullJoin(n *cohort.Node, lefts, rights int) *cohort.Node {
	swapped := cohort.Renumbered(n.Where, func(at int) int { return (at + rights) % (lefts + rights) })
	alone := &cohort.Node{Op: cohort.Anti, Inputs: []*cohort.Node{n.Inputs[1], n.Inputs[0]}, Where: swapped}
	return &cohort.Node{Op: cohort.Union, Inputs: []*cohort.Node{
		{Op: cohort.LeftJoin, Inputs: n.Inputs, Where: n.Where},
		projection(alone, slices.Repeat([]*cohort.Expr{cohort.Number(cohort.Null)}, lefts), fields(rights)),
	}}
}

// reads reports whether an expression reads a column whose position passes a test.
func reads(e *cohort.Expr, test func(position int) bool) bool {
	if e == nil || e.Kind == cohort.Field {
		return e != nil && test(int(e.Value))
	}
	return slices.ContainsFunc(e.Args, func(arg *cohort.Expr) bool { return reads(arg, test) })
}

// readsLeft and readsRight are for an expression of two rows, of which the left has so many columns.
func readsLeft(e *cohort.Expr, width int) bool {
	return reads(e, func(at int) bool { return at < width })
}

func readsRight(e *cohort.Expr, width int) bool {
	return reads(e, func(at int) bool { return at >= width })
}

// groupOfJoin aggregates each left row's pairs first, if the Group's keys are the left row's. No pair then needs a slot.
func groupOfJoin(n *cohort.Node, width int) *cohort.Node {
	if slices.ContainsFunc(n.Values, func(e *cohort.Expr) bool { return readsRight(e, width) }) {
		return n
	}
	join := n.Inputs[0]
	attach := &cohort.Node{Op: cohort.Attach, Inputs: join.Inputs, Where: join.Where, Aggregates: []cohort.Aggregate{{Function: cohort.Exists}}}
	group := &cohort.Node{Op: cohort.Group, Inputs: []*cohort.Node{{Op: cohort.Filter, Inputs: []*cohort.Node{attach}, Where: cohort.At(width)}}, Values: n.Values}
	for _, a := range n.Aggregates {
		outer := cohort.Aggregate{Function: a.Function, Value: cohort.At(width + len(attach.Aggregates))}
		switch {
		case a.Function != cohort.Count && a.Function != cohort.Sum && !readsRight(a.Value, width):
			group.Aggregates = append(group.Aggregates, a)
			continue
		case a.Function == cohort.CountDistinct:
			return n
		case a.Function == cohort.Exists:
			outer.Function = cohort.Max
		case a.Function == cohort.Count:
			outer.Function = cohort.Sum
		}
		attach.Aggregates, group.Aggregates = append(attach.Aggregates, a), append(group.Aggregates, outer)
	}
	return group
}

// existsInAnyArm asks for each arm of an OR by itself, if each then needs no pairs.
func existsInAnyArm(n *cohort.Node, width int) *cohort.Node {
	const mostArms = 4
	split := func(where *cohort.Expr) *cohort.Condition {
		return cohort.Split(where, width, func(...*cohort.Expr) bool { return true })
	}
	rest := split(n.Where).Rest
	if len(rest) != 1 || rest[0].Kind != cohort.Or || len(rest[0].Args) > mostArms {
		return n
	}
	marked, found := n.Inputs[0], cohort.Apply(cohort.Or)
	for i, arm := range rest[0].Args {
		where := withArm(n.Where, rest[0], arm)
		if d := split(where); len(d.Rest) > 0 || len(d.Limits)+len(d.Others) > 2 {
			return n
		}
		where = cohort.Renumbered(where, func(at int) int {
			if at >= width {
				return at + i
			}
			return at
		})
		marked = &cohort.Node{Op: cohort.Attach, Inputs: []*cohort.Node{marked, n.Inputs[1]}, Where: where, Aggregates: []cohort.Aggregate{{Function: cohort.Exists}}}
		found.Args = append(found.Args, cohort.At(width+i))
	}
	if n.Op == cohort.Anti {
		found = cohort.Apply(cohort.Not, found)
	}
	return projection(&cohort.Node{Op: cohort.Filter, Inputs: []*cohort.Node{marked}, Where: found}, fields(width))
}

// withArm replaces one of a test's conjuncts.
func withArm(test, conjunct, arm *cohort.Expr) *cohort.Expr {
	switch {
	case test == conjunct:
		return arm
	case test.Kind == cohort.And:
		return cohort.Apply(cohort.And, each(test.Args, func(arg *cohort.Expr) *cohort.Expr { return withArm(arg, conjunct, arm) })...)
	default:
		return test
	}
}

// weighted returns a program with the same totals. If it only counts a join's pairs by what their left rows
// have, then the new one gives each left row the number of its pairs, and sums that.
func weighted(p *cohort.Program) *cohort.Program {
	join := p.Root
	if join.Op != cohort.Join && join.Op != cohort.LeftJoin || p.Limits != (cohort.Limits{}) {
		return p
	}
	width := join.Widths()[join.Inputs[0]]
	if readsRight(p.Day, width) || slices.ContainsFunc(p.Columns, func(c cohort.Column) bool { return readsRight(c.Value, width) }) {
		return p
	}
	changed, summed, weight := *p, *p.Scan, cohort.At(width)
	summed.Measures = slices.Clone(summed.Measures)
	for i, m := range summed.Measures {
		switch m.Kind {
		case scan.Count, scan.Histogram:
			summed.Measures[i].Kind, summed.Measures[i].Column = scan.Sum, len(p.Columns)
		case scan.Distinct:
		default:
			return p
		}
	}
	changed.Root = &cohort.Node{Op: cohort.Attach, Inputs: join.Inputs, Where: join.Where, Aggregates: []cohort.Aggregate{{Function: cohort.Count}}}
	if join.Op == cohort.Join {
		changed.Root = &cohort.Node{Op: cohort.Filter, Inputs: []*cohort.Node{changed.Root}, Where: weight}
	} else {
		weight = cohort.Apply(cohort.Greatest, weight, cohort.Number(1))
	}
	// A relation has fewer slots than a column can have codes, so no weight is clamped.
	changed.Scan, changed.Columns = &summed, append(slices.Clip(p.Columns), cohort.Column{Value: weight, Size: schema.MaxSize})
	return &changed
}
