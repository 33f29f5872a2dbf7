package ingest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ration/internal/schema"
)

const someUUID = "3edac2e3-d223-6fae-d515-daf96ef6bc76"

func storedForm(text string) (form IDForm) {
	if err := json.Unmarshal([]byte(text), &form); err != nil {
		panic(err)
	}
	return form
}

func fileOfIDs(t *testing.T, ids ...string) string {
	return write(t, "id|date\n"+strings.Join(ids, "|2026-12-01\n")+"|2026-12-01\n")
}

// formOf returns the form that a dataset has after loading IDs.
func formOf(t *testing.T, rules schema.IDRules, options Options, ids ...string) (IDForm, error) {
	s := testSchema(t, "")
	s.Unit.IDRules, options.Days = rules, december
	days, err := Read(t.Context(), s, testKey, fileOfIDs(t, ids...), options)
	if err != nil {
		return IDForm{}, err
	}
	defer days.Close()
	return days.IDForm(options.IDForm)
}

func TestASecondSpellingIsTheSamePatientOrStopsTheLoad(t *testing.T) {
	for _, spellings := range [][]string{
		{"17", "017", "17.0", "17,0", "+17", "'17", `="17"`, "MRN17", "17A", "患者17", "Patient/17", "withheld"},
		{"0000017", "17", "00017", "E000017"},
		{"P0017", "p0017", "P17", "17", "Q0017", "P-0017"},
		{"768-83-5601", "768-835-601", "768835601", "76-883-5601", "768 83 5601"},
		{"1A2B00017", "1A2B17"}, {"1A2B17", "1A2B00017"}, {"H1P7", "H1P007", "H01P7"},
		{"Patient/17", "Patient/17/_history/2", "17"},
		{someUUID, strings.ToUpper(someUUID), "{" + someUUID + "}", strings.ReplaceAll(someUUID, "-", ""), "urn:uuid:" + someUUID},
		{"07" + strings.Repeat("a1", 31), "7" + strings.Repeat("a1", 31), "07" + strings.Repeat("A1", 31)},
	} {
		for rules := range schema.OneFormIDRules + 1 {
			form, err := formOf(t, rules, Options{}, spellings[0])
			if err != nil {
				t.Fatalf("rules %d: %v", rules, err)
			}
			for _, other := range spellings[1:] {
				for _, options := range []Options{{}, {IDForm: form}, {IDForm: form, AllowBadValues: true, TrustIDs: true}} {
					if hashes, err := hashesOf(t, rules, options, spellings[0], other); err == nil && hashes[0] != hashes[1] {
						t.Errorf("rules %d, form %q: %q and %q are two patients", rules, options.IDForm.Form, spellings[0], other)
					}
				}
			}
		}
	}
}

func TestTheFirstLoadSettlesAPlainForm(t *testing.T) {
	for want, ids := range map[string][]string{
		"<number>": {"7", "0017", "-5", "18.0", "19,0", "1e+05"}, "<uuid>": {someUUID, strings.Repeat("A1", 16)},
		"P<number>": {"P0017", "P123"}, "x<number>-<number>": {"x1-0", "x1-25"}, "<hex:64>": {strings.Repeat("a1", 32)},
		"<digits:4>-<number>": {"2025-999"}, "<number>-<digits:2>": {"17-01", "204-02"},
		"<digits:3>-<digits:2>-<digits:4>": {"768-83-5601", "001-02-0003"}, "Patient/<uuid>": {"Patient/" + someUUID},
	} {
		form, err := formOf(t, schema.OneFormIDRules, Options{}, ids...)
		if _, again := formOf(t, schema.OneFormIDRules, Options{IDForm: form}, ids...); err != nil || again != nil || form.Form != want {
			t.Errorf("%q: got %s, %v, and then %v", ids, form.Form, err, again)
		}
	}
	for _, ids := range [][]string{{"xxxx"}, {"XXX-XX-1234"}, {"***1234"}, {"17.5"}, {"4ebb02c4", "91b7584a"}, {"P17", "Q17"}, {"17", someUUID}, {"aB7", "cD7"}, {"1-23", "12-3"}} {
		_, err := formOf(t, schema.OneFormIDRules, Options{}, ids...)
		expectError(t, err, "id_form")
	}
}

func TestTheDefaultFormDoesNotDependOnWhichIDIsReadFirst(t *testing.T) {
	for want, ids := range map[string][]string{
		"x<number>-<number>": {"x1-0", "x23-0", "x100-25", "x2-25"}, "<number>-<digits:2>": {"1-23", "12-23"},
		"": {"1-1-2025", "12-34-2025"}, "H<digits:1>-<number>": {"H1-2345", "H1-9999", "H2-10000"},
	} {
		for first := range ids {
			if form, err := formOf(t, schema.OneFormIDRules, Options{}, slices.Concat(ids[first:], ids[:first])...); form.Form != want {
				t.Errorf("from %s on: got %q, %v", ids[first], form.Form, err)
			}
		}
	}
}

