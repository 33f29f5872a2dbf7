package planes

import (
	"math/bits"
	"slices"

	"ration/internal/scan"
)

// slots number the rows so that rows with equal numbers share a cell.
//
// Where it can, a slot is just the codes of the keys' columns side by side,
// which costs no gates. Several slots may then lead to one cell, or to none.
type slots struct {
	number number
	mask   wire    // fails the rows that have no slot
	cells  []int32 // by slot, which may be past the end
}

// slots makes the first digit the most significant.
func (c *compiler) slots(digits []scan.Digit) slots {
	cells, slotBits := 1, 0
	for _, d := range digits {
		cells, slotBits = cells*d.Groups, slotBits+c.SlotBits(d.Key)
	}
	sideBySide := scan.FitsSideBySide(slotBits, cells, c.measures)

	s := slots{mask: high, cells: []int32{0}}
	for _, d := range digits {
		var value number
		radix, offset := d.Groups, func(group uint32) int { return int(group) * d.Stride }
		if sideBySide && c.UsesCodes(d.Key) {
			value, radix = c.stored(d.Column).resized(c.SlotBits(d.Key)), int(c.Null(d.Column))+1
			offset = c.storedOffsets([]scan.Digit{d})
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
		s.cells = scan.AppendDigit(s.cells, offsets, radix)
		s.number = c.addTimes(value, s.number, uint64(radix)).resized(bits.Len(uint(len(s.cells) - 1)))
	}
	c.slotCount += len(s.cells)
	return s
}

// allCells returns a cell, or NoCell, for every number that the slots' planes can spell.
func (s slots) allCells() []int32 {
	return slices.Concat(s.cells, slices.Repeat([]int32{scan.NoCell}, 1<<len(s.number)-len(s.cells)))
}

// grouping is the result of groupOf.
type grouping struct {
	group number
	found wire
}

// grouping builds a key once, however many tallies it serves.
func (c *compiler) grouping(k *scan.Key) grouping {
	g, built := c.grouped[k]
	if !built {
		g.group, g.found = c.groupOf(k)
		c.grouped[k] = g
	}
	return g
}

// groupOf computes each row's group, which is some group or other where none is found.
func (c *compiler) groupOf(k *scan.Key) (group number, found wire) {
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
		bands = []scan.Band{{Last: uint32(k.Groups - 1), Width: 1}}
	}
	var all []scan.Span
	for _, band := range bands {
		all = scan.AppendSpan(all, scan.Span{First: band.First, Last: band.Last})
	}
	found = c.in(k.Column, all...)
	if f, ok := floatingOf(k); ok {
		return c.floatingGroup(k, f, found), found
	}
	withBit := make([][]scan.Span, len(group)) // codes of the bands with one group, by the bits of that group
	for _, band := range bands {
		span := scan.Span{First: band.First, Last: band.Last}
		if steps := band.GroupOf(band.Last) - band.Group; steps > 0 && !c.tooLarge {
			distance := c.subtract(c.codes(k.Column), band.First, bits.Len32(band.Last-band.First))
			step := c.divide(distance, band.Width, bits.Len32(steps))
			include(c.in(k.Column, span), c.add(step, constant(uint64(band.Group))))
			continue
		}
		for i := range withBit {
			if band.Group>>i&1 == 1 {
				withBit[i] = scan.AppendSpan(withBit[i], span)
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
