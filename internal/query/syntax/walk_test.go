package syntax

import "testing"

func TestFindLooksOnceIntoASharedPart(t *testing.T) {
	const levels = 20
	test := "a"
	for range levels {
		test = "(" + test + ") BETWEEN b AND c"
	}
	statement, err := Parse("SELECT " + test + " FROM t")
	if err != nil {
		t.Fatal(err)
	}
	visits := 0
	statement.Items[0].Expr.Find(func(*Expr) bool { visits++; return false })
	if visits > 10*levels {
		t.Errorf("%d levels took %d visits", levels, visits)
	}
}
