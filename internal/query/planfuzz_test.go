//go:build unix

package query

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

// An edit replaces one match of its pattern with one of its forms, in which @ stands for the match. Changes of single bytes seldom pass the parser.
var edits = []struct {
	pattern *regexp.Regexp
	forms   string
}{
	{regexp.MustCompile(`\b\d+(\.\d+)?\b`), "0;1;(-1);(-@);NULL;0.5;1e-12;1e18;1e300;@::float;65536;3000000;2147483647;4294967296;9223372036854775807;(-9223372036854775807);37.300000000000004"},
	{regexp.MustCompile(`'\d+-\d+-\d+'`), "'9999-12-31';'0001-01-01';'1970-01-01';'2028-06-30';'2027-03-09';'2026-11-10';NULL"},
	{regexp.MustCompile(`'\d+ \w+'`), "'0 days';'-1 month';'1 day';'9999 years';'3000000 days';'1 year 1 day'"},
	{regexp.MustCompile(`'[a-zA-Z%]+'`), "'';'%';'é';'year';'week';'day';NULL;@ || @"},
	{regexp.MustCompile(`\b(\w+\.)?(amount|age|cost|stay|x|y|n)\b|COUNT\(\*\)`), "(-@);(@ * @);(@ / @);(1.0 / @);(@ % 7);(7 % @);(@ - @);(@ * 1000000007);@::float;@::numeric(3, 1);@::text::int;" +
		"EXP(@);LN(@);SQRT(@);POWER(@, @);POWER(2, @);ROUND(@, -1);ROUND(1.5, @::int);ABS(@);SIGN(@);NULLIF(@, @);COALESCE(@, 1e9);LEAST(@, NULL);WIDTH_BUCKET(@, 0, @, 4);" +
		"(@ > 1)::int;NULL::int;3;CASE WHEN @ > 2 THEN @ END;(SELECT @);(SELECT COUNT(*) FROM chapters);MAX(@);MEDIAN(@);STDDEV(@);SUM(@) OVER (PARTITION BY patient_id)"},
	{regexp.MustCompile(`\b(\w+\.)?(day|start_day|end_day|born|visit_date)\b`), "(@ + 3000000);(@ - 400);(@ + (@ - @));(@ + amount);(@ + INTERVAL '1 month');date_trunc('year', @)::date;" +
		"COALESCE(@, '9999-12-31');LEAST(@, '2026-12-31');GREATEST(@, @ + 1);NULLIF(@, @);NULL::date;DATE '2027-01-01';@::text::date;make_date(EXTRACT(year FROM @)::int, 2, 29);" +
		"(@ + EXTRACT(year FROM AGE(@, DATE '2000-02-29'))::int);LAG(@) OVER (PARTITION BY patient_id ORDER BY @);MIN(@)"},
	{regexp.MustCompile(`\b(\w+\.)?(code|name|sex|diagnosis)\b`), "(@ || @);LEFT(@, -1);SUBSTRING(@, 0, 2);UPPER(@);LENGTH(@)::text;NULLIF(@, 'a');NULL::text;'a'::text;amount::text;MAX(@)"},
	{regexp.MustCompile(` (=|<>|<=?|>=?) `), " = ; <> ; < ; >= ; IS DISTINCT FROM ; IS NOT DISTINCT FROM "},
	{regexp.MustCompile(` [-+*/%] `), " + ; - ; * ; / ; % ; ^ "},
	{regexp.MustCompile(`\b(AND|OR)\b`), "AND;OR;AND NOT;OR NULL OR;AND FALSE AND"},
	{regexp.MustCompile(`\b(SUM|AVG|MIN|MAX)\(`), "SUM(;AVG(;MIN(;MAX(;MEDIAN(;VARIANCE(;COUNT(DISTINCT ;SUM(DISTINCT "},
	{regexp.MustCompile(`((LEFT|FULL) )?JOIN`), "JOIN;LEFT JOIN;RIGHT JOIN;FULL JOIN;@ LATERAL;CROSS JOIN chapters z @;CROSS JOIN generate_series(1, 3) z @"},
	{regexp.MustCompile(`\b(visits|drugs|labs|enrolment|patients|code_sets|chapters)\b`), "visits;labs;enrolment;patients;code_sets;(SELECT * FROM @ LIMIT 0);(SELECT DISTINCT * FROM @);" +
		"(SELECT * FROM @ WHERE FALSE);(SELECT * FROM @ UNION ALL SELECT * FROM @);(SELECT * FROM @ EXCEPT SELECT * FROM @)"},
	{regexp.MustCompile(`GROUP BY \w+(, \w+)*`), ";GROUP BY ();GROUP BY ROLLUP (1);GROUP BY CUBE (1, 2);@ HAVING COUNT(*) > 1;@ ORDER BY 2 DESC LIMIT 1"},
	{regexp.MustCompile(`(?s)^.*$`), "SELECT COUNT(*) FROM (@) o;SELECT DISTINCT * FROM (@) o;(@) UNION (@);WITH o AS (@) SELECT * FROM o, o p;SELECT *, RANK() OVER (ORDER BY m) FROM (@) o;" +
		"SELECT AVG(m), MEDIAN(m) FROM (@) o;SELECT * FROM (@) o FULL JOIN chapters ON key::text = name ORDER BY 1 LIMIT 3"},
}

