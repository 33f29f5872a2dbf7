package planes

import (
	"cmp"
	"slices"

	"ration/internal/scan"
)

// Order is one of the one or two orders in which a day's rows are stored. Each is sorted by some
// categories, so that a group on those is a few runs of rows, and adding it up
// takes no work for each row. The schema alone decides the orders.
type Order struct {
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
	// The run column has a size from leastRunCodes to scan.MostRunCodes. A narrower one is
	// as cheap in planes, and a wider one has runs too short to pay.
	leastRunCodes = 32
	// mostNarrowRuns keeps the runs of the narrow categories about a chunk long.
	mostNarrowRuns = 256
	// mostSidePlanes bounds the room that the side order takes.
	mostSidePlanes = 16

	noColumn = -2
	// patientColumn stands for a period's planes of patients' numbers.
	patientColumn = -3
)

// runColumn returns the widest category that suits, or noColumn.
func (s Shape) runColumn() int {
	best, bestSize := noColumn, uint32(leastRunCodes-1)
	for c, column := range s {
		if column.Category && column.Size > bestSize && column.Size <= scan.MostRunCodes {
			best, bestSize = c, column.Size
		}
	}
	return best
}

// Orders returns the orders of each day of a period. The rule is part of the stored format.
//
// The main order is sorted by the narrowest categories, and has the planes of every column. The side
// order is sorted by the run column. If the table lacks either kind, there is only a main order.
func (s Shape) Orders() []Order {
	main := Order{stored: slices.Repeat([]bool{true}, len(s)), runColumn: noColumn}
	side := Order{stored: make([]bool, len(s)), runColumn: s.runColumn()}
	var narrow []int
	for c := range s {
		if s[c].Size < leastRunCodes {
			narrow = append(narrow, c)
		}
	}
	slices.SortStableFunc(narrow, func(a, b int) int { return cmp.Compare(s[a].Size, s[b].Size) })
	sidePlanes := 0
	for _, c := range narrow {
		if s[c].Category && main.Runs()*int(s[c].Size+1) <= mostNarrowRuns {
			main.sortFirstBy(s, c)
		}
		sidePlanes += s[c].Planes()
		side.stored[c] = sidePlanes <= mostSidePlanes
	}
	switch {
	case side.runColumn == noColumn:
		return []Order{main}
	case main.sortedBy == nil:
		main.sortFirstBy(s, side.runColumn)
		return []Order{main}
	}
	side.sortFirstBy(s, side.runColumn)
	return []Order{main, side}
}

// orderFor returns the side order if the scan reads its run column and nothing that it lacks.
func (c *task) orderFor(all []Order) int {
	if len(all) <= sideOrder || c.readsPatients {
		return mainOrder
	}
	side := &all[sideOrder]
	for column, stored := range side.stored {
		if read := column < len(c.Reads) && c.Reads[column]; !stored && read != (column == side.runColumn) {
			return mainOrder
		}
	}
	return sideOrder
}

func (o *Order) sortFirstBy(s Shape, column int) {
	o.sortedBy, o.radixes = slices.Insert(o.sortedBy, 0, column), slices.Insert(o.radixes, 0, int(s[column].Size+1))
}

// Stores reports whether the order has a column's planes.
func (o *Order) Stores(column int) bool { return o.stored[column] }

// Runs counts the combinations of the sorting columns' codes. They are numbered
// like the digits of a number.
func (o *Order) Runs() int {
	runs := 1
	for _, radix := range o.radixes {
		runs *= radix
	}
	return runs
}

// sorts reports whether a key reads one of the sorting columns.
func (o *Order) sorts(k *scan.Key) bool {
	return len(k.Cases) == 0 && slices.Contains(o.sortedBy, k.Column)
}

// runCells returns, for each run, what keys on the sorting columns add to a cell's position, or NoCell.
func (c *compiler) runCells(keys []scan.Digit) []int32 {
	o, cells := &c.sorting, []int32{0}
	for i, column := range o.sortedBy {
		onColumn := slices.DeleteFunc(slices.Clone(keys), func(d scan.Digit) bool { return d.Column != column })
		offsets, offset := make([]int32, o.radixes[i]), c.storedOffsets(onColumn)
		for code := range offsets {
			offsets[code] = int32(offset(uint32(code)))
		}
		cells = scan.AppendDigit(cells, offsets, len(offsets))
	}
	return cells
}

// SortedBy lists the sorting columns.
func (o *Order) SortedBy() []int { return o.sortedBy }

// RunsOf returns the run of each of some rows. It reads only the sorting columns, which hold stored numbers.
func (o *Order) RunsOf(columns [][]uint32, rows int) []uint32 {
	runOf := make([]uint32, rows)
	for i, column := range o.sortedBy {
		radix := uint32(o.radixes[i])
		for row, code := range columns[column] {
			runOf[row] = runOf[row]*radix + code
		}
	}
	return runOf
}

// Sort puts some rows in this order, stably, and returns each run's length too. The columns hold
// stored numbers, and rows lists each position in them once.
func (o *Order) Sort(columns [][]uint32, rows []uint32) (sorted, runLengths []uint32) {
	runOf := o.RunsOf(columns, len(rows))
	sorted, runLengths = make([]uint32, len(runOf)), make([]uint32, o.Runs())
	for _, run := range runOf {
		runLengths[run]++
	}
	next := make([]uint32, len(runLengths))
	for run := 1; run < len(next); run++ {
		next[run] = next[run-1] + runLengths[run-1]
	}
	for _, row := range rows {
		run := runOf[row]
		sorted[next[run]] = row
		next[run]++
	}
	return sorted, runLengths
}
