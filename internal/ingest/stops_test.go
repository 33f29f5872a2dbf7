package ingest

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"

	"ration/internal/ingest/table"
)

// repeated gives ten rows of a pattern, in which %d is the patient.
func repeated(pattern string) (text string) {
	for patient := range 10 {
		text += fmt.Sprintf(pattern+"\n", 100+patient)
	}
	return text
}

func TestAFileThatWouldBeMisreadStopsTheLoad(t *testing.T) {
	const header = "id,date,x,code\n"
	s, good := testSchema(t, "columns: {x: {type: integer, min: 0, max: 100}, code: {type: category, values: [H33]}}"), repeated("%d,2026-12-02,5,H33")
	for want, text := range map[string]string{
		"line 12 has 5 fields and the header has 4":  header + good + "1,2026-12-02,1,250,\n",
		"line 12 has 2 fields":                       header + good + "1,2026-",
		"line 1 is a row of data above the header":   good + header,
		"line 12: \"mrn\" and \"day\" look like":     header + good + "mrn,day,icd,cost\n",
		"line 2 opens a quotation mark":              header + "1,2026-12-02,5,\"a\n2,2026-12-02,5,b\"\n",
		"give --midnight date":                       header + repeated("%d,2026-12-02T00:00:00Z,5,H33"),
		"may be the end of an appointment":           header + "1,2026-12-02 09:00-10:00,5,H33\n",
		"give --decimal-mark":                        header + "1,2026-12-02,1.250,H33\n",
		`with "h33", have a code that the schema`:    header + good + "1,2026-12-02,5,h33\n",
		`with "> 89", have an unreadable x`:          header + good + repeated("%d,2026-12-03,> 89,H33"),
		`with "-9", have a x that is out of bounds`:  header + good + repeated("%d,2026-12-03,-9,H33"),
		`with "999", have a x that is out of bounds`: header + good + repeated("%d,2026-12-03,999,H33"),
		`or other with "ration dataset update"`:      header + good + repeated("%d,2026-12-03,high,H33"),
		"or a map for another spelling":              header + good + "1,2026-12-02,5,H.33\n",
		"x has no value in any of the 10 rows":       header + repeated("%d,2026-12-03,,H33"),
		"10 of 20 rows, such as line 12, have no re": header + good + repeated("%d,,5,H33"),
	} {
		_, _, err := readDays(s, write(t, text), Options{Days: december})
		expectError(t, err, want)
	}
	if _, report, err := readDays(s, write(t, header+good+"1,2026-12-02,?,H33\n2,soon 2026,5,H33\n"), Options{Days: december}); err != nil || report.Kept != 11 {
		t.Errorf("a little dirt gave %+v, %v", report, err)
	}
	options := Options{Days: december, PatientFile: write(t, "person,gender,born\n7,F,1970\n")}
	_, _, err := readDays(testSchema(t, joinedColumns), write(t, "id,date,left\n1,2026-12-01,2026-12-01\n"), options)
	expectError(t, err, "not in the patient file")
}

func TestAFlagNamesWhatTheFileMeans(t *testing.T) {
	s := testSchema(t, smallNumber)
	for text, options := range map[string]Options{
		"1,2026-12-02T00:00:00Z,5,":            {Midnight: MidnightIsDate},
		"1,2026-12-03T00:00:00Z,5,":            {Midnight: MidnightIsInstant},
		`1,2026-12-02,5,"cut of 2\", deep \\"`: {Quoting: table.BackslashQuotes},
		`1,2026-12-02,5,"dizzy`:                {Quoting: table.NoQuotes},
		"1,2026-12-02,5,Malm\x94":              {Encoding: "cp850"},
	} {
		expectTwin(t, s, write(t, "id,date,x,note\n"+text), options, "id,date,x\n1,2026-12-02,5\n")
	}
}

func TestTheSchemaSaysWhereValuesGo(t *testing.T) {
	s := testSchema(t, `columns:
  x: {type: integer, min: 0, max: 100, missing: [-9], map: {"> 89": 90}}
  code: {type: category, values: [H33, rest], missing: [unknown], map: {asthma: H33}, other: rest}`)
	expectTwin(t, s, write(t, "id,date,x,code\n1,20261201,-9.0,h33\n2,20261201,> 89,asthma\n3,20261201,5,unknown\n"), Options{},
		"id,date,x,code\n1,20261201,,rest\n2,20261201,90,H33\n3,20261201,5,\n")
}