func TestADeclaredFormKeepsItsIDsApartAndTakesNoOthers(t *testing.T) {
	for form, c := range map[string]struct{ people, others string }{
		"<hex:3>":              {"a01 0a1 001 1e5", "a1 0xa01 g01"},
		"<base62:3>":           {"aB7 Ab7 ab7 017", "17 aB-"},
		"<alnum:4>":            {"ab17 ZZ17", "aB17 ab017"},
		"<letters>-<number>":   {"EAST-17 west-17", "EAST17 17"},
		"<number>|T<digits:3>": {"17 T017", "T17 U017"},
		"Patient/<number>/_history/<number>|<number>": {"17", "Patient/17/_history/1"},
	} {
		people := strings.Fields(c.people)
		hashes, err := hashesOf(t, schema.OneFormIDRules, Options{NewIDForm: form}, people...)
		if slices.Sort(hashes); err != nil || len(slices.Compact(hashes)) != len(people) {
			t.Errorf("%s: got %x, %v", form, hashes, err)
		}
		for other := range strings.FieldsSeq(c.others) {
			if _, err := hashesOf(t, schema.OneFormIDRules, Options{NewIDForm: form}, other); err == nil {
				t.Errorf("%s took %s", form, other)
			}
		}
	}
}

func TestAFormCanOnlyGrow(t *testing.T) {
	stored, _ := formOf(t, schema.OneFormIDRules, Options{}, "17")
	for want, options := range map[string]Options{
		"would be stored twice": {NewIDForm: "P<number>"}, "needs a new dataset": {NewIDForm: "<number>|<base62:3>"},
		"write fixed text": {NewIDForm: "<number>|<hex>"}, "whatever --exact-ids says": {ExactIDs: true},
	} {
		options.IDForm = stored
		_, err := formOf(t, schema.OneFormIDRules, options, "017")
		expectError(t, err, want)
	}
	if form, err := formOf(t, schema.OneFormIDRules, Options{IDForm: stored, NewIDForm: "<number>|P<number>"}, "P17"); err != nil || !strings.Contains(form.Form, "|") {
		t.Errorf("got %s, %v", form.Form, err)
	}
}

// The shapes are those that release 0.3.0 stored for these IDs.
func TestADatasetOfTheThirdReleaseDeclaresAnyFormButThePlainOnes(t *testing.T) {
	for id, shape := range map[string]string{"17": `{"tail":{"width":2,"last":2}}`, someUUID: `{"letters":1,"inner":1,"tail":{"width":32,"hash":true}}`} {
		options := Options{IDForm: storedForm(`{"shapes":[` + shape + `]}`)}
		if _, err := formOf(t, schema.OneFormIDRules, options, id); err != nil {
			t.Error(err)
		}
		_, err := formOf(t, schema.OneFormIDRules, options, "P17")
		expectError(t, err, "could be stored as two")
	}
	options := Options{IDForm: storedForm(`{"shapes":[{"letters":1,"tail":{"width":3,"last":2},"not_hex":true}]}`)}
	for _, id := range []string{"17", "MRN17", "P-17"} {
		_, err := formOf(t, schema.OneFormIDRules, options, id)
		expectError(t, err, "give --id-form once")
	}
	for given, want := range map[string]string{"": "P<number>", "<letters><number>": "<letters><number>"} {
		options.NewIDForm = given
		if form, err := formOf(t, schema.OneFormIDRules, options, "P17"); err != nil || form.Form != want {
			t.Errorf("got %s, %v", form.Form, err)
		}
	}
}

