package pgwire

import (
	"strings"
	"testing"

	"ration/internal/query/syntax"
)

func TestOperatorIsDroppedOnlyWhereItsPrecedenceDoesNotMatter(t *testing.T) {
	for sql, matters := range map[string]bool{
		"2 OPERATOR(pg_catalog.*) 3 + 1":                 true,
		"1 + 2 OPERATOR(*) 3":                            true,
		"1 OPERATOR(+) 2 OPERATOR(*) 3":                  true,
		"2 OPERATOR(*) CASE WHEN a THEN 3 END + 1":       true,
		"a OPERATOR(=) b || c":                           true,
		"(2 OPERATOR(*) (3 + 1)) + 1, 4 - 1":             false,
		"a OPERATOR(=) b + 1 AND c || d OPERATOR(~) 'x'": false,
	} {
		written, _ := syntax.Tokens("SELECT " + sql)
		if plain := withoutDecoration(written).String(); strings.Contains(plain, "operator") != matters {
			t.Errorf("%s became %s", sql, plain)
		}
	}
}
