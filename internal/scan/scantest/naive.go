// Package scantest draws random tables, rows and scans, and has the naive evaluator that every engine is tested against.
package scantest

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/scan"
	"ration/internal/schema"
)

// naiveRow evaluates a scan's parts on one row, straight from their definitions.
type naiveRow struct {
	schema  *schema.Schema
	rows    column.Rows
	row     int
	dayCode uint32
}

func (r naiveRow) code(column int) (code uint32, null bool) {
	if column == scan.DayColumn {
		return r.dayCode, false
	}
	code = r.rows.Codes[column][r.row]
	return code, code == r.schema.Columns[column].Null()
}

// UnknownCode stands for a value that the plan's revision lacks.
const UnknownCode = math.MaxUint32

func (r naiveRow) passes(f *scan.Filter) bool { return r.could(f, false) }

// could evaluates a filter, given what a test of an unknown value says. Under a negation it says
// the opposite, so such a test never helps a row to pass.
func (r naiveRow) could(f *scan.Filter, ifUnknown bool) bool {
	if f == nil {
		return true
	}
	switch f.Op {
	case scan.OpAnd:
		return !slices.ContainsFunc(f.Children, func(child *scan.Filter) bool { return !r.could(child, ifUnknown) })
	case scan.OpOr:
		return slices.ContainsFunc(f.Children, func(child *scan.Filter) bool { return r.could(child, ifUnknown) })
	case scan.OpNot:
		return !r.could(f.Children[0], !ifUnknown)
	case scan.OpIn:
		code, _ := r.code(f.Column)
		if code == UnknownCode {
			return ifUnknown
		}
		return slices.ContainsFunc(f.Spans, func(s scan.Span) bool { return s.First <= code && code <= s.Last })
	case scan.OpAtMost:
		if slices.ContainsFunc(f.Terms, func(t scan.Term) bool { code, _ := r.code(t.Column); return code == UnknownCode }) {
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
	return f.Op == scan.OpTrue
}

func (r naiveRow) group(k *scan.Key) (group int, found bool) {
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

// NaiveScan returns the cells that are not 0, by measure. The days start at the scan's first.
func NaiveScan(s *schema.Schema, spec *scan.Scan, days []column.Rows) []map[int]*big.Int {
	result := make([]map[int]*big.Int, len(spec.Measures))
	for index, m := range spec.Measures {
		cells, seen := map[int]*big.Int{}, map[[2]uint64]bool{}
		keys := spec.Keys
		if m.Bins != nil {
			keys = append(slices.Clone(keys), *m.Bins)
		}
		for dayCode, rows := range days {
			for row, patient := range rows.Patients {
				r := naiveRow{s, rows, row, uint32(dayCode)}
				cell, counted := 0, r.passes(spec.Where) && r.passes(m.Where)
				for i := range keys {
					group, found := r.group(&keys[i])
					cell, counted = cell*keys[i].Groups+group, counted && found
				}
				value := uint64(1)
				switch pair := [2]uint64{uint64(cell), patient}; {
				case !counted:
				case m.Kind == scan.Distinct:
					counted, seen[pair] = !seen[pair], true
				case m.Kind == scan.Sum || m.Kind == scan.SumOfSquares:
					code, null := r.code(m.Column)
					if value, counted = uint64(code), !null && code != 0 && code != UnknownCode; m.Kind == scan.SumOfSquares {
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

// NaivePasses evaluates a filter on one row.
func NaivePasses(s *schema.Schema, f *scan.Filter, rows column.Rows, row, dayCode int) bool {
	return naiveRow{s, rows, row, uint32(dayCode)}.passes(f)
}

// CompareCells fails a test unless a result is what NaiveScan returned.
func CompareCells(t *testing.T, seed uint64, got *scan.Partial, want []map[int]*big.Int) {
	t.Helper()
	for m := range want {
		for i, cell := range got.Cells(m) {
			if expected := want[m][i]; expected == nil && cell != (scan.Cell{}) || expected != nil && cell.Big().Cmp(expected) != 0 {
				t.Fatalf("seed %d, measure %d, cell %d: got %v, want %v", seed, m, i, cell.Big(), expected)
			}
		}
	}
}
