package expr

import (
	"cmp"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"ration/internal/canonical"
)

// Value is NULL, a text, an exact fraction or a float. Booleans are 0 and 1
// and dates are day numbers: only a Node's Type tells them from integers.
//
// Fractions are in lowest terms and floats are finite, so equal values of one
// form are ==. Arithmetic that outgrows 64 bits goes on in floats.
type Value struct {
	text        string
	numerator   int64 // or a float's bits
	denominator int64 // or one of the forms below
}

const (
	formNull  = 0
	formFloat = -1
	formText  = -2
)

// Null is the zero Value.
var Null Value

// Whole returns an integer.
func Whole(n int64) Value { return Value{numerator: n, denominator: 1} }

// Fraction returns an exact quotient. The denominator must be positive.
func Fraction(numerator, denominator int64) Value {
	if common := GCD(numerator, denominator); common > 1 {
		numerator, denominator = numerator/common, denominator/common
	}
	return Value{numerator: numerator, denominator: denominator}
}

// Real returns a float, or NULL in place of an infinity or NaN.
func Real(f float64) Value {
	if math.IsInf(f, 0) || math.IsNaN(f) {
		return Null
	}
	if f == 0 {
		f = 0 // not −0
	}
	return Value{numerator: int64(math.Float64bits(f)), denominator: formFloat}
}

// String returns a text.
func String(text string) Value { return Value{text: text, denominator: formText} }

// Bool returns true or false.
func Bool(b bool) Value {
	if b {
		return Whole(1)
	}
	return Whole(0)
}

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.denominator == formNull }

// IsTrue reports whether a boolean is true, rather than false or NULL.
func (v Value) IsTrue() bool { return v.numerator == 1 }

// Text returns the content of a text.
func (v Value) Text() string { return v.text }

// Exact returns the terms of a fraction, or false if v is not one.
func (v Value) Exact() (numerator, denominator int64, ok bool) {
	return v.numerator, v.denominator, v.denominator > 0
}

// Float returns a number as a float.
func (v Value) Float() float64 {
	if v.denominator == formFloat {
		return math.Float64frombits(uint64(v.numerator))
	}
	return float64(v.numerator) / float64(v.denominator)
}

// Int returns a whole number, limited to a range in which sums cannot overflow.
func (v Value) Int() int64 {
	const limit = 1 << 60
	if v.denominator == 1 {
		return min(max(v.numerator, -limit), limit)
	}
	return int64(min(max(v.Float(), -limit), limit))
}

// Compare orders two values of one type. Text is ordered by its bytes, and
// NULL comes last.
func Compare(a, b Value) int {
	switch {
	case a.denominator == b.denominator && a.denominator >= formNull:
		return cmp.Compare(a.numerator, b.numerator)
	case a.IsNull():
		return 1
	case b.IsNull():
		return -1
	case a.denominator == formText:
		return strings.Compare(a.text, b.text)
	case a.denominator > 0 && b.denominator > 0:
		if order := cmp.Compare(a.Float(), b.Float()); order != 0 && max(magnitude(a.numerator), magnitude(b.numerator), uint64(a.denominator), uint64(b.denominator)) < 1<<53 {
			return order // both quotients are correctly rounded, so they cannot swap
		}
		return compareFractions(a, b)
	case a.isLong() || b.isLong():
		return compareLong(a, b)
	}
	return cmp.Compare(a.Float(), b.Float())
}

// CompareInOrder is Compare for a term of ORDER BY.
func CompareInOrder(a, b Value, descending, nullsFirst bool) int {
	reversed := descending
	if a.IsNull() || b.IsNull() {
		reversed = nullsFirst
	}
	if reversed {
		return Compare(b, a)
	}
	return Compare(a, b)
}

// compareFractions multiplies each numerator by the other denominator, in 128 bits.
func compareFractions(a, b Value) int {
	sign, otherSign := cmp.Compare(a.numerator, 0), cmp.Compare(b.numerator, 0)
	if sign != otherSign {
		return cmp.Compare(sign, otherSign)
	}
	high, low := bits.Mul64(magnitude(a.numerator), uint64(b.denominator))
	otherHigh, otherLow := bits.Mul64(magnitude(b.numerator), uint64(a.denominator))
	return sign * cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
}

func magnitude(n int64) uint64 {
	if n < 0 {
		return -uint64(n)
	}
	return uint64(n)
}

// GCD returns the greatest common divisor of n and a positive number.
func GCD(n, positive int64) int64 {
	if positive == 1 {
		return 1
	}
	a, b := uint64(positive), magnitude(n)%uint64(positive)
	twos := bits.TrailingZeros64(a | b)
	for a >>= bits.TrailingZeros64(a); b != 0; a, b = min(a, b), max(a, b)-min(a, b) {
		b >>= bits.TrailingZeros64(b)
	}
	return int64(a << twos)
}

// product multiplies, unless the result would be too large to add to another.
func product(a, b int64) (int64, bool) {
	high, low := bits.Mul64(magnitude(a), magnitude(b))
	return a * b, high == 0 && low < 1<<62
}

// Add returns a + b. Like the rest of the arithmetic, it takes no NULL.
func Add(a, b Value) Value {
	if a.denominator == 1 && b.denominator == 1 && magnitude(a.numerator)|magnitude(b.numerator) < 1<<61 {
		return Whole(a.numerator + b.numerator)
	}
	if a.denominator > 0 && b.denominator > 0 {
		common := GCD(a.denominator, b.denominator)
		left, leftFits := product(a.numerator, b.denominator/common)
		right, rightFits := product(b.numerator, a.denominator/common)
		if denominator, fits := product(a.denominator, b.denominator/common); fits && leftFits && rightFits {
			return Fraction(left+right, denominator)
		}
	}
	return Real(a.Float() + b.Float())
}

