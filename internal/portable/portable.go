// Package portable has the mathematical functions that an answer may depend on.
// They give the same bits on every processor, which package math does not promise:
// its Exp differs even between x86 chips. A charged job may be computed twice, and
// a last bit could change a retry's bytes, or move a row to another group.
//
// They use only operations that IEEE 754 defines exactly. A compiler may fuse a
// product with a sum, so each such pair is an explicit math.FMA here, and elsewhere
// the product is rounded by writing float64(a*b).
package portable

import "math"

// ln 2 in two parts, the first of which has only 32 significant bits.
const (
	ln2High = 0x1.62e42feep-1
	ln2Low  = math.Ln2 - ln2High
)

// Exp returns e^x, to about a unit in the last place.
func Exp(x float64) float64 {
	const overflow, underflow = 710, -746
	switch {
	case math.IsNaN(x):
		return x
	case x > overflow:
		return math.Inf(1)
	case x < underflow:
		return 0
	}
	twos := math.Round(x * math.Log2E)
	rest := math.FMA(-twos, ln2Low, math.FMA(-twos, ln2High, x))
	return math.Ldexp(math.FMA(rest, expSeries(rest), 1), int(twos))
}

// Expm1 returns e^x − 1, accurately even for a tiny x.
func Expm1(x float64) float64 {
	if math.Abs(x) <= math.Ln2/2 {
		return float64(x * expSeries(x))
	}
	return Exp(x) - 1
}

// expSeries returns (e^x − 1)/x, for x within ±(ln 2)/2.
func expSeries(x float64) float64 {
	const terms = 14 // the next is below 2^−60
	sum := 1.0
	for n := terms; n >= 2; n-- {
		sum = math.FMA(sum, x/float64(n), 1)
	}
	return sum
}

// Log returns the natural logarithm of x, to about a unit in the last place.
func Log(x float64) float64 {
	switch {
	case x == 0:
		return math.Inf(-1)
	case x < 0:
		return math.NaN()
	case math.IsNaN(x) || math.IsInf(x, 1):
		return x
	}
	fraction, exponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = math.Ldexp(fraction, 1), exponent-1
	}
	// With f = fraction − 1 and s = f/(2 + f), ln(1 + f) is 2s + 2s³/3 + 2s⁵/5 + …,
	// and 2s is f − s·f.
	const lastPower = 23 // the next term is below 2^−60
	f := fraction - 1
	s := f / (2 + f)
	square, series := s*s, 0.0
	for power := lastPower; power >= 3; power -= 2 {
		series = math.FMA(series, square, 2/float64(power))
	}
	log := math.FMA(s, math.FMA(series, square, -f), f)
	return math.FMA(float64(exponent), ln2High, math.FMA(float64(exponent), ln2Low, log))
}

// Pow returns x^y.
func Pow(x, y float64) float64 {
	// In these cases math.Pow takes only products and square roots.
	whole, fraction := math.Modf(y)
	if fraction == 0 || math.Abs(y) == 0.5 || x <= 0 || math.IsInf(x, 0) || math.IsInf(y, 0) {
		return math.Pow(x, y)
	}
	return float64(math.Pow(x, whole) * Exp(fraction*Log(x)))
}

// Hypot returns √(a² + b²), for squares that do not overflow.
func Hypot(a, b float64) float64 { return math.Sqrt(math.FMA(a, a, b*b)) }
