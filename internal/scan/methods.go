package scan

import (
	"math/bits"

	"ration/internal/schema"
)

// The price of a scan's time rests on how its rows are counted. So those choices of method are made here,
// from the scan and the schema alone, and the engine for planes follows them.

// A slot is a row's place in a table of running totals. Slots may outnumber cells by a factor of sparseSlots.
// A scan's measures may also share cheapSlots between them, however few their cells are.
const (
	sparseSlots = 2
	cheapSlots  = 1 << 17
	// Past this many bands, a slot for each code is cheaper than gates for each band.
	mostGatedBands = 64

	// TableCopies is how many copies a table of up to MostCopiedSlots may have, which rows take in turn.
	TableCopies, MostCopiedSlots = 8, 4096
	// LeastSpareBits says that a slot's word must take 2^LeastSpareBits rows before it can overflow.
	LeastSpareBits = 16

	// A scan keeps its tables in the core's cache if they take at most mostWarmBytes. No slot takes more than widestSlotBytes.
	widestSlotBytes = 16 * TableCopies
	mostWarmBytes   = 2048 * widestSlotBytes

	// LeastWorkerWords is enough memory for one core of most scans, and so large that the allocator aligns it.
	LeastWorkerWords = 32 << 10
)

// Gates for a list of codes grow with the list and with the column's width.
// Past these sizes, looking each row's code up in a bitmap is cheaper.
const (
	LeastLookupSpans = 128
	LeastLookupBits  = 13
	mostLookupBits   = 24
	// A concept is too wide for a bitmap, so only the IDs that share all but their last WindowBits get one. That holds all of Athena's.
	LeastWindowSpans, WindowBits = 2048, 26
	// MostWarmLookupBits is the widest bitmap that is kept warm. So many of them fit the core's cache.
	MostWarmLookupBits, mostWarmLookups = 17, 16
)

const (
	// MostMarkedGroups is the most groups for which a count of patients gives every patient a bit in every group.
	MostMarkedGroups = 512
	// MostWarmGroups is the most for which those bits are few enough to be kept in the cache.
	MostWarmGroups = 2
)

// UsesCodes reports whether a key's slots should be its column's codes.
func (d Domains) UsesCodes(k *Key) bool {
	if len(k.Cases) > 0 {
		return false
	}
	null := int(d.Null(k.Column))
	return null <= 2*k.Groups || len(k.Bands) > mostGatedBands && null < cheapSlots
}

// SlotBits returns the width of a key's part of a slot, if the parts lie side by side.
func (d Domains) SlotBits(k *Key) int {
	if d.UsesCodes(k) {
		return bits.Len32(d.Null(k.Column))
	}
	return bits.Len(uint(k.Groups - 1))
}

// FitsSideBySide reports whether slots of so many bits are few enough for their cells, in a scan of so many measures.
func FitsSideBySide(slotBits, cells, measures int) bool {
	return slotBits < bits.Len(uint(max(cheapSlots/measures, min(sparseSlots*cells, MaxCells030))))
}

// IsConcept reports whether a column holds IDs, which are wide and scattered.
func (d Domains) IsConcept(column int) bool {
	return column >= 0 && column < len(d.Table.Columns) && d.Table.Columns[column].Type == schema.Concept
}

// LooksUp reports whether a test for so many spans may look each row's code up in a bitmap.
func (d Domains) LooksUp(column, spans int) bool {
	if d.IsConcept(column) {
		return spans >= LeastWindowSpans
	}
	width := bits.Len32(d.Null(column))
	return column != DayColumn && spans >= LeastLookupSpans && LeastLookupBits <= width && width <= mostLookupBits
}

// SpareBits returns how often the rows can double before a slot's words
// overflow. One word holds the sum under the count, and another the squares.
func SpareBits(codeBits int, squares bool) int {
	spare := (63 - codeBits) / 2
	if squares {
		spare = min(spare, 64-2*codeBits)
	}
	return spare
}

// isWide reports whether a measure may go straight to its cells, which are not kept warm.
func (d Domains) isWide(m *Measure) bool {
	return (m.Kind == Sum || m.Kind == SumOfSquares) && SpareBits(bits.Len32(d.Null(m.Column)), true) < LeastSpareBits
}

// KeepsWarm reports whether a scan's tables are kept in the core's cache.
func (d Domains) KeepsWarm(s *Scan) bool { return d.tableBytes(s, true) <= mostWarmBytes }

// tableBytes bounds the memory of a scan's tables. The prices of day blocks took counts to be as wide as any slot.
func (d Domains) tableBytes(s *Scan, narrowCounts bool) int {
	const countBytes = 4
	bytes := 0
	for i := range s.Measures {
		m := &s.Measures[i]
		if slots := d.mostSlots(s, m); narrowCounts && (m.Kind == Count || m.Kind == Histogram) {
			bytes += countBytes * max(slots, TableCopies*min(slots, MostCopiedSlots))
		} else {
			bytes += widestSlotBytes * slots
		}
	}
	return bytes
}

// mostSlots bounds the slots of a measure's table.
func (d Domains) mostSlots(s *Scan, m *Measure) int {
	cells, slotBits := 1, 0
	add := func(k *Key) {
		if k != nil && !k.Reads(DayColumn) {
			cells, slotBits = cells*k.Groups, slotBits+d.SlotBits(k)
		}
	}
	for i := range s.Keys {
		add(&s.Keys[i])
	}
	add(m.Bins)
	if FitsSideBySide(slotBits, cells, len(s.Measures)) {
		return 1 << slotBits
	}
	return 2 * cells
}

// Every processor counts up to mostSurePairs for each of up to mostSureMeasures by pairs, which take no address from a row.
const mostSurePairs, mostSureMeasures = 64, 16

// MayStray reports whether a measure may be scattered to more than one slot.
func (d Domains) MayStray(s *Scan, m *Measure) bool {
	slots := d.mostSlots(s, m)
	pairs := slots
	if m.Kind == Sum {
		pairs *= 1 + bits.Len32(d.Null(m.Column))
	}
	return m.Kind == SumOfSquares || pairs > mostSurePairs || pairs > 1 && len(s.Measures) > mostSureMeasures
}
