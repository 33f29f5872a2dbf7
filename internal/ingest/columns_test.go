package ingest

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"ration/internal/column"
	"ration/internal/day"
)

func expectRows(t *testing.T, columns, text string, options Options, want string) {
	t.Helper()
	s := testSchema(t, columns)
	options.Days = december
	if days, _, err := readDays(s, write(t, text), options); err != nil || spell(s, days) != want {
		t.Errorf("got %s, %v; want %s", spell(s, days), err, want)
	}
}

func TestAHeaderBeatsTheDaysName(t *testing.T) {
	s := testSchema(t, "columns: {stay: {type: integer, min: 0, max: 60, days_between: [date, left]}}")
	for _, c := range []struct{ source, text, want string }{
		{"left", "id,date,left\n1,2026-11-25,2026-12-02\n", "2:7"},
		{"billed", "id,date,left,billed\n1,2026-11-25,2026-12-04,2026-12-02\n", "2:9"},
		{"billed", "id,left,billed\n1,2026-12-04,2026-12-02\n", "2:2"},
	} {
		s.Day.Source = c.source
		if days, _, err := readDays(s, write(t, c.text), Options{Days: december}); err != nil || spell(s, days) != c.want {
			t.Errorf("%+v: got %s, %v", c, spell(s, days), err)
		}
	}
	s.Day.Source = "left"
	_, _, err := readDays(s, write(t, "id,left\n1,2026-12-02\n"), Options{Days: december})
	expectError(t, err, "the header lacks date")
	s.Day.Source = "billed"
	partition := writeFolder(t, map[string]string{"date=2026-12-01/a.csv": "id,left,billed\n1,20261204,20261202\n"})
	if days, _, err := readDays(s, partition, Options{Days: december}); err != nil || spell(s, days) != "2:2" {
		t.Errorf("a partition with the day's name: got %s, %v", spell(s, days), err)
	}
	const with, without = "id,date,left,billed\n1,20261125,20261204,20261202\n", "id,left,billed\n2,20261204,20261202\n"
	for _, files := range []map[string]string{{"a.csv": with, "b.csv": without}, {"a.csv": without, "b.csv": with}} {
		_, _, err = readDays(s, writeFolder(t, files), Options{Days: december})
		expectError(t, err, "only some of the files have the header date")
	}
}

func TestSignsTellHeadersApart(t *testing.T) {
	const both = `columns: {n: {type: integer, min: 0, max: 99, source: "%s"}, share: {type: integer, min: 0, max: 99, source: "%s"}}`
	for _, names := range [][2]string{{"NEUT#", "NEUT%"}, {"CD4", "CD4%"}, {"ER", "ER-"}} {
		columns := fmt.Sprintf(both, names[0], names[1])
		expectRows(t, columns, strings.ToLower("id,date,"+names[1]+","+names[0]+"\n1,20261201,61,4\n"), Options{}, "1:4,61")
		for i, name := range names {
			_, _, err := readDays(testSchema(t, columns), write(t, "id,date,"+name+"\n1,20261201,4\n"), Options{Days: december})
			expectError(t, err, "the header lacks "+names[1-i]+",")
		}
	}
	_, _, refusal := readDays(testSchema(t, fmt.Sprintf(both, "CD8", "NEUT")), write(t, "id,date,CD8,NEUT (#),NEUT (%)\n1,20261201,4,4,61\n"), Options{Days: december})
	expectError(t, refusal, "the header lacks NEUT,")
	expectRows(t, fmt.Sprintf(both, "cost", "Cost"), "id,date,Cost ($)\n1,20261201,4\n", Options{}, "1:4,4")
	_, _, err := readDays(testSchema(t, fmt.Sprintf(both, "CD8", "CD4%")), write(t, "id,date,CD8,CD4\n1,20261201,4,4\n"), Options{Days: december})
	expectError(t, err, "the header lacks CD4%,")
	_, _, err = readDays(testSchema(t, fmt.Sprintf(both, "CD8", "CD4")), write(t, "id,date,CD8,CD4%\n1,20261201,4,4\n"), Options{Days: december})
	expectError(t, err, "the header lacks CD4,")
	_, _, err = readDays(testSchema(t, fmt.Sprintf(both, "cd8", "cd4")), write(t, "id,date,CD8,CD4,CD4%\n1,20261201,4,4,4\n"), Options{Days: december})
	expectError(t, err, "cd4")
	if text := string(draftText([]*draft{newDraft("t", []string{"NEUT#", "NEUT%"})})); !strings.Contains(text, `source: "NEUT#"`) || !strings.Contains(text, `neut_2.txt, undeclared: unlisted, nullable: true, source: "NEUT%"`) {
		t.Errorf("the draft lacks a column:\n%s", text)
	}
}

