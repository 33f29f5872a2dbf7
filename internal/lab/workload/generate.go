package workload

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
)

// Options size a generated trace. A zero field takes the workload's default.
type Options struct {
	Seed     uint64
	Blocks   int
	Analysts int

	// For speed workloads.
	Rate    float64 // jobs a second
	Seconds float64 // after the warm-up
	Warmup  float64
	Rho     float64 // each job's cost
	Shape   string  // keeps one of CohortShapes from the cohort mix

	// For contended workloads.
	Days       int
	JobsPerDay float64
	Load       float64 // what is asked of all blocks, over the sum of their caps
	DaySeconds float64 // shortens the days, and patience with them, for a live replay
	SQL        bool    // gives each job a query, which the simulator does not need
	Calm       bool    // leaves the flooder or splitter out, and changes no other job
	Reserve    float64 // gives the studies of research a project with this part of the cap, and changes no other job
	Intruder   string  // adds one of intruders to a workload under a patient's cap, and changes no other job
}

// Workload is a kind of trace.
type Workload struct {
	Name, Summary string
	// Contended workloads ask for more budget than there is. The others have
	// plenty, and measure speed.
	Contended bool
	generate  func(Options) (Header, iter.Seq[Job])
}

// Workloads lists what Generate can write.
func Workloads() []Workload {
	return slices.Concat(speedWorkloads(), contendedWorkloads(), reportingWorkloads())
}

// Generate returns a trace of the named workload. The same options give the
// same jobs, each time that they are ranged over.
func Generate(name string, options Options) (Header, iter.Seq[Job], error) {
	o := options
	for _, size := range []float64{float64(o.Blocks), float64(o.Analysts), o.Rate, o.Seconds, o.Warmup, o.Rho, float64(o.Days), o.JobsPerDay, o.Load, o.DaySeconds, o.Reserve} {
		if !(size >= 0 && size <= 1e6) {
			return Header{}, nil, fmt.Errorf("a trace's sizes must be from 0 to a million, not %v", size)
		}
	}
	if o.Intruder != "" && intruders[o.Intruder] == nil {
		return Header{}, nil, fmt.Errorf("there is no intruder %q: choose flood, split or fill", o.Intruder)
	}
	if o.Shape != "" && (name != "cohorts" || !slices.Contains(CohortShapes(), o.Shape)) {
		return Header{}, nil, fmt.Errorf("a shape is for the workload cohorts, and is one of %s", strings.Join(CohortShapes(), ", "))
	}
	var names []string
	for _, workload := range Workloads() {
		if workload.Name == name {
			header, jobs := workload.generate(options)
			header.Trace, header.Name = Format, name
			return header, jobs, nil
		}
		names = append(names, workload.Name)
	}
	return Header{}, nil, fmt.Errorf("there is no workload %q: choose one of %s", name, strings.Join(names, ", "))
}

// lottery draws an index in proportion to its weight. It holds running sums.
type lottery []float64

func newLottery(weights ...float64) lottery {
	sums := slices.Clone(weights)
	for i := 1; i < len(sums); i++ {
		sums[i] += sums[i-1]
	}
	return sums
}

// zipf returns n weights, of which the kth is 1/k^exponent.
func zipf(n int, exponent float64) []float64 {
	weights := make([]float64, n)
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -exponent)
	}
	return weights
}

func (l lottery) total() float64 { return l[len(l)-1] }

func (l lottery) draw(random *rand.Rand) int {
	return sort.SearchFloat64s(l, random.Float64()*l.total())
}

// widths are the numbers of blocks that jobs span.
var widths = []int{7, 30, 90, 365, 1095}

// standardWidths are the odds of each of widths in the standard mix.
var standardWidths = newLottery(50, 25, 12, 8, 5)

// place returns a range of at most width blocks. With the given chance it ends
// at the newest block, and otherwise anywhere.
func place(random *rand.Rand, width, newest int, recent float64) (first, last int) {
	width, last = min(width, newest+1), newest
	if random.Float64() >= recent {
		last -= random.IntN(newest + 2 - width)
	}
	return last - width + 1, last
}

// names hands out job IDs such as a17-000123.
type names struct {
	seed uint64
	next map[string]int
}

func (n *names) id(analyst string) string {
	if n.next == nil {
		n.next = map[string]int{}
	}
	n.next[analyst]++
	// The seed keeps two traces from being each other's retries on one cluster.
	return fmt.Sprintf("%s-%d-%06d", analyst, n.seed, n.next[analyst])
}

func analystName(index int) string { return fmt.Sprintf("a%d", index+1) }

func microseconds(seconds float64) float64 { return math.Floor(seconds*1e6) / 1e6 }
