//go:build unix

package query

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/internal/bug"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

// wantOutdated checks that no answer which release 0.4.0 gave to a query can be reused, and that no new job runs under its rules.
func wantOutdated(t *testing.T, statement *Statement, dataset *schema.Dataset) {
	t.Helper()
	older := must(Prepare(statement.Under(expr.Sampler040), dataset, wardDays, hugeRho))
	if today, err := Prepare(statement, dataset, wardDays, hugeRho); !older.IsOutdated() || err == nil && today.Fingerprint == older.Fingerprint {
		t.Errorf("an answer of sampler 3 still serves: %s", statement.tree.SQL)
	}
}

func TestWhatSampler3GotWrongAgreesWithPostgreSQL(t *testing.T) {
	t.Parallel()
	const (
		over   = "OVER (PARTITION BY patient_id ORDER BY day)"
		nobody = "EXISTS (SELECT FROM labs GROUP BY code HAVING COUNT(*) > 1000000)"
		first  = "WITH w AS (SELECT DISTINCT ON (patient_id) * FROM labs ORDER BY patient_id, day) "
		ranked = "WITH w AS (SELECT * FROM (SELECT *, ROW_NUMBER() " + over + " place FROM labs) t WHERE place = 1) "
		// No row has both, whichever is taken of those that tie.
		neverBoth = "SELECT COUNT(*) FROM (SELECT patient_id FROM w WHERE code = 'a' AND amount > 9 EXCEPT SELECT patient_id FROM w WHERE amount > 9) t"
	)
	queries := []string{
		"SELECT COUNT(*) FROM drugs JOIN (SELECT patient_id FROM (SELECT *, MAX(day) " + over + " latest FROM (SELECT DISTINCT patient_id, day FROM labs) d) t WHERE day = latest) s USING (patient_id)",
		"SELECT day, COUNT(*) FROM labs GROUP BY ROLLUP (day) HAVING day > ALL (SELECT DATE '2026-12-30')",
		"SELECT COUNT(*) FROM visits WHERE " + nobody,
		"SELECT COUNT(DISTINCT patient_id), AVG(amount) FROM visits WHERE " + nobody,
		"SELECT m::text || ' mg', COUNT(*) FROM (SELECT MAX(amount * 1.0) m FROM drugs GROUP BY patient_id) t GROUP BY m",
		"SELECT 'to ' || m, COUNT(*) FROM (SELECT MAX(amount * 1.0) m FROM drugs GROUP BY patient_id) t GROUP BY 1",
		"SELECT COUNT(*) FROM (SELECT COUNT(*) OVER (PARTITION BY patient_id ORDER BY amount RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) n FROM labs) t WHERE n > 0",
		"SELECT COUNT(*) FROM (SELECT LEAD(day) " + over + " next, ROW_NUMBER() " + over + " place, COUNT(*) OVER (PARTITION BY patient_id) n FROM labs) t WHERE next IS NULL AND place < n",
		"SELECT COUNT(*) FROM drugs a JOIN labs b USING (patient_id, day) WHERE b.amount BETWEEN 0 AND a.amount AND 1.0 * b.amount / a.amount + 1.0 * (a.amount - b.amount) / a.amount >= 1",
		"SELECT COUNT(*) FROM (SELECT patient_id FROM (SELECT patient_id, amount, 1 part FROM drugs UNION ALL SELECT patient_id, amount, amount - 1 FROM drugs) t " +
			"GROUP BY patient_id HAVING AVG(1.0 * part / amount) >= 0.5) t",
		first + neverBoth,
		ranked + neverBoth,
	}
	for i, refusal := range compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 300, 1), queries) {
		if wantOutdated(t, must(Parse(queries[i])), ward); refusal != nil {
			t.Errorf("%v: %s", refusal, queries[i])
		}
	}
}