func edited(sql string, random *rand.Rand) string {
	for {
		edit := edits[random.IntN(len(edits))]
		if places, forms := edit.pattern.FindAllStringIndex(sql, -1), strings.Split(edit.forms, ";"); places != nil {
			at := places[random.IntN(len(places))]
			return sql[:at[0]] + strings.ReplaceAll(forms[random.IntN(len(forms))], "@", sql[at[0]:at[1]]) + sql[at[1]:]
		}
	}
}

// MatchSharedTables is set from outside the package, since package free imports this one.
var MatchSharedTables func(*Plan, *schema.Dataset)

const queryKinds = 7

var clinicWithCodes = clinic.WithLookups(clinic.Visits)

// randomQuery draws a query of events, cohorts, spans or lookups.
func randomQuery(kind uint8, seed uint64) (sql string, _ *schema.Dataset, _ day.Range) {
	dataset, days, random := members, memberDays, rand.New(rand.NewPCG(seed, 13))
	switch kind % queryKinds {
	case 0:
		sql, dataset, days = clinic.RandomQuery(seed), clinicWithCodes, clinic.Days
	case 1:
		sql, dataset, days = clinic.RandomNestedQuery(seed), clinicWithCodes, clinic.Days
	case 2:
		sql, days = randomCohortQuery(seed), wardDays
	case 3:
		sql = randomMemberQuery(seed)
	case 4:
		sql, days = forRation.Replace(phraseOf(thresholdPhrases, random, "question", 2)), wardDays
	case 5:
		sql = phraseOf(openEndPhrases, random, "question", 2)
	default:
		sql = "SELECT c.name AS key, SUM(LENGTH(s.code) * n) AS m FROM chapters c JOIN code_sets s ON s.code = c.code, generate_series(1, 4) n WHERE n > 1 AND s.name <> 'x' GROUP BY 1"
	}
	return sql, dataset, days
}

// FuzzPlanner edits a random query a few times. It must end in a refusal, or in
// a plan that is made again as it was charged, and whose answer is valid JSON of no more than the promised size.
func FuzzPlanner(f *testing.F) {
	for seed := range uint64(10 * queryKinds) {
		f.Add(uint8(seed), seed, []byte{1, 2, 3}[:seed%4])
	}
	memberRows, clinicRows := randomMembers(5, 1), clinicData(7, 1)
	f.Fuzz(func(t *testing.T, kind uint8, seed uint64, changes []byte) {
		sql, dataset, days := randomQuery(kind, seed)
		for i, change := range changes[:len(changes)%5] {
			sql = edited(sql, rand.New(rand.NewPCG(seed, uint64(i)<<8|uint64(change))))
		}
		t.Log(sql)
		isRefused := func(err error) bool {
			if _, isRefusal := errors.AsType[*Error](err); err != nil && !isRefusal {
				t.Fatalf("got %#v", err)
			}
			return err != nil
		}
		statement, err := Parse(sql)
		if isRefused(err) {
			return
		}
		_, err = statement.Describe(dataset)
		if isRefused(err); statement.ReadsOnlyLookups(dataset) {
			if answer, _, err := statement.Browse(dataset); !isRefused(err) && !json.Valid(answer()) {
				t.Fatalf("got %s", answer())
			}
			return
		}
		plan, err := Prepare(statement, dataset, days, []privacy.Ask{{Rho: "0.5"}, {Epsilon: "0.5"}, {Error: "5000"}}[seed%3])
		if isRefused(err) {
			return
		}
		charged, err := PrepareCharged(statement, dataset, Charge{Sampler: Sampler, Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost, Slice: plan.Slice})
		if err != nil || charged.Hash() != plan.Hash() {
			t.Fatalf("another plan once it is charged: %v", err)
		}
		if MatchSharedTables(plan, dataset); plan.Cells >= 5000 {
			return
		}
		var text []byte
		if dataset == members {
			text = plan.ReleaseParts(runParts(plan, members, memberRows), privacy.Seed{}, nil)
		} else {
			text = plan.ReleaseParts(clinicRows.scanParts(plan), privacy.Seed{}, nil)
		}
		if !json.Valid(text) || int64(len(text)) > plan.Work.AnswerBytes {
			t.Fatalf("got %s", text)
		}
	})
}
