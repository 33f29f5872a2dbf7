package scan

import (
	"slices"
	"sort"
)

// Digit is a key as a part of a cell's position.
type Digit struct {
	*Key
	Stride int // cells from one of its groups to the next
}

// NoCell stands for the rows that a key leaves out.
const NoCell = -1

// Offset returns the part of a cell's position that a code gives, or NoCell.
func (d Digit) Offset(code uint32) int {
	if len(d.Bands) == 0 && code < uint32(d.Groups) {
		return int(code) * d.Stride
	}
	return d.bandOffset(code)
}

func (d Digit) bandOffset(code uint32) int {
	at := sort.Search(len(d.Bands), func(i int) bool { return d.Bands[i].Last >= code })
	if at == len(d.Bands) || d.Bands[at].First > code {
		return NoCell
	}
	return int(d.Bands[at].GroupOf(code)) * d.Stride
}

// SumOffsets is Offset for several keys on one column.
func SumOffsets(digits []Digit, code uint32) int {
	sum := 0
	for _, d := range digits {
		offset := d.Offset(code)
		if offset == NoCell {
			return NoCell
		}
		sum += offset
	}
	return sum
}

// AppendDigit returns the cells of slots that have one more digit, in some radix.
func AppendDigit(cells, offsets []int32, radix int) []int32 {
	longer := slices.Repeat([]int32{NoCell}, (len(cells)-1)*radix+len(offsets))
	for slot, cell := range cells {
		if cell == NoCell {
			continue
		}
		row := longer[slot*radix:][:len(offsets)]
		for value, offset := range offsets {
			row[value] = (cell + offset) | offset>>31 // only NoCell is negative
		}
	}
	return longer
}
