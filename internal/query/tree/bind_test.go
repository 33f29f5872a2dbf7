package tree

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

var health = synth.HealthSchema()

// bind also returns the steps that it took.
func bind(sql string) (q *Query, steps int, err error) {
	statement, err := syntax.Parse(sql)
	if err != nil {
		return nil, 0, err
	}
	defer syntax.Catch(sql, &err)
	count := func(more int) { steps += more }
	if q = Bind(statement, health, &expr.Rules{Sampler: expr.NewestSampler}, count); q.Outer != nil {
		q.Compile(func(*Aggregate) int { return 1500 }, count)
	}
	return q, steps, nil
}

func TestSpellingsOfOneQuestionHaveOneNormalForm(t *testing.T) {
	expand := strings.NewReplacer("$old", "SELECT COUNT(DISTINCT v.patient_id) FROM visits v", "$tested", "SELECT patient_id FROM labs WHERE test = 'T0001'").Replace
	seen := map[string]string{}
	for _, spellings := range [][]string{{
		"$old WHERE age > 64 AND patient_id IN ($tested)",
		"$old WHERE patient_id = ANY ($tested GROUP BY 1) AND 64 < age",
		"$old WHERE EXISTS (SELECT 1 FROM labs l WHERE test = 'T0001' AND l.patient_id = v.patient_id LIMIT 1) AND age > 64",
		"$old JOIN labs USING (patient_id) WHERE age > 64 AND test = 'T0001'",
		"SELECT COUNT(DISTINCT l.patient_id) FROM visits v, health.labs l WHERE l.patient_id = v.patient_id AND age > 64 AND test = 'T0001'",
		"WITH t AS ($tested) $old LEFT JOIN t ON t.patient_id = v.patient_id WHERE t.patient_id IS NOT NULL AND age > 64",
		"SELECT COUNT(*) FROM (SELECT patient_id FROM visits WHERE age > 64 INTERSECT $tested) t",
	}, {
		"$old WHERE patient_id NOT IN ($tested)",
		"$old WHERE patient_id <> ALL ($tested)",
		"$old WHERE NOT EXISTS ($tested AND patient_id = v.patient_id)",
		"$old LEFT JOIN labs l ON l.patient_id = v.patient_id AND test = 'T0001' WHERE l.patient_id IS NULL",
		"SELECT COUNT(*) FROM (SELECT patient_id FROM visits EXCEPT $tested) t",
	}, {
		"$old WHERE patient_id NOT IN (SELECT patient_id FROM labs FULL JOIN prescriptions USING (patient_id))",
		"$old WHERE NOT EXISTS (SELECT FROM labs FULL JOIN prescriptions USING (patient_id) WHERE patient_id = v.patient_id)",
	}, {
		"SELECT sex, COUNT(*) FROM visits WHERE patient_id IN ($tested) GROUP BY 1",
		"SELECT sex, COUNT(*) FROM visits JOIN (SELECT DISTINCT * FROM ($tested) t) t USING (patient_id) GROUP BY sex",
		"SELECT v.sex, COUNT(*) FROM ($tested GROUP BY 1) t NATURAL JOIN visits v GROUP BY 1",
	}, {
		"SELECT sex, COUNT(*) FROM visits JOIN ($tested) t USING (patient_id) GROUP BY sex",
	}, {
		"SELECT AVG(value) FROM (SELECT DISTINCT ON (patient_id) * FROM labs ORDER BY patient_id, lab_date DESC) t",
		"SELECT AVG(value) FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY lab_date DESC) r FROM labs) t WHERE r = 1",
	}, {
		"SELECT AVG(value) FROM (SELECT DISTINCT ON (patient_id) * FROM labs ORDER BY patient_id, lab_date) t",
	}, {
		"SELECT COUNT(*) FROM visits WHERE diagnosis IN (SELECT code FROM codes WHERE chapter = 'E')",
		"SELECT COUNT(*) FROM visits WHERE EXISTS (SELECT FROM codes WHERE chapter = 'E' AND code = diagnosis)",
		"SELECT COUNT(*) FROM codes JOIN visits ON code = diagnosis WHERE code LIKE 'E%'",
	}, {
		"SELECT COUNT(*) FROM visits WHERE diagnosis IN (SELECT code FROM codes WHERE chapter = 'F')",
	}, {
		"SELECT COUNT(*) AS n FROM visits WHERE diagnosis IN (SELECT code FROM codes WHERE chapter = 'F')",
	}} {
		for i, sql := range spellings {
			q, _, err := bind(expand(sql))
			if err != nil {
				t.Fatalf("%s: %v", sql, err)
			}
			if i == 0 && seen[q.String()] == "" {
				seen[q.String()] = sql
			}
			if seen[q.String()] != spellings[0] {
				t.Errorf("%s\nis %v\nwhich is the form of %q", sql, q, seen[q.String()])
			}
		}
	}
}

