package privacy

import (
	"fmt"
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func TestParseScaledAgreesWithBigRat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`[0-9]{1,22}(\.[0-9]{1,22})?(e[-+]?[0-3]?[0-9])?`).Draw(t, "text")
		places := rapid.IntRange(0, 12).Draw(t, "places")
		value, _ := new(big.Rat).SetString(text)
		power, _ := new(big.Rat).SetString(fmt.Sprint("1e", places))
		value.Mul(value, power)
		whole := new(big.Int).Quo(value.Num(), value.Denom())

		scaled, exact, ok := parseScaled(text, places)
		if ok != (whole.Cmp(big.NewInt(maxScaled)) <= 0) || ok && (scaled != whole.Int64() || exact != value.IsInt()) {
			t.Fatalf("got %d, exact %v, ok %v; want %v", scaled, exact, ok, value)
		}
	})
}
