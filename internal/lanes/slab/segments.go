package slab

import (
	"cmp"
	"slices"

	"ration/internal/cohort"
	"ration/internal/segment"
)

// Segments returns a bucket's segments as a Source. It decodes one day at a time.
func Segments(tables cohort.Segments) Source { return segments{tables} }

type segments struct{ tables cohort.Segments }

func (s segments) Patients() int { return s.tables.Patients() }

// of returns a table's segments, the oldest first. A table that an update has added may have none.
func (s segments) of(table int) []*segment.Segment {
	if table >= len(s.tables) {
		return nil
	}
	return slices.SortedFunc(slices.Values(s.tables[table]), func(a, b *segment.Segment) int { return cmp.Compare(a.Days.First, b.Days.First) })
}

func (s segments) Owners(table int, use func([]uint32)) error {
	for _, stored := range s.of(table) {
		rows, err := stored.Owners()
		if err != nil {
			return err
		}
		use(rows.Patients)
	}
	return nil
}

func (s segments) Batches(table int, use func(Batch) error) error {
	for _, stored := range s.of(table) {
		for d := stored.Days.First; d <= stored.Days.Last; d++ {
			rows, err := stored.Rows(d)
			if err == nil && len(rows.Patients) > 0 {
				err = use(Batch{d, rows.Patients, rows.Values})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
