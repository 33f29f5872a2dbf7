package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/schema"
)

func TestAnOldDatasetNeedsItsFormBeforeAnErasure(t *testing.T) {
	s, err := schema.Parse([]byte(`{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 1}, day: {column: date}, columns: {n: {type: boolean}}}`))
	path := filepath.Join(t.TempDir(), "patients.csv")
	if err != nil || os.WriteFile(path, []byte("id\n17\n"), 0o600) != nil {
		t.Fatal(err)
	}
	for s.Unit.IDRules = range schema.OneFormIDRules {
		for form, want := range map[string]string{"": "give --id-form", "<digits:4>": "have the form", "<number>": "<nil>"} {
			if _, err := ReadPatientList(t.Context(), path, s, make([]byte, 16), Options{NewIDForm: form}); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("with the form %q, got %v, want %q", form, err, want)
			}
		}
	}
}

func TestAListOfPatientsMayHaveTheHeaderOfTheLoadedFiles(t *testing.T) {
	s := testSchema(t, "")
	s.Unit.Source = "EMPI"
	for _, header := range []string{"id", "EMPI"} {
		if list, err := ReadPatientList(t.Context(), write(t, header+"\n17\n204\n"), s, testKey, Options{}); err != nil || len(list.Hashes) != 2 || list.Column != header {
			t.Errorf("under %s, got %d patients, %v", header, len(list.Hashes), err)
		}
	}
}

func TestAListWithTwoColumnsThatCouldBeTheIDIsRefused(t *testing.T) {
	s := testSchema(t, "")
	s.Unit.Source = "EMPI"
	for header, want := range map[string]string{"id,EMPI": "has both", "empi,ID": "has both", "row,EMPI": "<nil>", "id,row": "<nil>"} {
		if _, err := ReadPatientList(t.Context(), write(t, header+"\n1,17\n2,204\n"), s, testKey, Options{}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("under %s, got %v, want %q", header, err, want)
		}
	}
}

func TestAListOfRoundedIDsIsRefusedUnlessTrusted(t *testing.T) {
	path := write(t, "id\n4815162342108150\n2718281828459040\n3141592653589790\n1618033988749890\n1414213562373090\n")
	for trusts, want := range map[bool]string{false: "--trust-ids", true: "<nil>"} {
		if _, err := ReadPatientList(t.Context(), path, testSchema(t, ""), testKey, Options{TrustIDs: trusts}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with trust %v, got %v, want %q", trusts, err, want)
		}
	}
}

func TestPairsAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	read := func(text string) (string, error) {
		var columns [2]PairColumn
		path := write(t, text)
		for i, name := range []string{FromColumn, IntoColumn} {
			var err error
			if columns[i], err = ReadPairColumn(t.Context(), path, name, testSchema(t, ""), testKey, Options{}); err != nil {
				return "", err
			}
		}
		pairs, _, err := JoinPairs(columns[0], columns[1])
		return fmt.Sprint(pairs), err
	}
	want, _ := read("from,into\n17,204\n5,17\n")
	for _, text := range []string{
		"\ufeffFrom;Into\r\n17;204\r\n5;17\r\n;\r\n", "sep=;\nfrom;into\n017;204.0\n5;17", "Merged last night\n\ninto,why,from\n204,twin,17\n17,,5\n",
	} {
		if got, err := read(text); got != want || len(want) < 20 {
			t.Errorf("%q gave %s, %v, and not %s", text, got, err, want)
		}
	}
	for text, want := range map[string]string{"17,204\nfrom,into\n5,17\n": "above the header", "from,into\n17,NULL\n": "line 2 has no into", "old,new\n1,2\n": "from"} {
		if _, err := read(text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}
