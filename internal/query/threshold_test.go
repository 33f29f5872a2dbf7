//go:build unix

package query

import (
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/testing/postgrestest"
)

// In these phrases, [x] is a value that is about to meet a threshold, and # follows a dividend. Ration sees neither mark. PostgreSQL rounds
// its own quotients, so it is told to divide to 80 places and to round to 50 at a threshold, which gives what exact arithmetic does.
var (
	forRation   = strings.NewReplacer("[", "(", "]", ")", "#", "::numeric")
	forPostgres = strings.NewReplacer("[", "ROUND((", "]", ")::numeric, 50)", "#", "::numeric(120, 80)", "NULLIF", "null_at")
)

var thresholdPhrases = map[string][]string{
	"figure": {
		"AVG(amount#)", "AVG(amount#)", "AVG((code = 'a')::int#)", "AVG((amount - 2)#)", "AVG((amount * 30000)#)", "SUM(amount)# / COUNT(*)", "MIN(amount)# / MAX(amount)",
		"AVG(amount#) FILTER (WHERE code = 'a')", "MAX(2# / amount)", "MIN((amount - 3)# / (amount + 1))", "SUM(1# / amount)", "AVG(2# / amount)",
	},
	"each": {"(SELECT patient_id, {figure} x, {figure} y, MAX(amount)::bigint n FROM drugs GROUP BY 1)"},
	"patients": {
		"{each} t", "{each} t", "{each} t",
		"(SELECT a.x, b.y, a.n FROM {each} a JOIN {each} b USING (patient_id)) t",
		"(SELECT b.x, a.y, a.n FROM {each} a LEFT JOIN {each} b ON a.patient_id = b.patient_id AND b.n > 2) t",
		"(SELECT x, LAG(x) OVER (PARTITION BY patient_id ORDER BY code) y, n FROM (SELECT patient_id, code, {figure} x, COUNT(*) n FROM drugs GROUP BY 1, 2) s) t",
		"(SELECT MAX(x) x, MIN(x) y, COUNT(*) n FROM (SELECT patient_id, {figure} x FROM drugs GROUP BY patient_id, code) s GROUP BY patient_id) t",
		"({each} UNION ALL {each}) t",
	},
	"constant": {"0", "1", "1", "2", "3", "0.5", "1.5", "(1# / 3)", "(4# / 3)", "(-1)"},
	"factor":   {"2", "3", "3", "6", "12", "0.75", "(-3)", "3000000", "n"},
	"leaf":     {"x", "x", "y", "y", "n"},
	"term": {
		"{leaf}", "({factor} * {term})", "({factor} * {term})", "({term} + {term})", "({term} - {term})", "({constant} - {term})", "({term} * {term})",
		"({term}# / NULLIF({term}, 0))", "({term}# / {factor})", "COALESCE({term}, {constant})", "LEAST({term}, {term})", "GREATEST({term}, {constant})", "ABS({term})",
		"CASE WHEN n > 2 THEN {term} ELSE {term} END",
	},
	"compare": {"<", "<=", "=", ">=", ">", "<>"},
	"step": {
		"FLOOR([{term}])", "CEIL([{term}])", "ROUND([{term}]#)", "ROUND([{term}]#, 1) * 10", "TRUNC([LEAST(GREATEST({term}, -9), 9)])", "SIGN([{term}])",
		"[{term}]::bigint",
	},
	"test": {
		"[{term}] {compare} [{constant}]", "[{term}] {compare} [{constant}]", "[{term}] {compare} [{term}]", "({step})::bigint % 2 = 0", "{step} {compare} 1",
		"[{term}] IN (1, 2, 0.5)", "[{term}] % 1 = 0",
	},
	"question": {"SELECT COUNT(*) FROM {patients} WHERE {test}", "SELECT {test}, COUNT(*) FROM {patients} GROUP BY 1"},
}

