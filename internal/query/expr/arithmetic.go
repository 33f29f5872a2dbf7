package expr

// The further functions that a patient's program computes by integer arithmetic, and not from a table of their values.
var (
	Quotient, Remainder       = quotient, remainder
	Larger, Smaller           = larger, smaller
	AddDays, AddMonths        = addDays, addMonths
	FirstOfMonth, WithinMonth = firstOfMonth, withinMonth

	RoundDown, RoundUp = ofOneNumber["floor"].Function, ofOneNumber["ceil"].Function
	ToWhole, RoundAt   = toWhole, roundAt

	// These are tabulated, but a program must know where their steps are.
	Sign, Truncate          = ofOneNumber["sign"].Function, ofOneNumber["trunc"].Function
	TruncateAt, RoundToEven = truncateAt, roundToEven

	// Shortened changes only a float's last digits.
	Shortened = shortened
)
