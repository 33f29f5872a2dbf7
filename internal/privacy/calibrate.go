package privacy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"
)

// Ask is what an analyst offers for a whole query. Exactly one of Rho, Epsilon and Error is set.
type Ask struct {
	// Rho buys Gaussian noise, and is charged as it stands.
	Rho json.Number `json:"rho,omitempty"`
	// Epsilon buys Laplace noise, at the charge of a query that is ε-differentially private for one patient-day.
	Epsilon json.Number `json:"epsilon,omitempty"`
	// Error buys the cheapest noise whose 95% half-width is at most this.
	Error json.Number `json:"error,omitempty"`
	// MinGroupSize goes with Error, which is then for the means and rates of groups of
	// at least so many rows. The planner turns it into each measure's HalfWidth.
	MinGroupSize int64 `json:"min_group_size,omitempty"`
}

// Sensitivity describes one measure: a vector of integer cells that all get
// noise of the same scale.
type Sensitivity struct {
	// L1 and L2 bound how far one patient-day can move the vector. They may be
	// a few float64 roundings too low. A bound below 1 counts as 1.
	L1, L2 float64
	// Days is the most of one patient's days that can add to one cell, if the cap is a
	// patient's. Each day pays as if so many did. It is 0 if the cap is a patient-day's.
	Days int
	// Weight is the measure's part of a ρ or an ε, relative to the other
	// measures' weights. Zero means 1.
	Weight float64
	// Places is the number of decimal places in a cell: under Ask.Error, an
	// error of 1 allows 10^Places.
	Places int
	// HalfWidth, if it is not 0, is the measure's own error under Ask.Error, in whole units.
	HalfWidth float64
}

const (
	minEpsilon = 1e-6
	maxError   = 1e15
	// scaleMargin widens noise by more than rounding can narrow it, so that the
	// exact price of the noise is below the charge.
	scaleMargin = 1 + 4*roundingMargin
)

var errCapTooSmall = errors.New("a day's cap is so small that the sizes of this dataset's storage take all of it: ask a steward for a dataset with a larger cap")

// amount returns the value of the one field that is set, if it is in range.
func (a Ask) amount() (float64, error) {
	name, text, low, high := "rho", a.Rho, Rho(1).Float64(), MaxRho.Float64()
	switch {
	case a.Rho != "" && a.Epsilon == "" && a.Error == "":
	case a.Rho == "" && a.Epsilon != "" && a.Error == "":
		name, text, low, high = "epsilon", a.Epsilon, minEpsilon, maxEpsilon
	case a.Rho == "" && a.Epsilon == "" && a.Error != "":
		name, text, low, high = "error", a.Error, 1e-9, maxError
	default:
		return 0, fmt.Errorf("give the cost as exactly one of rho, epsilon and error")
	}
	_, _, decimal := parseScaled(string(text), 0)
	value, err := strconv.ParseFloat(string(text), 64)
	if !decimal || err != nil || value < low || value > high {
		return 0, fmt.Errorf("%s must be a number from %g to %g, not %.40q", name, low, high, text)
	}
	return value, nil
}

// Calibrate returns the charge per block for ask, which is at least 1, and the
// noise that it buys for each measure. Price(limit, noises) and forTime.Part(cost)
// together are never above the charge. Whether the charge fits the cap is for the ledger to say.
func Calibrate(limit Cap, ask Ask, measures []Sensitivity, forTime TimePrice) (cost Rho, noises []Noise, err error) {
	amount, err := ask.amount()
	if err != nil {
		return 0, nil, err
	}
	switch {
	case forTime.reserved >= 1:
		return 0, nil, errCapTooSmall
	case ask.Rho != "":
		if cost, err = ParseRho(string(ask.Rho)); err != nil {
			return 0, nil, err
		}
		if cost <= forTime.least {
			return 0, nil, TooLittle{"rho", roundedAbove((forTime.least + 1).Float64())}
		}
		noises = share(Gaussian, forTime.usable(cost-forTime.Part(cost)), measures)
	case ask.Epsilon != "":
		cost = epsilonCost(limit, ask.Epsilon, amount, measures)
		if cost <= forTime.least {
			return 0, nil, TooLittle{"epsilon", roundedAbove(TimePrice{}.epsilonFor(limit, forTime.least+1, maxEpsilon, measures))}
		}
		noises = share(Laplace, forTime.epsilonFor(limit, cost-forTime.Part(cost), amount, measures), measures)
	default:
		var loss float64
		loss, noises = cheapest(limit, ask.Error, amount, measures)
		cost = forTime.added(forTime.ChargeFor(loss))
	}
	if cost > MaxRho {
		return 0, nil, fmt.Errorf("this would cost more than rho = %v, the largest cap there is: accept more noise", MaxRho)
	}
	for _, noise := range noises {
		if !noise.valid() {
			return 0, nil, fmt.Errorf("this would need noise of scale %.3g, outside the supported range: change the cost, or ask for fewer or narrower sums", noise.Scale)
		}
	}
	return cost, noises, nil
}

