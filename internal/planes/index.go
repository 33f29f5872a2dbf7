package planes

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"ration/internal/scan"
)

// Index describes a period's second copy of its rows, in which those with neighbouring codes of one wide category lie together.
//
// A row's entry is up to 64 bits: its day in the period, its patient, as many of the narrowest other columns as fit, and then
// the category. The category's top bits are the row's bin, and the rest of the entry is its record. The copy is a directory of
// uint32s, with each bin's first record and then the end of the last. The records follow bit after bit, by bin and then as in the main order.
type Index struct {
	column, shift int // a stored number's bin is number>>shift
	bins          int
	dayBits       int   // the patient comes next
	firstBits     []int // by column; 0 if an entry lacks it
	recordBits    int
}

// IndexOf returns the index that a period must have, or nil. The rule is part of the stored format.
func IndexOf(p *Period) *Index {
	sizes := make([]uint32, len(p.Shape))
	for c, shape := range p.Shape {
		if shape.Category {
			sizes[c] = shape.Size
		}
	}
	column, isIndexed := scan.IndexedColumn(sizes)
	if !isIndexed {
		return nil
	}
	x := &Index{column: column, shift: scan.BinShift(sizes[column]), dayBits: bits.Len(uint(p.Days.Len() - 1)), firstBits: make([]int, len(p.Shape))}
	x.bins = 1 << (p.Shape[column].Planes() - x.shift)
	narrowFirst := make([]int, len(p.Shape))
	for c := range narrowFirst {
		narrowFirst[c] = c
	}
	slices.SortStableFunc(narrowFirst, func(a, b int) int { return p.Shape[a].Planes() - p.Shape[b].Planes() })
	next, room := x.dayBits+PatientPlanes(p.Patients), 64-p.Shape[column].Planes()
	if next > room {
		return nil
	}
	for _, c := range narrowFirst {
		if c != column && next+p.Shape[c].Planes() <= room {
			x.firstBits[c], next = next, next+p.Shape[c].Planes()
		}
	}
	x.firstBits[column], x.recordBits = next, next+x.shift
	return x
}

func (x *Index) directoryBytes() int { return 4 * (x.bins + 1) }

// Bytes returns the size of the index beside planes of some stride. It has room for as many rows as they have, and two spare cache lines.
func (x *Index) Bytes(stride int) int {
	return x.directoryBytes() + (stride-tailBytes)*x.recordBits + 2*chunkBytes
}

// room returns the number of records that fit some bytes of the index.
func (x *Index) room(data []byte) int {
	return 8 * (len(data) - x.directoryBytes() - 2*chunkBytes) / x.recordBits
}

// directory needs data to start at a multiple of 4.
func (x *Index) directory(data []byte) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(&data[:x.directoryBytes()][0])), x.bins+1)
}

// firstBit returns where a record starts.
func (x *Index) firstBit(record uint32) int { return 8*x.directoryBytes() + int(record)*x.recordBits }

// IsSound reports whether the directory names only records that are there.
func (x *Index) IsSound(data []byte) bool {
	directory := x.directory(data)
	return slices.IsSorted(directory) && int(directory[x.bins]) <= x.room(data)
}

// holds reports whether an entry has all of some planes.
func (x *Index) holds(planes []storedPlane) bool {
	return !slices.ContainsFunc(planes, func(p storedPlane) bool { return p.column != patientColumn && x.firstBits[p.column] == 0 })
}

// Put fills zeros with the index of a period, given the planes of its main order. It leaves some records unused before the first.
func (x *Index) Put(data []byte, unused int, p *Period, patients Planes, columns []Planes) {
	rows, planes := int(p.DayStarts[p.Days.Len()]), slices.Repeat([]*vector{&constants[operandLow]}, 64)
	binPlanes, lanes := planes[x.recordBits:][:bits.Len(uint(x.bins-1))], make([]uint32, 2*tileRows)
	enter := func(first int) (count int) {
		patients.putVectors(planes[x.dayBits:], first)
		for c, bit := range x.firstBits {
			if bit > 0 {
				columns[c].putVectors(planes[bit:], first)
			}
		}
		return min(tileRows, rows-first)
	}
	decoded := func(planes []*vector, lanes []uint32, count int) []uint32 {
		fastest.decode(planes, &constants[operandHigh], 0, lanes[:ceilingDivide(count, chunkRows)*chunkRows])
		return lanes[:count]
	}

	directory := x.directory(data)
	directory[0] = uint32(unused)
	for first := 0; first < rows; first += tileRows {
		for _, bin := range decoded(binPlanes, lanes, enter(first)) {
			directory[bin+1]++
		}
	}
	accumulate(directory)

	next, d := slices.Clone(directory), 0
	for first := 0; first < rows; first += tileRows {
		count := enter(first)
		high := decoded(planes[32:], lanes[tileRows:], count)
		for row, low := range decoded(planes[:32], lanes, count) {
			for int(p.DayStarts[d+1]) <= first+row {
				d++
			}
			entry := uint64(high[row])<<32 | uint64(low) | uint64(d)
			bin := entry >> x.recordBits
			at := uint(x.firstBit(next[bin]))
			word := data[at/8:][:8]
			binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|(entry^bin<<x.recordBits)<<(at%8))
			next[bin]++
		}
	}
}

// putVectors lists the planes' vectors for the tile that starts at a row.
func (p Planes) putVectors(list []*vector, row int) {
	first, step := p.vectorsAt(row / 8)
	for bit := range p.Count {
		list[bit] = (*vector)(unsafe.Add(first, bit*step))
	}
}
