package ingest

import (
	"fmt"
	"math/rand/v2"
	"slices"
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
		hashes, err := hashesOf(t, schema.NarrowIDRules, Options{NewIDForm: "<any>"}, id)
		if id == "1e+05" || id == "1.5E7" {
			// The same patient may be stored in full, so the steward is asked.
			expectError(t, err, "--trust-ids")
			hashes, err = hashesOf(t, schema.NarrowIDRules, Options{ExactIDs: true}, id)
		}
		if err != nil || hashes[0] != want {
			t.Errorf("%q: got %#x, %v; want %#x", id, hashes, err, want)
		}
	}
	_, err := hashesOf(t, schema.NarrowIDRules, Options{Encoding: "windows-1252"}, "M\xfcller")
	expectError(t, err, "from release 0.1")
}

func TestPatientsOfTheSecondReleaseKeepTheirSpellings(t *testing.T) {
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
			hashes, err := hashesOf(t, schema.WideIDRules, Options{ExactIDs: true}, id)
			if i == 0 && !pinned && err == nil {
				want = hashes[0]
			}
			if err != nil || hashes[0] != want {
				t.Errorf("%q is not %q: %v", id, spellings[0], err)
			}
		}
	}
}

// foldingAnyID loads into a dataset of release 0.3 whose IDs have no one form.
var foldingAnyID = Options{IDForm: storedForm(`{"shapes":[{"letters":1}]}`), NewIDForm: "<any>"}

func TestSpellingsOfOneIDAreOnePatient(t *testing.T) {
	for _, spellings := range [][]string{
		{"17", "17.0", "0000017", "1.7e+01", "１７", "\ufeff17"},
		{"100000", "1e+05", "1.00000E+05"},
		{"p17", "P17", "P0017"},
		{"é-1", "É-01"},
		{"H1-00017", "H1-17"},
		{"00017A", "17A"},
		{"e17", "E17"},
		{"AB 17", "AB  17", "AB   017"},
		{"AB-17", "AB - 17"},
		{"east-3edac2e3-d223-6fae-0515-daf96ef6bc76", "east-3edac2e3d2236fae0515daf96ef6bc76"},
		{"07" + strings.Repeat("a1", 31), "7" + strings.Repeat("a1", 31)},
		{"Patient/3edac2e3-d223-6fae-d515-daf96ef6bc76", "Patient/3EDAC2E3-D223-6FAE-D515-DAF96EF6BC76"},
		{"00013d2efd8e45d1", "00013D2EFD8E45D1"},
		{"3EDAC2E3-D223-6FAE-D515-DAF96EF6BC76", "3edac2e3d2236faed515daf96ef6bc76", "{3edac2e3-d223-6fae-d515-daf96ef6bc76}"},
	} {
		hashes, err := hashesOf(t, schema.OneFormIDRules, foldingAnyID, spellings...)
		if err != nil || len(slices.Compact(hashes)) != 1 {
			t.Errorf("%q: got %x, %v", spellings, hashes, err)
		}
	}
}

func TestDifferentIDsStayDifferent(t *testing.T) {
	for _, ids := range [][]string{
		{"17", "-17", "170", "0", "880000000000000000", "880000000000000001"},
		{"1-11", "11-1", "1-01"}, {"0a1", "a01", "101", "1e5"}, {"P1", "q1", "é1", "e1"},
		{"1-0017", "12-0017"}, {"east-3edac2e3-d223-6fae-0515-daf96ef6bc76", "north-3edac2e3-d223-6fae-0515-daf96ef6bc76"}, {"0a01b", "00a1b"},
	} {
		hashes, err := hashesOf(t, schema.OneFormIDRules, foldingAnyID, ids...)
		if slices.Sort(hashes); err != nil || len(slices.Compact(hashes)) != len(ids) {
			t.Errorf("%q: got %x, %v", ids, hashes, err)
		}
	}
}

func TestBinaryIDs(t *testing.T) {
	type row struct {
		Date  string  `parquet:"date"`
		Fixed [2]byte `parquet:"fixed"`
		Loose []byte  `parquet:"loose"`
	}
	path, s := writeParquet(t, []row{{"2026-12-01", [2]byte{' ', 0xab}, []byte("p1")}, {"2026-12-01", [2]byte{0xab, ' '}, []byte{9}}}), testSchema(t, "")
	s.Unit.Source = "fixed"
	if _, _, err := readDays(s, path, Options{Days: december}); err != nil {
		t.Error(err)
	}
	s.Unit.IDForm = "<hex:4>"
	expectTwin(t, s, path, Options{}, "fixed,date\n20AB,2026-12-01\nab20,2026-12-01\n")
	s.Unit.Source, s.Unit.IDForm = "loose", ""
	_, _, err := readDays(s, path, Options{Days: december})
	expectError(t, err, "is binary and not text")
	_, err = hashesOf(t, schema.OneFormIDRules, Options{Encoding: "windows-1252", ExactIDs: true}, "a\x81")
	expectError(t, err, "not in the encoding that was named")
}

