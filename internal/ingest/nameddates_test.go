package ingest

import (
	"fmt"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

func TestADateColumnHonoursMissingMapAndOther(t *testing.T) {
	s := testSchema(t, `columns: {left: {type: date, min: 1950-01-01, max: 2039-12-31, nullable: true, format: YYYYMMDD,
		missing: ["19700101", open], map: {long ago: 1960-02-03}, other: 2030-01-01}}`)
	expectTwin(t, s, write(t, "id,date,left\n1,2026-12-01,19700101\n2,2026-12-01,open\n3,2026-12-01,long ago\n4,2026-12-01,soon\n5,2026-12-01,1970-01-01\n"), Options{},
		"id,date,left\n1,2026-12-01,\n2,2026-12-01,\n3,2026-12-01,19600203\n4,2026-12-01,20300101\n5,2026-12-01,\n")
}

func TestSpansThatEndBeforeTheyStartAreReportedAndManyStopALoad(t *testing.T) {
	const date = "{type: date, min: 1950-01-01, max: 2039-12-31, nullable: true, missing: [1900-01-01]}"
	declared, err := schema.ParseDataset([]byte(`{name: m, cap: {rho: 1}, unit: {column: id, days_per_year: 24},
		tables: {m: {span: {start: began, end: ended}, rows_per_year: 1, columns: {began: ` + date + `, ended: ` + date + `}}}}`))
	if err != nil {
		t.Fatal(err)
	}
	options := Options{Days: day.Range{First: december.First.NewYear(0), Last: december.Last}}
	_, _, err = readDays(declared.Tables[0], write(t, "id,began,ended\n"+repeated("%d,2026-09-30,2026-03-01")), options)
	expectError(t, err, "ends before it starts")
	_, report, err := readDays(declared.Tables[0], write(t, "id,began,ended\n98,1900-01-01,2026-02-28\n99,2026-03-01,2026-02-28\n"+repeated("%d,2026-03-01,2026-09-30")), options)
	if found := spellFindings(report); err != nil || found != "/ends_before_start@3" {
		t.Errorf("got %q, %v", found, err)
	}
}

func TestOtherTakesWordsAndDirtButNoColumnInAnotherFormat(t *testing.T) {
	s := testSchema(t, `columns: {left: {type: date, min: 1950-01-01, max: 2039-12-31, nullable: true, other: null}}`)
	rows := func(count int, left string) (text string) {
		for id := range count {
			text += fmt.Sprintf("%d,2026-12-01,%s\n", 1000*len(left)+id+1, left)
		}
		return text
	}
	for _, file := range []string{rows(9, "2026_06_30"), rows(5, "46203") + rows(900, "") + rows(900, "open"), rows(9, "30 juin 2026") + rows(9, "2026-06-30")} {
		_, _, err := readDays(s, write(t, "id,date,left\n"+file), Options{Days: december})
		expectError(t, err, "another format")
	}
	for _, left := range []string{"open", "0000-00-00", "9999_12_31"} {
		file := repeated("%d,2026-12-01,"+left) + "98,2026-12-01,2026-06-31\n99,2026-12-01,2026-06-30\n"
		if _, _, err := readDays(s, write(t, "id,date,left\n"+file), Options{Days: december}); err != nil {
			t.Errorf("%s: %v", left, err)
		}
	}
}
