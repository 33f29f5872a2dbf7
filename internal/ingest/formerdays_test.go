package ingest

import (
	"testing"

	"ration/internal/schema"
)

func TestAFormerHeaderMayNameAnything(t *testing.T) {
	type row struct {
		ID   string   `parquet:"id"`
		Date string   `parquet:"date"`
		Old  []string `parquet:"old,list"`
	}
	s, options := testSchema(t, "columns: {}"), Options{EarlierReadings: []schema.DayReading{{Header: "old"}}}
	for _, path := range []string{write(t, "id,date,old,old\n1,2026-12-01,,\n"), writeParquet(t, []row{{"1", "2026-12-01", nil}})} {
		expectTwin(t, s, path, options, "id,date\n1,2026-12-01\n")
	}
}
