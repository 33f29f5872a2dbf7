package ruledout

import (
	"slices"

	"ration/internal/day"
	"ration/internal/query/expr"
)

// formula is an expression with the unknowns that it reads.
type formula struct {
	*expr.Node
	reads  []int
	key    int     // its position, or -1 for a condition
	cycles []cycle // innermost first
	// relates says that it only holds a row to a fact about the others. That raises no doubt about the row.
	relates bool
}

// cycle is a part such as a remainder or a month, which expr.Node.Bound can't bound over a range. A variable stands in its place.
type cycle struct {
	*expr.Node
	limits expr.Range
}

// newFormula numbers the variables of its cycles from a first that no unknown has.
func newFormula(n *expr.Node, key, first int) formula {
	f := formula{key: key}
	n.Find(func(part *expr.Node) bool {
		if part.Op == expr.Variable && !slices.Contains(f.reads, part.Reads) {
			f.reads = append(f.reads, part.Reads)
		}
		return false
	})
	var withoutCycles func(*expr.Node) *expr.Node
	withoutCycles = func(whole *expr.Node) *expr.Node {
		return whole.Rewrite(func(part *expr.Node) *expr.Node {
			limits := limitsOf(part)
			if !limits.HasValue {
				return nil
			}
			inner := part.Rewrite(func(arg *expr.Node) *expr.Node {
				if arg == part {
					return nil
				}
				return withoutCycles(arg)
			})
			f.cycles = append(f.cycles, cycle{inner, limits})
			return part.StandIn(first + len(f.cycles) - 1)
		})
	}
	f.Node = withoutCycles(n)
	return f
}

// limitsOf returns a range that holds all results of a cycle, or the zero Range for any other node.
func limitsOf(n *expr.Node) (limits expr.Range) {
	switch {
	case n.Function == expr.Remainder && n.Args[1].Op == expr.Constant && n.Args[1].Value.Float() != 0:
		most := n.Args[1].Value
		if n.Type < expr.Numeric {
			most = expr.Whole(max(most.Int(), -most.Int()) - 1)
		}
		return expr.Only(most).Union(expr.Only(expr.Subtract(expr.Whole(0), most)))
	case n.Op == expr.Apply && len(n.Args) == 1 && n.Args[0].Type == expr.Date && n.Type.IsNumber() && n.Name() == "":
		field := n.Rewrite(func(part *expr.Node) *expr.Node {
			if part == n {
				return nil
			}
			return part.StandIn(0)
		})
		first, last := day.Date(2020, 1, 1), day.Date(2020, 12, 31) // which has 366 days, and 53 weeks
		if !field.Bound([]expr.Range{expr.Between(expr.Whole(int64(first)), expr.Whole(int64(last)))}).Low.IsNull() {
			return limits
		}
		for date := first; date <= last; date++ {
			limits = limits.Union(expr.Only(field.Eval([]expr.Value{expr.Whole(int64(date))})))
		}
	}
	return limits
}

func (p *Problem) bound(f formula) expr.Range {
	p.ranges = p.ranges[:len(p.unknowns)]
	for _, c := range f.cycles {
		p.spend(c.Size)
		r := c.Bound(p.ranges)
		if r.HasValue && (r.Low.IsNull() || r.High.IsNull()) {
			r = c.limits
			r.HasNull = c.Args[0].Bound(p.ranges).HasNull
		}
		p.ranges = append(p.ranges, r)
	}
	p.spend(f.Size)
	return f.Bound(p.ranges)
}