func TestAnOuterPatientTiesNoSubqueryToOnePatient(t *testing.T) {
	for _, source := range []string{
		"visits v, LATERAL (SELECT patient_id, code FROM labs WHERE day = v.day ORDER BY amount LIMIT 1) l, drugs d WHERE d.patient_id = l.patient_id AND d.patient_id = v.patient_id",
		"visits v JOIN LATERAL (SELECT v.patient_id, COUNT(*) n FROM labs WHERE day = v.day GROUP BY 1) l ON l.patient_id = v.patient_id WHERE n > 5",
		"visits v JOIN LATERAL (SELECT patient_id, COUNT(*) OVER (PARTITION BY v.patient_id) n FROM labs WHERE day = v.day) l ON l.patient_id = v.patient_id WHERE n > 5",
	} {
		statement := must(Parse("SELECT COUNT(*) FROM " + source))
		_, err := Prepare(statement, ward, wardDays, hugeRho)
		if refusal, refused := errors.AsType[*Error](err); !refused || refusal.Code != syntax.CrossesPatients {
			t.Errorf("%s: got %v", source, err)
		}
		wantOutdated(t, statement, ward)
	}
}

func TestDigitsThatAFunctionLostDecideNothing(t *testing.T) {
	const weight = "EXP(-a.amount::float)"
	for test, refused := range map[string]bool{
		weight + " * 1e7 * b.amount > 0.5": true, "b.amount / " + weight + " > 1": true, weight + " * b.amount > 0": true, weight + " * b.amount > 0.0000001": true,
		weight + " * b.amount > 0.01": false, "b.amount / (1 + " + weight + ") > 3": false, "b.amount + " + weight + " > 3": false,
		"CEIL(" + weight + " * b.amount) = 1000": true, "CEIL(" + weight + " + b.amount) > 200": true, "FLOOR(b.amount - " + weight + ") > 200": true,
		"CEIL(a.amount * b.amount * 1e-13::float) = 1": true, "FLOOR(" + weight + " * GREATEST(b.amount, 0)) = 1": false,
	} {
		statement := must(Parse("SELECT COUNT(*) FROM drugs a JOIN labs b USING (patient_id) WHERE " + test))
		if _, err := Prepare(statement, ward, wardDays, hugeRho); strings.Contains(fmt.Sprint(err), "nine decimal places") != refused || !refused && err != nil {
			t.Errorf("%s: got %v", test, err)
		}
	}
}

func TestRowsAreNotSortedOrToldApartByDigitsThatWereLost(t *testing.T) {
	const weight = "EXP(-amount::float)"
	for _, rows := range []string{
		"(SELECT DISTINCT ON (patient_id) code FROM drugs ORDER BY patient_id, " + weight + ") t WHERE code = 'a'",
		"(SELECT DISTINCT patient_id, " + weight + " FROM drugs) t",
		"(SELECT COUNT(DISTINCT " + weight + ") n FROM drugs GROUP BY patient_id) t WHERE n > 1",
		"(SELECT MAX(" + weight + ") m FROM drugs GROUP BY patient_id) t WHERE LN(m) < -25",
	} {
		if _, err := Prepare(must(Parse("SELECT COUNT(*) FROM "+rows)), ward, wardDays, hugeRho); !strings.Contains(fmt.Sprint(err), "nine decimal places") {
			t.Errorf("%s: got %v", rows, err)
		}
	}
}

func TestALimitOnGroupsKeepsTheFirstThatAPatientReaches(t *testing.T) {
	statement := must(Parse("SELECT code, COUNT(*) FROM drugs WHERE code <> 'x' GROUP BY 1")).Within(Limits{Groups: 1})
	rows := cohort.Memory{1: {{Day: wardDays.First, Codes: []uint32{1, 0, 0}}, {Day: wardDays.Last, Codes: []uint32{0, 0, 0}}}, 2: nil}
	if got := fmt.Sprint(runExactly(must(Prepare(statement, ward, wardDays, hugeRho)), ward, rows).Rows); got != "[[a 0] [b 1]]" {
		t.Errorf("got %s", got)
	}
	wantOutdated(t, statement, ward)
}

