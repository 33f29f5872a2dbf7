package query

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestWhereNarrowsTheDays(t *testing.T) {
	for _, c := range []struct{ where, paying, implied string }{
		{"age > 5", "2026-12-17 to 2027-02-03", "<nil> <nil>"},
		{"visit_date >= '2027-01-01' AND age > 5", "2027-01-01 to 2027-02-03", "2027-01-01 <nil>"},
		{"visit_date >= '2027-01-01' OR age > 5", "2026-12-17 to 2027-02-03", "<nil> <nil>"},
		{"NOT visit_date > DATE '2027-01-31' - INTERVAL '1 month'", "2026-12-17 to 2026-12-31", "<nil> 2026-12-31"},
		{"visit_date = '2027-01-05' AND sex = 'F' OR visit_date IN ('2027-01-09', '2026-12-30')", "2026-12-30 to 2027-01-09", "2026-12-30 2027-01-09"},
		{"EXTRACT(year FROM visit_date) = 2027 AND EXTRACT(dow FROM visit_date) = 1", "2027-01-04 to 2027-02-01", "2027-01-04 2027-12-27"},
		{"date_trunc('month', visit_date) = '2027-01-01'", "2027-01-01 to 2027-01-31", "2027-01-01 2027-01-31"},
		{"to_char(visit_date, 'YYYY-MM') = '2027-01'", "2027-01-01 to 2027-01-31", "2027-01-01 2027-01-31"},
		{"EXTRACT(month FROM visit_date) = 2", "2027-02-01 to 2027-02-03", "<nil> <nil>"},
	} {
		statement := must(Parse("SELECT COUNT(*) FROM visits WHERE " + c.where))
		plan := must(Prepare(statement, schema.Of(clinic.Visits), clinic.Days, hugeRho))
		span, err := statement.Days(schema.Of(clinic.Visits))
		if implied := fmt.Sprint(span.First, span.Last); plan.Days.String() != c.paying || plan.Scan.Days != plan.Days || implied != c.implied || err != nil {
			t.Errorf("%s: pays for %v and implies %s (%v), want %s and %s", c.where, plan.Days, implied, err, c.paying, c.implied)
		}
	}
}

func TestAConditionTooSlowToSearchAsksForTheRange(t *testing.T) {
	statement := must(Parse("SELECT COUNT(*) FROM visits WHERE epiyear(visit_date) * 100 + epiweek(visit_date) BETWEEN 202651 AND 202702"))
	if _, err := statement.Days(schema.Of(clinic.Visits)); err == nil || !strings.Contains(err.Error(), "give from and to") {
		t.Errorf("got %v", err)
	}
	if _, err := Prepare(statement, schema.Of(clinic.Visits), clinic.Days, hugeRho); err != nil {
		t.Error(err)
	}
}

func TestAQueryThatOnlySampler1AcceptsStillImpliesItsDays(t *testing.T) {
	span, err := must(Parse("SELECT COUNT(*) FROM visits WHERE visit_date = '2027-01-05' AND SUBSTRING(diagnosis, '2') = '1'")).Days(schema.Of(clinic.Visits))
	if got := fmt.Sprint(span.First, span.Last); got != "2027-01-05 2027-01-05" || err != nil {
		t.Errorf("got %s (%v)", got, err)
	}
}
