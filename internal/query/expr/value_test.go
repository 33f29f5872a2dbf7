package expr

import (
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestArithmeticIsExactOrClose(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (Value, *big.Rat) {
		numerator, denominator := int64(random.Uint64())>>(1+random.IntN(63)), 1+random.Int64()>>(1+random.IntN(70))
		return Fraction(numerator, denominator), big.NewRat(numerator, denominator)
	}
	for range 20_000 {
		a, x := draw()
		b, y := draw()
		if Compare(a, b) != x.Cmp(y) {
			t.Fatalf("%v and %v are out of order", x, y)
		}
		results := map[*big.Rat]Value{new(big.Rat).Add(x, y): Add(a, b), new(big.Rat).Mul(x, y): Multiply(a, b)}
		if y.Sign() != 0 {
			results[new(big.Rat).Quo(x, y)] = Divide(a, b)
		}
		results[new(big.Rat).SetInt(new(big.Int).Div(x.Num(), x.Denom()))] = Floor(a)
		for want, got := range results {
			approximate, _ := want.Float64()
			slack := 1e-15 * (max(approximate, -approximate) + max(a.Float(), -a.Float()))
			if numerator, denominator, exact := got.Exact(); exact && (numerator != want.Num().Int64() || denominator != want.Denom().Int64()) ||
				!(max(got.Float()-approximate, approximate-got.Float()) <= slack) {
				t.Fatalf("%v and %v give %+v, want %v", x, y, got, want)
			}
		}
	}
}

func TestDecimalsPrintAsFloatsDo(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 20_000 {
		units, places := (random.Int64N(2*ShortDigits-1)-ShortDigits+1)>>random.IntN(52), random.IntN(maxPlaces+1)
		want := strconv.FormatFloat(float64(units)/float64(PowerOfTen(places)), 'f', -1, 64)
		if got := string(AppendDecimal(nil, units, places)); got != want {
			t.Fatalf("%d at %d places: got %s, want %s", units, places, got, want)
		}
	}
}