func TestAJoinToBandsIsPlainOnlyIfTheyDoNotOverlap(t *testing.T) {
	const months = "generate_series(DATE '2024-01-01', DATE '2026-12-01', INTERVAL '1 month') b ON visit_date >= b AND visit_date "
	for join, plain := range map[string]bool{
		months + "< b + INTERVAL '1 month'": true, months + "<= b + INTERVAL '1 month'": false,
		"(VALUES (0), (10)) t(b) ON cost BETWEEN b AND b + 9.99": true, "(VALUES (0), (10)) t(b) ON cost BETWEEN b AND b + 10": false,
		"(VALUES ('R0%'), ('R1%')) t(b) ON region LIKE b": true, "(VALUES ('R0%'), ('%1')) t(b) ON region LIKE b": false,
	} {
		if q, _, err := bind("SELECT b, COUNT(*) FROM visits JOIN " + join + " GROUP BY b"); err != nil || q.Aggregates[0].IsPlain() != plain {
			t.Errorf("%s: got %v, %v", join, q, err)
		}
	}
}

func TestRefusalsPointAtThePlaceAndSayWhatToWrite(t *testing.T) {
	const counts = "(SELECT sex, COUNT(*) n FROM visits GROUP BY 1)"
	for _, c := range []struct{ sql, code, advice string }{ // ▸ marks the place
		{"SELECT ▸patient_id, COUNT(*) FROM visits GROUP BY 1", syntax.RawRows, "not by the patient"},
		{"SELECT COUNT(*) FROM (SELECT DISTINCT ▸diagnosis FROM visits) t", syntax.RawRows, "test COUNT(*)"},
		{"SELECT COUNT(*) FROM (SELECT ▸sex, COUNT(*) FROM visits GROUP BY 1) t", syntax.RawRows, "test COUNT(*)"},
		{"SELECT COUNT(*) FROM visits WHERE cost > ▸(SELECT AVG(cost) FROM visits)", syntax.Subquery, "write its value"},
		{"SELECT SUM(n) FROM (SELECT COUNT(*) n FROM labs ▸UNION ALL SELECT age FROM visits) t", syntax.Subquery, "all patients"},
		{"SELECT COUNT(*) FROM (SELECT patient_id FROM labs UNION SELECT ▸sex FROM visits) t", syntax.ProtectedColumn, "same order"},
		{"SELECT AVG(▸(SELECT value FROM labs l WHERE l.patient_id = v.patient_id)) FROM visits v", syntax.Subquery, "LIMIT 1"},
		{"SELECT COUNT(*) FROM visits WHERE diagnosis = ▸(SELECT code FROM codes)", syntax.Subquery, "LIMIT 1"},
		{"SELECT COUNT(DISTINCT ▸patient_id) FROM visits v JOIN labs l ON l.patient_id = v.patient_id", syntax.AmbiguousName, "its table"},
		{"SELECT COUNT(*) FROM visits JOIN ▸visits USING (patient_id)", syntax.AmbiguousName, "alias"},
		{"SELECT COUNT(*) FROM visits v, (SELECT ▸v.age) t", syntax.UnknownColumn, "not in FROM"},
		{"SELECT ▸MAX(code) FROM codes LEFT JOIN visits ON code = diagnosis", syntax.Unsupported, "only on public"},
		{"SELECT SUM(▸(SELECT COUNT(*) FROM codes WHERE code = diagnosis)) FROM visits", syntax.Subquery, "GROUP BY"},
		{"SELECT COUNT(*) FROM ▸other.visits", syntax.UnknownDataset, "labs"},
		{"SELECT COUNT(*) FROM visits WHERE ▸LAG(age) OVER (PARTITION BY patient_id) > 1", syntax.Misplaced, "subquery"},
		{"SELECT COUNT(*) FROM visits, generate_series(1, ▸age)", syntax.Unsupported, "BETWEEN"},
		{"WITH ▸RECURSIVE t AS (SELECT 1) SELECT COUNT(*) FROM visits", syntax.Unsupported, "generate_series"},
		{"SELECT (SELECT b.n FROM " + counts + " b WHERE b.sex < a.sex ORDER BY b.n LIMIT 1) FROM (SELECT ▸sex, SUM(age) FROM visits GROUP BY 1) a ORDER BY a.sum", syntax.Subquery, "window"},
		{"SELECT a.n - b.n FROM " + counts + " a▸, " + counts + " b", syntax.TooLarge, "equal columns"},
	} {
		before, after, _ := strings.Cut(c.sql, "▸")
		_, _, err := bind(before + after)
		if refusal, ok := errors.AsType[*syntax.Error](err); !ok || refusal.Code != c.code || refusal.Position != len(before)+1 || !strings.Contains(refusal.Message, c.advice) {
			t.Errorf("%s: got %#v, want %s with %q", c.sql, err, c.code, c.advice)
		}
	}
}

