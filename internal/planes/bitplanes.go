package planes

import (
	"math"
	"sync"
	"unsafe"
)

// Planes holds a number for each row of a period. Plane i has bit i of every row's number, and
// starts at byte i*Stride of Data. Data must start at a multiple of 8.
type Planes struct {
	Data          []byte
	Count, Stride int
}

// PageBytes is the size of a page of memory or of a file.
const PageBytes = 4096

const (
	// tailBytes is how far a scan may read past a period's last row: see worker.enterDays.
	tailBytes = 2*tileBytes + 2*chunkBytes
	// strideInPage is how far into a page each plane starts, if the plane before it starts a page.
	strideInPage = 49 * chunkBytes
)

// ScanStride returns the stride of planes that scans read. It grows only by whole pages, so
// the number of rows never decides which planes share a set of the core's nearest cache.
func ScanStride(rows int) int {
	return strideInPage + PageBytes*ceilingDivide(max(0, ceilingDivide(rows, 8)+tailBytes-strideInPage), PageBytes)
}

// TightStride returns the stride of planes that no scan reads. It has one spare word, for Copy.
func TightStride(rows int) int { return 8 * (rows/64 + 2) }

func (p Planes) words(plane int) []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Pointer(&p.Data[plane*p.Stride : (plane+1)*p.Stride][0])), p.Stride/8)
}

// vectorsAt returns the first plane's vector at a byte, after checking that every plane has one there.
func (p Planes) vectorsAt(offset int) (first unsafe.Pointer, step int) {
	_ = p.Data[(p.Count-1)*p.Stride+offset+tileBytes-1]
	return unsafe.Pointer(&p.Data[offset]), p.Stride
}

// Get returns the numbers of count rows, from the row first on.
func (p Planes) Get(first, count int) []uint32 {
	return p.GetInto(make([]uint32, 64*ceilingDivide(first%64+count, 64)), first, count)
}

// GetInto is Get in a buffer that has room for all the whole words of those rows. For no planes it must have zeros.
func (p Planes) GetInto(buffer []uint32, first, count int) []uint32 {
	skip := first % 64
	numbers := buffer[:64*ceilingDivide(skip+count, 64)]
	for done := 0; done < min(1, p.Count)*len(numbers); {
		done += p.getWords(numbers[done:], (first+done)/64)
	}
	return numbers[skip : skip+count]
}

// getWords decodes the first of some numbers from a word of the planes on, and returns how many.
func (p Planes) getWords(numbers []uint32, word int) int {
	if count := min(len(numbers)&^(chunkRows-1), tileRows); count > 0 && 8*word+tileBytes <= p.Stride {
		var vectors [len(bitMatrix{})]*vector
		first, step := p.vectorsAt(8 * word)
		for plane := range p.Count {
			vectors[plane] = (*vector)(unsafe.Add(first, plane*step))
		}
		fastest.decode(vectors[:p.Count], &constants[operandHigh], 0, numbers[:count])
		return count
	}
	var matrix bitMatrix
	for plane := range p.Count {
		matrix[plane] = p.words(plane)[word]
	}
	matrix.putLanes(numbers)
	return 64
}

// Put writes rows into planes that are still zero there. Row first+i of columns[c] becomes
// numbers[c][sorted[i]]. Transposing costs the same for any width up to 32 bits, so narrow
// columns go through it side by side.
func Put(columns []Planes, numbers [][]uint32, sorted []uint32, first int) {
	var together [][]uint64
	lanes := make([]uint32, len(sorted))
	for c, column := range columns {
		if column.Count == 0 {
			continue
		}
		if len(together)+column.Count > 32 {
			putLanes(together, lanes, sorted, first)
			together = together[:0]
			clear(lanes)
		}
		addToLanes(lanes, numbers[c], len(together))
		for plane := range column.Count {
			together = append(together, column.words(plane))
		}
	}
	putLanes(together, lanes, sorted, first)
}

//go:noinline
func addToLanes(lanes, numbers []uint32, shift int) {
	factor := uint32(1) << shift
	for row, number := range numbers[:len(lanes)] {
		lanes[row] |= number * factor
	}
}

const blockWords = 16

// A laneRoom has some rows on their way into planes.
type laneRoom struct {
	encoded [32][blockWords]uint64
	picked  [64 * blockWords]uint32
}

var laneRooms = sync.Pool{New: func() any { return new(laneRoom) }}

func putLanes(planes [][]uint64, lanes, sorted []uint32, first int) {
	room := laneRooms.Get().(*laneRoom)
	defer laneRooms.Put(room)
	picked, encoded := &room.picked, &room.encoded
	for len(sorted) > 0 {
		skip := first % 64
		count := min(len(sorted), len(picked)-skip)
		words := ceilingDivide(skip+count, 64)
		for i, row := range sorted[:count] {
			picked[uint(skip+i)%uint(len(picked))] = lanes[row]
		}
		whole := picked[:encodeRows*ceilingDivide(skip+count, encodeRows)]
		clear(whole[:skip])
		clear(whole[skip+count:])
		fastest.encode(unsafe.Slice((*byte)(unsafe.Pointer(encoded)), unsafe.Sizeof(*encoded)), 8*blockWords, whole)
		for bit, plane := range planes {
			plane = plane[first/64:][:words]
			for i, word := range encoded[bit][:words] {
				plane[i] |= word
			}
		}
		first, sorted = first+count, sorted[count:]
	}
}

// Copy writes count rows of other planes into rows of p that are still zero. Their numbers must fit p.
func (p Planes) Copy(first int, from Planes, fromFirst, count int) {
	for plane := range min(p.Count, from.Count) {
		to, source := p.words(plane), from.words(plane)
		for done := 0; done < count; {
			at := uint(first + done)
			taken := min(count-done, int(64-at%64))
			to[at/64] |= bitsAt(source, uint(fromFirst+done), taken) << (at % 64)
			done += taken
		}
	}
}

// Used returns how many planes the largest number takes, among count rows from the row first on.
func (p Planes) Used(first, count int) int {
	for used := p.Count; used > 0; used-- {
		words := p.words(used - 1)
		for done := 0; done < count; done += 64 {
			if bitsAt(words, uint(first+done), min(64, count-done)) != 0 {
				return used
			}
		}
	}
	return 0
}

// bitsAt returns from 1 to 64 bits of a plane.
func bitsAt(words []uint64, row uint, count int) uint64 {
	return (words[row/64]>>(row%64) | words[row/64+1]<<1<<(63-row%64)) & (math.MaxUint64 >> ((64 - count) & 63))
}
