package cohort

import (
	"math/rand/v2"
	"slices"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
)

// maker draws tables, rows and programs. Domains are small, so that rows often tie and match.
type maker struct {
	*rand.Rand
	tables []*schema.Schema
}

// made is a node and the number of its columns.
type made struct {
	*Node
	width int
}

// The days lie around 0, so that they compare with codes, and span the end of a month.
var testDays = day.Range{First: -3, Last: 20}

func oneOf[T any](m *maker, choices ...T) T { return choices[m.IntN(len(choices))] }

func several[T any](count int, draw func() T) []T {
	return each(make([]T, count), func(T) T { return draw() })
}

func newMaker(seed uint64) *maker {
	m := &maker{Rand: rand.New(rand.NewPCG(seed, 1))}
	for position := range 3 {
		table := &schema.Schema{Position: position, Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: oneOf(m, 1, 2, 3, 20)}}
		if position == 2 && m.IntN(2) == 0 {
			table.Day, table.Unit.RowsPerDay = schema.Day{}, 1
		}
		table.Columns = several(3, func() schema.Column {
			return schema.Column{Type: schema.Integer, Max: oneOf[int64](m, 0, 1, 2, 3, 6, 7, 30, 70_000, schema.MaxSize-1)}
		})
		m.tables = append(m.tables, table)
	}
	return m
}

func (m *maker) bucket() Memory {
	bucket := make(Memory, len(m.tables))
	for _, patient := range m.Perm(oneOf(m, 12, 2500))[:12] {
		for position, table := range m.tables {
			days := m.Perm(testDays.Len())[:oneOf(m, 0, 1, 2, 3, 4, 9)]
			if !hasDays(table) {
				days = []int{-int(testDays.First)}[:min(1, len(days))]
			}
			for _, d := range days {
				for range 1 + m.IntN(min(3, table.Unit.RowsPerDay)) {
					bucket[position] = append(bucket[position], Row{uint32(patient), testDays.First + day.Day(d), each(table.Columns, m.code)})
				}
			}
		}
	}
	return bucket
}

func (m *maker) code(c schema.Column) uint32 {
	if m.IntN(4) == 0 {
		return c.Null() - m.Uint32N(2)
	}
	return m.Uint32N(min(c.Size(), 8))
}

func (m *maker) number() int64 {
	if m.IntN(12) == 0 {
		return oneOf(m, Null, 1<<21, 70_000, -9)
	}
	return m.Int64N(8) - 1
}

func (m *maker) spans() (spans []Span) {
	for first, count := m.Int64N(4)-2, oneOf(m, 0, 1, 1, 1, 2, 5, 9); len(spans) < count; first += 1 + m.Int64N(2) {
		spans = append(spans, Span{first, first + oneOf[int64](m, 0, 0, 0, 1, 1, 4, 4, 1<<21), m.number()})
		first = spans[len(spans)-1].Last
	}
	return spans
}

// expr draws an expression of the columns from first up to end.
func (m *maker) expr(first, end, depth int) *Expr {
	if depth == 0 || m.IntN(2) == 0 {
		if first == end || m.IntN(8) == 0 {
			return Number(m.number())
		}
		return At(first + m.IntN(end-first)*m.IntN(2))
	}
	e := &Expr{Kind: Add + Kind(m.IntN(int(kinds-Add))), Spans: m.spans()}
	for !takesArgs(e.Kind, len(e.Args)) {
		e.Args = several(oneOf(m, 1, 2, 2, 3, 5), func() *Expr { return m.expr(first, end, depth-1) })
	}
	return e
}