func TestAnIntervalCoversTheDigitsThatAPercentileDrops(t *testing.T) {
	statement := must(Parse("SELECT MEDIAN(share) FROM (SELECT 1.0 * SUM(amount * amount * 10000) / SUM(CASE amount WHEN 1 THEN 30000 ELSE 1 END) share FROM drugs GROUP BY patient_id) t"))
	rows := make(cohort.Memory, len(ward.Tables))
	for patient := range uint32(100) {
		rows[1] = append(rows[1], cohort.Row{Patient: patient, Day: wardDays.First, Codes: []uint32{0, 0, 0}})
	}
	if ends := runExactly(must(Prepare(statement, ward, wardDays, hugeRho)), ward, rows).Intervals[0][0]; *ends[0] > 1.0/3 || *ends[1] < 1.0/3 {
		t.Errorf("a third is not between %v and %v", *ends[0], *ends[1])
	}
	wantOutdated(t, statement, ward)
}

func TestTheIntervalOfASumOfNoisyGroupsHolds(t *testing.T) {
	statement := must(Parse("SELECT SUM(n) FROM (SELECT day, code, COUNT(*) n FROM visits GROUP BY 1, 2) t")).Within(Limits{RowsPerDay: 1, Days: 1})
	plan, misses := must(Prepare(statement, ward, wardDays, privacy.Ask{Epsilon: "5"})), 0
	exact := runParts(plan, ward, make(cohort.Memory, len(ward.Tables)))
	for try := range byte(40) {
		if ends := clinic.DecodeAnswer(plan.ReleaseParts(exact, sha256.Sum256([]byte{try}), nil)).Intervals[0][0]; *ends[0] > 0 || *ends[1] < 0 {
			misses++
		}
	}
	if width := plan.Noises[0].HalfWidth95(); width != 0 || misses > 2 {
		t.Errorf("%d of 40 intervals miss, where each group's reaches %v", misses, width)
	}
	wantOutdated(t, statement, ward)
}

func withLongIntegers(values ...string) *schema.Dataset {
	dataset, drugs := *ward, *ward.Tables[1]
	drugs.Columns = slices.Clone(drugs.Columns)
	drugs.Columns[1].Min, drugs.Columns[1].Max = 1<<31-2, 1<<31+2
	dataset.Tables = []*schema.Schema{ward.Tables[0], &drugs, ward.Tables[2]}
	dataset.Lookups = []*schema.Lookup{{Name: "concepts", Columns: []schema.LookupColumn{{Name: "id", Type: schema.Integer, Values: values}}}}
	return &dataset
}

func TestALookupsIntegerIsNeverShownRounded(t *testing.T) {
	dataset := withLongIntegers("900000000000207008")
	for sql, refused := range map[string]bool{"SELECT id FROM concepts": true, "SELECT id::text FROM concepts": false} {
		if _, _, err := must(Parse(sql)).Browse(dataset); refused != (err != nil) {
			t.Errorf("%s: got %v", sql, err)
		}
	}
	const labelled = "SELECT id, n FROM concepts, (SELECT COUNT(*) n FROM labs) t"
	if _, err := Prepare(must(Parse(labelled)), dataset, wardDays, hugeRho); err == nil {
		t.Error("a count is labelled with a rounded ID")
	}
}

func TestAnIntegerThatMayPass32BitsIsDescribedAsABigint(t *testing.T) {
	dataset := withLongIntegers("2999999999")
	for sql, want := range map[string]expr.Type{
		"SELECT id FROM concepts":                                                                    expr.Bigint,
		"SELECT amount, COUNT(*) FROM drugs GROUP BY 1":                                              expr.Bigint,
		"SELECT MAX(amount) FROM drugs":                                                              expr.Bigint,
		"SELECT amount * 1000000000, COUNT(*) FROM labs GROUP BY 1":                                  expr.Bigint,
		"SELECT m, COUNT(*) FROM (SELECT MAX(amount) m FROM drugs GROUP BY patient_id) t GROUP BY 1": expr.Bigint,
		"SELECT amount / 10 * 10, COUNT(*) FROM labs GROUP BY 1":                                     expr.Integer,
		"SELECT MAX(amount) FROM labs":                                                               expr.Integer,
	} {
		if got := must(must(Parse(sql)).Describe(dataset))[0].Type; got != want {
			t.Errorf("%s: got type %v, want %v", sql, got, want)
		}
	}
	if ColumnsOf(dataset, "concepts")[0].Type != expr.Bigint || ColumnsOf(dataset, "drugs")[3].Type != expr.Bigint {
		t.Error("the catalog lists an integer")
	}
}