func TestEachColumnShowsItsOwnDecimalMark(t *testing.T) {
	const columns = "columns: {cost: {type: integer, min: 0, max: 5000}, temp: {type: decimal, min: 30, max: 45, places: 1}}"
	const text = "id;date;cost;temp\n1;20261201;1.250;37.5\n"
	_, _, err := readDays(testSchema(t, columns), write(t, text), Options{Days: december})
	expectError(t, err, "cost is 1.250")
	expectRows(t, columns, "id;date;cost;temp\n1;20261201;1.250;37,5\n", Options{DecimalMark: ','}, "1:1250,37.5")
	_, _, err = readDays(testSchema(t, columns), write(t, "id;date;cost;temp\n1;20261201;1.250;37,5\n"), Options{Days: december, DecimalMark: '.'})
	expectError(t, err, "point was given")
}

func TestOtherColumnsShowTheMarkOfOneThatHasNoThousands(t *testing.T) {
	const columns = "columns: {gravity: {type: decimal, min: 1, max: 2, places: 3}, temp: {type: decimal, min: 30, max: 45, places: 1}}"
	expectRows(t, columns, "id,date,gravity,temp\n1,20261201,1.015,37.5\n", Options{}, "1:1.015,37.5")
	_, _, err := readDays(testSchema(t, columns), write(t, "id,date,gravity,temp\n1,20261201,1.015,37\n"), Options{Days: december})
	expectError(t, err, "gravity is 1.015")
	_, _, err = readDays(testSchema(t, columns), write(t, "id;date;gravity;temp\n1;20261201;1,015;37.5\n"), Options{Days: december})
	expectError(t, err, "gravity is 1,015")
	_, _, err = readDays(testSchema(t, columns), write(t, "id;date;gravity;temp\n1;20261201;1.015;37.5\n2;20261201;1,015;37.5\n"), Options{Days: december})
	expectError(t, err, "gravity is 1.015")
	_, _, err = readDays(testSchema(t, columns), write(t, "id;date;gravity;temp\n1;20261201;1.015;37,5\n2;20261201;1.02;37,5\n"), Options{Days: december, DecimalMark: ','})
	expectError(t, err, "comma was given")
}

func TestParquetsMidnightsAreInTheColumnsZone(t *testing.T) {
	type row struct {
		ID   int64     `parquet:"pid"`
		Date time.Time `parquet:"date"`
	}
	s, rows := testSchema(t, ""), []row{{1, time.Date(2026, 12, 1, 23, 0, 0, 0, time.UTC)}}
	s.Unit.Source = "pid"
	for _, note := range [][2]string{
		{"ARROW:schema", arrowSchemaOf("date", 10, "Europe/Berlin")},
		{"ARROW:schema", arrowSchemaOf("date", 10, "+01:00")},
		{"pandas", `{"columns": [{"field_name": "date", "metadata": {"timezone": "Europe/Berlin"}}]}`},
	} {
		path := writeParquet(t, rows, parquet.KeyValueMetadata(note[0], note[1]))
		_, _, err := readDays(s, path, Options{Days: december})
		expectError(t, err, "give --midnight date")
		expectTwin(t, s, path, Options{Midnight: MidnightIsDate}, "pid,date\n1,2026-12-02\n")
		expectTwin(t, s, path, Options{Midnight: MidnightIsInstant}, "pid,date\n1,2026-12-01\n")
	}
}

