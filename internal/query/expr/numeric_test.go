package expr

import (
	"math"
	"testing"
)

// Reading the digits of such a float takes a hundred times as long as the plan allows for.
func TestFloatsAtTheEndsOfTheRangeAreNotReadAsText(t *testing.T) {
	for _, f := range []float64{2.2250738585072004e-308, -1.2345678901234567e-308, math.MaxFloat64} {
		if got := toDigits(Real(f), 15); got != Real(f) {
			t.Errorf("%g became %v", f, got)
		}
	}
	for text, isNull := range map[string]bool{"1e-320": true, "2E+308": true, " 1.5e-99 ": false, "25e007": false} {
		if got := textToNumber.apply(String(text), Null); got.IsNull() != isNull {
			t.Errorf("%q became %v", text, got)
		}
	}
}
