package query

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"ration/internal/engine"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/testing/clinic"
)

func TestRefusalsPointAtThePlaceAndSayWhatToDo(t *testing.T) {
	for _, c := range []struct{ sql, code, advice string }{ // ▸ marks the place
		{"SELECT ▸* FROM visits", syntax.RawRows, "COUNT(*)"},
		{"SELECT ▸v.* FROM visits v", syntax.RawRows, "COUNT(*)"},
		{"SELECT ▸age FROM visits", syntax.RawRows, "COUNT(*)"},
		{"SELECT DISTINCT ▸age FROM visits", syntax.RawRows, "GROUP BY"},
		{"SELECT DISTINCT ▸sex FROM visits WHERE age > 60", syntax.RawRows, "GROUP BY"},
		{"SELECT ▸REGR_SLOPE(cost, age) FROM visits", syntax.Unsupported, "linear_regression"},
		{"SELECT ▸CORR(a, b) FROM (SELECT MAX(age) a, SUM(cost) b FROM visits GROUP BY patient_id) t", syntax.Unsupported, "linear_regression"},
		{"SELECT COUNT(*) FROM visits, ▸labs", syntax.UnknownDataset, "one dataset"},
		{"▸DELETE FROM visits", syntax.BadSyntax, "SELECT"},
		{"SELECT COUNT(*) FROM visits; ▸DROP TABLE visits", syntax.BadSyntax, "end of the query"},
		{"SELECT COUNT(*) FROM ▸labs", syntax.UnknownDataset, "FROM visits"},
		{"SELECT 'é',\n  AVG(▸agee) FROM visits", syntax.UnknownColumn, "line 2, column 7"},
		{`SELECT COUNT(*) FROM visits WHERE sex = ▸"F"`, syntax.UnknownColumn, "single quotes"},
		{"SELECT sex, COUNT(*) AS n FROM visits GROUP BY 1 HAVING ▸n > 5", syntax.UnknownColumn, "repeat"},
		{"SELECT COUNT(*) FROM visits GROUP BY ▸3", syntax.UnknownColumn, "from 1 to 1"},
		{"SELECT COUNT(*) FROM visits WHERE ▸patient_id = 7", syntax.ProtectedColumn, "COUNT(DISTINCT patient_id)"},
		{"SELECT COUNT(*) FROM visits GROUP BY ▸patient_id", syntax.ProtectedColumn, "COUNT(DISTINCT patient_id)"},
		{"SELECT SUM(▸patient_id) FROM visits", syntax.ProtectedColumn, "counted"},
		{"SELECT COUNT(DISTINCT CASE WHEN ▸patient_id = 7 THEN patient_id END) FROM visits", syntax.ProtectedColumn, "counted"},
		{"SELECT ▸sex, COUNT(*) FROM visits", syntax.Ungrouped, "GROUP BY"},
		{"SELECT COUNT(*) FROM visits WHERE ▸COUNT(*) > 1", syntax.Misplaced, "HAVING"},
		{"SELECT AVG(▸readmitted) FROM visits", syntax.WrongType, "::int"},
		{"SELECT COUNT(*) FROM visits WHERE diagnosis = ▸10", syntax.WrongType, "single quotes"},
		{"SELECT COUNT(*) FROM visits WHERE visit_date > ▸'01/02/2027'", syntax.WrongType, "2026-12-01"},
		{"SELECT COUNT(*) FROM visits WHERE visit_date > ▸CURRENT_DATE - 7", syntax.Unsupported, "write the date"},
		{"SELECT COUNT(*) FROM visits WHERE ▸visit_date < '2020-01-01'", syntax.NoDays, "change"},
		{"SELECT ▸soundex(sex), COUNT(*) FROM visits", syntax.UnknownFunction, "substr"},
		{"SELECT COUNT(*) FROM visits GROUP BY date_trunc(▸'hour', visit_date)", syntax.Unsupported, "'epiweek'"},
		{"SELECT PERCENTILE_CONT(▸90) WITHIN GROUP (ORDER BY age) FROM visits", syntax.WrongType, "0.9"},
		{"SELECT COUNT(*) FROM visits WHERE SUBSTRING(diagnosis FROM ▸'11') = '11'", syntax.Unsupported, "LIKE"},
		{"SELECT COUNT(*) FROM visits WHERE SUBSTRING(diagnosis, ▸'1', '2') = '11'", syntax.Unsupported, "LIKE"},
		{"SELECT COUNT(*) FROM visits GROUP BY ▸cost", syntax.TooLarge, "FLOOR"},
		{"SELECT COUNT(*) FROM visits WHERE ▸cost % 0.02 = 0", syntax.TooComplex, "band"},
		{"SELECT SUM(▸cost * 1e14) FROM visits", syntax.TooComplex, "scale"},
		{"SELECT age, fever, change, COUNT(*) FROM visits GROUP BY 1, 2, ▸change", syntax.TooLarge, "fewer"},
		{"SELECT age, fever, stay, sex IS NULL, COUNT(*) FROM visits GROUP BY 1, 2, 3, 4", syntax.TooLarge, "LIMIT"},
	} {
		before, _, marked := strings.Cut(c.sql, "▸")
		position := 0
		if marked {
			position = len([]rune(before)) + 1
		}
		_, err := prepare(strings.Replace(c.sql, "▸", "", 1), clinic.Visits, clinic.Days, hugeRho)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != c.code || refusal.Position != position || !strings.Contains(refusal.Message, c.advice) {
			t.Errorf("%s: got %#v, want %s at %d with %q", c.sql, err, c.code, position, c.advice)
		}
	}
}

