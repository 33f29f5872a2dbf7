package audit

import (
	"maps"
	"math"
	"math/bits"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// totals adds up costs over ranges, in time that does not grow with their
// width. It maps a day to how much more it has than the day before, in 128
// bits, so that no forged log can wrap a sum around to an innocent one.
type totals map[day.Day]*sum

type sum struct{ high, low uint64 }

func (w *sum) add(other sum) {
	var carry uint64
	w.low, carry = bits.Add64(w.low, other.low, 0)
	w.high += other.high + carry
}

func (t totals) add(days day.Range, cost privacy.Rho) {
	if days.Len() == 0 {
		return
	}
	t.step(days.First, cost)
	t.step(days.Last+1, -cost)
}

func (t totals) step(at day.Day, by privacy.Rho) {
	w := t[at]
	if w == nil {
		w = new(sum)
		t[at] = w
	}
	w.add(sum{uint64(by >> 63), uint64(by)})
}

// byDay returns the sums that are not zero. One too large for a Rho is the largest there is.
func (t totals) byDay() map[day.Day]privacy.Rho {
	sums, steps := map[day.Day]privacy.Rho{}, slices.Sorted(maps.Keys(t))
	var running sum
	for i, first := range steps {
		running.add(*t[first])
		amount := privacy.Rho(min(running.low, math.MaxInt64))
		if running.high != 0 {
			amount = math.MaxInt64
		}
		for d := first; amount != 0 && d < steps[i+1]; d++ {
			sums[d] = amount
		}
	}
	return sums
}