func TestAFolderWithOneExportTwiceStopsTheLoad(t *testing.T) {
	s, export := testSchema(t, ""), "id,date\n"+repeated("%d,2026-12-02")
	folder := writeFolder(t, map[string]string{"a.csv": export, "b.csv": export + "1,2026-12-02\n"})
	_, _, err := readDays(s, folder, Options{Days: december})
	expectError(t, err, "the part that starts at line 1 of b.csv")
	_, _, err = readDays(s, write(t, export+export), Options{Days: december})
	expectError(t, err, "the part that starts at line 12")
	_, _, err = readDays(s, write(t, export+repeated("%d,2026-12-02")), Options{Days: december})
	expectError(t, err, "every row is there more than once")
	if _, report, err := readDays(s, folder, Options{Days: december, KeepRepeats: true}); err != nil || report.Kept != 21 {
		t.Errorf("vouched for: got %+v, %v", report, err)
	}
}

// arrowSchemaOf describes a table of one column, as Arrow does. Type 10 is a timestamp, and 18 a duration.
func arrowSchemaOf(column string, kind byte, zone string) string {
	b := flatbuffers.NewBuilder(0)
	name, zoneName := b.CreateString(column), b.CreateString(zone)
	b.StartObject(2)
	b.PrependUOffsetTSlot(1, zoneName, 0)
	details := b.EndObject()
	b.StartObject(4)
	b.PrependUOffsetTSlot(3, details, 0)
	b.PrependUOffsetTSlot(0, name, 0)
	b.PrependByteSlot(2, kind, 0)
	fields := b.CreateVectorOfTables([]flatbuffers.UOffsetT{b.EndObject()})
	b.StartObject(2)
	b.PrependUOffsetTSlot(1, fields, 0)
	described := b.EndObject()
	b.StartObject(3)
	b.PrependUOffsetTSlot(2, described, 0)
	b.FinishSizePrefixed(b.EndObject())
	return base64.StdEncoding.EncodeToString(append([]byte("\xff\xff\xff\xff"), b.FinishedBytes()...))
}

func TestParquetTypesThatLoseMeaningStopTheLoad(t *testing.T) {
	type row struct {
		ID   int64    `parquet:"pid"`
		Date string   `parquet:"date"`
		Wait int64    `parquet:"wait"`
		Wide [16]byte `parquet:"wide"`
	}
	path := writeParquet(t, []row{{1, "2026-12-01", 600, [16]byte{'1'}}}, parquet.KeyValueMetadata("ARROW:schema", arrowSchemaOf("wait", 18, "")))
	for want, column := range map[string]string{
		"holds durations":              "{type: integer, min: 0, max: 999, source: wait}",
		"holds raw bytes":              "{type: integer, min: 0, max: 999, source: wide}",
		"values 1 and 01 are the same": "{type: category, values: [1, 01], source: pid}",
	} {
		s := testSchema(t, "columns: {x: "+column+"}")
		s.Unit.Source = "pid"
		_, _, err := readDays(s, path, Options{Days: december})
		expectError(t, err, want)
	}
}

func TestTrialsCountWhatOtherLimitsWouldDrop(t *testing.T) {
	s, text := testSchema(t, ""), "id,date\n"
	s.Unit.Protect, s.Unit.DaysPerYear, s.Unit.Burst = "", 24, 2
	for of := 1; of <= 4; of++ {
		text += strings.Repeat(fmt.Sprintf("7,2026-12-%02d\n", of), 3)
	}
	_, report, err := readDays(s, write(t, text), Options{Days: december, KeepRepeats: true})
	dropped := map[[2]int]int64{}
	for _, trial := range report.Trials {
		dropped[[2]int{trial.DaysPerYear, trial.RowsPerDay}] = trial.Dropped
	}
	if err != nil || dropped[[2]int{24, 2}] != 8 || dropped[[2]int{365, 1}] != 8 || dropped[[2]int{365, 4}] != 0 {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestOneFileOfMidnightsInAFolderStopsTheLoad(t *testing.T) {
	folder := writeFolder(t, map[string]string{
		"a.csv": "id,date\n" + repeated("%d,2026-12-04T15:10:00Z"), "b.csv": "id,date\n1,2026-12-02T00:00:00Z\n",
	})
	_, _, err := readDays(testSchema(t, ""), folder, Options{Days: december})
	expectError(t, err, "line 2 of b.csv: date is")
}
