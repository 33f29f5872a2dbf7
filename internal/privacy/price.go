package privacy

import "math/big"

// Price returns the least charge on each day that pays for the noises, or more than MaxRho
// if they are malformed. docs/privacy.md proves that it is enough.
//
// A Gaussian noise costs n·(Δ/σ)²/2, where n is its Days or else 1. Laplace noises cost
// laplaceCost. The arithmetic is exact, but for Laplace noise under a cap with an order.
func Price(limit Cap, noises []Noise) Rho {
	var twiceRho, epsilon, ratio, factor big.Rat
	var laplace []Noise
	for _, noise := range noises {
		if !noise.valid() {
			return MaxRho + 1
		}
		ratio.Quo(ratio.SetFloat64(noise.Sensitivity), factor.SetFloat64(noise.Scale))
		switch {
		case noise.Mechanism == Laplace && limit.Order != 0:
			laplace = append(laplace, noise)
		case noise.Mechanism == Laplace && noise.Days == 0:
			epsilon.Add(&epsilon, &ratio)
		default: // without an order, pureCost is ε²/2 and both kinds have one formula
			ratio.Mul(ratio.Mul(&ratio, &ratio), factor.SetInt64(int64(max(1, noise.Days))))
			twiceRho.Add(&twiceRho, &ratio)
		}
	}
	twiceRho.Add(&twiceRho, epsilon.Mul(&epsilon, &epsilon))
	if laplace != nil {
		twiceRho.Add(&twiceRho, big.NewRat(2*int64(roundUp(limit.laplaceCost(laplace))), int64(One)))
	}
	units := divideUp(new(big.Int).Mul(twiceRho.Num(), big.NewInt(int64(One/2))), twiceRho.Denom())
	if !units.IsInt64() {
		return MaxRho + 1
	}
	return Rho(units.Int64())
}

// laplaceCost returns the cost of Laplace noises to each day, in whole ρ.
//
// For a patient-day they are one pure mechanism, whose ε is the sum of Δ/b. For a patient,
// n days that add to the same cells are one pure mechanism at n·Δ/b, and share its cost.
func (c Cap) laplaceCost(noises []Noise) float64 {
	var cost, epsilon float64
	for _, noise := range noises {
		if noise.Days == 0 {
			epsilon += noise.Sensitivity / noise.Scale
			continue
		}
		days := float64(noise.Days)
		cost += c.pureCost(days*noise.Sensitivity/noise.Scale) / days
	}
	return cost + c.pureCost(epsilon)
}

// sharedCost is the laplaceCost of the noises that share an ε among the measures.
func (c Cap) sharedCost(epsilon float64, measures []Sensitivity) float64 {
	if !forPatient(measures) {
		return c.pureCost(epsilon)
	}
	var weights, cost float64
	for _, measure := range measures {
		weights += measure.weight()
	}
	for _, measure := range measures {
		days := float64(measure.Days)
		cost += c.pureCost(days*epsilon*measure.weight()/weights) / days
	}
	return cost
}

func forPatient(measures []Sensitivity) bool { return len(measures) > 0 && measures[0].Days > 0 }
