package planes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/scan"
)

// randomVectors includes the constants, which fill counters the most and the least.
func randomVectors(random *rand.Rand, count int) []*vector {
	vectors := make([]*vector, count)
	for i := range vectors {
		vectors[i] = new(vector)
		for w := range vectors[i] {
			vectors[i][w] = random.Uint64()
		}
	}
	*vectors[0], *vectors[1] = constants[operandLow], constants[operandHigh]
	return vectors
}

func (v *vector) bit(row int) uint64 { return v[row/64] >> (row % 64) & 1 }

func numberAt(planes []*vector, row int) (value uint64) {
	for bit, plane := range planes {
		value |= plane.bit(row) << bit
	}
	return value
}

// eachKernel runs a check on every set of kernels, with some fresh randomness each round.
func eachKernel(t *testing.T, check func(k *kernels, random *rand.Rand) bool) {
	t.Helper()
	for i, k := range availableKernels() {
		for round := range uint64(100) {
			if !check(k, rand.New(rand.NewPCG(round, 2))) {
				t.Fatalf("set %d of the kernels is wrong in round %d", i, round)
			}
		}
	}
}

func TestExecute(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		operands := randomVectors(random, 6)
		code := []instruction{2<<opcodeBits | opLoad}
		for range 30 {
			code = append(code, instruction(random.IntN(len(operands))<<opcodeBits|random.IntN(opXor+1)))
		}
		want := make([]vector, len(operands))
		for w := range tileWords {
			var held uint64
			for i := range want {
				want[i][w] = operands[i][w]
			}
			for _, in := range code {
				x := &want[in.operand()][w]
				held = [...]uint64{held & *x, held &^ *x, ^held & *x, ^held &^ *x, *x, held, held ^ *x}[in.opcode()]
				if in.opcode() == opStore {
					*x = held
				}
			}
		}
		k.execute(code, operands, operands[:random.IntN(6)])
		return slices.EqualFunc(operands, want, func(a *vector, b vector) bool { return *a == b })
	})
}

func TestCountPairs(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		operands, quads, chunks := randomVectors(random, 5), make([]quad, random.IntN(4)), min(tileChunks, 1+random.IntN(24))
		for q := range quads {
			for i := range 4 {
				quads[q].a[i], quads[q].b[i] = operand(random.IntN(5)), operand(random.IntN(5))
			}
			clear(quads[q].a[1+random.IntN(4):])
		}
		sums := slices.Repeat([]uint64{1}, len(quads)*quadWords)
		k.countPairs(quads, operands, chunks, sums, operands[:random.IntN(5)])
		for pair := range 16 * len(quads) {
			q, excess := quads[pair/16], uint64(0)
			for _, word := range sums[pair*pairWords:][:pairWords] {
				excess += word - 1
			}
			for row := range chunks * chunkRows {
				excess -= operands[q.a[pair%16/4]].bit(row) & operands[q.b[pair%4]].bit(row)
			}
			if excess != 0 {
				return false
			}
		}
		return true
	})
}

func TestDecode(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		planes, first := randomVectors(random, 34)[2:][:random.IntN(33)], random.IntN(tileChunks)
		mask := randomVectors(random, 4)[1+random.IntN(3)]
		want := make([]uint32, chunkRows*(1+random.IntN(tileChunks-first))+1)
		for row := range want[1:] {
			want[row] = uint32(numberAt(planes, first*chunkRows+row) * mask.bit(first*chunkRows+row))
		}
		lanes := append(slices.Repeat([]uint32{7}, len(want)-1), 0)
		k.decode(planes, mask, first, lanes[:len(lanes)-1])
		return slices.Equal(lanes, want)
	})
}

func TestWeighRows(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		vectors := randomVectors(random, 32)
		planes, mask := vectors[random.IntN(32):], vectors[random.IntN(4)]
		lastRows := []uint32{0, 63, 64, chunkRows - 1, chunkRows, tileRows - 1, random.Uint32N(tileRows)}
		got, want := make([]uint64, len(lastRows)), make([]uint64, len(lastRows))
		for i, last := range lastRows {
			for row := int(last) / chunkRows * chunkRows; row <= int(last); row++ {
				want[i] += mask.bit(row) * numberAt(planes, row)
			}
		}
		k.weighRows(planes, mask, lastRows, got, vectors[:3])
		return slices.Equal(got, want)
	})
}

