package column

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// naiveRow evaluates a scan's parts on one row, straight from their definitions.
type naiveRow struct {
	schema  *schema.Schema
	rows    Rows
	row     int
	dayCode uint32
}

func (r naiveRow) code(column int) (code uint32, null bool) {
	if column == DayColumn {
		return r.dayCode, false
	}
	code = r.rows.Codes[column][r.row]
	return code, code == r.schema.Columns[column].Null()
}

// unknownCode stands for a value that the plan's revision lacks.
const unknownCode = math.MaxUint32

func (r naiveRow) passes(f *Filter) bool { return r.could(f, false) }

// could evaluates a filter, given what a test of an unknown value says. Under a negation it says
// the opposite, so such a test never helps a row to pass.
func (r naiveRow) could(f *Filter, ifUnknown bool) bool {
	if f == nil {
		return true
	}
	switch f.Op {
	case OpAnd:
		return !slices.ContainsFunc(f.Children, func(child *Filter) bool { return !r.could(child, ifUnknown) })
	case OpOr:
		return slices.ContainsFunc(f.Children, func(child *Filter) bool { return r.could(child, ifUnknown) })
	case OpNot:
		return !r.could(f.Children[0], !ifUnknown)
	case OpIn:
		code, _ := r.code(f.Column)
		if code == unknownCode {
			return ifUnknown
		}
		return slices.ContainsFunc(f.Spans, func(s Span) bool { return s.First <= code && code <= s.Last })
	case OpAtMost:
		if slices.ContainsFunc(f.Terms, func(t Term) bool { code, _ := r.code(t.Column); return code == unknownCode }) {
			return ifUnknown
		}
		var sum int64
		for _, term := range f.Terms {
			code, null := r.code(term.Column)
			if null {
				return false
			}
			sum += term.Factor * int64(code)
		}
		return sum <= f.Bound
	}
	return f.Op == OpTrue
}

func (r naiveRow) group(k *Key) (group int, found bool) {
	if len(k.Cases) > 0 {
		for _, c := range k.Cases {
			if r.passes(c.When) {
				return int(c.Group), true
			}
		}
		return 0, false
	}
	code, _ := r.code(k.Column)
	for _, band := range k.Bands {
		if band.First <= code && code <= band.Last {
			if band.Width == 0 {
				return int(band.Group), true
			}
			return int(band.Group + (code-band.First)/band.Width), true
		}
	}
	return int(code), len(k.Bands) == 0 && int64(code) < int64(k.Groups)
}

// naiveScan returns the cells that are not 0, by measure. The days start at the scan's first.
func naiveScan(s *schema.Schema, scan *Scan, days []Rows) []map[int]*big.Int {
	result := make([]map[int]*big.Int, len(scan.Measures))
	for index, m := range scan.Measures {
		cells, seen := map[int]*big.Int{}, map[[2]uint64]bool{}
		keys := scan.Keys
		if m.Bins != nil {
			keys = append(slices.Clone(keys), *m.Bins)
		}
		for dayCode, rows := range days {
			for row, patient := range rows.Patients {
				r := naiveRow{s, rows, row, uint32(dayCode)}
				cell, counted := 0, r.passes(scan.Where) && r.passes(m.Where)
				for i := range keys {
					group, found := r.group(&keys[i])
					cell, counted = cell*keys[i].Groups+group, counted && found
				}
				value := uint64(1)
				switch pair := [2]uint64{uint64(cell), patient}; {
				case !counted:
				case m.Kind == Distinct:
					counted, seen[pair] = !seen[pair], true
				case m.Kind == Sum || m.Kind == SumOfSquares:
					code, null := r.code(m.Column)
					if value, counted = uint64(code), !null && code != 0 && code != unknownCode; m.Kind == SumOfSquares {
						value *= value
					}
				}
				if counted {
					if cells[cell] == nil {
						cells[cell] = new(big.Int)
					}
					cells[cell].Add(cells[cell], new(big.Int).SetUint64(value))
				}
			}
		}
		result[index] = cells
	}
	return result
}

// maker draws schemas, rows and scans that favour the edges.
type maker struct {
	*rand.Rand
	domains
	filters []*Filter // made so far, to be shared
}

func newMaker(seed uint64) *maker {
	m := &maker{Rand: rand.New(rand.NewPCG(seed, 1))}
	m.schema, m.days = &schema.Schema{Unit: schema.Unit{RowsPerDay: schema.MaxRowsPerDay}}, 1+m.IntN(4)
	for c := range 1 + m.IntN(6) {
		column := schema.Column{Name: fmt.Sprint("c", c), Type: schema.Category}
		if m.IntN(2) == 0 {
			column.Values = make([]string, pick(m, 1, 2, 3, 6, 12, 16, 63, 200, 256, 520, 3000))
		} else {
			column.Type, column.Min = schema.Integer, -3
			column.Max = column.Min - 1 + pick[int64](m, 1, 2, 7, 61, 111, 128, 601, 65535, 65536, 5_000_001, schema.MaxSize)
		}
		m.schema.Columns = append(m.schema.Columns, column)
	}
	return m
}

