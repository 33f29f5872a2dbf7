package totals

import (
	"slices"

	"ration/internal/scan"
)

// grid evaluates filters and keys on the corners of a total, each of which stands for
// the rows in one interval of each axis. It sees no rows, so it may branch freely.
type grid struct {
	axes  []axis
	cells int
}

// keep takes away the places of the cells that fail a filter, which may be nil.
func (g grid) keep(places []int32, f *scan.Filter) {
	if f == nil {
		return
	}
	for cell, passes := range g.passes(f) {
		if !passes {
			places[cell] = scan.NoCell
		}
	}
}

// place adds a key's part to each cell's place.
func (g grid) place(places []int32, d scan.Digit) {
	for cell, offset := range g.offsets(d) {
		if offset == scan.NoCell || places[cell] == scan.NoCell {
			places[cell] = scan.NoCell
		} else {
			places[cell] += offset
		}
	}
}

func (g grid) offsets(d scan.Digit) []int32 {
	if len(d.Cases) == 0 {
		return byCode(g, d.Column, func(code uint32) int32 { return int32(d.Offset(code)) })
	}
	offsets := slices.Repeat([]int32{scan.NoCell}, g.cells)
	for _, kase := range slices.Backward(d.Cases) {
		for cell, passes := range g.passes(kase.When) {
			if passes {
				offsets[cell] = int32(int(kase.Group) * d.Stride)
			}
		}
	}
	return offsets
}

// axis returns a column's axis, and how many cells lie between two of its intervals.
func (g grid) axis(column int) (axis, int) {
	stride := g.cells
	for _, a := range g.axes {
		stride /= len(a.ends)
		if a.column == column {
			return a, stride
		}
	}
	panic("totals: a total lacks a column that its scan reads")
}

// byCode returns a function of one column for each cell. It asks for the codes in ascending order.
func byCode[T any](g grid, column int, of func(code uint32) T) []T {
	a, stride := g.axis(column)
	values := make([]T, stride*len(a.ends), g.cells)
	for i, end := range a.ends {
		value, same := of(end), values[i*stride:][:stride]
		for at := range same {
			same[at] = value
		}
	}
	for len(values) < g.cells {
		values = append(values, values[:min(len(values), g.cells-len(values))]...)
	}
	return values
}

func (g grid) passes(f *scan.Filter) []bool {
	switch f.Op {
	case scan.OpIn:
		spans := f.Spans
		return byCode(g, f.Column, func(code uint32) bool {
			for len(spans) > 0 && spans[0].Last < code {
				spans = spans[1:]
			}
			return len(spans) > 0 && spans[0].First <= code
		})
	case scan.OpAtMost:
		return g.atMost(f)
	}
	// A child that differs from the neutral value decides. A negation is decided by a true child.
	neutral := f.Op != scan.OpFalse && f.Op != scan.OpOr
	passes, decisive := slices.Repeat([]bool{neutral}, g.cells), f.Op != scan.OpAnd
	if f.Op == scan.OpTrue || f.Op == scan.OpFalse {
		return passes
	}
	for _, child := range f.Children {
		for cell, value := range g.passes(child) {
			if value == decisive {
				passes[cell] = !neutral
			}
		}
	}
	return passes
}

func (g grid) atMost(f *scan.Filter) []bool {
	sums, passes := make([]int64, g.cells), slices.Repeat([]bool{true}, g.cells)
	for _, term := range f.Terms {
		a, _ := g.axis(term.Column)
		for cell, code := range byCode(g, term.Column, func(code uint32) uint32 { return code }) {
			sums[cell] += term.Factor * int64(code)
			passes[cell] = passes[cell] && int(code) != a.codes-1
		}
	}
	for cell, sum := range sums {
		passes[cell] = passes[cell] && sum <= f.Bound
	}
	return passes
}
