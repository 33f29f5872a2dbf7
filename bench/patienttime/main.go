// Patienttime measures how far the worst patient moves the time of a cohort query, and compares that with what the
// query pays for. Only that patient passes the filters, and another job floods the caches whenever it can.
// It also reports the query's longest stretch without a pause, which a second request could see. bench/timing runs it.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/segment"
)

const (
	// criticalZ is that of bench/timing.
	criticalZ = 4.6
	// The bucket has so many patients' numbers, and each table has otherRows a day beside the patient's.
	numbers, otherRows = 1 << 12, 50
	// The buckets are built again in each of so many rounds, since their addresses move their times too.
	rounds = 8
	// A round's first run may have to make the worker's memory, with or without the patient. So most runs must be later ones.
	leastPairs = 5
)

var (
	patience = flag.Duration("each", 4*time.Second, "time for each case")
	only     = flag.String("only", "", "a pattern for the names of the cases to run")
	mostDays = flag.Int("days", 3650, "days of the longest range")
	floods   = flag.Int("floods", 30, "about how often the caches are flooded in each pass over a long range")

	health = synth.HealthSchema()
	// flood is larger than the cache that the cores share.
	flood = make([]byte, 48<<20)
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

// queries pass no row that is all NULL, as the other patients' rows are.
func queries() [][2]string {
	const (
		count = "SELECT COUNT(DISTINCT a.patient_id) FROM "
		other = "labs a WHERE value >= 0 AND EXISTS (SELECT 1 FROM labs b WHERE b.patient_id = a.patient_id AND b.value >= 0 AND "
		steps = "(SELECT patient_id, age * 111 + LAG(age, 1, 5) OVER (PARTITION BY patient_id ORDER BY visit_date) AS x FROM visits WHERE age >= 0) a WHERE "
	)
	return [][2]string{
		{"has any", count + "visits a WHERE age >= 0 AND patient_id IN (SELECT patient_id FROM prescriptions WHERE days_supply >= 0)"},
		{"many totals", count + "(SELECT patient_id FROM visits WHERE age >= 0 GROUP BY 1 HAVING " +
			list(30, " + ", func(i int) string { return fmt.Sprintf("MAX(age + %d)", i) }) + " > 9) a"},
		{"window", count + "(SELECT patient_id, value, LAG(value) OVER (PARTITION BY patient_id, test ORDER BY lab_date) AS earlier FROM labs WHERE value >= 0) a WHERE value > earlier"},
		{"small window", count + "(SELECT patient_id, age, LAG(age) OVER (PARTITION BY patient_id ORDER BY visit_date) AS earlier FROM visits WHERE age >= 0) a WHERE age > earlier"},
		{"small fold", count + "(SELECT patient_id FROM visits WHERE age >= 0 GROUP BY 1 HAVING MAX(age) > 9 AND COUNT(*) > 2) a"},
		{"walk", count + "visits a JOIN prescriptions p ON p.patient_id = a.patient_id AND fill_date BETWEEN visit_date AND visit_date + 7 WHERE age >= 0 AND days_supply >= 0"},
		{"search", count + other + "b.value BETWEEN a.value AND a.value + 1 AND b.test <> a.test)"},
		{"pairs", count + "(SELECT l.patient_id, COUNT(DISTINCT l.value - b.value) AS n FROM labs l JOIN labs b ON b.patient_id = l.patient_id AND b.lab_date = l.lab_date " +
			"WHERE l.value >= 0 AND b.value >= 0 GROUP BY 1) a WHERE n > 5"},
		{"many groups", "SELECT diagnosis, COUNT(DISTINCT patient_id) FROM visits WHERE age >= 0 AND patient_id IN (SELECT patient_id FROM prescriptions WHERE days_supply >= 0) GROUP BY 1"},
		{"many loops", count + steps + list(50, " + ", func(i int) string { return fmt.Sprintf("LEAST(x, %d)", 100+i) }) + " > 9"},
		{"many divisions", count + steps + list(50, " + ", func(i int) string { return fmt.Sprintf("x %% %d", 100+i) }) + " > 9"},
		{"many tables", count + steps + list(50, " + ", func(i int) string { return fmt.Sprintf("(x * 5 IN (%d, 200, 300, 400, 60000))::int", i) }) + " > 9"},
	}
}

// bucketOf returns a bucket, with or without a patient who has every row that the limits allow. A short range gets a
// segment for each day, since in a large bucket there is time for a pause between any two days.
func bucketOf(days day.Range, withPatient bool) (bucket cohort.Segments) {
	kept, segmentDays := health.Unit.MostDays(days.Len()), day.Day(1 + days.Len() / *floods)
	patient := rand.Uint32N(numbers)
	for _, table := range health.Tables {
		var segments []*segment.Segment
		for first := days.First; first <= days.Last; first += segmentDays {
			header := segment.Header{Table: table.Position, Days: day.Range{First: first, Last: first + segmentDays - 1}, Patients: numbers}
			byDay := map[day.Day]segment.Rows{}
			for d := first; d <= min(header.Days.Last, days.Last); d++ {
				rows := segment.Rows{Values: make([][]uint32, len(table.Columns))}
				add := func(patient, known uint32) {
					rows.Patients = append(rows.Patients, patient)
					for c := range rows.Values {
						rows.Values[c] = append(rows.Values[c], known*(1+rand.Uint32N(table.Columns[c].Size())))
					}
				}
				for range otherRows {
					add(rand.Uint32N(numbers), 0)
				}
				if withPatient && int(d-days.First)*kept%days.Len() < kept {
					for range table.Unit.RowsPerDay {
						add(patient, 1)
					}
				}
				byDay[d] = rows
			}
			segments = append(segments, must(segment.Build(table, header, byDay)))
		}
		bucket = append(bucket, segments)
	}
	return bucket
}

// run is one run of a query on a bucket. Its times leave out the floods.
type run struct {
	cohort.Segments
	resumed        time.Time
	total, longest time.Duration
}

func (r *run) pause() bool {
	now := time.Now()
	took := now.Sub(r.resumed)
	r.resumed, r.total, r.longest = now, r.total+took, max(r.longest, took)
	return true
}

func (r *run) floodCaches() {
	r.pause()
	for i := 0; i < len(flood); i += 64 {
		flood[i]++
	}
	r.resumed = time.Now()
}

// Read implements cohort.Bucket. Only the stretches after the last read count as the longest, since that is when a patient's rows are together.
func (r *run) Read(p *cohort.Pass, use func(*cohort.Chunk) bool) error {
	for i := range r.Segments[0] {
		var one cohort.Segments
		for _, segments := range r.Segments {
			one = append(one, segments[i:i+1])
		}
		r.floodCaches()
		err := one.Read(p, func(chunk *cohort.Chunk) bool {
			r.resumed = time.Now() // bench/rowtime times the reader, whose random tiles would hide all else here
			return use(chunk)
		})
		if err != nil {
			return err
		}
	}
	r.floodCaches()
	r.longest = 0
	return nil
}

// median also returns its standard error.
func median(values []float64) (middle, standardError float64) {
	slices.Sort(values)
	at := func(part float64) float64 { return values[int(part*float64(len(values)))] }
	return at(0.5), (at(0.75) - at(0.25)) / math.Sqrt(float64(len(values)))
}

// report times a query, and reports whether the patient took more than was paid for.
func report(name, sql string, days day.Range) (leaks bool) {
	plan, err := query.Prepare(must(query.Parse(sql)), health, days, privacy.Ask{Rho: "1"})
	if refusal, ok := errors.AsType[*query.Error](err); ok && refusal.Code == syntax.TooSlow {
		fmt.Printf("%s: refused\n", name)
		return false
	}
	checked := must(cohort.Check(health.Tables, must(plan, err).Program))
	var added []float64
	var longest [2][]float64
	for range rounds {
		buckets := [2]cohort.Segments{bucketOf(days, false), bucketOf(days, true)}
		debug.FreeOSMemory() // as an idle node does, so that new memory has no pages
		for pair, began := 0, time.Now(); pair < leastPairs || time.Since(began) < *patience/rounds; pair++ {
			var took [2]float64
			for _, which := range rand.Perm(2) {
				partial := checked.Result().NewPartial()
				r := &run{Segments: buckets[which], resumed: time.Now()}
				must(0, checked.Add(partial, r, r.pause))
				r.pause()
				took[which], longest[which] = float64(r.total)/1000, append(longest[which], float64(r.longest)/1000)
			}
			added = append(added, took[1]-took[0])
		}
	}
	kept := health.Unit.MostDays(days.Len())
	paid, verdict := float64(kept)*float64(checked.Shift(kept))/1000, ""
	middle, standardError := median(added)
	if leaks = middle > paid+criticalZ*standardError; leaks {
		verdict = ": LEAKS"
	}
	without, _ := median(longest[0])
	with, _ := median(longest[1])
	fmt.Printf("%s: longest stretch %.0f µs, and %.0f without; adds %.1f ± %.1f µs, of %.1f paid for%s\n", name, with, without, middle, standardError, paid, verdict)
	return leaks
}

func main() {
	flag.Parse()
	leaks, first := false, day.Date(2017, 1, 1)
	for _, q := range queries() {
		for _, length := range []day.Day{1, 28, day.Day(*mostDays)} {
			if name := fmt.Sprintf("%s, %d days", q[0], int(length)); regexp.MustCompile(*only).MatchString(name) {
				leaks = report(name, q[1], day.Range{First: first, Last: first + length - 1}) || leaks
			}
		}
	}
	if leaks {
		os.Exit(1)
	}
}
