package ingest

import "testing"

func TestOneRowAboveTheHeaderIsToldFromATitle(t *testing.T) {
	const table = "id,date,kind\n17,2026-12-02,stay\n"
	bare, kinds := testSchema(t, "columns: {}"), testSchema(t, "columns: {kind: {type: category, values: [stay]}}")
	for _, row := range []string{"x,1,2026-12-01,stay", "stay,2026-12-01,1", "2026-12-01;1;stay", "1,2026-12-01", "123456,stay,x,2026-12-01", "x,1,2026-12-01", "Rows,1,2026-12-01,"} {
		_, _, err := readDays(kinds, write(t, row+"\n"+table), Options{Days: december})
		expectError(t, err, "line 1 is a row of data above the header")
	}
	_, _, err := readDays(bare, write(t, "x,1,2026-12-01\n"+table), Options{Days: december})
	expectError(t, err, "--header-line 2")
	_, _, err = readDays(kinds, write(t, "Visits\nx,1,2026-12-01\n"+table), Options{Days: december, HeaderLine: 2})
	expectError(t, err, "--header-line 3")

	for title, options := range map[string]Options{
		"Rows,1,2026-12-01,": {HeaderLine: 2}, "Rows,50000,2026-12-01": {}, "Report 7,2026-12-01": {}, "H1,2026-12-01": {}, "1,2027-01-01": {}, "x,1,2026-12-01,stay": {AllowBadValues: true},
	} {
		options.Days = december
		_, report, err := readDays(kinds, write(t, title+"\n"+table), options)
		if err != nil || report.Rows != 1 || spellFindings(report) != "/title@1" {
			t.Errorf("%s gave %+v, %v", title, report, err)
		}
	}
}

func TestAControlRecordThatCouldBeARowNeedsTheHeadersLine(t *testing.T) {
	const table = "id,date,kind\n17,2026-12-02,stay\n"
	s := testSchema(t, "columns: {kind: {type: category, values: [stay], nullable: true}}")
	path := write(t, "HDR,NORTH,20261201,1\n"+table)
	expectTwin(t, s, path, Options{HeaderLine: 2}, table)
	_, _, err := readDays(s, path, Options{Days: december})
	expectError(t, err, "If it is a title")
}
