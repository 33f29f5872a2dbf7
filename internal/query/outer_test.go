package query

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

const (
	rollup     = "SELECT sex, COUNT(*) FROM visits WHERE diagnosis = 'J10' GROUP BY ROLLUP (sex)"
	twoPeriods = `SELECT (SELECT COUNT(*) FROM visits WHERE diagnosis = 'J10' AND visit_date BETWEEN '2026-12-20' AND '2026-12-25'),
		(SELECT SUM(stay) FROM visits WHERE diagnosis = 'A00' AND visit_date BETWEEN '2027-01-10' AND '2027-01-12')`
	bySex = "(SELECT sex, COUNT(*) n FROM visits GROUP BY 1) t"
)

func TestAJobPaysForAllOfItsParts(t *testing.T) {
	data, dataset := clinicData(3, 4), clinic.WithLookups(clinic.Visits)
	for sql, sliced := range map[string]bool{rollup: true, twoPeriods: false} {
		for _, ask := range []privacy.Ask{{Rho: "1000"}, {Rho: "0.01"}, {Epsilon: "0.5"}, {Error: "500"}} {
			plan := data.plan(t, sql, ask)
			if price := privacy.Price(clinic.Visits.Cap, plan.Noises) + plan.TimeCost; len(plan.Noises) != 2 || price > plan.Cost || ask.Rho != "" && plan.Cost.String() != string(ask.Rho) {
				t.Errorf("%s for %+v: charges %v for %d noises worth %v", sql, ask, plan.Cost, len(plan.Noises), price)
			}
			if ask.Rho == "1000" && (plan.Slice != "") != sliced {
				t.Errorf("%s: has the slice %q", sql, plan.Slice)
			}
			charge := Charge{Sampler: Sampler, Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost, Slice: plan.Slice}
			again, seed := must(PrepareCharged(must(Parse(sql)), dataset, charge)), privacy.NewSeed()
			if again.Hash() != plan.Hash() || !bytes.Equal(again.ReleaseParts(data.scanParts(again), seed, nil), plan.ReleaseParts(data.scanParts(plan), seed, nil)) {
				t.Errorf("%s: another node would give another answer", sql)
			}
			for i, part := range plan.Parts() {
				if part.Slice != plan.Slice || again.Parts()[i].Scan.Jitter < part.Scan.Jitter {
					t.Errorf("%s: part %d does not run as it was paid for", sql, i)
				}
			}
			for _, charge.Noises = range [][]privacy.Noise{plan.Noises[:1], slices.Repeat(plan.Noises, 2)} {
				if _, err := PrepareCharged(must(Parse(sql)), dataset, charge); !errors.Is(err, errOtherNoise) {
					t.Errorf("%s with %d noises: got %v", sql, len(charge.Noises), err)
				}
			}
		}
	}
	if span, err := must(Parse(twoPeriods)).Days(dataset); err != nil || span.First.String() != "2026-12-20" || span.Last.String() != "2027-01-12" {
		t.Errorf("the days are %v to %v: %v", span.First, span.Last, err)
	}
}

func TestPartsShareNoiseOnlyIfTheyAreOne(t *testing.T) {
	data := clinicData(3, 4)
	for other, parts := range map[string]int{"visits": 1, "visits WHERE stay >= 0": 2} {
		plan := data.plan(t, "SELECT (SELECT SUM(cost) FROM visits) - (SELECT SUM(cost) FROM "+other+")", privacy.Ask{Rho: "0.01"})
		if got := clinic.DecodeAnswer(plan.ReleaseParts(data.scanParts(plan), privacy.Seed{}, nil)); len(plan.Parts()) != parts || (got.Rows[0][0] == 0.0) != (parts == 1) {
			t.Errorf("%s: %d parts differ by %v", other, len(plan.Parts()), got.Rows[0][0])
		}
	}
}

