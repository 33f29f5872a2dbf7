package cohorttest

import (
	"math/rand/v2"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Maker draws tables, rows and programs. Domains are small, so that rows often tie and match.
type Maker struct {
	*rand.Rand
	Tables []*schema.Schema
}

// made is a node and the number of its columns.
type made struct {
	*cohort.Node
	width int
}

// Days lie around 0, so that they compare with codes, and span the end of a month.
var Days = day.Range{First: -3, Last: 20}

// OneOf draws one of the choices.
func OneOf[T any](m *Maker, choices ...T) T { return choices[m.IntN(len(choices))] }

// Several lists so many draws.
func Several[T any](count int, draw func() T) []T {
	return each(make([]T, count), func(T) T { return draw() })
}

// NewMaker draws three tables, of which the last may be one of patients.
func NewMaker(seed uint64) *Maker {
	m := &Maker{Rand: rand.New(rand.NewPCG(seed, 1))}
	for position := range 3 {
		table := &schema.Schema{Position: position, Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: OneOf(m, 1, 2, 3, 20)}}
		if position == 2 && m.IntN(2) == 0 {
			table.Day, table.Unit.RowsPerDay = schema.Day{}, 1
		}
		table.Columns = Several(3, func() schema.Column {
			return schema.Column{Type: schema.Integer, Max: OneOf[int64](m, 0, 1, 2, 3, 6, 7, 30, 70_000, schema.MaxSize-1)}
		})
		m.Tables = append(m.Tables, table)
	}
	return m
}

// Bucket draws the rows of twelve patients.
func (m *Maker) Bucket() cohort.Memory {
	bucket := make(cohort.Memory, len(m.Tables))
	for _, patient := range m.Perm(OneOf(m, 12, 2500))[:12] {
		for position, table := range m.Tables {
			days := m.Perm(Days.Len())[:OneOf(m, 0, 1, 2, 3, 4, 9)]
			if table.IsUndated() {
				days = []int{-int(Days.First)}[:min(1, len(days))]
			}
			for _, d := range days {
				for range 1 + m.IntN(min(3, table.Unit.RowsPerDay)) {
					bucket[position] = append(bucket[position], cohort.Row{Patient: uint32(patient), Day: Days.First + day.Day(d), Codes: each(table.Columns, m.code)})
				}
			}
		}
	}
	return bucket
}

func (m *Maker) code(c schema.Column) uint32 {
	if m.IntN(4) == 0 {
		return c.Null() - m.Uint32N(2)
	}
	return m.Uint32N(min(c.Size(), 8))
}

func (m *Maker) number() int64 {
	if m.IntN(12) == 0 {
		return OneOf(m, cohort.Null, 1<<21, 70_000, -9)
	}
	return m.Int64N(8) - 1
}

func (m *Maker) spans() (spans []cohort.Span) {
	for first, count := m.Int64N(4)-2, OneOf(m, 0, 1, 1, 1, 2, 5, 9); len(spans) < count; first += 1 + m.Int64N(2) {
		spans = append(spans, cohort.Span{First: first, Last: first + OneOf[int64](m, 0, 0, 0, 1, 1, 4, 4, 1<<21), Value: m.number()})
		first = spans[len(spans)-1].Last
	}
	return spans
}

// Expr draws an expression of the columns from first up to end.
func (m *Maker) Expr(first, end, depth int) *cohort.Expr {
	if depth == 0 || m.IntN(2) == 0 {
		if first == end || m.IntN(8) == 0 {
			return cohort.Number(m.number())
		}
		return cohort.At(first + m.IntN(end-first)*m.IntN(2))
	}
	e := &cohort.Expr{Kind: cohort.Add + cohort.Kind(m.IntN(int(cohort.FirstDayOf+1-cohort.Add))), Spans: m.spans()}
	for !e.Kind.Takes(len(e.Args)) {
		e.Args = Several(OneOf(m, 1, 2, 2, 3, 5), func() *cohort.Expr { return m.Expr(first, end, depth-1) })
	}
	return e
}

// condition draws the kinds of test that the engine takes apart, among others.
func (m *Maker) condition(left, both int) *cohort.Expr {
	l, r := m.Expr(0, left, 1), m.Expr(left, both, 1)
	return cohort.AllOf(Several(OneOf(m, 0, 1, 1, 2, 2, 3), func() *cohort.Expr {
		if m.IntN(3) == 0 {
			l = m.Expr(0, left, 1)
		}
		if m.IntN(3) == 0 {
			r = m.Expr(left, both, 1)
		}
		kind, offset := OneOf(m, cohort.Equal, cohort.NotEqual, cohort.Less, cohort.Less, cohort.AtMost, cohort.AtMost, cohort.Same), cohort.Number(m.number())
		return OneOf(m,
			cohort.Apply(kind, l, r), cohort.Apply(kind, r, l), cohort.Apply(kind, r, cohort.Apply(cohort.Add, l, offset)), cohort.Apply(cohort.Not, cohort.Apply(kind, l, r)),
			cohort.Apply(kind, cohort.Apply(cohort.Multiply, cohort.Apply(cohort.Subtract, l, r), cohort.Number(m.number())), offset),
			&cohort.Expr{Kind: cohort.In, Args: []*cohort.Expr{cohort.Apply(cohort.Subtract, r, l)}, Spans: []cohort.Span{{First: -m.Int64N(3), Last: m.Int64N(9)}}},
			m.Expr(0, left, 2), m.Expr(left, both, 2), m.Expr(0, both, 2))
	}))
}

