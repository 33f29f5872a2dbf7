package kernel

import (
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"
)

// Each benchmark works within the nearest cache. Its limit is the time that its loads or else its stores would take
// alone, at the rates of a tile of bare loads or stores on this processor. A count's limit is its logic instead.
func BenchmarkKernels(b *testing.B) {
	eachSet(b, benchmarkSet)
	b.Run("go", func(b *testing.B) { benchmarkSet(b, &Portable) })
}

func benchmarkSet(b *testing.B, set *Set) {
	r := rand.New(rand.NewPCG(4, 4))
	memory := randomVectors(r, 1000)
	var load, store float64
	measure := func(name string, items int, loads, stores float64, run func()) (ns float64) {
		b.Run(name, func(b *testing.B) {
			// The fastest batch counts, since other work on the machine can only slow one.
			fastest := time.Hour
			for b.Loop() {
				start := time.Now()
				for range 10 {
					run()
				}
				fastest = min(fastest, time.Since(start))
			}
			ns = float64(fastest) / float64(10*items)
			b.ReportMetric(ns, "ns/op")
			if limit := max(loads*load, stores*store); limit > 0 {
				b.ReportMetric(100*limit/ns, "%limit")
			}
		})
		return ns
	}
	tiles := func(name string, op Op, rows int, loads, stores float64) float64 {
		var code []Instruction
		for i := range uint32(200) {
			code = append(code, Instruction{Op: op, X: i % 20 * TileRows * VectorBytes, Y: (20 + i%20) * TileRows * VectorBytes})
		}
		code = append(code, Instruction{Op: End})
		cursors := []Cursor{{Origin: unsafe.Pointer(&memory[0]), Stride: VectorBytes}}
		return measure(name, 200*rows, loads, stores, func() { set.Tiles(&code[0], cursors, 0, rows) })
	}
	load, store = tiles("load", Load, 64, 0, 0), tiles("store", Store, 64, 0, 0)
	tiles("and", Op(A&B), 64, 1, 0)
	tiles("majority", Op(A&B|A&C|B&C), 64, 2, 0)
	tiles("majority-of-one-row", Op(A&B|A&C|B&C), 1, 2, 0)
	tiles("running-or", Running, 64, 1, 0)
	tiles("any", Fold, 64, 1, 0)
	tiles("count", Count, 64, 1, 0)

	const rows, bits = 40, 13
	var pairs []Pair
	for distance := range int32(8) {
		for row := range int32(rows / 2) {
			pairs = append(pairs, Pair{row, rows/2 + (row+distance)%(rows/2)})
		}
	}
	measure("sort", len(pairs)*bits, 2, 2, func() { set.Sort[0](&memory[0], bits*VectorBytes, bits, pairs, &memory[rows*bits]) })
	measure("permute", len(pairs)*7, 2, 2, func() { set.Permute[0](&memory[0], 7*VectorBytes, 7, &pairs[0], &memory[rows*7], len(pairs), 1) })
	pairs = nil
	for first := range rows / 8 {
		pairs = Butterfly(pairs, MostLevels, first, rows/8)
	}
	measure("sort-butterflies", len(pairs)*bits, 2.0/3, 2.0/3, func() { set.Sort[2](&memory[0], bits*VectorBytes, bits, pairs, &memory[rows*bits]) })
	program := randomLookup(r, 17, 300, 1, 0, 250, 3)
	measure("lookup", 3000, (300*3+250*14)/3000.0, 0, func() { set.Lookup(&program[0], &memory[0], &memory[400], &memory[420], 17, 1) })
}
