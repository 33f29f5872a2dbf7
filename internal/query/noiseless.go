package query

import (
	"slices"

	"ration/internal/privacy"
)

// Before Sampler070, arithmetic on totals with no noise could lose digits. Any job may reuse an answer with less noise than it asks for,
// so such a question has other fingerprints whatever it offers, unless its dataset's cap could never have paid for so little noise.

// From these scales on, a count has an interval of some width: in the expressions of its own query, and in those of an outer one.
var (
	leastNoises      = countNoises(0.2, 0.151)
	leastOuterNoises = countNoises(privacy.Gaussian.Widest(0), privacy.Laplace.Widest(0))
)

func countNoises(gaussian, laplace float64) []privacy.Noise {
	return []privacy.Noise{{Mechanism: privacy.Gaussian, Sensitivity: 1, Scale: gaussian}, {Mechanism: privacy.Laplace, Sensitivity: 1, Scale: laplace}}
}

// buysAny reports whether a whole cap pays for one of some noises. No charge, not even a wide one, pays for a greater loss than that.
func buysAny(limit privacy.Cap, noises []privacy.Noise) bool {
	return slices.ContainsFunc(noises, func(noise privacy.Noise) bool { return privacy.Price(limit, []privacy.Noise{noise}) <= limit.Rho })
}
