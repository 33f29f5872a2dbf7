package query

import (
	"slices"
	"testing"

	"ration/internal/schema"
)

func TestAWaitingPlanIsSafeFromANewValueOnlyIfItsOwnFilterRulesThatOut(t *testing.T) {
	later, drugs := *ward, *ward.Tables[1]
	drugs.Columns = slices.Clone(drugs.Columns)
	drugs.Columns[0].Values = []string{"a", "b", "x", "new"}
	later.Tables = []*schema.Schema{ward.Tables[0], &drugs, ward.Tables[2]}
	for where, want := range map[string]bool{
		"code = 'a'": false, "code IN ('a', 'b', 'x')": false, "code <> 'a'": true,
		"code IN ('a', 'b', 'x') OR code IS NULL": true, "code IS DISTINCT FROM 'new'": true,
	} {
		statement := must(Parse("SELECT COUNT(*) FROM drugs WHERE " + where))
		if got := must(Prepare(statement, ward, wardDays, hugeRho)).MayMissRows(statement, ward, &later, wardDays, hugeRho); got != want {
			t.Errorf("%s: got %v", where, got)
		}
	}
}

func TestNULLIsANewValueOfAColumnThatBecomesNullable(t *testing.T) {
	earlier, drugs := *ward, *ward.Tables[1]
	drugs.Columns = slices.Clone(drugs.Columns)
	drugs.Columns[0].Nullable = false
	earlier.Tables = []*schema.Schema{ward.Tables[0], &drugs, ward.Tables[2]}
	if !HasMoreValues(&earlier, ward) {
		t.Error("the column has no more values")
	}
	for clause, want := range map[string]bool{"GROUP BY code": true, "WHERE code = 'a' OR code IS NULL": true, "WHERE code = 'a'": false, "": false} {
		statement := must(Parse("SELECT COUNT(*) FROM drugs " + clause))
		if got := must(Prepare(statement, &earlier, wardDays, hugeRho)).MayMissRows(statement, &earlier, ward, wardDays, hugeRho); got != want {
			t.Errorf("%s: got %v", clause, got)
		}
	}
}
