package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/segment"
	"ration/internal/totals"
)

const (
	// A lone row is so far from the next that their reads of memory cannot overlap.
	loneRows, loneDistance = 256, 1024
	// A segment's address moves its time too, so each day has several.
	loneCopies = 4
	// coolingBytes is more than the caches hold.
	coolingBytes = 128 << 20
)

// loneDay returns rows that all fall in one cell. If they are mixed, each lone row is drawn at random,
// and has the patient of the row after it.
func loneDay(mixed bool) *segment.Segment {
	rows := dayRows(loneRows*loneDistance, true, false)
	for row := 0; mixed && row < len(rows.Patients); row += loneDistance {
		rows.Patients[row] = rows.Patients[row+1]
		for c, codes := range rows.Codes {
			if name := visits.Columns[c].Name; name == "facility" || name == "diagnosis" || name == "wait_minutes" {
				codes[row] = rand.Uint32N(visits.Columns[c].Size())
			}
		}
	}
	return must(segment.Open(segmentsOf(rows, 1)[0]))
}

// reportLoneRows times the row that is the only one to reach its part of a table, late in a long scan.
func reportLoneRows() (leaks bool) {
	days, proceed := day.Range{First: today - 1, Last: today}, func() bool { return true }
	for _, q := range [][2]string{
		{"warm count of few groups", "SELECT wait_minutes > 100, payer, COUNT(*) FROM visits WHERE age <> 109 GROUP BY 1, 2"},
		{"warm count", "SELECT facility, region, payer, COUNT(*) FROM visits WHERE age <> 109 GROUP BY 1, 2, 3"},
		{"warm count of many groups", "SELECT facility, wait_minutes / 2, COUNT(*) FROM visits WHERE age <> 109 GROUP BY 1, 2"},
		{"warm sum", "SELECT wait_minutes, SUM(age) FROM visits GROUP BY 1"},
		{"warm median", "SELECT MEDIAN(wait_minutes) FROM visits WHERE age <> 109"},
		{"warm count of patients", "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE age <> 109"},
		{"warm count of patients in groups", "SELECT wait_minutes / 10, COUNT(DISTINCT patient_id) FROM visits WHERE age <> 109 GROUP BY 1"},
		{"count of patients in many groups", "SELECT facility, wait_minutes, COUNT(DISTINCT patient_id) FROM visits GROUP BY 1, 2"},
		{"count", "SELECT diagnosis, wait_minutes, COUNT(*) FROM visits GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"},
		{"queued count", "SELECT diagnosis, wait_minutes, COUNT(*) FROM visits WHERE age <> 109 GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"},
		{"queued sum", "SELECT diagnosis, wait_minutes, SUM(age) FROM visits WHERE age <> 109 GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"},
	} {
		spec := scanOf(q[1], days)
		checked := must(scan.Check(visits, spec))
		scanner := segment.NewScanner(checked)
		start := func() *segment.Pass { return scanner.Start(checked.NewPartial(), patients, proceed) }
		leaks = reportLone("a lone row in a "+q[0], start, loneDay, spec.Shift(visits)) || leaks
		if steady := segment.NewSteadyScanner(checked); steady != nil {
			start := func() *segment.Pass { return steady.Start(checked.NewPartial(), patients, proceed) }
			paid := time.Duration(checked.JitterShare(1, true) * float64(spec.Shift(visits)))
			leaks = reportLone("a lone row in a steady "+q[0], start, loneDay, paid) || leaks
		}
	}

	spec := scanOf("SELECT COUNT(*) FROM visits WHERE diagnosis > 'M' AND wait_minutes > 90 AND payer = 'other'", days)
	spec.Jitter = spec.Shift(visits) // so that the jitter of building is its shift
	plan := totals.For(must(scan.Check(visits, spec)), 1<<30)
	words := make([]uint64, plan.Words)
	start := func() *segment.Pass { return &segment.Pass{Pass: plan.StartBuilding(days, words, proceed)} }
	return reportLone("a lone row in a running total", start, loneDay, plan.BuildJitter()) || leaks
}

func reportLone(name string, start func() *segment.Pass, segmentOf func(mixed bool) *segment.Segment, paid time.Duration) (leaks bool) {
	if !regexp.MustCompile(*only).MatchString(name) {
		return false
	}
	// The day before is a segment of its own, or one of the two would find its planes in the cache.
	before, cooling := segmentOf(false), make([]byte, coolingBytes)
	var days [2][loneCopies]*segment.Segment
	for i := range loneCopies {
		days[0][i], days[1][i] = segmentOf(false), segmentOf(true)
	}
	if strings.Contains(name, "warm") { // the scan keeps that table in the cache, which a sweep in one go would undo
		cooling = nil
	}
	var differences, usual []float64
	for began := time.Now(); time.Since(began) < 10**patience; {
		var took [2]float64
		for _, which := range rand.Perm(2) {
			pass := start()
			must(0, pass.Add(before))
			for at := 0; at < len(cooling); at += 64 {
				cooling[at]++
			}
			cooled := time.Now()
			err := pass.Add(days[which][rand.IntN(loneCopies)])
			took[which] = float64(time.Since(cooled))
			must(0, errors.Join(err, pass.Finish()))
		}
		differences, usual = append(differences, (took[1]-took[0])/loneRows), append(usual, took[0]/loneRows/loneDistance)
	}
	slices.Sort(differences)
	slices.Sort(usual)
	median, verdict := medianOf(differences), ""
	median.value += medianOf(usual).value // since each lone row took the place of a usual one
	if leaks = median.exceeds(float64(paid)); leaks {
		verdict = ": LEAKS"
	}
	fmt.Printf("%s: median %v ns, of %d paid for%s\n", name, median, paid, verdict)
	return leaks
}
