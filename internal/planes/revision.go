package planes

import (
	"fmt"
	"math"
	"math/bits"

	"ration/internal/scan"
)

// A scan is planned under one revision of a table, and a period may have been written under an
// older or a newer one. The scan speaks of the plan's codes, in which NULL is last. This file
// translates those to what the period stores, when the scan is compiled and not for each row.

// layout is all that a program must know of the periods that it can read.
type layout struct {
	orders   []Order
	codings  []coding // by column of the plan; zero for those that the scan doesn't read
	patients int      // the planes of their numbers, if the scan reads them
}

// coding says how a column's planes spell the plan's codes.
type coding struct {
	planes int
	// values says that the planes hold value numbers. A column that the period lacks is stored
	// that way in no planes, which makes it all NULL.
	values bool
	// newer says that the planes may hold values which the plan's revision lacks.
	newer bool
}

func (c *task) layoutOf(p *Period) (layout, error) {
	l := layout{orders: p.Orders, codings: make([]coding, len(c.Reads)), patients: c.patientPlanesOf(p)}
	if c.narrowing != nil { // one program then suits both a period and its remnant
		l.orders = []Order{{runColumn: noColumn}}
	}
	for column, planned := range ShapeOf(c.Table) {
		switch {
		case !c.Reads[column]:
		case column >= len(p.Shape):
			l.codings[column].values = true
		case planned == p.Shape[column] || planned.Category && p.Shape[column].Category:
			l.codings[column] = coding{p.Shape[column].Planes(), planned.Category, p.Shape[column].Size > planned.Size}
		default:
			return l, fmt.Errorf("the stored rows are of no revision of the table: column %s differs", c.Table.Columns[column].Name)
		}
	}
	return l, nil
}

// dearestLayout returns the layout that a scan is weighed for. A period of another revision may have no
// runs of a column, and its tests then take gates. So a scan is weighed with no side order.
func (c *task) dearestLayout() layout {
	shape := ShapeOf(c.Table)
	l, _ := c.layoutOf(&Period{Shape: shape, Orders: shape.Orders()[:sideOrder], Patients: math.MaxUint32}) // a table fits its own shape
	return l
}

func (c *task) patientPlanesOf(p *Period) int {
	if !c.readsPatients {
		return 0
	}
	return PatientPlanes(p.Patients)
}

func (c *compiler) coding(column int) coding {
	if column == scan.DayColumn {
		return coding{planes: bits.Len32(c.Null(column))}
	}
	return c.codings[column]
}

// largest returns the largest number that a column's planes can hold.
func (c *compiler) largest(column int) uint32 {
	coding := c.coding(column)
	widest := uint32(uint64(1)<<coding.planes - 1)
	if coding.newer {
		return widest
	}
	return min(widest, c.Null(column))
}

// storedSpans returns the stored numbers of the codes in some spans.
func (c *compiler) storedSpans(column int, spans []scan.Span) []scan.Span {
	if !c.coding(column).values {
		return spans
	}
	return scan.ValueSpans(spans, c.Null(column))
}

// storedOffsets returns SumOffsets for a stored number. A value that the plan lacks is in no group.
func (c *compiler) storedOffsets(digits []scan.Digit) func(stored uint32) int {
	if len(digits) == 0 || !c.coding(digits[0].Column).values {
		return func(stored uint32) int { return scan.SumOffsets(digits, stored) }
	}
	null := c.Null(digits[0].Column)
	return func(stored uint32) int {
		if stored > null {
			return scan.NoCell
		}
		return scan.SumOffsets(digits, min(stored-1, null))
	}
}

// unknown passes the rows whose value in a column is one that the plan's revision lacks.
func (c *compiler) unknown(column int) wire {
	if !c.coding(column).newer {
		return low
	}
	if c.unknowns[column] == low {
		c.unknowns[column] = c.inStored(column, []scan.Span{{First: c.Null(column) + 1, Last: math.MaxUint32}})
	}
	return c.unknowns[column]
}

// codes returns a column's codes. It takes gates only if the planes hold value numbers.
func (c *compiler) codes(column int) number {
	if !c.coding(column).values {
		return c.stored(column)
	}
	null, declared := constant(uint64(c.Null(column))), c.declared(column)
	codes := c.subtract(c.stored(column), 1, len(null))
	for i := range codes {
		codes[i] = c.choose(declared, codes[i], null[i])
	}
	return codes
}
