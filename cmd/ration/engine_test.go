package main

import (
	"fmt"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/schema"
)

func TestStewardsAreToldWhichLimitWouldGiveLanes(t *testing.T) {
	t.Parallel()
	for limits, wantsAdvice := range map[string]bool{"rows_per_day: 500": true, "rows_per_day: 500, rows_per_year: 500": false} {
		declared, err := schema.ParseDataset(fmt.Appendf(nil, `
name: clinic
cap: {epsilon: 10, delta: 1.0e-7}
unit: {column: patient, days_per_year: 104}
tables:
  labs: {day: {column: taken}, %s, columns: {result: {type: integer, min: 0, max: 1000}}}
`, limits))
		if err != nil {
			t.Fatal(err)
		}
		var created strings.Builder
		printReachOfLanes(&created, declared)
		loaded := []client.Span{{From: day.Date(2017, 1, 1), To: day.Date(2026, 12, 31)}}
		shown := describeEngine(client.Dataset{Schema: declared, Loaded: loaded, HasShapes: true, Engine: apitypes.EngineRows})
		for _, text := range []string{created.String(), shown} {
			if hasAdvice := strings.Contains(text, "rows of labs. Give each table of events a rows_per_year"); hasAdvice != wantsAdvice {
				t.Errorf("with %s, a steward is told %q", limits, text)
			}
		}
	}
}
