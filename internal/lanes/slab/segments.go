package slab

import (
	"cmp"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/segment"
)

// Segments returns a bucket's segments as a Source.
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
	return s.decode(table, false, func(batch Batch) error {
		use(batch.Patients)
		return nil
	})
}

func (s segments) Batches(table int, use func(Batch) error) error { return s.decode(table, true, use) }

func (s segments) decode(table int, withColumns bool, use func(Batch) error) error {
	for _, stored := range s.of(table) {
		decoder, err := stored.Decoder(withColumns)
		if err != nil {
			return err
		}
		days := stored.Days
		if days.Contains(day.Undated) {
			days = day.UndatedRange
		}
		for of, rows := range decoder.On(days) {
			if err := use(Batch{of, rows.Patients, rows.Values}); err != nil {
				return err
			}
		}
	}
	return nil
}
