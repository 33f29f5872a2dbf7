package segment

import (
	"slices"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/schema"
)

// A few late rows can be spliced into a large day. The stored rows between them are then copied bit by bit, and
// only the columns that decide the orders are decoded. The bytes are those of a day that is built from all its rows.

// splicedShare is how many stored rows a day needs for each new one. With fewer, decoding them all is as quick.
const splicedShare = 64

// CanSplice reports whether Build may be given a day's further rows alone, with this as the earlier segment: see Rows.AreFurther.
func (s *Segment) CanSplice(table *schema.Schema, h Header, of day.Day, further Rows) bool {
	first, count := s.rowsOf(day.Range{First: of, Last: of})
	if count == 0 || count < splicedShare*len(further.Patients) || s.Patients > h.Patients || !slices.Equal(s.period.Shape, planes.ShapeOf(table)) {
		return false
	}
	planes, err := s.planes(s.patients)
	if err != nil {
		return false
	}
	// One patient's rows are ordered by all their columns.
	newcomers := slices.Sorted(slices.Values(further.Patients))
	return !slices.ContainsFunc(planes.Get(first, count), func(patient uint32) bool {
		_, found := slices.BinarySearch(newcomers, patient)
		return found
	})
}

// spliceDay writes a day of an earlier segment, with further rows in their places.
func (s *Segment) spliceDay(d day.Range, from *Segment, rows *storedRows) error {
	first, _ := s.rowsOf(d)
	fromFirst, count := from.rowsOf(d)
	canonical := rows.canonical()
	for o, order := range s.period.Orders {
		sorted, runLengths := order.Sort(rows.columns, canonical)
		before, err := from.rowsBefore(d, &order, rows, sorted)
		if err != nil {
			return err
		}
		to, further, stored := s.writable(s.sectionsOf(o)...), make([]planes.Planes, len(s.sectionsOf(o))), from.sectionsOf(o)
		for i, bitPlanes := range to {
			stride := planes.TightStride(len(sorted))
			further[i] = planes.Planes{Data: aligned(make([]byte, bitPlanes.Count*stride)), Count: bitPlanes.Count, Stride: stride}
		}
		planes.Put(further, rows.numbersOf(o), sorted, 0)
		for i, section := range stored {
			if section == nil {
				continue
			}
			planes, err := from.planes(section)
			if err != nil {
				return err
			}
			copied := 0
			for added, end := range before {
				to[i].Copy(first+copied+added, planes, fromFirst+copied, end-copied)
				to[i].Copy(first+end+added, further[i], added, 1)
				copied = end
			}
			to[i].Copy(first+copied+len(before), planes, fromFirst+copied, count-copied)
		}
		starts, err := from.fetch(from.runStarts[o])
		if err != nil {
			return err
		}
		ends, shift := s.runEnds(s.runStarts[o], s.data[s.runStarts[o].offset:], d), uint32(first-fromFirst)
		for run, end := range from.runEnds(from.runStarts[o], starts, d) {
			shift += runLengths[run]
			ends[run] = end + shift
		}
	}
	return nil
}

// rowsBefore returns how many of a day's stored rows come before each further row, in an order. sorted lists those in that order.
func (s *Segment) rowsBefore(d day.Range, order *planes.Order, further *storedRows, sorted []uint32) ([]int, error) {
	first, count := s.rowsOf(d)
	stored := make([][]uint32, len(s.period.Shape))
	for _, c := range order.SortedBy() {
		planes, err := s.planes(s.columns[0][c])
		if err != nil {
			return nil, err
		}
		stored[c] = planes.Get(first, count)
	}
	patients, err := s.planes(s.patients)
	if err != nil {
		return nil, err
	}
	place := func(run, patient uint32) uint64 { return uint64(run)<<32 | uint64(patient) }
	places, runs := make([]uint64, len(sorted)), order.RunsOf(further.columns, len(sorted))
	for i, row := range sorted {
		places[i] = place(runs[row], further.patients[row])
	}
	before, runs := make([]int, len(sorted)+1), order.RunsOf(stored, count)
	for row, patient := range patients.Get(first, count) {
		next, _ := slices.BinarySearch(places, place(runs[row], patient))
		before[next]++
	}
	for i := 1; i < len(before); i++ {
		before[i] += before[i-1]
	}
	return before[:len(sorted)], nil
}

// sectionsOf returns the sections of planes that are in an order. Only the first order has labels and patients.
func (s *Segment) sectionsOf(order int) []*section {
	if order > 0 {
		return s.columns[order]
	}
	return slices.Concat(s.columns[0], s.labels[:], []*section{s.patients})
}

// numbersOf returns what goes into each of sectionsOf.
func (r *storedRows) numbersOf(order int) [][]uint32 {
	if order > 0 {
		return r.columns
	}
	return slices.Concat(r.columns, r.labels[:], [][]uint32{r.patients})
}