func TestAJoinThatSampler3TookForSmallFailsItsJob(t *testing.T) {
	const sql = `WITH steps AS (SELECT visit_date, COUNT(*) n, LAG(visit_date) OVER (ORDER BY visit_date) previous FROM visits GROUP BY 1),
		codes AS (SELECT code, COUNT(*) n FROM visits GROUP BY 1)
		SELECT code, visit_date, codes.n * steps.n expected FROM codes, steps WHERE visit_date = previous + 1 ORDER BY 3 DESC LIMIT 10`
	for codes, fails := range map[int]bool{10: false, 4000: true} {
		var values []string
		for code := range codes {
			values = append(values, fmt.Sprint("D", code))
		}
		dataset := must(schema.ParseWith([]byte(`{name: health, cap: {rho: 1000000}, unit: {column: patient_id, days_per_year: 24}, tables: {visits: {day: {column: visit_date},
			rows_per_day: 2, columns: {code: {type: category, values: [`+strings.Join(values, ",")+`]}}}}}`), nil))
		year := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
		plan := must(Prepare(must(Parse(sql)).Under(expr.Sampler040), dataset, year, privacy.Ask{Rho: "0.01"}))
		results := runParts(plan, dataset, randomPatients(dataset, year, 10, 1))
		err := bug.Contained(func() error {
			plan.ReleaseParts(results, privacy.NewSeed(), nil)
			return nil
		})()
		if (err != nil) != fails || fails && !strings.Contains(err.Error(), "hashJoin") {
			t.Errorf("with %d codes, got %v", codes, err)
		}
	}
}

// FuzzCohortQuery is FuzzQuery for a dataset of several tables. A plan must also be made again as it was charged.
func FuzzCohortQuery(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(randomCohortQuery(seed))
	}
	rows := randomPatients(ward, wardDays, 5, 1)
	f.Fuzz(func(t *testing.T, sql string) {
		statement, err := Parse(sql)
		var plan *Plan
		if err == nil {
			plan, err = Prepare(statement, ward, wardDays, privacy.Ask{Rho: "0.5"})
		}
		if _, isRefusal := errors.AsType[*Error](err); isRefusal {
			return
		} else if err != nil {
			t.Fatalf("got %#v", err)
		}
		charged, err := PrepareCharged(statement, ward, Charge{Sampler: Sampler, Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost, Slice: plan.Slice})
		if err != nil || charged.Hash() != plan.Hash() {
			t.Fatalf("another plan once it is charged: %v", err)
		}
		if plan.Cells < 5000 {
			if text := plan.ReleaseParts(runParts(plan, ward, rows), privacy.NewSeed(), nil); !json.Valid(text) {
				t.Fatalf("got %s", text)
			}
		}
	})
}

