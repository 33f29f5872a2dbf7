package answer

import "ration/internal/query/expr"

// Kind says how an aggregate is estimated.
type Kind uint8

const (
	Count Kind = iota
	Sum
	Mean
	Spread
	Quantile
)

// Function is what the spelling of a call says, apart from its argument.
type Function struct {
	Kind             Kind
	Patients         bool // Count: distinct patients, not rows
	Population, Root bool // Spread
	// For a Quantile.
	Discrete, Descending bool
	Fraction             float64
	Extreme              bool // MIN or MAX
}

// Aggregate says how one aggregate is estimated from the statistics.
type Aggregate struct {
	Function
	Bounds
	// Rows, Sum and Squares are indexes of statistics. A count has only Sum, and a sum uses Rows only if it is Centred.
	Rows, Sum, Squares int
	// Centred says that the statistic Sum adds up 2·units − (Low + High), and not the units themselves.
	Centred bool
	// RoundsDown is set for a centred sum of sampler 1.
	RoundsDown bool
	// Joint, unless it is 0, is how many intervals must hold together with this one, itself included.
	Joint int
	// Picked is set if noisy values pick the rows. Then Joint counts the intervals of every group.
	Picked bool
}

// Bounds limit an aggregate's argument. They follow from the schema and the query alone.
type Bounds struct {
	Low, High int64 // in units
	Scale     int64 // units in 1
	// Empty says that no row can have a value, so that there is no mean or percentile.
	Empty bool
}

// Units returns a value as the nearest whole number of units.
func (b Bounds) Units(v expr.Value) int64 {
	return expr.Round(expr.Multiply(v, expr.Whole(b.Scale))).Int()
}

// Places returns the decimal places that the units can tell apart.
func (b Bounds) Places() (places int) {
	for unit := b.Scale; unit >= 10; unit /= 10 {
		places++
	}
	return places
}
