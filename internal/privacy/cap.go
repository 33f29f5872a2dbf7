package privacy

import (
	"errors"
	"fmt"
	"math"
)

// Cap is the most that the protected unit may ever lose: a year of a patient's history, or a
// patient-day. It is computed once, when the dataset is created, and stored: the order must
// never change afterwards.
type Cap struct {
	Rho Rho `json:"rho"`
	// Order is the Rényi order α at which spend is metered. It is 0 under a cap
	// given as ρ, where spend bounds the divergence of answers at every order (zCDP).
	Order float64 `json:"order,omitempty"`
	// Epsilon and Delta are what the steward asked for, or 0 under a ρ cap.
	Epsilon float64 `json:"epsilon,omitempty"`
	Delta   float64 `json:"delta,omitempty"`
}

const (
	maxEpsilon = 1e6
	// reportDelta is the δ at which spend under a ρ cap is stated as an ε.
	reportDelta = 1e-7
	// roundingMargin is far above the relative error of any formula here, each
	// a few dozen float64 operations, and far below anything a user can notice.
	roundingMargin = 1e-13
)

// RhoCap returns the cap for a ρ written in decimal, rounded down.
func RhoCap(text string) (Cap, error) {
	units, _, ok := parseScaled(text, rhoPlaces)
	if !ok || units < 1 || Rho(units) > MaxRho {
		return Cap{}, fmt.Errorf("the cap's rho must be a number from 1e-12 to 1e6, not %.40q", text)
	}
	return Cap{Rho: Rho(units)}, nil
}

// EpsilonCap returns the largest cap that guarantees (ε, δ), with its order.
func EpsilonCap(epsilon, delta float64) (Cap, error) {
	if !(epsilon > 0 && epsilon <= maxEpsilon) {
		return Cap{}, fmt.Errorf("the cap's epsilon must be above 0 and at most 1e6, not %v", epsilon)
	}
	if !(delta > 0 && delta < 1) {
		return Cap{}, fmt.Errorf("the cap's delta must be between 0 and 1, such as 1e-7, not %v", delta)
	}
	allowed := func(order float64) float64 {
		overhead := conversion(order, delta)
		return (epsilon - overhead - roundingMargin*(epsilon+math.Abs(overhead))) / order
	}
	order := bestOrder(allowed)
	units := min(math.Floor(allowed(order)*float64(One)), float64(MaxRho))
	if units < 1 {
		return Cap{}, errors.New("the cap's epsilon and delta leave a budget below rho = 1e-12: raise epsilon")
	}
	return Cap{Rho: Rho(units), Order: order, Epsilon: epsilon, Delta: delta}, nil
}

// Guarantee states a loss of so many times a spend as (ε, δ).
func (c Cap) Guarantee(spent Rho, times int) (epsilon, delta float64) {
	rho := spent.Float64() * float64(times)
	order, delta := c.Order, c.Delta
	if order == 0 {
		delta = reportDelta
		order = bestOrder(func(order float64) float64 { return -order*rho - conversion(order, delta) })
	}
	if spent == 0 {
		return 0, delta
	}
	return max(0, order*rho+conversion(order, delta)), delta
}

// conversion returns what must be added to a Rényi divergence of this order to
// get an ε at δ (Canonne, Kamath and Steinke 2020, Proposition 12).
func conversion(order, delta float64) float64 {
	return math.Log((order-1)/order) - (math.Log(delta)+math.Log(order))/(order-1)
}

// bestOrder returns the order at which score is highest, by ever finer grids
// over ln(α − 1). Any order is sound, so a near miss costs only budget.
func bestOrder(score func(order float64) float64) float64 {
	const points = 16
	best, bestScore := 4.0, math.Inf(-1)
	for step := 1.0; step > 1e-7; step /= points {
		centre := best
		for i := -points; i <= points; i++ {
			at := centre + float64(i)*step
			if s := score(1 + math.Exp(at)); s > bestScore {
				best, bestScore = at, s
			}
		}
	}
	return 1 + math.Exp(best)
}

// pureCost returns the cost, in whole ρ, of any pure-ε mechanism.
//
// Randomised response is the worst case (Kairouz, Oh and Viswanath 2015), with
// divergence ln(cosh((α − ½)ε) / cosh(ε/2)) / (α − 1). That equals the mean of
// ε·tanh(sε) over s from ½ to α − ½. As tanh x ≤ x it is at most αε²/2, and as
// tanh x ≤ tanh kx ≤ k·tanh x it grows from k to k² times when ε grows k times.
func (c Cap) pureCost(epsilon float64) float64 {
	if c.Order == 0 {
		return epsilon * epsilon / 2
	}
	// The ratio is cosh d + tanh(ε/2)·sinh d, written so that nothing cancels
	// or overflows.
	d, bias := (c.Order-1)*epsilon, math.Tanh(epsilon/2)
	logRatio := d + math.Log((1+bias)/2)
	if d < 30 {
		half := math.Sinh(d / 2)
		logRatio = math.Log1p(2*half*half + bias*math.Sinh(d))
	}
	return logRatio / (c.Order - 1) / c.Order
}
