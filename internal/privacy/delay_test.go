package privacy

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// overDelays integrates f from a point upwards, against the density of a sum of draws, in units of one draw's mean.
// f returns a logarithm and a factor, since its values can be too large for a float.
func overDelays(draws int, from float64, f func(y float64) (exponent, factor float64)) (sum float64) {
	const step = 1e-3 // of ln y
	logFactorial, _ := math.Lgamma(float64(draws))
	for y := from * math.Exp(step/2); y < 200; y *= math.Exp(step) {
		exponent, factor := f(y)
		sum += math.Exp(float64(draws)*math.Log(y)-y-logFactorial+exponent) * factor * step
	}
	return sum
}

// forDelay is the part of a price that is not for a count of rows.
const forDelay = 1 - 1.0/(countMargin*countMargin)

// These are the two integrals of docs/privacy.md. Each part of the way counts with the largest value up to its end.
func TestTheIntegralsOfTheProofAreWithinThePrice(t *testing.T) {
	const parts = 50.0
	for _, shape := range delayShapes {
		power, furthest := float64(shape.draws-1), shape.drawsPerJitter*shape.mostCrowding/leastMargin
		for name, weight := range map[string]func(float64) float64{
			"the slope":     func(y float64) float64 { return (power/y - 1) * (power/y - 1) },
			"the curvature": func(y float64) float64 { return power / (y * y) },
		} {
			var mean, largest float64
			for part := 0.0; part <= parts; part++ {
				for _, moved := range []float64{furthest * part / parts, -furthest * part / parts} {
					largest = max(largest, overDelays(shape.draws, 1e-3, func(y float64) (float64, float64) {
						return min(moved, orderMargin*y) * (power/y - 1), weight(y)
					}))
				}
				mean += min(1, part) * 2 * (1 - (part-0.5)/parts) / parts * largest
			}
			ofPrice := mean * shape.drawsPerJitter * shape.drawsPerJitter
			if t.Logf("%d draws, %s: %.3f of the price", shape.draws, name, ofPrice); ofPrice > forDelay {
				t.Fail()
			}
		}
	}
}

// lossOfDelay returns what a patient loses by moving a delay so far, and the chance that it is too short.
func lossOfDelay(order float64, jitters []time.Duration, moved float64) (loss, chance float64) {
	draws, mean := drawsFor(jitters)
	shift := moved / mean
	tooShort := shift * (1 + order/orderMargin)
	for _, moved := range []float64{shift, -shift} {
		excess := overDelays(draws, tooShort, func(x float64) (float64, float64) {
			return 0, math.Expm1((order - 1) * (moved - float64(draws-1)*math.Log1p(moved/x)))
		})
		loss = max(loss, math.Log1p(excess)/(order-1)/order)
	}
	return loss, math.Pow(tooShort, float64(draws)) / math.Gamma(float64(draws+1))
}

func capsOfEveryOrder(t *testing.T) []Cap {
	return []Cap{mustCap(t, 0.1, 1e-7), mustCap(t, 1, 1e-6), mustCap(t, 10, 1e-7), mustCap(t, 170, 1e-7)}
}

func TestADelayLosesNoMoreThanItsPriceAndNearlyThat(t *testing.T) {
	exposure := Exposure{Shift: 600 * time.Nanosecond, Days: 24}
	for _, limit := range capsOfEveryOrder(t) {
		price := exposure.Price(limit, limit.Rho/24, 1)
		mostChance, leastUse := 1e-18, 0.85
		for scans := 1; scans <= MostSharingScans; scans++ {
			days := float64(scans * exposure.Days)
			paid := days * price.Part(MaxRho).Float64() // the dearest job has the shortest delay
			loss, chance := lossOfDelay(limit.Order, slices.Repeat([]time.Duration{price.Jitter(MaxRho)}, scans), days*float64(exposure.Shift))
			if !(loss <= forDelay*paid && loss > leastUse*paid) {
				t.Errorf("at ε = %v, %d scans lose %g, and %g was paid", limit.Epsilon, scans, loss, paid)
			}
			if chance *= limit.Rho.Float64() / paid; chance > mostChance {
				t.Errorf("at ε = %v a whole cap, in %d scans at a time, draws too short a delay with a chance of %g", limit.Epsilon, scans, chance)
			}
			if scans == 1 {
				mostChance, leastUse = chance, 0.5
			}
		}
	}
}

func TestUnlikeScansThatShareADelayLoseNoMoreThanTheyPaid(t *testing.T) {
	limits := capsOfEveryOrder(t)
	rapid.Check(t, func(t *rapid.T) {
		order := rapid.SampledFrom(limits).Draw(t, "cap").Order
		var jitters []time.Duration
		var moved, paid float64
		for range rapid.IntRange(1, MostSharingScans).Draw(t, "scans") {
			jitter := time.Duration(rapid.IntRange(1, 100).Draw(t, "jitter")) * time.Millisecond
			r := rapid.Float64Range(0.1, 1).Draw(t, "part of the largest move") / leastMargin / (order + orderMargin)
			jitters, moved, paid = append(jitters, jitter), moved+r*float64(jitter), paid+r*r/2
		}
		if loss, _ := lossOfDelay(order, jitters, moved); !(loss <= forDelay*paid) {
			t.Fatalf("they lose %g, and paid %g", loss, paid)
		}
	})
}

func TestDelaysHaveTheGammaDistribution(t *testing.T) {
	const samples = 100_000
	for _, scans := range []int{1, 9} {
		jitters := slices.Repeat([]time.Duration{time.Millisecond}, scans)
		draws, _ := drawsFor(jitters)
		quarter := MeanDelay(jitters...) / 4
		var above [9]float64 // by quarters of the mean
		for range samples {
			for i := range min(len(above), int(Delay(jitters...)/quarter)+1) {
				above[i] += 1.0 / samples
			}
		}
		for i := 1; i < len(above); i++ {
			want := overDelays(draws, float64(i*draws)/4, func(float64) (float64, float64) { return 0, 1 })
			if math.Abs(above[i]-want) > 7*math.Sqrt(want*(1-want)/samples)+5.0/samples {
				t.Errorf("%.5f of %d scans' delays are above %d quarters of the mean, want %.5f", above[i], scans, i, want)
			}
		}
	}
	if Delay(0) != 0 {
		t.Error("no jitter gave a delay")
	}
}

// journal/sizes-that-prove-nothing.md quotes these figures.
func TestEachPartOfASegmentsSpareRoomLosesLittle(t *testing.T) {
	const drawMean, patientRows = 1000, 120
	if loss, chance := lossOfDelay(mustCap(t, 10, 1e-7).Order, []time.Duration{3 * drawMean}, patientRows); loss > 0.0008 || chance > 1e-15 {
		t.Errorf("it loses %g, but for a chance of %g", loss, chance)
	}
}
