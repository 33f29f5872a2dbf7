package cohorttest

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/scan"
)

// ProgramOnDays draws a program whose joins, groups and windows mostly go by days, as real ones do.
// Engines have special methods for those, which Program seldom reaches.
func (m *Maker) ProgramOnDays() *cohort.Program {
	for _, table := range m.Tables {
		for i := range table.Columns {
			table.Columns[i].Max = min(table.Columns[i].Max, OneOf[int64](m, 2, 7, 30))
		}
	}
	root := m.dated(OneOf(m, 1, 1, 2, 2, 3))
	if m.IntN(4) > 0 {
		return m.programOver(root)
	}
	// The scan sees only the first columns, and sums none.
	p := m.programOver(made{root.Node, min(root.width, 2)})
	p.Scan.Measures = []scan.Measure{{Kind: scan.Histogram, Bins: &scan.Key{Groups: int(p.Columns[0].Size)}}, {Kind: OneOf(m, scan.Count, scan.Distinct)}}
	return p
}

// dated draws a node that has at least three columns, of which the first is usually a day.
func (m *Maker) dated(depth int) made {
	if depth == 0 {
		n := m.Read(OneOf(m, 0, 0, 1))
		n.Columns = []int{scan.DayColumn, m.IntN(3), m.IntN(3)}
		if m.IntN(8) == 0 {
			n.Days.First, n.Days.Last = Days.Last-day.Day(m.IntN(8)), Days.Last
		}
		return made{n, len(n.Columns)}
	}
	in := m.dated(depth - 1)
	day, code := m.dayOf(0), m.Expr(1, in.width, 0)
	n := &cohort.Node{Inputs: []*cohort.Node{in.Node}, Count: OneOf(m, 1, 1, 2, 3)}
	n.Values = OneOf(m, nil, nil, []*cohort.Expr{day}, []*cohort.Expr{code}, []*cohort.Expr{code, day})
	n.Order = Several(OneOf(m, 0, 1, 1, 1, 2), func() cohort.Sort {
		return cohort.Sort{Value: OneOf(m, day, day, m.Expr(1, in.width, 0)), Descending: m.IntN(2) == 0, NullsLast: m.IntN(2) == 0}
	})
	choice := m.IntN(8)
	if in.Op == cohort.Join && m.IntN(2) == 0 {
		choice = 2
	}
	switch choice {
	case 0:
		n.Op = cohort.Top
		return made{n, in.width}
	case 1:
		n.Op, n.Aggregates = cohort.Window, m.aggregates(0, in.width, cohort.First, cohort.Last, cohort.RowNumber, cohort.Rank, cohort.DenseRank)
		return made{n, in.width + len(n.Aggregates)}
	case 2:
		slices.Reverse(n.Values)
		n.Op = cohort.Group
		n.Aggregates = slices.Concat([]cohort.Aggregate{{Function: cohort.Min, Value: day}, {Function: cohort.Count}, {Function: cohort.Max, Value: code}},
			m.aggregates(OneOf(m, 0, in.width-1), in.width, cohort.CountDistinct, cohort.Exists))
		if in.Op == cohort.Join && m.IntN(2) == 0 {
			n.Aggregates = append(n.Aggregates, cohort.Aggregate{Function: cohort.Exists, Value: cohort.At(in.width - 1)})
		}
		return made{n, len(n.Values) + len(n.Aggregates)}
	}
	right := OneOf(m, in, m.dated(0), m.dated(0), m.dated(m.IntN(min(depth, 2))))
	n.Inputs, n.Where = append(n.Inputs, right.Node), m.nearInDays(in.width)
	switch n.Op = OneOf(m, cohort.Semi, cohort.Anti, cohort.Attach, cohort.Attach, cohort.Attach, cohort.Join, cohort.Join, cohort.LeftJoin, cohort.FullJoin); n.Op {
	case cohort.Semi, cohort.Anti:
		return made{n, in.width}
	case cohort.Attach:
		n.Aggregates = m.aggregates(OneOf(m, 0, in.width, in.width, in.width), in.width+right.width, cohort.CountDistinct)
		if sides := []*cohort.Expr{cohort.At(m.IntN(2)), cohort.At(in.width)}; m.IntN(4) == 0 {
			m.Shuffle(2, func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
			n.Aggregates = append(n.Aggregates, cohort.Aggregate{Function: OneOf(m, cohort.Min, cohort.Max), Value: cohort.Apply(OneOf(m, cohort.Add, cohort.Subtract), sides...)})
		}
		return made{n, in.width + len(n.Aggregates)}
	default:
		return made{n, in.width + right.width}
	}
}

// dayOf draws a column of days, perhaps moved or coarsened.
func (m *Maker) dayOf(position int) *cohort.Expr {
	day := cohort.At(position)
	return OneOf(m, day, day, day, day, day, cohort.Apply(cohort.Add, day, cohort.Number(m.Int64N(9)-4)),
		cohort.Apply(cohort.MonthOf, day), cohort.Apply(OneOf(m, cohort.Divide, cohort.FloorDivide), day, cohort.Number(OneOf[int64](m, 3, 3, -2))))
}

// nearInDays draws a condition of two rows that each start with a day and two numbers.
func (m *Maker) nearInDays(width int) *cohort.Expr {
	left, right := m.dayOf(0), m.dayOf(width)
	before := func(a, b *cohort.Expr) *cohort.Expr { return cohort.Apply(OneOf(m, cohort.Less, cohort.AtMost), a, b) }
	plus := func(e *cohort.Expr, days int64) *cohort.Expr { return cohort.Apply(cohort.Add, e, cohort.Number(days)) }
	from, to := before(plus(left, OneOf[int64](m, 0, 0, -1, -3, 2)), right), before(right, plus(left, OneOf[int64](m, 0, 0, 1, 2, 6)))
	leftEnd, rightEnd := cohort.Apply(cohort.Add, left, cohort.At(1)), cohort.Apply(cohort.Add, right, cohort.At(width+1))
	tests := OneOf(m, nil, []*cohort.Expr{from}, []*cohort.Expr{to}, []*cohort.Expr{from, to}, []*cohort.Expr{to, from}, []*cohort.Expr{from, to},
		[]*cohort.Expr{cohort.Apply(cohort.Equal, left, right)}, []*cohort.Expr{from, before(right, leftEnd)},
		[]*cohort.Expr{before(left, rightEnd), before(right, leftEnd)}, []*cohort.Expr{from, to, before(right, OneOf(m, leftEnd, plus(left, 3)))})
	if m.IntN(8) == 0 {
		tests = []*cohort.Expr{cohort.Apply(cohort.Or, cohort.Apply(cohort.And, from, to), before(cohort.At(width+1), cohort.At(1)))}
	}
	for m.IntN(3) == 0 {
		kind := OneOf(m, cohort.Equal, cohort.Equal, cohort.Same, cohort.NotEqual, cohort.Less)
		tests = append(tests, OneOf(m, cohort.Apply(kind, cohort.At(2), cohort.At(width+2)), cohort.Apply(kind, cohort.At(1), cohort.At(width+1)), m.Expr(0, width+3, 1)))
	}
	return cohort.AllOf(tests)
}
