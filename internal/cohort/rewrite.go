package cohort

import (
	"cmp"
	"slices"

	"ration/internal/scan"
	"ration/internal/schema"
)

// This file changes a program into one with the same result and less work. It never changes a node, since others may share it.

// criteria are tests of whole patients. They are settled while the rows are read, and take no step.
type criteria struct {
	required []*Node // Reads in each of which a patient must have a row
	excluded []*Node // and in which they must have none
}

// TakeCriteria returns a root without its tests of whole patients, and those tests as Reads of no columns. A patient yields
// the new root's rows only if they have a row in each required Read, and none in an excluded one.
func TakeCriteria(tables []*schema.Schema, root *Node) (rest *Node, required, excluded []*Node) {
	var all criteria
	rest = all.take(tables, root)
	return rest, all.required, all.excluded
}

// take returns a node without the criteria that lie on the way to its first Read. An operator
// on that way yields nothing for a patient unless its first input does, so a criterion may as well come last.
func (all *criteria) take(tables []*schema.Schema, n *Node) *Node {
	if n.Op == Read || n.Op == Union || n.Op == FullJoin {
		return n
	}
	left := all.take(tables, n.Inputs[0])
	if (n.Op == Semi || n.Op == Anti) && n.Where == nil {
		right := n.Inputs[1]
		for right.Op == Project || right.Op == Group {
			right = right.Inputs[0]
		}
		if right.Op == Read && hasDays(tables[right.Table]) {
			all.add(&Node{Table: right.Table, Days: right.Days, Stored: right.Stored}, n.Op == Anti)
			return left
		}
	}
	return withFirstInput(n, left)
}

// add keeps one exclusion for each table and range. To have no row in each of two Reads is to have none that passes either filter.
func (all *criteria) add(read *Node, excluded bool) {
	if !excluded {
		all.required = append(all.required, read)
		return
	}
	at := slices.IndexFunc(all.excluded, func(other *Node) bool { return other.Table == read.Table && other.Days == read.Days })
	if at < 0 {
		at, all.excluded = len(all.excluded), append(all.excluded, &Node{Table: read.Table, Days: read.Days, Stored: &scan.Filter{Op: scan.OpOr}})
	}
	either := all.excluded[at].Stored
	either.Children = append(either.Children, cmp.Or(read.Stored, &scan.Filter{Op: scan.OpTrue}))
}

func withFirstInput(n, input *Node) *Node {
	if input == n.Inputs[0] {
		return n
	}
	changed := *n
	changed.Inputs = slices.Concat([]*Node{input}, n.Inputs[1:])
	return &changed
}

// CountsOnlyPatients reports whether a program's result stays the same if a row of its root is repeated.
func (p *Program) CountsOnlyPatients() bool {
	return p.Limits == Limits{} && !slices.ContainsFunc(p.Scan.Measures, func(m scan.Measure) bool { return m.Kind != scan.Distinct })
}

// withoutRepeats returns a node with the same different rows, in which a Read of no columns is a fold. It then shelves nothing.
func withoutRepeats(n *Node, done map[*Node]*Node) *Node {
	if done[n] != nil {
		return done[n]
	}
	switch done[n] = n; n.Op {
	case Read:
		if len(n.Columns) == 0 {
			done[n] = &Node{Op: Group, Inputs: []*Node{n}}
		}
	case Union:
		done[n] = &Node{Op: Union, Inputs: each(n.Inputs, func(arm *Node) *Node { return withoutRepeats(arm, done) })}
	case Filter, Project, Semi, Anti, Attach, Join, LeftJoin, Expand, LeftExpand:
		done[n] = withFirstInput(n, withoutRepeats(n.Inputs[0], done))
	default:
	}
	return done[n]
}
