// Command lanetime measures whether patients move the time of a job in lanes. It runs each query on one slab of a class,
// with and without some worst patients who fill it, in random order and at the same addresses. It also plants a leak of
// one branch on a real plane, which it must find. It fails if it misses that, or finds another.
// Short jobs give the finest resolution, so the class is low.
//
//	go run ./bench/lanetime [-seconds 5] [-class 4]
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/query"
)

// criticalZ is that of bench/timing.
const criticalZ = 4.6

var (
	seconds = flag.Float64("seconds", 5, "for each comparison")
	class   = flag.Int("class", 4, "of the slab")

	health   = synth.HealthSchema()
	tenYears = day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
	layout   = slab.NewLayout(health.Tables, tenYears)
)

// Between them, these use every kind of kernel. Only the worst patients pass their filters.
var queries = [][2]string{
	{"merge", `SELECT COUNT(DISTINCT v.patient_id) FROM visits v JOIN prescriptions p ON p.patient_id = v.patient_id
		AND fill_date BETWEEN visit_date AND visit_date + 30 WHERE diagnosis LIKE '%6' AND days_supply > 60`},
	{"sort", `SELECT region, SUM(cost) FROM (SELECT DISTINCT ON (patient_id, diagnosis) region, cost FROM visits WHERE age > 60
		ORDER BY patient_id, diagnosis, cost) t GROUP BY 1`},
	{"histogram", `SELECT drug, COUNT(*) FROM prescriptions WHERE days_supply > 60
		AND patient_id IN (SELECT patient_id FROM visits WHERE age > 60) GROUP BY 1`},
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	runtime.LockOSThread()
	health.Table("labs").RowsPerYear = 0 // which the patients of slabOf would pass
	heights := shape.NewLadder(health).Heights(shape.Class(*class), tenYears)
	// Each slab has other random bits in its empty slots, as after a rebuild. The first pair differs in nothing else.
	contrasts := []struct {
		name    string
		slabs   [2]slab.Slab
		planted bool
	}{
		{"nobody", [2]slab.Slab{slabOf(heights, 511, 0), slabOf(heights, 511, 0)}, false},
		{"one worst", [2]slab.Slab{slabOf(heights, 511, 0), slabOf(heights, 511, 1)}, false},
		{"512 worst", [2]slab.Slab{slabOf(heights, 0, 0), slabOf(heights, 0, 512)}, false},
		{"planted", [2]slab.Slab{slabOf(heights, 511, 0), slabOf(heights, 511, 1)}, true},
	}
	working, failed := slabOf(heights, 0, 0), false
	fmt.Printf("%-7s %-10s %-10s %7s %10s %10s %9s %6s\n", "kernels", "query", "added", "pairs", "job µs", "shift ns", "± ns", "z")
	for _, kernels := range circuit.Available() {
		for _, q := range queries {
			run := prepare(q[1], heights, circuit.NewMachine(kernels))
			for _, c := range contrasts {
				var leak time.Duration
				usual, shifts := alternate(func(side int) time.Duration {
					choose(working, c.slabs, side)
					start := time.Now()
					if run(working); c.planted {
						leakFullLanes(working, leak)
					}
					took := time.Since(start)
					if leak == 0 || took/plantedShare < leak {
						leak = took / plantedShare
					}
					return took
				})
				shift, deviation := trimmedMean(shifts)
				fmt.Printf("%-7s %-10s %-10s %7d %10.1f %10.0f %9.0f %6.1f\n", kernels, q[0], c.name, len(shifts), usual/1e3, shift, deviation, shift/deviation)
				failed = failed || math.Abs(shift) > criticalZ*deviation != c.planted
			}
		}
	}
	if failed {
		os.Exit(1)
	}
}

