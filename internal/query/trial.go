package query

import (
	"fmt"
	"math/bits"
	"os"
	"sync"

	"ration/internal/schema"
	"ration/internal/slicing"
)

// This file tries slices of two columns, in the simulator alone. Each pair counts as a column of its own.
var pairFrom, pairGain, outerBits = func() (from, gain float64, outer int) {
	from = 2
	_, _ = fmt.Sscanf(os.Getenv("TRIAL"), "pairs:%g:%g:%d", &from, &gain, &outer)
	return from, gain, outer
}()

var pairBreadths sync.Map

func pairOf(table *schema.Schema, outer, inner slicing.Slice) slicing.Slice {
	size := func(s slicing.Slice) uint32 { return table.Columns[positionOf(table, s)].Size() }
	if size(outer) > size(inner) || size(outer) == size(inner) && outer.Column() > inner.Column() {
		outer, inner = inner, outer
	}
	shift := max(0, bits.Len32(size(outer))-outerBits)
	var ranges []slicing.Range
	classes := map[uint32]bool{}
	for _, o := range outer.Ranges() {
		for class := o.First >> shift; class <= o.Last>>shift; class++ {
			for _, i := range inner.Ranges() {
				if !classes[class] {
					ranges = append(ranges, slicing.Range{First: class<<24 | i.First, Last: class<<24 | i.Last})
				}
			}
			classes[class] = true
		}
	}
	if len(ranges) > slicing.MaxRanges {
		return ""
	}
	pair := slicing.New(1<<31|uint32(shift)<<24|outer.Column()<<12|inner.Column(), ranges...)
	pairBreadths.Store(pair, breadthOf(table, inner)*float64(len(classes))/float64(size(outer)>>shift+1))
	return pair
}

var leastAtEnds = func() (least float64) {
	_, _ = fmt.Sscanf(os.Getenv("TRIAL"), "ends:%g", &least)
	return least
}()

// crowdOf is breadthOf, but for a range that reaches an end of a number: all such ranges overlap there.
func crowdOf(table *schema.Schema, slice slicing.Slice) float64 {
	breadth := breadthOf(table, slice)
	if slice == "" {
		return breadth
	}
	c, ranges := &table.Columns[positionOf(table, slice)], slice.Ranges()
	if last := ranges[len(ranges)-1].Last; c.Numeric() && last > 0 && (ranges[0].First <= 1 || last == c.Size()) {
		return leastAtEnds + (1-leastAtEnds)*breadth
	}
	return breadth
}