func TestIntervalsOfOuterQueriesAndExtremesHold(t *testing.T) {
	t.Parallel()
	const tries, byAge = 200, "(SELECT age, COUNT(*) FILTER (WHERE age > 99) n FROM visits GROUP BY 1) t"
	data := clinicData(3, 40)
	for sql, bounded := range map[string]bool{
		"SELECT 100.0 * n / SUM(n) OVER () FROM " + bySex:                                                true,
		"SELECT n - LEAD(n) OVER (ORDER BY sex) FROM " + bySex:                                           true,
		"SELECT MIN(n) FROM " + byAge:                                                                    true,
		"SELECT SUM(ABS(n)) FROM " + byAge + " WHERE age < 99":                                           true,
		"SELECT MAX(AVG(age)) OVER () FROM visits GROUP BY stay":                                         true,
		"SELECT (SELECT SUM(n) FROM " + bySex + " WHERE sex >= s.sex) FROM (VALUES ('F'), ('M')) s(sex)": true,
		"SELECT (SELECT SUM(n) FROM " + bySex + " WHERE n > s.least) FROM (VALUES (3), (9)) s(least)":    false,
		"SELECT MAX(cost) FROM visits WHERE age = 50":                                                    true,
		"SELECT COUNT(*) FROM " + byAge + " WHERE n > 0":                                                 false,
		"SELECT RANK() OVER (ORDER BY n) FROM " + byAge + " ORDER BY age":                                false,
		"SELECT n FROM codes LEFT JOIN " + bySex + " ON n % 4 = weight":                                  false,
		"SELECT SUM(n) FROM (SELECT n FROM " + byAge + " ORDER BY n LIMIT 5) t":                          false,
	} {
		plan, misses := data.plan(t, sql, privacy.Ask{Rho: "1"}), 0
		truth, _ := data.exactly(t, sql).Rows[0][0].(float64)
		exact := data.scanParts(plan)
		for try := range tries {
			interval := clinic.DecodeAnswer(plan.ReleaseParts(exact, privacy.Seed{byte(try)}, nil)).Intervals[0][0]
			if !clinic.Covers(interval, truth) || bounded != (interval[0] != nil) {
				misses++
			}
		}
		if misses > tries/20 {
			t.Errorf("%s: %d of %d intervals are wrong", sql, misses, tries)
		}
	}
}

func TestAnExtremeLiesAmongTheRowsAndSaysWhatItIs(t *testing.T) {
	data := clinicData(3, 40)
	for _, rows := range data.Rows {
		for i := range rows.Codes[0] {
			rows.Codes[0][i] = 40 + rows.Codes[0][i]%20
		}
	}
	data = newDataset(clinic.Visits, clinic.Days, func(today day.Day) column.Rows { return data.Rows[today-clinic.Days.First] })
	plan := data.plan(t, "SELECT MIN(age), MAX(age), MAX(visit_date) FROM visits", privacy.Ask{Rho: "1"})
	for try := range 50 {
		got := clinic.DecodeAnswer(plan.Release(data.scan(plan), privacy.Seed{byte(try)}, nil))
		if row := got.Rows[0]; row[0] != 40.0 || row[1].(float64) < 58 || row[1].(float64) > 59 || row[2].(string) < "2027-02" || !slices.Contains(got.Notes, extremesNote) {
			t.Fatalf("got %v, with the notes %q", row, got.Notes)
		}
	}
}

func TestAnErrorIsPromisedOnlyForAggregatesAsTheyAre(t *testing.T) {
	ask := privacy.Ask{Error: "50"}
	if quoted := must(prepare(rollup, clinic.Visits, clinic.Days, ask)).Errors(); len(quoted) != 1 || *quoted[0].Error != 50 {
		t.Errorf("got %v", quoted)
	}
	_, err := prepare("SELECT SUM(n) FROM "+bySex, clinic.Visits, clinic.Days, ask)
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != syntax.ErrorTarget {
		t.Errorf("got %v", err)
	}
}

