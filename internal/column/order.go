package column

import (
	"cmp"
	"math/bits"
	"slices"

	"ration/internal/schema"
)

// A block holds its rows in one or two orders. Each is sorted by some
// categories, so that a group on those is a few runs of rows, and adding it up
// takes no work for each row. The schema alone decides the orders.
type order struct {
	sortedBy []int  // the most significant column first
	radixes  []int  // of those columns' codes, NULL included
	stored   []bool // by column: whether the order has its planes
	// runColumn is a column that the order holds only as run lengths, or noColumn.
	runColumn int
}

const (
	// The main order has the patients and every column.
	mainOrder = iota
	// The side order has the run column and the narrowest of the others.
	sideOrder
)

const (
	// The run column has a size between these. A narrower one is as cheap in
	// planes, and a wider one has runs too short to pay.
	leastRunCodes = 32
	mostRunCodes  = 2048
	// mostNarrowRuns keeps the runs of the narrow categories about a chunk long.
	mostNarrowRuns = 256
	// mostSidePlanes bounds the room that the side order takes.
	mostSidePlanes = 16

	noColumn = -2
)

// runColumn returns the widest category that suits, or noColumn.
func runColumn(s *schema.Schema) int {
	best, bestSize := noColumn, uint32(leastRunCodes-1)
	for c := range s.Columns {
		if size := s.Columns[c].Size(); s.Columns[c].Type == schema.Category && size > bestSize && size <= mostRunCodes {
			best, bestSize = c, size
		}
	}
	return best
}

// orders sorts the main order by the narrowest categories, and the side order by
// the run column. If the schema lacks either, there is only a main order.
func orders(s *schema.Schema) []order {
	main := order{stored: slices.Repeat([]bool{true}, len(s.Columns)), runColumn: noColumn}
	side := order{stored: make([]bool, len(s.Columns)), runColumn: runColumn(s)}
	var narrow []int
	for c := range s.Columns {
		if s.Columns[c].Size() < leastRunCodes {
			narrow = append(narrow, c)
		}
	}
	slices.SortStableFunc(narrow, func(a, b int) int { return cmp.Compare(s.Columns[a].Size(), s.Columns[b].Size()) })
	sidePlanes := 0
	for _, c := range narrow {
		column := &s.Columns[c]
		if column.Type == schema.Category && main.runs()*int(column.Null()+1) <= mostNarrowRuns {
			main.sortFirstBy(s, c)
		}
		sidePlanes += bits.Len32(column.Null())
		side.stored[c] = sidePlanes <= mostSidePlanes
	}
	switch {
	case side.runColumn == noColumn:
		return []order{main}
	case main.sortedBy == nil:
		main.runColumn, main.stored[side.runColumn] = side.runColumn, false
		main.sortFirstBy(s, main.runColumn)
		return []order{main}
	}
	side.sortFirstBy(s, side.runColumn)
	return []order{main, side}
}

// orderFor returns the side order if a scan reads its run column and nothing that it lacks.
func orderFor(all []order, scan *Scan, reads []bool) int {
	if len(all) <= sideOrder || slices.ContainsFunc(scan.Measures, func(m Measure) bool { return m.Kind == Distinct }) {
		return mainOrder
	}
	side := &all[sideOrder]
	for c, read := range reads {
		if !side.stored[c] && read != (c == side.runColumn) {
			return mainOrder
		}
	}
	return sideOrder
}

func (o *order) sortFirstBy(s *schema.Schema, column int) {
	o.sortedBy, o.radixes = slices.Insert(o.sortedBy, 0, column), slices.Insert(o.radixes, 0, int(s.Columns[column].Null()+1))
}

// runs counts the combinations of the sorting columns' codes. They are numbered
// like the digits of a number.
func (o *order) runs() int {
	runs := 1
	for _, radix := range o.radixes {
		runs *= radix
	}
	return runs
}

// sorts reports whether a key reads one of the sorting columns.
func (o *order) sorts(k *Key) bool { return len(k.Cases) == 0 && slices.Contains(o.sortedBy, k.Column) }

// cells returns, for each run, what keys on the sorting columns add to a cell's position, or noCell.
func (o *order) cells(keys []digit) []int32 {
	cells := []int32{0}
	for i, column := range o.sortedBy {
		onColumn := slices.DeleteFunc(slices.Clone(keys), func(d digit) bool { return d.Column != column })
		offsets := make([]int32, o.radixes[i])
		for code := range offsets {
			offsets[code] = int32(sumOffsets(onColumn, uint32(code)))
		}
		cells = appendDigit(cells, offsets, len(offsets))
	}
	return cells
}

// sort returns the rows' numbers in this order, stably, and each run's length.
func (o *order) sort(rows Rows) (sorted, runLengths []uint32) {
	runOf := make([]uint32, len(rows.Patients))
	for i, column := range o.sortedBy {
		radix := uint32(o.radixes[i])
		for row, code := range rows.Codes[column] {
			runOf[row] = runOf[row]*radix + code
		}
	}
	sorted, runLengths = make([]uint32, len(runOf)), make([]uint32, o.runs())
	for _, run := range runOf {
		runLengths[run]++
	}
	next := make([]uint32, len(runLengths))
	for run := 1; run < len(next); run++ {
		next[run] = next[run-1] + runLengths[run-1]
	}
	for row, run := range runOf {
		sorted[next[run]] = uint32(row)
		next[run]++
	}
	return sorted, runLengths
}
