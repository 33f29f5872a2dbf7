package load

import (
	"os"
	"path/filepath"
	"testing"

	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
)

func TestAnIDThatRelease040PrintedIsResumed(t *testing.T) {
	table, err := schema.Parse([]byte("{name: t, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, protect: day}, day: {column: date}}"))
	if err != nil {
		t.Fatal(err)
	}
	of := day.Date(2020, 12, 1)
	l := &loader{path: filepath.Join(t.TempDir(), "t.csv"), days: day.Range{First: of, Last: of}, hashKey: []byte("0123456789abcdef")}
	if err := os.WriteFile(l.path, []byte("id,date\n1,2020-12-01\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if l.rows, err = ingest.Read(t.Context(), table, l.hashKey, l.path, ingest.Options{Days: l.days}); err != nil {
		t.Fatal(err)
	}
	defer l.rows.Close()
	l.options.Resume = "093dc430e761ticket"
	if id, err := l.earlierTry(); id != "ticket" {
		t.Errorf("got %q, %v", id, err)
	}
}
