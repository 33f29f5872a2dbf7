package column

import (
	"math/big"
	"slices"

	"ration/internal/schema"
)

// Segments import this package, so their scans are tested from package column_test, with these.

type Maker = maker

var NewMaker, CompareCells, TableOf = newMaker, compareCells, tableOf

func (m *maker) Table() *schema.Schema { return m.schema }
func (m *maker) SetDays(days int)      { m.days = days }
func (m *maker) Rows(count int) Rows   { return m.rows(count) }
func (m *maker) Scan() *Scan           { return m.scan() }

// Widen makes the first column a category that has an index.
func (m *maker) Widen() {
	m.schema.Columns[0] = schema.Column{Name: "c0", Type: schema.Category, Values: make([]string, pick(m, 1025, 2047, 4095, 8000, 74_000))}
}

// Narrowed returns a filter that also asks for a few codes of the first column.
func (m *maker) Narrowed(f *Filter) *Filter {
	few := &Filter{Op: OpOr}
	for range 1 + m.IntN(4) {
		first := m.code(0)
		few.Children = append(few.Children, In(0, Span{first, first + pick[uint32](m, 0, 0, 1, 30)}))
	}
	if f == nil || m.IntN(2) == 0 {
		return few
	}
	return &Filter{Op: OpAnd, Children: []*Filter{f, few}}
}

// Revised returns a maker for a later revision of the table, with more values and perhaps another column.
func (m *maker) Revised() *Maker {
	table := *m.schema
	table.Columns = slices.Clone(table.Columns)
	for c := range table.Columns {
		if column := &table.Columns[c]; column.Type == schema.Category {
			column.Values = make([]string, len(column.Values)+pick(m, 0, 1, 2, 40, 9000))
		}
	}
	if m.IntN(2) == 0 {
		table.Columns = append(table.Columns, newMaker(m.Uint64()).schema.Columns[0])
	}
	return &maker{Rand: m.Rand, domains: domains{&table, m.days}}
}

// Unknown is the naive evaluator's code for a value that the plan's revision lacks.
const Unknown = unknownCode

func NaiveScan(s *schema.Schema, scan *Scan, days []Rows) []map[int]*big.Int {
	return naiveScan(s, scan, days)
}

func NaivePasses(s *schema.Schema, f *Filter, rows Rows, row, dayCode int) bool {
	return naiveRow{s, rows, row, uint32(dayCode)}.passes(f)
}

// EveryPlan has a function for each set of kernels and costs, which makes a scanner use them.
func EveryPlan() (plans []func(*Scanner)) {
	for _, k := range everyPlan() {
		plans = append(plans, func(s *Scanner) { s.kernels = k })
	}
	return plans
}