func TestRealTimesOfOtherDaysHideNoMidnights(t *testing.T) {
	s := testSchema(t, "")
	for _, other := range []string{"2026-11", "2026-12"} {
		times := repeated("%d,"+other+"-20T15:10:00Z") + repeated("%d,"+other+"-21T15:10:00Z")
		path := write(t, "id,date\n"+repeated("%d,2026-12-01T00:00:00Z")+times)
		_, _, err := readDays(s, path, Options{Days: december})
		expectError(t, err, "give --midnight date")
		expectTwin(t, s, path, Options{Midnight: MidnightIsDate}, "id,date\n"+repeated("%d,2026-12-01")+times)
	}
	evening := "id,date\n" + repeated("%d,2026-12-04T15:10:00Z") + "1,2026-12-05T00:00:00Z\n"
	expectTwin(t, s, write(t, evening), Options{}, "id,date\n"+repeated("%d,2026-12-04")+"1,2026-12-04\n")
}

func TestSoundMidnightsAreNotJudgedByAnotherFileOrAPartOfADate(t *testing.T) {
	s, times := testSchema(t, ""), repeated("%d,2026-12-04T15:10:00Z")+repeated("1%d,2026-12-04T16:10:00Z")
	evening, days := write(t, "id,date\n"+times+repeated("2%d,2026-12-05T00:00:00Z")), day.Range{First: december.First, Last: december.First + 3}
	if _, _, err := readDays(s, evening, Options{Days: days}); err != nil {
		t.Errorf("a last slot at midnight UTC: %v", err)
	}
	_, _, err := readDays(s, evening, Options{Days: days, Midnight: MidnightIsDate})
	expectError(t, err, "among real times")
	sites := writeFolder(t, map[string]string{"a.csv": "id,date\n" + repeated("2%d,2026-12-04T00:00:00Z"), "b.csv": "id,date\n" + times})
	expectTwin(t, s, sites, Options{Midnight: MidnightIsDate}, "id,date\n"+repeated("2%d,2026-12-04")+times)
}

func TestAFileThatChangesBetweenDatesAndTimesMovesNoVisit(t *testing.T) {
	s, days := testSchema(t, ""), day.Range{First: december.First, Last: december.First + 3}
	dates := func(date string) string { return repeated("%d,2026-12-" + date + "T00:00:00Z") }
	times := repeated("%d,2026-12-04T15:10:00Z") + repeated("1%d,2026-12-04T16:10:00Z")
	_, _, err := readDays(s, write(t, "id,date\n"+times+dates("05")+dates("06")), Options{Days: days})
	expectError(t, err, "give --midnight date")
	mixed := "id,date\n" + dates("01") + dates("02") + dates("03") + times + "99,2026-12-04T00:00:00Z\n"
	_, _, err = readDays(s, write(t, mixed), Options{Days: days, Midnight: MidnightIsDate})
	expectError(t, err, "among real times")
}

// Where the writer has summer time, only some of its midnights may fall on another day in the schema's zone.
func TestMidnightsThatStayOnTheirDateAreNoRealTimes(t *testing.T) {
	s := testSchema(t, "columns: {stay: {type: integer, min: 0, max: 9, days_between: [date, left]}}")
	staying := repeated("%d,2026-12-01,2026-12-06T00:00:00-05:00") + repeated("1%d,2026-12-02,2026-12-06T00:00:00-05:00")
	path := write(t, "id,date,left\n"+staying+"99,2026-12-01,2026-12-06T00:00:00-04:00\n")
	_, _, err := readDays(s, path, Options{Days: december})
	expectError(t, err, "give --midnight date")
	expectTwin(t, s, path, Options{Midnight: MidnightIsDate},
		"id,date,left\n"+repeated("%d,2026-12-01,2026-12-06")+repeated("1%d,2026-12-02,2026-12-06")+"99,2026-12-01,2026-12-06\n")

	s = testSchema(t, "")
	path = write(t, "id,date\n"+repeated("%d,2026-12-03T00:00:00-05:00")+"99,2026-12-02T00:00:00-04:00\n")
	_, _, err = readDays(s, path, Options{Days: december})
	expectError(t, err, "give --midnight date")
	expectTwin(t, s, path, Options{Midnight: MidnightIsDate}, "id,date\n"+repeated("%d,2026-12-03")+"99,2026-12-02\n")
}

