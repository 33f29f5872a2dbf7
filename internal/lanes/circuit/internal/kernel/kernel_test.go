package kernel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"
)

// eachSet calls a function for each set of kernels in assembly, and skips those that this processor lacks.
func eachSet[T interface {
	testing.TB
	Run(string, func(T)) bool
}](t T, do func(T, *Set)) {
	avx512, avx2 := Accelerated()
	for i, set := range []*Set{avx512, avx2} {
		t.Run([]string{"avx512", "avx2"}[i], func(t T) {
			if set == nil {
				t.Skip("this processor lacks the instructions")
			}
			do(t, set)
		})
	}
}

func randomVectors(r *rand.Rand, count int) []Vector {
	// Allocations of this size start at a line of the cache.
	vectors := make([]Vector, count, max(count, 1024))
	for i := range vectors {
		for w := range vectors[i] {
			vectors[i][w] = r.Uint64()
		}
	}
	return vectors
}

// compare runs a kernel and its twin on copies of some memory, all of which must end up equal.
func compare(t *testing.T, what string, set *Set, memory []Vector, run func(*Set, []Vector)) {
	t.Helper()
	got, want := slices.Clone(memory), slices.Clone(memory)
	run(set, got)
	run(&Portable, want)
	if !slices.Equal(got, want) {
		t.Fatalf("%s differs from its twin", what)
	}
}

func column(first *Vector, step int) Cursor {
	return Cursor{Origin: unsafe.Pointer(first), Advance: step * VectorBytes, Stride: step * VectorBytes}
}

func TestEveryOperationEqualsItsTwin(t *testing.T) {
	eachSet(t, func(t *testing.T, set *Set) {
		r := rand.New(rand.NewPCG(1, 1))
		for op := range NearStart {
			if op == End || op < Store && !Table(op).Canonical() {
				continue
			}
			for _, rows := range slices.Repeat([]int{1, 2, 7, 8, 23}, 8) {
				memory, xStep, yStep := randomVectors(r, 400), r.IntN(4)-1, r.IntN(4)-1
				if op == Store {
					xStep = 2
				} else if op > Store {
					yStep = 0
				}
				code := []Instruction{
					{Op: Load, X: 128}, {op, CursorScale, 2 * CursorScale, 64, 192}, {Op: Store, X: 50 * VectorBytes}, {Op: End},
				}
				compare(t, fmt.Sprintf("operation %d on %d rows", op, rows), set, memory, func(set *Set, memory []Vector) {
					cursors := []Cursor{column(&memory[0], 1), column(&memory[150], xStep), column(&memory[300], yStep)}
					cursors[1].Offset = 5 * VectorBytes
					set.Tiles(&code[0], cursors, 3, 3+rows)
					if op == Count {
						// Only the sum of a cell's words counts.
						cell, sum := &memory[303], uint64(0)
						for _, word := range cell {
							sum += word
						}
						*cell = Vector{sum}
					}
				})
			}
		}
	})
}

func TestNearEqualsItsTwin(t *testing.T) {
	eachSet(t, func(t *testing.T, set *Set) {
		r := rand.New(rand.NewPCG(5, 5))
		for range 300 {
			rows, step := 1+r.IntN(23), r.IntN(3)-1
			code := []Instruction{{Op: Load, XCursor: CursorScale}, {Op: NearStart}}
			for bit := range 1 + r.Uint32N(6) {
				code = append(code, Instruction{Near + Op(r.IntN(4)), 2 * CursorScale, 3 * CursorScale, bit * 30 * VectorBytes, bit * VectorBytes})
			}
			code = append(code, Instruction{Op: NearEnd}, Instruction{Op: Store, XCursor: CursorScale}, Instruction{Op: End})
			compare(t, fmt.Sprint(code), set, randomVectors(r, 300), func(set *Set, memory []Vector) {
				tiles := Cursor{Origin: unsafe.Pointer(&make([]Vector, (1+NearTiles)*TileRows)[0]), Stride: VectorBytes}
				set.Tiles(&code[0], []Cursor{tiles, column(&memory[0], 1), column(&memory[80], step), column(&memory[290], 0)}, 0, rows)
			})
		}
	})
}

func TestGatesInGoFollowTheirTables(t *testing.T) {
	a, b, c := Vector{uint64(A)}, Vector{uint64(B)}, Vector{uint64(C)}
	for table := range Op(256) {
		var out Vector
		if gate(Table(table), &out, &a, &b, &c); hasGate(Table(table)) && Table(out[0]) != Table(table) {
			t.Errorf("the gate %#x gives %#x", table, out[0])
		}
	}
}

func randomPairs(r *rand.Rand, rows, count int) []Pair {
	pairs := make([]Pair, count)
	for i := range pairs {
		first := r.IntN(rows)
		pairs[i] = Pair{int32(first), int32((first + 1 + r.IntN(rows-1)) % rows)}
	}
	return pairs
}

func TestExchangesEqualTheirTwins(t *testing.T) {
	eachSet(t, func(t *testing.T, set *Set) {
		r := rand.New(rand.NewPCG(2, 2))
		for round := range 120 {
			bits := 1 + round/MostLevels
			pairs, stride, levels := randomPairs(r, 9, 1+r.IntN(50)), bits+r.IntN(2), 1+round%MostLevels
			if levels > 1 {
				pairs = nil
				for range 1 + r.IntN(4) {
					pairs = Butterfly(pairs, levels, r.IntN(4), 1+r.IntN(3))
				}
			}
			memory := randomVectors(r, 1200)
			compare(t, fmt.Sprint("a sort of ", bits), set, memory, func(set *Set, memory []Vector) {
				set.Sort[levels-1](&memory[60], stride*VectorBytes, bits, pairs, &memory[1])
			})
			compare(t, "a permutation", set, memory, func(set *Set, memory []Vector) {
				set.Permute[levels-1](&memory[60], stride*VectorBytes, bits, &pairs[0], &memory[1], len(pairs), 1)
				set.Permute[levels-1](&memory[80], stride*VectorBytes, bits, &pairs[len(pairs)-1], &memory[len(pairs)], len(pairs), -1)
			})
		}
	})
}

// randomLookup returns a program with some made vectors, and with terms that each have some fours of names.
func randomLookup(r *rand.Rand, bits, made, results, products, terms, fours int) []uint32 {
	vectors := 2 + 2*bits
	name := func() uint32 { return uint32(r.IntN(vectors) * VectorBytes) }
	program := []uint32{uint32(made)}
	for range made {
		program = append(program, name(), name(), name())
		vectors++
	}
	program = append(program, uint32(results))
	for range results {
		for _, list := range [][2]int{{products, 3}, {r.IntN(products + 1), 5}} {
			program = append(program, uint32(list[0]))
			for range list[0] * list[1] {
				program = append(program, name())
			}
		}
		program = append(program, uint32(terms))
		for range terms {
			program = append(program, name(), name(), uint32(fours))
			for range 4 * fours {
				program = append(program, name())
			}
		}
	}
	return program
}

func TestLookupsEqualTheirTwins(t *testing.T) {
	eachSet(t, func(t *testing.T, set *Set) {
		r := rand.New(rand.NewPCG(3, 3))
		for range 200 {
			bits, rows := r.IntN(12), 1+r.IntN(5)
			program := randomLookup(r, bits, r.IntN(30), r.IntN(4), r.IntN(5), r.IntN(5), 1+r.IntN(3))
			compare(t, "a lookup", set, randomVectors(r, 200), func(set *Set, memory []Vector) {
				set.Lookup(&program[0], &memory[1], &memory[80], &memory[160], bits, rows)
			})
		}
	})
}
