package query

import (
	"fmt"
	"reflect"
	"testing"

	"ration/internal/testing/clinic"
)

func TestAQuotedLiteralInLeadOrLagTakesTheOtherArgumentsType(t *testing.T) {
	t.Parallel()
	rows := randomPatients(ward, wardDays, 25, 1)
	answerOf := func(call, test string) clinic.Answer {
		sql := fmt.Sprintf("SELECT COUNT(*) FROM (SELECT %s OVER (PARTITION BY patient_id ORDER BY day) AS other FROM labs) t WHERE %s", call, test)
		return runExactly(must(Prepare(must(Parse(sql)), ward, wardDays, hugeRho)), ward, rows)
	}
	for _, c := range []struct{ quoted, typed, test string }{
		{"LEAD(day, 1, '2030-12-31')", "LEAD(day, 1, DATE '2030-12-31')", "other > '2029-01-01'"},
		{"LAG(amount, 1, '77')", "LAG(amount, 1, 77)", "other = 77"},
		{"LAG(urgent, 1, 'true')", "LAG(urgent, 1, TRUE)", "other"},
		{"LAG('77', 1, amount)", "LAG(77, 1, amount)", "other = 77"},
	} {
		if got, want := answerOf(c.quoted, c.test).Rows, answerOf(c.typed, c.test).Rows; !reflect.DeepEqual(got, want) {
			t.Errorf("%s gives %v, and %s gives %v", c.quoted, got, c.typed, want)
		}
	}
}