func TestExplosiveQueriesAreRefused(t *testing.T) {
	for _, condition := range []string{
		nest("COALESCE(%s, stay)", "age", 40) + " > 1",
		nest("(%s) BETWEEN true AND true", "true", 28),
		"age * stay * change * fever > 7",
		strings.Repeat("age = 1 AND stay = 2 OR ", 2000) + "false",
	} {
		_, err := prepare("SELECT COUNT(*) FROM visits WHERE "+condition, clinic.Visits, clinic.Days, hugeRho)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != syntax.TooComplex {
			t.Errorf("%.60s: got %v", condition, err)
		}
	}
}

func TestTheCostCoversTheWholeQuery(t *testing.T) {
	const sql = "SELECT sex, COUNT(*), COUNT(DISTINCT patient_id), SUM(cost), AVG(age), STDDEV(fever), MEDIAN(cost) FROM visits GROUP BY 1"
	for ask, want := range map[privacy.Ask]string{{Rho: "0.1"}: "0.1", {Rho: "0.007"}: "0.007", {Epsilon: "0.5"}: "0.125"} {
		plan := must(prepare(sql, clinic.Visits, clinic.Days, ask))
		if price := privacy.Price(clinic.Visits.Cap, plan.Noises) + plan.TimeCost; plan.Cost.String() != want || price > plan.Cost || price.Float64() < 0.999*plan.Cost.Float64() {
			t.Errorf("%+v: charges %v for noise worth %v, want %s", ask, plan.Cost, price, want)
		}
	}
}

func TestErrorBuysTheWidestNoiseThatMeetsIt(t *testing.T) {
	data := clinicData(6, 2)
	plan := data.plan(t, "SELECT COUNT(*), SUM(cost), SUM(age / 60.0), COUNT(DISTINCT patient_id) FROM visits", privacy.Ask{Error: "500"})
	got := clinic.DecodeAnswer(plan.Release(data.scan(plan), privacy.NewSeed(), nil))
	for c, quoted := range plan.Errors() {
		if halfWidth := (*got.Intervals[0][c][1] - *got.Intervals[0][c][0]) / 2; !clinic.Near(halfWidth, *quoted.Error) || *quoted.Error > 500 || *quoted.Error < 495 {
			t.Errorf("column %d: quoted %v and got %v, want 500", c, *quoted.Error, halfWidth)
		}
	}
	for _, item := range []string{"AVG(age)", "100 * COUNT(*)", "COUNT(*) / SUM(age)"} {
		_, err := prepare("SELECT "+item+" FROM visits", clinic.Visits, clinic.Days, privacy.Ask{Error: "500"})
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != syntax.ErrorTarget {
			t.Errorf("%s: got %v", item, err)
		}
	}
}

func TestQuotedNamesAreFoundInAnyCase(t *testing.T) {
	const sql = `SELECT "VISIT_DATE", "SEX", COUNT(DISTINCT "PATIENT_ID") FROM visits
		WHERE "VISIT_DATE" > '2027-01-01' GROUP BY "VISIT_DATE", "SEX"`
	if _, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho); err != nil {
		t.Error(err)
	}
}

