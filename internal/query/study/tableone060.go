package study

import "ration/internal/cohort"

// newTableOne060 rounds a number before it takes its mean, and guesses at its tails.
func newTableOne060(c *call) Method { return c.tableOne(false) }

// addSquare060 returns the coordinate of a number's square.
func (t *tableOne) addSquare060(c *characteristic, steps *cohort.Expr) coordinate {
	fromMiddle := apply(cohort.Subtract, apply(cohort.Multiply, steps, number(2)), number(c.steps))
	squared := t.addValue(apply(cohort.Multiply, fromMiddle, fromMiddle), c.steps*c.steps)
	return coordinate{value: squared, weight: 2 * c.squareWeight(), offset: -c.steps * c.steps * c.squareWeight()}
}

func (c *characteristic) squareWeight() int64 { return one / 2 / (c.steps * c.steps) }

// kurtosisOf guesses that of a number in a range from −½ to ½. It is a beta distribution's with the same mean and variance,
// which has a long tail if the mean is near an end, or else a normal one's.
func kurtosisOf(mean, variance float64) float64 {
	const normal = 3
	widest := 0.25 - square(mean)
	if !(variance > 0 && widest > 0) {
		return normal
	}
	size := max(0, widest/variance-1)
	return normal + max(0, 6*(float64(4*square(mean)*(size+1)/widest)-(size+2))/((size+2)*(size+3)))
}