func TestScatters(t *testing.T) {
	const slotCount, stride = 16, 40
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		if k.fenced != nil && random.IntN(2) == 0 {
			k = k.steady(1, random.IntN(2) == 0)
		}
		p := &packing{slotShift: random.UintN(28), codeBits: 1 + random.UintN(24), countShift: 44, copyStride: stride * random.UintN(2)}
		var lanes, slots, values []uint32
		var wantCounts [stride]uint32
		var wantSums, wantMoments [stride]uint64
		for range fetchRows * random.IntN(6) {
			slot, value := random.Uint32N(slotCount), random.Uint32()
			code, counted := uint64(value)%(1<<p.codeBits), value>>p.codeBits&1
			lanes, values = append(lanes, 2*slot+counted), append(values, value)
			slots = append(slots, slot<<p.slotShift|random.Uint32N(1<<p.slotShift))
			wantCounts[slot] += counted
			wantSums[slot] += code + uint64(counted)<<p.countShift
			wantMoments[2*slot], wantMoments[2*slot+1] = wantSums[slot], wantMoments[2*slot+1]+code*code
		}
		var counts [scan.TableCopies * stride]uint32
		var sums, moments [scan.TableCopies * stride]uint64
		ahead := randomVectors(random, 3)
		k.scatterCounts(counts[:], lanes, p, ahead)
		k.scatterSums(sums[:], slots, values, p, ahead)
		k.scatterMoments(moments[:], slots, values, p, nil)
		for at := stride; at < len(counts); at += stride {
			addEntries(counts[:stride], counts[at:])
			addEntries(sums[:stride], sums[at:])
			addEntries(moments[:stride], moments[at:])
		}
		return [stride]uint32(counts[:]) == wantCounts && [stride]uint64(sums[:]) == wantSums && [stride]uint64(moments[:]) == wantMoments
	})
}

func TestKeepPacksInPlace(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		room, bit := make([]uint32, queueRows+fetchRows*(1+random.IntN(8))), random.UintN(32)
		for i := range room {
			room[i] = random.Uint32()
		}
		lanes, kept := room[queueRows:], room[random.IntN(queueRows+1):]
		want := slices.DeleteFunc(slices.Clone(lanes), func(lane uint32) bool { return lane>>bit&1 == 0 })
		return slices.Equal(kept[:k.keep(kept, lanes, lanes, bit, randomVectors(random, 3))], want)
	})
}

func TestLookUpPage(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		planes, first := randomVectors(random, 2+pageBits)[2:], random.Uint32N(200)
		span := scan.Span{First: first, Last: first + random.Uint32N(56)}
		var rows vector
		k.lookUpPage((*[pageBits]*vector)(planes), newPage([]scan.Span{span, {First: 256, Last: 300}}, 0, 255), &rows, planes[:random.IntN(9)])
		for row := range tileRows {
			if code := uint32(numberAt(planes, row)); (rows.bit(row) == 1) != (span.First <= code && code <= span.Last) {
				return false
			}
		}
		return true
	})
}

func TestSumLanes(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		lanes := make([]uint32, 8+random.IntN(1+random.IntN(stepRows)))
		sumLanes, limit := k.sumLanes, uint32(1<<24)
		if random.IntN(2) == 0 {
			sumLanes, limit = k.sumNarrowLanes, 1<<narrowLaneBits
		}
		spread := limit
		if random.IntN(4) == 0 { // the fullest
			lanes, spread = make([]uint32, 8+stepRows), 1
		}
		for i := range lanes {
			lanes[i] = limit - 1 - random.Uint32N(spread)
		}
		sum, squares := sumLanes(lanes[:len(lanes)-8])
		for _, lane := range lanes[:len(lanes)-8] {
			sum, squares = sum-uint64(lane), squares-uint64(lane)*uint64(lane)
		}
		return sum == 0 && squares == 0
	})
}

func TestDeal(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		vectors, list := randomVectors(random, 40), make([]maskedOperand, 1+random.IntN(32))
		for bit := range list {
			list[bit] = maskedOperand{operand(random.IntN(40)), operand(random.IntN(4))}
		}
		var planes maskedPlanes
		planes.set(list, vectors)
		first := random.IntN(tileChunks - 1)
		got, want := make([]uint32, stepRows), make([]uint32, stepRows)
		k.deal(&planes, first, got)
		for row := range want {
			at := first*chunkRows + row
			want[row] = uint32(numberAt(planes.planes[:len(list)], at) & numberAt(planes.masks[:len(list)], at))
		}
		slices.Sort(got)
		slices.Sort(want)
		return slices.Equal(got, want)
	})
}

func TestPackKeepsTheLanesInTheMask(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		mask, lanes, packed := randomVectors(random, 4)[random.IntN(4)], make([]uint32, stepRows), make([]uint32, stepRows+1)
		var want []uint32
		for row := range lanes {
			if lanes[row] = random.Uint32(); mask.bit(row) == 1 {
				want = append(want, lanes[row])
			}
		}
		return slices.Equal(packed[:k.pack(packed[:stepRows], lanes, mask[:])], want) && packed[stepRows] == 0
	})
}

func TestPackBitsKeepsTheBitsInTheMask(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		vectors := append(randomVectors(random, 4), &constants[operandHigh], &constants[operandLow])
		rows, mask := vectors[random.IntN(6)], vectors[random.IntN(6)]
		var got, want [2]vector
		for row, count := 0, 0; row < tileRows; row++ {
			want[0][count/64] |= rows.bit(row) & mask.bit(row) << (count % 64)
			count += int(mask.bit(row))
		}
		k.packBits(&got[0], rows, mask)
		return got == want
	})
}

func TestEncode(t *testing.T) {
	eachKernel(t, func(k *kernels, random *rand.Rand) bool {
		planes, lanes := Planes{make([]byte, 32*tileBytes), 32, tileBytes}, make([]uint32, encodeRows*(1+random.IntN(9)))
		for i := range lanes {
			lanes[i] = random.Uint32()
		}
		k.encode(planes.Data, planes.Stride, lanes)
		return slices.Equal(planes.Get(0, len(lanes)+1), append(lanes, 0))
	})
}
