package shape

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
)

func seedOf(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }

// afterSteps returns a counter whose patients all came before so many idle steps.
func afterSteps(seed int, census Census, steps int) Counter {
	c := Start(seedOf(seed), nil, 0, census)
	for step := range steps {
		c = c.Step(seedOf(step), nil)
	}
	return c
}

func TestNodesOfAStep(t *testing.T) {
	if got := nodeEnds(11); !slices.Equal(got, []uint64{0, 1, 2, 4, 8, 10, 11}) {
		t.Errorf("step 11 adds up the nodes that end at %v", got)
	}
}

// The model of exact losses is too slow for long histories. Here a step's nodes are found without it, up to step 2⁴⁰.
func TestNodesThatHaveAStepTakeThreeQuarters(t *testing.T) {
	var c Counter
	for power := range 40 {
		for _, step := range []uint64{1 << power, 1<<power + 1, 3<<power + 1} {
			taken := 0.0
			// Each node that has the step ends at the step, rounded up to a power of two.
			var last uint64
			for size := uint64(1); size < 1<<44; size *= 2 {
				end := (step + size - 1) / size * size
				if ends := nodeEnds(end); end != last && ends[len(ends)-2] < step {
					taken += 1 / c.parts(end)
				}
				last = end
			}
			if most := 0.75 * 15 / 16; taken > most*(1+1e-14) || step == 1<<power+1 && taken < most*(1-1e-14) {
				t.Errorf("the nodes that have step %d take %v of the budget", step, taken)
			}
		}
	}
}

// The model of exact losses reads the nodes' prices. This shows that the counts really get that noise, and each its own.
func TestCountsHaveTheNoiseThatIsPaidFor(t *testing.T) {
	const trials, steps = 3000, 11
	l, census := healthLadder(), Census{1: 700, 2: 50, 12: 9}
	var sums, squares, withNext, withLastStep, variances, newest [Top + 1]float64
	for trial := range trials {
		before := afterSteps(trial, census, steps-1)
		c := before.Step(seedOf(0), nil)
		earlier, _ := before.noisyCounts(l)
		counts, stated := c.noisyCounts(l)
		var deviations [Top + 2]float64
		for class := Top; class > None; class-- {
			variances[class], newest[class] = 0, c.parts(steps)/(2*l.budget(class))
			for _, end := range nodeEnds(steps) {
				variances[class] += c.parts(end) / (2 * l.budget(class))
			}
			if math.Abs(stated[class]/variances[class]-1) > 1e-9 {
				t.Fatalf("class %d states a variance of %v, and has %v", class, stated[class], variances[class])
			}
			deviations[class] = float64(counts[class]-census.orAbove()[class]) / math.Sqrt(variances[class])
			sums[class] += deviations[class]
			squares[class] += deviations[class] * deviations[class]
			withNext[class] += deviations[class] * deviations[class+1]
			withLastStep[class] += math.Pow(float64(counts[class]-earlier[class]), 2) / newest[class]
		}
	}
	for class := None + 1; class <= Top; class++ {
		for name, miss := range map[string]float64{
			"mean": sums[class] / trials, "variance": squares[class]/trials - 1,
			"correlation with the next class": withNext[class] / trials, "variance since the last step": withLastStep[class]/trials - 1,
		} {
			if math.Abs(miss) > 0.12 {
				t.Errorf("the %s of class %d is off by %.2f", name, class, miss)
			}
		}
	}
}

func TestHistoriesThatPartShareNoLaterNoise(t *testing.T) {
	common := afterSteps(1, Census{1: 10}, 4)
	one, other := common.Step(seedOf(100), nil), common.Step(seedOf(101), nil)
	for step := range 10 {
		one, other = one.Step(seedOf(step), nil), other.Step(seedOf(step), nil)
		for _, seed := range slices.Concat(one.seeds, one.Cut(nil, Census{}).seeds) {
			if slices.Contains(slices.Concat(other.seeds, other.Cut(nil, Census{}).seeds), seed) && !slices.Contains(common.seeds, seed) {
				t.Fatalf("%d steps after they parted, both have a new node", step+1)
			}
		}
	}
	if Start(seedOf(1), []byte{0}, 0, Census{}).seeds[0] == Start(seedOf(1), []byte{1}, 0, Census{}).seeds[0] {
		t.Error("two buckets that start with one load have the same noise")
	}
}

func TestChancesOfOverflowAddUp(t *testing.T) {
	const variance = 1e12 // so large that rounding the margin up gains nothing
	chance := 0.0
	for losses := range uint32(30) {
		for cutBits := range 30 {
			for stepBits := range 60 {
				// The margin is the same for each number of so many bits.
				c := Counter{losses: losses, cuts: 1<<cutBits - 1, steps: 1<<stepBits - 1}
				chance += float64(Top) * math.Ldexp(math.Exp(-math.Pow(float64(c.margin(variance)), 2)/(2*variance)), cutBits+stepBits)
			}
		}
	}
	if chance > 0x1p-45 {
		t.Errorf("some bound fails with a chance of up to %v", chance)
	}
}
