package privacy

import (
	"math"
	"slices"
	"sync"

	"ration/internal/portable"
)

// Mechanism names a distribution on the integers.
type Mechanism string

const (
	// Gaussian gives x a probability proportional to exp(−x²/(2·Scale²)).
	Gaussian Mechanism = "discrete_gaussian"
	// Laplace gives x a probability proportional to exp(−|x|/Scale).
	Laplace Mechanism = "discrete_laplace"
)

// Noise is what every cell of one measure gets. Its JSON form goes into
// receipts and is all that is needed to price it. Each number there stands for
// the exact binary fraction that is the nearest IEEE 754 double.
type Noise struct {
	Mechanism Mechanism `json:"mechanism"`
	// Sensitivity is the measure's L2 bound for Gaussian noise and its L1 bound
	// for Laplace noise.
	Sensitivity float64 `json:"sensitivity"`
	Scale       float64 `json:"scale"`
	// Days is the measure's Sensitivity.Days.
	Days int `json:"days,omitempty"`
}

// The sampler's arithmetic is proven for scales in this range.
const minScale, maxScale = 0x1p-30, 0x1p100

func (n Noise) valid() bool {
	return (n.Mechanism == Gaussian || n.Mechanism == Laplace) && n.Days >= 0 &&
		n.Sensitivity >= 1 && n.Sensitivity <= math.MaxFloat64 && n.Scale >= minScale && n.Scale <= maxScale
}

// Variance returns the variance of one draw. For Gaussian noise it is an upper
// bound, which is tight to six digits once the scale reaches 1.
func (n Noise) Variance() float64 {
	if n.Mechanism == Gaussian {
		return n.Scale * n.Scale
	}
	gap := portable.Expm1(-1 / n.Scale)
	return 2 * portable.Exp(-1/n.Scale) / (gap * gap)
}

// HalfWidth95 returns the least whole h such that a draw lies in [−h, h] with
// probability at least 0.95.
func (n Noise) HalfWidth95() float64 {
	if n.Mechanism == Laplace {
		return math.Ceil(n.Scale*laplaceReach(n.Scale)) - 1
	}
	if h, _ := slices.BinarySearch(narrowGaussians(), n.Scale); h < len(narrowGaussians()) {
		return float64(h)
	}
	h := math.Ceil(float64(normal95*math.Sqrt(float64(n.Scale*n.Scale)-1.0/12)) - 0.5)
	if widestGaussian(h) < n.Scale {
		h++
	}
	return h
}

const (
	miss95 = 0.05
	// normal95 is the 97.5th percentile of the standard normal distribution.
	normal95 = 1.959963984540054
)

// laplaceReach returns the h + 1, in scales, at which the two tails of the
// discrete Laplace, 2·q^(h+1) / (1 + q) with q = exp(−1/scale), hold 5%.
func laplaceReach(scale float64) float64 {
	return portable.Log(2 / miss95 / (1 + portable.Exp(-1/scale)))
}

// widestLaplace returns the largest scale whose half-width is h.
func widestLaplace(h float64) float64 {
	// The iteration contracts at least 25 times a step, and rises towards its
	// fixed point or stays within rounding of it.
	scale := (h + 1) / portable.Log(2/miss95)
	for previous := 0.0; scale > previous*(1+roundingMargin); {
		previous, scale = scale, (h+1)/laplaceReach(scale)
	}
	return scale * (1 - roundingMargin)
}

// widestGaussian returns the largest scale whose half-width is h.
//
// By the Euler–Maclaurin formula, the discrete tail beyond h is the normal tail
// beyond h + ½ at variance σ² − 1/12, up to an error in σ² below 0.01/σ².
func widestGaussian(h float64) float64 {
	if narrow := narrowGaussians(); h < float64(len(narrow)) {
		return narrow[int(h)]
	}
	variance := (h + 0.5) * (h + 0.5) / (normal95 * normal95)
	return math.Sqrt(variance+1.0/12-0.01/variance) * (1 - roundingMargin)
}

// narrowGaussians holds widestGaussian for the half-widths that are too small
// for its formula, found by bisection on the distribution itself.
var narrowGaussians = sync.OnceValue(func() []float64 {
	scales := make([]float64, 16)
	for h := range scales {
		low, high := 0.0, float64(h+1)
		for range 40 {
			if middle := (low + high) / 2; gaussianTails(middle, h) <= miss95 {
				low = middle
			} else {
				high = middle
			}
		}
		scales[h] = low
	}
	return scales
})

// gaussianTails sums the probability that a draw lies outside [−h, h].
func gaussianTails(scale float64, h int) float64 {
	outside, all := 0.0, 1.0
	for x := int(10*scale) + h + 1; x > 0; x-- {
		mass := 2 * portable.Exp(-float64(x)*float64(x)/(2*scale*scale))
		all += mass
		if x > h {
			outside += mass
		}
	}
	return outside / all
}
