package sharedtable

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/schema"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var visits = must(schema.ParseDataset([]byte(`name: visits
cap: {rho: 1}
unit: {column: id, rows_per_day: 1, protect: day}
day: {column: date}
columns:
  sex: {type: category, values: [F, M]}
  age: {type: integer, min: 0, max: 110}
  ward: {type: integer, min: 0, max: 99}
`)))

var sharing = &budget.Settings{Sharing: &budget.Sharing{Percent: budget.MaxSharedPercent}}

// asking returns one request about the newest week from each of so many analysts. Each asks on another day.
func asking(analysts int, selected string, ask privacy.Ask) []Request {
	return askingOften(analysts, 1, 7, selected, ask)
}

func askingOften(analysts, jobs int, days day.Day, selected string, ask privacy.Ask) (requests []Request) {
	statement := must(query.Parse("SELECT " + selected))
	for i := range analysts * jobs {
		read := day.Range{First: day.Day(i), Last: day.Day(i) + days - 1}
		plan := must(query.Prepare(statement, visits, read, ask))
		requests = append(requests, Request{Analyst: budget.Analyst(i % analysts), Plan: plan, Newest: read.Last})
	}
	return requests
}

func chosen(settings *budget.Settings, requests []Request) string {
	var orders []string
	made, _ := Choose(visits, settings, requests)
	for _, order := range made {
		orders = append(orders, fmt.Sprintf("%s: %.2f for %d days", order.Name, privacy.Rho(order.Cost).Float64(), order.Days))
	}
	return fmt.Sprint(orders)
}

func TestChoose(t *testing.T) {
	usual := privacy.Ask{Rho: "0.02"}
	women, patients := asking(40, "COUNT(*) FROM visits WHERE sex = 'F'", usual), asking(60, "COUNT(DISTINCT id) FROM visits", usual)
	for name, c := range map[string]struct {
		requests []Request
		want     string
	}{
		"a part of the jobs": {slices.Concat(women, patients), "[count by sex: 0.50 for 7 days]"},
		"all jobs":           {women, "[count by sex: 0.75 for 7 days]"},
		"cheap jobs":         {asking(10, "COUNT(*) FROM visits", privacy.Ask{Rho: "0.001"}), "[count: 0.01 for 7 days]"},
		"too few analysts":   {askingOften(budget.LeastSharers-1, JobsPerAnalyst, 7, "COUNT(*) FROM visits", usual), "[]"},
		"too accurate":       {asking(40, "COUNT(*) FROM visits", privacy.Ask{Rho: "0.5"}), "[]"},
		"coarser bands": {
			slices.Concat(asking(2, "COUNT(*) FROM visits WHERE age < 18", usual), asking(8, "COUNT(*) FROM visits WHERE age BETWEEN 18 AND 64", usual)),
			"[count by age(18,65): 0.20 for 7 days]",
		},
		"counts beside sums": {slices.Concat(women, asking(60, "SUM(age) FROM visits WHERE sex = 'F'", privacy.Ask{Rho: "0.5"})), "[count by sex: 0.50 for 7 days]"},
	} {
		if got := chosen(sharing, c.requests); got != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

func TestAFewAnalystsCannotDrainTheCap(t *testing.T) {
	aboutYears := func(analysts, jobs int, rho json.Number) (requests []Request) {
		requests = askingOften(analysts, jobs, 700, "COUNT(*) FROM visits", privacy.Ask{Rho: rho})
		for i := range requests {
			requests[i].Analyst += 1000
		}
		return requests
	}
	crowd := asking(800, "COUNT(*) FROM visits", privacy.Ask{Rho: "0.02"})
	for name, c := range map[string]struct {
		requests []Request
		limit    *int64
		want     string
	}{
		"five":                      {aboutYears(5, JobsPerAnalyst, "0.001"), nil, "[]"},
		"five, about a week":        {askingOften(5, JobsPerAnalyst, 7, "COUNT(*) FROM visits", privacy.Ask{Rho: "0.005"}), nil, "[count: 0.04 for 7 days]"},
		"one wide job each":         {aboutYears(100, 1, "0.0001"), nil, "[]"},
		"two, beside a crowd":       {slices.Concat(crowd, aboutYears(2, JobsPerAnalyst, "0.00001")), nil, "[count: 0.75 for 7 days]"},
		"a crowd with no budget":    {crowd, new(int64(0)), "[]"},
		"a crowd with small limits": {crowd, new(int64(visits.DayCap() / 1000)), "[count: 0.40 for 7 days]"},
	} {
		if got := chosen(&budget.Settings{Sharing: sharing.Sharing, Analysts: 900, DefaultLimit: c.limit}, c.requests); got != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

func TestLacks(t *testing.T) {
	orders := []*budget.Order{{Name: "count", Cost: 400}, {Name: "count by sex", Cost: 200, Days: 7}}
	counts := []free.Purchase{{Shared: must(free.ParseSharedTable("count", visits)), Cost: 390}}
	for name, c := range map[string]struct {
		Day
		want string
	}{
		"a new day":           {Day{}, "[400 200]"},
		"an old day":          {Day{Age: 7}, "[400]"},
		"nearly whole":        {Day{Block: budget.Block{Spent: 390, Shared: 390}, Purchases: counts}, "[200]"},
		"loaded again":        {Day{Block: budget.Block{Spent: 640, Shared: 640}}, "[100 50]"},
		"used by analysts":    {Day{Block: budget.Block{Spent: 580}}, "[200 100]"},
		"spent":               {Day{Block: budget.Block{Spent: 950}}, "[]"},
		"awaiting more loads": {Day{Settling: 2}, "[100 50]"},
		"beside a whole one":  {Day{Block: budget.Block{Spent: 390, Shared: 390}, Purchases: counts, Settling: 2}, "[50]"},
		"awaiting one more":   {Day{Block: budget.Block{Spent: 480, Shared: 480}, Age: 1, Settling: 2}, "[50 25]"},
	} {
		c.Cap = 1000
		var got []int64
		for _, lack := range c.Lacks(sharing, orders) {
			got = append(got, int64(lack.Cost))
		}
		if fmt.Sprint(got) != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

func TestChangingRequestsHaveADaySpendNoMoreThanTheirAnalystsJustify(t *testing.T) {
	const justified = 5 * privacy.One / 100
	for _, others := range []int{0, 200} {
		settings := &budget.Settings{Sharing: &budget.Sharing{Percent: budget.MaxSharedPercent}, Analysts: 900, Limits: map[uint32]int64{}}
		for analyst := range uint32(5) {
			settings.Limits[analyst] = int64(privacy.One / 50)
		}
		of, theirs := Day{Block: budget.Block{Cap: privacy.One}}, privacy.Rho(0)
		for age := 18; age < 58; age++ {
			requests := askingOften(5, JobsPerAnalyst, 7, fmt.Sprintf("COUNT(*) FROM visits WHERE age >= %d", age), privacy.Ask{Rho: "0.001"})
			requests = append(requests, asking(5+others, "COUNT(*) FROM visits WHERE sex = 'F'", privacy.Ask{Rho: "0.001"})[5:]...)
			settings.Sharing.Chosen, settings.Sharing.Warrants = Choose(visits, settings, requests)
			for _, lack := range of.Lacks(settings, settings.Orders()) {
				of.Purchases = append(of.Purchases, free.Purchase{Shared: must(free.ParseSharedTable(lack.Name, visits)), Cost: lack.Cost})
				if of.Spent, of.Shared = of.Spent+lack.Cost, of.Shared+lack.Cost; lack.Name != "count by sex" {
					theirs += lack.Cost
				}
			}
		}
		if theirs == 0 || theirs > justified {
			t.Errorf("beside %d others, five analysts who justify %v have had %v spent", others, justified, theirs)
		}
	}
}

func TestJobsThatDeclaredSharedTablesAnswerAreNoDemand(t *testing.T) {
	women := asking(10, "COUNT(*) FROM visits WHERE sex = 'F'", privacy.Ask{Rho: "0.001"})
	for name, c := range map[string]struct {
		cost privacy.Rho
		days uint32
		want string
	}{
		"accurate enough": {privacy.One / 10, 0, "[]"},
		"too noisy":       {privacy.One / 1000, 0, "[count by sex: 0.01 for 7 days]"},
		"on too few days": {privacy.One / 10, 6, "[count by sex: 0.01 for 7 days]"},
	} {
		declared := []*budget.Order{{Name: "count by age(18), sex", Cost: int64(c.cost), Days: c.days}}
		if got := chosen(&budget.Settings{Sharing: &budget.Sharing{Percent: budget.MaxSharedPercent, Declared: declared}}, women); got != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

func TestJobsThatAreTooLargeForSharedTablesAreNoDemand(t *testing.T) {
	for sql, c := range map[string]struct{ few, many day.Day }{
		"COUNT(*) FROM visits WHERE sex = 'F' GROUP BY ward, FLOOR(age / 2)": {6, 364},
	} {
		for _, last := range []day.Day{c.few, c.many} {
			requests := askingOften(int(10+last/3), 1, last+1, sql, privacy.Ask{Rho: "0.00001"})
			if got := chosen(sharing, requests); (got == "[]") != (last == c.many) {
				t.Errorf("%s over %d days: got %s", sql, last+1, got)
			}
		}
	}
}

// chosenForDays returns what is bought if many analysts ask for so many days of 222 numbers each.
func chosenForDays(days day.Day, selected, rest string) string {
	return chosen(sharing, askingOften(250, 1, days, selected+" FROM visits GROUP BY age, sex, date"+rest, privacy.Ask{Rho: "0.00001"}))
}

func TestLongAnswersAreDemand(t *testing.T) {
	if plain, picked := chosenForDays(400, "COUNT(*)", ""), chosenForDays(400, "COUNT(*)", " HAVING COUNT(*) > 400"); plain == "[]" || picked == "[]" {
		t.Errorf("got %s and %s", plain, picked)
	}
}

func TestADeclaredSharedTableThatAnErasureEndedAnswersNoDemand(t *testing.T) {
	women := asking(10, "COUNT(*) FROM visits WHERE sex = 'F'", privacy.Ask{Rho: "0.001"})
	for i := range women {
		women[i].IsErased = func(string, day.Day) bool { return true }
	}
	declared := []*budget.Order{{Name: "count by age(18), sex", Cost: int64(privacy.One / 10)}}
	if got := chosen(&budget.Settings{Sharing: &budget.Sharing{Percent: budget.MaxSharedPercent, Declared: declared}}, women); got == "[]" {
		t.Error("nothing is chosen")
	}
}