func TestGroupsThatWhereRulesOut(t *testing.T) {
	const where = " WHERE age < 10 AND diagnosis LIKE 'J%' AND cost <= 0.99 GROUP BY "
	for rest, groups := range map[string]int{
		"visits" + where + "age, diagnosis":                       112 * 12,
		"(SELECT * FROM visits) v" + where + "age / 5, diagnosis": 2 * 4,
		"visits" + where + "cost, diagnosis":                      100 * 4,
	} {
		if got := must(prepare("SELECT COUNT(*) FROM "+rest, clinic.Visits, clinic.Days, hugeRho)).Scan.Groups(); got != groups {
			t.Errorf("%s: got %d groups, want %d", rest, got, groups)
		}
	}
}

func TestAnEmptyGroupOfALargeProductCanPassAThreshold(t *testing.T) {
	t.Parallel()
	const sql = "SELECT age, fever, change, COUNT(*) FROM visits GROUP BY 1, 2, 3 HAVING COUNT(*) > 8 LIMIT 1000"
	data := clinicData(3, 1)
	plan := data.plan(t, sql, privacy.Ask{Rho: "1"})
	got := clinic.DecodeAnswer(plan.Release(data.scan(plan), privacy.Seed{}, nil))
	if plan.Scan.Groups() <= MaxGroups || len(data.exactly(t, sql).Rows) > 0 || len(got.Rows) == 0 || !strings.HasPrefix(got.Notes[len(got.Notes)-1], "Rows that may be empty, counted from 1: 1-") {
		t.Errorf("%d of %d groups are shown, with the notes %q", len(got.Rows), plan.Scan.Groups(), got.Notes)
	}
}

func BenchmarkPlanningWithLookups(b *testing.B) {
	health := synth.HealthSchema()
	for name, sql := range map[string]string{
		"set":      "SELECT COUNT(*) FROM visits WHERE diagnosis IN (SELECT code FROM codes WHERE chapter = 'E')",
		"pattern":  "SELECT COUNT(*) FROM visits WHERE diagnosis IN (SELECT code FROM codes WHERE code LIKE 'E11%')",
		"filtered": "SELECT chapter, COUNT(*) FROM visits JOIN codes ON code = diagnosis WHERE is_chronic GROUP BY 1",
		"key":      "SELECT chapter, SUM(cost) FROM visits JOIN codes ON code = diagnosis GROUP BY 1",
		"top":      "SELECT code, chapter, COUNT(*) FROM visits JOIN codes ON code = diagnosis GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10",
		"renamed":  "SELECT s, COUNT(*) FROM (SELECT sex s FROM visits WHERE age > 64) v GROUP BY 1",
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(Prepare(must(Parse(sql)), health, threeYears, privacy.Ask{Rho: "0.0001"}))
			}
		})
	}
}

func TestTheTopPairsOfRegionAndDiagnosisCanBeAskedFor(t *testing.T) {
	for _, count := range []string{"COUNT(*)", "COUNT(DISTINCT patient_id)"} {
		statement := must(Parse("SELECT region, diagnosis, " + count + " FROM visits GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"))
		if _, err := Prepare(statement, synth.HealthSchema(), threeYears, privacy.Ask{Rho: "0.001"}); err != nil {
			t.Errorf("%s: %v", count, err)
		}
	}
}

// A table of running totals doubles at 2²³ groups, which is 113 facilities and NULL.
func TestTheTopTenOfAnyProductUpToTheLimitCanBeAskedFor(t *testing.T) {
	for _, facilities := range []int{112, 116, 146, 225} {
		table := must(schema.Parse(fmt.Appendf(nil, `{name: visits, cap: {rho: 1}, unit: {column: id, protect: day, rows_per_day: 1}, day: {column: day}, columns: {
			facility: {type: integer, min: 1, max: %d}, diagnosis: {type: integer, min: 1, max: 74000}, cost: {type: integer, min: 0, max: 50000}}}`, facilities)))
		if _, err := prepare("SELECT facility, diagnosis, SUM(cost) FROM visits GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10", table, threeYears, privacy.Ask{Rho: "0.01"}); err != nil {
			t.Errorf("%d facilities: %v", facilities, err)
		}
	}
}
