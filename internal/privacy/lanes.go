package privacy

import (
	"math"
	"time"
)

// In lanes no instruction or address follows a row, but set bits slow a processor a little. So a job there still has a short
// delay. Its price is the same for every circuit, and its jitter is in proportion to the gates. See journal/set-bits.md.

const (
	// ShapesShare is the part of each day's cap that pays for the shapes of slabs, if a dataset has those.
	ShapesShare = 0.02

	// GateTime is a core's time for one gate.
	GateTime = 4 * time.Nanosecond
	// NominalGates is the size of the circuit that the jitter of PriceInLanes is for.
	NominalGates = 1 << 20
	// A slab of worst patients takes this much longer. One patient has one of its lanes, and moves
	// others to lower slabs. A jitter is for lanesMoved lanes of its circuit: see MovedGates.
	slowdown, slabLanes, lanesMoved = 0.007, 512, 3
	// A job on fewer days pays more for the same jitter, since it also shows the patients of all other days.
	fullPriceDays = 365

	// A cheap job gives up to one of ampleParts of its charge to shorten its delay.
	ampleParts = 8
	// Under a large cap, a small price stays at most mostAmple, and a negligible one at most mostLeast.
	mostAmple, mostLeast = One / 4_000_000, One / 1_000_000_000
)

// MovedGates returns the size of the circuit whose jitter hides a patient, who can change one lane in one slab of each tier.
// It takes the gates of one slab of each tier, added up, and those that finish the totals.
func MovedGates(ofTiers, finishing int64) int64 { return (ofTiers+lanesMoved-1)/lanesMoved + finishing }

// PriceInLanes is Exposure.Price for a job in lanes that reads so many days.
func PriceInLanes(limit Cap, dayCap Rho, breadth float64, days int) TimePrice {
	shift := float64(NominalGates*GateTime) * slowdown / slabLanes * lanesMoved
	shift *= math.Sqrt(max(1, fullPriceDays/float64(days)))
	price := Exposure{Shift: time.Duration(math.Ceil(shift)), Days: 1}.Price(limit, dayCap, breadth)
	price.least, price.ample = max(1, min(dayCap/negligibleParts, mostLeast, price.most)), min(dayCap/smallParts, mostAmple, price.most)
	return price
}
