package privacy

import "math"

// The store sizes its arrays and its buckets by noisy counts of patients and rows, and an analyst can tell those sizes from a job's speed.
// No job makes these counts, so each day's cap has a reserve for them. Every job leaves the reserve's share of its charge unused.
// docs/privacy.md, under Sizes, has the proof.

const (
	// The reserve is reserveUnits/scale², where scale is that of the noise on a count of patients.
	reserveUnits = 64
	// The scale is chosen so that the reserve is one part in reserveParts of a day's cap, but it stays within these two bounds. An array
	// has room to spare in proportion to the scale. Below the first bound that room is too small to matter, and above the second too large.
	reserveParts                  = 500
	leastSizeScale, mostSizeScale = 512, 16384
)

// Sizing gives the noise on the counts that size a dataset's storage.
type Sizing struct {
	DayCap Rho
}

// PatientScale returns the scale of the Laplace noise on a count of patients.
func (s Sizing) PatientScale() int {
	return int(min(max(math.Ceil(math.Sqrt(reserveUnits*reserveParts/s.DayCap.Float64())), leastSizeScale), mostSizeScale))
}

// LeastRowScale returns the least scale of the Laplace noise on a count of rows, if a patient-day has so many in all tables together.
func (s Sizing) LeastRowScale(rowsPerDay int) float64 {
	const forEachRow = 64
	return forEachRow * float64(rowsPerDay) * float64(s.PatientScale())
}

// LeastDayCap is the smallest cap for a day that a new dataset may have. The reserve takes under half of it.
const LeastDayCap = One / 2_000_000

// reservedShare returns the reserve as a share of a day's cap. Under a tiny cap that is above 1.
func (s Sizing) reservedShare() float64 {
	scale := float64(s.PatientScale())
	return reserveUnits / (scale * scale) / s.DayCap.Float64()
}

// FeeFor returns the millionths of its spend that a day must write off to free a further share of its cap, if its jobs
// have left room only for the sizes. It returns 0 if no spend could be paid for so.
func (s Sizing) FeeFor(share float64) uint32 {
	usable := 1 - s.reservedShare() - share
	if usable < share {
		return 0
	}
	return uint32(math.Ceil(1e6 * share / usable))
}
