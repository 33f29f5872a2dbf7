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
	// The proof holds at the order α if the jitter is at least leastMargin·(α + orderMargin) times
	// the most that a whole patient can move the time.
	leastMargin, orderMargin = 20, 3
	// A delay loses 63/64 of its price at most. The rest pays for counts that a patient moves this many times less, beside their noise.
	countMargin = 8

	// MostSharingScans is how many scans may share one delay.
	MostSharingScans = mostCrowding * mostCrowding
	mostCrowding     = 6
)

// delayShape is a gamma distribution. Scans that share a delay need the root of the sum of their jitters' squares.
// Their crowding is the plain sum over that root. A patient can move a crowded delay further, so it must be steeper.
type delayShape struct {
	mostCrowding   float64
	draws          int
	drawsPerJitter float64
}

var delayShapes = []delayShape{{1, 12, 3}, {2, 14, 3.3}, {3, 15, 3.3}, {4, 16, 3.2}, {mostCrowding, 17, 2.9}}

// drawsFor returns the number of draws in a delay that scans with these jitters share, and the mean of each.
func drawsFor(jitters []time.Duration) (draws int, mean float64) {
	if len(jitters) > MostSharingScans {
		panic("privacy: too many scans share a delay")
	}
	var sum, root float64
	for _, jitter := range jitters {
		sum, root = sum+float64(jitter), math.Hypot(root, float64(jitter))
	}
	shapes := delayShapes
	for len(shapes) > 1 && sum > shapes[0].mostCrowding*root {
		shapes = shapes[1:]
	}
	return shapes[0].draws, root / shapes[0].drawsPerJitter
}

// Delay draws one delay for scans that have run one after another, and of which nothing has shown
// meanwhile. The generator is a cryptographic one, with a new secret seed each time.
func Delay(jitters ...time.Duration) time.Duration {
	random, sum := rand.New(rand.NewChaCha8(NewSeed())), 0.0
	draws, mean := drawsFor(jitters)
	for range draws {
		sum += random.ExpFloat64()
	}
	return time.Duration(math.Ceil(sum * mean))
}

// MeanDelay returns the mean of Delay.
func MeanDelay(jitters ...time.Duration) time.Duration {
	draws, mean := drawsFor(jitters)
	return time.Duration(math.Round(float64(draws) * mean))
}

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
	return time.Duration(min(math.Ceil(leastMargin*(order+orderMargin)*float64(shift)), float64(time.Hour)))
}
