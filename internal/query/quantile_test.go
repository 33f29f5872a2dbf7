package query

import (
	"math/rand/v2"
	"testing"

	"ration/internal/scan"
)

func TestBandsTileTheirCodes(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	for range 2000 {
		a, b := random.Uint32N(4e9)>>random.IntN(32), random.Uint32N(4e9)>>random.IntN(32)
		codes, most := scan.Span{First: min(a, b), Last: max(a, b)}, minBins+random.IntN(maxBins-minBins)
		key := bandedKey(codes, most, a%2 == 0)
		if b%2 == 0 && codes.Last-codes.First > uint32(most) {
			key = keyAround(random.Int64N(5e9)>>random.IntN(32), codes, most)
		}
		next, groups := min(key.Bands[0].First, codes.First), uint32(0)
		for _, band := range key.Bands {
			if band.First != next || band.Group != groups || band.First%band.Width != 0 {
				t.Fatalf("%+v: bands %+v", codes, key.Bands)
			}
			next, groups = band.Last+1, groups+(band.Last-band.First)/band.Width+1
		}
		if next != codes.Last+1 || int(groups) != key.Groups || key.Groups > most {
			t.Fatalf("%+v in %d: %d buckets in %+v", codes, most, key.Groups, key.Bands)
		}
	}
}
