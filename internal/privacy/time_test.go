package privacy

import (
	"encoding/json"
	"errors"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAnOfferThatOnlyPaysForTimeIsRefusedWithOneThatRuns(t *testing.T) {
	for _, limit := range []Cap{{Rho: One}, mustCap(t, 10, 1e-7)} {
		for shift := 10 * time.Nanosecond; shift < time.Millisecond; shift += shift / 7 {
			forTime := Exposure{Shift: shift}.Price(limit, limit.Rho, 1)
			for _, ask := range []Ask{{Rho: "1e-12"}, {Rho: json.Number(forTime.least.String())}, {Epsilon: "1e-6"}} {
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
				if err != nil || Price(limit, noises)+forTime.least > cost || cost > forTime.least*5/4 {
					t.Fatalf("%+v costs %v, of which %v is for time: %v", least, cost, forTime.least, err)
				}
			}
		}
	}
}

func TestTimeIsPaidForAndCostsNoMoreThanItDid(t *testing.T) {
	limits := []Cap{{Rho: MaxRho}, {Rho: One}, mustCap(t, 1, 1e-6), mustCap(t, 10, 1e-7)}
	rapid.Check(t, func(t *rapid.T) {
		limit, cost := rapid.SampledFrom(limits).Draw(t, "cap"), Rho(math.Exp2(rapid.Float64Range(0, 59).Draw(t, "bits")))
		exposure := Exposure{time.Duration(rapid.IntRange(10, 50_000).Draw(t, "shift")), rapid.IntRange(1, 4000).Draw(t, "days")}
		price := exposure.Price(limit, limit.Rho/24, rapid.Float64Range(1e-5, 1).Draw(t, "breadth"))
		part, jitter := price.Part(cost), price.Jitter(cost)
		if exposure.costAt(jitter+1) > part || part > exposure.BriefPrice().Part(cost) {
			t.Fatalf("%v pays for a jitter of %v, which costs %v", part, jitter, exposure.costAt(jitter))
		}
		longest := longJitter
		if part >= limit.Rho/24/smallParts { // only a price that is not yet small is worth a longer wait
			longest = longestJitter
		}
		if jitter > max(longest, price.Jitter(MaxRho)) {
			t.Fatalf("an offer of %v buys a jitter of %v", cost, jitter)
		}
	})
}

func TestNarrowJobsThatFillEveryValueSpendLittleOnTime(t *testing.T) {
	limit := mustCap(t, 10, 1e-7)
	dayCap := limit.Rho / 24
	for _, values := range []Rho{1, 12, 200, 74_000} {
		jobs := 300_000 / values * values
		price := Exposure{200 * time.Nanosecond, 24}.Price(limit, dayCap, 1/float64(values))
		if spent := jobs * price.Part(dayCap*values/jobs); spent > dayCap/50 {
			t.Errorf("%d jobs on %d values spend %v of %v on time", jobs, values, spent, dayCap)
		}
	}
}

func TestFiveThousandNarrowCohortsSpendTwoPercentOnTime(t *testing.T) {
	limit := mustCap(t, 10, 1e-7)
	dayCap := limit.Rho / 100
	for _, days := range []int{100, 272, 876} {
		price := Exposure{1500 * time.Nanosecond, days}.Price(limit, dayCap, 1.0/2000)
		if spent := 5000 * price.Part(dayCap/800); spent > dayCap/50 || price.TooSlow() {
			t.Errorf("with %d days of a patient, they spend %v of %v on time", days, spent, dayCap)
		}
	}
}

func TestAHugeCapKeepsTheJitterBrief(t *testing.T) {
	exposure := Exposure{300 * time.Nanosecond, 66}
	if price := exposure.Price(Cap{Rho: MaxRho}, MaxRho/24, 0.005); price != exposure.BriefPrice() {
		t.Errorf("the cheapest job has a jitter of %v", price.Jitter(0))
	}
}
