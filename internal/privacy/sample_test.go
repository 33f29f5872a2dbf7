package privacy

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// falseAlarm is the chance that one checkFrequency fails on correct code. The
// package makes fewer than 10,000, so a run fails falsely less than once in 1e8.
const falseAlarm = 1e-12

// checkFrequency compares a count with its expectation by Bernstein's inequality.
func checkFrequency(t *testing.T, what string, got, draws int, probability float64) {
	t.Helper()
	want, log := float64(draws)*probability, math.Log(2/falseAlarm)
	tolerance := log/3 + math.Sqrt(log*log/9+2*log*want*max(0, 1-probability))
	if math.Abs(float64(got)-want) > tolerance {
		t.Errorf("%s: %d of %d, want %.1f ± %.1f", what, got, draws, want, tolerance)
	}
}

// checkDistribution checks the frequency of every value and of every magnitude
// or less, which shows both local and gradual faults.
func checkDistribution(t *testing.T, noise Noise, cells []Int128) {
	counts := map[int]int{}
	for _, cell := range cells {
		counts[int(cell.Float64())]++
	}
	within, covered := 0, 0.0
	for x, mass := range masses(noise) {
		within, covered = within+counts[x], covered+mass
		if x > 0 {
			within += counts[-x]
			checkFrequency(t, fmt.Sprint(noise, " at ", x), counts[x], len(cells), mass/2)
			checkFrequency(t, fmt.Sprint(noise, " at ", -x), counts[-x], len(cells), mass/2)
		}
		checkFrequency(t, fmt.Sprint(noise, " within ", x), within, len(cells), covered)
	}
}

func TestNoiseHasItsDistribution(t *testing.T) {
	for _, mechanism := range []Mechanism{Gaussian, Laplace} {
		for _, scale := range []float64{minScale, 7e-4, 0.3, 0.849, 1, 1.4427, 3.7, 20} {
			noise, cells := Noise{mechanism, 1, scale, 0}, make([]Int128, 1_000_000)
			noise.Add(cells, NewStream(NewSeed()))
			checkDistribution(t, noise, cells)
		}
	}
}

func TestExactPathAloneHasTheDistribution(t *testing.T) {
	for _, noise := range []Noise{{Gaussian, 1, 2.3, 0}, {Laplace, 1, 2.3, 0}} {
		cells := make([]Int128, 20_000)
		newStaircase(noise).add(cells, NewStream(NewSeed()), math.Inf(1))
		checkDistribution(t, noise, cells)
	}
}

func TestWideNoiseHasItsShapeAndRandomLowBits(t *testing.T) {
	for _, mechanism := range []Mechanism{Gaussian, Laplace} {
		for _, scale := range []float64{1e6, 1.1e12, 3e15, 1.8e19, maxScale} {
			noise, cells := Noise{mechanism, 1, scale, 0}, make([]Int128, 200_000)
			noise.Add(cells, NewStream(NewSeed()))
			check := func(what string, probability float64, holds func(Int128) bool) {
				got := 0
				for _, cell := range cells {
					if holds(cell) {
						got++
					}
				}
				checkFrequency(t, fmt.Sprint(noise, what), got, len(cells), probability)
			}
			for z := -4.0; z <= 4; z += 0.5 {
				below := math.Erfc(-z/math.Sqrt2) / 2
				if mechanism == Laplace {
					below = 0.5 + math.Copysign(math.Expm1(-math.Abs(z)), z)/2
				}
				check(fmt.Sprint(" below ", z), below, func(x Int128) bool { return x.Float64() < z*scale })
			}
			for bit := range min(64, int(math.Log2(scale))-10) {
				check(fmt.Sprint(" bit ", bit), 0.5, func(x Int128) bool { return (x.Low>>bit^uint64(x.High>>63))&1 == 1 })
			}
			halfWidth := noise.HalfWidth95()
			check(" covered", 0.95, func(x Int128) bool { return math.Abs(x.Float64()) <= halfWidth })
		}
	}
}

func TestAddKeepsTheExactValue(t *testing.T) {
	// At this scale a draw is 0 but for a chance of exp(−1e6).
	cells := []Int128{Int128Of(-5), {High: 3, Low: 7}}
	want := slices.Clone(cells)
	if (Noise{Gaussian, 1, 7e-4, 0}).Add(cells, NewStream(NewSeed())); !slices.Equal(cells, want) {
		t.Errorf("got %v, want %v", cells, want)
	}
}

func TestThresholdKeepsItsErrorBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		noise := Noise{rapid.SampledFrom([]Mechanism{Gaussian, Laplace}).Draw(t, "mechanism"), 1, math.Exp2(rapid.Float64Range(-30, 100).Draw(t, "bits")), 0}
		s := newStaircase(noise)
		for step := range uint64(maxFloatStep + 1) {
			x := new(big.Int).SetUint64(step*s.steps + rapid.Uint64Range(0, s.steps).Draw(t, "offset"))
			size, _ := x.Lsh(x, s.shift).Float64()
			exact, _ := expBounds(exponent(noise, x), 60+uint(step))
			want, _ := exact.Float64()
			if got := s.threshold(size, step); math.Abs(got-want/0x1p60) > 0x1p-41 || want > 0x1p60 {
				t.Fatalf("step %d, x %v: got %v, want %v and at most 1", step, x, got, want/0x1p60)
			}
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	for _, mechanism := range []Mechanism{Gaussian, Laplace} {
		for _, scale := range []float64{7e-4, 1, 70, 3.5e8, 1.8e19} {
			b.Run(fmt.Sprint(mechanism, "/", scale), func(b *testing.B) {
				cells := make([]Int128, 1000)
				for b.Loop() {
					Noise{mechanism, 1, scale, 0}.Add(cells, NewStream(NewSeed()))
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(cells)), "ns/cell")
			})
		}
	}
}

// BenchmarkTimeByNoise times single draws, and reports the mean for those within
// half a scale of zero, the mean for those beyond two scales, and Welch's t for
// the difference. A t within ±4 shows no dependence.
func BenchmarkTimeByNoise(b *testing.B) {
	for _, mechanism := range []Mechanism{Gaussian, Laplace} {
		b.Run(string(mechanism), func(b *testing.B) {
			noise, stream := Noise{mechanism, 1, 70, 0}, NewStream(NewSeed())
			var draws, sum, squares [2]float64
			for b.Loop() {
				var cell [1]Int128
				start := time.Now()
				noise.Add(cell[:], stream)
				// The limit keeps a preempted draw from drowning the rest.
				took := float64(min(time.Since(start), 10*time.Microsecond))
				if size := math.Abs(cell[0].Float64()) / noise.Scale; size < 0.5 || size > 2 {
					class := min(1, int(size))
					draws[class], sum[class], squares[class] = draws[class]+1, sum[class]+took, squares[class]+took*took
				}
			}
			small, large := sum[0]/draws[0], sum[1]/draws[1]
			spread := (squares[0]/draws[0]-small*small)/draws[0] + (squares[1]/draws[1]-large*large)/draws[1]
			b.ReportMetric(small, "ns/small")
			b.ReportMetric(large, "ns/large")
			b.ReportMetric((large-small)/math.Sqrt(spread), "t")
		})
	}
}
