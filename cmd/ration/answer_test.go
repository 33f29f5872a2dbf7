package main

import (
	"encoding/json"
	"strings"
	"testing"

	"ration/client"
)

func parseJob(t *testing.T, text string) *client.Job {
	var job client.Job
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&job.Job); err != nil {
		t.Fatal(err)
	}
	return &job
}

func TestAnswerTable(t *testing.T) {
	job := parseJob(t, `{"id": "a", "from": "2026-12-01", "to": "2026-12-07", "charged": 0.0001, "unit": "patient-day",
		"columns": ["week", "n"], "partial": [1],
		"rows": [["W\u001b[1", 340], ["W2", 50]], "intervals": [[null, [290, 390]], [null, [0, 100]]]}`)
	var got strings.Builder
	printAnswer(&got, job, nil)
	const want = `week  n
W [1  340 ± 50                               ├────●────┤
W2 *   50 ± 50  ├────●────┤

* Only part of this period is in the range.
Intervals cover 95%. Protected unit: patient-day
Job a cost ρ = 0.0001 on each of 7 days, 2026-12-01 to 2026-12-07.
`
	if got.String() != want {
		t.Errorf("got\n%s\nwant\n%s", got.String(), want)
	}
}

func TestAnExactAnswerClaimsNoIntervals(t *testing.T) {
	job := parseJob(t, `{"id": "a", "unit": "none: lookups are public", "columns": ["code"], "rows": [["A"]], "intervals": [[null]]}`)
	var got strings.Builder
	if printAnswer(&got, job, nil); strings.Contains(got.String(), "Intervals") {
		t.Errorf("got\n%s", got.String())
	}
}

func TestAnEstimateShowsOnlyMeaningfulDigits(t *testing.T) {
	for _, test := range []struct {
		cell     any
		interval client.Interval
		want     string
	}{
		{json.Number("12.345678"), client.Interval{"12.1", "12.8"}, "12.35 [12.10, 12.80]"},
		{json.Number("1540.27"), client.Interval{"1527.1", "1553.4"}, "1540 ± 14"},
		{json.Number("10"), client.Interval{"-0.04", "30.48"}, "10 [-1, 31]"},
		{json.Number("25.2"), client.Interval{"23.484", "27.429"}, "25.2 [23.4, 27.5]"},
		{json.Number("3.174"), client.Interval{"0.911", "25.29"}, "3.17 [0.91, 25.29]"},
		{json.Number("0.412"), client.Interval{"0", "25.29"}, "0.41 [0.00, 25.29]"},
		{json.Number("0.7"), client.Interval{"0", "1.4"}, "0.7 ± 0.7"},
		{json.Number("1.25e-9"), client.Interval{"1e-9", "1.5e-9"}, "0.00000000125 ± 0.00000000025"},
		{json.Number("9007199254740993"), client.Interval{"9007199254740993", "9007199254740993"}, "9007199254740993 ± 0"},
		{nil, client.Interval{"0", ""}, "NULL [0, ∞]"},
		{"2026-03-01", client.Interval{`"2026-02-11"`, ""}, "2026-03-01 [2026-02-11, ∞]"},
	} {
		if value, margin := describeEstimate(test.cell, &test.interval); value+" "+margin != test.want {
			t.Errorf("got %s %s, want %s", value, margin, test.want)
		}
	}
}

func TestAStatisticsKeysAreNotMisread(t *testing.T) {
	for want, answer := range map[string]string{
		"< 1e-20": `{"columns": ["coefficient", "p_value"], "rows": [[1, 0]]}`,
		"0":       `{"columns": ["n", "p_value"], "rows": [[1, 0]]}`,
		"(all) (all) NULL (all)": `{"columns": ["arm", "band", "standardised", "person_years"],
			"rows": [["a", null, false, 1], ["a", null, true, 1], ["a", null, false, 1], [null, null, false, 1]]}`,
	} {
		job, texts := parseJob(t, answer), []string(nil)
		for row := range job.Rows {
			texts = append(texts, keyText(job, row, 1))
		}
		if got := strings.Join(texts, " "); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestCSVKeepsTextAsTextAndNumbersAsNumbers(t *testing.T) {
	job := parseJob(t, `{"columns": ["=code", "n"], "partial": [0],
		"rows": [["=1+1", -3], [" @SUM(A1)", 9007199254740993], ["-2,3", null], ["007", 1], [null, 1]],
		"intervals": [[null, [-5, -1]], [null, [0, null]], [null, null], [null, [0, 2]], [null, [0, 2]]]}`)
	var got strings.Builder
	if err := writeAnswerCSV(&got, job); err != nil {
		t.Fatal(err)
	}
	const want = `'=code,n,n_low,n_high,partial_period
'=1+1,-3,-5,-1,true
' @SUM(A1),9007199254740993,0,,false
"'-2,3",,,,false
007,1,0,2,false
,1,0,2,false
`
	if got.String() != want {
		t.Errorf("got\n%s\nwant\n%s", got.String(), want)
	}
}

func TestCSVLosesNoRowAndNoColumn(t *testing.T) {
	for answer, want := range map[string]string{
		`{"columns": ["code"], "rows": [["a"], [null], ["x;=1+1"]], "intervals": [[null], [null], [null]]}`: "code\na\n\"\"\nx;'=1+1\n",
	} {
		var got strings.Builder
		if err := writeAnswerCSV(&got, parseJob(t, answer)); err != nil || got.String() != want {
			t.Errorf("got %q, %v; want %q", got.String(), err, want)
		}
	}
}

func TestRowsThatMayBeEmptyAreMarked(t *testing.T) {
	job := parseJob(t, `{"columns": ["code"], "rows": [["a"], ["b"], ["c"], ["d"]], "intervals": [[null], [null], [null], [null]],
		"notes": ["Rows that may be empty, counted from 1: 1, 3-4."]}`)
	var table, file strings.Builder
	if printAnswer(&table, job, nil); !strings.Contains(table.String(), "c ?") || strings.Contains(table.String(), "b ?") {
		t.Errorf("the table is\n%s", &table)
	}
	if err := writeAnswerCSV(&file, job); err != nil || file.String() != "code,may_be_empty\na,true\nb,false\nc,true\nd,true\n" {
		t.Errorf("the CSV is\n%s%v", &file, err)
	}
}
