package jobs

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func countWhere(condition string, days day.Range, rho json.Number) client.JobRequest {
	request := count(days, rho)
	request.SQL = "SELECT COUNT(*) FROM visits WHERE " + condition
	return request
}

func quoteOf(t *testing.T, analyst *client.Client, request client.JobRequest) client.Quote {
	t.Helper()
	quote, err := analyst.Quote(t.Context(), request)
	clustertest.Must(t, err)
	return quote
}

func secondAnalyst(t *testing.T, cluster *clustertest.Cluster) *client.Client {
	credential, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "second", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	return cluster.Admin.WithToken(credential.Token)
}

func wantPrinted(t *testing.T, printed string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(strings.Join(strings.Fields(printed), " "), part) {
			t.Errorf("%q is missing from:\n%s", part, printed)
		}
	}
}

func TestAPriceIsAPartOfAShareAndNamesItsSlice(t *testing.T) {
	cluster, days := start(t, 1, 7, schema.Immediate)
	request := countWhere("facility IN ('F001', 'F003', 'F004', 'F005') OR facility IS NULL", days, "0.1")
	first := submit(t, cluster.Admin, "some", request, http.StatusOK)
	secondAnalyst(t, cluster)
	const price = "20% of your share and 10% of a day's cap"
	wantPrinted(t, cluster.Run("jobs", "get", "some"), price, "charged on facility F001, F003 to F005, NULL.")
	if again := submit(t, cluster.Admin, "some", request, http.StatusOK); string(again.Body) != string(first.Body) {
		t.Error("a new share changed a stored job's reply")
	}
	wantPrinted(t, cluster.Run("quote", countWhere("age = 40", days, "").SQL, "--from", days.First.String(), "--to", days.Last.String(), "--rho", "0.1"),
		price, "Slice age 40", "up to ρ = 0.9 ", "GROUP BY age")

	for sql, want := range map[string]bool{
		"COUNT(*) FROM visits WHERE age > 9 AND facility = 'F001' AND sex <> 'F' GROUP BY payer":      true,
		"facility, AVG(age) FROM visits v WHERE v.facility IN ('F001') GROUP BY 1":                    true,
		"COUNT(*) FROM visits WHERE facility IN ('F001', 'F002')":                                     false,
		"COUNT(*) FILTER (WHERE facility = 'F001') FROM visits":                                       false,
		"COUNT(*) FROM visits WHERE facility = 'F001' AND age < 5 OR facility = 'F001' AND sex = 'F'": false,
		"COUNT(*) FROM visits WHERE facility = 'F001' GROUP BY payer ORDER BY 1 LIMIT 1":              false,
		"COUNT(*) FROM visits WHERE facility = 'F001' GROUP BY diagnosis, age /* too many groups */":  false,
	} {
		request.SQL = "SELECT " + sql
		if hint := quoteOf(t, cluster.Admin, request).Hint; (hint != "") != want {
			t.Errorf("%s has the hint %q", sql, hint)
		}
	}
}

func TestAnOfferIsInTheUnitOfItsRequestAndRuns(t *testing.T) {
	cluster, days := start(t, 2, 35, schema.Immediate)
	for i, request := range []client.JobRequest{
		{SQL: "SELECT COUNT(*) FROM visits", Error: "0.001"},
		{SQL: "SELECT SUM(age) FROM visits WHERE facility = 'F002'", Error: "100"},
		{SQL: "SELECT AVG(age) FROM visits", Error: "0.1", MinGroupSize: 20_000},
		{SQL: "SELECT COUNT(*) FROM visits", Epsilon: "5"},
		{SQL: "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE facility = 'F001'", Epsilon: "1"},
	} {
		week := day.Range{First: days.First + day.Day(7*i), Last: days.First + day.Day(7*i+6)}
		submit(t, cluster.Admin, fmt.Sprint("base", i), count(week, "0.99"), http.StatusOK)
		submit(t, cluster.Admin, fmt.Sprint("slice", i), countWhere("facility = 'F001'", week, "0.009"), http.StatusOK)
		request.From, request.To, request.Reuse = week.First, week.Last, new(false)
		var offer *client.Offer
		clustertest.Await(t, func() error { // if only the other shard replies in time, the offer is of other days alone
			_, refusal := refusalWithOffer(t, cluster.Admin, request)
			if offer = refusal.Offer; offer.Rho == 0 {
				return fmt.Errorf("%s is offered %+v", request.SQL, offer)
			}
			return nil
		})
		if (offer.Error == "") != (request.Error == "") || (offer.Epsilon == "") != (request.Epsilon == "") {
			t.Fatalf("%+v is offered %+v", request, offer)
		}
		request.Error, request.Epsilon = offer.Error, offer.Epsilon
		job, err := cluster.Admin.Submit(t.Context(), fmt.Sprint("taken", i), request, 0)
		if err != nil || job.Charged > offer.Rho || job.Charged < offer.Rho/100*95 {
			t.Errorf("%s took %+v, and got %+v, %v", request.SQL, offer, job, err)
		}
	}
}

func TestStewardsSeeTheBudgetBySliceAndAnalystsOnlyTheirRoom(t *testing.T) {
	cluster, days := start(t, 3, 400, schema.Immediate)
	analyst, early := secondAnalyst(t, cluster), day.Range{First: days.First, Last: days.First + 40}
	for i, request := range []client.JobRequest{
		count(days, "0.1"),
		countWhere("facility IN ('F001', 'F002', 'F003', 'F004')", days, "0.2"),
		countWhere("facility = 'F001'", last(3, days), "0.1"),
		countWhere("age < 5", early, "0.4"),
	} {
		submit(t, cluster.Admin, fmt.Sprint(i), request, http.StatusOK)
	}
	wantPrinted(t, cluster.Run("budget", "visits"), "ON "+early.Last.String(), "(10%) the base", "(40%) 0 to 4", "(30%) F001", "(20%) F002 to F004")
	for _, asked := range []day.Range{days, last(30, days)} {
		sliced, err := cluster.Admin.Slices(t.Context(), "visits", asked)
		clustertest.Must(t, err)
		sum := sliced.Base.OnFullestDay
		for _, column := range sliced.Columns {
			sum += column.Counter.OnFullestDay
		}
		wantSpent(t, cluster, day.Range{First: *sliced.FullestDay, Last: *sliced.FullestDay}, sum.String())
	}
	_, err := analyst.Slices(t.Context(), "visits", days)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusForbidden {
		t.Errorf("an analyst who asks for the slices gets %v", err)
	}
	if price, err := analyst.Price(t.Context(), "1"); err == nil {
		t.Errorf("an analyst is shown %+v of another's job", price)
	}

	percentOpen := func(facility string) privacy.Rho {
		return (quoteOf(t, analyst, countWhere("facility = '"+facility+"'", last(3, days), "0.01")).Available*100 + privacy.One/2) / privacy.One
	}
	for _, test := range [][2]string{{"anyone", "[60 70 90]"}, {"own", "[60 60 60]"}, {"off", "[60 60 60]"}} {
		cluster.Run("dataset", "policy", "visits", "--reuse", test[0])
		if got := fmt.Sprintf("%d", []privacy.Rho{percentOpen("F001"), percentOpen("F002"), percentOpen("F009")}); got != test[1] {
			t.Errorf("under %s the room on three facilities is %s, want %s", test[0], got, test[1])
		}
	}
}
