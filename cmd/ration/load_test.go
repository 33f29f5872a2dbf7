package main

import (
	"strings"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/ingest"
)

func TestLoadReportNamesLinesAndKeepsValuesText(t *testing.T) {
	report := &load.Report{Dataset: "visits", From: client.Date(2026, 12, 1), To: client.Date(2026, 12, 7), LoadedDays: 1}
	report.Report = ingest.Report{Rows: 10, Kept: 7, OtherDays: 2, Dropped: 1, EmptyDays: 3, Findings: []load.Finding{
		{InPatientFile: true, Column: "sex", Problem: ingest.Undeclared, Count: 1, Examples: []ingest.Example{{Line: 4, Value: "\x1b[31mU"}}},
		{Problem: ingest.OverLimit, Count: 1, Examples: []ingest.Example{{Line: 9}}},
	}}
	var text strings.Builder
	printLoadReport(&text, report, false)
	const want = `Loaded 7 rows into visits, 2026-12-01 to 2026-12-07 (7 days).
The file has 10 rows: 2 on other days, and 1 dropped.
The file has no rows on 3 of these days.
This replaces the earlier rows of 1 day: 0 changed, and 0 removed. Spend is unchanged.

COLUMN        ROWS  PROBLEM                               LINES
patients.sex  1     not a declared value: stored as NULL  4 ("\x1b[31mU")
(row)         1     beyond rows_per_day: dropped          9

GROUP BY hides a group of NULLs that is lost in the noise, unless the schema has nullable: true there.
`
	if text.String() != want {
		t.Errorf("got:\n%s", text.String())
	}
}

func TestADryRunsOtherLimitsHideNoDroppedRow(t *testing.T) {
	for dropped, want := range map[int64]string{0: "stored rows count towards the limits too", 1: "<0.01%", 500: "0.50%"} {
		report := &load.Report{}
		report.Report = ingest.Report{Rows: 100000, Dropped: 500, Trials: []ingest.Trial{{RowsPerDay: 1, DaysPerYear: 24, Dropped: dropped}}}
		var text strings.Builder
		if printTrials(&text, report); !strings.Contains(text.String(), want) || strings.Contains(text.String(), "0.00%") {
			t.Errorf("with %d dropped, got:%s", dropped, text.String())
		}
	}
}
