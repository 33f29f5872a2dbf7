package privacy

import (
	"math"
	"math/big"
	"math/bits"
)

// Int128 is a signed integer in two's complement. It holds a cell, exact or
// noisy: sums of squares and their noise both outgrow 64 bits.
type Int128 struct {
	High int64
	Low  uint64
}

// Int128Of widens an integer.
func Int128Of(value int64) Int128 { return Int128{value >> 63, uint64(value)} }

// NearestInt128 rounds a number below 2^127 in size. Ties go to even, so that they cancel out.
func NearestInt128(value float64) Int128 {
	if math.Abs(value) < 0x1p62 {
		return Int128Of(int64(math.RoundToEven(value)))
	}
	high := math.Floor(value / 0x1p64)
	return Int128{int64(high), uint64(value - float64(high*0x1p64))}
}

// Add returns a + b.
func (a Int128) Add(b Int128) Int128 {
	low, carry := bits.Add64(a.Low, b.Low, 0)
	return Int128{a.High + b.High + int64(carry), low}
}

// Float64 returns a to within rounding, and exactly if it is below 2^53 in size.
func (a Int128) Float64() float64 {
	// Reading Low as signed keeps small negative numbers from cancelling.
	return float64(float64(a.High+int64(a.Low>>63))*0x1p64) + float64(int64(a.Low))
}

// Big returns a exactly.
func (a Int128) Big() *big.Int {
	value := big.NewInt(a.High)
	return value.Add(value.Lsh(value, 64), new(big.Int).SetUint64(a.Low))
}
