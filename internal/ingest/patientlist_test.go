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
			if _, _, err := ReadPatientList(t.Context(), path, s, make([]byte, 16), Options{NewIDForm: form}); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("with the form %q, got %v, want %q", form, err, want)
			}
		}
	}
}

func TestAListOfPatientsMayHaveTheHeaderOfTheLoadedFiles(t *testing.T) {
	s := testSchema(t, "")
	s.Unit.Source = "EMPI"
	for _, header := range []string{"id", "EMPI"} {
		if hashes, _, err := ReadPatientList(t.Context(), write(t, header+"\n17\n204\n"), s, testKey, Options{}); err != nil || len(hashes) != 2 {
			t.Errorf("under %s, got %d patients, %v", header, len(hashes), err)
		}
	}
}