// share divides a total ρ (Gaussian) or ε (Laplace) among the measures.
func share(mechanism Mechanism, total float64, measures []Sensitivity) []Noise {
	var weights float64
	for _, measure := range measures {
		weights += measure.weight()
	}
	noises := make([]Noise, len(measures))
	for i, measure := range measures {
		part := total * measure.weight() / weights
		if mechanism == Gaussian {
			part = math.Sqrt(2 * part / float64(max(1, measure.Days)))
		}
		bound := measure.Bound(mechanism)
		noises[i] = Noise{mechanism, bound, bound / part * scaleMargin, measure.Days}
	}
	return noises
}

// epsilonCost returns the charge for a pure ε. Under a ρ cap it is ε²/2 to the
// last digit, so that such jobs can fill a cap exactly.
func epsilonCost(limit Cap, text json.Number, epsilon float64, measures []Sensitivity) Rho {
	if forPatient(measures) {
		// Less than the formula's last digits is taken off, so that a round cost stays round. The noise is fitted under it.
		return roundUp(limit.sharedCost(epsilon, measures) * (1 - 2*roundingMargin))
	}
	units, exact, _ := parseScaled(string(text), rhoPlaces)
	if limit.Order != 0 || !exact || limit.pureCost(epsilon) > 2*MaxRho.Float64() {
		return roundUp(limit.pureCost(epsilon))
	}
	high, low := bits.Mul64(uint64(units), uint64(units))
	cost, remainder := bits.Div64(high, low, 2*uint64(One))
	return Rho(cost + min(remainder, 1))
}

// cheapest returns the cheaper of the widest Gaussian and the widest Laplace
// noise that meet an error. Laplace wins only for errors of a few units.
func cheapest(limit Cap, text json.Number, amount float64, measures []Sensitivity) (loss float64, _ []Noise) {
	gaussian, laplace := make([]Noise, len(measures)), make([]Noise, len(measures))
	var rho float64
	for i, measure := range measures {
		halfWidth := amount * math.Pow10(measure.Places) * (1 - roundingMargin)
		if whole, _, ok := parseScaled(string(text), measure.Places); ok && whole < 1<<53 {
			halfWidth = float64(whole)
		}
		halfWidth = cmp.Or(measure.HalfWidth, halfWidth)
		gaussian[i] = Noise{Gaussian, measure.Bound(Gaussian), widestGaussian(halfWidth), measure.Days}
		laplace[i] = Noise{Laplace, measure.Bound(Laplace), widestLaplace(halfWidth), measure.Days}
		ratio := gaussian[i].Sensitivity / gaussian[i].Scale
		rho += float64(max(1, measure.Days)) * ratio * ratio / 2
	}
	if pure := limit.laplaceCost(laplace); pure < rho {
		return pure * scaleMargin, laplace
	}
	return rho * scaleMargin, gaussian
}

// roundUp turns a computed cost into a charge of at least 1 that is not below
// the true cost. Anything too large becomes MaxRho + 1.
func roundUp(rho float64) Rho {
	units := math.Ceil(rho * (1 + roundingMargin) * float64(One))
	if !(units <= float64(MaxRho)) {
		return MaxRho + 1
	}
	return max(1, Rho(units))
}

func (s Sensitivity) weight() float64 {
	if s.Weight == 0 {
		return 1
	}
	return s.Weight
}

// Bound returns the sensitivity that a mechanism's noise must cover.
func (s Sensitivity) Bound(mechanism Mechanism) float64 {
	if mechanism == Gaussian {
		return max(1, s.L2)
	}
	return max(1, s.L1)
}
