package query

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
)

func TestHashNamesTheQuestionAndNotItsCost(t *testing.T) {
	const sql = "SELECT sex, COUNT(*) FROM visits GROUP BY sex"
	hash := func(sql string, table *schema.Schema, days day.Range, ask privacy.Ask) string {
		return fmt.Sprintf("%x", must(prepare(sql, table, days, ask)).Hash())
	}
	// Stored charges hold this value.
	want := "c384facc2d72b1879bbf8c3a21722b7c"
	if got := hash("select  sex, count(*) from visits group by sex", clinic, clinicDays, privacy.Ask{Epsilon: "1"}); got != want {
		t.Errorf("the hash is %s, want %s", got, want)
	}
	wider := *clinic
	wider.Columns = slices.Clone(clinic.Columns)
	sex := &wider.Columns[slices.IndexFunc(wider.Columns, func(c schema.Column) bool { return c.Name == "sex" })]
	sex.Values = append(slices.Clone(sex.Values), "new")
	for name, got := range map[string]string{
		"statement": hash(sql+" LIMIT 1", clinic, clinicDays, hugeRho),
		"schema":    hash(sql, &wider, clinicDays, hugeRho),
		"days":      hash(sql, clinic, day.Range{First: clinicDays.First + 1, Last: clinicDays.Last}, hugeRho),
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
	first := decodeAnswer(plan.Release(all, seed, []byte("a"))).Rows
	none := must(scan.Check(clinic, plan.Scan)).NewPartial()
	for name, other := range map[string][]byte{
		"loads": plan.Release(all, seed, []byte("b")),
		"rows":  plan.Release(none, seed, []byte("a")),
	} {
		// The noise is in the thousands and a count in the hundreds at most.
		near := 0
		for i, row := range decodeAnswer(other).Rows {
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
	plan := must(prepare("SELECT COUNT(*) FROM visits", clinic, clinicDays, hugeRho))
	for b.Loop() {
		plan.Hash()
	}
}
