package scantest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A Maker draws schemas, rows and scans that favour the edges.
type Maker struct {
	*rand.Rand
	scan.Domains
	Filters []*scan.Filter // made so far, to be shared
}

// NewMaker returns a Maker for a random table, and a few days.
func NewMaker(seed uint64) *Maker {
	m := &Maker{Rand: rand.New(rand.NewPCG(seed, 1))}
	m.Table, m.Days = &schema.Schema{Unit: schema.Unit{RowsPerDay: schema.MaxRowsPerDay}}, 1+m.IntN(4)
	for c := range 1 + m.IntN(6) {
		column := schema.Column{Name: fmt.Sprint("c", c), Type: schema.Category}
		if m.IntN(2) == 0 {
			column.Values = make([]string, Pick(m, 1, 2, 3, 6, 12, 16, 63, 200, 256, 520, 3000))
		} else {
			column.Type, column.Min = schema.Integer, -3
			column.Max = column.Min - 1 + Pick[int64](m, 1, 2, 7, 61, 111, 128, 601, 65535, 65536, 5_000_001, schema.MaxSize)
		}
		m.Table.Columns = append(m.Table.Columns, column)
	}
	return m
}

// Pick draws one of some choices.
func Pick[T any](m *Maker, choices ...T) T { return choices[m.IntN(len(choices))] }

// code draws a code, NULL included.
func (m *Maker) code(column int) uint32 {
	null := m.Null(column)
	switch m.IntN(8) {
	case 0:
		return null - m.Uint32N(2)
	case 1, 2:
		return m.Uint32N(min(null, 4))
	case 3:
		return m.Uint32N(null) >> m.IntN(20)
	}
	return m.Uint32N(null)
}

// Rows draws the rows of a day.
func (m *Maker) Rows(count int) column.Rows {
	rows := column.Rows{Patients: make([]uint64, count), Codes: make([][]uint32, len(m.Table.Columns))}
	for i := range rows.Patients {
		rows.Patients[i] = m.Uint64N(uint64(count)) << Pick(m, 0, 40)
	}
	for c := range rows.Codes {
		rows.Codes[c] = make([]uint32, count)
		constant, fixed := m.IntN(10) == 0, m.code(c)
		for i := range count {
			if rows.Codes[c][i] = m.code(c); constant {
				rows.Codes[c][i] = fixed
			}
		}
	}
	return rows
}

func (m *Maker) column() int { return m.IntN(len(m.Table.Columns)+1) - 1 }

