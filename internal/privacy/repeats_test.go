package privacy

import (
	"testing"
	"time"
)

func TestAllScansOfAChargeLoseNoMoreThanItsPriceOfTime(t *testing.T) {
	t.Parallel()
	exposure, cost := Exposure{Shift: 100 * time.Nanosecond, Days: 24}, One/1000
	price := exposure.Price(Cap{Rho: One}, One/24, 1)
	for _, ofComputations := range []Shares{SharesOf060, NewestShares} {
		lost := 0.0
		for computation := range uint64(1000) {
			first := RepeatJitter(FirstJitter(price.Jitter(cost)), ofComputations, computation)
			for pass := range uint64(1000) {
				ratio := float64(exposure.Shift) / float64(RepeatJitter(first, NewestShares, pass))
				lost += float64(exposure.Days) * ratio * ratio / 2
			}
		}
		if paid := price.Part(cost).Float64(); lost > paid || lost < 0.98*paid {
			t.Errorf("the scans lose %g, and %g is paid", lost, paid)
		}
	}
}
