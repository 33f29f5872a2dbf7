package column

import (
	"cmp"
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
}

const (
	// The main order has the patients and every column. It is sorted by the run
	// column, if there is one, which it stores as run lengths only.
	mainOrder = iota
	// The narrow order is sorted by the narrowest categories, and leaves out the
	// patients and the wide categories.
	narrowOrder
)

const (
	// The run column has a size between these. A narrower one is as cheap in
	// planes, and a wider one has runs too short to pay.
	leastRunCodes = 32
	mostRunCodes  = 2048
	// mostNarrowRuns keeps the narrow order's runs about a chunk long.
	mostNarrowRuns = 256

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

// orders returns the main order, and the narrow one if there are narrow
// categories and a number to sum by them.
func orders(s *schema.Schema) []order {
	both := []order{{stored: make([]bool, len(s.Columns))}, {stored: make([]bool, len(s.Columns))}}
	main, narrow, wide := &both[mainOrder], &both[narrowOrder], runColumn(s)
	if wide != noColumn {
		main.sortFirstBy(s, wide)
	}
	var candidates []int
	hasNumber := false
	for c := range s.Columns {
		column := &s.Columns[c]
		isCategory := column.Type == schema.Category
		main.stored[c], narrow.stored[c] = c != wide, !isCategory || column.Size() < leastRunCodes
		if isCategory && narrow.stored[c] {
			candidates = append(candidates, c)
		}
		hasNumber = hasNumber || column.Type == schema.Integer || column.Type == schema.Decimal
	}
	if candidates == nil || !hasNumber {
		return both[:narrowOrder]
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(s.Columns[a].Size(), s.Columns[b].Size()) })
	for _, c := range candidates {
		if narrow.runs()*int(s.Columns[c].Null()+1) <= mostNarrowRuns {
			narrow.sortFirstBy(s, c)
		}
	}
	return both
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
