package cohort

import (
	"cmp"
	"errors"
	"slices"

	"ration/internal/schema"
	"ration/internal/segment"
)

// Segments is a Bucket that has, for each table by its position, segments in any order. No two of a table may share a day.
// Segments and tables that the program does not read may be left out.
type Segments [][]*segment.Segment

// Patients implements Bucket.
func (tables Segments) Patients() (count int) {
	for _, segments := range tables {
		for _, s := range segments {
			count = max(count, int(s.Patients))
		}
	}
	return count
}

// Read implements Bucket.
func (tables Segments) Read(p *Pass, use func(*Chunk) bool) error {
	r := p.readings[0]
	if r.position >= len(tables) {
		return nil
	}
	segments := slices.SortedFunc(slices.Values(tables[r.position]), func(a, b *segment.Segment) int { return cmp.Compare(a.Days.First, b.Days.First) })
	for i, s := range segments {
		if i > 0 && segments[i-1].Days.Last >= s.Days.First {
			return errors.New("run program: two segments of a table have the same day")
		}
		if err := p.reader.Read(s, use); err != nil {
			return err
		}
	}
	return nil
}

// ByPatient implements Bucket.
func (tables Segments) ByPatient(table *schema.Schema, position int, proceed func() bool) ([]uint32, error) {
	if table.Position >= len(tables) || len(tables[table.Position]) == 0 {
		return nil, nil
	}
	return tables[table.Position][0].ByPatient(table, position, proceed)
}
