// Rowtime measures how far one more patient's day moves the mean time of a scan, and compares that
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
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

const (
	// copies of each segment are timed, since a segment's address moves its time too. For the same
	// reason, the days with and without the row swap their addresses in each of so many rounds.
	copies, rounds = 48, 16
	// criticalZ is that of bench/timing.
	criticalZ = 4.6
	// patients is the limit on the numbers of a segment's patients.
	patients = 1 << 19
)

var (
	patience = flag.Duration("each", time.Second, "time for each pair of segments")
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
		{"queued scatter", "SELECT age, payer, AVG(cost) FROM visits WHERE wait_minutes <> 599 GROUP BY 1, 2"},
		{"cold queued scatter", "SELECT facility, wait_minutes, COUNT(*) FROM visits WHERE age <> 109 GROUP BY 1, 2"},
		{"stretches", "SELECT " + everyOther + ", visit_type, COUNT(*) FROM visits GROUP BY 1, 2"},
		{"squared stretches", "SELECT " + everyOther + ", VARIANCE(length_of_stay) FROM visits GROUP BY 1"},
		{"sorted squares", "SELECT visit_type, payer, sex, VARIANCE(wait_minutes) FROM visits GROUP BY 1, 2, 3"},
		{"patients", "SELECT COUNT(DISTINCT patient_id) FROM visits"},
		{"patients in few groups", "SELECT payer, COUNT(DISTINCT patient_id) FROM visits GROUP BY 1"},
		{"patients in many groups", "SELECT diagnosis, COUNT(DISTINCT patient_id) FROM visits GROUP BY 1"},
	}
}

// dayRows returns a day. Its rows are all alike, or all drawn at random. The added
// patient has a whole day's rows, with the least code in every column, so that they move every other row along.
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
		for row := range visits.Unit.RowsPerDay {
			add(func(uint32) uint32 { return 0 })
			rows.Patients[count+row] = rows.Patients[count]
		}
	}
	return rows
}

// opener opens a stored day, and returns a function that scans it.
type opener func(file []byte) (scan func())

func newOpener(checked *scan.Checked) opener {
	scanner := segment.NewScanner(checked)
	return func(file []byte) func() {
		s := must(segment.Open(file))
		return func() {
			pass := scanner.Start(checked.NewPartial(), patients, func() bool { return true })
			must(0, errors.Join(pass.Add(s), pass.Finish()))
		}
	}
}

// segmentsOf returns a segment for each of some seeds. The rows are of its last day, so that a scan reads on into its tail.
func segmentsOf(rows column.Rows, seeds byte) (built [][]byte) {
	numbered := segment.Rows{Values: rows.Codes}
	for _, hash := range rows.Patients {
		numbered.Patients = append(numbered.Patients, uint32(hash%patients))
	}
	for _, codes := range rows.Codes {
		for row := range codes {
			codes[row]++
		}
	}
	for seed := range seeds {
		header := segment.Header{Days: day.Range{First: today - 1, Last: today}, Patients: patients, Seed: [16]byte{seed}}
		built = append(built, must(segment.Build(visits, header, map[day.Day]segment.Rows{today: numbered})).Bytes())
	}
	return built
}

// estimate is in nanoseconds.
type estimate struct{ value, standardError float64 }

func (e estimate) String() string { return fmt.Sprintf("%+.1f ± %.1f", e.value, e.standardError) }

func (e estimate) exceeds(limit float64) bool {
	return math.Abs(e.value) > limit+criticalZ*e.standardError
}

// sample returns how much longer a scan took with the row, each time that both were timed.
func sample(open opener, without, with [][]byte) (differences []float64) {
	var memory [2][copies][]byte
	for i := range copies {
		memory[0][i], memory[1][i] = make([]byte, 0, len(with[i])), make([]byte, 0, len(with[i]))
	}
	for round := range rounds {
		var scans [2][copies]func()
		for i := range copies {
			scans[0][i], scans[1][i] = open(append(memory[round%2][i], without[i]...)), open(append(memory[1-round%2][i], with[i]...))
		}
		for began := time.Now(); time.Since(began) < *patience/rounds; {
			var took [2]float64
			first := rand.IntN(2)
			for _, which := range [...]int{first, 1 - first} {
				spec, start := scans[which][rand.IntN(copies)], time.Now()
				spec()
				took[which] = float64(time.Since(start))
			}
			differences = append(differences, took[1]-took[0])
		}
	}
	return differences
}

func medianOf(sorted []float64) estimate {
	count := float64(len(sorted))
	at := func(offset float64) float64 { return sorted[int(min(max(0, count/2+offset), count-1))] }
	// A median's rank has a standard error of half the root of the count. Times come in clumps, so
	// the value's error is read as far out as it will be used.
	reach := criticalZ * math.Sqrt(count) / 2
	return estimate{at(0), max(at(reach)-at(0), at(0)-at(-reach)) / criticalZ}
}

// difference returns how much longer a scan takes with the row. The median sees past the random number of tiles.
func difference(open opener, without, with [][]byte) (mean, median estimate) {
	differences := sample(open, without, with)
	slices.Sort(differences)
	median = medianOf(differences)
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
func report(name string, open opener, without, with func() [][]byte, rows, paid float64) (leaks bool) {
	if !regexp.MustCompile(*only).MatchString(name) {
		return false
	}
	mean, median := difference(open, without(), with())
	mean, median = estimate{mean.value / rows, mean.standardError / rows}, estimate{median.value / rows, median.standardError / rows}
	verdict := ""
	if leaks = mean.exceeds(paid) || median.exceeds(paid); leaks {
		verdict = ": LEAKS"
	}
	fmt.Printf("%s: mean %v ns, median %v, of %.0f paid for%s\n", name, mean, median, paid, verdict)
	return leaks
}

func scanOf(sql string, days day.Range) *scan.Scan {
	return must(query.Prepare(must(query.Parse(sql)), schema.Of(visits), days, privacy.Ask{Rho: "1"})).Scan
}

func main() {
	flag.Parse()
	leaks := false
	for _, q := range queries() {
		spec := scanOf(q[1], day.Range{First: today, Last: today})
		checked, paid := must(scan.Check(visits, spec)), float64(spec.Shift(visits))
		open := newOpener(checked)
		for _, alike := range []bool{true, false} {
			kind := map[bool]string{true: "alike", false: "at random"}[alike]
			dayOf := func(size int, added bool) func() [][]byte {
				return func() [][]byte { return segmentsOf(dayRows(size, alike, added), copies) }
			}
			for _, size := range sizes {
				if size > 0 || alike {
					leaks = report(fmt.Sprintf("%s, %d rows %s", q[0], size, kind), open, dayOf(size, false), dayOf(size, true), 1, paid) || leaks
				}
			}
			// One row's own work is too small to see, so time many.
			const many = 1 << 15
			name := fmt.Sprintf("%s, each of %d more rows %s", q[0], many, kind)
			leaks = report(name, open, dayOf(many, false), dayOf(2*many, false), many, paid/float64(visits.Unit.RowsPerDay)) || leaks
		}
	}
	leaks = reportEvenScans() || leaks
	leaks = reportLoneRows() || leaks
	leaks = reportIndex() || leaks
	if leaks {
		os.Exit(1)
	}
}
