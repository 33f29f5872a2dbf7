package bucket

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPackedCodesOfAnyWidthAreReadBackAndCutOnesRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for width := range 33 {
		for count := range 20 {
			codes := make([]uint32, count)
			for i := range codes {
				codes[i] = uint32(random.Uint64N(1 << width))
			}
			data := append(appendPacked(slices.Repeat([]byte{0xff}, 200)[:0], codes), make([]byte, packedSlack)...)
			if d := (decoder{rest: data}); !slices.Equal(d.packed(count), codes) || len(d.rest) != packedSlack {
				t.Fatalf("%d codes of %d bits changed", count, width)
			}
			if d := (decoder{rest: data[:len(data)-1]}); d.packed(count) != nil || !d.failed {
				t.Fatalf("%d codes of %d bits were read from too few bytes", count, width)
			}
		}
	}
}
