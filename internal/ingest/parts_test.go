package ingest

import (
	"bytes"
	"compress/gzip"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
)

func TestACompressedPartIsWholeOrStopsTheLoad(t *testing.T) {
	const first = "id,date\n1,2026-12-01\n"
	s := testSchema(t, "")
	for name, pack := range map[string]func(text string) string{
		"b.csv.gz": func(text string) string {
			var packed bytes.Buffer
			writer := gzip.NewWriter(&packed)
			writer.Name = "b.csv"
			_, _ = writer.Write([]byte(text))
			_ = writer.Close()
			return packed.String()
		},
		"b.csv.zst": func(text string) string {
			writer, _ := zstd.NewWriter(nil, zstd.WithZeroFrames(true))
			return string(writer.EncodeAll([]byte(text), nil))
		},
	} {
		expectTwin(t, s, writeFolder(t, map[string]string{"a.csv": first, name: pack(""), "0" + name: pack("")}), Options{}, first)
		whole := pack("id,date\n" + repeated("2%d,2026-12-01"))
		for length := range len(whole) {
			if _, _, err := readDays(s, writeFolder(t, map[string]string{"a.csv": first, name: whole[:length]}), Options{Days: december}); err == nil {
				t.Errorf("%s loads when cut to %d of %d bytes", name, length, len(whole))
			}
		}
	}
}

func TestDurationsThatOnlyTheWritersNotesNameStopTheLoad(t *testing.T) {
	type row struct {
		ID   int64  `parquet:"id"`
		Date string `parquet:"date"`
		X    int32  `parquet:"x"`
	}
	for key, notes := range map[string]string{
		"org.apache.spark.sql.parquet.row.metadata": `{"fields": [{"name": "a", "type": {}}, {"name": "x", "type": "interval year"}]}`,
		"pandas": `{"columns": [{"field_name": "x", "numpy_type": "timedelta64[ns]"}]}`,
	} {
		path := writeParquet(t, []row{{1, "2026-12-01", 24}}, parquet.KeyValueMetadata(key, notes))
		_, _, err := readDays(testSchema(t, smallNumber), path, Options{Days: december})
		expectError(t, err, "holds durations")
	}
}
