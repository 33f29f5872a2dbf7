package privacy

import (
	"math"
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func TestExpBoundsHoldKnownDigits(t *testing.T) {
	// 1/e, cut after 50 places.
	want, _ := new(big.Rat).SetString("0.36787944117144232159552377016146086744581113103176")
	low, high := expBounds(big.NewRat(1, 1), 150)
	one := new(big.Int).Lsh(big.NewInt(1), 150)
	if new(big.Rat).SetFrac(low, one).Cmp(want) > 0 || new(big.Rat).SetFrac(high, one).Cmp(want) < 0 {
		t.Errorf("[%v, %v] misses 2^150/e", low, high)
	}
}

func TestExpBoundsAreTightAndNested(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		y := big.NewRat(rapid.Int64Min(0).Draw(t, "numerator"), rapid.Int64Min(1).Draw(t, "denominator"))
		low, high := expBounds(y, 40)
		fineLow, fineHigh := expBounds(y, 240)
		rounded, _ := y.Float64()
		want := math.Exp(-rounded) * 0x1p40
		if float64(low.Int64()) > want+0.01 || float64(high.Int64()) < want-0.01 || high.Int64()-low.Int64() > 2 {
			t.Fatalf("got [%v, %v], want around %v", low, high, want)
		}
		if low.Lsh(low, 200).Cmp(fineHigh) > 0 || high.Lsh(high, 200).Cmp(fineLow) < 0 {
			t.Fatal("the bounds at two precisions contradict each other")
		}
	})
}

func TestTiesDrawMoreBits(t *testing.T) {
	const draws = 4000
	whole, chance := math.Modf(0x1p40 / math.E)
	accepted, random := 0, NewStream(NewSeed())
	for range draws {
		if acceptExactly(Noise{Laplace, 1, 1, 0}, Int128Of(-1), 0, uint64(whole), random) {
			accepted++
		}
	}
	checkFrequency(t, "accepted ties", accepted, draws, chance)
}
