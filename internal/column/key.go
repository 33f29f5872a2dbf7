package column

import (
	"math/bits"
	"slices"
	"sort"
)

// GroupOf returns the group of a code in the band.
func (b Band) GroupOf(code uint32) uint32 {
	if b.Width == 0 {
		return b.Group
	}
	return b.Group + (code-b.First)/b.Width
}

// digit is a key as a part of a cell's position.
type digit struct {
	*Key
	stride int // cells from one of its groups to the next
}

// noCell stands for the rows that a key leaves out.
const noCell = -1

// offset returns the part of a cell's position that a code gives, or noCell.
func (d digit) offset(code uint32) int {
	if len(d.Bands) == 0 && code < uint32(d.Groups) {
		return int(code) * d.stride
	}
	return d.bandOffset(code)
}

func (d digit) bandOffset(code uint32) int {
	at := sort.Search(len(d.Bands), func(i int) bool { return d.Bands[i].Last >= code })
	if at == len(d.Bands) || d.Bands[at].First > code {
		return noCell
	}
	return int(d.Bands[at].GroupOf(code)) * d.stride
}

// sumOffsets is offset for several keys on one column.
func sumOffsets(digits []digit, code uint32) int {
	sum := 0
	for _, d := range digits {
		offset := d.offset(code)
		if offset == noCell {
			return noCell
		}
		sum += offset
	}
	return sum
}

func (k *Key) reads(column int) bool { return len(k.Cases) == 0 && k.Column == column }

// slots number the rows so that rows with equal numbers share a cell.
//
// Where it can, a slot is just the codes of the keys' columns side by side,
// which costs no gates. Several slots may then lead to one cell, or to none.
type slots struct {
	number number
	mask   wire    // fails the rows that have no slot
	cells  []int32 // by slot, which may be past the end
}

// Slots may outnumber cells by a factor of sparseSlots. A scan's measures may also
// share cheapSlots between them, however few their cells are.
const (
	sparseSlots = 2
	cheapSlots  = 1 << 17

	// Past this many bands, a slot for each code is cheaper than gates for each band.
	mostGatedBands = 64
)

// usesCodes reports whether a key's slots should be its column's codes.
func (d domains) usesCodes(k *Key) bool {
	if len(k.Cases) > 0 {
		return false
	}
	null := int(d.null(k.Column))
	return null <= 2*k.Groups || len(k.Bands) > mostGatedBands && null < cheapSlots
}

// slotBits returns the width of a key's part of a slot, if the parts lie side by side.
func (d domains) slotBits(k *Key) int {
	if d.usesCodes(k) {
		return bits.Len32(d.null(k.Column))
	}
	return bits.Len(uint(k.Groups - 1))
}

func fitsSideBySide(slotBits, cells, measures int) bool {
	return slotBits < bits.Len(uint(max(cheapSlots/measures, min(sparseSlots*cells, MaxCells030))))
}

// slots makes the first digit the most significant.
func (c *compiler) slots(digits []digit) slots {
	cells, slotBits := 1, 0
	for _, d := range digits {
		cells, slotBits = cells*d.Groups, slotBits+c.slotBits(d.Key)
	}
	sideBySide := fitsSideBySide(slotBits, cells, c.measures)

	s := slots{mask: high, cells: []int32{0}}
	for _, d := range digits {
		var value number
		radix, offset := d.Groups, func(group uint32) int { return int(group) * d.stride }
		if sideBySide && c.usesCodes(d.Key) {
			value, radix = c.stored(d.Column).resized(c.slotBits(d.Key)), int(c.null(d.Column))+1
			offset = c.storedOffsets([]digit{d})
			s.mask = c.and(s.mask, c.unknown(d.Column).not())
		} else {
			g := c.grouping(d.Key)
			value, s.mask = g.group, c.and(s.mask, g.found)
		}
		offsets := make([]int32, radix)
		for i := range offsets {
			offsets[i] = int32(offset(uint32(i)))
		}
		if sideBySide {
			radix = 1 << len(value)
		}
		s.cells = appendDigit(s.cells, offsets, radix)
		s.number = c.addTimes(value, s.number, uint64(radix)).resized(bits.Len(uint(len(s.cells) - 1)))
	}
	c.slotCount += len(s.cells)
	return s
}

// allCells returns a cell, or noCell, for every number that the slots' planes can spell.
func (s slots) allCells() []int32 {
	return slices.Concat(s.cells, slices.Repeat([]int32{noCell}, 1<<len(s.number)-len(s.cells)))
}

// appendDigit returns the cells of slots that have one more digit, in some radix.
func appendDigit(cells, offsets []int32, radix int) []int32 {
	longer := slices.Repeat([]int32{noCell}, (len(cells)-1)*radix+len(offsets))
	for slot, cell := range cells {
		if cell == noCell {
			continue
		}
		row := longer[slot*radix:][:len(offsets)]
		for value, offset := range offsets {
			row[value] = (cell + offset) | offset>>31 // only noCell is negative
		}
	}
	return longer
}

// grouping is the result of groupOf.
type grouping struct {
	group number
	found wire
}

// grouping builds a key once, however many tallies it serves.
func (c *compiler) grouping(k *Key) grouping {
	g, built := c.grouped[k]
	if !built {
		g.group, g.found = c.groupOf(k)
		c.grouped[k] = g
	}
	return g
}

// groupOf computes each row's group, which is some group or other where none is found.
func (c *compiler) groupOf(k *Key) (group number, found wire) {
	group = make(number, bits.Len(uint(k.Groups-1)))
	include := func(rows wire, value number) {
		for i := range group {
			if value.bit(i) != low { // no row is included twice, so its bits are clear until then
				group[i] = c.choose(rows, value.bit(i), group[i])
			}
		}
	}
	if len(k.Cases) > 0 {
		for _, kase := range k.Cases {
			when := c.filter(kase.When)
			include(c.and(when, found.not()), constant(uint64(kase.Group)))
			found = c.or(found, when)
		}
		return group, found
	}

	bands := k.Bands
	if len(bands) == 0 {
		bands = []Band{{Last: uint32(k.Groups - 1), Width: 1}}
	}
	var all []Span
	for _, band := range bands {
		all = appendSpan(all, Span{band.First, band.Last})
	}
	found = c.in(k.Column, all...)
	if f, ok := floatingOf(k); ok {
		return c.floatingGroup(k, f, found), found
	}
	withBit := make([][]Span, len(group)) // codes of the bands with one group, by the bits of that group
	for _, band := range bands {
		span := Span{band.First, band.Last}
		if steps := band.GroupOf(band.Last) - band.Group; steps > 0 && !c.tooLarge {
			distance := c.subtract(c.codes(k.Column), band.First, bits.Len32(band.Last-band.First))
			step := c.divide(distance, band.Width, bits.Len32(steps))
			include(c.in(k.Column, span), c.add(step, constant(uint64(band.Group))))
			continue
		}
		for i := range withBit {
			if band.Group>>i&1 == 1 {
				withBit[i] = appendSpan(withBit[i], span)
			}
		}
	}
	for i, spans := range withBit {
		if len(spans) > 0 {
			group[i] = c.or(group[i], c.in(k.Column, spans...))
		}
	}
	return group, found
}

// appendSpan joins a span to the last if they touch.
func appendSpan(spans []Span, span Span) []Span {
	if last := len(spans) - 1; last >= 0 && spans[last].Last+1 == span.First {
		spans[last].Last = span.Last
		return spans
	}
	return append(spans, span)
}
