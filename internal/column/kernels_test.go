package column

import (
	"math/rand/v2"
	"slices"
	"testing"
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
		k.execute(code, operands)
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
		want := make([]uint32, chunkRows*(1+random.IntN(tileChunks-first))+1)
		for row := range want[1:] {
			want[row] = uint32(numberAt(planes, first*chunkRows+row))
		}
		lanes := append(slices.Repeat([]uint32{7}, len(want)-1), 0)
		k.decode(planes, first, lanes[:len(lanes)-1])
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
		p := &packing{slotShift: random.UintN(28), codeBits: 1 + random.UintN(24), countShift: 44, copyStride: stride * random.UintN(2)}
		var lanes, slots, values []uint32
		var wantCounts [stride]uint32
		var wantSums, wantMoments [stride]uint64
		for range random.IntN(700) {
			slot, value := random.Uint32N(slotCount), random.Uint32()
			code, counted := uint64(value)%(1<<p.codeBits), value>>p.codeBits&1
			lanes, values = append(lanes, 2*slot+counted), append(values, value)
			slots = append(slots, slot<<p.slotShift|random.Uint32N(1<<p.slotShift))
			wantCounts[slot] += counted
			wantSums[slot] += code + uint64(counted)<<p.countShift
			wantMoments[2*slot], wantMoments[2*slot+1] = wantSums[slot], wantMoments[2*slot+1]+code*code
		}
		var counts [tableCopies * stride]uint32
		var sums, moments [tableCopies * stride]uint64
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
