package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/schema"
)

// drafted returns the draft of one file, and that file's path.
func drafted(t *testing.T, name, content string) (text string, _ *schema.Schema, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), name+".csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	draft, err := Draft(t.Context(), []string{path}, DraftOptions{})
	if err != nil {
		t.Fatal(err)
	}
	s, err := schema.Parse(draft)
	if err != nil {
		t.Fatalf("%v in\n%s", err, draft)
	}
	return string(draft), s, path
}

func TestADraftProposesAKey(t *testing.T) {
	for _, test := range []struct{ name, file, want string }{
		{"visits", "patient_id,date,provider_id,visit_id\n1,D,5,V7\n2,D,6,V3", "key: visit_id"},
		{"export", "patient_id,visit_date,Visit No\n1,D,7\n2,D,3", "key: visit_no"},
		{"encounters", "Id,PATIENT,START\nab7,1,D\ncd3,1,D", "key: id"},
		{"drug_exposure", "drug_concept_id,drug_exposure_id,person_id,date\n5,1,1,D\n6,2,1,D", "key: drug_exposure_id"},
		{"claims", "member_id,date,claim_id,claim_line_number\n1,D,7,1\n1,D,7,2", "key: [claim_id, claim_line_number]"},
		{"visits", "MRN,date,visit_number\n1,D,1\n1,2026-12-02,2\n2,D,1", "key: [mrn, visit_number]"},
		{"visits", "MRN,date,visit_number\n1,D,1\n1,D,2\n2,D,1", "# key: [mrn, date]"},
		{"calls", "MRN,date,call_no\n8,D,1\n5,D,2\n9,D,3", "# key: call_no"},
		{"labs", "MRN,date,lab_id\n1,D,50811\n1,2026-12-02,50820\n2,D,50811", "# key: [mrn, date]"},
		{"vaccines", "MRN,date,vaccine_id\n1,D,4\n2,D,4", "# key: [mrn, date]"},
		{"member_months", "member_id,year_month\n1,202611\n1,202612", "key: [member_id, year_month]"},
		{"member_months", "member_id,year_month\n1,202612\n1,202612\n2,202612", "# key: [member_id, year_month]"},
		{"visits", "patient_id,date,visit_id\n1,D,V7\n1,D,v7\n2,D,V8", "# key: visit_id"},
		{"visits", "patient_id,date,visit_id\n1,D,\n2,D,", "# key: visit_id"},
		{"visits", "id,patient_id,date\n1,8,D\n2,9,D", "# key: id"},
		{"labs", "patient_id,lab_date,visit_id\n1,D,7\n2,D,3", "# key: [patient_id, lab_date]"},
		{"coverage", "member_id,eff_date,term_date\n1,D,", "# key: [member_id, eff_date]"},
	} {
		text, s, path := drafted(t, test.name, strings.ReplaceAll(test.file, ",D", ",2026-12-01")+"\n")
		if !strings.Contains(strings.ReplaceAll(text, "\n    ", "\n"), "\n"+test.want+"\n") || s.DeclaresKey() == strings.HasPrefix(test.want, "#") {
			t.Errorf("the draft lacks %q:\n%s", test.want, text)
		}
		options := Options{Days: december}
		options.Days.First = december.First.NewYear(0)
		rows, err := Read(t.Context(), s, testKey, path, options)
		if err != nil {
			t.Fatalf("%v under\n%s", err, text)
		}
		rows.Close()
	}
}

func TestUnderADraftOnlyManyPatientsUndeclaredCodesStopALoad(t *testing.T) {
	file := func(patients, rowsOfEach int) string {
		text := "patient_id,visit_date,sex,diagnosis\n"
		for patient := range 20 {
			text += fmt.Sprintf("%d,2026-12-01,F,A\n", 100+patient)
		}
		for i := range patients * rowsOfEach {
			text += fmt.Sprintf("%d,2026-12-%02d,Male,A\n", 1+i%patients, 1+i/patients)
		}
		return text
	}
	text, s, _ := drafted(t, "visits", file(0, 0))
	if !strings.Contains(text, "# diagnosis: {type: category, values_file: diagnosis.txt, undeclared: unlisted,") {
		t.Errorf("the draft is\n%s", text)
	}
	for _, patients := range []int{1, 4} {
		days, _, err := readDays(s, write(t, file(patients, 30)), Options{Days: december})
		if err != nil || strings.Count(spell(s, days), "unlisted") != 30*patients {
			t.Errorf("%d patients: got %v", patients, err)
		}
	}
	_, _, err := readDays(s, write(t, file(5, 1)), Options{Days: december})
	expectError(t, err, `with "Male", have a sex that the schema doesn't declare`)
}
