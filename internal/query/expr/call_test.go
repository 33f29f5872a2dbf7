package expr

import (
	"testing"

	"ration/internal/query/syntax"
)

// These pin the corners of PostgreSQL's meanings, for machines without one.
func TestCornersOfFunctions(t *testing.T) {
	for sql, want := range map[string]string{
		"-7 / 2": "-3", "-7 % 2": "-1", "7 / 2.0 * 2 = 7": "true", "FLOOR(7 / 2) / 2": "1.5", "2 ^ -1": "0.5",
		"ROUND(2.5)": "3", "ROUND(-2.5)": "-3", "ROUND(2.5::float)": "2", "ROUND(2.675, 2)": "2.68", "ROUND(1250, -2)": "1300", "2.5::int": "3", "1.50 * 2": "3.00",
		"FLOOR(LOG(1000))": "3", "WIDTH_BUCKET(100, 0, 100, 10)": "11", "GREATEST(NULL, 1, 2)": "2", "1 IN (2, NULL)": "NULL", "NULL AND false": "false",
		"SUBSTR('héllo', 0, 3)": "hé", "LEFT('abc', -1)": "ab", "RIGHT('abc', -1)": "bc", "UPPER('aé')": "Aé", "'Z' < 'a'": "true", "CONCAT('a', NULL, true)": "at",
		`'a_b' LIKE '%\_%'`: "true", `'aab' LIKE '%\_%'`: "false", "'é' LIKE '_'": "true", "'abab' LIKE '%ab'": "true",
		"DATE '2024-03-31' - INTERVAL '1 month'": "2024-02-29", "date_trunc('week', DATE '1969-12-31')": "1969-12-29", `to_char(DATE '2027-01-01', 'IYYY-"W"IW')`: "2026-W53",
		"(38.0::float - 36.6)::numeric >= 1.4": "true", "ROUND((23::float / 40)::numeric, 2)": "0.58", "ROUND(23::float / 40, 2)": "0.58",
		"38.0 * POWER(10.0, -1) = 3.8": "true", "FLOOR(POWER(25, 1.5))": "125", "FLOOR(25::float ^ 1.5)": "125", "FLOOR(1.1 ^ 9 * 1e9)": "2357947691",
		"FLOOR(SQRT(0.0049) * 100)": "7", "LOG(1000.0) * 0.1 = 0.3": "true", "1.1::float ^ 2 = 1.21": "false",
		"9999999990000001": "9999999990000001", "CONCAT(999999999999.000001)": "999999999999.000001", "SUBSTR('E11', '2')": "11", "SUBSTRING('E11' FOR '2')": "E1",
		// Errors in PostgreSQL.
		"1 / 0": "NULL", "1.5 % 0": "NULL", "SQRT(-1::float)": "NULL", "LN(0)": "NULL", "EXP(1000::float)": "NULL", "DATE '9999-12-31' + 1": "NULL",
	} {
		statement, err := syntax.Parse("SELECT COALESCE((" + sql + ")::text, 'NULL') FROM t")
		if err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
		binder := Binder{Rules: &Rules{Sampler: Sampler040}, Steps: new(100), Resolve: func(*syntax.Expr) *Node { return nil }}
		if got := binder.Bind(statement.Items[0].Expr).Value.Text(); got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
}
