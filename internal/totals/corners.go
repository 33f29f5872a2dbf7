package totals

import (
	"slices"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
)

// cuts says, by column and code, whether a scan may treat the next code differently.
type cuts map[int][]bool

// around cuts before and after a span, and after every width codes in it if width is not 0.
func (c cuts) around(column int, first, last, width uint32) {
	ends := c[column]
	if uint64(first) >= uint64(len(ends)) {
		return
	}
	last = min(last, uint32(len(ends)-1))
	ends[last] = true
	if first > 0 {
		ends[first-1] = true
	}
	for end := uint64(first) + uint64(width) - 1; width > 0 && end < uint64(last); end += uint64(width) {
		ends[end] = true
	}
}

func (c cuts) filter(f *scan.Filter) {
	if f == nil {
		return
	}
	switch f.Op {
	case scan.OpIn:
		for _, span := range f.Spans {
			c.around(f.Column, span.First, span.Last, 0)
		}
	case scan.OpAtMost:
		for _, term := range f.Terms {
			c.around(term.Column, 0, uint32(len(c[term.Column])), 1)
		}
	}
	for _, child := range f.Children {
		c.filter(child)
	}
}

func (c cuts) key(k *scan.Key) {
	switch {
	case len(k.Cases) > 0:
		for _, kase := range k.Cases {
			c.filter(kase.When)
		}
	case len(k.Bands) > 0:
		for _, band := range k.Bands {
			c.around(k.Column, band.First, band.Last, band.Width)
		}
	default:
		c.around(k.Column, 0, uint32(k.Groups-1), 1)
	}
}

// Adder adds totals to a partial result. It sums their corners, and routes that sum to the
// scan's cells only when the days' group changes.
type Adder struct {
	*Plan
	partial *scan.Partial
	starts  []int32   // each corner's first word in a total
	places  [][]int32 // by measure and corner: a cell of the scan, or NoCell
	sums    []uint64  // by corner and word
	group   int       // of the days in sums, or NoCell if it has none
}

// NewAdder returns an Adder to a partial result of the scan.
func (t *Plan) NewAdder(partial *scan.Partial) *Adder {
	a := &Adder{Plan: t, partial: partial, starts: []int32{0}, sums: make([]uint64, t.corners*t.cellWords), group: scan.NoCell}
	stride := t.Words
	for _, axis := range t.axes {
		stride /= axis.codes
		offsets := make([]int32, len(axis.ends))
		for i, end := range axis.ends {
			offsets[i] = int32(int(end) * stride)
		}
		a.starts = scan.AppendDigit(a.starts, offsets, len(offsets))
	}
	a.findPlaces()
	return a
}

func (a *Adder) findPlaces() {
	spec, g := a.checked.Scan, grid{a.axes, a.corners}
	groups := make([]int32, a.corners)
	g.keep(groups, spec.Where)
	for _, d := range a.digits() {
		if !d.Reads(scan.DayColumn) {
			g.place(groups, d)
		}
	}
	for i, m := range spec.Measures {
		places := slices.Clone(groups)
		if a.measures[i].Where == nil {
			g.keep(places, m.Where)
		}
		if m.Bins != nil {
			for corner := range places {
				places[corner] = max(scan.NoCell, places[corner]*int32(m.Bins.Groups))
			}
			g.place(places, scan.Digit{Key: m.Bins, Stride: 1})
		}
		a.places = append(a.places, places)
	}
}

// Add adds a total of days that suit the scan. The result lacks it until Flush.
func (a *Adder) Add(days day.Range, total []uint64) {
	if group := a.groupOf(days.First); group != a.group {
		a.Flush()
		a.group = group
	}
	if a.group == scan.NoCell {
		return
	}
	for word := range a.cellWords {
		sums, words := a.sums[word*a.corners:][:len(a.starts)], total[word:]
		for corner, start := range a.starts {
			sums[corner] += words[start]
		}
	}
}

// Flush brings the partial result up to date.
func (a *Adder) Flush() {
	if a.group == scan.NoCell {
		return
	}
	sums := a.sums
	for i, m := range a.measures {
		cells := a.partial.Cells(i)[a.group*a.checked.Scan.Measures[i].BinCount():]
		for limb := range a.limbs(m) {
			a.difference(sums[:a.corners])
			shift := uint(limb * planes.LimbBits)
			for corner, place := range a.places[i] {
				if place != scan.NoCell {
					cells[place].Add(scan.Cell{High: sums[corner] >> (64 - shift), Low: sums[corner] << shift})
				}
			}
			sums = sums[a.corners:]
		}
	}
	clear(a.sums)
	a.group = scan.NoCell
}

// difference leaves in each corner only the rows of its own intervals.
func (a *Adder) difference(sums []uint64) {
	length := len(sums)
	for _, axis := range a.axes {
		stride := length / len(axis.ends)
		for line := range slices.Chunk(sums, length) {
			for at := length - 1; at >= stride; at-- {
				line[at] -= line[at-stride]
			}
		}
		length = stride
	}
}
