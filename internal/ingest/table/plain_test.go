package table

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/schema"
)

func TestALookupReadsAsPeopleSaveIt(t *testing.T) {
	const declared = `{name: t, cap: {rho: 1}, unit: {column: p, rows_per_day: 1}, day: {column: d},
lookups: {codes: {file: codes.csv, columns: {code: text, chronic: boolean, weight: integer}}}}`
	folder := t.TempDir()
	for _, saved := range []string{
		"\ufeffWeight, Code ,note,CHRONIC\r\n+1,\"B\",\"a, b\",TRUE\r\n020, D,,\r\n,,,\r\n",
		"Code sets\n\ncode;chronic;weight\nB;true;1\nD;;2.0E+01",
	} {
		path := filepath.Join(folder, "t.yaml")
		if err := errors.Join(os.WriteFile(path, []byte(declared), 0o600), os.WriteFile(filepath.Join(folder, "codes.csv"), []byte(saved), 0o600)); err != nil {
			t.Fatal(err)
		}
		read, err := schema.ReadFile(path, PlainCSV)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(read.Lookups[0].Columns); got != "[{code text [B D]} {chronic boolean [true ]} {weight integer [1 20]}]" {
			t.Errorf("%q gave %s", saved, got)
		}
	}
}
