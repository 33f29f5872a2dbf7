package planes

import (
	"math"
	"math/bits"

	"ration/internal/scan"
)

// kernels are the inner loops of a scan. None branches on the rows. Each has a
// portable form here, which defines it, and may have faster twins.
//
// One core reads memory about as fast as it counts, so the two must overlap.
// Hence the kernels that count take planes that will be needed next, and may
// fetch them as they go: one plane for each gate, quad, last row or fetchRows lanes.
// Asking for them all at once would stall the core until most had arrived.
type kernels struct {
	// execute runs instructions on a tile. There are two or more for each plane ahead.
	execute func(code []instruction, operands, ahead []*vector)

	// countPairs adds to sums, for each quad, the number of rows that are set
	// in both a[i] and b[j]. That number is spread over the pairWords words
	// from (4*i+j)*pairWords on. It reads at least one chunk.
	countPairs func(quads []quad, operands []*vector, chunks int, sums []uint64, ahead []*vector)

	// decode turns up to 32 planes into a number for each row, from a chunk on. It is 0
	// outside the mask. The lanes hold at least one chunk, and only whole chunks.
	decode func(planes []*vector, mask *vector, firstChunk int, lanes []uint32)

	// deal is decode for planes that are each cleared outside a mask of their own. The rows
	// of a chunk may come out in any order, as long as it is always the same.
	deal func(planes *maskedPlanes, firstChunk int, lanes []uint32)

	// encode is the inverse of decode, for 32 planes that are stride bytes apart. The lanes are a multiple of encodeRows, and not none.
	encode func(planes []byte, stride int, lanes []uint32)

	// pack copies the lanes whose bits are set in mask, and returns their number. The lanes are whole
	// chunks. It may write anywhere in packed, which is as long as they are.
	pack func(packed, lanes []uint32, mask []uint64) int

	// packBits is pack for single bits. It is given a packed of zeros.
	packBits func(packed, rows, mask *vector)

	// keep copies the lanes whose flags have a bit set, and returns their number. It takes a multiple of fetchRows lanes.
	// It may write anywhere in as much of kept, which may overlap the lanes if it starts no later than they do.
	keep func(kept, lanes, flags []uint32, bit uint, ahead []*vector) int

	// lookUp sets a bit of rows for each lane, to the bit of members that the lane
	// names. The lanes are whole chunks.
	lookUp func(members []uint64, lanes []uint32, rows []uint64)

	// lookUpPage sets the rows whose 8 planes spell a member. It fetches up to pageFetches planes.
	lookUpPage func(planes *[pageBits]*vector, members *page, rows *vector, ahead []*vector)

	// sumLanes returns the sum of some lanes and of their squares, which must not overflow.
	// It may read, and ignore, 8 lanes past the end.
	sumLanes func(lanes []uint32) (sum, squares uint64)

	// sumNarrowLanes is sumLanes for up to stepRows lanes of up to narrowLaneBits.
	sumNarrowLanes func(lanes []uint32) (sum, squares uint64)

	// weighRows sets each weight to the sum of the planes' number over the rows
	// in mask, from the start of a chunk up to the matching one of lastRows.
	weighRows func(planes []*vector, mask *vector, lastRows []uint32, weights []uint64, ahead []*vector)

	// scatterCounts adds each lane's lowest bit to the slot that its other bits name.
	// Like the other scatters, it takes a multiple of fetchRows lanes.
	scatterCounts func(table, lanes []uint32, p *packing, ahead []*vector)

	// scatterSums adds each value's code and count to its slot's word.
	scatterSums func(table []uint64, slots, values []uint32, p *packing, ahead []*vector)

	// scatterMoments does so with two words to a slot, the second summing squares.
	scatterMoments func(table []uint64, slots, values []uint32, p *packing, ahead []*vector)

	// fenced has the scatters' steady twins, or is nil. isSteady says that those have taken their place.
	// isBunched says that counts have one fence for several rows: see [scan.Scan.IsBunched].
	fenced              *scatters
	isSteady, isBunched bool
	// isEven has a program count by pairs if it can, and work on whole tiles: see even.go.
	isEven bool

	// prefetch starts to load vectors.
	prefetch func(vectors []*vector)

	costs costs
}

// costs are measured nanoseconds for a tile. They only choose
// between plans, so a wrong one loses time and nothing else.
type costs struct {
	gate, quad, quadRow, runs, runPlane, scatterCounts, scatterSums, scatterMoments int
	page, laneByte                                                                  int // a lookup in a page; decoding and adding up a byte of each row
	fences                                                                          int // that a steady scatter adds
}

// maskedPlanes has constant zeros after its planes, up to a whole number of bytes.
type maskedPlanes struct {
	planes, masks [32]*vector
	laneBytes     int
}

// quad names the operands of 16 pairs.
type quad struct {
	a, b [4]operand
}

