package table

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
)

func parquetOf[Row any](t *testing.T, rows []Row, options ...parquet.WriterOption) string {
	var file bytes.Buffer
	if err := parquet.Write(&file, rows, options...); err != nil {
		t.Fatal(err)
	}
	return file.String()
}

func TestParquetValuesAreSpelledAsInCSV(t *testing.T) {
	type row struct {
		Date    int32            `parquet:"date,date"`
		Instant int64            `parquet:"instant,timestamp(microsecond:utc)"`
		Local   int64            `parquet:"local,timestamp(millisecond:local)"`
		Spark   deprecated.Int96 `parquet:"spark"`
		Small   int64            `parquet:"small,decimal(3:18)"`
		Wide    [16]byte         `parquet:"wide,decimal(2:38)"`
		Huge    [16]byte         `parquet:"huge,decimal(0:38)"`
		UUID    [16]byte         `parquet:"uuid,uuid"`
		Signed  int32            `parquet:"signed"`
		Count   uint32           `parquet:"count"`
		Float   float32          `parquet:"float"`
		Flag    bool             `parquet:"flag"`
		List    []int32          `parquet:"list,list"`
	}
	content := parquetOf(t, []row{{
		Date: -1, Instant: -1, Local: 86_400_000, Spark: deprecated.Int96{1e9, 0, 2_440_589}, Small: -5,
		Wide: [16]byte(append(bytes.Repeat([]byte{0xff}, 15), 0)), Huge: [16]byte{7: 1}, UUID: [16]byte{0xab, 15: 1},
		Signed: -7, Count: 4e9, Float: 0.1, Flag: true,
	}})
	for name, want := range map[string]string{
		"DATE": "1969-12-31", "instant": "1969-12-31T23:59:59Z", "local": "1970-01-02T00:00:00", "spark": "1970-01-02T00:00:01Z",
		"small": "-0.005", "wide": "-2.56", "huge": "18446744073709551616", "uuid": "ab000000-0000-0000-0000-000000000001",
		"signed": "-7", "count": "4000000000", "float": "0.1", "flag": "true",
	} {
		if got, err := readAll(t, content, name); err != nil || got[0] != "1:"+want {
			t.Errorf("%s: got %q, %v; want %s", name, got, err, want)
		}
	}
	if _, err := readAll(t, content, "list"); err == nil || !strings.Contains(err.Error(), "holds lists") {
		t.Errorf("a list: got %v", err)
	}
}

func TestParquetNullsAcrossPagesAndGroups(t *testing.T) {
	type row struct {
		Coded *string `parquet:"coded,optional,dict"`
		Plain *int64  `parquet:"plain,optional"`
	}
	var rows []row
	var want []string
	for i := range 5000 {
		next, coded, plain := row{}, "", ""
		if i%3 != 0 && (i < 1000 || i > 2500) {
			coded = fmt.Sprint("c", i%700)
			next.Coded = &coded
		}
		if i%7 != 0 {
			next.Plain, plain = new(int64(-i)), fmt.Sprint(-i)
		}
		rows, want = append(rows, next), append(want, fmt.Sprintf("%d:%s|%s", i+1, coded, plain))
	}
	content := parquetOf(t, rows, parquet.PageBufferSize(700), parquet.MaxRowsPerRowGroup(1900))
	if got, err := readAll(t, content, "coded", "plain"); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %d rows and %v, and they differ from those written", len(got), err)
	}
}
