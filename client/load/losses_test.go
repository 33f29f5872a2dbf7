package load

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
)

func TestAFileIsJudgedByItselfWhileTheClusterKeepsNoCounts(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	declared, err := schema.Parse([]byte(`{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, protect: day},
  day: {column: date}, columns: {age: {type: integer, min: 0, max: 80}}}`))
	must(err)
	text, path := []byte("id,date,age\n"), filepath.Join(t.TempDir(), "visits.csv")
	for id := 1; id <= 201; id++ {
		text = fmt.Appendf(text, "%d,2020-12-01,85\n", id)
	}
	must(os.WriteFile(path, text, 0o600))
	l := &loader{days: day.Range{First: day.Date(2020, 12, 1), Last: day.Date(2020, 12, 1)}}
	l.rows, err = ingest.Read(t.Context(), declared, make([]byte, 16), path, ingest.Options{Days: l.days})
	must(err)
	defer l.rows.Close()
	_, err = l.rows.Rows(l.days.First)
	must(err)
	_, err = l.conclude(t.Context(), apitypes.LoadTicket{Schema: declared}, apitypes.CommitRequest{}, apitypes.Upload{})
	if excess, ok := errors.AsType[*ExcessLoss](err); !ok || excess.Lost != 201 {
		t.Errorf("got %v", err)
	}
}