func TestFingerprintNamesTheQuestion(t *testing.T) {
	const sql = "SELECT COUNT(*), SUM(age) FROM visits WHERE sex = 'F'"
	shorter := clinic.Days
	shorter.Last--
	of := func(sql string, ask privacy.Ask) [32]byte {
		return must(prepare(sql, clinic.Visits, clinic.Days, ask)).Fingerprint
	}
	if of(sql, hugeRho) != of("select count( * ),sum(AGE)\nfrom Visits /* all */ where sex='F';", privacy.Ask{Rho: "0.1"}) {
		t.Error("spelling or cost changed the fingerprint")
	}
	seen := [][32]byte{of(sql, hugeRho)}
	for i, other := range [][32]byte{
		of(strings.Replace(sql, "'F'", "'f'", 1), hugeRho), of(sql+" LIMIT 0", hugeRho), of(sql, privacy.Ask{Epsilon: "1"}), of(sql, privacy.Ask{Error: "5000"}),
		must(prepare(sql, clinic.Visits, shorter, hugeRho)).Fingerprint,
	} {
		if slices.Contains(seen, other) {
			t.Errorf("variant %d has an earlier one's fingerprint", i)
		}
		seen = append(seen, other)
	}
}

func TestOnlyAnAnswerThatSampler1GotRightCanBeReused(t *testing.T) {
	visits := *clinic.Visits
	visits.Cap = privacy.Cap{Rho: 10 * privacy.One} // which leaves every total some noise
	for items, right := range map[string]bool{
		"COUNT(*), AVG(cost), SUM(age) FROM visits WHERE age < 18 AND sex <> 'f'":                                true,
		"100.0 * SUM(stay) / NULLIF(COUNT(*), 0) FROM visits GROUP BY date_trunc('week', visit_date)":            true,
		"SUM(LEAST(cost, 1000)) FROM visits GROUP BY age / 10 * 10 || '+'":                                       true,
		"SUM(CASE WHEN readmitted::int * 16 + 61 < stay * 5 + 576460752303423421 THEN 1 ELSE 1 END) FROM visits": false,
		"SUM(CASE WHEN stay > age OR sex = 'F' THEN 0 ELSE 1 END) FROM visits":                                   true,
		"SUM(CASE WHEN stay * age > 50 THEN 0 ELSE 1 END) FROM visits":                                           false, // it may share fewer totals
		"COUNT(*) / 1e40 FROM visits":                                         false,
		"SUM(age), AVG(age) FROM visits":                                      false,
		"COUNT(*) FROM visits WHERE (fever::float - 36.6)::numeric >= 1.4":    false,
		"GREATEST(COUNT(age), COUNT(cost)) FROM visits":                       false,
		"SUM(age * age) FROM visits WHERE age < 18":                           false,
		"AVG((sex = 'f')::int) FROM visits":                                   false,
		"COUNT(*) FROM visits GROUP BY to_char(visit_date, 'YYYY-MM') || sex": false,
	} {
		plan := must(prepare("SELECT "+items, &visits, clinic.Days, hugeRho))
		question := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(plan.digest[:], uint32(plan.Days.First)), uint32(plan.Days.Last))
		if first := sha256.Sum256(append(question, privacy.Gaussian...)); (plan.Fingerprint == first) != right {
			t.Errorf("%s: keeps its fingerprint is %v", items, !right)
		}
	}
}

// FuzzQuery takes any text as far as it goes. It must end in a refusal or in
// valid JSON, with a scan that the column package accepts.
func FuzzQuery(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(clinic.RandomQuery(seed))
		f.Add(clinic.RandomNestedQuery(seed))
	}
	f.Add("SELECT EXP(COUNT(*) * 1e300) / 0, LN(-COUNT(*)), ROUND(SUM(cost) * 9223372036854775807, -400), COUNT(*) % 0 ^ -1 FROM visits")
	data := clinicData(7, 1)
	f.Fuzz(func(t *testing.T, sql string) {
		plan, err := prepare(sql, clinic.Visits, clinic.Days, privacy.Ask{Rho: "0.5"})
		if err != nil {
			if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Position > len(sql)+1 {
				t.Fatalf("got %#v", err)
			}
			return
		}
		for _, part := range plan.Parts() {
			if err := engine.Weigh(part.table, new(*part.Scan), scan.MaxProgramBytes); err != nil {
				t.Fatal(err)
			}
		}
		if plan.Cells < 5000 {
			if text := plan.ReleaseParts(data.scanParts(plan), privacy.NewSeed(), nil); !json.Valid(text) || int64(len(text)) > plan.Work.AnswerBytes {
				t.Fatalf("got %s", text)
			}
		}
	})
}
