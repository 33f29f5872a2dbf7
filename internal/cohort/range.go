package cohort

import "fmt"

// ErrOverflow says that a value could pass MaxValue.
var ErrOverflow = fmt.Errorf("%w: a number in it could have over 18 digits", ErrTooLarge)

// A Range bounds the values of an expression, whatever the rows are.
type Range struct {
	Least, Most int64 // of the values that are not Null
	Nullable    bool
}

// RangeOf returns the range that Check finds for arithmetic, a division, Coalesce, Least or Greatest of two
// arguments, or for MonthOf or FirstDayOf of the first. The result may pass MaxValue, and the arguments must not.
func RangeOf(kind Kind, a, b Range) Range {
	x, y := between(a.Least, a.Most, a.Nullable), between(b.Least, b.Most, b.Nullable)
	var f facts
	switch kind {
	case Add, Subtract, Multiply:
		f = arithmeticFacts(kind, x, y)
	case Divide, FloorDivide, Remainder:
		f = divisionFacts(kind, x, y)
	case MonthOf, FirstDayOf:
		f = calendarFacts(kind, x)
	default:
		f = preferenceFacts(kind, x, y)
	}
	return Range{f.least, f.most, f.nullable}
}