func (m *Maker) aggregates(first, end int, choices ...cohort.Function) []cohort.Aggregate {
	return Several(OneOf(m, 0, 1, 1, 1, 2, 3), func() cohort.Aggregate {
		frame := cohort.Frame{From: OneOf(m, -cohort.Unbounded, -cohort.Unbounded, -4, -1, 0, 1), To: OneOf(m, cohort.Unbounded, 0, 0, -1, 1, 3), Peers: m.IntN(3) == 0}
		function := OneOf(m, append(choices, cohort.Exists, cohort.Count, cohort.Sum, cohort.Min, cohort.Max)...)
		return cohort.Aggregate{Function: function, Value: OneOf(m, nil, m.Expr(first, end, 0), m.Expr(first, end, 2)), Frame: frame}
	})
}

// Filter draws a scan's filter of so many columns and the day.
func (m *Maker) Filter(columns, depth int) *scan.Filter {
	switch choice := m.IntN(8); {
	case choice == 0:
		return scan.AtMost(m.Int64N(9), Several(m.IntN(3), func() scan.Term { return scan.Term{Column: m.IntN(columns+1) - 1, Factor: m.Int64N(5) - 2} })...)
	case choice < 5 || depth == 0:
		return scan.In(m.IntN(columns+1)-1, scan.Span{First: m.Uint32N(2), Last: 1 + m.Uint32N(4)}, scan.Span{First: 7, Last: 70_001})
	case choice == 5:
		return &scan.Filter{Op: scan.OpNot, Children: []*scan.Filter{m.Filter(columns, depth-1)}}
	default:
		return &scan.Filter{Op: OneOf(m, scan.OpAnd, scan.OpOr), Children: Several(m.IntN(3), func() *scan.Filter { return m.Filter(columns, depth-1) })}
	}
}

// Read draws a Read of a table.
func (m *Maker) Read(table int) *cohort.Node {
	n := &cohort.Node{Table: table, Days: OneOf(m, Days, Days, day.Range{First: 2, Last: 12}), Stored: OneOf(m, nil, nil, m.Filter(3, 1))}
	if n.Columns = Several(m.IntN(3), func() int { return m.IntN(3) }); !m.Tables[table].IsUndated() && m.IntN(4) > 0 {
		n.Columns = slices.Insert(n.Columns, 0, scan.DayColumn)
	}
	if m.Tables[table].IsUndated() {
		n.Stored = nil
	}
	return n
}

func (m *Maker) node(depth int) made {
	if depth == 0 {
		n := m.Read(m.IntN(len(m.Tables)))
		return made{n, len(n.Columns)}
	}
	in := m.node(depth - 1)
	n, width := &cohort.Node{Op: 1 + cohort.Operator(m.IntN(int(cohort.Top))), Inputs: []*cohort.Node{in.Node}}, in.width
	value := func() *cohort.Expr { return m.Expr(0, in.width, 2) }
	n.Values = Several(m.IntN(3), value)
	n.Order = Several(m.IntN(3), func() cohort.Sort {
		return cohort.Sort{Value: value(), Descending: m.IntN(3) == 0, NullsLast: m.IntN(2) == 0}
	})
	switch n.Op {
	case cohort.Filter, cohort.Top:
		n.Where, n.Count = value(), OneOf(m, 0, 1, 1, 1, 2, 3)
	case cohort.Project:
		width = len(n.Values)
	case cohort.Union:
		other := m.node(m.IntN(depth))
		n.Inputs = append(n.Inputs, &cohort.Node{Op: cohort.Project, Inputs: []*cohort.Node{other.Node}, Values: Several(width, func() *cohort.Expr { return m.Expr(0, other.width, 1) })})
	case cohort.Expand, cohort.LeftExpand:
		n.Public = Several(1+m.IntN(3+9*len(n.Values)), func() []int64 { return Several(len(n.Values)+1, m.number) })
		width += len(n.Public[0])
	case cohort.Group:
		n.Aggregates = m.aggregates(0, width, cohort.CountDistinct)
		width = len(n.Values) + len(n.Aggregates)
	case cohort.Window:
		n.Aggregates = m.aggregates(0, width, cohort.First, cohort.Last, cohort.RowNumber, cohort.Rank, cohort.DenseRank)
		width += len(n.Aggregates)
	default:
		width = m.joinTo(n, width, OneOf(m, in, m.node(0), m.node(0), m.node(m.IntN(depth))))
	}
	return made{n, width}
}

