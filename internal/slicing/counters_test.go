package slicing

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

const testValues, testDays = 37, 20

// table is the naive twin of Counters.
type table [testDays][testValues]privacy.Rho

func (t *table) largest(s Slice, d day.Day) (largest privacy.Rho) {
	for _, r := range s.Ranges() {
		largest = max(largest, slices.Max(t[d][r.First:r.Last+1]))
	}
	return largest
}

func (t *table) add(c charge) {
	for d := c.days.First; d <= c.days.Last; d++ {
		for _, r := range c.slice.Ranges() {
			for value := r.First; value <= r.Last; value++ {
				t[d][value] += c.amount
			}
		}
	}
}

type charge struct {
	slice  Slice
	days   day.Range
	amount privacy.Rho
}

func randomCharge(random *rand.Rand) charge {
	var ranges []Range
	for range 1 + random.IntN(3) {
		first := random.Uint32N(testValues)
		ranges = append(ranges, Range{first, first + random.Uint32N(2)*random.Uint32N(testValues-first)})
	}
	a, b := day.Day(random.IntN(testDays)), day.Day(random.IntN(testDays))
	return charge{New(1, ranges...), day.Range{First: min(a, b), Last: max(a, b)}, privacy.Rho(1 + random.IntN(4))}
}

func TestCountersAgreeWithATable(t *testing.T) {
	everything := New(1, Range{0, testValues - 1})
	for seed := range uint64(300) {
		random, counters, stored := rand.New(rand.NewPCG(seed, 0)), new(Counters), map[Span]Profile{}
		var naive table
		var refundable []charge
		for step := range 60 {
			c, before := randomCharge(random), naive
			switch kind := random.IntN(12); kind {
			case 0:
				counters.Clear(c.days)
				clear(naive[c.days.First : c.days.Last+1])
				refundable = nil
			case 1: // a restart
				counters.Changes(func(span Span, own Profile) { stored[span] = slices.Clone(own) })
				counters = new(Counters)
				for span, own := range stored {
					counters.Include(span, own)
				}
			default:
				if kind < 5 && len(refundable) > 0 {
					c, refundable = refundable[0], refundable[1:]
					c.amount = -c.amount
				} else {
					refundable = append(refundable, c)
				}
				rise := counters.Add(c.slice, c.days, c.amount)
				naive.add(c)
				for d := range day.Day(testDays) {
					if want := naive.largest(everything, d) - before.largest(everything, d); rise.At(d) != want {
						t.Fatalf("seed %d, step %d: day %d rose by %d, not %d", seed, step, d, rise.At(d), want)
					}
				}
			}
			c = randomCharge(random)
			for _, asked := range []*Counters{counters, counters.Copy(c.days)} {
				slack := asked.Slack(c.slice, c.days, 9)
				for d := c.days.First; d <= c.days.Last; d++ {
					if want := min(9, naive.largest(everything, d)-naive.largest(c.slice, d)); slack.At(d) != want {
						t.Fatalf("seed %d, step %d: day %d has a slack of %d, not %d", seed, step, d, slack.At(d), want)
					}
				}
			}
		}
	}
}

func TestRefundsLeaveNothingBehind(t *testing.T) {
	random, counters := rand.New(rand.NewPCG(1, 1)), new(Counters)
	var charges []charge
	for range 200 {
		c := randomCharge(random)
		charges = append(charges, c)
		counters.Add(c.slice, c.days, c.amount)
	}
	for _, c := range charges {
		counters.Add(c.slice, c.days, -c.amount)
	}
	if counters.root != nil {
		t.Error("a node is left")
	}
}

func TestAChargeTakesNoMemoryForItsLength(t *testing.T) {
	counters := new(Counters)
	counters.Add(New(1, Range{1, MaxValue}), day.Range{Last: 3649}, 5)
	parts := maps.Collect(counters.All(AllDays))
	if len(parts) != 32 || len(parts[Span(3)]) != 2 || counters.Largest().At(3649) != 5 {
		t.Errorf("got %v", parts)
	}
}

// BenchmarkCodes charges Zipf-distributed codes over the last one to three years, as days go by.
func BenchmarkCodes(b *testing.B) {
	random, counters := rand.New(rand.NewPCG(1, 1)), new(Counters)
	codes := rand.NewZipf(random, 1.01, 1, 73_999)
	draw := func() (Slice, day.Range) {
		code, today := uint32(codes.Uint64()*7919%74_000), day.Day(random.IntN(365))
		return New(1, Range{code, code}), day.Range{First: today - day.Day(365*(1+random.IntN(3))), Last: today}
	}
	for range 30_000 {
		slice, days := draw()
		counters.Add(slice, days, 1000)
	}
	b.Run("slack", func(b *testing.B) {
		for b.Loop() {
			slice, days := draw()
			counters.Slack(slice, days, 1000)
		}
	})
	b.Run("add", func(b *testing.B) {
		for b.Loop() {
			slice, days := draw()
			counters.Add(slice, days, 1000)
		}
	})
}
