package ingest

import "testing"

func TestOneRowAboveTheHeaderIsToldFromATitle(t *testing.T) {
	const table = "id,date,kind\n17,2026-12-02,stay\n"
	bare, kinds := testSchema(t, "columns: {}"), testSchema(t, "columns: {kind: {type: category, values: [stay]}}")
	for _, row := range []string{"x,1,2026-12-01,stay", "stay,2026-12-01,1", "2026-12-01;1;stay", "1,2026-12-01", "123456,stay,x,2026-12-01"} {
		_, _, err := readDays(kinds, write(t, row+"\n"+table), Options{Days: december})
		expectError(t, err, "line 1 is a row of data above the header")
	}
	_, _, err := readDays(bare, write(t, "x,1,2026-12-01\n"+table), Options{Days: december})
	expectError(t, err, "--allow-bad-values")

	for title, options := range map[string]Options{
		"Rows,1,2026-12-01,": {}, "Report 7,2026-12-01": {}, "H1,2026-12-01": {}, "1,2027-01-01": {}, "x,1,2026-12-01,stay": {AllowBadValues: true},
	} {
		options.Days = december
		_, report, err := readDays(kinds, write(t, title+"\n"+table), options)
		if err != nil || report.Rows != 1 || spellFindings(report) != "/title@1" {
			t.Errorf("%s gave %+v, %v", title, report, err)
		}
	}
}

func TestAControlRecordThatLacksANullableColumnIsATitle(t *testing.T) {
	const table = "id,date,kind\n17,2026-12-02,stay\n"
	s := testSchema(t, "columns: {kind: {type: category, values: [stay], nullable: true}}")
	expectTwin(t, s, write(t, "HDR,NORTH,20261201,1\n"+table), Options{}, table)
	_, _, err := readDays(s, write(t, "x,,20261201,1\n"+table), Options{Days: december})
	expectError(t, err, "above the header")
}
