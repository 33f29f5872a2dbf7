package privacy

import (
	"math"
	"slices"
)

// Widest returns the largest scale at which a mechanism's 95% half-width is h.
func (m Mechanism) Widest(h float64) float64 {
	if m == Laplace {
		return widestLaplace(h)
	}
	return widestGaussian(h)
}

// SharedWithin returns the widest noises that a ρ or an ε buys with no scale above its limit.
func SharedWithin(mechanism Mechanism, measures []Sensitivity, limits []float64) []Noise {
	return sharedAt(mechanism, measures, limits, slices.Min)
}

// SharedBeyond returns the narrowest noises that a ρ or an ε buys with no scale below its limit.
func SharedBeyond(mechanism Mechanism, measures []Sensitivity, limits []float64) []Noise {
	return sharedAt(mechanism, measures, limits, slices.Max)
}

func sharedAt(mechanism Mechanism, measures []Sensitivity, limits []float64, choose func([]float64) float64) []Noise {
	noises, factors := share(mechanism, 1, measures), make([]float64, len(measures))
	for i, noise := range noises {
		factors[i] = limits[i] / noise.Scale
	}
	factor := choose(factors)
	for i := range noises {
		noises[i].Scale *= factor
	}
	return noises
}

// EqualWithin returns the widest noises that one error for all measures buys with no scale
// above its limit. It returns nil if no error is that small.
func EqualWithin(mechanism Mechanism, measures []Sensitivity, limits []float64) []Noise {
	places := 0
	for _, measure := range measures {
		places = max(places, measure.Places)
	}
	units := math.Inf(1) // of the error, in the last of those places
	for i, measure := range measures {
		tooWide := Noise{Mechanism: mechanism, Scale: limits[i]}.HalfWidth95()
		if mechanism.Widest(tooWide) <= limits[i] {
			tooWide++
		}
		units = min(units, float64(tooWide*math.Pow10(places-measure.Places))-1)
	}
	if units < 0 {
		return nil
	}
	noises := make([]Noise, len(measures))
	for i, measure := range measures {
		halfWidth := math.Floor(units / math.Pow10(places-measure.Places))
		noises[i] = Noise{mechanism, measure.Bound(mechanism), mechanism.Widest(halfWidth), measure.Days}
	}
	return noises
}
