package ingest

import (
	"testing"

	"ration/internal/schema"
)

func TestStrayQuotationMarksStopAFileWithLineBreaksToo(t *testing.T) {
	s, options := testSchema(t, smallNumber), Options{Days: december, Multiline: true}
	for want, text := range map[string]string{
		"line 2 opens a quotation mark that line 4 closes": "id,date,x,note\n1,2026-12-01,1,\"hit my head\n2,2026-12-01,1,\n3,2026-12-01,1,cut of 2\"\n",
		"line 3 opens a quotation mark that line 4 closes": "note;id;date;x\r\n;1;2026-12-01;1\r\n\"hit;2;2026-12-01;1\r\n2\";3;2026-12-01;1\r\n",
		"line 2 opens a quotation mark that line 3 closes": "id,date,note,x\n1,2026-12-01,\"fell, hit head,1\n2,2026-12-01,cut of 2\",3\n",
		"line 2 has 2 fields":                              "id,a,date,x,b\n1,\"hit,2026-12-01,1,\n2,,2026-12-01,1,2\"\n",
	} {
		_, _, err := readDays(s, write(t, text), options)
		expectError(t, err, want)
	}
	address := "id,x,address,date\n1,5,\"Flat 2, 12 Sample Road\nSpringfield, MA, 01101\",2026-12-01\n"
	expectTwin(t, s, write(t, address), options, "id,date,x\n1,2026-12-01,5\n")
}

func TestASecondHeaderStopsAnyFile(t *testing.T) {
	s := testSchema(t, smallNumber)
	s.Unit.Source = "sha256"
	_, _, err := readDays(s, write(t, "sha256,date,x,y\nab1,2026-12-01,1,2\nsha256,date,y,x\nab2,2026-12-01,2,1\n"), Options{Days: december})
	expectError(t, err, "line 3 is a second header")
	for _, second := range []string{"id,y,x", "mrn,Y,X"} {
		joined := "id,x,y\nab1,1,2\n" + second + "\nab2,2,1\n"
		_, _, err = readDays(testSchema(t, smallNumber), writeFolder(t, map[string]string{"date=2026-12-01/a.csv": joined}), Options{Days: december})
		expectError(t, err, "line 3 is a second header")
		s = testSchema(t, "patients: {key: id}\ncolumns: {x: {type: integer, min: 0, max: 9, source: patients.x}}")
		_, _, err = readDays(s, write(t, "id,date\nab2,2026-12-01\n"), Options{Days: december, PatientFile: write(t, joined)})
		expectError(t, err, "line 3 is a second header")
	}
}

func TestFilesThatWereJoinedShowTheirOwnDecimalMarks(t *testing.T) {
	const header = "id;date;x\n"
	s := testSchema(t, smallNumber)
	_, _, err := readDays(s, write(t, header+"1;2026-12-01;12.5\n"+header+"2;2026-12-01;1.250\n"), Options{Days: december})
	expectError(t, err, "line 4: x is 1.250")
	long := header + "1;2026-12-01;12.5\n"
	for range 100 {
		long += repeated("%d;2026-11-01;5\n")
	}
	expectTwin(t, s, write(t, long+"2;2026-12-01;1.250\n"), Options{}, "id,date,x\n1,2026-12-01,13\n2,2026-12-01,1\n")
}

func TestCodesForNoValueStopTheLoadInAnySpelling(t *testing.T) {
	const number, stay = "{type: decimal, min: -10, max: 50, places: 1}", "{type: integer, min: 0, max: 60, days_between: [date, x]}"
	for code, column := range map[string]string{"-999": number, "999,9": number, "999.90": number, "1900-01-01": stay, "9999-12-31": stay} {
		_, _, err := readDays(testSchema(t, "columns: {x: "+column+"}"), write(t, "id;date;x\n"+repeated("%d;2026-12-01;"+code)), Options{Days: december})
		expectError(t, err, "looks like a code for no value")
	}
	expectTwin(t, testSchema(t, "columns: {x: "+number+"}"), write(t, "id,date,x\n1,20261201,990\n2,20261201,-11\n"), Options{},
		"id,date,x\n1,20261201,50\n2,20261201,-10\n")
}

func TestAnOldDatasetsCategoriesStillMatchInAnyCase(t *testing.T) {
	s := testSchema(t, "columns: {kind: {type: category, values: [emergency, none]}}")
	s.Unit.IDRules = schema.WideIDRules
	expectTwin(t, s, write(t, "id,date,kind\n1,20261201,Emergency\n2,20261201,None\n"), Options{}, "id,date,kind\n1,20261201,emergency\n2,20261201,none\n")
}