// closePhrases have functions, and constants that lie within a billionth of what many patients have.
var closePhrases = func() map[string][]string {
	phrases := maps.Clone(thresholdPhrases)
	phrases["ofRow"] = []string{
		"(1# / amount)", "(2# / (amount + 1))", "LN(amount#)", "SQRT(amount#)", "LOG(amount#)", "POWER(amount#, -0.5)", "EXP(amount# / -3)", "(1 / (1 + EXP(3 - amount# / 2)))",
		"(LN(amount#) * (1 + (code = 'a')::int))", "(amount / SQRT(amount# + (code = 'a')::int))", "(SQRT(amount#) * SQRT(amount# + (code = 'a')::int))",
		"((amount - 2) / (amount * SQRT(amount# + 1)))", "LN(1 + SQRT(amount# + (code = 'a')::int))",
	}
	phrases["figure"] = []string{"SUM({ofRow})", "AVG({ofRow})", "MAX({ofRow})", "MIN({ofRow})", "AVG({ofRow}) FILTER (WHERE code = 'a')", "AVG(amount#)"}
	phrases["patients"] = append(slices.Clone(phrases["patients"]),
		"(SELECT {ofRow} x, {ofRow} y, amount::bigint n FROM drugs JOIN (SELECT DISTINCT patient_id FROM drugs) d USING (patient_id)) t",
		"(SELECT x, MAX(y) y, COUNT(*) n FROM (SELECT patient_id, LN(amount#) x, {ofRow} y FROM drugs) s GROUP BY patient_id, x) t",
		"(SELECT SUM({ofRow}) OVER w x, AVG({ofRow}) OVER w y, amount::bigint n FROM drugs WINDOW w AS (PARTITION BY patient_id ORDER BY day)) t",
		"(SELECT (SELECT {figure} FROM drugs WHERE patient_id = d.patient_id AND day < d.day) x, 1# / amount y, amount::bigint n FROM drugs d) t",
		"(SELECT x, v.y, n FROM {each} e JOIN (VALUES (1, 0.3333333333), (2, 0.69314718056), (2, 0.5), (3, 1.41421356237)) v(k, y) ON k <= n) t",
	)
	phrases["constant"] = []string{
		"0", "1", "2", "0.5", "(1# / 3)", "0.333333333", "0.666666667", "0.693147181", "0.69314718", "1.414213562", "1.414213563", "0.707106781", "1.098612289", "0.301029996", "1.732050808",
	}
	phrases["factor"] = []string{"2", "3", "6", "0.75", "(-3)", "1000", "n"}
	phrases["step"] = append(slices.Clone(phrases["step"]), "ROUND([{term}]#, 8) * 1e8")
	phrases["test"] = append(slices.Clone(phrases["test"]), "[{leaf}] {compare} [{constant}]", "[{leaf}] {compare} [{constant}]")
	return phrases
}()

// phraseOf writes a random phrase, in which a term that lies too deep is a leaf.
func phraseOf(grammar map[string][]string, random *rand.Rand, name string, depth int) (text string) {
	if name == "term" {
		if depth--; depth < 0 {
			name = "leaf"
		}
	}
	forms := grammar[name]
	for rest := forms[random.IntN(len(forms))]; rest != ""; {
		before, after, found := strings.Cut(rest, "{")
		name, rest, _ = strings.Cut(after, "}")
		if text += before; found {
			text += phraseOf(grammar, random, name, depth)
		}
	}
	return text
}

// patientsOnThresholds have a few small amounts each, so that many of their quotients are halves, thirds or whole.
func patientsOnThresholds(seed uint64) cohort.Memory {
	rows, random := make(cohort.Memory, len(ward.Tables)), rand.New(rand.NewPCG(seed, 11))
	for patient := range uint32(120) {
		for i := range []int{1, 2, 3, 3, 3, 6}[random.IntN(6)] {
			amount := []uint32{1, 1, 2, 2, 3, 3, 4, 6, 30}[random.IntN(9)]
			rows[1] = append(rows[1], cohort.Row{Patient: patient, Day: wardDays.First + day.Day(20*i), Codes: []uint32{random.Uint32N(2), amount - 1, 0}})
		}
	}
	return rows
}

func TestRandomThresholdsAgreeWithPostgreSQL(t *testing.T) {
	t.Parallel()
	compareThresholds(t, thresholdPhrases, 3)
}

func TestRandomCloseThresholdsAgreeWithPostgreSQL(t *testing.T) {
	t.Parallel()
	compareThresholds(t, closePhrases, 2)
}

