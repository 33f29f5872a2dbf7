//go:build !purego

package kernel

import "golang.org/x/sys/cpu"

// Accelerated returns the kernels in assembly, each nil if this processor can't run it.
func Accelerated() (avx512, avx2 *Set) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPOPCNTDQ {
		avx512 = &Set{tilesAVX512, forAllLevels(sortAVX512), forAllLevels(permuteAVX512), lookupAVX512}
		avx512.Sort[1], avx512.Sort[2], avx512.Permute[1], avx512.Permute[2] = sort2AVX512, sort3AVX512, permute2AVX512, permute3AVX512
	}
	if cpu.X86.HasAVX2 {
		avx2 = &Set{tilesAVX2, forAllLevels(sortAVX2), forAllLevels(permuteAVX2), lookupAVX2}
	}
	return avx512, avx2
}

func tilesAVX512(code *Instruction, cursors []Cursor, from, to int)
func sortAVX512(rows *Vector, stride, bits int, pairs []Pair, exchanges *Vector)
func sort2AVX512(rows *Vector, stride, bits int, pairs []Pair, exchanges *Vector)
func sort3AVX512(rows *Vector, stride, bits int, pairs []Pair, exchanges *Vector)
func permute2AVX512(rows *Vector, stride, bits int, pairs *Pair, exchanges *Vector, count, step int)
func permute3AVX512(rows *Vector, stride, bits int, pairs *Pair, exchanges *Vector, count, step int)
func permuteAVX512(rows *Vector, stride, bits int, pairs *Pair, exchanges *Vector, count, step int)
func lookupAVX512(program *uint32, table, in, out *Vector, bits, rows int)

func tilesAVX2(code *Instruction, cursors []Cursor, from, to int)
func sortAVX2(rows *Vector, stride, bits int, pairs []Pair, exchanges *Vector)
func permuteAVX2(rows *Vector, stride, bits int, pairs *Pair, exchanges *Vector, count, step int)
func lookupAVX2(program *uint32, table, in, out *Vector, bits, rows int)
