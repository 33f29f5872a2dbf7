package ingest

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"ration/internal/schema"
)

// storedByFirstRelease holds the hashes that the code of release 0.1.0 gives under testKey. Never compute them again.
var storedByFirstRelease = map[string]uint64{
	"17":                                     0xddfa98299d25b43e,
	"17.0":                                   0xddfa98299d25b43e,
	"-17":                                    0x664d4a858650bda5,
	"017":                                    0x5cd06263666b3e9e,
	"100000":                                 0xf88ba867b3f37868,
	"1e+05":                                  0x4804b9882b7c1df6,
	"1.5E7":                                  0xc834c910dd7a2be9,
	"1e5":                                    0xd87f4164218b2fb3,
	"P1008380057":                            0xba019c9dc0298d5f,
	"p1008380057":                            0x9e623c37e6e0bb45,
	"00013D2EFD8E45D1":                       0x41ad30755eb3cfb3,
	"00013d2efd8e45d1":                       0x5508f465e3f1d00c,
	"3EDAC2E3-D223-6FAE-D515-DAF96EF6BC76":   0xca737f6bb3a71ac1,
	"3edac2e3d2236faed515daf96ef6bc76":       0x6ea048a2031604d3,
	"{3edac2e3-d223-6fae-d515-daf96ef6bc76}": 0xb20761d40663777a,
	"880000000000000001":                     0xa9e46523bad4eaac,
	"1,234,567":                              0x56516d912974c38a,
	"17,0":                                   0xff3bdede21722c7f,
	"12.345":                                 0xff9ef5026c9337bf,
	"M\u00fcller":                            0xec11a2f5aa9b8a45,
	"Mu\u0308ller":                           0x3f3698da370002f4,
	"M\xfcller":                              0xb215bcd289188bd7,
	"Patient/a1":                             0x4bb373c28f969511,
}

// hashesOf loads each ID on a day of its own, and returns their hashes in order.
func hashesOf(t *testing.T, rules schema.IDRules, options Options, ids ...string) ([]uint64, error) {
	s := testSchema(t, "")
	s.Unit.IDRules, options.Days = rules, december
	text := "id|date\n"
	for i, id := range ids {
		text += fmt.Sprintf("%s|2026-12-%02d\n", id, i+1)
	}
	days, _, err := readDays(s, write(t, text), options)
	var hashes []uint64
	for _, rows := range days {
		hashes = append(hashes, rows.Patients...)
	}
	return hashes, err
}

func TestPatientsOfTheFirstReleaseKeepTheirHashes(t *testing.T) {
	for id, want := range storedByFirstRelease {
		hashes, err := hashesOf(t, schema.NarrowIDRules, Options{}, id)
		if id == "1e+05" || id == "1.5E7" {
			// The same patient may be stored in full, so the steward is asked.
			expectError(t, err, "from release 0.1")
			hashes, err = hashesOf(t, schema.NarrowIDRules, Options{ExactIDs: true}, id)
		}
		if err != nil || hashes[0] != want {
			t.Errorf("%q: got %#x, %v; want %#x", id, hashes, err, want)
		}
	}
	_, err := hashesOf(t, schema.NarrowIDRules, Options{Encoding: "windows-1252"}, "M\xfcller")
	expectError(t, err, "from release 0.1")
}

func TestSpellingsOfOneIDAreOnePatientInSeparateLoads(t *testing.T) {
	for _, spellings := range [][]string{
		{"17", "17.0", "17,0", "17.00", "1.7e+01", "１７", "\ufeff17", "17\x00"},
		{"100000", "1e+05", "100,000", "100 000", "100,000.00", "1.00000E+05", "1.0E5"},
		{"15000000", "1.5e+07", "1,5e+07", "1.5E7", "15.000.000"},
		{"00013d2efd8e45d1", "00013D2EFD8E45D1"},
		{"0xdeadbeef", "0XDEADBEEF"},
		{"M\u00fcller", "Mu\u0308ller"},
		{
			"3EDAC2E3-D223-6FAE-D515-DAF96EF6BC76", "3edac2e3d2236faed515daf96ef6bc76",
			"{3edac2e3-d223-6fae-d515-daf96ef6bc76}",
		},
	} {
		want, pinned := storedByFirstRelease[spellings[0]]
		for i, id := range spellings {
			hashes, err := hashesOf(t, schema.WideIDRules, Options{}, id)
			if i == 0 && !pinned && err == nil {
				want = hashes[0]
			}
			if err != nil || hashes[0] != want {
				t.Errorf("%q is not %q: %v", id, spellings[0], err)
			}
		}
	}
}

