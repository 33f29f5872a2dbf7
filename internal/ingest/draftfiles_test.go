package ingest

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"

	"ration/internal/schema"
)

func draftedSchema(t *testing.T, path string) (s *schema.Schema, notes string) {
	text, err := Draft(t.Context(), []string{path}, DraftOptions{Note: func(note string) { notes += note }})
	if err == nil {
		s, err = schema.Parse(text)
	}
	if err != nil {
		t.Fatalf("%v:\n%s", err, text)
	}
	return s, notes
}

func TestADraftedSchemaFindsEveryCutWithinARow(t *testing.T) {
	for _, end := range []string{"\n", "\r\n"} {
		const header = "visit_date,patient_id"
		whole := header + end + "2026-12-01,7" + end + "2026-12-01,117" + end
		s, _ := draftedSchema(t, write(t, whole))
		for length := len(header+end) + 1; length <= len(whole); length++ {
			_, _, err := readDays(s, write(t, whole[:length]), Options{Days: december})
			if isWhole := strings.HasSuffix(whole[:length], end); isWhole != (err == nil) {
				t.Errorf("%q gave %v", whole[:length], err)
			}
		}
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, _ = packer.Write([]byte(whole[:len(whole)-len(end)-1]))
		packer.Close()
		_, _, err := readDays(s, write(t, packed.String()), Options{Days: december})
		expectError(t, err, "end_with_newline")
		unended := write(t, strings.TrimSpace(whole))
		s, _ = draftedSchema(t, unended)
		expectTwin(t, s, unended, Options{}, whole)
	}
}

func TestADraftedSchemaAsksOnceAboutAFewMidnights(t *testing.T) {
	const header = "patient_id,visit_date\n"
	night := write(t, header+"1,2026-12-01T23:00:00Z\n")
	for _, sample := range []string{"%d,2026-12-01", "%d,2026-12-01T23:00:00Z", "1,2026-12-01T09:41:00.%dZ"} {
		s, _ := draftedSchema(t, write(t, header+repeated(sample)))
		_, _, err := readDays(s, night, Options{Days: december})
		expectError(t, err, "files: {midnight:")
		expectTwin(t, s, write(t, header+"1,2026-12-01T23:00:00Z\n2,2026-12-01T09:41:00Z\n"), Options{}, header+"1,2026-12-01\n2,2026-12-01\n")
		s.Files.Midnight = "Europe/Berlin"
		expectTwin(t, s, night, Options{}, header+"1,2026-12-02\n")
	}
	for _, sample := range []string{repeated("%d,2026-12-01T09:41:00Z"), repeated("%d,2026-12-01T13:00:00Z") + repeated("%d,2026-12-02T14:00:00Z") + repeated("%d,2026-12-03T15:00:00Z")} {
		s, _ := draftedSchema(t, write(t, header+sample))
		expectTwin(t, s, night, Options{}, header+"1,2026-12-01\n")
	}
}

func TestADraftReadsTheHeaderOfEveryPart(t *testing.T) {
	folder := writeFolder(t, map[string]string{
		"a.csv": "patient_id,visit_date,age,cost\n1,2026-12-01,30,5\n", "b.csv": "patient_id,visit_date,Age,sex\n2,2026-12-01,40,F\n",
	})
	s, notes := draftedSchema(t, folder)
	if expectTwin(t, s, folder, Options{}, "patient_id,visit_date,age\n1,2026-12-01,30\n2,2026-12-01,40\n"); !strings.Contains(notes, "cost, sex") {
		t.Errorf("noted %q", notes)
	}
	text, notes, err := draftOMOP(t, map[string]string{
		"person/a.csv": "person_id,year_of_birth\n1,1970\n", "person/b.csv": "person_id,year_of_birth,month_of_birth\n2,1970,3\n",
		"death.csv": "person_id,death_date\n",
	})
	if err != nil || !strings.Contains(notes, "month_of_birth") || !strings.Contains(text, "year_of_birth") {
		t.Errorf("got %v, and noted %q", err, notes)
	}
}

func TestAFarDateWithinItsColumnsBoundsIsKept(t *testing.T) {
	s := testSchema(t, "columns: {left: {type: date, min: 1800-01-01, max: 2299-12-31, nullable: true}}")
	for date, isReal := range map[string]bool{"2110-05-17": true, "1855-02-03": true, "2099-12-31": false, "1900-01-01": false, "2310-05-17": false} {
		days, _, err := readDays(s, write(t, "id,date,left\n1,2026-12-01,"+date+"\n"), Options{Days: december, AllowBadValues: true})
		if got := spell(s, days); err != nil || strings.Contains(got, date) != isReal {
			t.Errorf("%s gave %s, %v", date, got, err)
		}
	}
}

func TestADraftSaysWhetherPatientsShareAJoinedID(t *testing.T) {
	for row, isShared := range map[string]bool{"%d,2026-12-01,1": true, "%d,2026-12-01,70%[1]d": false} {
		rows := "patient_id,visit_date,stay_id\n" + repeated(row)
		folder := writeFolder(t, map[string]string{"drugs.csv": rows, "labs.csv": rows})
		text, err := Draft(t.Context(), []string{folder + "/drugs.csv", folder + "/labs.csv"}, DraftOptions{})
		if err != nil || strings.Contains(string(text), "stay_id: {type: id, shared: true") != isShared {
			t.Errorf("%s gave %v:\n%s", row, err, text)
		}
	}
}

func TestADraftAllowsNoDayAheadUnlessSeveralPatientsHaveOne(t *testing.T) {
	for sample, isStated := range map[string]bool{"%d,2020-12-01": true, "1,2090-12-01T09:41:00.%dZ": true, "%d,2090-12-01": false} {
		s, _ := draftedSchema(t, write(t, "patient_id,visit_date\n"+repeated("%d,2020-11-01")+repeated(sample)))
		if ahead := s.Files.DaysAhead; (ahead != nil && *ahead == 0) != isStated {
			t.Errorf("%s gave %v", sample, ahead)
		}
	}
}