func TestRoundedIDsStopTheLoad(t *testing.T) {
	for _, id := range []string{
		"1.23457E+15", "1,23457E+15", "1.23457E+11", "1E+11", "1.23457e+06", "8.8e+17", "1e+16", "8.8E17", "2.0261006E+12",
	} {
		for _, rules := range []schema.IDRules{schema.NarrowIDRules, schema.WideIDRules, schema.OneFormIDRules} {
			_, err := hashesOf(t, rules, Options{}, id)
			expectError(t, err, "may have rounded")
		}
	}
	_, err := hashesOf(t, schema.OneFormIDRules, Options{}, "2.0261006E12")
	expectError(t, err, "may have rounded")
	random := rand.New(rand.NewPCG(1, 2))
	for name, spell := range map[string]func(id int64) string{
		"":            func(id int64) string { return strconv.FormatInt(id, 10) },
		"R":           func(id int64) string { return fmt.Sprintf("%.0f", float64(id)) },
		"printf":      func(id int64) string { return fmt.Sprintf("%.1f", float64(id)) },
		"JavaScript":  func(id int64) string { return strconv.FormatFloat(float64(id), 'f', -1, 64) },
		"float":       func(id int64) string { return strconv.FormatFloat(float64(id%1e10), 'f', -1, 32) + ".0" },
		"spreadsheet": func(id int64) string { return strconv.FormatInt(id/1000*1000, 10) },
	} {
		var ids []string
		for range 10 {
			ids = append(ids, spell(88e16+random.Int64N(1e16)))
		}
		_, err := hashesOf(t, schema.OneFormIDRules, Options{}, ids...)
		if refused := err != nil && strings.Contains(err.Error(), "may have rounded"); refused != (name != "") {
			t.Errorf("written by %q: got %v", name, err)
		}
	}
}

func TestRoundedIDsAreToldFromSoundOnes(t *testing.T) {
	single := func(id int) string { return strconv.FormatFloat(float64(id), 'f', -1, 32) }
	checked := func(i int, spell func(id int) string) string {
		if i%11 == 0 {
			return strconv.Itoa(11e15+i*7919) + "X"
		}
		return spell(11e16 + i*79193)
	}
	for name, c := range map[string]struct {
		id      func(i int) string
		rounded bool
	}{
		"even doubles":       {func(i int) string { return fmt.Sprintf("%.1f", float64(89e14+i*1_000_000_000_007)) }, true},
		"even floats":        {func(i int) string { return single(20260000+i) + ".0" }, true},
		"bare floats":        {func(i int) string { return single(410052300 + i*7) }, true},
		"long bare floats":   {func(i int) string { return single(9e9 + i*7919) }, true},
		"beside letters":     {func(i int) string { return checked(i, func(id int) string { return strconv.Itoa(id / 1000 * 1000) }) }, true},
		"sound with letters": {func(i int) string { return checked(i, strconv.Itoa) }, false},
		"in ones":            {func(i int) string { return strconv.Itoa(20260000 + i) }, false},
		"in tens":            {func(i int) string { return strconv.Itoa(202600000 + i*10) }, true},
		"in hundreds":        {func(i int) string { return strconv.Itoa(410052300 + i*100) }, true},
		"in thousands":       {func(i int) string { return strconv.Itoa(4100523000 + i*1000) }, true},
	} {
		var file strings.Builder
		for i := range 300 {
			fmt.Fprintf(&file, "%s,2026-12-01\n", c.id(i))
		}
		_, _, err := readDays(testSchema(t, ""), write(t, "id,date\n"+file.String()), Options{Days: december, NewIDForm: "<number>|<number>X"})
		if (err != nil) != c.rounded || c.rounded && !strings.Contains(err.Error(), "may have rounded") {
			t.Errorf("%s: got %v", name, err)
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

func TestAnOldDatasetStillTakesItsBinaryIDs(t *testing.T) {
	type row struct {
		Date string   `parquet:"date"`
		ID   [16]byte `parquet:"id"`
	}
	rows, random := make([]row, 5000), rand.NewChaCha8([32]byte{})
	for i := range rows {
		rows[i].Date = "2026-12-01"
		_, _ = random.Read(rows[i].ID[:])
	}
	s := testSchema(t, "")
	s.Unit.IDRules = schema.WideIDRules
	if _, report, err := readDays(s, writeParquet(t, rows), Options{Days: december, ExactIDs: true}); err != nil || report.Kept != 5000 {
		t.Errorf("kept %d, %v", report.Kept, err)
	}
}
