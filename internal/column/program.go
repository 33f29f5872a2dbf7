package column

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"ration/internal/day"
	"ration/internal/schema"
)

// Program is a checked scan. It is safe for concurrent use.
type Program struct {
	domains
	scan   *Scan
	groups int
}

// Compile checks a scan, which must not change afterwards.
func Compile(s *schema.Schema, scan *Scan) (*Program, error) {
	c := checker{domains{s, scan.Days.Len()}, map[*Filter]int{}}
	if err := c.scan(scan); err != nil {
		return nil, fmt.Errorf("compile scan: %w", err)
	}
	return &Program{domains: c.domains, scan: scan, groups: scan.Groups()}, nil
}

const (
	batchRows = 1024
	noGroup   = math.MaxUint32
)

// batch is a run of one block's rows, decoded on demand.
type batch struct {
	*Program
	block       *Block
	dayCode     uint32
	first, rows int
	free        [][]uint32
}

// Add adds the rows of a day's block to a partial result. Days outside the
// scan's range add nothing.
func (p *Program) Add(partial *Partial, d day.Day, block *Block) {
	if !p.scan.Days.Contains(d) {
		return
	}
	b := batch{Program: p, block: block, dayCode: uint32(d - p.scan.Days.First)}
	for ; b.first < block.rows; b.first += batchRows {
		b.rows = min(batchRows, block.rows-b.first)
		pass, groups := b.filter(p.scan.Where), b.filled(0)
		for i := range p.scan.Keys {
			b.refine(groups, pass, &p.scan.Keys[i])
		}
		for m := range p.scan.Measures {
			b.measure(partial, m, groups, pass)
		}
		b.release(pass, groups)
	}
}

func (b *batch) take() []uint32 {
	if len(b.free) == 0 {
		return make([]uint32, b.rows, min(batchRows, b.block.rows))
	}
	vector := b.free[len(b.free)-1]
	b.free = b.free[:len(b.free)-1]
	return vector[:b.rows]
}

func (b *batch) release(vectors ...[]uint32) { b.free = append(b.free, vectors...) }

func (b *batch) filled(value uint32) []uint32 {
	vector := b.take()
	for i := range vector {
		vector[i] = value
	}
	return vector
}

func (b *batch) codes(column int) []uint32 {
	if column == DayColumn {
		return b.filled(b.dayCode)
	}
	codes := b.take()
	b.block.decode(column, b.first, codes)
	return codes
}

func bit(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

// filter returns 1 for each row that passes, and 0 for the others.
func (b *batch) filter(f *Filter) []uint32 {
	switch {
	case f == nil || f.Op == OpTrue:
		return b.filled(1)
	case f.Op == OpFalse:
		return b.filled(0)
	case f.Op == OpIn:
		pass, codes := b.filled(0), b.codes(f.Column)
		for _, span := range f.Spans {
			for i, code := range codes {
				pass[i] |= bit(code-span.First <= span.Last-span.First)
			}
		}
		b.release(codes)
		return pass
	case f.Op == OpAtMost:
		var sums [batchRows]int64
		pass := b.filled(1)
		for _, term := range f.Terms {
			codes, null := b.codes(term.Column), b.null(term.Column)
			for i, code := range codes {
				sums[i] += term.Factor * int64(code)
				pass[i] &= bit(code != null)
			}
			b.release(codes)
		}
		for i := range pass {
			pass[i] &= bit(sums[i] <= f.Bound)
		}
		return pass
	}
	// By De Morgan, OpOr and OpNot are conjunctions of negated children.
	pass, negate := b.filled(1), bit(f.Op != OpAnd)
	for _, child := range f.Children {
		other := b.filter(child)
		for i := range pass {
			pass[i] &= other[i] ^ negate
		}
		b.release(other)
	}
	if f.Op == OpOr {
		for i := range pass {
			pass[i] ^= 1
		}
	}
	return pass
}

// refine appends a key's digit to each row's group, and fails the rows that have none.
func (b *batch) refine(groups, pass []uint32, k *Key) {
	digits := b.digits(k)
	for i, digit := range digits {
		found := bit(digit < uint32(k.Groups))
		pass[i] &= found
		groups[i] = groups[i]*uint32(k.Groups) + digit*found
	}
	b.release(digits)
}

func (b *batch) digits(k *Key) []uint32 {
	if len(k.Cases) > 0 {
		digits := b.filled(noGroup)
		for c := len(k.Cases) - 1; c >= 0; c-- {
			pass := b.filter(k.Cases[c].When)
			for i := range digits {
				digits[i] = digits[i]&(pass[i]-1) | k.Cases[c].Group*pass[i]
			}
			b.release(pass)
		}
		return digits
	}
	digits := b.codes(k.Column)
	if len(k.Bands) > 0 {
		for i, code := range digits {
			digits[i] = noGroup
			at := sort.Search(len(k.Bands), func(at int) bool { return k.Bands[at].Last >= code })
			if at < len(k.Bands) && k.Bands[at].First <= code {
				digits[i] = k.Bands[at].group(code)
			}
		}
	}
	return digits
}

func (b *batch) measure(partial *Partial, index int, groups, where []uint32) {
	m, cells := &b.scan.Measures[index], partial.cells[index]
	pass, slots := b.filter(m.Where), b.take()
	copy(slots, groups)
	for i := range pass {
		pass[i] &= where[i]
	}
	switch m.Kind {
	case Histogram:
		b.refine(slots, pass, m.Buckets)
		fallthrough
	case Count:
		for i, slot := range slots {
			cells[slot].Low += uint64(pass[i])
		}
	case Sum, SumOfSquares:
		codes, null := b.codes(m.Column), b.null(m.Column)
		for i, slot := range slots {
			value := uint64(codes[i] * (pass[i] & bit(codes[i] != null)))
			if m.Kind == SumOfSquares {
				value *= value
			}
			cells[slot].add(Cell{Low: value})
		}
		b.release(codes)
	case Distinct:
		var patients [batchRows]uint64
		for i := range slots {
			patients[i] = binary.LittleEndian.Uint64(b.block.patients[8*(b.first+i):])
			slots[i] = slots[i]*pass[i] + uint32(b.groups)*(1-pass[i])
		}
		partial.patients[index].add(patients[:b.rows], slots)
	}
	b.release(pass, slots)
}
