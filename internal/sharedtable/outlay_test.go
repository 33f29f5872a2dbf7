package sharedtable

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

func request(analyst int, sql string, days day.Range, newest day.Day) Request {
	plan := must(query.Prepare(must(query.Parse(sql)), visits, days, privacy.Ask{Rho: "0.001"}))
	return Request{Analyst: budget.Analyst(analyst), Plan: plan, Newest: newest}
}

func TestRequestsThatPayOnceCountOnce(t *testing.T) {
	week := day.Range{Last: 6}
	for name, sqlOf := range map[string]func(int) string{
		"repeats":     func(int) string { return "SELECT COUNT(*) FROM visits WHERE sex = 'F'" },
		"respellings": func(i int) string { return fmt.Sprintf("SELECT COUNT(*) AS n%d FROM visits WHERE sex = 'F'", i) },
		"excerpts": func(i int) string {
			return "SELECT COUNT(*) FROM visits " + []string{"GROUP BY sex", "WHERE sex = 'F'", "WHERE sex = 'M'"}[i%3]
		},
	} {
		var requests []Request
		for i := range 80 {
			requests = append(requests, request(i%5, sqlOf(i), week, week.Last))
		}
		orders, _ := Choose(visits, sharing, requests)
		for _, order := range orders {
			if privacy.Rho(order.Cost) > requests[0].Plan.Cost {
				t.Errorf("%s of one charge of %v buy %v", name, requests[0].Plan.Cost, order)
			}
		}
	}
}

func TestExcerptsCountOnceThoughTheJobThatPaidIsNoDemand(t *testing.T) {
	regions := must(schema.ParseDataset([]byte(`name: visits
cap: {rho: 1}
unit: {column: id, rows_per_day: 1, protect: day}
day: {column: date}
columns: {region: {type: category, values: [A, B, C, D, E, F, G, H, I, J, K, L, M, N, O, P, Q, R, S, T]}}
`)))
	spend := func(original string) (cost privacy.Rho) {
		var requests []Request
		for i := range 20 {
			statement := must(query.Parse(fmt.Sprintf("SELECT COUNT(*) FROM visits WHERE region = '%c'", 'A'+i)))
			plan := must(query.Prepare(statement, regions, day.Range{Last: 6}, privacy.Ask{Rho: "0.001"}))
			requests = append(requests, Request{Analyst: budget.Analyst(i % 5), Plan: plan, Newest: 6, Original: original})
		}
		orders, _ := Choose(regions, sharing, requests)
		for _, order := range orders {
			cost += privacy.Rho(order.Cost)
		}
		return cost
	}
	if paying, free := spend(""), spend("whole"); paying <= privacy.One/1000 || free > privacy.One/1000 {
		t.Errorf("questions that each pay 0.001 buy %v, and as excerpts of one answer they buy %v", paying, free)
	}
}

func TestPurchasesCostNoMoreThanFourWeeksOfTheirRequestsOnTheAgesThatThoseRead(t *testing.T) {
	const newest = 999
	withGaps := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		var requests []Request
		var weekly privacy.Rho
		isRead := map[day.Day]bool{}
		for range 1 + random.IntN(3) { // groups of analysts with their own interests
			age, length := day.Day(random.IntN(3)*random.IntN(300)), []day.Day{1, 7, 30, 300}[random.IntN(4)]
			for analyst := range 2 + random.IntN(40) {
				asked := day.Day(newest - len(requests))
				days := day.Range{First: asked - age - length + 1, Last: asked - age}
				next := request(analyst, "SELECT COUNT(*) FROM visits", days, asked)
				requests, weekly = append(requests, next), weekly+next.Plan.Cost*privacy.Rho(length)
			}
			for back := range length {
				isRead[age+back] = true
			}
		}
		orders, _ := Choose(visits, sharing, requests)
		var spent privacy.Rho
		for _, order := range orders {
			bought := map[day.Day]bool{}
			for latest := day.Day(newest); latest <= newest+daysAhead; latest++ {
				for of := day.Day(0); of <= latest; of++ {
					if !order.Covers(of, latest) {
						continue
					}
					if bought[of] = true; !isRead[latest-of] {
						t.Fatalf("seed %d: %v covers the age %d, which nobody read", seed, order, latest-of)
					}
				}
			}
			spent += privacy.Rho(len(bought)) * privacy.Rho(order.Cost)
			withGaps += min(1, len(order.Unread))
		}
		if spent > weeksAhead*weekly {
			t.Errorf("seed %d: requests that pay %v a week buy %v", seed, weekly, spent)
		}
	}
	if withGaps < 10 {
		t.Errorf("only %d orders leave out some ages", withGaps)
	}
}

func TestAConditionOnBillionsOfCodesAllocatesLittle(t *testing.T) {
	conditions := must(schema.ParseDataset([]byte(`name: conditions
cap: {rho: 1}
vocabulary: {concept: concept.csv}
unit: {column: id, rows_per_day: 1, protect: day}
day: {column: date}
columns: {concept_id: {type: concept}}
`)))
	statement := must(query.Parse("SELECT COUNT(*) FROM conditions WHERE concept_id = 201826"))
	plan := must(query.Prepare(statement, conditions, day.Range{Last: 6}, privacy.Ask{Rho: "0.001"}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	orders, _ := Choose(conditions, sharing, slices.Repeat([]Request{{Plan: plan, Newest: 6}}, 2))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; orders != nil || allocated > 16<<20 {
		t.Errorf("choosing %v allocated %d bytes", orders, allocated)
	}
}