// Subtract returns a − b.
func Subtract(a, b Value) Value { return Add(a, Multiply(b, Whole(-1))) }

// Multiply returns a × b.
func Multiply(a, b Value) Value {
	if a.denominator > 0 && b.denominator > 0 {
		numerator, numeratorFits := product(a.numerator, b.numerator)
		if denominator, fits := product(a.denominator, b.denominator); fits && numeratorFits {
			return Fraction(numerator, denominator)
		}
	}
	return Real(a.Float() * b.Float())
}

// Divide returns a ÷ b, or NULL if b is 0.
func Divide(a, b Value) Value {
	switch {
	case b.denominator > 0 && a.denominator > 0 && b.numerator > 0:
		return Multiply(a, Value{numerator: b.denominator, denominator: b.numerator})
	case b.denominator > 0 && a.denominator > 0 && -b.numerator > 0:
		return Multiply(a, Value{numerator: -b.denominator, denominator: -b.numerator})
	}
	return Real(a.Float() / b.Float())
}

// Floor returns the largest whole number that is not above v.
func Floor(v Value) Value {
	switch {
	case v.IsNull():
		return Null
	case v.denominator == formFloat:
		return Real(math.Floor(v.Float()))
	case v.numerator%v.denominator < 0:
		return Whole(v.numerator/v.denominator - 1)
	}
	return Whole(v.numerator / v.denominator)
}

func ceiling(v Value) Value { return Multiply(Floor(Multiply(v, Whole(-1))), Whole(-1)) }

func truncate(v Value) Value {
	if v.numerator < 0 { // a float's sign is its top bit too
		return ceiling(v)
	}
	return Floor(v)
}

// Round returns the nearest whole number. Halves go away from zero.
func Round(v Value) Value {
	switch {
	case v.denominator == 1:
		return v
	case v.denominator == formFloat:
		return Real(math.Round(v.Float()))
	case v.numerator < 0:
		return ceiling(Add(v, Fraction(-1, 2)))
	}
	return Floor(Add(v, Fraction(1, 2)))
}

// maxPlaces is the most decimal places whose unit fits a fraction.
const maxPlaces = 18

// PowerOfTen returns 10^places, for places up to 18.
func PowerOfTen(places int) int64 { return int64(math.Pow10(places)) }

// atPlaces applies a rounding to whole numbers at a decimal place instead.
func atPlaces(round func(Value) Value, v Value, places int64) Value {
	if places > maxPlaces {
		return v
	}
	unit := Real(math.Pow10(int(max(places, -300))))
	if places >= 0 {
		unit = Whole(PowerOfTen(int(places)))
	} else if places >= -maxPlaces {
		unit = Fraction(1, PowerOfTen(int(-places)))
	}
	scaled := Multiply(v, unit)
	if scaled.IsNull() {
		return v
	}
	if scaled = round(scaled); math.Abs(scaled.Float()) < 1<<53 {
		scaled = Whole(scaled.Int())
	}
	return Divide(scaled, unit)
}

// parseNumber reads a decimal number, with its count of places. It returns
// NULL for anything else.
func parseNumber(text string) (v Value, places int) {
	if whole, err := strconv.ParseInt(text, 10, 63); err == nil {
		return Whole(whole), 0
	}
	approximate, err := strconv.ParseFloat(text, 64)
	if err != nil || strings.ContainsAny(text, "xX_nN") {
		return Null, 0
	}
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(text), "e")
	exponent, _ := strconv.ParseInt(exponentText, 10, 16)
	whole, fraction, _ := strings.Cut(mantissa, ".")
	places = len(fraction) - int(exponent)
	digits, err := strconv.ParseInt(whole+fraction, 10, 63)
	switch {
	case err != nil || places > maxPlaces || places < -maxPlaces:
		return Real(approximate), unknownPlaces
	case places < 0:
		return Multiply(Whole(digits), Whole(PowerOfTen(-places))), 0
	}
	return Fraction(digits, PowerOfTen(places)), places
}

// ShortDigits bounds the whole numbers that are their own shortest form as a float.
const ShortDigits = 1e15

// AppendNumber writes a number in plain decimals, with the fewest digits that
// read back as the same float.
func AppendNumber(text []byte, v Value) []byte {
	if v.denominator == 1 && magnitude(v.numerator) < ShortDigits {
		return strconv.AppendInt(text, v.numerator, 10)
	}
	return canonical.AppendFloat(text, v.Float())
}

// AppendDecimal writes units ÷ 10^places as AppendNumber would, but faster.
// The units must be below ShortDigits in size.
func AppendDecimal(text []byte, units int64, places int) []byte {
	for ; places > 0 && units%10 == 0; places-- {
		units /= 10
	}
	if places == 0 {
		return strconv.AppendInt(text, units, 10)
	}
	var digits [maxPlaces + 4]byte
	at := len(digits)
	for size := magnitude(units); size > 0 || places >= 0; size, places = size/10, places-1 {
		if places == 0 {
			at--
			digits[at] = '.'
		}
		at--
		digits[at] = '0' + byte(size%10)
	}
	if units < 0 {
		text = append(text, '-')
	}
	return append(text, digits[at:]...)
}
