//go:build !amd64 || purego

package kernel

// Accelerated returns the kernels in assembly, of which this build has none.
func Accelerated() (avx512, avx2 *Set) { return nil, nil }