func TestATinyTermBreaksATieOrIsRefused(t *testing.T) {
	t.Parallel()
	// The first weight is always tiny, and at last too small for a float to add. The second is 1 for an amount of 1.
	const tiny, weight, pairs = "EXP(-25 - a.amount::float)", "EXP(30 - 30 * LEAST(a.amount, 2)::float)", " FROM drugs a JOIN labs b USING (patient_id) "
	where := func(test string) string { return "SELECT COUNT(*)" + pairs + "WHERE " + test }
	having := func(test string) string {
		return "SELECT COUNT(*) FROM (SELECT 1" + pairs + "GROUP BY patient_id HAVING " + test + ") t"
	}
	mended := []string{where("SIGN(b.amount) + " + tiny + " > 1"), where("SIGN(b.amount) - " + tiny + " >= 1"), where(tiny + " - SIGN(b.amount) BETWEEN -5 AND -1")}
	refused := []string{
		where("b.amount + " + tiny + " = 3"), where("b.amount + " + tiny + " > a.amount"), where("b.amount / (1 + " + tiny + ") >= 3"),
		where("ROUND((b.amount / 2.0 - " + tiny + ")::numeric) = 2"), where("FLOOR(b.amount / (1 + " + tiny + ")) = 3"),
		having("SUM(" + weight + ") > 1"), having("AVG(" + weight + ") <= 0.5"), having("MAX(b.amount + " + tiny + ") > 3"),
		"SELECT COUNT(*) FROM (SELECT DISTINCT ON (patient_id) b.code" + pairs + "ORDER BY patient_id, 100 + b.amount + " + tiny + ") t WHERE code = 'a'",
	}
	sound := []string{
		where("b.amount + " + tiny + " > 3.5"), where("b.amount + " + tiny + " >= a.amount"), where("SIGN(b.amount) / (1 + " + tiny + ") >= 0.5"),
		where("b.amount + ROUND(EXP(-a.amount)::numeric, 8) > 3"), where("GREATEST(" + weight + ", 0.5) * b.amount > 3"),
		having("SUM(" + weight + ") >= 1"), having("SUM(" + weight + ") > 0.5"), having("SUM(EXP(-a.amount::float)) > 1"), having("AVG(EXP(-a.amount::float)) > 0.01"),
		having("SUM(ROUND(EXP(1 - a.amount)::numeric, 8)) > 1"),
	}
	queries := slices.Concat(mended, refused, sound)
	for i, refusal := range compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 100, 1), queries) {
		if slices.Contains(refused, queries[i]) != (refusal != nil) || refusal != nil && !strings.Contains(refusal.Message, "nine decimal places") {
			t.Errorf("%s: got %v", queries[i], refusal)
		}
		if !slices.Contains(sound, queries[i]) {
			wantOutdated(t, must(Parse(queries[i])), ward)
		}
	}
}

func TestASubqueryMayBeTiedToThePatientOfAFullJoin(t *testing.T) {
	t.Parallel()
	const sql = "SELECT COUNT(*) FROM (SELECT patient_id, day FROM drugs FULL JOIN visits USING (patient_id, day)) a " +
		"JOIN LATERAL (SELECT amount FROM labs WHERE patient_id = a.patient_id ORDER BY amount LIMIT 1) l ON TRUE WHERE a.day > '2026-12-01'"
	if refusal := compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 50, 1), []string{sql})[0]; refusal != nil {
		t.Error(refusal)
	}
}

func TestAMeanOfSmallValuesKeepsItsDigitsOrIsRefused(t *testing.T) {
	t.Parallel()
	var queries []string
	for _, mean := range []string{"EXP(-7 - a.amount::float / 100) * SIGN(b.amount)", "EXP(-15 - a.amount::float / 100) * SIGN(b.amount)"} {
		queries = append(queries, "SELECT AVG("+mean+") * 1e7 FROM drugs a JOIN drugs b USING (patient_id)")
	}
	for i, refusal := range compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 50, 1), queries) {
		if wantOutdated(t, must(Parse(queries[i])), ward); (refusal != nil) != (i == len(queries)-1) {
			t.Errorf("%v: %s", refusal, queries[i])
		}
	}
}

