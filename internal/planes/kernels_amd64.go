package planes

import "golang.org/x/sys/cpu"

// availableKernels lists what this processor can run, fastest first.
func availableKernels() []*kernels {
	switch x := &cpu.X86; {
	case !x.HasAVX2 || !x.HasBMI2:
		return []*kernels{&portable}
	case !x.HasAVX512BW || !x.HasAVX512DQ || !x.HasAVX512VPOPCNTDQ || !x.HasAVX512GFNI:
		return []*kernels{&avx2, &portable}
	}
	return []*kernels{&avx512, &avx2, &portable}
}

// The assembly checks no bounds. A table has a slot for every number that its
// planes can spell, so not even a forged segment can write outside one.

var avx512 = kernels{
	execute:    executeAVX512,
	countPairs: countPairsAVX512,
	decode: func(planes []*vector, mask *vector, firstChunk int, lanes []uint32) {
		var padded [32]*vector
		decodeAVX512(&padded, padToBytes(&padded, planes), firstChunk, lanes, mask)
	},
	deal:           dealAVX512,
	encode:         encodeAVX2,
	pack:           packAVX512,
	keep:           keepAVX512,
	packBits:       packBitsBMI2,
	lookUp:         lookUpAVX512,
	weighRows:      weighRowsAVX512,
	lookUpPage:     lookUpPageAVX512,
	sumLanes:       sumLanesAVX2,
	sumNarrowLanes: sumNarrowLanesAVX2,
	scatterCounts:  scatterCountsBMI2,
	scatterSums:    scatterSumsBMI2,
	scatterMoments: scatterMomentsAVX2,
	fenced:         &fencedAVX2,
	prefetch:       prefetchSSE,
	costs:          costs{gate: 14, quad: 68, runs: 400, runPlane: 100, scatterCounts: 3200, scatterSums: 5000, scatterMoments: 6300, page: 250, laneByte: 450},
}

var avx2 = kernels{
	execute:    executeAVX2,
	countPairs: countPairsAVX2,
	decode: func(planes []*vector, mask *vector, firstChunk int, lanes []uint32) {
		var padded [32]*vector
		decodeAVX2(&padded, padToBytes(&padded, planes), firstChunk, lanes, mask)
	},
	deal:           dealAVX2,
	encode:         encodeAVX2,
	pack:           packAVX2,
	keep:           keepAVX2,
	packBits:       packBitsBMI2,
	lookUp:         lookUp,
	weighRows:      weighRowsAVX2,
	lookUpPage:     lookUpPageAVX2,
	sumLanes:       sumLanesAVX2,
	sumNarrowLanes: sumNarrowLanesAVX2,
	scatterCounts:  scatterCountsBMI2,
	scatterSums:    scatterSumsBMI2,
	scatterMoments: scatterMomentsAVX2,
	fenced:         &fencedAVX2,
	prefetch:       prefetchSSE,
	costs:          costs{gate: 28, quad: 20, quadRow: 85, runs: 550, runPlane: 200, scatterCounts: 3900, scatterSums: 6500, scatterMoments: 7800, page: 500, laneByte: 650},
}

var fencedAVX2 = scatters{counts: steadyCountsBMI2, bunchedCounts: bunchedCountsAVX2, sums: steadySumsBMI2, moments: steadyMomentsAVX2}

// padToBytes copies planes, adds zeros up to a multiple of 8, and returns that multiple.
func padToBytes(padded *[32]*vector, planes []*vector) int {
	for bit := copy(padded[:], planes); bit%8 != 0; bit++ {
		padded[bit] = &constants[operandLow]
	}
	return ceilingDivide(len(planes), 8)
}

// setBitPositions lists the positions of each byte's set bits, for packAVX2.
var setBitPositions = func() (table [256][8]uint8) { //nolint:unused // Only assembly reads it.
	for value := range table {
		positions := table[value][:0]
		for bit := range uint8(8) {
			if value>>bit&1 == 1 {
				positions = append(positions, bit)
			}
		}
	}
	return table
}()

//go:noescape
func encodeAVX2(planes []byte, stride int, lanes []uint32)

//go:noescape
func packBitsBMI2(packed, rows, mask *vector)

//go:noescape
func packAVX2(packed, lanes []uint32, mask []uint64) int

//go:noescape
func packAVX512(packed, lanes []uint32, mask []uint64) int

//go:noescape
func keepAVX2(kept, lanes, flags []uint32, bit uint, ahead []*vector) int

//go:noescape
func keepAVX512(kept, lanes, flags []uint32, bit uint, ahead []*vector) int

//go:noescape
func executeAVX2(code []instruction, operands, ahead []*vector)

//go:noescape
func countPairsAVX2(quads []quad, operands []*vector, chunks int, sums []uint64, ahead []*vector)

//go:noescape
func decodeAVX2(planes *[32]*vector, laneBytes, firstChunk int, lanes []uint32, mask *vector)

//go:noescape
func weighRowsAVX2(planes []*vector, mask *vector, lastRows []uint32, weights []uint64, ahead []*vector)

//go:noescape
func lookUpPageAVX2(planes *[pageBits]*vector, members *page, rows *vector, ahead []*vector)

//go:noescape
func sumLanesAVX2(lanes []uint32) (sum, squares uint64)

//go:noescape
func sumNarrowLanesAVX2(lanes []uint32) (sum, squares uint64)

//go:noescape
func lookUpPageAVX512(planes *[pageBits]*vector, members *page, rows *vector, ahead []*vector)

//go:noescape
func dealAVX2(planes *maskedPlanes, firstChunk int, lanes []uint32)

//go:noescape
func dealAVX512(planes *maskedPlanes, firstChunk int, lanes []uint32)

//go:noescape
func executeAVX512(code []instruction, operands, ahead []*vector)

//go:noescape
func countPairsAVX512(quads []quad, operands []*vector, chunks int, sums []uint64, ahead []*vector)

//go:noescape
func decodeAVX512(planes *[32]*vector, laneBytes, firstChunk int, lanes []uint32, mask *vector)

//go:noescape
func lookUpAVX512(members []uint64, lanes []uint32, rows []uint64)

//go:noescape
func weighRowsAVX512(planes []*vector, mask *vector, lastRows []uint32, weights []uint64, ahead []*vector)

//go:noescape
func scatterCountsBMI2(table, lanes []uint32, p *packing, ahead []*vector)

//go:noescape
func scatterSumsBMI2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)

//go:noescape
func scatterMomentsAVX2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)

//go:noescape
func steadyCountsBMI2(table, lanes []uint32, p *packing, ahead []*vector)

//go:noescape
func bunchedCountsAVX2(table, lanes []uint32, p *packing, ahead []*vector)

//go:noescape
func steadySumsBMI2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)

//go:noescape
func steadyMomentsAVX2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)

//go:noescape
func prefetchSSE(vectors []*vector)