func TestTheZonesOwnMidnightsMakeNoDateOfARealTime(t *testing.T) {
	s := testSchema(t, "")
	dates := repeated("%d,2026-12-02T00:00:00-05:00")
	path := write(t, "id,date\n"+dates+"98,2026-12-02T15:10:00Z\n99,2026-12-03T00:00:00Z\n")
	expectTwin(t, s, path, Options{}, "id,date\n"+repeated("%d,2026-12-02")+"98,2026-12-02\n99,2026-12-02\n")
	_, _, err := readDays(s, path, Options{Days: december, Midnight: MidnightIsDate})
	expectError(t, err, "among real times")
}

func TestRealTimesHideNoMidnightsOfASecondDate(t *testing.T) {
	s := testSchema(t, "columns: {stay: {type: integer, min: 0, max: 9, days_between: [date, left]}}")
	times := "id,date,left\n" + repeated("%d,2026-12-02,2026-12-06T15:10:00Z") + repeated("1%d,2026-12-02,2026-12-07T15:10:00Z")
	path := write(t, times+repeated("%d,2026-12-01,2026-12-05T00:00:00Z"))
	_, _, err := readDays(s, path, Options{Days: december})
	expectError(t, err, `line 22: left is "2026-12-05T00:00:00Z", one of many times at midnight`)
	expectTwin(t, s, path, Options{Midnight: MidnightIsInstant}, times+repeated("%d,2026-12-01,2026-12-04"))
	expectTwin(t, s, write(t, times+"1,2026-12-01,2026-12-05T00:00:00Z\n"), Options{}, times+"1,2026-12-01,2026-12-04\n")
}

func TestABooleanThatIsMappedToItsOppositeHasNoUsualSpellings(t *testing.T) {
	s := testSchema(t, `columns: {died: {type: boolean, map: {"true": "false", "false": "true"}}}`)
	_, _, err := readDays(s, write(t, "id,date,died\n"+repeated("%d,2026-12-01,True")), Options{Days: december})
	expectError(t, err, "died")

	s = testSchema(t, `columns: {smoker: {type: boolean, nullable: true, map: {"1": "false", "2": "true"}, missing: ["0"]}}`)
	expectTwin(t, s, write(t, "id;date;smoker\n1;20261201;1,0\n2;20261201;2,0\n3;20261201;0,0\n"), Options{}, "id,date,smoker\n1,20261201,1\n2,20261201,2\n3,20261201,\n")

	s = testSchema(t, `columns: {smoker: {type: boolean, nullable: true, map: {"1": "true", "2": "false"}, missing: ["N"]}}`)
	expectTwin(t, s, write(t, "id,date,smoker\n1,20261201,Yes\n2,20261201,no\n"), Options{}, "id,date,smoker\n1,20261201,1\n2,20261201,2\n")
}

func TestACodeForNoValueIsKnownAfterA32BitFloat(t *testing.T) {
	const column = "columns: {bmi: {type: decimal, min: 10, max: 80, places: 1, nullable: true"
	s := testSchema(t, column+`, missing: ["999.9", "-9999.9"]}}`)
	expectTwin(t, s, write(t, "id,date,bmi\n1,20261201,999.900024414062\n2,20261201,-9999.900390625\n3,20261201,999.901\n4,20261201,25.2999992370605\n"),
		Options{}, "id,date,bmi\n1,20261201,\n2,20261201,\n3,20261201,80\n4,20261201,25.3\n")
	for _, code := range []string{"999.9", "999.900024414062"} {
		_, _, err := readDays(testSchema(t, column+"}}"), write(t, "id,date,bmi\n"+repeated("%d,20261201,"+code)+repeated("1%d,20261201,25")), Options{Days: december})
		expectError(t, err, "bmi")
	}
}

func TestARoundNumberIsNotTakenForTheCodeBelowIt(t *testing.T) {
	s := testSchema(t, `columns: {cost: {type: integer, min: 0, max: 2000000, nullable: true, missing: ["999999.99"]}}`)
	read := func(cost string) column.Rows {
		days, _, err := readDays(s, write(t, "id,date,cost\n1,20261201,"+cost+"\n"), Options{Days: december})
		if err != nil {
			t.Fatal(err)
		}
		return days[0]
	}
	if reflect.DeepEqual(read("1000000"), read("999999.99")) {
		t.Error("a million is stored as no value")
	}
}

