package ingest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
		read, err := schema.ReadFile(path, ReadLookup)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(read.Lookups[0].Columns); got != "[{code text [B D]} {chronic boolean [true ]} {weight integer [1 20]}]" {
			t.Errorf("%q gave %s", saved, got)
		}
	}
}

func TestALookupTakesWhatALoadDoes(t *testing.T) {
	for _, test := range []struct{ settings, kind, rows, want string }{
		{"", "date", "A;2026/03/04\nB;20260305\nC;6-Mar-2026\nD;2026-03-07T00:00:00+09:00", "[2026-03-04 2026-03-05 2026-03-06 2026-03-07]"},
		{"", "date", "A;03/04/2026", "give the lookup a format"},
		{"format: DD/MM/YYYY,", "date", "A;03/04/2026", "[2026-04-03]"},
		{"", "decimal", "A;$1,234.50\nB;(7.25)\nC;.5\nD;1.234", "[1234.50 -7.25 0.5 1.234]"},
		{"", "decimal", "A;1,5\nB;1.234", "decimal_mark: point or comma"},
		{"decimal_mark: comma,", "decimal", "A;1,5\nB;1.234", "[1.5 1234]"},
		{"", "decimal", "A;980\nB;1.250", "decimal_mark: point or comma"},
		{"", "decimal", "A;0.98\nB;1.250\nC;2.000", "[0.98 1.250 2.000]"},
		{"", "decimal", "A;NA\nB;1.5", "[ 1.5]"},
		{"", "text", "A;heart\nB;NA", "give the lookup missing:"},
		{"missing: [NA],", "text", "A;None\nB;NA\nC;heart", "[None  heart]"},
		{"missing: [],", "text", "A;None\nB;NA", "[None NA]"},
		{"", "date", "A;2026-12-24T23:00:00Z", "[2026-12-25]"},
		{"", "date", "A;2026-12-24T15:00:00Z", "save the column as dates"},
		{"", "integer", "A;1,234,567\nB;−3", "[1234567 -3]"},
		{"", "integer", "A;1,5", "must be a whole number"},
		{"", "boolean", "A;Yes\nB;n", "[true false]"},
		{"", "text", "A;\"Silent\" infarction", "the lookup's setting quotes: none"},
		{"quotes: none, encoding: windows-1252,", "text", "A;\"Silent\" \xe9", `["Silent" é]`},
		{"", "integer", "A;1\nB;2\nTOTAL;3", "seems to sum up the others"},
		{"", "integer", "A;1\nSubtotal;1\nB;2", "seems to sum up the others"},
		{"", "text", "HDL;High density\nTotal;All cholesterol", "[High density All cholesterol]"},
	} {
		folder := t.TempDir()
		declared := "{name: t, cap: {rho: 1}, unit: {column: p, rows_per_day: 1}, day: {column: d, zone: Europe/Berlin}, " +
			"lookups: {codes: {file: codes.csv, " + test.settings + " columns: {code: text, value: " + test.kind + "}}}}"
		path := filepath.Join(folder, "t.yaml")
		if err := errors.Join(os.WriteFile(path, []byte(declared), 0o600), os.WriteFile(filepath.Join(folder, "codes.csv"), []byte("code;value\n"+test.rows+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
		read, err := schema.ReadFile(path, ReadLookup)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(read.Lookups[0].Columns[1].Values)
		}
		if !strings.Contains(got, test.want) {
			t.Errorf("%q with %s gave %s, want %s", test.rows, test.settings, got, test.want)
		}
	}
}
