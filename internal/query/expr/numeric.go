package expr

import (
	"math"
	"math/big"
	"strconv"
	"strings"

	"ration/internal/portable"
)

// A numeric is a decimal, so 25 ^ 1.5 is 125 and not the float below it. The functions here keep a
// float's error out of numerics, where it would move the rows on a boundary.

const numericDigits = 15

var (
	// ToNumeric keeps 15 digits of a float, as PostgreSQL does.
	ToNumeric = unary(func(v Value) Value { return toDigits(v, numericDigits) }, always)

	numericPower = &Function{apply: raiseNumeric, monotone: power.monotone}
	floatPower   = &Function{apply: raiseFloat, monotone: power.monotone}
	// shortened is for the result of a root or a logarithm.
	shortened   = unary(shorten, always)
	exactToText = &Function{apply: formatExactly}
)

func toDigits(v Value, digits int) Value {
	if size := math.Abs(v.Float()); size > 1e308 || size > 0 && size < 1e-307 {
		return v // at the ends of a float's range, strconv takes a hundred times as long
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v.Float(), 'e', digits-1, 64), 64)
	decimal, _ := parseNumber(strconv.FormatFloat(rounded, 'e', -1, 64))
	return decimal
}

// readNumber takes no exponent of three digits, with which a few bytes could be as slow to read as hundreds.
func readNumber(v Value) Value {
	text := strings.TrimSpace(v.text)
	if at := strings.LastIndexAny(text, "eE"); at >= 0 && len(strings.TrimLeft(text[at+1:], "+-0")) > 2 {
		return Null
	}
	number, _ := parseNumber(text)
	return number
}

// shorten returns the short decimal that a float stands for, if only rounding can have parted them.
func shorten(v Value) Value {
	const digits, rounding = 12, 1e-14
	if v.denominator != formFloat {
		return v
	}
	short := toDigits(v, digits)
	return pick(math.Abs(short.Float()-v.Float()) <= rounding*math.Abs(v.Float()), short, v)
}

// raiseNumeric is exact for a whole exponent, for as long as the result fits a fraction.
func raiseNumeric(base, exponent Value) Value {
	const mostFactors = 62
	if exponent.denominator == 1 && magnitude(exponent.numerator) <= mostFactors {
		result := Whole(1)
		for left := magnitude(exponent.numerator); left > 0 && result.denominator > 0; left-- {
			result = Multiply(result, base)
		}
		if result.denominator > 0 {
			return pick(exponent.numerator < 0, Divide(Whole(1), result), result)
		}
	}
	return shorten(Real(portable.Pow(base.Float(), exponent.Float())))
}

// raiseFloat gives a whole number's power exactly if that is whole too, as C's pow does. Only an
// exponent that is a short binary fraction can have such a power.
func raiseFloat(base, exponent Value) Value {
	isWhole := func(f float64) bool { return f == math.Floor(f) }
	result := raise(base, exponent)
	if isWhole(exponent.Float()) || !isWhole(1024*exponent.Float()) || !isWhole(base.Float()) {
		return result
	}
	short := shorten(result).Float()
	return pick(isWhole(short), Real(short), result)
}

// formatExactly is formatNumber with every digit of a fraction.
func formatExactly(v, places Value) Value {
	if v.denominator < 0 {
		return formatNumber(v, places)
	}
	return String(big.NewRat(v.numerator, v.denominator).FloatString(int(places.Int())))
}
