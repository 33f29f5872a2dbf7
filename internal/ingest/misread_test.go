package ingest

import (
	"compress/gzip"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoNoteDecidesTheLineEnd(t *testing.T) {
	s := testSchema(t, smallNumber)
	for lineEnd, inNote := range map[string]string{"\n": "\r", "\r\n": "\r", "\r": "\n"} {
		note := strings.Repeat("OBX|1|TX|a line of a letter"+inNote, 700)
		text := strings.Join([]string{"id,date,x,note,site", "1,2026-12-01,5,seen,a", `2,2026-12-01,6,"` + note + `",a`, ""}, lineEnd)
		for _, multiline := range []bool{false, true} {
			expectTwin(t, s, write(t, text), Options{Multiline: multiline}, "id,date,x\n1,2026-12-01,5\n2,2026-12-01,6\n")
		}
		if _, err := Draft(t.Context(), []string{write(t, "patient_"+text)}, DraftOptions{}); err != nil {
			t.Errorf("the draft of a file with %q: %v", lineEnd, err)
		}
	}
	wrapped := "id,date,x,\"a\nnote\"\r1,2026-12-01,5,\r"
	expectTwin(t, s, write(t, wrapped), Options{}, "id,date,x\n1,2026-12-01,5\n")
	_, _, err := readDays(s, write(t, strings.Repeat("title\n", 100)+"a,id,date,x,b\n,1,2026-12-01,5,\"\r\"\n"), Options{Days: december})
	expectError(t, err, "none of the first 100 rows is a header")
}

func TestNoNoteIsTakenForTheHeader(t *testing.T) {
	s := testSchema(t, smallNumber)
	for _, delimiter := range []string{"\t", ";", "|"} {
		text := strings.ReplaceAll("id date x note\n1 2026-12-01 5 a\n2 2026-12-01 6 check,id,date,x\n", " ", delimiter)
		expectTwin(t, s, write(t, text), Options{}, "id,date,x\n1,2026-12-01,5\n2,2026-12-01,6\n")
		_, _, err := readDays(s, write(t, strings.Replace(text, "x", "y", 1)), Options{Days: december})
		expectError(t, err, "the header lacks x")
	}
}

func TestEachFileOfAFolderShowsItsOwnDecimalMark(t *testing.T) {
	s := testSchema(t, "columns: {x: {type: integer, min: 0, max: 2000}}")
	folder := writeFolder(t, map[string]string{
		"berlin.csv": "id;date;x\n1;2026-12-01;1.250\n", "boston.csv": "id,date,x\n2,2026-12-01,1250.00\n",
	})
	_, _, err := readDays(s, folder, Options{Days: december})
	expectError(t, err, "line 2 of berlin.csv: x is 1.250")
	expectTwin(t, s, folder, Options{DecimalMark: ','}, "id,date,x\n1,2026-12-01,1250\n2,2026-12-01,1250\n")
}

func TestADeclaredValueInAnotherCaseIsNotMissing(t *testing.T) {
	const column, text = "columns: {pain: {type: category, values: [none, mild]%s}}", "id,date,pain\n1,2026-12-01,None\n2,2026-12-02,NULL\n"
	_, _, err := readDays(testSchema(t, fmt.Sprintf(column, "")), write(t, text), Options{Days: december})
	expectError(t, err, `with "None", have a pain that the schema doesn't declare`)
	for setting, want := range map[string]string{", ignore_case: true": "1:none 2:", ", missing: [None]": "1: 2:"} {
		s := testSchema(t, fmt.Sprintf(column, setting))
		if days, _, err := readDays(s, write(t, text), Options{Days: december}); err != nil || spell(s, days) != want {
			t.Errorf("with %s: got %s, %v", setting, spell(s, days), err)
		}
	}
}

func TestIDsThatPrintfRoundedStopTheLoad(t *testing.T) {
	const rounded, byR = "id,date\n1.01e+11,2026-12-01\n17,2026-12-01\n", "id,date\n1.01e+11,2026-12-01\n101000000001,2026-12-01\n"
	s := testSchema(t, "")
	for _, path := range []string{write(t, rounded), writeFolder(t, map[string]string{"a.csv": byR, "b.csv": rounded})} {
		_, _, err := readDays(s, path, Options{Days: december})
		expectError(t, err, `id is "1.01e+11", an ID that a spreadsheet or a floating-point number may have rounded`)
	}
	expectTwin(t, s, write(t, rounded), Options{TrustIDs: true}, "id,date\n101000000000,2026-12-01\n17,2026-12-01\n101000000001,2026-11-01\n")
	expectTwin(t, s, write(t, byR), Options{}, "id,date\n101000000000,2026-12-01\n101000000001,2026-12-01\n")
	expectTwin(t, s, write(t, "id,date\n1e+06,2026-12-01\n999999,2026-12-01\n"), Options{}, "id,date\n1000000,2026-12-01\n999999,2026-12-01\n")
}

func TestAPartOfATableWithALogStopsTheLoad(t *testing.T) {
	const part = "data/site=a/x=1/part-0.csv"
	for log, want := range map[string]string{
		"data/_delta_log/0.json":    "a Delta table",
		"data/.hoodie/0.commit":     "a Hudi table",
		"data/_spark_metadata/0":    "Spark's streaming",
		"metadata/v1.metadata.json": "an Iceberg table",
	} {
		table := writeFolder(t, map[string]string{part: "id,date\n1,2026-12-01\n", log: "{}"})
		for folder := filepath.Dir(part); folder != "."; folder = filepath.Dir(folder) {
			_, _, err := readDays(testSchema(t, ""), filepath.Join(table, folder), Options{Days: december})
			expectError(t, err, want)
		}
	}
	beside := writeFolder(t, map[string]string{"export/a.csv": "id,date\n1,2026-12-01\n", "_temporary/0": ""})
	expectTwin(t, testSchema(t, ""), filepath.Join(beside, "export"), Options{}, "id,date\n1,2026-12-01\n")
}

func TestEachFileHasItsOwnDateFormat(t *testing.T) {
	s := testSchema(t, "patients: {key: id}\ncolumns: {age: {type: integer, min: 0, max: 99, years_between: [patients.born, date]}}")
	visits := write(t, "id,date\n1,02/12/2026\n")
	options := Options{Days: december, DateFormat: "DD/MM/YYYY", PatientFile: write(t, "id,born\n1,12/05/2000\n")}
	_, _, err := readDays(s, visits, options)
	expectError(t, err, "give --patients-date-format")
	s.Day.Format = "MM/DD/YYYY"
	for format, want := range map[string]string{"": "2:25", "DD/MM/YYYY": "2:26"} {
		options.PatientsDateFormat = format
		if days, _, err := readDays(s, visits, options); err != nil || spell(s, days) != want {
			t.Errorf("with %q: got %s, %v; want %s", format, spell(s, days), err, want)
		}
	}
}

func TestAZoneMustMeanTheSameOnEveryMachine(t *testing.T) {
	s := testSchema(t, "")
	for zone, valid := range map[string]bool{"America/New_York": true, "UTC": true, "localtime": false, "./localtime": false, "right/UTC": false} {
		s.Day.Zone = zone
		if err := s.ValidateNew(); (err == nil) != valid {
			t.Errorf("%s: got %v", zone, err)
		}
	}
	// An earlier release may have stored it.
	s.Day.Zone = "localtime"
	expectTwin(t, s, write(t, "id,date\n1,2026-12-01 23:00\n"), Options{}, "id,date\n1,2026-12-01\n")
	_, _, err := readDays(s, write(t, "id,date\n1,2026-12-01T23:00:00Z\n"), Options{Days: december})
	expectError(t, err, "is another on each machine")
}

func TestMidnightsAreDatesOnlyInAColumnOfThem(t *testing.T) {
	s := testSchema(t, "columns: {age: {type: integer, min: 0, max: 99, years_between: [born, date]}}")
	text := "id,date,born\n" + repeated("%d,2026-12-01T15:10:00Z,1980-06-15T00:00:00Z")
	options := Options{Days: december, Midnight: MidnightIsDate}
	if _, _, err := readDays(s, write(t, text), options); err != nil {
		t.Error(err)
	}
	_, _, err := readDays(s, write(t, text+"1,2026-12-02T00:00:00Z,1980-06-15T00:00:00Z\n"), options)
	expectError(t, err, `line 12: date is "2026-12-02T00:00:00Z", among real times`)
}

func TestAListedNumberMatchesInAnySpelling(t *testing.T) {
	s := testSchema(t, `columns: {x: {type: integer, min: 0, max: 200, missing: ["99.9", "99"], map: {"-1": 7}}}`)
	expectTwin(t, s, write(t, "id;date;x\n1;20261201;99,9\n2;20261201;99.90\n3;20261201;099,0\n4;20261201;-1,00\n5;20261201;99,8\n6;20261201;99,1\n"),
		Options{}, "id,date,x\n1,20261201,\n2,20261201,\n3,20261201,\n4,20261201,7\n5,20261201,100\n6,20261201,99.2\n")
}

func TestTwoColumnsOfOneSourceAreJudgedApart(t *testing.T) {
	s := testSchema(t, "columns: {x: {type: integer, min: 0, max: 99, nullable: true}, y: {type: integer, min: 0, max: 9, source: x, nullable: true}}")
	if _, _, err := readDays(s, write(t, "id,date,x\n"+repeated("%d,2026-12-01,5")+repeated("%d,2026-12-02,")), Options{Days: december}); err != nil {
		t.Error(err)
	}
}

func TestALimitOnDaysMustEarnSomeBack(t *testing.T) {
	s := testSchema(t, "")
	for limits, valid := range map[[2]int]bool{{1, 1}: false, {24, 24}: false, {2, 1}: true} {
		s.Unit.Protect, s.Unit.DaysPerYear, s.Unit.Burst = "", limits[0], limits[1]
		if err := s.ValidateNew(); (err == nil) != valid {
			t.Errorf("%v: got %v", limits, err)
		}
	}
}

func TestExportsThatOverlapStopTheLoadInAnyOrder(t *testing.T) {
	export := func(first, last int) string {
		text := "id,date\n"
		for of := first; of <= last; of++ {
			text += repeated(fmt.Sprintf("%%d,2026-12-%02d", of))
		}
		return text
	}
	s, others := testSchema(t, ""), strings.ReplaceAll(export(1, 31), "\n1", "\n2")
	for _, files := range []map[string]string{
		{"a.csv": export(1, 10), "b.csv": export(1, 31), "other-site.csv": others},
		{"a.csv": export(1, 7), "b.csv": export(7, 14)},
	} {
		_, _, err := readDays(s, writeFolder(t, files), Options{Days: december})
		expectError(t, err, "may be one export twice")
	}
}

func TestAnExportWithFewerColumnsIsNoTitle(t *testing.T) {
	const second = "id,date,x\n2,2026-12-02,5\n"
	for _, first := range []string{"id,date\n1,2026-12-01\n", "Visits\nmrn,date,x,note\n1,2026-12-01,5,\n"} {
		_, _, err := readDays(testSchema(t, smallNumber), write(t, first+second), Options{Days: december})
		expectError(t, err, "the header lacks")
	}
	expectTwin(t, testSchema(t, smallNumber), write(t, "Visits,,\nID,Date,Dose in mg\n"+second), Options{}, second)
}

func TestACodeThatWasStoredAsANumberDoesNotGoToOther(t *testing.T) {
	s := testSchema(t, `columns: {x: {type: category, values: ["02155", "250.00", "414", rest], other: rest}}`)
	for _, code := range []string{"2155", "2155.0", "250", "250.0"} {
		text := "id,date,x\n1,2026-12-01," + code + "\n"
		_, _, err := readDays(s, write(t, text), Options{Days: december})
		expectError(t, err, "after it was stored as a number")
		expectTwin(t, s, write(t, text), Options{AllowBadValues: true}, "id,date,x\n1,2026-12-01,rest\n")
	}
	expectTwin(t, s, write(t, "id,date,x\n1,2026-12-01,0414\n"), Options{}, "id,date,x\n1,2026-12-01,rest\n")
}

func TestAnExportAndItsCorrectedCopyStopALoadOfOneRowADay(t *testing.T) {
	s, text := testSchema(t, smallNumber), "id,date,x\n"+repeated("%d,2026-12-01,5")
	s.Unit.RowsPerDay = 1
	folder := writeFolder(t, map[string]string{"a.csv": text + "1,2026-12-01,5\n", "b.csv": text + "1,2026-12-01,9\n"})
	_, _, err := readDays(s, folder, Options{Days: december})
	expectError(t, err, "in another part too")
}

func TestOnlyMissingIsAdvisedForDates(t *testing.T) {
	s := testSchema(t, "columns: {age: {type: integer, min: 0, max: 110, years_between: [born, date]}}")
	for _, born := range []string{"1900-01-01", "unknown"} {
		_, _, err := readDays(s, write(t, "id,date,born\n"+repeated("%d,2026-12-01,"+born)), Options{Days: december})
		if expectError(t, err, "that date in missing"); strings.Contains(err.Error(), "map or other") {
			t.Error(err)
		}
	}
}

func TestNoTextThatTheSchemaNamesGoesToOtherAsANumber(t *testing.T) {
	s := testSchema(t, `columns: {x: {type: category, other: rest, map: {"01": home, "09": rest}, missing: ["00000"],
  values: [home, rest, "02155", "1.5", "100000", "1551000119108", "10939881000119105", "2E60"]}}`)
	row := func(code string) string { return "id;date;x\n1;2026-12-01;" + code + "\n" }
	for _, code := range []string{
		"1", "0", "2155.00", "2155,0", "1e+05", "1.551E+12", "1,55E+12", "1.09399E+16", "1.0939881000119104e+16",
		"10939881000119104", "10939881000119100", "2.00E+60", "1.551e+12", "1,551,000,119,108",
	} {
		_, _, err := readDays(s, write(t, row(code)), Options{Days: december})
		expectError(t, err, "after it was stored as a number")
	}
	for _, code := range []string{"9", "001", "3", "2e+05", "1.56E+12", "1551000119109", "10939881000119103", "1E50", "Inf"} {
		expectTwin(t, s, write(t, row(code)), Options{}, row("rest"))
	}
}

func TestRowsOfOtherDaysHideNoBlankIDs(t *testing.T) {
	text := "id,date\n" + strings.Repeat(repeated("%d,2026-11-01"), 100) + strings.Repeat(",2026-12-01\n", fewRows) + repeated("%d,2026-12-01")
	_, _, err := readDays(testSchema(t, ""), write(t, text), Options{Days: december})
	expectError(t, err, "5 of 15 rows, such as line 1002, have no patient ID")
}

func TestRowsOfAnyWidthAboveTheHeaderAreNoTitles(t *testing.T) {
	const second = "id,date,x\n2,2026-12-02,5\n"
	s := testSchema(t, smallNumber)
	for _, first := range []string{
		"mrn,day,dose,note\n" + repeated("%d,2026-12-01,5,a"), repeated("2026-12-01,P%d"), repeated("%d;2026-12-01;5"), "1,2026-12-01,5,a\n",
	} {
		_, _, err := readDays(s, write(t, first+second), Options{Days: december})
		expectError(t, err, "is a row of data above the header")
	}
	for _, titles := range []string{"From,2026-12-01\nTo,2026-12-31\n", "Report 7,2026-12-01\nRows,1\n", "Sites,3\nWards,14\n"} {
		expectTwin(t, s, write(t, titles+second), Options{}, second)
	}
	path := write(t, "Run date,2026-12-02,Run time,06:15\nPeriod,2026-12-01,Site,H1\n"+second)
	_, _, err := readDays(s, path, Options{Days: december})
	expectError(t, err, "--header-line 3")
	expectTwin(t, s, path, Options{HeaderLine: 3}, second)
	expectTwin(t, s, path, Options{AllowBadValues: true}, second)
}

func TestAFloatTooSmallForTheDeclaredCodesStopsTheLoad(t *testing.T) {
	type row struct {
		ID   string  `parquet:"id"`
		Date string  `parquet:"date"`
		X    float32 `parquet:"x"`
	}
	long := testSchema(t, `columns: {x: {type: category, other: rest, values: [rest, "7", "44054006", "50000000"]}}`)
	short := testSchema(t, `columns: {x: {type: category, other: rest, values: [rest, "7"]}}`)
	for _, code := range []float32{44054006, 50000001} {
		path := writeParquet(t, []row{{"1", "2026-12-01", code}})
		_, _, err := readDays(long, path, Options{Days: december})
		expectError(t, err, "too few digits")
		expectTwin(t, short, path, Options{}, "id,date,x\n1,2026-12-01,rest\n")
	}
	path := writeParquet(t, []row{{"1", "2026-12-01", 7}, {"2", "2026-12-01", float32(math.NaN())}})
	expectTwin(t, long, path, Options{}, "id,date,x\n1,2026-12-01,7\n2,2026-12-01,\n")
}

func TestDatesInFloatsOf32BitsStopTheLoad(t *testing.T) {
	type row[T any] struct {
		ID   string `parquet:"id"`
		Date T      `parquet:"date"`
	}
	s := testSchema(t, "")
	_, _, err := readDays(s, writeParquet(t, []row[float32]{{"1", 20261203}}), Options{Days: december})
	expectError(t, err, "32-bit floats")
	expectTwin(t, s, writeParquet(t, []row[float64]{{"1", 20261203}}), Options{}, "id,date\n1,2026-12-03\n")
}

func TestAConceptThatMayHaveBeenRoundedStopsTheLoad(t *testing.T) {
	type row struct {
		ID   string  `parquet:"id"`
		Date string  `parquet:"date"`
		X    float32 `parquet:"x"`
	}
	s := testSchema(t, "vocabulary: {concept: concept.csv}\ncolumns: {x: {type: concept}}")
	for _, path := range []string{writeParquet(t, []row{{"1", "2026-12-01", 40163552}}), write(t, "id,date,x\n1,2026-12-01,4.01636e+07\n")} {
		_, _, err := readDays(s, path, Options{Days: december})
		expectError(t, err, "too few digits")
	}
	for _, path := range []string{writeParquet(t, []row{{"1", "2026-12-01", 201826}}), write(t, "id,date,x\n1,2026-12-01,2.01826e+05\n")} {
		expectTwin(t, s, path, Options{}, "id,date,x\n1,2026-12-01,201826\n")
	}
}

func TestAFileThatIsCutBetweenCompressedBlocksStopsAsItsTextWould(t *testing.T) {
	text := "id,date,x\n"
	for id := range 50 {
		text += fmt.Sprintf("%d,2026-12-01,1000\n", 100+id)
	}
	var packed strings.Builder
	block := gzip.NewWriter(&packed)
	block.Extra = []byte("BC\x02\x00\x00\x00") // as bgzip's
	_, err := block.Write([]byte(text + "200,2026-12-01,10"))
	if err := errors.Join(err, block.Close()); err != nil {
		t.Fatal(err)
	}
	_, _, err = readDays(testSchema(t, "columns: {x: {type: integer, min: 0, max: 1000}}"), write(t, packed.String()), Options{Days: december})
	expectError(t, err, "cut short")
}
