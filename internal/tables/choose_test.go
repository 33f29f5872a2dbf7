package tables

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

var visits = &schema.Schema{
	Name: "visits", Cap: privacy.Cap{Rho: privacy.One}, Day: schema.Day{Column: "date"},
	Unit:    schema.Unit{Column: "patient", RowsPerDay: 1, DaysPerYear: 24, Burst: 3},
	Columns: []schema.Column{{Name: "ward", Type: schema.Integer, Max: 999}, {Name: "site", Type: schema.Category, Values: sites()}},
}

func sites() (names []string) {
	for i := range 100 {
		names = append(names, fmt.Sprintf("site%d", i))
	}
	return names
}

// demandOf has 80 jobs, which some analysts send in turn. condition is given each job's number.
func demandOf(t *testing.T, analysts int, condition string) Demand {
	demand := Demand{Schema: visits, Settings: &budget.Settings{}}
	for i := range 80 {
		statement, err := query.Parse("SELECT COUNT(*) FROM visits WHERE " + fmt.Sprintf(condition, i))
		if err != nil {
			t.Fatal(err)
		}
		plan, err := query.Prepare(statement, visits, day.Range{First: 1, Last: 30}, privacy.Ask{Error: "200"})
		if err != nil {
			t.Fatal(err)
		}
		demand.Asks = append(demand.Asks, Ask{budget.Analyst(i % analysts), plan, 30})
	}
	return demand
}

func TestAChosenTableAnswersTheJobsThatCalledForIt(t *testing.T) {
	demand := demandOf(t, 20, "site = 'site%d'")
	orders := Choose(demand)
	if len(orders) != 1 || orders[0].Table != "count by site" || orders[0].Days != 30 {
		t.Fatalf("got %v", orders)
	}
	table, _ := query.ParseTable(orders[0].Table, visits)
	for cost, want := range map[int64]bool{orders[0].Cost: true, orders[0].Cost * 8 / 10: false} {
		bought, _ := table.Prepare(1, privacy.Rho(cost))
		plan, held := demand.Asks[0].Plan, []Purchase{{table, bought.Cost, bought.Noises[0].Variance()}}
		if got := Blend(plan.Question(), plan.Days, func(day.Day) []Purchase { return held }).Suffices(); got != want {
			t.Errorf("at %d, it suffices: %v", cost, got)
		}
	}
}

func TestSomeDemandChoosesNothing(t *testing.T) {
	forbidden, declared := demandOf(t, 20, "site = 'site%d'"), demandOf(t, 20, "site = 'site%d'")
	forbidden.Settings.Tables = &budget.Tables{Forbidden: []string{"site"}}
	declared.Settings.Tables = &budget.Tables{Declared: []*budget.TableOrder{{Table: "count by site", Cost: int64(privacy.One / 100)}}}
	rare := demandOf(t, 20, "site = 'site%d'")
	rare.Asks = append(rare.Asks, slices.Repeat(demandOf(t, 1, "ward > %d").Asks, 2000)...)
	repeated := demandOf(t, 20, "site = 'site%d'")
	for i := range repeated.Asks {
		repeated.Asks[i].Plan = repeated.Asks[0].Plan
	}
	for name, demand := range map[string]Demand{
		"few analysts": demandOf(t, leastAnalysts-1, "site = 'site%d'"), "no two alike": demandOf(t, 20, "ward > %d"),
		"one question, which reuse answers": repeated, "forbidden": forbidden, "declared": declared, "a few among many one-offs": rare,
	} {
		if orders := Choose(demand); orders != nil {
			t.Errorf("%s: got %v", name, orders)
		}
	}
}

func TestTheTotalLessTheRestMakesABreakdownCheaper(t *testing.T) {
	costOf := func(orders []*budget.TableOrder) (cost int64) {
		for _, order := range orders {
			if order.Table == "count by site, ward(500)" {
				cost = order.Cost
			}
		}
		return cost
	}
	demand := demandOf(t, 20, "ward >= 500 AND site = 'site%d'")
	alone := costOf(Choose(demand))
	demand.Settings.Tables = &budget.Tables{Declared: []*budget.TableOrder{{Table: "count by site", Cost: int64(privacy.One / 40)}}}
	// With three classes and an exact total, it would be two thirds.
	if part := float64(costOf(Choose(demand))) / float64(alone); !(part > 0.66 && part < 0.72) {
		t.Errorf("beside its total, the table costs %v of %d", part, alone)
	}
}

func TestADayBuysWhatItLacks(t *testing.T) {
	table, _ := query.ParseTable("count", visits)
	settings := &budget.Settings{Tables: &budget.Tables{
		Declared: []*budget.TableOrder{{Table: "declared", Cost: 1000}},
		Chosen:   []*budget.TableOrder{{Table: "count", Cost: 4000}, {Table: "young", Cost: 2000, Days: 5}},
	}}
	for name, c := range map[string]struct {
		age, settling int
		held, others  privacy.Rho
		want          []Lack
	}{
		"a top-up":               {4, 0, 1000, 0, []Lack{{"declared", 1000}, {"count", 3000}, {"young", 2000}}},
		"too little to top up":   {5, 0, 3500, 0, []Lack{{"declared", 1000}}},
		"room for half":          {0, 0, 0, 5500, []Lack{{"declared", 1000}, {"count", 2000}, {"young", 1000}}},
		"room for some declared": {0, 0, 0, 9000, []Lack{{"declared", 500}}},
		"unsettled":              {1, 2, 0, 0, []Lack{{"declared", 1000}, {"count", 1600}, {"young", 800}}},
		"settled":                {2, 2, 1600, 0, []Lack{{"declared", 1000}, {"count", 2400}, {"young", 2000}}},
	} {
		block := budget.Block{Cap: 10_000, Spent: c.held + c.others, Tables: c.held}
		if got := Lacks(settings, block, c.age, Settling(c.settling), []Purchase{{Table: table, Cost: c.held}}); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAChoiceStaysUntilAnotherIsClearlyBetter(t *testing.T) {
	demand, other := demandOf(t, 20, "site = 'site%d'"), demandOf(t, 20, "ward >= 500 AND site = 'site%d'")
	demand.Asks = append(demand.Asks, other.Asks...)
	for last, stays := range map[string]bool{"count by site": true, "count": false} {
		demand.Settings.Tables = &budget.Tables{Percent: new(uint32(5)), Chosen: []*budget.TableOrder{{Table: last, Cost: 1_600_000_000}}}
		if orders := Choose(demand); (len(orders) == 1 && orders[0].Table == last && orders[0].Cost == 1_600_000_000) != stays {
			t.Errorf("after %s: got %v", last, orders)
		}
	}
}
