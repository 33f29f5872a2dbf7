package column

import "golang.org/x/sys/cpu"

// availableKernels lists what this processor can run, fastest first.
func availableKernels() []*kernels {
	switch x := &cpu.X86; {
	case !x.HasAVX2 || !x.HasBMI2:
		return []*kernels{&portable}
	case !x.HasAVX512BW || !x.HasAVX512VPOPCNTDQ || !x.HasAVX512GFNI:
		return []*kernels{&avx2, &portable}
	}
	return []*kernels{&avx512, &avx2, &portable}
}

// The assembly checks no bounds. A table has a slot for every number that its
// planes can spell, so not even a forged block can write outside one.

var avx512 = kernels{
	execute:    executeAVX512,
	countPairs: countPairsAVX512,
	decode: func(planes []*vector, firstChunk int, lanes []uint32) {
		var padded [32]*vector
		decodeAVX512(&padded, padToBytes(&padded, planes), firstChunk, lanes)
	},
	lookUp:         lookUpAVX512,
	weighRows:      weighRowsAVX512,
	scatterCounts:  scatterCountsBMI2,
	scatterSums:    scatterSumsBMI2,
	scatterMoments: scatterMomentsBMI2,
	prefetch:       prefetchSSE,
	costs:          costs{gate: 14, quad: 68, runs: 400, runPlane: 100, scatterCounts: 3200, scatterSums: 5000, scatterMoments: 7800},
}

var avx2 = kernels{
	execute:    executeAVX2,
	countPairs: countPairsAVX2,
	decode: func(planes []*vector, firstChunk int, lanes []uint32) {
		var padded [32]*vector
		decodeAVX2(&padded, padToBytes(&padded, planes), firstChunk, lanes)
	},
	lookUp:         lookUp,
	weighRows:      weighRowsAVX2,
	scatterCounts:  scatterCountsBMI2,
	scatterSums:    scatterSumsBMI2,
	scatterMoments: scatterMomentsBMI2,
	prefetch:       prefetchSSE,
	costs:          costs{gate: 28, quad: 350, runs: 550, runPlane: 200, scatterCounts: 3900, scatterSums: 6500, scatterMoments: 9300},
}

// padToBytes copies planes, adds zeros up to a multiple of 8, and returns that multiple.
func padToBytes(padded *[32]*vector, planes []*vector) int {
	for bit := copy(padded[:], planes); bit%8 != 0; bit++ {
		padded[bit] = &constants[operandLow]
	}
	return ceilingDivide(len(planes), 8)
}

//go:noescape
func executeAVX2(code []instruction, operands []*vector)

//go:noescape
func countPairsAVX2(quads []quad, operands []*vector, chunks int, sums []uint64, ahead []*vector)

//go:noescape
func decodeAVX2(planes *[32]*vector, laneBytes, firstChunk int, lanes []uint32)

//go:noescape
func weighRowsAVX2(planes []*vector, mask *vector, lastRows []uint32, weights []uint64, ahead []*vector)

//go:noescape
func executeAVX512(code []instruction, operands []*vector)

//go:noescape
func countPairsAVX512(quads []quad, operands []*vector, chunks int, sums []uint64, ahead []*vector)

//go:noescape
func decodeAVX512(planes *[32]*vector, laneBytes, firstChunk int, lanes []uint32)

//go:noescape
func lookUpAVX512(members []uint64, lanes []uint32, rows []uint64)

//go:noescape
func weighRowsAVX512(planes []*vector, mask *vector, lastRows []uint32, weights []uint64, ahead []*vector)

//go:noescape
func scatterCountsBMI2(table, lanes []uint32, p *packing, ahead []*vector)

//go:noescape
func scatterSumsBMI2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)

//go:noescape
func scatterMomentsBMI2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)

//go:noescape
func prefetchSSE(vectors []*vector)
