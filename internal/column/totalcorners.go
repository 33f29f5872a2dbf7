package column

import (
	"slices"

	"ration/internal/day"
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

func (c cuts) filter(f *Filter) {
	if f == nil {
		return
	}
	switch f.Op {
	case OpIn:
		for _, span := range f.Spans {
			c.around(f.Column, span.First, span.Last, 0)
		}
	case OpAtMost:
		for _, term := range f.Terms {
			c.around(term.Column, 0, uint32(len(c[term.Column])), 1)
		}
	}
	for _, child := range f.Children {
		c.filter(child)
	}
}

func (c cuts) key(k *Key) {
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
	*Totals
	partial *Partial
	starts  []int32   // each corner's first word in a total
	places  [][]int32 // by measure and corner: a cell of the scan, or noCell
	sums    []uint64  // by corner and word
	group   int       // of the days in sums, or noCell if it has none
}

// NewAdder returns an Adder to a partial result of the scan.
func (t *Totals) NewAdder(partial *Partial) *Adder {
	a := &Adder{Totals: t, partial: partial, starts: []int32{0}, sums: make([]uint64, t.corners*t.cellWords), group: noCell}
	stride := t.Words
	for _, axis := range t.axes {
		stride /= axis.codes
		offsets := make([]int32, len(axis.ends))
		for i, end := range axis.ends {
			offsets[i] = int32(int(end) * stride)
		}
		a.starts = appendDigit(a.starts, offsets, len(offsets))
	}
	a.findPlaces()
	return a
}

func (a *Adder) findPlaces() {
	scan, g := a.checked.scan, grid{a.axes, a.corners}
	groups := make([]int32, a.corners)
	g.keep(groups, scan.Where)
	for _, d := range a.checked.digits() {
		if !d.reads(DayColumn) {
			g.place(groups, d)
		}
	}
	for i, m := range scan.Measures {
		places := slices.Clone(groups)
		if a.measures[i].Where == nil {
			g.keep(places, m.Where)
		}
		if m.Bins != nil {
			for corner := range places {
				places[corner] = max(noCell, places[corner]*int32(m.Bins.Groups))
			}
			g.place(places, digit{m.Bins, 1})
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
	if a.group == noCell {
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
	if a.group == noCell {
		return
	}
	sums := a.sums
	for i, m := range a.measures {
		cells := a.partial.cells[i][a.group*a.checked.scan.Measures[i].BinCount():]
		for limb := range a.checked.limbs(m) {
			a.difference(sums[:a.corners])
			shift := uint(limb * limbBits)
			for corner, place := range a.places[i] {
				if place != noCell {
					cells[place].add(Cell{sums[corner] >> (64 - shift), sums[corner] << shift})
				}
			}
			sums = sums[a.corners:]
		}
	}
	clear(a.sums)
	a.group = noCell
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
