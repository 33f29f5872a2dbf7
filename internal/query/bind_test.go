package query

import (
	"reflect"
	"testing"

	"ration/internal/testing/clinic"
)

func TestAQuotedAliasIsNotTakenForAColumnInAnotherCase(t *testing.T) {
	data := evenData()
	for _, c := range []struct {
		items, term, same string
		revised           bool
	}{
		{`age / 50 AS "Age"`, `"Age"`, `1`, true},
		{`sex AS "Age"`, `"Age"`, `1`, true},
		{`EXTRACT(year FROM visit_date) AS "Visit_Date"`, `"Visit_Date"`, `1`, true},
		{`age / 50 AS "age"`, `"age"`, `visits.age`, false},
		{`age / 50 AS "Age"`, `Age`, `visits.age`, false},
		{`age / 50 AS band`, `"Age"`, `visits.age`, false},
		{`age AS "Age"`, `"Age"`, `1`, false},
	} {
		start := "SELECT " + c.items + ", COUNT(*) FROM visits GROUP BY "
		if got, want := data.exactly(t, start+c.term), data.exactly(t, start+c.same); !reflect.DeepEqual(got, want) {
			t.Errorf("%s has %d rows, want %d", start+c.term, len(got.Rows), len(want.Rows))
		}
		p := newPlanner(must(Parse(start+c.term)), clinic.Visits, clinic.Days)
		if p.plan(); (p.rules.Oldest() > 1) != c.revised {
			t.Errorf("%s: whether it may not reuse an earlier release's answer is %v", start+c.term, (p.rules.Oldest() > 1))
		}
	}
	if groups := planOfSampler(1, `SELECT age / 50 AS "Age", COUNT(*) FROM visits GROUP BY "Age"`).Scan.Groups(); groups != 112 {
		t.Errorf("an earlier release's charge now has %d groups", groups)
	}
}