// condition draws the kinds of test that the engine takes apart, among others.
func (m *maker) condition(left, both int) *Expr {
	l, r := m.expr(0, left, 1), m.expr(left, both, 1)
	return allOf(several(oneOf(m, 0, 1, 1, 2, 2, 3), func() *Expr {
		if m.IntN(3) == 0 {
			l = m.expr(0, left, 1)
		}
		if m.IntN(3) == 0 {
			r = m.expr(left, both, 1)
		}
		kind, offset := oneOf(m, Equal, NotEqual, Less, Less, AtMost, AtMost, Same), Number(m.number())
		return oneOf(m,
			Apply(kind, l, r), Apply(kind, r, l), Apply(kind, r, Apply(Add, l, offset)), Apply(Not, Apply(kind, l, r)),
			Apply(kind, Apply(Multiply, Apply(Subtract, l, r), Number(m.number())), offset),
			within(Apply(Subtract, r, l), Span{First: -m.Int64N(3), Last: m.Int64N(9)}),
			m.expr(0, left, 2), m.expr(left, both, 2), m.expr(0, both, 2))
	}))
}

func (m *maker) aggregates(first, end int, choices ...Function) []Aggregate {
	return several(oneOf(m, 0, 1, 1, 1, 2, 3), func() Aggregate {
		frame := Frame{oneOf(m, -Unbounded, -Unbounded, -4, -1, 0, 1), oneOf(m, Unbounded, 0, 0, -1, 1, 3), m.IntN(3) == 0}
		return Aggregate{oneOf(m, append(choices, Exists, Count, Sum, Min, Max)...), oneOf(m, nil, m.expr(first, end, 0), m.expr(first, end, 2)), frame}
	})
}

func (m *maker) filter(columns, depth int) *scan.Filter {
	switch choice := m.IntN(8); {
	case choice == 0:
		return scan.AtMost(m.Int64N(9), several(m.IntN(3), func() scan.Term { return scan.Term{Column: m.IntN(columns+1) - 1, Factor: m.Int64N(5) - 2} })...)
	case choice < 5 || depth == 0:
		return scan.In(m.IntN(columns+1)-1, scan.Span{First: m.Uint32N(2), Last: 1 + m.Uint32N(4)}, scan.Span{First: 7, Last: 70_001})
	case choice == 5:
		return &scan.Filter{Op: scan.OpNot, Children: []*scan.Filter{m.filter(columns, depth-1)}}
	default:
		return &scan.Filter{Op: oneOf(m, scan.OpAnd, scan.OpOr), Children: several(m.IntN(3), func() *scan.Filter { return m.filter(columns, depth-1) })}
	}
}

func (m *maker) read(table int) made {
	n := &Node{Table: table, Days: oneOf(m, testDays, testDays, day.Range{First: 2, Last: 12}), Stored: oneOf(m, nil, nil, m.filter(3, 1))}
	if n.Columns = several(m.IntN(3), func() int { return m.IntN(3) }); hasDays(m.tables[table]) && m.IntN(4) > 0 {
		n.Columns = slices.Insert(n.Columns, 0, scan.DayColumn)
	}
	if !hasDays(m.tables[table]) {
		n.Stored = nil
	}
	return made{n, len(n.Columns)}
}

func (m *maker) node(depth int) made {
	if depth == 0 {
		return m.read(m.IntN(len(m.tables)))
	}
	in := m.node(depth - 1)
	n, width := &Node{Op: 1 + Operator(m.IntN(int(operators-1))), Inputs: []*Node{in.Node}}, in.width
	value := func() *Expr { return m.expr(0, in.width, 2) }
	n.Values = several(m.IntN(3), value)
	n.Order = several(m.IntN(3), func() Sort { return Sort{value(), m.IntN(3) == 0, m.IntN(2) == 0} })
	switch n.Op {
	case Filter, Top:
		n.Where, n.Count = value(), oneOf(m, 0, 1, 1, 1, 2, 3)
	case Project:
		width = len(n.Values)
	case Union:
		other := m.node(m.IntN(depth))
		n.Inputs = append(n.Inputs, &Node{Op: Project, Inputs: []*Node{other.Node}, Values: several(width, func() *Expr { return m.expr(0, other.width, 1) })})
	case Expand, LeftExpand:
		n.Public = several(1+m.IntN(3+9*len(n.Values)), func() []int64 { return several(len(n.Values)+1, m.number) })
		width += len(n.Public[0])
	case Group:
		n.Aggregates = m.aggregates(0, width, CountDistinct)
		width = len(n.Values) + len(n.Aggregates)
	case Window:
		n.Aggregates = m.aggregates(0, width, First, Last, RowNumber, Rank, DenseRank)
		width += len(n.Aggregates)
	default:
		width = m.joinTo(n, width, oneOf(m, in, m.node(0), m.node(0), m.node(m.IntN(depth))))
	}
	return made{n, width}
}