const (
	pairWords = chunkBytes / 8
	quadWords = 16 * pairWords
	fetchRows = 128
	// An eighth of a step's squares must fit 32 bits.
	narrowLaneBits = 12
)

// packing describes the lanes and the table of a scatter.
type packing struct {
	slotShift  uint // a slot is a lane's bits from here up
	codeBits   uint // a value starts with a code this wide, and then one bit to be counted
	countShift uint // where a slot's word keeps the count, above the sum of codes

	// The table is this many entries long for each of its copies, which rows
	// take in turn so that an addition seldom waits for the one before. With
	// 0 there is one copy.
	copyStride uint
}

func (p *packing) split(value uint32) (code, word uint64) {
	code = uint64(value) & (1<<(p.codeBits&63) - 1)
	return code, code | uint64(value)>>(p.codeBits&63)&1<<(p.countShift&63)
}

func (p *packing) copyStart(row int) uint { return uint(row) % scan.TableCopies * p.copyStride }

var portable = kernels{
	execute:    execute,
	countPairs: countPairs,
	decode:     decode,
	deal:       deal,
	encode:     encode,
	pack:       pack,
	packBits:   packBits,
	keep:       keep,
	lookUp:     lookUp,
	weighRows:  weighRows,
	lookUpPage: func(planes *[pageBits]*vector, members *page, rows *vector, _ []*vector) {
		var lanes [chunkRows]uint32
		clear(rows[:])
		for chunk := range tileChunks {
			decode(planes[:], &constants[operandHigh], chunk, lanes[:])
			for i, code := range lanes {
				at, bit := pagePlace(code)
				rows[(chunk*chunkRows+i)/64] |= uint64(members[at]>>bit&1) << (i % 64)
			}
		}
	},
	sumLanes:       sumLanes,
	sumNarrowLanes: sumLanes,
	scatterCounts: func(table, lanes []uint32, p *packing, _ []*vector) {
		for i, lane := range lanes {
			table[p.copyStart(i)+uint(lane>>1)] += lane & 1
		}
	},
	scatterSums: func(table []uint64, slots, values []uint32, p *packing, _ []*vector) {
		for i, value := range values[:len(slots)] {
			_, word := p.split(value)
			table[p.copyStart(i)+uint(slots[i]>>(p.slotShift&31))] += word
		}
	},
	scatterMoments: func(table []uint64, slots, values []uint32, p *packing, _ []*vector) {
		for i, value := range values[:len(slots)] {
			code, word := p.split(value)
			at := p.copyStart(i) + 2*uint(slots[i]>>(p.slotShift&31))
			table[at] += word
			table[at+1] += code * code
		}
	},
	prefetch: func([]*vector) {},
	costs:    costs{gate: 85, quad: 100, quadRow: 275, runs: 900, runPlane: 500, scatterCounts: 14000, scatterSums: 27000, scatterMoments: 31000, page: 20000, laneByte: 7000},
}

// fastest is the best that this processor can run.
var fastest = availableKernels()[0]

func execute(code []instruction, operands, _ []*vector) {
	var held vector
	for at := 0; at < len(code); at++ {
		in := code[at]
		x := operands[in.operand()]
		switch op := in.opcode(); op {
		case opLoad:
			held = *x
		case opStore:
			*x = held
		case opChoose:
			at++
			selector, form := operands[code[at].operand()], code[at].opcode()
			ifSet, ifClear, flip := &held, x, -uint64(form&negateIfClear)
			if form&holdIfClear != 0 {
				ifSet, ifClear = x, &held
			}
			for w, set := range selector {
				held[w] = set&ifSet[w] | (ifClear[w]^flip)&^set
			}
		case opXor:
			for w := 0; w < tileWords; w += 2 {
				held[w] ^= x[w]
				held[w+1] ^= x[w+1]
			}
		default:
			flipOperand, flipHeld := -uint64(op&negateOperand), -uint64(op&negateHeld/negateHeld)
			for w := 0; w < tileWords; w += 2 {
				held[w] = (held[w] ^ flipHeld) & (x[w] ^ flipOperand)
				held[w+1] = (held[w+1] ^ flipHeld) & (x[w+1] ^ flipOperand)
			}
		}
	}
}

func countPairs(quads []quad, operands []*vector, chunks int, sums []uint64, _ []*vector) {
	for _, q := range quads {
		b0, b1, b2, b3 := operands[q.b[0]], operands[q.b[1]], operands[q.b[2]], operands[q.b[3]]
		for _, a := range q.a {
			if a == operandLow {
				sums = sums[4*pairWords:]
				continue
			}
			var n0, n1, n2, n3 int
			for w, word := range operands[a][:chunks*chunkBytes/8] {
				n0 += bits.OnesCount64(word & b0[w])
				n1 += bits.OnesCount64(word & b1[w])
				n2 += bits.OnesCount64(word & b2[w])
				n3 += bits.OnesCount64(word & b3[w])
			}
			for _, n := range [...]int{n0, n1, n2, n3} {
				sums[0] += uint64(n)
				sums = sums[pairWords:]
			}
		}
	}
}

