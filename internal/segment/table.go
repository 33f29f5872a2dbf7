package segment

import (
	"iter"
	"math/bits"
	"slices"
	"sync"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A Table keeps rows in memory, as the segments of a single bucket. It serves for scans outside a cluster, such as
// dry runs, so it applies no limit on a patient and hides no time. Puts may run at once, and so may scans after them.
type Table struct {
	schema *schema.Schema

	mutex    sync.Mutex
	numbers  map[uint64]uint32 // of the patients, in the order that they came
	segments []*Segment        // no two have the same day
}

// NewTable returns a table with no rows.
func NewTable(table *schema.Schema) *Table {
	unprotected := *table
	unprotected.Unit = schema.Unit{RowsPerDay: 1} // which keeps the planes' spare room small
	return &Table{schema: &unprotected, numbers: map[uint64]uint32{}}
}

// Put adds one segment, with the rows of consecutive days that the table does not have yet.
func (t *Table) Put(first day.Day, days ...column.Rows) error {
	header, stored := Header{Days: day.Range{First: first, Last: first + day.Day(len(days)) - 1}}, map[day.Day]Rows{}
	for i, rows := range days {
		stored[first+day.Day(i)] = Rows{Patients: t.number(rows.Patients), Values: t.values(rows.Codes)}
	}
	header.Patients = t.patients()
	built, err := Build(t.schema, header, stored)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.segments = append(t.segments, built)
	return nil
}

func (t *Table) number(patients []uint64) []uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	numbers := make([]uint32, len(patients))
	for row, patient := range patients {
		number, isKnown := t.numbers[patient]
		if !isKnown {
			number = uint32(len(t.numbers))
			t.numbers[patient] = number
		}
		numbers[row] = number
	}
	return numbers
}

// patients returns a power of two that is above every patient's number.
func (t *Table) patients() uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return 1 << bits.Len(uint(len(t.numbers)))
}

// values turns codes into value numbers.
func (t *Table) values(codes [][]uint32) [][]uint32 {
	values := make([][]uint32, len(codes))
	for c := range codes {
		values[c] = slices.Clone(codes[c])
		planes.ColumnShape{Size: t.schema.Columns[c].Null()}.ToValues(values[c])
	}
	return values
}

// Scan returns a scan's exact result.
func (t *Table) Scan(spec *scan.Scan) (*scan.Partial, error) {
	return t.scan(spec, func(pass *Pass) error { return Each(t.segments, pass.Add, always) })
}

// ScanAs is Scan over another calendar. Each pair is a day of the table, and the day on which its rows count.
// So a few stored days can stand for many.
func (t *Table) ScanAs(spec *scan.Scan, days iter.Seq2[day.Day, day.Day]) (*scan.Partial, error) {
	return t.scan(spec, func(pass *Pass) error {
		for stored, counted := range days {
			at := slices.IndexFunc(t.segments, func(s *Segment) bool { return s.Days.Contains(stored) })
			if at < 0 {
				continue
			}
			s := t.segments[at]
			if err := pass.Pass.Add(s.period.DayAs(stored, counted), scanned{s}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *Table) scan(spec *scan.Scan, add func(*Pass) error) (*scan.Partial, error) {
	checked, err := scan.Check(t.schema, spec)
	if err != nil {
		return nil, err
	}
	partial := checked.NewPartial()
	pass := NewScanner(checked).Start(partial, t.patients(), always)
	if err := add(pass); err != nil {
		return nil, err
	}
	return partial, pass.Finish()
}

func always() bool { return true }
