package scan

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
	"slices"

	"ration/internal/column"
)

// Cell is an exact total. It cannot overflow: a square is below 2^64, a day
// has at most 2^27 rows and a scan at most 2^31 days.
type Cell struct {
	High, Low uint64
}

// Big returns the value of c.
func (c Cell) Big() *big.Int {
	value := new(big.Int).SetUint64(c.High)
	return value.Or(value.Lsh(value, 64), new(big.Int).SetUint64(c.Low))
}

// Add adds another total to c.
func (c *Cell) Add(other Cell) {
	var carry uint64
	c.Low, carry = bits.Add64(c.Low, other.Low, 0)
	c.High += other.High + carry
}

// Partial holds a scan's exact result over some rows. It must never reach an
// analyst, and is not safe for concurrent use.
type Partial struct {
	checked *Checked
	cells   [][]Cell // by measure
}

// NewPartial returns the result over no rows.
func (c *Checked) NewPartial() *Partial {
	return c.NewPartialIn(func(length int) []Cell {
		cells := make([]Cell, length)
		clear(cells) // so that no row is the first to touch a page
		return cells
	})
}

// NewPartialIn is NewPartial in memory that the caller has cleared.
func (c *Checked) NewPartialIn(zeros func(length int) []Cell) *Partial {
	measures := c.Scan.Measures
	partial := &Partial{checked: c, cells: make([][]Cell, len(measures))}
	for m := range measures {
		partial.cells[m] = zeros(c.Groups * measures[m].BinCount())
	}
	return partial
}

// Cells returns a measure's cells, which an engine adds to.
func (p *Partial) Cells(measure int) []Cell {
	return p.cells[measure]
}

// Merge adds a result of the same scan over other rows, which nobody else may be using.
// If the scan counts distinct patients, the two must have no patient in common.
func (p *Partial) Merge(other *Partial) {
	for m, cells := range p.cells {
		for i, cell := range other.cells[m] {
			cells[i].Add(cell)
		}
	}
}

// Remove takes away a result of the same scan over some of the same rows. It must count no distinct patients.
func (p *Partial) Remove(other *Partial) {
	for m := range p.cells {
		cells := p.Cells(m)
		for i, cell := range other.Cells(m) {
			low, borrow := bits.Sub64(cells[i].Low, cell.Low, 0)
			cells[i] = Cell{High: cells[i].High - cell.High - borrow, Low: low}
		}
	}
}

// partialFormatFixed is the format of a Partial: this byte, and then each measure. A cell is little-endian, in as
// many bytes as its largest possible value takes, so the size tells nothing of the rows that match. A measure of distinct
// patients is a single 0, which release 0.5.0 sends if it has read no rows. Format 1 was never released.
const partialFormatFixed = 2

// partialFormatCounted has cells for distinct patients too.
const partialFormatCounted = 3

// CellBytes is the memory of a Cell.
const CellBytes = 16

func (d Domains) cellBytes(m *Measure) int {
	width := bits.Len(column.MaxRows) + bits.Len(uint(d.Days))
	switch m.Kind {
	case Sum:
		width += bits.Len32(d.Null(m.Column))
	case SumOfSquares:
		width += 2 * bits.Len32(d.Null(m.Column))
	}
	return (width + 7) / 8
}

// MarshalBinary encodes p for Checked.DecodePartial.
func (p *Partial) MarshalBinary() ([]byte, error) {
	data := append(make([]byte, 0, 256), partialFormatFixed)
	for m, cells := range p.cells {
		if p.checked.Scan.Measures[m].Kind == Distinct {
			data[0] = partialFormatCounted
		}
		width := p.checked.cellBytes(&p.checked.Scan.Measures[m])
		data = slices.Grow(data, width*len(cells)+CellBytes)
		for _, cell := range cells {
			data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, cell.Low), cell.High)[:len(data)+width]
		}
	}
	return data, nil
}

// DecodePartial reads an encoded result of the same scan.
func (c *Checked) DecodePartial(data []byte) (*Partial, error) {
	partial := c.NewPartial()
	if err := partial.MergeBinary(data); err != nil {
		return nil, err
	}
	return partial, nil
}

// MergeBinary is Merge for an encoded result. After an error, p is useless.
func (p *Partial) MergeBinary(data []byte) error {
	r := &reader{rest: data}
	if format := r.varint(); format != partialFormatFixed && format != partialFormatCounted {
		return fmt.Errorf("read partial result: unknown format %d", format)
	}
	for m, cells := range p.cells {
		measure := &p.checked.Scan.Measures[m]
		switch {
		case measure.Kind == Distinct && data[0] == partialFormatFixed:
			r.failed = r.varint() != 0 || r.failed
		default:
			width := p.checked.cellBytes(measure)
			if encoded := r.bytes(width * len(cells)); !r.failed {
				addEncoded(cells, encoded, width)
			}
		}
	}
	if r.failed || len(r.rest) > 0 {
		return fmt.Errorf("read partial result: %w: it doesn't fit the scan", column.ErrDamaged)
	}
	return nil
}

// addEncoded adds cells of so many bytes each. It reads two whole words for each, and masks them.
func addEncoded(cells []Cell, encoded []byte, width int) {
	lowMask, highMask := uint64(1)<<(8*width)-1, uint64(1)<<(8*max(0, width-8))-1
	var last [CellBytes]byte
	for i := range cells {
		from := encoded[i*width:]
		if len(from) < CellBytes {
			copy(last[:], from)
			from = last[:]
		}
		cells[i].Add(Cell{Low: binary.LittleEndian.Uint64(from) & lowMask, High: binary.LittleEndian.Uint64(from[8:]) & highMask})
	}
}

// reader consumes bytes, and yields nothing once it has run out.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) varint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.failed = true
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *reader) bytes(count int) (taken []byte) {
	if count > len(r.rest) {
		r.failed = true
		return nil
	}
	taken, r.rest = r.rest[:count], r.rest[count:]
	return taken
}
