package pipeline

import (
	"bytes"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/query/syntax"
)

func onDay(today day.Day) apitypes.JobRequest {
	request := count()
	request.SQL, request.Today = "SELECT COUNT(*) FROM visits WHERE day BETWEEN CURRENT_DATE - 10 AND now()", today
	request.From, request.To = apitypes.FromWhere, apitypes.FromWhere
	return request
}

func TestARetryKeepsTheDateOfItsFirstTry(t *testing.T) {
	for _, shards := range []int{1, 4} {
		f := newFixture(t, shards, immediate())
		first := f.answered(0, "job", onDay(10))
		for _, today := range []day.Day{10, 11, 60, 105, 500} { // with the same home, another, fewer loaded days and none
			if again := f.answered(1, "job", onDay(today)); !bytes.Equal(again.Receipt, first.Receipt) {
				t.Errorf("with %d shards, on day %d the job has the receipt %s", shards, today, again.Receipt)
			}
		}
		if next := f.answered(2, "next", onDay(11)); next.Reused || *next.From != 1 || *next.To != 11 {
			t.Errorf("on the next day, a new job is %+v", next.Job)
		}
		if scans := f.scans.Load(); scans != 2 {
			t.Errorf("two jobs took %d scans", scans)
		}
	}
}

func TestARangeStopsEarlyOnlyWhereItsQueryLeavesThatOpen(t *testing.T) {
	f := clinicAfter(t, []tableLoad{{table: 0, id: 11}})
	const lastOfLabs = 5
	f.loadDays(tableLoad{table: 1, id: 12}, day.Range{First: loaded.First, Last: lastOfLabs})
	on := func(d day.Day) string { return "DATE '" + d.String() + "'" }
	for days, want := range map[[2]string]day.Day{
		{"<= " + on(9) + " AND CURRENT_DATE > " + on(0), "= " + on(2)}:  9,
		{"<= " + on(9) + " AND CURRENT_DATE > " + on(0), "<= " + on(9)}: 9, // which is then refused
		{"<= " + on(9), ">= " + on(2)}:                                  9,
		{"<= CURRENT_DATE", "= " + on(2)}:                               10,
		{">= " + on(2), "= " + on(2)}:                                   loaded.Last,
		{"<= CURRENT_DATE", "<= CURRENT_DATE"}:                          lastOfLabs,
		{">= " + on(2), ">= " + on(2)}:                                  lastOfLabs,
	} {
		request := onDay(10)
		request.From = 2
		request.SQL = "SELECT COUNT(*) FROM clinic.visits WHERE day " + days[0] + " AND patient IN (SELECT patient FROM clinic.labs WHERE day " + days[1] + ")"
		if strings.Contains(request.SQL, "CURRENT_DATE") {
			request.Views = syntax.Views(nil).On(day.Day(10).String()).Find("", "CURRENT_DATE()")
		}
		statement, err := parse(request, nil)
		f.must(err)
		if got, _, err := withRange(request, statement, f.catalog.View().Dataset("clinic"), nil); err != nil || got.To != want {
			t.Errorf("%s ends on %v, and not %v: %v", request.SQL, got.To, want, err)
		}
	}
}

func TestAnOpenEndKeepsTheStartsOfSpansThatItsQueryNames(t *testing.T) {
	f := fixtureWith(t, `
name: clinic
cap: {rho: 1000}
unit: {column: patient, days_per_year: 24}
tables:
  labs: {day: {column: day}, rows_per_day: 1}
  enrolment:
    span: {start: since, end: until}
    rows_per_year: 1
    columns: {since: {type: date, min: 1960-01-01, max: 2039-12-31}, until: {type: date, min: 1960-01-01, max: 2039-12-31}}
`)
	const lastOfLabs = 5
	f.loadDays(tableLoad{table: 0, id: 11}, day.Range{First: loaded.First, Last: lastOfLabs})
	f.loadTable(tableLoad{table: 1, id: 12})
	for spans, want := range map[string]day.Day{
		"since <= '" + day.Day(9).String() + "'": 9, // which is then refused
		"since <= until":                         lastOfLabs,
		"until - since >= 365":                   lastOfLabs,
		"since + 365 <= until":                   lastOfLabs,
	} {
		request := onDay(10)
		request.From = loaded.First
		request.SQL = "SELECT COUNT(*) FROM clinic.enrolment WHERE " + spans + " AND patient IN (SELECT patient FROM clinic.labs)"
		statement, err := parse(request, nil)
		f.must(err)
		if got, _, err := withRange(request, statement, f.catalog.View().Dataset("clinic"), nil); err != nil || got.To != want {
			t.Errorf("%s ends on %v, and not %v: %v", request.SQL, got.To, want, err)
		}
	}
}

func TestAnEndThatFollowsFromAColumnsBoundsIsOpen(t *testing.T) {
	f := fixtureWith(t, `
name: clinic
cap: {rho: 1000}
unit: {column: patient, days_per_year: 24}
tables:
  labs: {day: {column: day}, rows_per_day: 1}
  visits:
    day: {column: day}
    rows_per_day: 1
    columns: {born: {type: date, min: 1940-01-01, max: 1969-12-31}, year_of_birth: {type: integer, min: 1940, max: 1969}}
`)
	labs := day.Range{First: loaded.First + 2, Last: 5}
	f.loadDays(tableLoad{table: 0, id: 11}, labs)
	f.loadTable(tableLoad{table: 1, id: 12})
	for test, want := range map[string]day.Range{
		"day < born + 365 * 65":                                          labs,
		"day BETWEEN born + 365 * 18 AND born + 365 * 65":                labs,
		"EXTRACT(year FROM day) - year_of_birth BETWEEN 18 AND 64":       labs,
		"day < born + 365 * 65 AND day <= '" + day.Day(9).String() + "'": {First: labs.First, Last: 9}, // which is then refused
		"day < born + 365 * 65 AND day <= '2100-01-01'":                  {First: labs.First, Last: loaded.Last},
	} {
		request := onDay(10)
		request.SQL = "SELECT COUNT(*) FROM clinic.visits WHERE " + test + " AND patient IN (SELECT patient FROM clinic.labs)"
		statement, err := parse(request, nil)
		f.must(err)
		dataset := f.catalog.View().Dataset("clinic")
		span, err := statement.Days(dataset.Schema)
		f.must(err)
		if got := loadedDays(dataset, statement, span.Reads, request); *got != want {
			t.Errorf("%s reads %v, and not %v", test, got, want)
		}
	}
}
