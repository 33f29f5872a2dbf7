package circuit

import (
	"unsafe"

	"ration/internal/lanes/circuit/internal/kernel"
)

// Lanes is the number of lanes in a Vector.
const Lanes = 512

// VectorBytes is the size of a Vector.
const VectorBytes = kernel.VectorBytes

// A Vector has one bit of each lane. That of lane n is bit n%64 of word n/64.
type Vector = kernel.Vector

// A Plane holds one column of a slab: a number of Bits bits in each of Rows rows of each lane.
// Each bit has its rows side by side, so a circuit reads only the bits that it needs, each in order.
type Plane struct {
	Rows, Bits int
	Vectors    []Vector // Rows × Bits of them, best from NewVectors
}

// NewVectors returns zeroed vectors that each fill one line of the cache.
func NewVectors(count int) []Vector {
	const words = len(Vector{})
	memory := make([]uint64, (count+1)*words)
	skip := -uintptr(unsafe.Pointer(&memory[0])) % VectorBytes / 8
	return unsafe.Slice((*Vector)(unsafe.Pointer(&memory[skip])), count)
}

// NewPlane returns a plane of zeros.
func NewPlane(rows, bits int) Plane { return Plane{rows, bits, NewVectors(rows * bits)} }

// At returns one bit of one row, in all lanes.
func (p Plane) At(row, bit int) *Vector { return &p.Vectors[bit*p.Rows+row] }

// Set stores the low bits of a number in one slot.
func (p Plane) Set(lane, row int, number uint64) {
	for bit := range p.Bits {
		word := &p.At(row, bit)[lane/64]
		*word = *word&^(1<<(lane%64)) | number>>bit&1<<(lane%64)
	}
}

// Get returns the number in one slot.
func (p Plane) Get(lane, row int) (number uint64) {
	for bit := range p.Bits {
		number |= p.At(row, bit)[lane/64] >> (lane % 64) & 1 << bit
	}
	return number
}
