package privacy

import (
	"math"
	"testing"
)

// masses returns the probability of each magnitude, both signs together, from
// the definition of the distribution.
func masses(noise Noise) []float64 {
	masses, total := make([]float64, int(40*noise.Scale)+3), 0.0
	for x := range masses {
		y := float64(x) / noise.Scale
		if noise.Mechanism == Gaussian {
			y = y * y / 2
		}
		masses[x] = math.Exp(-y) * float64(min(x+1, 2))
		total += masses[x]
	}
	for x := range masses {
		masses[x] /= total
	}
	return masses
}

func TestHalfWidthAndVarianceMatchTheDistribution(t *testing.T) {
	for _, mechanism := range []Mechanism{Gaussian, Laplace} {
		scales := []float64{1e-6}
		for scale := 0.05; scale < 2000; scale *= 1.02 {
			scales = append(scales, scale)
		}
		for h := range 400 {
			scales = append(scales, widestGaussian(float64(h)), widestLaplace(float64(h)))
		}
		for _, scale := range scales {
			noise := Noise{mechanism, 1, scale, 0}
			halfWidth, covered, variance := -1.0, 0.0, 0.0
			for x, mass := range masses(noise) {
				if covered += mass; covered >= 0.95-1e-14 && halfWidth < 0 {
					halfWidth = float64(x)
				}
				variance += mass * float64(x*x)
			}
			if got := noise.HalfWidth95(); got != halfWidth {
				t.Errorf("%+v has half-width %v, want %v", noise, got, halfWidth)
			}
			if got := noise.Variance(); got < variance*(1-1e-9) || scale >= 1 && got > variance*(1+1e-6) {
				t.Errorf("%+v has variance %v, want %v", noise, got, variance)
			}
		}
	}
}
