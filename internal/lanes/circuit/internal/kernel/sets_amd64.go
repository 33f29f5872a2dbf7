//go:build !purego

package kernel

import "golang.org/x/sys/cpu"

// Accelerated returns the kernels in assembly, each nil if this processor can't run it.
func Accelerated() (avx512, avx2 *Set) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPOPCNTDQ {
		avx512 = &Set{tilesAVX512, sortAVX512, permuteAVX512, lookupAVX512}
	}
	if cpu.X86.HasAVX2 {
		avx2 = &Set{tilesAVX2, sortAVX2, permuteAVX2, lookupAVX2}
	}
	return avx512, avx2
}

func tilesAVX512(code *Instruction, cursors []Cursor, from, to int)
func sortAVX512(rows *Vector, stride, bits int, pairs []Pair, exchanges *Vector)
func permuteAVX512(rows *Vector, stride, bits int, pairs *Pair, exchanges *Vector, count, step int)
func lookupAVX512(program *uint32, table, in, out *Vector, bits, rows int)

func tilesAVX2(code *Instruction, cursors []Cursor, from, to int)
func sortAVX2(rows *Vector, stride, bits int, pairs []Pair, exchanges *Vector)
func permuteAVX2(rows *Vector, stride, bits int, pairs *Pair, exchanges *Vector, count, step int)
func lookupAVX2(program *uint32, table, in, out *Vector, bits, rows int)
