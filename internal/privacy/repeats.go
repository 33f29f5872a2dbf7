package privacy

import (
	"math"
	"time"
)

// A fault can have a job's rows scanned again, and each scan shows its time. So the scans divide the job's price of time
// by a series that adds up to 1: first among the job's computations, and then among the passes of each.
// journal/repeated-scans.md has the argument.
const firstShare = 15.0 / 16

// Shares is such a series. One charge's computations must all use the same, and so must one computation's passes.
type Shares func(number uint64) float64

// SharesOf060 has terms in proportion to 1/log₂(n+1) − 1/log₂(n+2), after the first.
func SharesOf060(number uint64) float64 {
	if number == 0 {
		return firstShare
	}
	n := float64(number)
	return (1 - firstShare) * math.Ln2 * math.Log1p(1/(n+1)) / (math.Log(n+1) * math.Log(n+2))
}

// NewestShares gives most of the rest to the second scan, which a lost zone causes for nearly every job under way.
func NewestShares(number uint64) float64 {
	const secondPart = 0.75
	switch number {
	case 0:
		return firstShare
	case 1:
		return secondPart * (1 - firstShare)
	}
	return (1 - secondPart) * SharesOf060(number-1)
}

// FirstJitter returns the jitter of the first pass of the first computation, given the one that the whole price pays for.
func FirstJitter(paid time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(paid) / firstShare)) // the root of both levels' shares
}

// RepeatJitter returns the jitter of the computation or the pass with some number, given that of number 0.
func RepeatJitter(first time.Duration, shareOf Shares, number uint64) time.Duration {
	const never = 1 << 55 // over a year, and far from an overflow
	return time.Duration(min(math.Ceil(float64(first)*math.Sqrt(firstShare/shareOf(number))), never))
}

// IsBrief reports whether a jitter is at most that of a first scan which has paid for BriefJitter.
func IsBrief(jitter time.Duration) bool { return jitter <= FirstJitter(BriefJitter) }
