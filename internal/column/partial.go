package column

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
	"slices"
)

// Cell is an exact total. It cannot overflow: a square is below 2^64, a block
// has at most 2^27 rows and a scan at most 2^31 days.
type Cell struct {
	High, Low uint64
}

// Big returns the value of c.
func (c Cell) Big() *big.Int {
	value := new(big.Int).SetUint64(c.High)
	return value.Or(value.Lsh(value, 64), new(big.Int).SetUint64(c.Low))
}

func (c *Cell) add(other Cell) {
	var carry uint64
	c.Low, carry = bits.Add64(c.Low, other.Low, 0)
	c.High += other.High + carry
}

// Partial holds a scan's exact result over some blocks. It must never reach an
// analyst, and is not safe for concurrent use.
type Partial struct {
	checked  *Checked
	cells    [][]Cell      // by measure
	patients []*patientSet // by measure; nil unless it is Distinct
	worker   *worker       // holds totals that the cells lack; nil once settled
}

// NewPartial returns the result over no blocks.
func (c *Checked) NewPartial() *Partial { return c.newPartial(resident[Cell]) }

func (c *Checked) newPartial(zeros func(length int) []Cell) *Partial {
	measures := c.scan.Measures
	partial := &Partial{checked: c, cells: make([][]Cell, len(measures)), patients: make([]*patientSet, len(measures))}
	for m := range measures {
		partial.cells[m] = zeros(c.groups * measures[m].BinCount())
		if measures[m].Kind == Distinct {
			partial.patients[m] = &patientSet{groups: c.groups, portion: c.scan.Portion}
		}
	}
	return partial
}

// Cells returns a measure's cells, which are valid until p next changes.
func (p *Partial) Cells(measure int) []Cell {
	p.Settle()
	if set := p.patients[measure]; set != nil {
		set.count(p.cells[measure])
	}
	return p.cells[measure]
}

// Merge adds a result of the same scan over other blocks, which nobody else may be using.
func (p *Partial) Merge(other *Partial) {
	other.Settle()
	for m, cells := range p.cells {
		if set := p.patients[m]; set != nil && other.patients[m] != nil {
			set.merge(other.patients[m])
			continue
		}
		p.patients[m] = nil // one result is of periods, so the other has no day blocks
		for i, cell := range other.cells[m] {
			cells[i].add(cell)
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

// PatientParts is the number of parts that distinct patients are counted in.
const PatientParts = parts

// PatientCounter counts some of the parts of a Partial's distinct patients.
// Several may work on one Partial at once.
type PatientCounter struct {
	partial  *Partial
	counters []partCounter // by measure
}

// PatientCounters returns a source of counters. No more blocks may be added to p.
func (p *Partial) PatientCounters() func() *PatientCounter {
	p.Settle()
	return func() *PatientCounter { return &PatientCounter{p, make([]partCounter, len(p.patients))} }
}

// Count counts one part.
func (c *PatientCounter) Count(part int) {
	for m, set := range c.partial.patients {
		if set == nil || len(set.batches) == 0 {
			continue
		}
		if c.counters[m].groups == nil {
			c.counters[m].groups = resident[groupCount](set.groups)
		}
		c.counters[m].countPart(set.batches, part)
	}
}

// KeepCounts replaces the distinct patients by their numbers, which frees their
// memory. The counters must have counted each part once between them. After it, p
// can only be read, or be merged with other Portions of the same blocks that have
// been counted too.
func (p *Partial) KeepCounts(counters []*PatientCounter) {
	for m, set := range p.patients {
		if set == nil {
			continue
		}
		clear(p.cells[m])
		for _, c := range counters {
			c.counters[m].addTo(p.cells[m])
		}
		p.patients[m] = nil
	}
}

// partialFormatFixed is the format of a Partial: this byte, and then each
// measure. A cell is little-endian, in as many bytes as its largest possible
// value takes, so the size tells nothing of the rows that match. Distinct
// patients are as patientSet.append writes them. Format 1 was never released.
const partialFormatFixed = 2

// partialFormatCounted has cells for distinct patients too, which a Pass has counted.
const partialFormatCounted = 3

const wholeCellBytes = 16

func (d domains) cellBytes(m *Measure) int {
	width := bits.Len(MaxRows) + bits.Len(uint(d.days))
	switch m.Kind {
	case Sum:
		width += bits.Len32(d.null(m.Column))
	case SumOfSquares:
		width += 2 * bits.Len32(d.null(m.Column))
	}
	return ceilingDivide(width, 8)
}

// MarshalBinary encodes p for Checked.DecodePartial.
func (p *Partial) MarshalBinary() ([]byte, error) {
	p.Settle()
	data := append(make([]byte, 0, 256), partialFormatFixed)
	for m, cells := range p.cells {
		if set := p.patients[m]; set != nil {
			data = set.append(data)
			continue
		}
		if p.checked.scan.Measures[m].Kind == Distinct {
			data[0] = partialFormatCounted
		}
		width := p.checked.cellBytes(&p.checked.scan.Measures[m])
		data = slices.Grow(data, width*len(cells)+wholeCellBytes)
		for _, cell := range cells {
			data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, cell.Low), cell.High)[:len(data)+width]
		}
	}
	return data, nil
}

// DecodePartial reads an encoded result of the same scan. The result may refer
// to data, which must not change.
func (c *Checked) DecodePartial(data []byte) (*Partial, error) {
	partial := c.NewPartial()
	if err := partial.MergeBinary(data); err != nil {
		return nil, err
	}
	return partial, nil
}

// MergeBinary is Merge for an encoded result. If that has the patients of day blocks, p then
// refers to data, which must not change. After an error, p is useless.
func (p *Partial) MergeBinary(data []byte) error {
	r := &reader{rest: data}
	switch format := r.varint(); format {
	case partialFormatFixed:
	case partialFormatCounted:
		clear(p.patients)
	default:
		return fmt.Errorf("read partial result: unknown format %d", format)
	}
	for m, cells := range p.cells {
		measure := &p.checked.scan.Measures[m]
		switch {
		case p.patients[m] != nil:
			p.patients[m].read(r)
		case measure.Kind == Distinct && data[0] == partialFormatFixed: // only a result of no rows can join those of periods
			r.failed = r.varint() != 0 || r.failed
		default:
			width := p.checked.cellBytes(measure)
			if encoded := r.bytes(width * len(cells)); !r.failed {
				addEncoded(cells, encoded, width)
			}
		}
	}
	if r.failed || len(r.rest) > 0 {
		return fmt.Errorf("read partial result: %w: it doesn't fit the scan", ErrDamaged)
	}
	return nil
}

// addEncoded adds cells of so many bytes each. It reads two whole words for each, and masks them.
func addEncoded(cells []Cell, encoded []byte, width int) {
	lowMask, highMask := uint64(1)<<(8*width)-1, uint64(1)<<(8*max(0, width-8))-1
	var last [wholeCellBytes]byte
	for i := range cells {
		from := encoded[i*width:]
		if len(from) < wholeCellBytes {
			copy(last[:], from)
			from = last[:]
		}
		cells[i].add(Cell{Low: binary.LittleEndian.Uint64(from) & lowMask, High: binary.LittleEndian.Uint64(from[8:]) & highMask})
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

// words consumes the bytes of count uint64s.
func (r *reader) words(count uint64) []byte {
	return r.bytes(8 * int(min(count, uint64(len(r.rest))+1)))
}