func TestACastThatALookupsRowFailsIsRefusedBeforeTheCharge(t *testing.T) {
	const tiny = "(id / 1e6)::float::text"
	for id, refused := range map[string]bool{"1": true, "500000": false} {
		dataset := withLongIntegers("2000000", id)
		if _, _, err := must(Parse("SELECT " + tiny + " FROM concepts")).Browse(dataset); (err != nil) != refused {
			t.Errorf("alone with %s: got %v", id, err)
		}
		for _, sql := range []string{
			"SELECT " + tiny + ", 1 FROM concepts UNION ALL SELECT 'labs', COUNT(*) FROM labs",
			"SELECT id, n FROM concepts LEFT JOIN (SELECT code, COUNT(*) n FROM labs GROUP BY 1) t ON code = " + tiny,
		} {
			if _, err := Prepare(must(Parse(sql)), dataset, wardDays, hugeRho); (err != nil) != refused {
				t.Errorf("%s, with %s: got %v", sql, id, err)
			}
		}
	}
}

func TestAPatientOnAThresholdStaysOnItThroughArithmetic(t *testing.T) {
	t.Parallel()
	var queries []string
	for _, test := range []string{
		"FLOOR(3 * share) = 2", "WIDTH_BUCKET(share, 0, 1, 3) = 3", "1 - share <= 1.0 / 3", "CEIL(3 - 3 * share) = 1 AND share > 0.5", "ROUND(0.75 * share) = 1",
		"peak > LOG(2)", "peak = LOG(2)", "peak * 2 <= LOG(4)", "TRUNC(3 * share) = 2",
	} {
		queries = append(queries, "SELECT COUNT(*) FROM (SELECT AVG((code = 'a')::int) share, MAX(LOG(LEAST(amount, 2))) peak FROM drugs GROUP BY patient_id) t WHERE "+test)
	}
	for i, refusal := range compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 600, 1), queries) {
		if wantOutdated(t, must(Parse(queries[i])), ward); refusal != nil {
			t.Errorf("%v: %s", refusal, queries[i])
		}
	}
}

// countOfOnePatient applies a test to a patient with three drugs: a, a and b, each with an amount of 1.
func countOfOnePatient(test string) string {
	rows := cohort.Memory{2: nil}
	for i, code := range []uint32{0, 0, 1} {
		rows[1] = append(rows[1], cohort.Row{Day: wardDays.First + day.Day(30*i), Codes: []uint32{code, 0, 0}})
	}
	plan, err := Prepare(must(Parse("SELECT COUNT(*) FROM (SELECT 1 FROM drugs GROUP BY patient_id HAVING "+test+") t")), ward, wardDays, hugeRho)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(runExactly(plan, ward, rows).Rows)
}

func TestAThresholdIsExactOrRefused(t *testing.T) {
	const passes, fails, refused = "[[1]]", "[[0]]", "nine decimal places"
	for _, c := range []struct{ test, want string }{
		{"FLOOR(3000000 * AVG((code = 'a')::int)) = 2000000", passes},
		{"FLOOR(3 * (MAX(amount * 20) / NULLIF(AVG(amount * 30000 - 29970), 0))) = 2", passes},
		{"1.0 * MAX(amount) / SUM(amount * 30000000000) > 0", passes},
		{"AVG((code = 'a')::int) > 0.666666666", passes},
		{"SUM(amount / (amount + 2.0)) + MAX(amount / (amount + 2.0)) >= 4 / 3.0", passes},
		{"SUM(amount * 4.0 / (amount + 8)) >= 4 / 3.0", passes},
		{"300000 * AVG(amount / (amount + 2.0)) >= 100000", passes},
		{"FLOOR(3000000 * AVG(amount / (amount + 2.0))) = 1000000", passes},
		{"MAX(LOG(LEAST(amount, 2) + 1)) + MAX(LOG(LEAST(amount, 2) + 4)) + MAX(EXP(-25 - amount::float)) > 1", refused},
		{"1 / (1 + EXP(2 - 0.5 * COUNT(*) - 0.01 * MAX(amount))) > 0.3", passes},
		{"LN(1 + SQRT(COUNT(*) + MAX(amount))) > 1", passes},
		{"TRUNC(2 * LOG(SQRT(COUNT(*) + 7 * MAX(amount)))) = 1", passes},
		{"ROUND(100 * SQRT(COUNT(*) + MAX(amount))) = 200", passes},
		{"AVG(1 / (1 + EXP(8 - 1.1 * amount))) >= 0.8", fails},
		{"AVG(1 / (1 + EXP(-30.5 + amount))) >= 0.8", passes},
		{"AVG(1 / (1 + EXP(-30.5 + amount))) >= 1", refused},
		{"AVG(ROUND((1 / (1 + EXP(5 - amount)))::numeric, 8)) >= 0.8", fails},
		{"SUM(1.0 / (amount + 5)) >= 0.5 * SUM(2.0 / (amount + 5))", passes},
	} {
		if got := countOfOnePatient(c.test); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", c.test, got, c.want)
		}
	}
}

