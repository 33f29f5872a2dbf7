package slab

import "ration/internal/lanes/circuit"

// A square is eight matrices of 64 by 64 bits, side by side.
type square [64]circuit.Vector

// transpose swaps bit j of word i with bit i of word j, in each matrix. It swaps blocks of 32 by 32 bits, then of 16 by 16,
// and so on down to single bits. It takes three of those steps at a time, on eight words that stay in registers.
func (s *square) transpose() {
	const low32, low16, low8 = 0x00000000ffffffff, 0x0000ffff0000ffff, 0x00ff00ff00ff00ff
	const low4, low2, low1 = 0x0f0f0f0f0f0f0f0f, 0x3333333333333333, 0x5555555555555555
	for i := range 8 {
		for m := range s[0] {
			a, e := swap(s[i][m], s[i+32][m], 32, low32)
			b, f := swap(s[i+8][m], s[i+40][m], 32, low32)
			c, g := swap(s[i+16][m], s[i+48][m], 32, low32)
			d, h := swap(s[i+24][m], s[i+56][m], 32, low32)
			a, c = swap(a, c, 16, low16)
			b, d = swap(b, d, 16, low16)
			s[i][m], s[i+8][m] = swap(a, b, 8, low8)
			s[i+16][m], s[i+24][m] = swap(c, d, 8, low8)
			e, g = swap(e, g, 16, low16)
			f, h = swap(f, h, 16, low16)
			s[i+32][m], s[i+40][m] = swap(e, f, 8, low8)
			s[i+48][m], s[i+56][m] = swap(g, h, 8, low8)
		}
	}
	for i := range 8 {
		r := (*[8]circuit.Vector)(s[8*i:])
		for m := range r[0] {
			a, e := swap(r[0][m], r[4][m], 4, low4)
			b, f := swap(r[1][m], r[5][m], 4, low4)
			c, g := swap(r[2][m], r[6][m], 4, low4)
			d, h := swap(r[3][m], r[7][m], 4, low4)
			a, c = swap(a, c, 2, low2)
			b, d = swap(b, d, 2, low2)
			r[0][m], r[1][m] = swap(a, b, 1, low1)
			r[2][m], r[3][m] = swap(c, d, 1, low1)
			e, g = swap(e, g, 2, low2)
			f, h = swap(f, h, 2, low2)
			r[4][m], r[5][m] = swap(e, f, 1, low1)
			r[6][m], r[7][m] = swap(g, h, 1, low1)
		}
	}
}

// swap exchanges the high block of each pair in a with the low one in b. Low marks the low blocks.
func swap(a, b uint64, size int, low uint64) (uint64, uint64) {
	differing := (a>>size ^ b) & low
	return a ^ differing<<size, b ^ differing
}
