// Package slab lays a bucket's rows out for circuits. A slab has all rows of 512 patients, one patient in each lane, and
// each table has the same number of slots in every lane. That number is the table's height in the slab.
//
// The simple version writes each value into its slot, bit by bit. Build instead packs each row into words, puts those in
// order for each patient, and transposes the words of 64 lanes at once.
//
// Circuits may rely on these invariants:
//
//   - A patient has one lane, the same in every table. A patient who has no row with a day has none.
//   - A table's real plane marks the slots that hold a row. In each lane the empty slots come first.
//   - Real rows are in order of their days, and then of their columns, first to last, with NULL first.
//   - An empty slot's columns are random bits, which may be out of their range.
//   - A lane's days never fall, over all of its slots, and are all within the layout's days.
//
// Building takes a time that follows the rows, so no analyst may cause it or see when it ends. See journal/slabs.md.
package slab

import (
	"math/bits"

	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/schema"
)

// A Layout says which plane of a slab holds what. It is immutable, and follows from public facts alone.
type Layout struct {
	// Tables are of a revision that has every stored row's columns and codes.
	Tables []*schema.Schema
	// Days has the day of every stored row, apart from those of tables of patients.
	Days day.Range
	// firstPlanes has the position of each table's first plane, and then the number of planes.
	firstPlanes []int
}

// Each table has its real plane, its plane of days, and then one for each column.
const planesBeforeColumns = 2

// NewLayout returns the layout of a dataset's tables.
func NewLayout(tables []*schema.Schema, days day.Range) *Layout {
	l := &Layout{Tables: tables, Days: days, firstPlanes: []int{0}}
	for i, table := range tables {
		l.firstPlanes = append(l.firstPlanes, l.firstPlanes[i]+planesBeforeColumns+len(table.Columns))
	}
	return l
}

// A Place names one of a slab's planes. The plane has as many rows as its table has slots.
type Place struct{ Position, Bits int }

// Real returns the plane that is 1 in the slots that hold a row.
func (l *Layout) Real(table int) Place { return Place{l.firstPlanes[table], 1} }

// Day returns the plane of each slot's day, counted from the first of the layout's. In a table of patients it has no bits.
// A span is stored on 1 January of each year that it touches, as in a segment.
func (l *Layout) Day(table int) Place {
	return Place{l.firstPlanes[table] + 1, bits.Len(uint(l.lastDay(table)))}
}

// Column returns the plane of a column. It holds 0 for NULL, and otherwise the code plus 1, so at most the column's Size.
func (l *Layout) Column(table, column int) Place {
	return Place{l.firstPlanes[table] + planesBeforeColumns + column, bits.Len32(l.Tables[table].Columns[column].Size())}
}

// Planes returns the number of a slab's planes.
func (l *Layout) Planes() int { return l.firstPlanes[len(l.Tables)] }

// PlanesOf returns the position of a table's first plane, and the position after its last.
func (l *Layout) PlanesOf(table int) (first, end int) {
	return l.firstPlanes[table], l.firstPlanes[table+1]
}

// DaysOf returns the days whose rows of a table are in slabs. A table of patients keeps other sources' rows on a further day, which no job sees.
func (l *Layout) DaysOf(table int) day.Range {
	if l.Tables[table].IsUndated() {
		return day.UndatedRange
	}
	return l.Days
}

// lastDay returns the largest number in a table's plane of days.
func (l *Layout) lastDay(table int) int {
	if l.Tables[table].IsUndated() {
		return 0
	}
	return max(l.Days.Len()-1, 0)
}

// Places returns all of a table's planes, in order.
func (l *Layout) Places(table int) []Place {
	places := []Place{l.Real(table), l.Day(table)}
	for column := range l.Tables[table].Columns {
		places = append(places, l.Column(table, column))
	}
	return places
}

// A Slab has the rows of up to 512 patients. It is immutable.
type Slab struct {
	Heights []int           // by table
	Planes  []circuit.Plane // by Place.Position, as circuit.Machine.Run takes them
}
