package syntax

import (
	"errors"
	"strings"
	"testing"
)

func (e *Expr) parenthesized() string {
	if e.Args == nil {
		return e.Text
	}
	parts := []string{e.Text}
	for _, arg := range e.Args {
		parts = append(parts, arg.parenthesized())
	}
	return "(" + strings.Join(parts, " ") + ")"
}

func TestOperatorsBindAsInPostgreSQL(t *testing.T) {
	for sql, want := range map[string]string{
		"a OR b AND NOT c = d OR e":         "(or a (and b (not (= c d))) e)",
		"a = b IS NOT NULL":                 "(not (is null (= a b)))",
		"a NOT BETWEEN 1 AND 2 AND b":       "(and (not (and (>= a 1) (<= a 2))) b)",
		"-a::int ^ 2 * 3 - 1 - 2 || 'x'":    "(|| (- (- (* (^ (- 0 (int4 a)) 2) 3) 1) 2) x)",
		"a<-1--note\n":                      "(< a (- 0 1))",
		`"It""s" /* a /* b */ */ != 'o''k'`: `(<> It"s o'k)`,
		"SUBSTRING(A FOR .5e1)":             "(substring a 1 .5e1)",
	} {
		statement, err := Parse("SELECT " + sql + " FROM t")
		if err != nil {
			t.Errorf("%s: %v", sql, err)
		} else if got := statement.Items[0].Expr.parenthesized(); got != want {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
}

func TestLimitsOnTheText(t *testing.T) {
	for sql, want := range map[string]string{
		strings.Repeat("(", 60) + "1" + strings.Repeat(")", 60): "",
		strings.Repeat("a = 1 OR ", 5000) + "b":                 "",
		strings.Repeat("(", 60_000):                             TooDeep,
		strings.Repeat("NOT ", 100) + "a":                       TooDeep,
		strings.Repeat("1 + ", 100) + "1":                       TooDeep,
		strings.Repeat(" ", MaxBytes) + "1":                     TooLong,
		strings.Repeat("1, ", MaxTerms) + "1":                   TooLong,
		"'\xff'":                                                BadSyntax,
	} {
		_, err := Parse("SELECT " + sql + " FROM t")
		if refusal, ok := errors.AsType[*Error](err); ok != (want != "") || ok && refusal.Code != want {
			t.Errorf("%.30q: got %v, want %q", sql, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`SELECT a AS "b", COUNT(DISTINCT c) FILTER (WHERE d NOT IN (1, 'x')) FROM t u WHERE e::date > DATE '1' - INTERVAL '2' DAY GROUP BY 1 HAVING f IS NOT TRUE ORDER BY 2 DESC NULLS LAST OFFSET 1 FETCH FIRST 2 ROWS ONLY;`)
	f.Add(`SELECT CASE a WHEN 1 THEN CAST(b AS numeric(3, 1)) END, f(.5) WITHIN GROUP (ORDER BY EXTRACT(year FROM t.c)) /* d */ FROM t -- e`)
	f.Fuzz(func(t *testing.T, sql string) {
		statement, err := Parse(sql)
		if err != nil {
			if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Position > len(sql)+1 {
				t.Fatalf("got %#v", err)
			}
			return
		}
		if again, err := Parse("\n" + sql + "\n;"); len(sql) < MaxBytes-3 && (err != nil || again.Digest != statement.Digest) {
			t.Fatalf("spacing changed the statement: %v", err)
		}
	})
}