func TestVisitsMayAllLackANullableValueOfThePatientFile(t *testing.T) {
	s := testSchema(t, "patients: {key: id}\ncolumns: {kg: {type: integer, min: 0, max: 300, source: patients.kg, nullable: true}}")
	register := write(t, "id,kg\n"+repeated("%d,")+repeated("1%d,70"))
	days, err := Read(t.Context(), s, testKey, write(t, "id,date\n"+repeated("%d,2026-12-01")), Options{Days: december, PatientFile: register})
	if err != nil {
		t.Fatal(err)
	}
	defer days.Close()
	if err := days.CheckReplacing(); err != nil {
		t.Error(err)
	}
}

func TestAPatientsBadValuesCountForEachVisit(t *testing.T) {
	s := testSchema(t, `patients: {key: id}
columns:
  age: {type: integer, min: 0, max: 110, years_between: [patients.born, date]}
  kg: {type: integer, min: 0, max: 300, source: patients.kg}`)
	register, visits := "id,born,kg\n", write(t, "id,date\n"+repeated("%d,2026-12-01"))
	for patient := range 2000 {
		register += fmt.Sprintf("%d,1980-01-05,70\n", 1000+patient)
	}
	for values, want := range map[string]string{
		"29225,70": "have an unreadable patients.born", ",70": "born has no value in any of the 10 rows", "1980-01-05,-9": "have a patients.kg that is out of bounds",
	} {
		options := Options{Days: december, PatientFile: write(t, register+repeated("%d,"+values))}
		_, _, err := readDays(s, visits, options)
		expectError(t, err, want)
		if _, _, err := readDays(s, write(t, "id,date\n"+repeated("1%d,2026-12-01")), options); err != nil {
			t.Errorf("the visits of other patients: %v", err)
		}
	}
}

func TestAColumnsFormatDoesNotOverrideAFlag(t *testing.T) {
	const stay = "columns: {stay: {type: integer, min: 0, max: 365, days_between: [date, left], format: DD/MM/YYYY}}"
	options := Options{Days: december, DateFormat: "MM/DD/YYYY"}
	_, _, err := readDays(testSchema(t, stay), write(t, "id,date,left\n1,12/02/2026,01/05/2027\n"), options)
	expectError(t, err, "the flag and the column's format")
	alike := testSchema(t, stay)
	alike.Day.Format = "DD/MM/YYYY"
	_, _, err = readDays(alike, write(t, "id,date,left\n1,12/02/2026,01/05/2027\n"), options)
	expectError(t, err, "the flag and the column's format")
	expectRows(t, stay, "id,date,left\n1,12/02/2026,12/15/2026\n", options, "2:13")
	expectRows(t, stay, "id,date,left\n1,12/02/2026,15/12/2026\n", options, "2:13")
	const age = "patients: {key: id}\ncolumns: {age: {type: integer, min: 0, max: 99, years_between: [patients.born, date], format: DD/MM/YYYY}}"
	born := func(date string) Options {
		return Options{Days: december, PatientFile: write(t, "id,born\n1,"+date+"\n"), PatientsDateFormat: "MM/DD/YYYY"}
	}
	expectRows(t, age, "id,date\n1,20261201\n", born("12/15/1980"), "1:45")
	_, _, err = readDays(testSchema(t, age), write(t, "id,date\n1,20261201\n"), born("12/05/1980"))
	expectError(t, err, "the flag and the column's format")
}

func TestAWordForADateIsNoHeader(t *testing.T) {
	const good = "id,date,x\nA1B,20261201,5\n"
	for _, dirty := range []string{"K3X9AB2Q,unknown,", "KXAB,########,", "KXAB,TBD,7"} {
		expectRows(t, smallNumber, good+dirty+"\n", Options{}, "1:5")
	}
	expectRows(t, smallNumber, good+"KXAB,TBD,\n", Options{AllowBadValues: true}, "1:5")
	for _, header := range []string{"mrn,day,los", "Tag,Fall,Dauer"} {
		_, _, err := readDays(testSchema(t, smallNumber), write(t, good+header+"\n"), Options{Days: december, AllowBadValues: true})
		expectError(t, err, "look like a second header")
	}
}
