package shape

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

// clinical returns a dataset like an OMOP database, with eight tables of events.
func clinical(limits string) *schema.Dataset {
	var tables string
	for i := range 8 {
		tables += fmt.Sprintf("  domain%d: {day: {column: seen}, %s, columns: {code: {type: integer, min: 0, max: 9999999}, kind: {type: integer, min: 0, max: 9999999}, "+
			"value: {type: integer, min: 0, max: 99999999}, ended: {type: date, min: 1900-01-01, max: 2099-12-31}}}\n", i, limits)
	}
	return parse("days_per_year: 100, burst: 14", nil, tables)
}

// handWritten returns a dataset with a dozen wide tables and 64 measurements a day, and no yearly limit.
func handWritten() *schema.Dataset {
	var tables, columns string
	for i := range 11 {
		columns += fmt.Sprintf("code%d: {type: integer, min: 0, max: 2000000000}, ", i)
	}
	for i, rows := range append(slices.Repeat([]int{8}, 12), 64) {
		tables += fmt.Sprintf("  domain%d: {day: {column: seen}, rows_per_day: %d, columns: {%s}}\n", i, rows, columns)
	}
	return parse("days_per_year: 104, burst: 14", nil, tables)
}

func TestSlabsAreAffordableUnderRealisticLimits(t *testing.T) {
	t.Parallel()
	years := func(count int) day.Range {
		return day.Range{First: day.Date(2027-count, 1, 1), Last: day.Date(2026, 12, 31)}
	}
	for _, c := range []struct {
		name   string
		ladder *Ladder
		days   day.Range
		want   bool
	}{
		{"the cohort mix", healthLadder(), tenYears, true},
		{"visits", NewLadder(parse("days_per_year: 24", []int{1}, "")), years(3), true},
		{"visits by the day", NewLadder(parse("protect: day", []int{1}, "")), years(3), true},
		{"ten years of OMOP", NewLadder(clinical("rows_per_day: 8")), tenYears, true},
		{"lifetimes of OMOP", NewLadder(clinical("rows_per_day: 8, rows_per_year: 250")), years(100), true},
		{"lifetimes with no yearly limit", NewLadder(clinical("rows_per_day: 8")), years(100), false},
		{"a year of OMOP by hand", NewLadder(handWritten()), years(1), true},
		{"ten years of OMOP by hand", NewLadder(handWritten()), tenYears, true},
		{"twenty years of OMOP by hand", NewLadder(handWritten()), years(20), false},
		{"a thousand rows a day", NewLadder(parse("days_per_year: 24", []int{1000}, "")), years(1), false},
		{"decades by the day", NewLadder(parse("protect: day", []int{20}, "")), years(20), false},
		{"no day", healthLadder(), day.Range{First: 1}, false},
	} {
		if got := c.ladder.IsAffordable(c.days); got != c.want {
			t.Errorf("%s: affordable is %t, at %.0f bytes", c.name, got, c.ladder.emptyBytes(c.days))
		}
		if obstacle := c.ladder.Obstacle(c.days); (obstacle == "") != (c.want || c.days.Len() == 0) {
			t.Errorf("%s: the obstacle is %q", c.name, obstacle)
		}
	}
}

func TestTheLimitThatAnObstacleNamesRemovesIt(t *testing.T) {
	t.Parallel()
	century := day.Range{First: day.Date(1927, 1, 1), Last: day.Date(2026, 12, 31)}
	obstacle := NewLadder(clinical("rows_per_day: 8")).Obstacle(century)
	_, limit, found := strings.Cut(obstacle, "rows_per_year of at most ")
	if !found || !strings.Contains(obstacle, "rows of domain0") || !NewLadder(clinical("rows_per_day: 8, rows_per_year: "+limit)).IsAffordable(century) {
		t.Errorf("the obstacle is %q", obstacle)
	}
}