func pick[T any](m *maker, choices ...T) T { return choices[m.IntN(len(choices))] }

// code draws a code, NULL included.
func (m *maker) code(column int) uint32 {
	null := m.null(column)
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

func (m *maker) rows(count int) Rows {
	rows := Rows{Patients: make([]uint64, count), Codes: make([][]uint32, len(m.schema.Columns))}
	for i := range rows.Patients {
		rows.Patients[i] = m.Uint64N(uint64(count)) << pick(m, 0, 40)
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

func (m *maker) column() int { return m.IntN(len(m.schema.Columns)+1) - 1 }

func (m *maker) spans(column int) []Span {
	var edges []uint32
	for range pick(m, 0, 1, 2, 2, 3, 8, 8, 600) {
		edges = append(edges, m.code(column)+uint32(pick(m, 0, 0, 0, 0, 1, 9)))
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	var spans []Span
	for len(edges) > 0 {
		taken := min(len(edges), 1+m.IntN(2))
		spans, edges = append(spans, Span{edges[0], edges[taken-1]}), edges[taken:]
	}
	return spans
}

func (m *maker) filter(depth int) *Filter {
	var f *Filter
	switch choice := m.IntN(20); {
	case choice == 0:
		f = &Filter{Op: pick(m, OpTrue, OpFalse)}
	case choice == 1 && len(m.filters) > 0:
		f = pick(m, m.filters...)
	case choice < 4:
		f = AtMost(pick[int64](m, 0, 0, 0, 0, 1, -1, 1<<62, -1<<62))
		for range m.IntN(4) {
			term := Term{m.column(), pick[int64](m, 1, -1, 1, -1, 0, 7, 100, -1000, 1<<27)}
			f.Terms, f.Bound = append(f.Terms, term), f.Bound+term.Factor*int64(m.code(term.Column))
		}
	case choice < 11 || depth == 0:
		column := m.column()
		f = In(column, m.spans(column)...)
	case choice < 14:
		f = Not(m.filter(depth - 1))
	default:
		f = &Filter{Op: pick(m, OpAnd, OpOr, OpOr)}
		for range m.IntN(5) {
			f.Children = append(f.Children, m.filter(depth-1))
		}
	}
	m.filters = append(m.filters, f)
	return f
}

func (m *maker) optionalFilter() *Filter {
	if m.IntN(2) == 0 {
		return nil
	}
	return m.filter(3)
}

func (m *maker) key(mostGroups int) Key {
	k := Key{Column: m.column(), Groups: 1 + m.IntN(min(mostGroups, pick(m, 3, 20, 5000)))}
	null, groups := m.null(k.Column), uint32(k.Groups)
	switch m.IntN(7) {
	case 0:
		for range 1 + m.IntN(4) {
			k.Cases = append(k.Cases, Case{m.filter(1), m.Uint32N(groups)})
		}
	case 1, 2:
		for _, span := range m.spans(k.Column) {
			band := Band{First: span.First, Last: span.Last, Group: m.Uint32N(groups)}
			if m.IntN(2) == 0 {
				band.Width = (span.Last-span.First)/(groups-band.Group) + 1 + m.Uint32N(2)
			}
			k.Bands = append(k.Bands, band)
		}
	case 3:
		if bands, groups := logBands(null, pick(m, 0, 2, 6)); groups <= mostGroups {
			k.Bands, k.Groups = bands, groups
		}
	default:
		k.Groups = int(min(uint32(mostGroups), null+m.Uint32N(2)))
	}
	return k
}

// logBands splits codes as floating point does, keeping some bits after the leading one.
func logBands(size uint32, keptBits int) (bands []Band, groups int) {
	for first, last, width := uint64(0), uint64(2)<<keptBits-1, uint32(1); first < uint64(size); width *= 2 {
		band := Band{uint32(first), uint32(min(last, uint64(size-1))), uint32(groups), width}
		bands, groups = append(bands, band), int(band.GroupOf(band.Last))+1
		first, last = last+1, 2*last+1
	}
	return bands, groups
}

func (m *maker) scan() *Scan {
	first := day.Day(m.IntN(100) - 50)
	scan := &Scan{Days: day.Range{First: first, Last: first + day.Day(m.days-1)}, Where: m.optionalFilter()}
	const mostCells = 30_000
	for range m.IntN(4) {
		scan.Keys = append(scan.Keys, m.key(mostCells/scan.Groups()))
	}
	for range 1 + m.IntN(4) {
		measure := Measure{Kind: Kind(m.IntN(int(Distinct) + 1)), Column: m.IntN(min(2, len(m.schema.Columns)))}
		switch m.IntN(4) {
		case 0:
			measure.Where = m.optionalFilter()
		case 1:
			measure.Where = In(measure.Column, Span{0, m.null(measure.Column) - 1})
		}
		if measure.Kind == Histogram || measure.Kind == Sum && m.IntN(3) == 0 {
			bins := m.key(mostCells / scan.Groups())
			measure.Bins = &bins
		}
		scan.Measures = append(scan.Measures, measure)
	}
	return scan
}
