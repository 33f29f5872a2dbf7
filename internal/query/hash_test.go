package query

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestHashNamesTheQuestionAndNotItsCost(t *testing.T) {
	const sql = "SELECT sex, COUNT(*) FROM visits GROUP BY sex"
	hash := func(sql string, table *schema.Schema, days day.Range, ask privacy.Ask) string {
		return fmt.Sprintf("%x", must(prepare(sql, table, days, ask)).Hash())
	}
	// Stored charges hold this value.
	want := "c384facc2d72b1879bbf8c3a21722b7c"
	if got := hash("select  sex, count(*) from visits group by sex", clinic.Visits, clinic.Days, privacy.Ask{Epsilon: "1"}); got != want {
		t.Errorf("the hash is %s, want %s", got, want)
	}
	wider := *clinic.Visits
	wider.Columns = slices.Clone(clinic.Visits.Columns)
	sex := &wider.Columns[slices.IndexFunc(wider.Columns, func(c schema.Column) bool { return c.Name == "sex" })]
	sex.Values = append(slices.Clone(sex.Values), "new")
	for name, got := range map[string]string{
		"statement": hash(sql+" LIMIT 1", clinic.Visits, clinic.Days, hugeRho),
		"schema":    hash(sql, &wider, clinic.Days, hugeRho),
		"days":      hash(sql, clinic.Visits, day.Range{First: clinic.Days.First + 1, Last: clinic.Days.Last}, hugeRho),
	} {
		if got == want {
			t.Errorf("another %s has the same hash", name)
		}
	}
}

func TestOneSeedOnTwoInputsGivesIndependentNoise(t *testing.T) {
	data, seed := evenData(), privacy.NewSeed()
	plan := data.plan(t, "SELECT age, COUNT(*) FROM visits GROUP BY age", privacy.Ask{Rho: "2e-5"})
	all := data.scan(plan)
	first := clinic.DecodeAnswer(plan.Release(all, seed, []byte("a"))).Rows
	none := must(scan.Check(clinic.Visits, plan.Scan)).NewPartial()
	for name, other := range map[string][]byte{
		"loads": plan.Release(all, seed, []byte("b")),
		"rows":  plan.Release(none, seed, []byte("a")),
	} {
		// The noise is in the thousands and a count in the hundreds at most.
		near := 0
		for i, row := range clinic.DecodeAnswer(other).Rows {
			var a, b float64
			must(fmt.Sscan(fmt.Sprint(row[1], " ", first[i][1]), &a, &b))
			if max(a-b, b-a) <= float64(all.Cells(0)[i].Low) {
				near++
			}
		}
		if near > len(first)/2 {
			t.Errorf("with other %s, %d of %d cells have the same noise", name, near, len(first))
		}
	}
}

func BenchmarkHash(b *testing.B) {
	plan := must(prepare("SELECT COUNT(*) FROM visits", clinic.Visits, clinic.Days, hugeRho))
	for b.Loop() {
		plan.Hash()
	}
}
