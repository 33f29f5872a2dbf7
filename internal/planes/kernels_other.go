//go:build arm64 || loong64 || ppc64le || riscv64

package planes

// Planes are read in place as words, so only little-endian processors are listed.

func availableKernels() []*kernels { return []*kernels{&portable} }
