package privacy

import (
	"math"
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func TestInt128AgreesWithBigInt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := Int128{rapid.Int64Range(-1<<62, 1<<62).Draw(t, "high"), rapid.Uint64().Draw(t, "low")}
		b := rapid.Int64().Draw(t, "b")
		got, want := a.Add(Int128Of(b)), new(big.Int).Add(a.Big(), big.NewInt(b))
		if rounded, _ := want.Float64(); got.Big().Cmp(want) != 0 || math.Abs(got.Float64()-rounded) > 0x1p-51*math.Abs(rounded) {
			t.Fatalf("got %v (%v), want %v", got.Big(), got.Float64(), want)
		}
	})
}