// slabOf returns a slab of so many patients with a few rows of low codes, and so many who fill each slot with high ones.
func slabOf(heights []int, usual, worst int) slab.Slab {
	rows, random := make(cohort.Memory, len(health.Tables)), rand.New(rand.NewPCG(1, 2))
	for patient := range usual + worst {
		for position, table := range health.Tables {
			count := 1 + random.IntN(heights[position]/2+1)
			if patient >= usual {
				count = heights[position]
			}
			for i := range count {
				row := cohort.Row{Patient: uint32(patient), Day: tenYears.First + day.Day(i/table.Unit.RowsPerDay*4)}
				for _, column := range table.Columns {
					code := random.Uint32N(min(column.Size(), 6))
					if patient >= usual {
						code = column.Size() - 1 - random.Uint32N(column.Size()/3+1)
					}
					row.Codes = append(row.Codes, code)
				}
				rows[position] = append(rows[position], row)
			}
		}
	}
	return must(slab.FromMemory(layout, rows, heights, [32]byte{byte(rand.Uint32()), byte(rand.Uint32())}))[0]
}

// choose copies one of two slabs, and reads both alike. A plain copy left the caches in another state for each, which moved a job by 60 ns.
func choose(to slab.Slab, from [2]slab.Slab, side int) {
	for i, plane := range to.Planes {
		for j := range plane.Vectors {
			first, second := &from[0].Planes[i].Vectors[j], &from[1].Planes[i].Vectors[j]
			for k := range first {
				plane.Vectors[j][k] = first[k] ^ (first[k]^second[k])&-uint64(side)
			}
		}
	}
}

// prepare returns a function that takes a slab all the way to a partial result.
func prepare(sql string, heights []int, m *circuit.Machine) func(slab.Slab) {
	plan := must(query.Prepare(must(query.Parse(sql)), health, day.Range{First: tenYears.First, Last: tenYears.First + 729}, privacy.Ask{Rho: "1000"}))
	job := must(lanes.Compile(health.Tables, plan.Program, layout, [][]int{heights}, lanes.Quote{Gates: math.MaxInt64, ScratchBytes: 1 << 30}))
	partial := job.Result().NewPartial()
	var totals circuit.Totals
	return func(s slab.Slab) {
		must(0, job.Run(m, []slab.Slab{s}, &totals))
		must(0, job.Finish(m, &totals, partial))
	}
}

// The planted leak is one part in plantedShare of a job's least time.
const plantedShare = 50

// leakFullLanes spins for a time if some patient fills the first table.
func leakFullLanes(s slab.Slab, length time.Duration) {
	full := 0
	for _, word := range s.Planes[layout.Real(0).Position].At(0, 0) {
		full += bits.OnesCount64(word)
	}
	for start := time.Now(); full > 0 && time.Since(start) < length; {
	}
}

// alternate times pairs of runs, each pair in a random order. It returns the median time, and how much longer each pair's side 1 took.
func alternate(run func(side int) time.Duration) (usual float64, shifts []float64) {
	var times []float64
	for start := time.Now(); time.Since(start).Seconds() < *seconds || len(shifts) < 20; {
		var took [2]time.Duration
		first := rand.IntN(2)
		took[first] = run(first)
		took[1-first] = run(1 - first)
		times, shifts = append(times, float64(took[0])), append(shifts, float64(took[1]-took[0]))
	}
	slices.Sort(times)
	return times[len(times)/2], shifts
}

// trimmedMean leaves out a quarter at each end, where other programs interfered. Its standard error is Yuen's.
func trimmedMean(values []float64) (mean, deviation float64) {
	slices.Sort(values)
	kept := values[len(values)/4 : len(values)-len(values)/4]
	var sum, squares float64
	for _, value := range kept {
		mean += value / float64(len(kept))
	}
	for _, value := range values {
		value = min(max(value, kept[0]), kept[len(kept)-1])
		sum, squares = sum+value, squares+value*value
	}
	return mean, math.Sqrt((squares - sum*sum/float64(len(values))) / float64(len(kept)*(len(kept)-1)))
}
