package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

// answers applies the ledger's rule for reuse.
func answers(paid, asked *Plan) bool {
	filed := paid.Fingerprint[:]
	if paid.Searches != nil {
		filed = paid.Searches[0].Fingerprints[0]
	}
	return slices.ContainsFunc(asked.Searches, func(search Search) bool {
		isFiled := func(fingerprint []byte) bool { return slices.Equal(fingerprint, filed) }
		return slices.ContainsFunc(search.Fingerprints, isFiled) && privacy.ScalesOf(paid.Noises).Within(search.Limits)
	})
}

// widths returns all that a plan's intervals take from its noises.
func widths(p *Plan, plainTotals bool) (widths []float64) {
	for _, noise := range p.Noises {
		widths = append(widths, noise.HalfWidth95())
		for i := 0; i < len(p.result.Aggregates) && !plainTotals; i++ {
			widths = append(widths, p.result.Aggregates[i].Margin(noise), noise.Variance())
		}
	}
	return widths
}

func TestAnAnswerIsReusedWhenItIsAsAccurateHoweverItsCostWasGiven(t *testing.T) {
	var asks []privacy.Ask
	for amount := 0.003; amount < 3000; amount *= 1.6 {
		number := json.Number(fmt.Sprintf("%.3f", amount))
		asks = append(asks, privacy.Ask{Rho: number}, privacy.Ask{Epsilon: number}, privacy.Ask{Error: number},
			privacy.Ask{Error: number, MinGroupSize: 300}, privacy.Ask{Error: number, MinGroupSize: 20_000})
	}
	for _, items := range []string{
		"COUNT(*)", "SUM(cost)", "COUNT(*), COUNT(age)", "COUNT(*), SUM(fever), SUM(cost)", "AVG(age)", "SUM(age), AVG(age), AVG(cost)",
		"100.0 * COUNT(age) / COUNT(*)", "COUNT(*) + COUNT(age) + COUNT(cost) + COUNT(change) + SUM(stay)", "MEDIAN(cost), STDDEV(age)",
		"AVG(age), AVG((age > 65)::int)",
	} {
		plans := map[privacy.Ask]*Plan{}
		for _, ask := range asks {
			if plan, err := prepare("SELECT "+items+" FROM visits", clinic.Visits, clinic.Days, ask); err == nil {
				plans[ask] = plan
			}
		}
		if len(plans) < 30 {
			t.Fatalf("%s has only %d plans", items, len(plans))
		}
		for first, paid := range plans {
			for second, asked := range plans {
				plainTotals := second.Error != "" && second.MinGroupSize == 0
				given, wanted := widths(paid, plainTotals), widths(asked, plainTotals)
				within := func(part float64) bool {
					return slices.EqualFunc(given, wanted, func(given, wanted float64) bool { return given <= part*wanted })
				}
				better := within(0.99)
				if reused := answers(paid, asked); reused && !within(1+1e-9) || !reused && (first == second || better && !slices.Contains(wanted, 0)) {
					t.Errorf("%s: reuse of %+v for %+v is %v, with the widths %v and %v", items, first, second, reused, given, wanted)
				}
			}
		}
	}
}

// The noises in this file were priced by release 0.3.0 itself.
func TestARequestThatRelease030AnsweredStaysFree(t *testing.T) {
	strict := *clinic.Visits
	strict.Cap = privacy.Cap{Rho: 50 * privacy.One}
	for line := range bytes.Lines(must(os.ReadFile("testdata/sampler-2.jsonl"))) {
		var pinned pinnedAnswer
		if err := json.Unmarshal(line, &pinned); err != nil {
			t.Fatal(err)
		}
		for _, table := range []*schema.Schema{clinic.Visits, &strict} {
			plan, err := Prepare(must(Parse(pinned.SQL)), schema.Of(table), clinic.Days, pinned.Ask)
			if err == nil && !privacy.ScalesOf(pinned.Noises).Within(plan.Searches[1].Limits) {
				t.Errorf("%s for %v: %v is not within %v", pinned.SQL, pinned.Ask, pinned.Noises, plan.Searches[1].Limits)
			}
		}
	}
}

func TestACommentMakesNoNewQuestion(t *testing.T) {
	dataset := must(schema.ParseDataset([]byte(`
name: births
cap: {rho: 1000}
unit: {column: patient, protect: day}
tables:
  visits: {day: {column: day}, rows_per_day: 1, columns: {age: {type: integer, min: 0, max: 9}, born: {type: date, min: 1900-01-02, max: 2039-12-31}}}
`)))
	const sql = "SELECT MEDIAN(age) FROM visits"
	plan := func(sql string, sampler uint32) *Plan {
		return must(Prepare(must(Parse(sql)).Under(sampler), dataset, clinic.Days, privacy.Ask{Rho: "3"}))
	}
	for _, commented := range []string{sql + " -- newborns", "/* BORN */ " + sql} {
		now := plan(commented, Sampler)
		if !answers(plan(sql, Sampler), now) || !answers(now, plan(sql, Sampler)) {
			t.Errorf("%s is another question", commented)
		}
		if !answers(plan(commented, expr.Sampler060), now) {
			t.Errorf("what release 0.6.0 paid for %s is not free", commented)
		}
	}
}
