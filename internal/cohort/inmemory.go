package cohort

import (
	"cmp"
	"slices"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

// Row is a stored row. Its codes are as in a scan.Scan, where a column's Size is NULL. In a table of patients its Day is ignored.
type Row struct {
	Patient uint32
	Day     day.Day
	Codes   []uint32
}

// Memory is a Bucket of a few plain rows, by table and in any order. Patients' numbers should be small.
type Memory [][]Row

// Run checks a program, and returns its result for one bucket.
func Run(tables []*schema.Schema, p *Program, bucket Bucket) (*scan.Partial, error) {
	checked, err := Check(tables, p)
	if err != nil {
		return nil, err
	}
	partial := checked.Result().NewPartial()
	return partial, checked.Add(partial, bucket, func() bool { return true })
}

// Patients implements Bucket.
func (tables Memory) Patients() (count int) {
	for _, rows := range tables {
		for _, row := range rows {
			count = max(count, int(row.Patient)+1)
		}
	}
	return count
}

// Read implements Bucket.
func (tables Memory) Read(p *Pass, use func(*Chunk) bool) (err error) {
	for choice := 0; choice < len(p.readings) && err == nil; choice++ {
		err = tables.read(p.readings[choice], choice, use)
	}
	return err
}

// ByPatient implements Bucket.
func (tables Memory) ByPatient(table *schema.Schema, position int, _ func() bool) ([]uint32, error) {
	values := make([]uint32, tables.Patients())
	for _, row := range tables[table.Position] {
		if position == segment.Presence {
			values[row.Patient] = 1
		} else {
			values[row.Patient] = (row.Codes[position] + 1) % (table.Columns[position].Size() + 1)
		}
	}
	return values, nil
}

func (tables Memory) read(r *Reading, choice int, use func(*Chunk) bool) error {
	rows := slices.DeleteFunc(slices.Clone(tables[r.position]), func(row Row) bool { return !r.Days.Contains(row.Day) })
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(a.Day, b.Day) })
	sizes := append(codes{int64(r.Days.Len())}, each(r.Table.Columns, func(c schema.Column) int64 { return int64(c.Size()) })...)
	c := &compiler{}
	test := c.value(sizes.filter(r.Where), shape{columns: each(sizes, func(size int64) facts { return between(0, size, false) })})
	w := newWorker(leastRoomBits, func() bool { return true })
	defer w.retire()
	for some := range slices.Chunk(rows, mostChunkRows) {
		coded := relation{make([]uint32, len(some)), []vector{each(some, func(row Row) int64 { return int64(row.Day - r.Days.First) })}}
		for i := range r.Table.Columns {
			coded.columns = append(coded.columns, each(some, func(row Row) int64 { return int64(row.Codes[i]) }))
		}
		passed := each(w.trueRows(test.of(&w.memory, coded)), func(at uint32) Row { return some[at] })
		w.release([2]place{})
		if !use(&Chunk{
			Choice:   choice,
			Patients: each(passed, func(row Row) uint32 { return row.Patient }),
			Days:     each(passed, func(row Row) day.Day { return row.Day }),
			Values: each(r.Columns, func(i int) []uint32 {
				return each(passed, func(row Row) uint32 { return uint32((int64(row.Codes[i]) + 1) % (sizes[1+i] + 1)) })
			}),
		}) {
			return scan.ErrStopped
		}
	}
	return c.err
}
