package slicing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
)

func TestTheFullestValuesAreThoseOfAPlainTable(t *testing.T) {
	const values, days = 70, 12
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 1))
		var counters Counters
		var table [values][days]privacy.Rho
		for range 1 + random.IntN(30) {
			first, from, amount := random.IntN(values), random.IntN(days), privacy.Rho(1+random.IntN(4))
			last, to := min(values-1, first+random.IntN(2)*random.IntN(30)), from+random.IntN(days-from)
			counters.Add(New(1, Range{uint32(first), uint32(last)}), day.Range{First: day.Day(from), Last: day.Day(to)}, amount)
			for value := first; value <= last; value++ {
				for d := from; d <= to; d++ {
					table[value][d] += amount
				}
			}
		}
		// Two shards own the days up to 8, and nobody asks about the rest.
		most := []int{1, 5, 1000}[seed%3]
		tiers := Tiers([][]Peak{counters.Fullest([]day.Day{0, 1, 2, 6, 7, 8}, most), counters.Fullest([]day.Day{3, 4, 5}, most)}, most)
		var listed [values]privacy.Rho
		var unlisted privacy.Rho // the most that a value which is left out may have
		for i, tier := range tiers {
			if i > 0 && tier.Amount >= tiers[i-1].Amount {
				t.Fatalf("seed %d: %v is out of order", seed, tiers)
			}
			for _, r := range tier.Values {
				for value := r.First; value <= r.Last; value++ {
					listed[value] += tier.Amount
				}
			}
			if most < values {
				unlisted = tier.Amount
			}
		}
		for value, got := range listed {
			if want := slices.Max(table[value][:9]); got != want && (got != 0 || want > unlisted) {
				t.Fatalf("seed %d: value %d has %d, and the tiers are %v", seed, value, want, tiers)
			}
		}
	}
}

// BenchmarkFullest reads a year, out of ten in which each of 74,000 codes has had jobs.
func BenchmarkFullest(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var counters Counters
	for job := range uint64(4 * 74_000) {
		first := day.Day(random.IntN(3650))
		counters.Include(Span(2*(job%74_000)+1), Profile{{first, privacy.Rho(1 + random.IntN(1000))}, {first + day.Day(1+random.IntN(90)), 0}})
	}
	counters.Largest()
	var year []day.Day
	for d := range day.Day(364) {
		year = append(year, 2000+d)
	}
	for b.Loop() {
		counters.Fullest(year, 32)
	}
}
