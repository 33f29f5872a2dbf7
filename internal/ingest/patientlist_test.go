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
