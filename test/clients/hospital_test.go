package clients

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"ration/client"
)

// This file is a plain model of a hospital's records, and of what its nightly extracts have.

const (
	hospitalSchema = `
name: health
cap: {rho: 1000000}
unlock: immediate
unit: {column: id, days_per_year: 24, burst: 20}
tables:
  people: {one_row_per: patient, columns: {plan: {type: category, values: [a, b]}}}
  enrolment:
    span: {start: began, end: ended}
    rows_per_year: 2
    key: span
    columns:
      span: {type: id}
      began: {type: date, min: 2015-01-01, max: 2049-12-31}
      ended: {type: date, min: 2015-01-01, max: 2049-12-31, nullable: true}
  visits: {day: {column: date}, rows_per_day: 2, key: visit, columns: {visit: {type: id}, kind: {type: category, values: [x, y]}}}
`
	stillOpen = client.Day(1 << 30)
)

var firstNight, newYear = client.Date(2020, 12, 27), client.Date(2021, 1, 1)

type person struct{ plan string }

type membership struct {
	patient      int
	began, ended client.Day
}

type visit struct {
	patient int
	day     client.Day
	kind    string
}

// records are one hospital's three tables, by their keys.
type records struct {
	people map[int]person
	spans  map[int]membership
	visits map[int]visit
}

func noRecords() records { return records{map[int]person{}, map[int]membership{}, map[int]visit{}} }

func (r records) clone() records {
	return records{maps.Clone(r.people), maps.Clone(r.spans), maps.Clone(r.visits)}
}

func anyKey[Row any](random *rand.Rand, rows map[int]Row) int {
	return slices.Sorted(maps.Keys(rows))[random.IntN(len(rows))]
}

// A hospital numbers its spans and visits from 1, and its patients from firstID.
type hospital struct {
	records
	random          *rand.Rand
	firstID, serial int
}

func (h *hospital) admit(began client.Day) (patient int) {
	h.serial++
	patient = h.firstID + h.serial
	h.people[patient], h.spans[h.serial] = person{"a"}, membership{patient, began, stillOpen}
	return patient
}

// work changes the records as a day does. No patient has two visits on a day.
func (h *hospital) work(today client.Day) {
	h.admit(today + client.Day(h.random.IntN(2)*4)) // some enrol ahead
	for _, patient := range slices.Sorted(maps.Keys(h.people)) {
		if h.random.IntN(3) == 0 {
			h.serial++
			h.visits[h.serial] = visit{patient, today, "x"}
		}
	}
	if h.random.IntN(2) == 0 {
		return
	}
	h.people[anyKey(h.random, h.people)] = person{"b"}
	key := anyKey(h.random, h.spans)
	h.spans[key] = membership{h.spans[key].patient, h.spans[key].began, max(h.spans[key].began, today-client.Day(h.random.IntN(3)*200))}
	if len(h.visits) > 0 {
		key = anyKey(h.random, h.visits)
		h.visits[key] = visit{h.visits[key].patient, h.visits[key].day, "y"}
	}
}

// merge gives one patient's rows to another, and keeps the other's row of people.
func (r records) merge(from, into int) {
	delete(r.people, from)
	for key, span := range r.spans {
		if span.patient == from {
			r.spans[key] = membership{into, span.began, span.ended}
		}
	}
	for key, seen := range r.visits {
		if seen.patient == from {
			r.visits[key] = visit{into, seen.day, seen.kind}
		}
	}
}

// changes returns the rows that are new or changed since some earlier ones, and whether any is changed.
func changes[Row comparable](now, earlier map[int]Row) (rows map[int]Row, isCorrected bool) {
	rows = map[int]Row{}
	for key, row := range now {
		if old, wasThere := earlier[key]; !wasThere || old != row {
			rows[key], isCorrected = row, isCorrected || wasThere
		}
	}
	return rows, isCorrected
}

// since returns an extract of the changes, and whether --append can load it.
func (r records) since(earlier records) (extract records, onlyAdds bool) {
	var corrected [3]bool
	extract.people, corrected[0] = changes(r.people, earlier.people)
	extract.spans, corrected[1] = changes(r.spans, earlier.spans)
	extract.visits, corrected[2] = changes(r.visits, earlier.visits)
	return extract, corrected == [3]bool{}
}

func (r records) files() map[string]string {
	people, spans, visits := []string{"id,plan"}, []string{"id,span,began,ended"}, []string{"id,visit,date,kind"}
	for id, row := range r.people {
		people = append(people, fmt.Sprint(id, ",", row.plan))
	}
	for key, row := range r.spans {
		ended := ""
		if row.ended != stillOpen {
			ended = row.ended.String()
		}
		spans = append(spans, fmt.Sprintf("%d,%d,%s,%s", row.patient, key, row.began, ended))
	}
	for key, row := range r.visits {
		visits = append(visits, fmt.Sprintf("%d,%d,%s,%s", row.patient, key, row.day, row.kind))
	}
	text := func(lines []string) string { return strings.Join(lines, "\n") + "\n" }
	return map[string]string{"people.csv": text(people), "enrolment.csv": text(spans), "visits.csv": text(visits)}
}
