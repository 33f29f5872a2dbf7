package privacy

import (
	"math"
	"math/rand/v2"
	"time"
)

// A delay is the noise of a scan's time: a random while for which a core works on after its last row.
// Its size is given as a jitter, the standard deviation of a Gaussian noise that would hide as much.
//
// A delay cannot be negative, so it is not Gaussian. It is a sum of exponential draws, which has a gamma
// distribution. That falls away so steeply near zero that a mean of four jitters is enough, where a
// Gaussian would need ten. docs/privacy.md has the proof, and delay_test.go computes its integrals.
const (
	delayDraws     = 12
	drawsPerJitter = 3
	// The proof holds at the order α if the jitter is at least leastMargin·(α + 3) times
	// the most that a whole patient can move the time.
	leastMargin = 20
	// A delay loses 98.3% of its price at most. The rest pays for counts that a patient moves this many times less, beside their noise.
	countMargin = 8
)

// Delay draws a delay. The generator is a cryptographic one, with a new secret seed each time.
func Delay(jitter time.Duration) time.Duration {
	random, sum := rand.New(rand.NewChaCha8(NewSeed())), 0.0
	for range delayDraws {
		sum += random.ExpFloat64()
	}
	return time.Duration(math.Ceil(sum * float64(jitter) / drawsPerJitter))
}

// MeanDelay returns the mean of Delay.
func MeanDelay(jitter time.Duration) time.Duration { return jitter * delayDraws / drawsPerJitter }

// RowsNoise returns the noise for a count of the rows that a scan reads of one table, out of so many. The scan may count each table once.
func RowsNoise(rowsPerDay, tables int, shift, jitter time.Duration) Noise {
	scale := countMargin * float64(rowsPerDay) * math.Sqrt(float64(tables)) * float64(jitter) / float64(shift)
	return Noise{Mechanism: Gaussian, Sensitivity: float64(rowsPerDay), Scale: max(1, scale)}
}

// provenJitter returns the least jitter for which the proof holds, if a whole patient can move the time by shift.
func (c Cap) provenJitter(shift time.Duration) time.Duration {
	order := c.Order
	if order == 0 { // no higher order is needed to state the whole cap as an ε
		order = 1 + math.Sqrt(-math.Log(reportDelta)/c.Rho.Float64())
	}
	return time.Duration(min(math.Ceil(leastMargin*(order+drawsPerJitter)*float64(shift)), float64(time.Hour)))
}
