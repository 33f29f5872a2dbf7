package ingest

import (
	"slices"
	"strings"
	"testing"

	"ration/internal/schema"
)

func TestAnIDHasOneCodeInEverySpelling(t *testing.T) {
	s := testSchema(t, "columns: {visit: {type: id, nullable: true, missing: [none]}}")
	seen := map[uint32]bool{}
	for _, spellings := range [][]string{
		{"17", "0017", "17.0", `"17,0"`, "17\u200b", "１７"}, {"0", "000"}, {"100000", "1e+05"}, {"1e5"}, {"V17", "v17", "V0017", "V17\u200b", "Ｖ17"}, {"V170"}, {"4000000017", "4000000017.0"},
		{"6f9619ff-8b86-d011-b42d-00c04fc964ff", "6F9619FF-8B86-D011-B42D-00C04FC964FF", "{6f9619ff-8b86-d011-b42d-00c04fc964ff}", "6f9619ff8b86d011b42d00c04fc964ff"},
		{"20001", `"20,001"`, "20.001", "20 001", "20\u202f001"}, {"20-001"},
		{"", "none", "1.23457E+15", "17.000", "\u200b"},
	} {
		days, _, err := readDays(s, write(t, "id,date,visit\n1,20261201,"+strings.Join(spellings, "\n1,20261201,")), Options{Days: december, KeepRepeats: true})
		if err != nil {
			t.Fatal(err)
		}
		codes := slices.Compact(days[0].Codes[0])
		if len(codes) != 1 || seen[codes[0]] || (codes[0] == s.Columns[0].Null()) != (spellings[0] == "") {
			t.Errorf("%q have the codes %v", spellings, codes)
		}
		seen[codes[0]] = true
	}
}

func TestCaseTellsIDsApartWhereItDoesPatients(t *testing.T) {
	s := testSchema(t, "columns: {visit: {type: id}}")
	s.Unit.IDRules = schema.OneFormIDRules
	days, _, err := readDays(s, write(t, "id,date,visit\naB7,20261201,aB\naB7,20261201,Ab"), Options{Days: december, NewIDForm: "<base62:3>"})
	if err != nil || days[0].Codes[0][0] == days[0].Codes[0][1] {
		t.Errorf("got %v, %v", days, err)
	}
}

func TestAColumnOfDates(t *testing.T) {
	const columns = "columns: {left: {type: date, min: 1960-01-01, max: 2029-12-31, format: DD/MM/YYYY, missing: [2000-01-01], nullable: true}}"
	expectRows(t, columns, "id,date,left\n1,20261201,03/12/2026\n1,20261202,31/12/1969\n1,20261203,01/01/2000\n1,20261204,01/01/2040\n", Options{},
		"1:2026-12-03 2:1969-12-31 3: 4:2029-12-31")
}
