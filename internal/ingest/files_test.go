package ingest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

const smallNumber = "columns: {x: {type: integer, min: 0, max: 100}}"

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

// expectTwin requires that a file gives the same patients and values as a clean CSV text.
func expectTwin(t *testing.T, s *schema.Schema, path string, options Options, clean string) {
	t.Helper()
	want, _, err := readDays(s, write(t, clean), Options{Days: december})
	if err != nil {
		t.Fatal(err)
	}
	options.Days = december
	if got, _, err := readDays(s, path, options); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %.200s, %v; want %.200s", path, spell(s, got), err, spell(s, want))
	}
}

func writeParquet[Row any](t *testing.T, rows []Row, options ...parquet.WriterOption) string {
	path := filepath.Join(t.TempDir(), "file.parquet")
	if err := parquet.WriteFile(path, rows, options...); err != nil {
		t.Fatal(err)
	}
	return path
}

func writeFolder(t *testing.T, files map[string]string) string {
	folder := t.TempDir()
	for name, content := range files {
		path := filepath.Join(folder, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return folder
}

func TestParquetFromOtherWriters(t *testing.T) {
	clean := "id,date,x\n"
	for i := range 300 {
		x := fmt.Sprint(i % 50)
		if i >= 100 && i < 200 {
			x = ""
		}
		clean += fmt.Sprintf("%d,2026-12-0%d,%s\n", i*2654435761%(1<<32)-1<<31, 1+i%3, x)
	}
	for _, name := range []string{"duckdb-v2", "fastparquet-int96", "arrow-int96-zoned", "arrow-lz4-float16"} {
		expectTwin(t, testSchema(t, "columns: {x: {type: integer, min: 0, max: 99, nullable: true}}"), "testdata/"+name+".parquet", Options{Midnight: MidnightIsInstant}, clean)
	}
}

func TestINT96NeedsItsZone(t *testing.T) {
	type row struct {
		ID   int64            `parquet:"id"`
		Date deprecated.Int96 `parquet:"date"`
	}
	const julianSecondOfDecember = 2_461_377
	rows, s := []row{{1, deprecated.Int96{1e9, 0, julianSecondOfDecember}}}, testSchema(t, "")
	bare := writeParquet(t, rows)
	_, _, err := readDays(s, bare, Options{Days: december})
	expectError(t, err, "give --int96 utc")
	expectTwin(t, s, bare, Options{INT96: table.Local}, "id,date\n1,2026-12-02\n")
	expectTwin(t, s, bare, Options{INT96: table.UTC}, "id,date\n1,2026-12-01\n")
	bySpark := writeParquet(t, rows, parquet.KeyValueMetadata("org.apache.spark.sql.parquet.row.metadata", "{}"))
	expectTwin(t, s, bySpark, Options{}, "id,date\n1,2026-12-01\n")
	s.Day.Zone = "UTC"
	expectTwin(t, s, bare, Options{}, "id,date\n1,2026-12-02\n")
}

func TestQuotedLineBreaksNeedVouchingFor(t *testing.T) {
	for _, text := range []string{
		"id,date,x,note\n1,2026-12-01,5,\"fell\nhead, neck, arm, leg\n\nseen 2026-12-01, \"\"fine\"\"\"\n",
		"id,note,date,x\n1,\"fell\nhead, neck\",2026-12-01,5\n",
		"note,id,date,x\n\"a, b, c, d\ne\",1,2026-12-01,5\n",
	} {
		_, _, err := readDays(testSchema(t, smallNumber), write(t, text), Options{Days: december})
		expectError(t, err, "line 2 opens a quotation mark and doesn't close it; give --multiline")
		expectTwin(t, testSchema(t, smallNumber), write(t, text), Options{Multiline: true}, "id,date,x\n1,2026-12-01,5\n")
	}
}

func TestAFolderIsOneTable(t *testing.T) {
	s := testSchema(t, smallNumber)
	packer, _ := zstd.NewWriter(nil)
	packed := string(packer.EncodeAll([]byte("date;id\n2026-12-02;2\n"), nil))
	type row struct {
		ID int64 `parquet:"id"`
	}
	var part bytes.Buffer
	if err := parquet.Write(&part, []row{{3}}); err != nil {
		t.Fatal(err)
	}
	files := map[string]string{
		"_SUCCESS": "", "x=1/.part-0.csv.crc": "crc", "x=1/part-1.csv": "",
		"x=1/part-0.csv":     "id,date\n1,2026-12-01\n",
		"x=2/part-0.csv.zst": packed,
		"x=__HIVE_DEFAULT_PARTITION__/date=2026-12-03%2010%3A00/part-0.parquet": part.String(),
	}
	folder := writeFolder(t, files)
	expectTwin(t, s, folder, Options{}, "id,date,x\n1,2026-12-01,1\n2,2026-12-02,2\n3,2026-12-03,\n")
	_, report, _ := readDays(s, folder, Options{Days: december})
	if len(report.Findings) != 1 || report.Findings[0].Examples[0].Line != 1 ||
		!strings.HasSuffix(report.Findings[0].Examples[0].File, "/part-0.parquet") {
		t.Errorf("got %+v", report.Findings)
	}
	for want, extra := range map[string][2]string{
		"line 3 of x=3/a.csv: date is":        {"x=3/a.csv", "id,date\n\n4,01/02/2026\n"},
		"x=3/b.csv: the header lacks id":      {"x=3/b.csv", "date\n"},
		"x=3/c.csv.zst: the compressed file":  {"x=3/c.csv.zst", packed[:len(packed)-6]},
		"x=3/d.parquet: the file is empty":    {"x=3/d.parquet", ""},
		"an export that did not finish":       {"x=1/_started_17", ""},
		"parts were overwritten":              {"x=1/_committed_17", `{"added": [], "removed": ["part-0.csv"]}`},
		"a Delta table, whose files may hold": {"_delta_log/0.json", "{}"},
	} {
		files[extra[0]] = extra[1]
		_, _, err := readDays(s, writeFolder(t, files), Options{Days: december})
		expectError(t, err, want)
		delete(files, extra[0])
	}
}

func TestAnEncodingIsNamedAndAccentsMatch(t *testing.T) {
	s := testSchema(t, "columns: {town: {type: category, values: [Z\u00fcrich, Gene\u0300ve]}, "+
		"cost: {type: integer, min: 0, max: 9}}")
	s.Unit.IDForm = "<any>"
	const clean = "id,date,town,cost\njos\u00e9,2026-12-01,Z\u00fcrich,5\nx,2026-12-01,Gene\u0300ve,5\n"
	const excel = "id,date,town,cost\njos\xe9,2026-12-01,Z\xfcrich,5\nx,2026-12-01,Gen\xe8ve,5 \x80\n"
	expectTwin(t, s, write(t, strings.ReplaceAll(clean, "\u00fc", "u\u0308")), Options{}, clean)
	expectTwin(t, s, write(t, excel), Options{Encoding: "windows-1252"}, clean)
	for _, row := range []string{"jos\xe9,2026-12-01,,", "1,2026-12-01,Z\xfcrich,", "1,2026-12-01,,5 \x80"} {
		_, _, err := readDays(s, write(t, "id,date,town,cost\n"+row), Options{Days: december})
		expectError(t, err, "--encoding windows-1252")
	}
	_, _, err := readDays(s, write(t, clean), Options{Days: december, Encoding: "windows-1252"})
	expectError(t, err, "not in the encoding that was named")
	_, _, err = readDays(s, write(t, clean), Options{Days: december, Encoding: "excel"})
	expectError(t, err, "not a known encoding")
}

func TestEachFileHasItsOwnDecimalMark(t *testing.T) {
	s := testSchema(t, `patients: {key: id}
columns:
  dose: {type: decimal, min: 0, max: 9000, places: 3}
  kg: {type: decimal, source: patients.kg, min: 0, max: 9000, places: 3}`)
	type row struct {
		ID   int64   `parquet:"id"`
		Date string  `parquet:"date"`
		Dose float64 `parquet:"dose"`
	}
	typed, text := writeParquet(t, []row{{1, "2026-12-01", 1.125}}), write(t, "id,date,dose\n1,2026-12-01,1.125\n")
	patients := write(t, "id;kg\n1;3,250\n")
	_, _, err := readDays(s, typed, Options{Days: december, PatientFile: patients})
	expectError(t, err, "--patients-decimal-mark comma")
	for path, options := range map[string]Options{typed: {DecimalMark: ','}, text: {DecimalMark: '.', PatientsDecimalMark: ','}} {
		options.Days, options.PatientFile = december, patients
		if days, _, err := readDays(s, path, options); err != nil || spell(s, days) != "1:1.125,3.250" {
			t.Errorf("%s: got %s, %v", path, spell(s, days), err)
		}
	}
}

func TestTypographyChangesNoValue(t *testing.T) {
	s := testSchema(t, `columns: {town: {type: category, values: ["St. John's", A-1, 100000]}, `+
		`x: {type: integer, min: 0, max: 99}}`)
	const typed = "id,date,town,x\n1,２０２６-12-01,St.\u00a0John’s,１２\n" +
		"2,2026-12-01,A–1\x00,\u200b3\n3,2026-12-01,1e+05,4\n"
	const clean = "id,date,town,x\n1,2026-12-01,St. John's,12\n2,2026-12-01,A-1,3\n3,2026-12-01,100000,4\n"
	expectTwin(t, s, write(t, typed), Options{}, clean)
}