func (m *maker) joinTo(n *Node, width int, right made) int {
	n.Op, n.Inputs, n.Where = oneOf(m, n.Op, n.Op, Attach), append(n.Inputs, right.Node), m.condition(width, width+right.width)
	switch n.Op {
	case Semi, Anti:
		return width
	case Attach:
		n.Aggregates = m.aggregates(oneOf(m, 0, width, width, width, width), width+right.width, CountDistinct)
		return width + len(n.Aggregates)
	default:
		return width + right.width
	}
}

func (m *maker) key(columns int) scan.Key {
	k := scan.Key{Groups: 6, Column: m.IntN(columns+1) - 1}
	switch m.IntN(4) {
	case 0:
		k.Cases = several(1+m.IntN(3), func() scan.Case { return scan.Case{When: m.filter(columns, 1), Group: m.Uint32N(6)} })
	case 1:
		k.Bands = []scan.Band{{Last: 1, Group: 3}, {First: 3, Last: 7, Group: 1, Width: m.Uint32N(3)}, {First: 9, Last: 1 << 30}}
	}
	return k
}

func (m *maker) program() *Program {
	root := m.node(oneOf(m, 0, 1, 1, 1, 2, 2, 2, 3))
	p := &Program{Root: root.Node, Scan: &scan.Scan{Days: testDays}, Anchors: several(oneOf(m, 0, 1, 2), func() *Node { return m.read(0).Node })}
	// The first column mixes all of the root's, so that a fault in any of them shows in its sum.
	mixed := Number(0)
	for _, field := range fields(0, root.width) {
		mixed = Apply(Remainder, Apply(Add, Apply(Multiply, mixed, Number(31)), Apply(Coalesce, field, Number(17))), Number(1009))
	}
	p.Columns = append([]Column{{Value: Apply(Add, mixed, Number(1009)), Size: 2018}}, several(m.IntN(3), func() Column {
		return Column{m.expr(0, root.width, 1), oneOf[uint32](m, 1, 5, 9, schema.MaxSize-1), m.IntN(3) == 0}
	})...)
	columns := len(p.Columns)
	p.Scan.Measures = append(several(m.IntN(3), func() scan.Measure {
		measure := scan.Measure{Kind: scan.Kind(m.IntN(int(scan.Distinct) + 1)), Column: m.IntN(columns), Where: oneOf(m, nil, m.filter(columns, 2))}
		if key := m.key(columns); measure.Kind == scan.Histogram || measure.Kind == scan.Sum && m.IntN(2) == 0 {
			measure.Bins = &key
		}
		return measure
	}), scan.Measure{Kind: scan.SumOfSquares})
	if m.IntN(3) == 0 {
		limit := func() int { return oneOf(m, 0, 0, 0, 1, 2, 3) }
		p.Limits, p.Day = Limits{limit(), limit(), limit(), limit(), limit()}, oneOf(m, nil, m.expr(0, root.width, 0), m.expr(0, root.width, 1))
		p.Scan.Where, p.Scan.Keys = oneOf(m, nil, m.filter(columns, 2)), several(m.IntN(3), func() scan.Key { return m.key(columns) })
	}
	return p
}