func TestASmallQuotientByAMeanIsNotTakenForZero(t *testing.T) {
	t.Parallel()
	const sql = "SELECT COUNT(*) FROM (SELECT 1 FROM drugs GROUP BY patient_id HAVING MIN(amount) / NULLIF(AVG((amount - 1) * 5000), 0) / 1000 > 0) t"
	if refusal := compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 100, 1), []string{sql})[0]; refusal != nil {
		t.Error(refusal)
	}
}

func TestAnOuterQueryCountsNoGroupThatWhereRulesOut(t *testing.T) {
	for _, c := range []struct {
		key, where string
		groups     int
	}{
		{"day", "EXTRACT(dow FROM day) = 0", 17},
		{"date_trunc('month', day)", "EXTRACT(month FROM day) IN (11, 3)", 2},
		{"COALESCE(end_day, day)", "COALESCE(end_day, day) BETWEEN '2027-01-01' AND '2027-01-31'", 31},
		{"(amount > 5)::int + (code = 'a')::int", "(amount > 5)::int + (code = 'a')::int = 1", 1},
		{"COALESCE(end_day, day)", "COALESCE(end_day, day) < DATE '2026-11-01' + INTERVAL '1 month'", 21},
		{"date_trunc('month', day)", "EXTRACT(month FROM AGE(DATE '2027-03-31', date_trunc('month', day))) < 2", 2},
		{"code, day", "(code, day) IN (('a', '2027-01-01'), ('b', '2027-01-02'))", 2},
		{"EXTRACT(day FROM COALESCE(end_day, day))::int", "EXTRACT(day FROM COALESCE(end_day, day)) / 2 <= 2", 4},
		{"NULLIF(code, 'a')", "NULLIF(code, 'a') = 'b'", 1},
		{"(end_day - day) / 30", "end_day - day BETWEEN 30 AND 89", 2},
		{"(end_day - day) / 30 * 30 || '+'", "COALESCE(end_day - day, 30) IN (30, 90)", 3},
		{"FLOOR(date_part('month', AGE(end_day, day)) / 2) * 2", "date_part('month', AGE(end_day, day)) BETWEEN 2 AND 3", 1},
		{"CASE WHEN end_day - day < 3 THEN 'short' WHEN end_day - day < 9 THEN 'usual' ELSE 'long' END", "end_day - day >= 3", 2},
	} {
		for _, source := range []string{"visits", "visits JOIN (SELECT DISTINCT patient_id FROM drugs) d USING (patient_id)"} {
			sql := fmt.Sprintf("SELECT COUNT(*), SUM(n) FROM (SELECT %s, COUNT(*) n FROM %s WHERE %s GROUP BY %[1]s) t", c.key, source, c.where)
			if got := runExactly(planWard(sql, Limits{}), ward, make(cohort.Memory, len(ward.Tables))).Rows[0][0]; got != float64(c.groups) {
				t.Errorf("%s: got %v", sql, got)
			}
		}
	}
}

func TestAnOuterQueryCountsNoBandOfAPlainScanThatWhereRulesOut(t *testing.T) {
	data := clinicData(7, 1)
	plan := data.plan(t, "SELECT COUNT(*), SUM(n) FROM (SELECT (age + stay) / 10, COUNT(*) n FROM visits WHERE age + stay BETWEEN 30 AND 49 GROUP BY 1) t", hugeRho)
	if got := clinic.DecodeAnswer(plan.ReleaseParts(data.scanParts(plan), privacy.Seed{}, nil)).Rows[0][0]; got != 2.0 {
		t.Errorf("got %v bands", got)
	}
}

