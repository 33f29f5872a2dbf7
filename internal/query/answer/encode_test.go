package answer_test

import (
	"strings"
	"testing"

	"ration/internal/privacy"
	"ration/internal/testing/clinic"
	"ration/internal/testing/querytest"
)

func TestAnswersAreCanonicalJSON(t *testing.T) {
	data := querytest.Random(13, 0)
	plan := data.Plan(t, `SELECT date_trunc('year', visit_date) AS "a""b", sex IS NULL AS k, COUNT(*), SUM(cost) - 0.50 AS s, COUNT(*) * -1.5e-9::float AS z,
		AVG(fever), 1 / COUNT(*) AS r, 1e20 AS big, '<é>' AS t FROM visits WHERE sex <> 'f' GROUP BY 1, 2 LIMIT 1`, querytest.HugeRho)
	const want = `{"columns":["a\"b","k","count","s","z","avg","r","big","t"],` +
		`"rows":[["2026-01-01",false,0,-0.5,0,null,null,100000000000000000000,"<é>"]],` +
		`"intervals":[[null,null,[0,0],[-0.5,-0.5],[0,0],[35,42],[null,null],null,null]],` +
		`"partial":[0],"unit":"patient-day: the rows of one patient_id on one day. Kept of each: at most 3",` +
		`"notes":["\"f\" is not a declared value of sex, so no row has it.",` +
		`"The first period is partial: its days before 2026-12-17 are not counted.","The last period is partial: its days after 2027-02-03 are not counted."]}`
	if got := string(querytest.Silenced(plan).Release(data.Scan(plan), privacy.NewSeed(), nil)); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestATinyResultIsNotWrittenAsZero(t *testing.T) {
	data, zeros := querytest.Random(13, 0), strings.Repeat("0", 39)
	for item, want := range map[string]string{
		"(COUNT(*) + 1) * 1e-40":  `[[0.` + zeros + `1]],"intervals":[[[0.` + zeros + `1,0.` + zeros + `1]]]`,
		"(COUNT(*) + 1) * 1e-50":  `[[null]],"intervals":[[[0,0.0000` + zeros + `1]]]`,
		"(COUNT(*) - 1) * 1e-300": `[[null]],"intervals":[[[-0.0000` + zeros + `1,0]]]`,
	} {
		plan := querytest.Silenced(data.Plan(t, "SELECT "+item+" FROM visits", querytest.HugeRho))
		if got := string(plan.Release(data.Scan(plan), clinic.SeedOf(0), nil)); !strings.Contains(got, want) {
			t.Errorf("%s gives %s", item, got)
		}
	}
}
