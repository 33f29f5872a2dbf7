package ingest

import (
	"strings"
	"testing"
)

const joinedColumns = `patients: {key: person}
columns:
  sex: {type: category, values: [F, M], source: patients.gender}
  age: {type: integer, min: 0, max: 90, years_between: [patients.born, date]}
  stay: {type: integer, min: 0, max: 60, days_between: [date, left]}
`

func TestJoinAndDerive(t *testing.T) {
	s := testSchema(t, joinedColumns)
	visits := write(t, `id,date,left
1,2026-12-01,2026-12-04
1,2026-12-02,2026-12-03T02:00:00Z
2,2026-12-03,2026-12-01
3,2026-12-04,
4,2026-12-05,20261205
5,2026-12-06,2026-12-07
`)
	patients := write(t, "PERSON;Gender;Born\n1;F;1966-12-02\n2;M;19230501\n3;U;1990\n4;M;\n1;F;1966-12-02\n")
	days, report, err := readDays(s, visits, Options{Days: december, PatientFile: patients, AllowBadValues: true})
	if got, want := spell(s, days), "1:F,59,3 2:F,60,0 3:M,90,0 4:,36, 5:M,,0 6:,,1"; err != nil || got != want {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
	if got, want := spellFindings(report), "gender/undeclared@4 born/empty@5 left/empty@5 age/above_max@4 stay/missing_code@4 /unknown_patient@7"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestPatientFilesThatAreRefused(t *testing.T) {
	s, visits := testSchema(t, joinedColumns), write(t, "id,date,left\n")
	for want, path := range map[string]string{
		"name it with --patients":                                 "",
		"line 2 and line 3 give one patient two values of gender": write(t, "person,gender,born\n1,F,\n1,M,\n"),
		"has no patients":                                         write(t, "person,gender,born\n"),
	} {
		if _, _, err := readDays(s, visits, Options{Days: december, PatientFile: path}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