func TestAFloatOf17DigitsIsRoundedOnce(t *testing.T) {
	t.Parallel()
	var queries []string
	for _, test := range []string{"amount >= %s::float", "amount >= '%s'::float8", "amount::float >= %s", "-amount::float <= -%s", "amount::float >= '%s'"} {
		for _, source := range []string{"visits", "(SELECT MAX(amount) amount FROM visits GROUP BY patient_id) t"} {
			queries = append(queries, "SELECT COUNT(*) FROM "+source+" WHERE "+fmt.Sprintf(test, "37.300000000000004"))
		}
	}
	requireAnswers(t, ward, wardDays, cohort.Memory{{{Day: wardDays.First, Codes: []uint32{0, 373, 0, 0}}}, nil, nil}, queries)
	wantOutdated(t, must(Parse(queries[0])), ward)
}

func TestAComputedNumberOf17DigitsIsRoundedOnce(t *testing.T) {
	t.Parallel()
	var queries []string
	for _, tail := range []string{
		" WHERE amount::float >= CASE WHEN code = 'c' THEN 37.300000000000004 ELSE 37 END",
		" WHERE 100000.0::float >= CASE WHEN code = 'c' THEN 100000.00000000001 ELSE 37 END",
		" WHERE amount::float >= 37.3 + 4e-15",
		" WHERE amount::float IN (37.300000000000004, 36)",
		" WHERE amount::float IN ('37.300000000000004', 36)",
		" WHERE amount::float IN (37.3 + 4e-15, 36)",
		" WHERE (amount + 4e-15)::float <= 37.3",
		", (VALUES (37.300000000000004)) v(least) WHERE amount::float >= v.least",
		" JOIN (VALUES ('c', 37.300000000000004), ('a', 37)) v(code, least) USING (code) WHERE amount::float >= v.least",
	} {
		queries = append(queries, "SELECT COUNT(*) FROM visits"+tail)
		wantOutdated(t, must(Parse(queries[len(queries)-1])), ward)
	}
	requireAnswers(t, ward, wardDays, cohort.Memory{{{Day: wardDays.First, Codes: []uint32{0, 373, 0, 0}}}, nil, nil}, queries)
}

func TestAQuotedTruthInAnAggregateIsRefused(t *testing.T) {
	if got := countOfOnePatient("BOOL_OR('true')"); !strings.Contains(got, "without quotes") {
		t.Error(got)
	}
}

func TestALongIDThatNoiseChoosesIsNotShownRounded(t *testing.T) {
	const common = " FROM concepts, (SELECT COUNT(*) n FROM labs) t WHERE n > 100"
	for item, refused := range map[string]bool{"MAX(id)": true, "COALESCE(MAX(id), 0)": true, "MAX(id::text)": false, "SUM(n) * 1000000": false} {
		if _, err := Prepare(must(Parse("SELECT "+item+common)), withLongIntegers("900000000000207008", "7"), wardDays, hugeRho); refused != (err != nil) {
			t.Errorf("%s: got %v", item, err)
		}
	}
}

func TestEachPartHasTheDaysThatItsChargedJobWillFind(t *testing.T) {
	const sql = `SELECT COUNT(*) FROM labs a WHERE day BETWEEN '2026-12-05' AND '2027-02-10'
		AND NOT EXISTS (SELECT FROM drugs WHERE patient_id = a.patient_id AND day > a.day AND (day < '2026-12-01' OR amount > 30))
		UNION ALL SELECT COUNT(*) FROM labs WHERE day >= '2026-12-05'`
	plan := planWard(sql, Limits{})
	charged, err := PrepareCharged(must(Parse(sql)), ward, Charge{Sampler: Sampler, Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost, Slice: plan.Slice})
	if err != nil || charged.Hash() != plan.Hash() {
		t.Errorf("another plan once it is charged: %v", err)
	}
}
