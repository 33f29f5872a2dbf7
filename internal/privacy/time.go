package privacy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"
)

// A scan's time is one more count, and its noise is jitter that the node adds by working on for a
// random while. Less jitter wastes less of the processor and costs more budget, so a job takes as
// little as TimeShare of its charge pays for, within these limits. See journal/scan-time.md.
const (
	// MostJitter sets the least that a job can cost. A mean with conditions, over three years of a
	// patient's days, needs this much to run at ρ = 0.001.
	MostJitter = 64 * time.Microsecond
	// leastJitter is too short to be worth shortening.
	leastJitter = 2 * time.Microsecond
	TimeShare   = 1.0 / timeParts
	timeParts   = 100
)

// TimePrice returns the least part of a charge that pays for a scan's time, if one
// patient-day can move that by shift. It is what a Gaussian measure costs with MostJitter
// as its noise. That measure has one cell, so days is its Sensitivity.Days: all that a
// patient can have in the job's range.
func TimePrice(shift time.Duration, days int) Rho {
	ratio := float64(shift) / float64(MostJitter)
	return roundUp(float64(max(1, days)) * ratio * ratio / 2)
}

// TimePart returns the part of a cost that pays for time, given the least.
func TimePart(least, cost Rho) Rho {
	const most = Rho(MostJitter/leastJitter) * Rho(MostJitter/leastJitter)
	return max(least, min(cost/timeParts, most*min(least, MaxRho/most)))
}

// WithTime returns a cost that leaves at least forNoise beside its TimePart.
func WithTime(least, forNoise Rho) Rho {
	return forNoise + TimePart(least, forNoise+forNoise/(timeParts-1)+1)
}

// Jitter returns the standard deviation that a cost's TimePart pays for.
func Jitter(least, cost Rho) time.Duration {
	return time.Duration(math.Ceil(float64(MostJitter) * math.Sqrt(float64(least)/float64(TimePart(least, cost)))))
}

// Blur draws a time by which to lengthen some work. One draw in 4,000 is negative, and is cut to 0.
func Blur(jitter time.Duration) time.Duration {
	const meanJitters = 3.5
	return time.Duration(float64(jitter) * max(0, meanJitters+rand.NormFloat64()))
}

// TooLittle refuses an offer that would leave nothing for the noise.
type TooLittle struct {
	Name  string // of the cost that was offered: rho or epsilon
	Least string // a round amount that would run
}

func (e TooLittle) Error() string {
	return fmt.Sprintf("this offer does not cover what the query's running time can tell about a patient: "+
		"offer at least %s = %s, or ask for fewer aggregates, groups and columns", e.Name, e.Least)
}

// roundedAbove returns a number of two digits that is above a positive x.
func roundedAbove(x float64) string {
	unit := math.Pow10(int(math.Floor(math.Log10(x))) - 1)
	return strconv.FormatFloat(math.Floor(x/unit+1.01)*unit, 'g', 2, 64)
}

// epsilonFor returns the largest ε up to most whose charge is within rho.
func epsilonFor(limit Cap, rho Rho, most float64, measures []Sensitivity) float64 {
	low, high := 0.0, most
	for high-low > high*1e-12 {
		middle := (low + high) / 2
		if roundUp(limit.sharedCost(middle, measures)) <= rho {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}