func (m *Maker) joinTo(n *cohort.Node, width int, right made) int {
	n.Op, n.Inputs, n.Where = OneOf(m, n.Op, n.Op, cohort.Attach), append(n.Inputs, right.Node), m.condition(width, width+right.width)
	switch n.Op {
	case cohort.Semi, cohort.Anti:
		return width
	case cohort.Attach:
		n.Aggregates = m.aggregates(OneOf(m, 0, width, width, width, width), width+right.width, cohort.CountDistinct)
		return width + len(n.Aggregates)
	default:
		return width + right.width
	}
}

// Key draws a scan's key of so many columns and the day.
func (m *Maker) Key(columns int) scan.Key {
	k := scan.Key{Groups: 6, Column: m.IntN(columns+1) - 1}
	switch m.IntN(4) {
	case 0:
		k.Cases = Several(1+m.IntN(3), func() scan.Case { return scan.Case{When: m.Filter(columns, 1), Group: m.Uint32N(6)} })
	case 1:
		k.Bands = []scan.Band{{Last: 1, Group: 3}, {First: 3, Last: 7, Group: 1, Width: m.Uint32N(3)}, {First: 9, Last: 1 << 30}}
	}
	return k
}

// Program draws a program. It may be too large, or read no table with days.
func (m *Maker) Program() *cohort.Program {
	return m.programOver(m.node(OneOf(m, 0, 1, 1, 1, 2, 2, 2, 3)))
}

func (m *Maker) programOver(root made) *cohort.Program {
	p := &cohort.Program{Root: root.Node, Scan: &scan.Scan{Days: Days}, Anchors: Several(OneOf(m, 0, 1, 2), func() *cohort.Node { return m.Read(0) })}
	// The first column mixes all of the root's, so that a fault in any of them shows in its sum.
	mixed := cohort.Number(0)
	for position := range root.width {
		mixed = cohort.Apply(cohort.Remainder, cohort.Apply(cohort.Add, cohort.Apply(cohort.Multiply, mixed, cohort.Number(31)), cohort.Apply(cohort.Coalesce, cohort.At(position), cohort.Number(17))), cohort.Number(1009))
	}
	p.Columns = append([]cohort.Column{{Value: cohort.Apply(cohort.Add, mixed, cohort.Number(1009)), Size: 2018}}, Several(m.IntN(3), func() cohort.Column {
		return cohort.Column{Value: m.Expr(0, root.width, 1), Size: OneOf[uint32](m, 1, 5, 9, schema.MaxSize-1), Listed: m.IntN(3) == 0}
	})...)
	columns := len(p.Columns)
	p.Scan.Measures = append(Several(m.IntN(3), func() scan.Measure {
		measure := scan.Measure{Kind: scan.Kind(m.IntN(int(scan.Distinct) + 1)), Column: m.IntN(columns), Where: OneOf(m, nil, m.Filter(columns, 2))}
		if key := m.Key(columns); measure.Kind == scan.Histogram || measure.Kind == scan.Sum && m.IntN(2) == 0 {
			measure.Bins = &key
		}
		return measure
	}), scan.Measure{Kind: scan.SumOfSquares})
	if m.IntN(3) == 0 {
		limit := func() int { return OneOf(m, 0, 0, 0, 1, 2, 3) }
		p.Limits = cohort.Limits{RowsPerDay: limit(), Days: limit(), Groups: limit(), RowsPerGroup: limit(), Rows: limit()}
		p.Day = OneOf(m, nil, m.Expr(0, root.width, 0), m.Expr(0, root.width, 1))
		p.Scan.Where, p.Scan.Keys = OneOf(m, nil, m.Filter(columns, 2)), Several(m.IntN(3), func() scan.Key { return m.Key(columns) })
	}
	return p
}

// FullPatient draws a patient with up to three rows of each table, as the limits allow, on each of so many days.
func (m *Maker) FullPatient(days int) cohort.Memory {
	rows := make(cohort.Memory, len(m.Tables))
	for position, table := range m.Tables {
		for d := 0; d < days && (d == 0 || !table.IsUndated()); d++ {
			for range min(3, table.Unit.RowsPerDay) {
				rows[position] = append(rows[position], cohort.Row{Day: day.Day(d), Codes: each(table.Columns, m.code)})
			}
		}
	}
	return rows
}

// WithCriteria puts tests of whole patients at random places on the way to a node's first Read.
func (m *Maker) WithCriteria(n *cohort.Node) *cohort.Node {
	if n.Op != cohort.Read {
		changed := *n
		changed.Inputs = slices.Concat([]*cohort.Node{m.WithCriteria(n.Inputs[0])}, n.Inputs[1:])
		n = &changed
	}
	for m.IntN(2) == 0 {
		rows := []*cohort.Node{m.Read(m.IntN(len(m.Tables)))}
		right := OneOf(m, rows[0], &cohort.Node{Op: cohort.Group, Inputs: rows}, &cohort.Node{Op: cohort.Top, Inputs: rows})
		n = &cohort.Node{Op: OneOf(m, cohort.Semi, cohort.Anti, cohort.Anti), Inputs: []*cohort.Node{n, right}}
	}
	return n
}