func lookUp(members []uint64, lanes []uint32, rows []uint64) {
	for at := range len(lanes) / 64 {
		var word uint64
		for row, code := range (*[64]uint32)(lanes[64*at:]) {
			word |= members[code/64] >> (code % 64) & 1 << row
		}
		rows[at] = word
	}
}

func packBits(packed, rows, mask *vector) {
	count := 0
	for at, word := range mask {
		for ; word != 0; word &= word - 1 {
			packed[count/64] |= rows[at] >> bits.TrailingZeros64(word) & 1 << (count % 64)
			count++
		}
	}
}

func pack(packed, lanes []uint32, mask []uint64) (count int) {
	for row, lane := range lanes {
		packed[count] = lane
		count += int(mask[row/64] >> (row % 64) & 1)
	}
	return count
}

func keep(kept, lanes, flags []uint32, bit uint, _ []*vector) (count int) {
	for row, lane := range lanes {
		flag := flags[row]
		kept[count] = lane
		count += int(flag >> (bit & 31) & 1)
	}
	return count
}

func sumLanes(lanes []uint32) (sum, squares uint64) {
	for _, lane := range lanes {
		sum, squares = sum+uint64(lane), squares+uint64(lane)*uint64(lane)
	}
	return sum, squares
}

func weighRows(planes []*vector, mask *vector, lastRows []uint32, weights []uint64, _ []*vector) {
	for i, last := range lastRows {
		first, weight := last/chunkRows*(chunkBytes/8), uint64(0)
		rows := [chunkBytes / 8]uint64(mask[first:])
		for w := range rows {
			rows[w] &= math.MaxUint64 >> max(0, 64*w+63-int(last%chunkRows))
		}
		for bit, plane := range planes {
			count := 0
			for w, word := range (*[chunkBytes / 8]uint64)(plane[first:]) {
				count += bits.OnesCount64(word & rows[w])
			}
			weight += uint64(count) << bit
		}
		weights[i] = weight
	}
}

func decode(planes []*vector, mask *vector, firstChunk int, lanes []uint32) {
	for w := firstChunk * chunkBytes / 8; len(lanes) > 0; w, lanes = w+1, lanes[64:] {
		var matrix bitMatrix
		for bit, plane := range planes {
			matrix[bit] = plane[w] & mask[w]
		}
		matrix.putLanes(lanes)
	}
}

func deal(p *maskedPlanes, firstChunk int, lanes []uint32) {
	for w := firstChunk * chunkBytes / 8; len(lanes) > 0; w, lanes = w+1, lanes[64:] {
		var matrix bitMatrix
		for bit, plane := range p.planes[:8*p.laneBytes] {
			matrix[bit] = plane[w] & p.masks[bit][w]
		}
		matrix.putLanes(lanes)
	}
}

func (m *bitMatrix) putLanes(lanes []uint32) {
	m.transpose()
	rows := (*[64]uint32)(lanes)
	for i, word := range m {
		rows[i], rows[i+32] = uint32(word), uint32(word>>32)
	}
}

// bitMatrix is two squares of 32 by 32 bits, side by side. One way round, word
// i holds the codes of rows i and i+32; the other way, it holds their plane i.
type bitMatrix [32]uint64

// transpose swaps the off-diagonal quarters of ever smaller squares.
func (m *bitMatrix) transpose() {
	for i := range 8 {
		a, b, c, d := m[i], m[i+8], m[i+16], m[i+24]
		a, c = swapBits(a, c, 16, 0x0000ffff0000ffff)
		b, d = swapBits(b, d, 16, 0x0000ffff0000ffff)
		m[i], m[i+8] = swapBits(a, b, 8, 0x00ff00ff00ff00ff)
		m[i+16], m[i+24] = swapBits(c, d, 8, 0x00ff00ff00ff00ff)
	}
	for i := 0; i < len(m); i += 8 {
		w := (*[8]uint64)(m[i:])
		for j := range 4 {
			w[j], w[j+4] = swapBits(w[j], w[j+4], 4, 0x0f0f0f0f0f0f0f0f)
		}
	}
	for i := 0; i < len(m); i += 4 {
		w := (*[4]uint64)(m[i:])
		a, c := swapBits(w[0], w[2], 2, 0x3333333333333333)
		b, d := swapBits(w[1], w[3], 2, 0x3333333333333333)
		w[0], w[1] = swapBits(a, b, 1, 0x5555555555555555)
		w[2], w[3] = swapBits(c, d, 1, 0x5555555555555555)
	}
}

// swapBits exchanges the masked bits of b with the bits of a that are shift places higher.
func swapBits(a, b uint64, shift uint, mask uint64) (uint64, uint64) {
	differ := (a>>shift ^ b) & mask
	return a ^ differ<<shift, b ^ differ
}
