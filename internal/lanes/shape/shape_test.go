package shape

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/lanes/circuit"
)

// checkRoom fails unless the shape's lanes, the tallest first, fit the patients, the highest class first.
func checkRoom(t *testing.T, l *Ladder, shape Shape, census Census, days day.Range) {
	t.Helper()
	for class := None + 1; class <= Top; class++ {
		room := 0
		for _, tier := range shape {
			fits := true
			for i, height := range l.Heights(class, days) {
				fits = fits && tier.Heights[i] >= height
			}
			if fits {
				room += tier.Slabs * circuit.Lanes
			}
		}
		if patients := census.orAbove()[class]; room < max(patients, 1) {
			t.Fatalf("%v has %d lanes for the %d patients of class %d or above", shape, room, patients, class)
		}
	}
}

func TestShapesHaveRoomThroughLoadsAndCuts(t *testing.T) {
	l, random := healthLadder(), rand.New(rand.NewPCG(3, 4))
	highest, c := make([]Class, 60000), Start(seedOf(1), nil, 0, Census{})
	censusOf := func() (census Census) {
		for _, class := range highest {
			census[class]++
		}
		return census
	}
	for step := range 200 {
		rises := make([]Rise, random.IntN(3000))
		for i := range rises {
			patient := random.IntN(len(highest))
			rises[i] = Rise{highest[patient], Class(random.IntN(1 + random.IntN(int(Top)+1)))}
			highest[patient] = max(rises[i].From, rises[i].To)
		}
		if c = c.Step(seedOf(step), rises); step%70 == 69 {
			highest = highest[:len(highest)/2]
			c = c.Cut(seedOf(step), censusOf())
		}
		// The range shrinks too, as when days are retired.
		days := day.Range{First: tenYears.First, Last: tenYears.First + day.Day(random.IntN(5000))}
		shape := c.Shape(l, days)
		checkRoom(t, l, shape, censusOf(), days)
		for i := 1; i < len(shape); i++ {
			if slices.Compare(shape[i-1].Heights, shape[i].Heights) <= 0 {
				t.Fatalf("the tiers of %v don't fall", shape)
			}
		}
	}
}

func TestEmptyBucketHasRoomForTheWorstPatient(t *testing.T) {
	for seed := range 200 {
		checkRoom(t, healthLadder(), Start(seedOf(seed), nil, 0, Census{}).Shape(healthLadder(), tenYears), Census{}, tenYears)
	}
}

// If no bound fails, the exact counts reach the shape only through the noisy ones.
func TestShapeFollowsFromTheNoisyCounts(t *testing.T) {
	l, census := healthLadder(), Census{1: 5000, 5: 512, 9: 20000, 17: 511}
	for seed := range 200 {
		c := afterSteps(seed, census, seed%20)
		bounds, variances := c.noisyCounts(l)
		for class := range bounds {
			bounds[class] += c.margin(variances[class]) + 1
		}
		if got, want := c.Shape(l, tenYears), l.shapeOf(bounds, tenYears); got.Slots() != want.Slots() {
			t.Fatalf("the shape is %v, and the noisy counts give %v", got, want)
		}
	}
}

func TestSpareLanesAreOfTheTallestSlabs(t *testing.T) {
	tall, low := []int{9}, []int{3}
	for _, tiers := range []Shape{{{tall, 1}, {low, 5}}, {{low, 5}}} {
		got := tiers.With(513, tall)
		if got.Slots() != tiers.Slots()+2*512*9 || len(got) != 2 || got[0].Heights[0] != 9 || len(tiers.With(0, tall)) != len(tiers) {
			t.Errorf("%v becomes %v", tiers, got)
		}
	}
}
