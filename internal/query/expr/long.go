package expr

import (
	"cmp"
	"math"
	"math/big"
)

// A long number is a float that has its every digit in its text. Only precise.go makes one.

// mostBits bounds the terms of a long number. It fits the range of a float.
const mostBits = 1100

func (v Value) isLong() bool { return v.denominator == formFloat && v.text != "" }

// rat returns nil for anything but a fraction or a long number.
func (v Value) rat() *big.Rat {
	if v.denominator > 0 {
		return big.NewRat(v.numerator, v.denominator)
	}
	r := new(big.Rat)
	if !v.isLong() || r.GobDecode([]byte(v.text)) != nil {
		return nil
	}
	return r
}

func bitsOf(r *big.Rat) int { return max(r.Num().BitLen(), r.Denom().BitLen()) }

// fromRat returns a fraction or a long number, or NULL beyond the range of a float.
func fromRat(r *big.Rat) Value {
	if bitsOf(r) < 64 {
		return Value{numerator: r.Num().Int64(), denominator: r.Denom().Int64()}
	}
	nearest, _ := r.Float64()
	v := Real(nearest)
	if digits, err := r.GobEncode(); err == nil && !v.IsNull() {
		v.text = string(digits)
	}
	return v
}

func compareLong(a, b Value) int {
	const apart = 1e-15
	if a != b && math.Abs(a.Float()-b.Float()) <= apart*math.Abs(a.Float()) {
		if x, y := a.rat(), b.rat(); x != nil && y != nil {
			return x.Cmp(y)
		}
	}
	return cmp.Compare(a.Float(), b.Float())
}

type exactFunction func(a, b *big.Rat) *big.Rat

// A divisor is never 0 here, since the plain result would have been NULL.
var exactFunctions = map[*Function]exactFunction{
	Plus:  func(a, b *big.Rat) *big.Rat { return new(big.Rat).Add(a, b) },
	Minus: func(a, b *big.Rat) *big.Rat { return new(big.Rat).Sub(a, b) },
	Times: func(a, b *big.Rat) *big.Rat { return new(big.Rat).Mul(a, b) },
	Over:  func(a, b *big.Rat) *big.Rat { return new(big.Rat).Quo(a, b) },

	ofOneNumber["floor"].Function:   floorRat,
	ofOneNumber["ceil"].Function:    ceilRat,
	ofOneNumber["ceiling"].Function: ceilRat,
	ofOneNumber["trunc"].Function:   truncateRat,
	ofOneNumber["sign"].Function:    func(a, _ *big.Rat) *big.Rat { return big.NewRat(int64(a.Sign()), 1) },

	toWhole:    roundRat,
	roundAt:    atRatPlaces(roundRat),
	truncateAt: atRatPlaces(truncateRat),
	quotient:   quotientRat,
	remainder: func(a, b *big.Rat) *big.Rat {
		return new(big.Rat).Sub(a, new(big.Rat).Mul(quotientRat(a, b), b))
	},
}

func floorRat(a, _ *big.Rat) *big.Rat {
	return new(big.Rat).SetInt(new(big.Int).Div(a.Num(), a.Denom()))
}

func ceilRat(a, _ *big.Rat) *big.Rat { return new(big.Rat).Neg(floorRat(new(big.Rat).Neg(a), nil)) }

func truncateRat(a, _ *big.Rat) *big.Rat {
	return new(big.Rat).SetInt(new(big.Int).Quo(a.Num(), a.Denom()))
}

func quotientRat(a, b *big.Rat) *big.Rat { return truncateRat(new(big.Rat).Quo(a, b), nil) }

func roundRat(a, _ *big.Rat) *big.Rat {
	return truncateRat(new(big.Rat).Add(a, big.NewRat(int64(a.Sign()), 2)), nil)
}

func atRatPlaces(round exactFunction) exactFunction {
	return func(a, b *big.Rat) *big.Rat {
		const mostPlaces = 300
		places, _ := b.Float64()
		unit := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(min(math.Abs(places), mostPlaces))), nil))
		if places < 0 {
			unit.Inv(unit)
		}
		return new(big.Rat).Quo(round(new(big.Rat).Mul(a, unit), nil), unit)
	}
}

// raiseRat takes a whole exponent, which is not negative if a is 0.
func raiseRat(a, b *big.Rat) *big.Rat {
	times := new(big.Int).Abs(b.Num())
	result := new(big.Rat).SetFrac(new(big.Int).Exp(a.Num(), times, nil), new(big.Int).Exp(a.Denom(), times, nil))
	if b.Sign() < 0 {
		result.Inv(result)
	}
	return result
}