func (m *Maker) spans(column int) []scan.Span {
	var edges []uint32
	for range Pick(m, 0, 1, 2, 2, 3, 8, 8, 600) {
		edges = append(edges, m.code(column)+uint32(Pick(m, 0, 0, 0, 0, 1, 9)))
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	var spans []scan.Span
	for len(edges) > 0 {
		taken := min(len(edges), 1+m.IntN(2))
		spans, edges = append(spans, scan.Span{First: edges[0], Last: edges[taken-1]}), edges[taken:]
	}
	return spans
}

func (m *Maker) filter(depth int) *scan.Filter {
	var f *scan.Filter
	switch choice := m.IntN(20); {
	case choice == 0:
		f = &scan.Filter{Op: Pick(m, scan.OpTrue, scan.OpFalse)}
	case choice == 1 && len(m.Filters) > 0:
		f = Pick(m, m.Filters...)
	case choice < 4:
		f = scan.AtMost(Pick[int64](m, 0, 0, 0, 0, 1, -1, 1<<62, -1<<62))
		for range m.IntN(4) {
			term := scan.Term{Column: m.column(), Factor: Pick[int64](m, 1, -1, 1, -1, 0, 7, 100, -1000, 1<<27)}
			f.Terms, f.Bound = append(f.Terms, term), f.Bound+term.Factor*int64(m.code(term.Column))
		}
	case choice < 11 || depth == 0:
		column := m.column()
		f = scan.In(column, m.spans(column)...)
	case choice < 14:
		f = Not(m.filter(depth - 1))
	default:
		f = &scan.Filter{Op: Pick(m, scan.OpAnd, scan.OpOr, scan.OpOr)}
		for range m.IntN(5) {
			f.Children = append(f.Children, m.filter(depth-1))
		}
	}
	m.Filters = append(m.Filters, f)
	return f
}

func (m *Maker) optionalFilter() *scan.Filter {
	if m.IntN(2) == 0 {
		return nil
	}
	return m.filter(3)
}

func (m *Maker) key(mostGroups int) scan.Key {
	k := scan.Key{Column: m.column(), Groups: 1 + m.IntN(min(mostGroups, Pick(m, 3, 20, 5000)))}
	null, groups := m.Null(k.Column), uint32(k.Groups)
	switch m.IntN(7) {
	case 0:
		for range 1 + m.IntN(4) {
			k.Cases = append(k.Cases, scan.Case{When: m.filter(1), Group: m.Uint32N(groups)})
		}
	case 1, 2:
		for _, span := range m.spans(k.Column) {
			band := scan.Band{First: span.First, Last: span.Last, Group: m.Uint32N(groups)}
			if m.IntN(2) == 0 {
				band.Width = (span.Last-span.First)/(groups-band.Group) + 1 + m.Uint32N(2)
			}
			k.Bands = append(k.Bands, band)
		}
	case 3:
		if bands, groups := LogBands(null, Pick(m, 0, 2, 6)); groups <= mostGroups {
			k.Bands, k.Groups = bands, groups
		}
	default:
		k.Groups = int(min(uint32(mostGroups), null+m.Uint32N(2)))
	}
	return k
}

// LogBands splits codes as floating point does, keeping some bits after the leading one.
func LogBands(size uint32, keptBits int) (bands []scan.Band, groups int) {
	for first, last, width := uint64(0), uint64(2)<<keptBits-1, uint32(1); first < uint64(size); width *= 2 {
		band := scan.Band{First: uint32(first), Last: uint32(min(last, uint64(size-1))), Group: uint32(groups), Width: width}
		bands, groups = append(bands, band), int(band.GroupOf(band.Last))+1
		first, last = last+1, 2*last+1
	}
	return bands, groups
}

// Scan draws a scan of the maker's number of days.
func (m *Maker) Scan() *scan.Scan {
	first := day.Day(m.IntN(100) - 50)
	spec := &scan.Scan{Days: day.Range{First: first, Last: first + day.Day(m.Days-1)}, Where: m.optionalFilter()}
	const mostCells = 30_000
	for range m.IntN(4) {
		spec.Keys = append(spec.Keys, m.key(mostCells/spec.Groups()))
	}
	for range 1 + m.IntN(4) {
		measure := scan.Measure{Kind: scan.Kind(m.IntN(int(scan.Distinct) + 1)), Column: m.IntN(min(2, len(m.Table.Columns)))}
		switch m.IntN(4) {
		case 0:
			measure.Where = m.optionalFilter()
		case 1:
			measure.Where = scan.In(measure.Column, scan.Span{First: 0, Last: m.Null(measure.Column) - 1})
		}
		if measure.Kind == scan.Histogram || measure.Kind == scan.Sum && m.IntN(3) == 0 {
			bins := m.key(mostCells / spec.Groups())
			measure.Bins = &bins
		}
		spec.Measures = append(spec.Measures, measure)
	}
	return spec
}

// Widen makes the first column a category that has an index.
func (m *Maker) Widen() {
	m.Table.Columns[0] = schema.Column{Name: "c0", Type: schema.Category, Values: make([]string, Pick(m, 1025, 2047, 4095, 8000, 74_000))}
}

// Narrowed returns a filter that also asks for a few codes of the first column.
func (m *Maker) Narrowed(f *scan.Filter) *scan.Filter {
	few := &scan.Filter{Op: scan.OpOr}
	for range 1 + m.IntN(4) {
		first := m.code(0)
		few.Children = append(few.Children, scan.In(0, scan.Span{First: first, Last: first + Pick[uint32](m, 0, 0, 1, 30)}))
	}
	if f == nil || m.IntN(2) == 0 {
		return few
	}
	return &scan.Filter{Op: scan.OpAnd, Children: []*scan.Filter{f, few}}
}

// Revised returns a maker for a later revision of the table, with more values and perhaps another column.
func (m *Maker) Revised() *Maker {
	table := *m.Table
	table.Columns = slices.Clone(table.Columns)
	for c := range table.Columns {
		if column := &table.Columns[c]; column.Type == schema.Category {
			column.Values = make([]string, len(column.Values)+Pick(m, 0, 1, 2, 40, 9000))
		}
	}
	if m.IntN(2) == 0 {
		table.Columns = append(table.Columns, NewMaker(m.Uint64()).Table.Columns[0])
	}
	return &Maker{Rand: m.Rand, Domains: scan.Domains{Table: &table, Days: m.Days}}
}

// TableOf makes a schema of integers from 0, or of categories where a size is negative.
func TableOf(sizes ...int64) *schema.Schema {
	s := &schema.Schema{Unit: schema.Unit{RowsPerDay: schema.MaxRowsPerDay}}
	for c, size := range sizes {
		column := schema.Column{Name: fmt.Sprint("c", c), Type: schema.Integer, Max: size - 1}
		if size < 0 {
			column = schema.Column{Name: column.Name, Type: schema.Category, Values: make([]string, -size)}
		}
		s.Columns = append(s.Columns, column)
	}
	return s
}

// RowsOf makes rows of different patients from a function of their position.
func RowsOf(s *schema.Schema, count int, code func(row, column int) uint32) column.Rows {
	rows := column.Rows{Patients: make([]uint64, count), Codes: make([][]uint32, len(s.Columns))}
	for row := range count {
		rows.Patients[row] = uint64(row)
		for c := range rows.Codes {
			rows.Codes[c] = append(rows.Codes[c], code(row, c))
		}
	}
	return rows
}

// RandomRows draws some rows of a table, which follow from their number.
func RandomRows(s *schema.Schema, count int) column.Rows {
	m := NewMaker(uint64(count))
	m.Table = s
	return m.Rows(count)
}

// And passes the rows that pass every filter.
func And(filters ...*scan.Filter) *scan.Filter {
	return &scan.Filter{Op: scan.OpAnd, Children: filters}
}

// Or passes the rows that pass any filter.
func Or(filters ...*scan.Filter) *scan.Filter { return &scan.Filter{Op: scan.OpOr, Children: filters} }

// Not passes the rows that fail filter.
func Not(filter *scan.Filter) *scan.Filter {
	return &scan.Filter{Op: scan.OpNot, Children: []*scan.Filter{filter}}
}
