package syntax

import (
	"errors"
	"fmt"
	"testing"
)

func TestNoStatementHasMorePartsThanAWalkCanVisit(t *testing.T) {
	for _, form := range []string{
		"(%s) BETWEEN b AND c",
		"CASE %s WHEN b THEN c WHEN c THEN b END",
		"(%s) = ANY (ARRAY[b, c])",
		"(SELECT %s) BETWEEN b AND c",
		"(%s) = TIMESTAMP '2026-12-01 09:13'",
	} {
		test := "a"
		for levels := 1; levels <= 20; levels++ {
			test = fmt.Sprintf(form, test)
			_, err := Parse("SELECT " + test + " FROM t")
			if refusal, refused := errors.AsType[*Error](err); levels <= 10 && err != nil || levels == 20 && (!refused || refusal.Code != TooComplex) {
				t.Errorf("%d levels of %s got %v", levels, form, err)
			}
		}
	}
}
