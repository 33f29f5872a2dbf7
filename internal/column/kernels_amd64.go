package column

import "golang.org/x/sys/cpu"

// availableKernels lists what this processor can run, fastest first.
func availableKernels() []*kernels {
	x := &cpu.X86
	if x.HasAVX512BW && x.HasAVX512VPOPCNTDQ && x.HasAVX512GFNI && x.HasBMI2 {
		return []*kernels{&avx512, &portable}
	}
	return []*kernels{&portable}
}

// The assembly checks no bounds. A table has a slot for every number that its
// planes can spell, so not even a forged block can write outside one.
var avx512 = kernels{
	execute:    executeAVX512,
	countPairs: countPairsAVX512,
	decode: func(planes []*vector, firstChunk int, lanes []uint32) {
		var padded [32]*vector
		for bit := copy(padded[:], planes); bit%8 != 0; bit++ {
			padded[bit] = &constants[operandLow]
		}
		decodeAVX512(&padded, ceilingDivide(len(planes), 8), firstChunk, lanes)
	},
	weighRows:      weighRowsAVX512,
	scatterCounts:  scatterCountsBMI2,
	scatterSums:    scatterSumsBMI2,
	scatterMoments: scatterMomentsBMI2,
	prefetch:       prefetchSSE,
	costs:          costs{gate: 14, quad: 68, runs: 300, runPlane: 40, scatterCounts: 3200, scatterSums: 5000, scatterMoments: 7800},
}

//go:noescape
func executeAVX512(code []instruction, operands []*vector)

//go:noescape
func countPairsAVX512(quads []quad, operands []*vector, chunks int, sums []uint64, ahead []*vector)

//go:noescape
func decodeAVX512(planes *[32]*vector, laneBytes, firstChunk int, lanes []uint32)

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
