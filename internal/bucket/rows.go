package bucket

import (
	"math/bits"
	"slices"

	"ration/internal/segment"
)

// A RowSet has a bit for each of some rows: row r is bit r%8 of byte r/8. Missing bytes are zero.
type RowSet []byte

// Add puts a row in the set.
func (s *RowSet) Add(row int) {
	if missing := row/8 + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]byte, missing)...)
	}
	(*s)[row/8] |= 1 << (row % 8)
}

// AddAll puts another set's rows in the set.
func (s *RowSet) AddAll(other RowSet) {
	*s = append(*s, make([]byte, max(0, len(other)-len(*s)))...)
	for i, eight := range other {
		(*s)[i] |= eight
	}
}

// Has reports whether a row is in the set.
func (s RowSet) Has(row int) bool { return row>>3 < len(s) && s[row>>3]>>(row&7)&1 == 1 }

// Len returns the number of rows in the set.
func (s RowSet) Len() (rows int) {
	for _, eight := range s {
		rows += bits.OnesCount8(eight)
	}
	return rows
}

// A chunk is some of a day's rows: those that its segment held, or those that one load added.
// States share the rows, so a later load marks the ones that it removes.
type chunk struct {
	*segment.Rows
	removed RowSet
	left    int // rows that are not removed
}

// An openDay is all of a day's rows, in memory. It has no empty chunk.
type openDay []chunk

// with returns the day with more rows.
func (d openDay) with(rows segment.Rows) openDay {
	if len(rows.Patients) == 0 {
		return d
	}
	return append(slices.Clip(d), chunk{Rows: &rows, left: len(rows.Patients)})
}

func (d openDay) len() (rows int) {
	for _, c := range d {
		rows += c.left
	}
	return rows
}

// joined returns the day's rows in one piece, which the caller must not change.
func (d openDay) joined() (all segment.Rows) {
	if len(d) == 1 && d[0].removed == nil {
		return *d[0].Rows
	}
	var left []int32
	for _, c := range d {
		left = left[:0]
		for row := range c.Patients {
			if !c.removed.Has(row) {
				left = append(left, int32(row))
			}
		}
		all = appendRows(all, c.Rows, left)
	}
	return all
}

// filter returns the rows of some patients.
func (d openDay) filter(isWanted func(number uint32) bool) segment.Rows {
	rows := d.joined()
	var wanted []int32
	for position, number := range rows.Patients {
		if isWanted(number) {
			wanted = append(wanted, int32(position))
		}
	}
	return appendRows(segment.Rows{}, &rows, wanted)
}

// appendRows appends the rows at some positions.
func appendRows(to segment.Rows, from *segment.Rows, positions []int32) segment.Rows {
	count := len(to.Patients)
	return segment.Rows{
		Patients: appendPicked(to.Patients, count, from.Patients, positions),
		Sources:  appendPicked(to.Sources, count, from.Sources, positions),
		Keys:     appendPicked(to.Keys, count, from.Keys, positions),
		Values:   appendColumns(to.Values, count, from.Values, positions),
	}
}

// appendColumns calls appendPicked for each column. Either side may lack the last columns.
func appendColumns(to [][]uint32, count int, from [][]uint32, positions []int32) [][]uint32 {
	columns := make([][]uint32, max(len(to), len(from)))
	for c := range columns {
		columns[c] = appendPicked(at(to, c), count, at(from, c), positions)
	}
	return columns
}

// appendPicked appends the values at some positions to a column of count rows. A nil column is all zeros.
func appendPicked[T uint32 | uint64](to []T, count int, from []T, positions []int32) []T {
	if len(to)+len(from) == 0 {
		return nil
	}
	to = append(to, make([]T, count+len(positions)-len(to))...)
	if len(from) > 0 {
		pick(to[count:], from, positions)
	}
	return to
}

// pick copies the values at some positions.
//
//go:noinline
func pick[T uint32 | uint64](to, from []T, positions []int32) {
	to = to[:len(positions)]
	for i, row := range positions {
		to[i] = from[row]
	}
}

// at returns an element of a list, or zero if the list is too short.
func at[T any](list []T, i int) (element T) {
	if i < len(list) {
		return list[i]
	}
	return element
}
