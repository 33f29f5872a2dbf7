package privacy

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var count = []Sensitivity{{L1: 1, L2: 1}}

func mustCalibrate(t testing.TB, limit Cap, ask Ask, measures []Sensitivity) (Rho, []Noise) {
	cost, noises, err := Calibrate(limit, ask, measures, TimePrice{})
	if err != nil {
		t.Fatal(err)
	}
	return cost, noises
}

func TestDecimalCostsFillACapExactly(t *testing.T) {
	limit, _ := RhoCap("1.0")
	three := []Sensitivity{{L1: 1, L2: 1}, {L1: 7, L2: math.Sqrt(7), Weight: 0.3}, {L1: 2.5e13, L2: 2.5e13}}
	first, _ := mustCalibrate(t, limit, Ask{Rho: "0.1"}, count)
	second, noises := mustCalibrate(t, limit, Ask{Rho: "0.9"}, three)
	if first+second != limit.Rho || Price(limit, noises) != second {
		t.Errorf("charged %v and %v, priced %v", first, second, Price(limit, noises))
	}
	if cost, _ := mustCalibrate(t, limit, Ask{Epsilon: "0.1"}, three); cost.String() != "0.005" {
		t.Errorf("epsilon 0.1 costs %v", cost)
	}
}

func TestLaplaceJobsThatFit(t *testing.T) {
	limit := mustCap(t, 10, 1e-7)
	for epsilon, want := range map[json.Number]Rho{"0.1": 277, "1": 6} {
		if cost, noises := mustCalibrate(t, limit, Ask{Epsilon: epsilon}, count); limit.Rho/cost != want || noises[0].Mechanism != Laplace {
			t.Errorf("%d jobs of epsilon %s fit, want %d", limit.Rho/cost, epsilon, want)
		}
	}
}

func TestNothingIsFree(t *testing.T) {
	asks := []Ask{{}, {Rho: "1", Epsilon: "1"}, {Epsilon: "1", Error: "1"}, {Epsilon: "1e6"}}
	for _, text := range []json.Number{"0", "-0", "-1", "NaN", "Inf", "1e-30", "1e-400", "1e30", "0x1p-2", "one"} {
		asks = append(asks, Ask{Rho: text}, Ask{Epsilon: text}, Ask{Error: text})
	}
	for _, ask := range asks {
		if cost, _, err := Calibrate(Cap{Rho: One}, ask, count, TimePrice{}); err == nil {
			t.Errorf("%+v costs %v, want an error", ask, cost)
		}
	}
	for _, ask := range []Ask{{Rho: "1e-12"}, {Epsilon: "1e-6"}, {Error: "1e15"}} {
		if cost, _ := mustCalibrate(t, Cap{Rho: One}, ask, count); cost != 1 {
			t.Errorf("%+v costs %v, want one unit", ask, cost)
		}
	}
	for _, noise := range []Noise{{}, {Gaussian, 0, 1, 0}, {Laplace, 1, math.Inf(1), 0}, {Gaussian, math.NaN(), 1, 0}, {"none", 1, 1, 0}, {Laplace, 1e300, 1e-9, 0}, {Gaussian, 1, 1, -1}} {
		if price := Price(Cap{Order: 4}, []Noise{noise}); price <= MaxRho {
			t.Errorf("%+v is priced at %v", noise, price)
		}
	}
}

func TestPriceIsAtMostTheChargeAndCloseToIt(t *testing.T) {
	limits := []Cap{{Rho: MaxRho}, mustCap(t, 1, 1e-6), mustCap(t, 10, 1e-7), mustCap(t, 1e6, 1e-7)}
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.SampledFrom(limits).Draw(t, "cap")
		amount := json.Number(fmt.Sprintf("%de%d", rapid.Int64Range(1, 1e15).Draw(t, "digits"), rapid.IntRange(-18, 0).Draw(t, "exponent")))
		ask := rapid.SampledFrom([]Ask{{Rho: amount}, {Epsilon: amount}, {Error: amount}}).Draw(t, "ask")
		measures := make([]Sensitivity, rapid.IntRange(1, 64).Draw(t, "measures"))
		forPatient := rapid.Bool().Draw(t, "for a patient")
		for i := range measures {
			bound := math.Exp2(rapid.Float64Range(0, 64).Draw(t, "bits"))
			measures[i] = Sensitivity{L1: bound, L2: math.Sqrt(bound), Weight: rapid.Float64Range(0.1, 10).Draw(t, "weight"), Places: i % 3}
			if forPatient {
				measures[i].Days = rapid.IntRange(1, 1100).Draw(t, "days")
			}
		}
		forTime := Exposure{Shift: time.Duration(rapid.IntRange(10, 3000).Draw(t, "shift"))}.Price(limit, limit.Rho, rapid.Float64Range(1e-5, 1).Draw(t, "breadth"))
		cost, noises, err := Calibrate(limit, ask, measures, forTime)
		if err != nil {
			t.Skip(err)
		}
		text, _ := json.Marshal(noises)
		var received []Noise
		if err := json.Unmarshal(text, &received); err != nil {
			t.Fatal(err)
		}
		if price := Price(limit, received) + forTime.Part(cost); price > cost || price < cost-cost/1e11-2 || price <= forTime.least {
			t.Fatalf("charged %v, priced %v", cost, price)
		}
	})
}

func TestErrorBuysTheCheapestNoise(t *testing.T) {
	limit := mustCap(t, 10, 1e-7)
	for _, test := range []struct {
		err       json.Number
		places    int
		halfWidth float64
		mechanism Mechanism
	}{
		{"0.5", 0, 0, Laplace}, {"1", 0, 1, Laplace}, {"2.9", 0, 2, Laplace}, {"10", 0, 10, Gaussian},
		{"16", 0, 16, Gaussian}, {"0.29", 2, 29, Gaussian}, {"1e6", 2, 1e8, Gaussian},
	} {
		_, noises := mustCalibrate(t, limit, Ask{Error: test.err}, []Sensitivity{{L1: 1, L2: 1, Places: test.places}})
		wider := noises[0]
		wider.Scale *= 1.00001
		if noises[0].Mechanism != test.mechanism || noises[0].HalfWidth95() != test.halfWidth || wider.HalfWidth95() <= test.halfWidth {
			t.Errorf("%+v bought %+v, of half-width %v", test, noises[0], noises[0].HalfWidth95())
		}
	}
}

func BenchmarkCalibrate(b *testing.B) {
	limit, mean := mustCap(b, 10, 1e-7), []Sensitivity{{L1: 1, L2: 1}, {L1: 5e6, L2: 5e6, Places: 2}}
	for name, ask := range map[string]Ask{"rho": {Rho: "0.0001"}, "epsilon": {Epsilon: "0.1"}, "error": {Error: "5000"}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _, _ = Calibrate(limit, ask, mean, Exposure{Shift: 15}.BriefPrice())
			}
		})
	}
}
