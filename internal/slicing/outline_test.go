package slicing

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
)

func TestAnOutlineServesItsSlicesAsAllCountersDo(t *testing.T) {
	for seed := range uint64(300) {
		random, whole, outline := rand.New(rand.NewPCG(seed, 1)), new(Counters), new(Counters)
		for range 30 {
			c := randomCharge(random)
			whole.Add(c.slice, c.days, c.amount)
		}
		a, b := randomCharge(random), randomCharge(random)
		for span, part := range whole.Outline(EdgesOf(slices.Values([]Slice{a.slice, b.slice}))[1], AllDays) {
			outline.Include(span, part)
		}
		for _, c := range slices.Repeat([]charge{a, b}, 4) {
			if got, want := outline.Add(c.slice, c.days, c.amount), whole.Add(c.slice, c.days, c.amount); !slices.Equal(got, want) {
				t.Fatalf("seed %d: the largest counter rises by %v, want %v", seed, got, want)
			}
		}
	}
}

func TestTheOutlineOfOneCodeIsSmall(t *testing.T) {
	counters, week := new(Counters), day.Range{Last: 6}
	for code := range uint32(74_000) {
		counters.Include(Span(2*code+1), Profile{{0, 1}, {7, 0}})
	}
	if parts := len(maps.Collect(counters.Outline(Edges{40_000, 40_001}, week))); parts == 0 || parts > 70 {
		t.Errorf("it has %d parts", parts)
	}
}