func TestRoundedIDsStopTheLoadAloneOrAmongSoundOnes(t *testing.T) {
	single := func(id int64) string { return fmt.Sprintf("%.0f", float32(id)) }
	for least, round := range map[int64]func(int64) string{
		1e12: func(id int64) string { return fmt.Sprint(id / 1e7 * 1e7) },
		2e15: func(id int64) string { return fmt.Sprint(id / 10 * 10) },
		1e7:  single, // which spares the IDs below 16,777,216
		1e8:  single,
		1e9:  func(id int64) string { return strconv.FormatFloat(float64(id), 'f', -1, 32) + ",0" },
		5e15: func(id int64) string { return fmt.Sprintf("%.1f", float64(id)) },
	} {
		random := rand.New(rand.NewPCG(1, 2))
		var sound, rounded, prefixed []string
		for range 300 {
			id := least + random.Int64N(least)
			sound, rounded = append(sound, fmt.Sprint(id)), append(rounded, round(id))
			prefixed = append(prefixed, "P"+single(id))
		}
		few := 3
		if least == 1e7 || least == 5e15 { // rounding only makes some of these even
			few = 60
		}
		for _, ids := range [][]string{rounded[:few], append(rounded[:few:few], "17"), slices.Concat(sound, rounded, sound), prefixed} {
			_, err := formOf(t, schema.OneFormIDRules, Options{}, ids...)
			expectError(t, err, "may have rounded")
			if _, err := formOf(t, schema.OneFormIDRules, Options{TrustIDs: true}, ids...); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestAShortStretchOfRoundedIDsStopsALargeFileWhereverItIs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sound []string
	for range 20_000 {
		sound = append(sound, fmt.Sprint(4e15+random.Int64N(1e15)))
	}
	if _, err := formOf(t, schema.OneFormIDRules, Options{}, sound...); err != nil {
		t.Fatal(err)
	}
	for start := 19_000; start < 19_061; start += 12 {
		ids := slices.Clone(sound)
		for row := start; row < start+15; row++ {
			ids[row] = ids[row][:15] + "0"
		}
		_, err := formOf(t, schema.OneFormIDRules, Options{}, ids...)
		expectError(t, err, "may have rounded")
	}
}

func TestSoundIDsThatLookRoundedByChanceLoad(t *testing.T) {
	for _, ids := range [][]string{
		{"7982340"}, {"29549656", "20000002", "21000004"}, {"4415834038080470"}, {"9999999", "10000000"}, {"1000000000000", "1000000000001"},
		append(slices.Repeat([]string{"20000002", "20000010"}, 3000), "17"), {"6aabcb78-eec1-754c-a57d-041ecb06718c"},
		{"6f9619ff-8b86-d011-b42d-00c04fc964ff", "709619ff-8b86-d011-b42d-00c04fc964ff", "719619ff-8b86-d011-b42d-00c04fc964ff"},
	} {
		if _, err := formOf(t, schema.OneFormIDRules, Options{}, ids...); err != nil {
			t.Error(err)
		}
	}
}

func TestBytesAreNoOtherPatientsThanTheirText(t *testing.T) {
	const reordered = "3c2da3e-23d2-ae4f-9515-daf96ef6bc76"
	_, err := formOf(t, schema.OneFormIDRules, Options{}, "a"+reordered, "b"+reordered, "c"+reordered)
	expectError(t, err, ".NET's order")
	type row struct {
		Date string  `parquet:"date"`
		ID   [8]byte `parquet:"id"`
	}
	numbers, _ := formOf(t, schema.OneFormIDRules, Options{}, "17")
	_, _, err = readDays(testSchema(t, ""), writeParquet(t, []row{{"2026-12-01", [8]byte([]byte("00000017"))}}), Options{Days: december, IDForm: numbers})
	expectError(t, err, "could be stored as two")
}

func TestADraftProposesTheFormOfItsIDs(t *testing.T) {
	for want, ids := range map[string][]string{
		"": {"P17", "P204"}, "<hex:8>": {"51423286", "4EBB02C4"}, "<letters>-<digits:3>": {"EAST-017", "NORTH-204"}, "<base62:4>": {"a1B2", "Zz9x"},
	} {
		path := write(t, "patient_id,visit_date\n"+strings.Join(ids, ",2026-12-01\n")+",2026-12-01\n")
		text, _ := Draft(t.Context(), []string{path}, DraftOptions{})
		s, err := schema.Parse(text)
		if err == nil {
			_, _, err = readDays(s, path, Options{Days: december})
		}
		if err != nil || s.Unit.IDForm != want {
			t.Errorf("%v:\n%s", err, text)
		}
	}
}

func TestATitleWithNumbersIsNoRow(t *testing.T) {
	const rows = "id,date,x\n2,2026-12-02,5\n"
	for _, title := range []string{"Visits in November 2026,Rows:,3\n", "REPORT 7,2026-12-02,\n"} {
		expectTwin(t, testSchema(t, smallNumber), write(t, title+rows), Options{}, rows)
	}
}

func TestADatasetThatStoredDecimalCommasKeepsThem(t *testing.T) {
	options := Options{IDForm: storedForm(`{"shapes":[{"marks":262144,"breaks":1}]}`), NewIDForm: "<number>,0"}
	if hashes, err := hashesOf(t, schema.OneFormIDRules, options, "17,0"); err != nil || hashes[0] != storedByFirstRelease["17,0"] {
		t.Errorf("got %x, %v", hashes, err)
	}
	options.NewIDForm = "<number>"
	_, err := hashesOf(t, schema.OneFormIDRules, options, "17,0")
	expectError(t, err, "could be stored as two")
}

func TestALoadedDatasetOfTheFirstReleasesTakesNoFormUnasked(t *testing.T) {
	_, err := formOf(t, schema.WideIDRules, Options{HasStoredDays: true}, "17")
	expectError(t, err, "give --id-form once")
}

func TestHashesOfTheThirdReleaseAreNoUUIDsUnlessIDsFold(t *testing.T) {
	stored := storedForm(`{"exact":true,"shapes":[{"letters":1,"inner":1,"tail":{"width":32,"hash":true}}]}`)
	if _, err := formOf(t, schema.OneFormIDRules, Options{IDForm: stored, NewIDForm: "<hex:32>"}, strings.ReplaceAll(someUUID, "-", "")); err != nil {
		t.Error(err)
	}
}
