package expr

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"ration/internal/portable"
)

// Function is an operation on one or two values, neither of them NULL.
type Function struct {
	onlyOn *Node // see Computed.OnlyOn
	apply  func(a, b Value) Value
	// monotone reports whether, within the ranges, apply is monotone in each
	// argument. Nil means never.
	monotone func(a, b Range) bool
	// Periodic marks a function of a date that is constant over a calendar
	// period, such as a week.
	Periodic bool
	// results, unless it is nil, is a variable that can hold every result. See ComputedFunction.
	results *Node
	// span, unless it is nil, returns a range that holds every result.
	span func() Range
	// name stands for a function that is made for one query, and steps is its work beyond the usual.
	name  string
	steps int
	// twin, unless it is nil, takes its place from Sampler060 on. See twin.go.
	twin *Function
}

func always(a, b Range) bool { return true }

func divisorIsNotZero(_, b Range) bool { return b.Low.Float() > 0 || b.High.Float() < 0 }

func secondIsFixed(_, b Range) bool { return b.Low == b.High }

func unary(f func(Value) Value, monotone func(a, b Range) bool) *Function {
	return &Function{apply: func(a, _ Value) Value { return f(a) }, monotone: monotone}
}

func increasing(f func(float64) float64) *Function {
	return unary(func(v Value) Value { return Real(f(v.Float())) }, always)
}

// The functions that a planner may want to recognise.
var (
	Not     = unary(func(v Value) Value { return Bool(!v.IsTrue()) }, always)
	Less    = &Function{apply: func(a, b Value) Value { return Bool(Compare(a, b) < 0) }, monotone: always}
	AtMost  = &Function{apply: func(a, b Value) Value { return Bool(Compare(a, b) <= 0) }, monotone: always}
	Plus    = &Function{apply: Add, monotone: always}
	Minus   = &Function{apply: Subtract, monotone: always}
	Times   = &Function{apply: Multiply, monotone: always}
	Over    = &Function{apply: Divide, monotone: divisorIsNotZero}
	ToFloat = unary(func(v Value) Value { return Real(v.Float()) }, always)
	Like    = &Function{apply: func(a, b Value) Value { return Bool(like(a.text, b.text)) }}

	// ToNearestFloat is ToFloat for a number with many places.
	ToNearestFloat = unary(nearestFloat, always)
)

var (
	quotient  = &Function{apply: func(a, b Value) Value { return truncate(Divide(a, b)) }, monotone: divisorIsNotZero}
	remainder = &Function{apply: modulo}
	power     = &Function{apply: raise, monotone: func(a, _ Range) bool { return a.Low.Float() >= 0 }}
	larger    = &Function{apply: func(a, b Value) Value { return pick(Compare(a, b) > 0, a, b) }, monotone: always}
	smaller   = &Function{apply: func(a, b Value) Value { return pick(Compare(a, b) < 0, a, b) }, monotone: always}

	roundToEven = increasing(math.RoundToEven)
	roundAt     = &Function{apply: func(a, b Value) Value { return atPlaces(Round, a, b.Int()) }, monotone: secondIsFixed}
	truncateAt  = &Function{apply: func(a, b Value) Value { return atPlaces(truncate, a, b.Int()) }, monotone: secondIsFixed}
	toWhole     = unary(func(v Value) Value { return atPlaces(Round, v, 0) }, always)

	concatenate = &Function{apply: func(a, b Value) Value { return String(a.text + b.text) }}
	leading     = &Function{apply: func(a, b Value) Value { return String(a.text[:runeOffset(a.text, b.Int())]) }}
	trailing    = &Function{apply: lastRunes}
	after       = &Function{apply: func(a, b Value) Value { return String(a.text[runeOffset(a.text, b.Int()):]) }}
	lowerCase   = changeCase('A', 'Z')
	upperCase   = changeCase('a', 'z')
	length      = unary(func(v Value) Value { return Whole(int64(utf8.RuneCountInString(v.text))) }, nil)

	textToNumber  = unary(readNumber, nil)
	textToWhole   = unary(parseWhole, nil)
	textToBoolean = unary(parseBoolean, nil)
	booleanToText = unary(func(v Value) Value { return String(strconv.FormatBool(v.IsTrue())) }, nil)
	numberToText  = &Function{apply: formatNumber}
)

