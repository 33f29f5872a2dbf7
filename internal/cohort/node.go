package cohort

// Widths returns the number of columns that a valid node yields, and the same for each node under it.
func (n *Node) Widths() map[*Node]int {
	widths := map[*Node]int{}
	for _, n := range n.All() {
		widths[n] = n.widthOver(each(n.Inputs, func(input *Node) int { return widths[input] }))
	}
	return widths
}

func (n *Node) widthOver(inputs []int) int {
	switch n.Op {
	case Read:
		return len(n.Columns)
	case Project:
		return len(n.Values)
	case Attach, Window:
		return inputs[0] + len(n.Aggregates)
	case Join, LeftJoin, FullJoin:
		return inputs[0] + inputs[1]
	case Expand, LeftExpand:
		return inputs[0] + len(n.Public[0])
	case Group:
		return len(n.Values) + len(n.Aggregates)
	default:
		return inputs[0]
	}
}

// All lists a node and those under it. Each comes once, and after its inputs.
func (n *Node) All() (all []*Node) {
	seen := map[*Node]bool{}
	var visit func(*Node)
	visit = func(n *Node) {
		if !seen[n] {
			seen[n] = true
			for _, input := range n.Inputs {
				visit(input)
			}
			all = append(all, n)
		}
	}
	visit(n)
	return all
}
