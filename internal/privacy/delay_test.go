package privacy

import (
	"math"
	"testing"
	"time"
)

// overDelays integrates f from a point upwards, against the density of a delay in units of one draw's mean.
// f returns a logarithm and a factor, since its values can be too large for a float.
func overDelays(from float64, f func(y float64) (exponent, factor float64)) (sum float64) {
	const step = 1e-4 // of ln y
	logFactorial, _ := math.Lgamma(delayDraws)
	for y := from * math.Exp(step/2); y < 200; y *= math.Exp(step) {
		exponent, factor := f(y)
		sum += math.Exp(delayDraws*math.Log(y)-y-logFactorial+exponent) * factor * step
	}
	return sum
}

// These are the two integrals of docs/privacy.md.
func TestTheIntegralsOfTheProofAreWithinThePrice(t *testing.T) {
	const power, z, priced = delayDraws - 1, float64(drawsPerJitter) / leastMargin, (1 - 1.0/(countMargin*countMargin)) / (drawsPerJitter * drawsPerJitter)
	for name, weight := range map[string]func(float64) float64{
		"the slope":     func(y float64) float64 { return (power/y - 1) * (power/y - 1) },
		"the curvature": func(y float64) float64 { return power / (y * y) },
	} {
		for _, sign := range []float64{1, -1} {
			integral := overDelays(1e-9, func(y float64) (float64, float64) {
				return min(z, drawsPerJitter*y) * max(0, sign*(power/y-1)), weight(y)
			})
			if t.Logf("%s, %+g: %.4f", name, sign, integral); integral > priced {
				t.Errorf("%s comes to %.4f, and the price covers %.4f", name, integral, priced)
			}
		}
	}
}

func TestADelayLosesNoMoreThanItsPriceAndNearlyThat(t *testing.T) {
	exposure := Exposure{Shift: 600 * time.Nanosecond, Days: 24}
	for _, limit := range []Cap{mustCap(t, 0.1, 1e-7), mustCap(t, 1, 1e-6), mustCap(t, 10, 1e-7), mustCap(t, 170, 1e-7)} {
		price := exposure.Price(limit, limit.Rho/24, 1)
		paid := float64(exposure.Days) * price.Part(MaxRho).Float64() // the dearest job has the shortest delay
		shift := drawsPerJitter * float64(exposure.Days) * float64(exposure.Shift) / float64(price.Jitter(MaxRho))
		tooShort := shift * (1 + limit.Order/drawsPerJitter)
		for _, moved := range []float64{shift, -shift} {
			excess := overDelays(tooShort, func(x float64) (float64, float64) {
				return 0, math.Expm1((limit.Order - 1) * (moved - (delayDraws-1)*math.Log1p(moved/x)))
			})
			if loss := math.Log1p(excess) / (limit.Order - 1) / limit.Order; !(loss <= paid && loss > 0.85*paid) {
				t.Errorf("at ε = %v the loss is %g, and %g was paid", limit.Epsilon, loss, paid)
			}
		}
		jobs := limit.Rho.Float64() / paid
		if chance := jobs * math.Pow(tooShort, delayDraws) / math.Gamma(delayDraws+1); chance > 1e-18 {
			t.Errorf("at ε = %v a whole cap draws too short a delay with a chance of %g", limit.Epsilon, chance)
		}
	}
}

func TestDelaysHaveTheGammaDistribution(t *testing.T) {
	const draws, jitter = 100_000, time.Millisecond
	var above [9]float64 // by jitters
	for range draws {
		for i := range min(len(above), int(Delay(jitter)/jitter)+1) {
			above[i] += 1.0 / draws
		}
	}
	for i := 1; i < len(above); i++ {
		want := overDelays(float64(i*drawsPerJitter), func(float64) (float64, float64) { return 0, 1 })
		if math.Abs(above[i]-want) > 7*math.Sqrt(want*(1-want)/draws) {
			t.Errorf("%.5f of the delays are above %d jitters, want %.5f", above[i], i, want)
		}
	}
	if Delay(0) != 0 {
		t.Error("no jitter gave a delay")
	}
}