// ofOneNumber holds the functions that keep a numeric a numeric and make any
// other number a float.
var ofOneNumber = map[string]struct {
	*Function
	places int
}{
	"floor":   {unary(Floor, always), 0},
	"ceil":    {unary(ceiling, always), 0},
	"ceiling": {unary(ceiling, always), 0},
	"trunc":   {unary(truncate, always), 0},
	"round":   {toWhole, 0},
	"sign":    {unary(func(v Value) Value { return Whole(int64(Compare(v, Whole(0)))) }, always), 0},
	"sqrt":    {increasing(math.Sqrt), unknownPlaces},
	"exp":     {increasing(portable.Exp), unknownPlaces},
	"ln":      {increasing(portable.Log), unknownPlaces},
	"log":     {increasing(log10), unknownPlaces},
	"log10":   {increasing(log10), unknownPlaces},
}

// log10 is exact at the powers of ten, where FLOOR(LOG(x)) steps.
func log10(x float64) float64 {
	log := float64(portable.Log(x) * math.Log10E)
	if nearest := math.Round(log); x > 0 && math.Pow10(int(nearest)) == x {
		return nearest
	}
	return log
}

func pick(first bool, a, b Value) Value {
	if first {
		return a
	}
	return b
}

func modulo(a, b Value) Value {
	times := truncate(Divide(a, b))
	if times.IsNull() {
		return Null
	}
	return Subtract(a, Multiply(times, b))
}

func raise(base, exponent Value) Value {
	if base.denominator < 0 || exponent.denominator != 1 || exponent.numerator < 0 || exponent.numerator > 8 {
		return Real(portable.Pow(base.Float(), exponent.Float()))
	}
	result := Whole(1)
	for range exponent.numerator {
		result = Multiply(result, base)
	}
	return result
}

// runeOffset returns where text's first count characters end. A negative count
// leaves that many over.
func runeOffset(text string, count int64) int {
	if count < 0 {
		count = max(0, count+int64(utf8.RuneCountInString(text)))
	}
	for offset := range text {
		if count--; count < 0 {
			return offset
		}
	}
	return len(text)
}

func lastRunes(text, count Value) Value {
	if count.Int() == 0 {
		return String("")
	}
	return String(text.text[runeOffset(text.text, -count.Int()):])
}

// changeCase flips the case of a range of letters. As under PostgreSQL's C
// collation, only ASCII has case.
func changeCase(first, last rune) *Function {
	return unary(func(v Value) Value {
		return String(strings.Map(func(r rune) rune {
			if first <= r && r <= last {
				return r ^ 0x20
			}
			return r
		}, v.text))
	}, nil)
}

// IsLike is LIKE, or with ignoreCase ILIKE, for a pattern that need not be a constant.
func IsLike(text, pattern Value, ignoreCase bool) bool {
	if ignoreCase {
		text, pattern = lowerCase.apply(text, Null), lowerCase.apply(pattern, Null)
	}
	return like(text.text, pattern.text)
}

// like matches a LIKE pattern. Only the latest % ever needs to be retried.
func like(text, pattern string) bool {
	retryText, retryPattern, canRetry := "", "", false
	skipRune := func(s string) string { _, size := utf8.DecodeRuneInString(s); return s[size:] }
	for text != "" {
		switch {
		case pattern == "%":
			return true
		case strings.HasPrefix(pattern, "%"):
			pattern = pattern[1:]
			retryText, retryPattern, canRetry = text, pattern, true
		case strings.HasPrefix(pattern, "_"):
			text, pattern = skipRune(text), pattern[1:]
		case len(pattern) > 1 && pattern[0] == '\\' && pattern[1] == text[0]:
			text, pattern = text[1:], pattern[2:]
		case pattern != "" && pattern[0] != '\\' && pattern[0] == text[0]:
			text, pattern = text[1:], pattern[1:]
		case canRetry:
			retryText = skipRune(retryText)
			text, pattern = retryText, retryPattern
		default:
			return false
		}
	}
	return strings.TrimLeft(pattern, "%") == ""
}

func parseWhole(v Value) Value {
	whole, err := strconv.ParseInt(strings.TrimSpace(v.text), 10, 63)
	return pick(err == nil, Whole(whole), Null)
}

func parseBoolean(v Value) Value {
	switch strings.ToLower(strings.TrimSpace(v.text)) {
	case "t", "true", "y", "yes", "on", "1":
		return Bool(true)
	case "f", "false", "n", "no", "off", "0":
		return Bool(false)
	}
	return Null
}

// formatNumber pads a number to at least the given decimal places.
func formatNumber(v, places Value) Value {
	text := string(AppendNumber(nil, v))
	_, fraction, hasPoint := strings.Cut(text, ".")
	if missing := int(places.Int()) - len(fraction); missing > 0 {
		if !hasPoint {
			text += "."
		}
		text += strings.Repeat("0", missing)
	}
	return String(text)
}
