package study

// An opening has the sides on which an interval has no end.
type opening uint8

const (
	closed opening = 0
	below  opening = 1
	above  opening = 2
	both           = below | above
)

const (
	openNote      = "A term that is NULL, or whose interval lacks an end, nearly decides the outcome, nearly repeats other terms, or has too few patients or outcomes to stand clear of the noise."
	unsettledNote = "The fit did not settle. Its covariates nearly decide what it predicts, or too few patients differ in that to stand clear of the noise."
)

// apply opens a cell. With no end on either side, its value would mean nothing.
func (o opening) apply(c Cell) Cell {
	switch o {
	case below:
		c.Low = unknown.Low
	case above:
		c.High = unknown.High
	case both:
		return unknown
	}
	return c
}

// opposite returns the opening of an interval's negative.
func (o opening) opposite() opening { return o&below<<1 | o&above>>1 }
