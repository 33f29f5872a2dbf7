package planes

import (
	"slices"

	"ration/internal/scan"
)

// codeCounter suits sums of a narrow column over many groups. It counts the rows that
// have each code in each slot, which takes one small addition a row, and multiplies
// only when it is flushed.
type codeCounter struct {
	*scatterCounter
	codeBits int
}

const (
	// mostCodeBits bounds the width of a slot and a code together, so that the table fits the core's cache.
	mostCodeBits = 15
	// A flush takes about a nanosecond for each entry. It comes after a week, or with a key on
	// the day, perhaps after each.
	tilesPerWeek = 7 * 7
)

func (c *compiler) planCodes(t *tally, s slots, sorted []scan.Digit) plan {
	if t.column == noColumn || len(s.number)+len(c.codes(t.column)) > mostCodeBits {
		return plan{}
	}
	codes := c.codes(t.column)
	s.number = slices.Concat(codes, s.number)
	entries, tiles := 1<<len(s.number), tilesPerWeek
	if t.days != nil {
		tiles = 1
	}
	if isCopied(len(s.number), sorted) {
		entries *= scan.TableCopies
	}
	return plan{c.costs.scatterCounts + entries/tiles, entries / (2 * tileWords), func() counter {
		return codeCounter{c.newScatter(s, nil, false, sorted), len(codes)}
	}, false}
}

func (c codeCounter) flush(t *totals) {
	c.collect(t)
	for slot, cell := range c.cells {
		if cell == scan.NoCell {
			continue
		}
		var count, sum, squares uint64 // of under 2^32 rows, and codes below 2^15
		for code, rows := range halfWords(t.words)[slot<<c.codeBits:][:1<<c.codeBits] {
			weight := uint64(rows) * uint64(code)
			count, sum, squares = count+uint64(rows), sum+weight, squares+weight*uint64(code)
		}
		t.creditAll(cell, count, sum, squares)
		t.Worked(1 << c.codeBits)
	}
}
