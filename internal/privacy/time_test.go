package privacy

import (
	"encoding/json"
	"errors"
	"math"
	"testing"
	"time"
)

func TestAnOfferThatOnlyPaysForTimeIsRefusedWithOneThatRuns(t *testing.T) {
	for _, limit := range []Cap{{Rho: One}, mustCap(t, 10, 1e-7)} {
		for shift := 10 * time.Nanosecond; shift < time.Millisecond; shift += shift / 7 {
			forTime := TimePrice(shift, 0)
			for _, ask := range []Ask{{Rho: "1e-12"}, {Rho: json.Number(forTime.String())}, {Epsilon: "1e-6"}} {
				_, _, err := Calibrate(limit, ask, count, forTime)
				refusal, ok := errors.AsType[TooLittle](err)
				if !ok {
					t.Fatalf("%+v for a shift of %v: got %v", ask, shift, err)
				}
				least := Ask{Rho: json.Number(refusal.Least)}
				if ask.Epsilon != "" {
					least = Ask{Epsilon: json.Number(refusal.Least)}
				}
				cost, noises, err := Calibrate(limit, least, count, forTime)
				if err != nil || Price(limit, noises)+forTime > cost || cost > forTime+forTime/4 {
					t.Fatalf("%+v costs %v, of which %v is for time: %v", least, cost, forTime, err)
				}
			}
		}
	}
}

func TestBlurHasTheJitterAsItsDeviation(t *testing.T) {
	const draws = 100_000
	var mean, squares float64
	for range draws {
		blur := float64(Blur(MostJitter)) / float64(MostJitter)
		mean, squares = mean+blur/draws, squares+blur*blur/draws
	}
	// The estimate's standard error is 0.002.
	if deviation := math.Sqrt(squares - mean*mean); math.Abs(deviation-1) > 0.03 || Blur(0) != 0 {
		t.Errorf("the deviation is %.3f jitters", deviation)
	}
}