func TestDifferentIDsStayDifferent(t *testing.T) {
	ids := []string{
		"17", "017", "-17", "12.345", "12345", "1-11", "11-1", "1e5", "100000", "P1", "q1", "Patient/a1", "Patient/B1",
		"880000000000000000", "880000000000000001", "é1", "e1",
	}
	for _, rules := range []schema.IDRules{schema.NarrowIDRules, schema.WideIDRules} {
		hashes, err := hashesOf(t, rules, Options{}, ids...)
		distinct := map[uint64]bool{}
		for _, hash := range hashes {
			distinct[hash] = true
		}
		if err != nil || len(distinct) != len(ids) {
			t.Errorf("rules %d: got %d patients of %d, %v", rules, len(distinct), len(ids), err)
		}
	}
}

func TestIDsThatMayBeOnePatientStopTheLoad(t *testing.T) {
	for _, c := range []struct {
		rules schema.IDRules
		a, b  string
	}{
		{schema.WideIDRules, "p17", "P17"},
		{schema.WideIDRules, "P17", "p17"},
		{schema.WideIDRules, "aB7", "Ab7"},
		{schema.WideIDRules, "+17", "17"},
		{schema.WideIDRules, "1234567", "'1234567"},
		{schema.WideIDRules, `="1234567"`, "1234567"},
		{schema.WideIDRules, "'00013D2EFD8E45D1", "00013d2efd8e45d1"},
		{schema.WideIDRules, "AB\u00a012", "AB 12"},
		{schema.NarrowIDRules, "'17", "17"},
		{schema.WideIDRules, "é1", "É1"},
		{schema.NarrowIDRules, "00013d2efd8e45d1", "00013D2EFD8E45D1"},
		{schema.NarrowIDRules, "M\u00fcller", "Mu\u0308ller"},
		{schema.NarrowIDRules, "1234567", "1,234,567"},
	} {
		_, err := hashesOf(t, c.rules, Options{}, "X1", c.a, "x2", c.b)
		expectError(t, err, "line 3 and line 5 have IDs that differ only")
		hashes, err := hashesOf(t, c.rules, Options{ExactIDs: true}, c.a, c.b)
		if err != nil || hashes[0] == hashes[1] {
			t.Errorf("%+v, vouched for: got %v, %v", c, hashes, err)
		}
	}
	options := Options{Days: december, PatientFile: write(t, "person,gender,born\nP1,F,\n")}
	_, _, err := readDays(testSchema(t, joinedColumns), write(t, "id,date,left\np1,2026-12-01,\n"), options)
	expectError(t, err, "line 2 of the patient file")
}

func TestRoundedIDsStopTheLoad(t *testing.T) {
	for _, id := range []string{
		"1.23457E+15", "1,23457E+15", "1.23457E+11", "1E+11", "1.23457e+06", "8.8e+17", "1e+16", "8.8E17",
	} {
		for _, rules := range []schema.IDRules{schema.NarrowIDRules, schema.WideIDRules} {
			_, err := hashesOf(t, rules, Options{}, id)
			expectError(t, err, "may have rounded")
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for name, spell := range map[string]func(id int64) string{
		"":            func(id int64) string { return strconv.FormatInt(id, 10) },
		"R":           func(id int64) string { return fmt.Sprintf("%.0f", float64(id)) },
		"printf":      func(id int64) string { return fmt.Sprintf("%.1f", float64(id)) },
		"JavaScript":  func(id int64) string { return strconv.FormatFloat(float64(id), 'f', -1, 64) },
		"spreadsheet": func(id int64) string { return strconv.FormatInt(id/1000*1000, 10) },
	} {
		var ids []string
		for range 10 {
			ids = append(ids, spell(88e16+random.Int64N(1e16)))
		}
		_, err := hashesOf(t, schema.WideIDRules, Options{}, ids...)
		if refused := err != nil && strings.Contains(err.Error(), "has rounded"); refused != (name != "") {
			t.Errorf("written by %q: got %v", name, err)
		}
	}
}

func TestFloatsTooLargeForEveryIDStopTheLoad(t *testing.T) {
	type row struct {
		Date   string  `parquet:"date"`
		Single float32 `parquet:"single"`
		Double float64 `parquet:"double"`
	}
	small := writeParquet(t, []row{{"2026-12-01", 100000, 100000}})
	large := writeParquet(t, []row{{"2026-12-01", 1 << 24, 1 << 53}})
	for _, source := range []string{"single", "double"} {
		s := testSchema(t, "")
		s.Unit.Source = source
		days, _, err := readDays(s, small, Options{Days: december})
		if err != nil || days[0].Patients[0] != storedByFirstRelease["100000"] {
			t.Errorf("a small %s: %v", source, err)
		}
		_, _, err = readDays(s, large, Options{Days: december})
		expectError(t, err, "may have rounded")
	}
}
