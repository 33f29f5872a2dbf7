package cohort

import (
	"cmp"
	"errors"
	"slices"

	"ration/internal/scan"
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

// Prepare does the steps of a run on a bucket that cannot pause: see [planes.Scanner.Prepare]. It is for every bucket before any is added.
func (c *Checked) Prepare(tables Segments, proceed func() bool) error {
	if !c.buildTables(proceed) {
		return scan.ErrStopped
	}
	for _, p := range c.passes {
		if position := p.readings[0].position; position < len(tables) {
			if err := segment.Each(tables[position], func(s *segment.Segment) error { return p.prepare(s, proceed) }, proceed); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Pass) prepare(s *segment.Segment, proceed func() bool) error {
	if hasDays(p.readings[0].Table) {
		return p.reader.Prepare(s)
	}
	for _, r := range p.readings {
		for _, position := range append([]int{segment.Presence}, r.Columns...) {
			if err := s.PrepareByPatient(r.Table, position, proceed); err != nil {
				return err
			}
		}
	}
	return nil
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
