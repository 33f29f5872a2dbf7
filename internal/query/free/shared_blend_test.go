package free

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/testing/clinic"
	"ration/internal/testing/querytest"
)

func TestOneMorePurchaseNeverWidensABlend(t *testing.T) {
	data := &querytest.Data{Table: clinic.Visits, Days: day.Range{First: clinic.Days.First, Last: clinic.Days.First}}
	random := rand.New(rand.NewPCG(7, 7))
	for _, selected := range []string{
		"COUNT(*) FROM visits", "COUNT(*) FROM visits WHERE age < 1", "COUNT(*) FROM visits WHERE age >= 1 AND sex = 'F'",
		"COUNT(*) FROM visits WHERE stay < 3 GROUP BY sex, age >= 65", "COUNT(*), COUNT(*) FILTER (WHERE age < 1) FROM visits",
		"COUNT(*) FROM visits WHERE age >= 18 GROUP BY CASE WHEN age < 18 THEN 0 WHEN age < 65 THEN 1 ELSE 2 END",
	} {
		plan := data.Plan(t, "SELECT "+selected, querytest.HugeRho)
		var tables []*SharedTable
		for _, name := range []string{
			"count", "count by sex", "count by age", "count by age(1)", "count by age(1,18,65)", "count by age(1,18,65), sex", "count by age, sex",
			"count by age(40), stay", "count by age(65), sex, stay(3)", "count by age(1,18,40,65), sex, stay", "count by stay(3,5)",
		} {
			tables = append(tables, must(ParseSharedTable(name, onlyOf(plan.Table()))))
		}
		for range 200 {
			var held []Purchase
			before := math.Inf(1)
			for range 8 {
				added := Purchase{Shared: tables[random.IntN(len(tables))], Variance: math.Exp(8 * random.Float64())}
				held = append(held, added)
				after := math.Inf(1)
				if blend := questionOf(plan).Blend([][]Purchase{held}); blend != nil {
					after = blend.variances[0]
				}
				if math.IsNaN(after) || after > before*(1+1e-9) {
					t.Fatalf("%s: %s takes the variance from %v to %v", selected, added.Shared.Name, before, after)
				}
				before = after
			}
		}
	}
}

func TestABlendDoesWithoutPurchasesThatAreTooLargeToRead(t *testing.T) {
	data := &querytest.Data{Table: clinic.Visits, Days: day.Range{Last: 1799}}
	for _, selected := range []string{"COUNT(*), COUNT(*) FILTER (WHERE sex = 'F') FROM visits", "COUNT(*) FROM visits WHERE sex = 'F'"} {
		plan := data.Plan(t, "SELECT "+selected, querytest.HugeRho)
		purchase := func(name string, variance float64) Purchase {
			return Purchase{Shared: must(ParseSharedTable(name, onlyOf(plan.Table()))), Variance: variance}
		}
		blendOf := func(held ...Purchase) *Blend {
			return questionOf(plan).Blend(slices.Repeat([][]Purchase{held}, plan.Days.Len()))
		}
		// A day has room for one of the first two.
		good, noisy := purchase("count by age, sex, stay(1,2,3)", 1), purchase("count by age, sex, stay(1,2)", 2)
		large := purchase("count by age, sex, stay", 0.1)
		if blendOf(large) != nil {
			t.Errorf("%s reads %d cells a day", selected, large.Shared.Cells)
		}
		got := blendOf(large, noisy, good)
		if got == nil || got.variances[0] != blendOf(good).variances[0] || slices.ContainsFunc(got.Used, func(p UsedPurchase) bool { return p.Index != 2 }) {
			t.Errorf("%s does not read the best that it can", selected)
		}
	}
}

func TestSharedTablesThatDivideColumnsUnlikeGiveTheExactCountWithoutNoise(t *testing.T) {
	data := querytest.Random(3, 3000)
	var tables []bought
	for i, name := range []string{"count by age, sex, stay(3)", "count by age(1,18,65), sex, stay", "count by age(1,18,40,65)", "count by sex, stay(3,5)", "count"} {
		tables = append(tables, buy(data, must(ParseSharedTable(name, onlyOf(clinic.Visits))), privacy.One/privacy.Rho(5+7*i)))
	}
	for _, rest := range []string{
		"WHERE age < 18", "WHERE age >= 1 AND sex = 'F' GROUP BY stay < 3", "WHERE age >= 18 GROUP BY sex, age >= 18",
		"GROUP BY stay < 3, sex, CASE WHEN age < 18 THEN 0 WHEN age < 65 THEN 1 ELSE 2 END",
	} {
		sql := "SELECT COUNT(*) FROM visits " + rest
		got, _ := fromTables(data, data.Plan(t, sql, privacy.Ask{Rho: "0.001"}), 0, tables...)
		if want := data.Exactly(t, sql); !reflect.DeepEqual(got.Rows, want.Rows) {
			t.Errorf("%s: got %v, want %v", rest, got.Rows, want.Rows)
		}
	}
}

func TestOneMoreSharedTableNeverWidensABlendAtTheBound(t *testing.T) {
	data := &querytest.Data{Table: clinic.Visits, Days: day.Range{Last: 1799}}
	random := rand.New(rand.NewPCG(7, 8))
	for _, selected := range []string{"COUNT(*), COUNT(*) FILTER (WHERE sex = 'F') FROM visits", "COUNT(*) FROM visits WHERE sex = 'F'"} {
		plan := data.Plan(t, "SELECT "+selected, querytest.HugeRho)
		var purchases []Purchase
		for i, axes := range []string{"age, sex", "age, sex, stay(1)", "age, sex, stay(1,2,3)", "age, sex, stay(1,2)", "age, sex, readmitted", "age, sex, stay(5)"} {
			purchases = append(purchases, Purchase{Shared: must(ParseSharedTable("count by "+axes, onlyOf(plan.Table()))), Variance: []float64{6, 2, 1, 3, 2, 1}[i]})
		}
		for round := range 4 { // in the first, the third table has no room beside two that do better together
			held, before := make([][]Purchase, plan.Days.Len()), math.Inf(1)
			for i, added := range purchases {
				for d := range held {
					if i == 0 || d >= round%3*400 {
						held[d] = append(held[d], added)
					}
				}
				blend := questionOf(plan).Blend(held)
				if after := blend.Shortfall(); after > before*(1+1e-9) || blend.cellsOf(held) > MostBlendCells {
					t.Fatalf("%s: %s takes the variance from %v to %v, with %d cells", selected, added.Shared.Name, before, after, blend.cellsOf(held))
				}
				before = blend.Shortfall()
			}
			random.Shuffle(len(purchases), func(i, j int) { purchases[i], purchases[j] = purchases[j], purchases[i] })
		}
	}
}
