package privacy

import "slices"

// Widest returns the largest scale at which a mechanism's 95% half-width is h.
func (m Mechanism) Widest(h float64) float64 {
	if m == Laplace {
		return widestLaplace(h)
	}
	return widestGaussian(h)
}

// Scales has a scale of noise for each statistic of a query, by mechanism.
// An answer has scales under one mechanism. A job has limits under both.
type Scales struct{ Gaussian, Laplace []float64 }

// Add gives the next statistic's scale under a mechanism.
func (s *Scales) Add(mechanism Mechanism, scale float64) {
	if mechanism == Laplace {
		s.Laplace = append(s.Laplace, scale)
	} else {
		s.Gaussian = append(s.Gaussian, scale)
	}
}

// ScalesOf returns the scales of an answer's noises.
func ScalesOf(noises []Noise) (scales Scales) {
	for _, noise := range noises {
		scales.Add(noise.Mechanism, noise.Scale)
	}
	return scales
}

// Within reports whether no scale of an answer is above its limit.
func (s Scales) Within(limits Scales) bool {
	within := func(scales, limits []float64) bool {
		return len(scales) > 0 && slices.EqualFunc(scales, limits, func(scale, limit float64) bool { return scale <= limit })
	}
	return within(s.Gaussian, limits.Gaussian) || within(s.Laplace, limits.Laplace)
}
