package privacy

import (
	"math"
	"time"
)

// A fault can have a job's rows scanned again, and each scan shows its time. So the scans divide the job's price of time
// by a series that adds up to 1: first among the job's computations, and then among the passes of each.
// journal/repeated-scans.md has the argument.
const firstShare = 15.0 / 16

// shareOf returns a term of the series. After the first, it is in proportion to 1/log₂(n+1) − 1/log₂(n+2).
func shareOf(number uint64) float64 {
	if number == 0 {
		return firstShare
	}
	n := float64(number)
	return (1 - firstShare) * math.Ln2 * math.Log1p(1/(n+1)) / (math.Log(n+1) * math.Log(n+2))
}

// FirstJitter returns the jitter of the first pass of the first computation, given the one that the whole price pays for.
func FirstJitter(paid time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(paid) / firstShare)) // the root of both levels' shares
}

// RepeatJitter returns the jitter of the computation or the pass with some number, given that of number 0.
func RepeatJitter(first time.Duration, number uint64) time.Duration {
	const never = 1 << 55 // over a year, and far from an overflow
	return time.Duration(min(math.Ceil(float64(first)*math.Sqrt(firstShare/shareOf(number))), never))
}

// IsBrief reports whether a jitter is at most that of a first scan which has paid for BriefJitter.
func IsBrief(jitter time.Duration) bool { return jitter <= FirstJitter(BriefJitter) }
