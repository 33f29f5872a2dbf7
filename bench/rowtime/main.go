// Rowtime measures how far one more row moves the mean time of a scan, and compares that
// with what the scan's price assumes. It times the scan alone, in this process, and so
// resolves nanoseconds where a client resolves microseconds. bench/timing runs it.
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

const (
	// copies of each block are timed, since a block's address moves its time too.
	copies = 48
	// criticalZ is that of bench/timing.
	criticalZ = 4.6
)

var (
	patience = flag.Duration("each", time.Second, "time for each pair of blocks")
	only     = flag.String("only", "", "a pattern for the names of the cases to run")

	visits = synth.Schema()
	today  = day.Date(2024, 1, 1)

	// sizes end a word, a chunk, a class of allocations or a tile.
	sizes = []int{0, 64, 448, 511, 512, 1024, 3584, 4096, 7680, 8191, 8192}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func list(count int, separator string, item func(i int) string) string {
	items := make([]string, count)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, separator)
}

// queries do the most work that could follow the rows, for the least price.
func queries() [][2]string {
	random, codes := rand.New(rand.NewPCG(1, 1)), visits.Columns[visits.Index("diagnosis")].Values
	everyOther := "diagnosis IN (" + list(len(codes)/2, ", ", func(i int) string { return "'" + codes[2*i] + "'" }) + ")"
	boxes := list(660, " OR ", func(int) string {
		return fmt.Sprintf("age = %d AND wait_minutes = %d", random.IntN(111), random.IntN(601))
	})
	lists := list(30, " OR ", func(i int) string {
		return fmt.Sprintf("length_of_stay = %d AND age IN (%s)", i, list(50, ", ", func(int) string { return fmt.Sprint(random.IntN(111)) }))
	})
	runs := list(30, " OR ", func(i int) string {
		return fmt.Sprintf("length_of_stay = %d AND diagnosis IN (%s)", i, list(200, ", ", func(int) string { return "'" + codes[random.IntN(len(codes))] + "'" }))
	})
	return [][2]string{
		{"count", "SELECT COUNT(*) FROM visits"},
		{"many gates", "SELECT COUNT(*) FROM visits WHERE " + boxes},
		{"many pages", "SELECT COUNT(*) FROM visits WHERE " + lists},
		{"many runs", "SELECT COUNT(*) FROM visits WHERE " + runs},
		{"pairs", "SELECT region, SUM(wait_minutes) FROM visits GROUP BY 1"},
		{"scatter", "SELECT age, payer, COUNT(*) FROM visits GROUP BY 1, 2"},
		{"cold scatter", "SELECT facility, wait_minutes, COUNT(*) FROM visits GROUP BY 1, 2"},
		{"stretches", "SELECT " + everyOther + ", visit_type, COUNT(*) FROM visits GROUP BY 1, 2"},
		{"squared stretches", "SELECT " + everyOther + ", VARIANCE(length_of_stay) FROM visits GROUP BY 1"},
		{"sorted squares", "SELECT visit_type, payer, sex, VARIANCE(wait_minutes) FROM visits GROUP BY 1, 2, 3"},
		{"patients", "SELECT COUNT(DISTINCT patient_id) FROM visits"},
	}
}

// blocks returns copies of a day. Its rows are all alike, or all drawn at random. The
// added row has the least code in every column, so that it moves every other row along.
func blocks(count int, alike, added bool) []*column.Block {
	random, rows := rand.New(rand.NewPCG(2, 2)), column.Rows{Codes: make([][]uint32, len(visits.Columns))}
	add := func(code func(size uint32) uint32) {
		rows.Patients = append(rows.Patients, random.Uint64())
		for c := range rows.Codes {
			rows.Codes[c] = append(rows.Codes[c], code(visits.Columns[c].Size()))
		}
	}
	for range count {
		if alike {
			add(func(size uint32) uint32 { return size / 2 })
		} else {
			add(random.Uint32N)
		}
	}
	if added {
		add(func(uint32) uint32 { return 0 })
	}
	data, opened := must(column.Build(visits, rows)), make([]*column.Block, copies)
	for i := range opened {
		opened[i] = must(column.Open(visits, slices.Clone(data)))
	}
	return opened
}

// estimate is in nanoseconds.
type estimate struct{ value, standardError float64 }

func (e estimate) String() string { return fmt.Sprintf("%+.0f ± %.0f", e.value, e.standardError) }

func (e estimate) exceeds(limit float64) bool {
	return math.Abs(e.value) > limit+criticalZ*e.standardError
}

// difference returns how much longer a scan takes with the row. The median sees past the random number of tiles.
func difference(program *column.Program, without, with []*column.Block) (mean, median estimate) {
	scan := func(blocks []*column.Block) float64 {
		block, start := blocks[rand.IntN(copies)], time.Now()
		partial := program.NewPartial()
		program.Add(partial, today, block)
		partial.Cells(0)
		return float64(time.Since(start))
	}
	var differences []float64
	for start := time.Now(); time.Since(start) < *patience; {
		if rand.IntN(2) == 0 {
			differences = append(differences, scan(with)-scan(without))
		} else {
			differences = append(differences, -scan(without)+scan(with))
		}
	}
	slices.Sort(differences)
	count := float64(len(differences))
	at := func(offset float64) float64 { return differences[int(count/2+offset)] }
	// A median's rank has a standard error of half the root of the count. Times come in clumps, so
	// the value's error is read as far out as it will be used.
	reach := criticalZ * math.Sqrt(count) / 2
	median = estimate{at(0), max(at(reach)-at(0), at(0)-at(-reach)) / criticalZ}
	// The outer hundredths are mostly interruptions.
	differences = differences[len(differences)/100 : len(differences)*99/100]
	count, squares := float64(len(differences)), 0.0
	for _, d := range differences {
		mean.value, squares = mean.value+d/count, squares+d*d/count
	}
	mean.standardError = math.Sqrt((squares - mean.value*mean.value) / count)
	return mean, median
}

func main() {
	flag.Parse()
	leaks := false
	for _, q := range queries() {
		scan := must(query.Prepare(must(query.Parse(q[1])), schema.Of(visits), day.Range{First: today, Last: today}, privacy.Ask{Rho: "1"})).Scan
		program, paid := must(column.Compile(visits, scan)), float64(scan.Shift(visits))
		for _, size := range sizes {
			for _, alike := range []bool{true, false} {
				name := fmt.Sprintf("%s, %d rows %s", q[0], size, map[bool]string{true: "alike", false: "at random"}[alike])
				if size == 0 && !alike || !regexp.MustCompile(*only).MatchString(name) {
					continue
				}
				mean, median := difference(program, blocks(size, alike, false), blocks(size, alike, true))
				verdict := ""
				if mean.exceeds(paid) || median.exceeds(paid) {
					verdict, leaks = ": LEAKS", true
				}
				fmt.Printf("%s: mean %v ns, median %v, of %.0f paid for%s\n", name, mean, median, paid, verdict)
			}
		}
	}
	if leaks {
		os.Exit(1)
	}
}