// chain returns WITH queries, each of which reads the one before as $.
func chain(first, next string, count int) string {
	var sql strings.Builder
	sql.WriteString("WITH t0 AS (" + first + ")")
	for i := range count {
		fmt.Fprintf(&sql, ", t%d AS (%s)", i+1, strings.ReplaceAll(next, "$", fmt.Sprint("t", i)))
	}
	return fmt.Sprintf("%s SELECT SUM(x) FROM t%d, labs", &sql, count)
}

var explosive = map[string]string{
	"tables":      chain("SELECT age x FROM visits", "SELECT a.x FROM $ a, $ b", 60),
	"unions":      chain("SELECT age x FROM visits", "SELECT * FROM $ UNION SELECT * FROM $", 60),
	"expressions": chain("SELECT age x FROM visits", "SELECT x + x x FROM $", 60),
	"padding":     chain("SELECT age x FROM visits", "SELECT b.x FROM (SELECT 1) a LEFT JOIN (SELECT x + x x FROM $) b ON TRUE WHERE x > 0", 60),
	"keys":        chain("SELECT patient_id p, age x FROM visits", "SELECT DISTINCT p, x + x x FROM $ WHERE x > 0", 60),
	"subqueries":  chain("SELECT age x FROM visits", "SELECT (age IN (SELECT x FROM $))::int x FROM visits", 60),
	"cubes":       chain("SELECT 1 x", "SELECT MAX(x) x FROM $ GROUP BY CUBE (x, x, x, x)", 60),
	"text":        chain("SELECT 'ab' y, 1 x", "SELECT DISTINCT y || y y, x FROM $", 60),
	"products":    chain("SELECT x FROM generate_series(1, 30000) x", "SELECT a.x FROM $ a, $ b", 3),
	"pairs":       chain("SELECT 1 x FROM codes a JOIN codes b USING (chapter)", "", 0),
	"filters":     "SELECT COUNT(*) FROM visits WHERE " + strings.Repeat("diagnosis IN (SELECT code FROM codes WHERE code LIKE '%1%') AND ", 500) + "TRUE",
	"sorts":       "SELECT COUNT(*) FROM visits WHERE " + strings.Repeat("diagnosis IN (SELECT MAX(code) FROM codes GROUP BY is_chronic) AND ", 500) + "TRUE",
	"joins":       "SELECT COUNT(*) FROM visits v WHERE " + strings.Repeat("EXISTS (SELECT FROM labs WHERE patient_id = v.patient_id) AND ", 490) + "TRUE",
	"shared":      "SELECT COUNT(*) FROM visits, labs WHERE " + strings.Repeat("(", 28) + "TRUE" + strings.Repeat(") BETWEEN TRUE AND TRUE", 28),
}

func TestExplosiveStatementsAreRefusedWithinTheLimits(t *testing.T) {
	for name, sql := range explosive {
		_, steps, err := bind(sql)
		refusal, ok := errors.AsType[*syntax.Error](err)
		if !ok || refusal.Code != syntax.TooComplex && refusal.Code != syntax.TooLarge || steps > maxTerms+maxSteps+stepsPerLookupRow*health.Lookups[0].Len() {
			t.Errorf("%s: got %v after %d steps", name, err, steps)
		}
	}
}

func BenchmarkExplosiveStatements(b *testing.B) {
	for name, sql := range explosive {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				_, _, _ = bind(sql)
			}
		})
	}
}

func TestAJoinWhoseRowsCanMatchTwiceIsNoTestOfExistence(t *testing.T) {
	const days = "(SELECT DISTINCT patient_id, visit_date FROM visits) days"
	for _, side := range []string{
		"(SELECT *, LAG(visit_date) OVER (PARTITION BY patient_id ORDER BY visit_date) other FROM " + days + ") t WHERE visit_date = other + 1",
		"(SELECT *, MAX(visit_date) OVER (PARTITION BY patient_id ORDER BY visit_date) other FROM " + days + ") t WHERE other = visit_date",
	} {
		joined, _, err := bind("SELECT COUNT(*) FROM labs JOIN (SELECT patient_id FROM " + side + ") s USING (patient_id)")
		tested, _, otherErr := bind("SELECT COUNT(*) FROM labs WHERE patient_id IN (SELECT patient_id FROM " + side + ")")
		if err = errors.Join(err, otherErr); err != nil {
			t.Fatal(err)
		}
		if joined.String() == tested.String() {
			t.Errorf("a join to %s counts each row once:\n%v", side, joined)
		}
	}
}