func compareThresholds(t *testing.T, grammar map[string][]string, deepest uint64) {
	var queries []string
	for i := range *postgresQueries / 5 {
		queries = append(queries, phraseOf(grammar, rand.New(rand.NewPCG(*postgresSeed+i, 12)), "question", 1+int(i%deepest)))
	}
	rows, outcomes := patientsOnThresholds(*postgresSeed), map[string]int{}
	const nullAt = "CREATE FUNCTION null_at(x numeric, y numeric) RETURNS numeric IMMUTABLE RETURN CASE WHEN ROUND(x, 50) <> y THEN x END;"
	script := scriptToLoad(ward, wardDays, rows) + nullAt + forPostgres.Replace(strings.Join(append(queries, ""), ";\n\\echo ====\n"))
	outputs := strings.Split(postgrestest.Start(t, 0).Run(script), "====\n")
	for i, marked := range queries {
		sql := forRation.Replace(marked)
		err := compareAnswers(ward, wardDays, rows, sql, outputs[i])
		if refusal, refused := errors.AsType[*Error](err); err == nil {
			outcomes["compared"]++
			wantSameProgramUnlessMended(t, sql)
		} else if refused && (refusal.Code == syntax.TooComplex || refusal.Code == syntax.NoRows) {
			outcomes[refusal.Code]++
		} else if refused && (refusal.Code == syntax.TooSlow || strings.Contains(refusal.Message, "more than 18 digits")) {
			outcomes["too large"]++
		} else {
			t.Errorf("%v: %s", err, sql)
		}
	}
	if t.Log(outcomes); outcomes["compared"] < len(queries)*3/4 || outcomes["too large"] > len(queries)/400 {
		t.Error("too few queries were compared")
	}
}

// wantSameProgramUnlessMended checks that an answer of sampler 4 is reused only if its program is the one that runs today.
func wantSameProgramUnlessMended(t *testing.T, sql string) {
	today := must(Prepare(must(Parse(sql)), ward, wardDays, hugeRho))
	older, err := Prepare(must(Parse(sql)).Under(expr.Sampler050), ward, wardDays, hugeRho)
	if err != nil {
		return
	}
	if isReused := older.Fingerprint == today.Fingerprint; isReused == (older.IsOutdated() || hasStrays(today)) || isReused && !reflect.DeepEqual(older.Program, today.Program) {
		t.Errorf("an answer of sampler 4 is reused wrongly, or not at all: %s", sql)
	}
}

// countPassing counts those of patientsOnThresholds whose drugs pass a test.
func countPassing(test string) (float64, error) {
	plan, err := Prepare(must(Parse("SELECT COUNT(*) FROM (SELECT 1 FROM drugs GROUP BY patient_id HAVING "+test+") t")), ward, wardDays, hugeRho)
	if err != nil {
		return 0, err
	}
	return runExactly(plan, ward, patientsOnThresholds(1)).Rows[0][0].(float64), nil
}

// Each constant lies a little above LN(2), as 0.7 does, but so near that a computed float can't be told from it.
func TestAThresholdWithMoreDigitsThanAFunctionKeepsIsExactOrRefused(t *testing.T) {
	want := must(countPassing("SUM(LN(amount)) < 0.7"))
	for test, mayBeRefused := range map[string]bool{
		"SUM(LN(amount)) < 0.69314718056":                       false,
		"SUM(LN(amount)) < 0.69314718055995":                    true,
		"SUM(LN(amount)) < 0.693147180559945309418":             true,
		"SUM(LN(amount)) < '0.69314718055995'::float":           true,
		"SUM(LN(amount)) - 0.69314718055995 < 0":                true,
		"SUM(LN(amount)) * 1e6 < 693147.18055995":               true,
		"SUM(LN(amount)) * 1.44269504088896 < 1":                true,
		"FLOOR(SUM(LN(amount)) / 0.69314718055995) < 1":         true,
		"SUM(LN(amount)) + 1000000 < 1000000.693147181":         true,
		"SUM(LN(amount)) < 0.693147181":                         false,
		"SUM(LN(amount)) < LN(2 + 1e-14::float)":                true,
		"SUM(LN(amount)) < LN(2) * (1 + POWER(10::float, -14))": true,
		"SUM(LN(amount)) - 1e-14 < LN(2)":                       true,
		"SUM(LN(amount)) <= LN(2)":                              false,
		"SUM(LN(amount)) + 10000000 < 10000000.70000000":        false,
	} {
		if got, err := countPassing(test); err == nil && got != want || err != nil && !mayBeRefused {
			t.Errorf("%s counts %v, and not %v: %v", test, got, want, err)
		}
	}
}

func TestKnownAComputedFloatTiesWithOneThatIsVeryNear(t *testing.T) {
	if got, err := countPassing("SUM(LN(amount)) < LN(2) * EXP(1e-14::float)"); err != nil || got == must(countPassing("SUM(LN(amount)) < 0.7")) {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: two computed floats count as equal if they agree in 12 to 14 digits")
}
