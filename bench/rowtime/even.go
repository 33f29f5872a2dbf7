package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/segment"
)

// An even scan's shift is too small to see in one row, and is the same for all. So it is timed in so many, from memory.
const evenRows = 1 << 20

// reportEvenScans times each row of an even scan, and what it adds if the rows differ from each other.
func reportEvenScans() (leaks bool) {
	var days [3][]*segment.Segment
	for _, q := range [][2]string{
		{"count", "SELECT COUNT(*) FROM visits WHERE age >= 40 AND visit_type = 'emergency'"},
		{"count by region", "SELECT region, COUNT(*) FROM visits WHERE age BETWEEN 20 AND 60 GROUP BY 1"},
		{"mean", "SELECT visit_type, payer, AVG(cost) FROM visits WHERE age >= 40 AND wait_minutes < 200 GROUP BY 1, 2"},
		{"count of runs", "SELECT diagnosis, COUNT(*) FROM visits GROUP BY 1"},
		{"count by diagnosis", "SELECT diagnosis, COUNT(*) FROM visits WHERE sex = 'F' GROUP BY 1"},
		{"median", "SELECT MEDIAN(wait_minutes) FROM visits WHERE age <> 109"},
		{"variance", "SELECT VARIANCE(cost) FROM visits"},
		{"many pages", queries()[2][1]},
	} {
		name := "an even " + q[0]
		if !regexp.MustCompile(*only).MatchString(name) {
			continue
		}
		if days[0] == nil {
			for i, rows := range []column.Rows{dayRows(evenRows, true, false), dayRows(2*evenRows, true, false), dayRows(2*evenRows, false, false)} {
				for _, file := range segmentsOf(rows, loneCopies) {
					days[i] = append(days[i], must(segment.Open(file)))
				}
			}
		}
		leaks = reportEven(name, must(scan.Check(visits, scanOf(q[1], day.Range{First: today, Last: today}))), days) || leaks
	}
	return leaks
}

func reportEven(name string, checked *scan.Checked, days [3][]*segment.Segment) (leaks bool) {
	scanner, cooling := segment.NewEvenScanner(checked), make([]byte, coolingBytes)
	if scanner == nil {
		fmt.Printf("%s: is never run so\n", name)
		return false
	}
	tiles, isEven := scanner.Evenness(days[0][0])
	if !isEven {
		fmt.Printf("%s: is not run so on this processor\n", name)
		return false
	}
	var more, unlike []float64
	for round, began := 0, time.Now(); time.Since(began) < 3**patience; round++ {
		var took [len(days)]float64
		for step := range days {
			for at := 0; at < len(cooling); at += 64 {
				cooling[at]++
			}
			which, pass, start := (round+step)%len(days), scanner.Start(checked.NewPartial(), patients, func() bool { return true }), time.Now()
			must(0, errors.Join(pass.Add(days[which][round%loneCopies]), pass.Finish()))
			took[which] = float64(time.Since(start))
		}
		more, unlike = append(more, (took[1]-took[0])/evenRows), append(unlike, (took[2]-took[1])/(2*evenRows))
	}
	slices.Sort(more)
	slices.Sort(unlike)
	each, values, verdict := medianOf(more), medianOf(unlike), ""
	if leaks = each.exceeds(tiles.RowShift()) || values.exceeds(tiles.RowShift()); leaks {
		verdict = ": LEAKS"
	}
	fmt.Printf("%s: each row %.3f ns, and %+.3f if they differ, of %.3f paid for%s\n", name, each.value, values.value, tiles.RowShift(), verdict)
	return leaks
}
