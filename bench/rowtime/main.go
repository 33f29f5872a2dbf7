// Rowtime measures how far one more row moves the mean time of a scan, and compares that
// with what the scan's price assumes. It times the scan alone, in this process, and so
// resolves nanoseconds where a client resolves microseconds. bench/timing runs it.
package main

import (
	"errors"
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
	"ration/internal/segment"
)

const (
	// copies of each block are timed, since a block's address moves its time too.
	copies = 48
	// criticalZ is that of bench/timing.
	criticalZ = 4.6
	// patients is the limit on the numbers of a segment's patients.
	patients = 1 << 19
)

var (
	patience = flag.Duration("each", time.Second, "time for each pair of blocks")
	onBlocks = flag.Bool("blocks", false, "time day blocks, and not segments")
	only     = flag.String("only", "", "a pattern for the names of the cases to run")

	visits = synth.Schema()
	today  = day.Date(2024, 1, 1)

	// sizes end a word, a chunk, a class of allocations, a tile or a plane's page. A segment's planes are likeliest to grow at 4,608 and 37,376.
	sizes = []int{0, 64, 448, 511, 512, 1024, 3584, 4096, 4608, 7680, 8191, 8192, 37376, 40448}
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
		{"patients in few groups", "SELECT payer, COUNT(DISTINCT patient_id) FROM visits GROUP BY 1"},
		{"patients in many groups", "SELECT diagnosis, COUNT(DISTINCT patient_id) FROM visits GROUP BY 1"},
	}
}

// dayRows returns a day. Its rows are all alike, or all drawn at random. The
// added row has the least code in every column, so that it moves every other row along.
func dayRows(count int, alike, added bool) column.Rows {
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
	return rows
}

// scans returns a function for each copy of a day, which scans that copy.
func scans(program *column.Program, scanner *segment.Scanner, rows column.Rows) (all []func()) {
	if *onBlocks {
		for data := must(column.Build(visits, rows)); len(all) < copies; {
			block := must(column.Open(visits, slices.Clone(data)))
			all = append(all, func() {
				partial := program.NewPartial()
				program.Add(partial, today, block)
				partial.Cells(0)
			})
		}
		return all
	}
	for _, s := range segmentsOf(rows) {
		all = append(all, func() {
			pass := scanner.Start(program.NewPartial(), patients, func() bool { return true })
			must(0, errors.Join(pass.Add(s), pass.Finish()))
		})
	}
	return all
}

// segmentsOf returns a segment for each of many seeds. The rows are of its last day, so that a scan reads on into its tail.
func segmentsOf(rows column.Rows) (built []*segment.Segment) {
	numbered := segment.Rows{Values: rows.Codes}
	for _, hash := range rows.Patients {
		numbered.Patients = append(numbered.Patients, uint32(hash%patients))
	}
	for _, codes := range rows.Codes {
		for row := range codes {
			codes[row]++
		}
	}
	for seed := range byte(copies) {
		header := segment.Header{Days: day.Range{First: today - 1, Last: today}, Patients: patients, Seed: [16]byte{seed}}
		built = append(built, must(segment.Build(visits, header, map[day.Day]segment.Rows{today: numbered})))
	}
	return built
}

// estimate is in nanoseconds.
type estimate struct{ value, standardError float64 }

func (e estimate) String() string { return fmt.Sprintf("%+.1f ± %.1f", e.value, e.standardError) }

func (e estimate) exceeds(limit float64) bool {
	return math.Abs(e.value) > limit+criticalZ*e.standardError
}

// difference returns how much longer a scan takes with the row. The median sees past the random number of tiles.
func difference(without, with []func()) (mean, median estimate) {
	scan := func(copies []func()) float64 {
		run, start := copies[rand.IntN(len(copies))], time.Now()
		run()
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

// report times two days, which differ by some rows, and reports whether each of those took more than was paid for.
func report(name string, without, with func() []func(), rows, paid float64) (leaks bool) {
	if !regexp.MustCompile(*only).MatchString(name) {
		return false
	}
	mean, median := difference(without(), with())
	mean, median = estimate{mean.value / rows, mean.standardError / rows}, estimate{median.value / rows, median.standardError / rows}
	verdict := ""
	if leaks = mean.exceeds(paid) || median.exceeds(paid); leaks {
		verdict = ": LEAKS"
	}
	fmt.Printf("%s: mean %v ns, median %v, of %.0f paid for%s\n", name, mean, median, paid, verdict)
	return leaks
}

func main() {
	flag.Parse()
	visits.OnSegments = !*onBlocks
	leaks := false
	for _, q := range queries() {
		scan := must(query.Prepare(must(query.Parse(q[1])), schema.Of(visits), day.Range{First: today, Last: today}, privacy.Ask{Rho: "1"})).Scan
		program, paid := must(column.Compile(visits, scan)), float64(scan.Shift(visits))
		scanner := segment.NewScanner(program.Checked)
		for _, alike := range []bool{true, false} {
			kind := map[bool]string{true: "alike", false: "at random"}[alike]
			dayOf := func(size int, added bool) func() []func() {
				return func() []func() { return scans(program, scanner, dayRows(size, alike, added)) }
			}
			for _, size := range sizes {
				if size > 0 || alike {
					leaks = report(fmt.Sprintf("%s, %d rows %s", q[0], size, kind), dayOf(size, false), dayOf(size, true), 1, paid) || leaks
				}
			}
			// One row's own work is too small to see, so time many.
			const many = 1 << 15
			name := fmt.Sprintf("%s, each of %d more rows %s", q[0], many, kind)
			leaks = report(name, dayOf(many, false), dayOf(2*many, false), many, paid/float64(visits.Unit.RowsPerDay)) || leaks
		}
	}
	if leaks {
		os.Exit(1)
	}
}
