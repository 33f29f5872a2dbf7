package console_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// refreshUntil clicks Refresh, ever more slowly, until the budget page shows the texts.
func (b *tab) refreshUntil(texts ...string) {
	b.t.Helper()
	var clicked time.Time
	var pause time.Duration
	clustertest.Await(b.t, func() error {
		if time.Since(clicked) > pause {
			b.click("#refresh")
			clicked, pause = time.Now(), pause+2*time.Second
		}
		return b.shows("#budget", texts)
	})
}

func TestTheBudgetPage(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	days := cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	run := func(name string, test func(*testing.T, *tab)) {
		t.Run(name, func(t *testing.T) {
			b := openTab(t, chromium, cluster.Node(1).URL)
			b.signIn(cluster.AdminToken)
			b.click(`nav [href="#/budget"]`)
			b.expect("#budget", "Days in view", "Bound the shared tables")
			test(t, b)
		})
	}
	sharing := func(t *testing.T) client.SharedTables {
		list, err := cluster.Admin.SharedTables(t.Context(), "visits")
		clustertest.Must(t, err)
		return list
	}
	change := func(t *testing.T, change client.SharingChange) {
		_, err := cluster.Admin.ChangeSharing(t.Context(), "visits", change)
		clustertest.Must(t, err)
	}

	run("reads-no-number-as-another", func(t *testing.T, b *tab) {
		before := sharing(t)
		b.set("#declare [name=shared]", "count by sex")
		b.write("#declare [name=rho]", "0,01")
		b.submitFor("#declare", "#declare .stack", "ρ a day must be a number")
		b.write("#declare [name=rho]", "0.01")
		b.expect("#declare-price", "ρ = 0.01, or ", "% of the cap, on each loaded day")
		b.write("#declare [name=days]", "1,5")
		b.submitFor("#declare", "#declare .stack", "Newest days must be a whole number")
		b.write("#bound [name=percent]", "7,5")
		b.submit("#bound", "must be a whole number")
		if after := sharing(t); after.Percent != before.Percent || len(after.SharedTables) > 0 {
			t.Errorf("the shared tables are now %+v", after)
		}
	})

	run("shows-no-days-for-an-impossible-date", func(_ *testing.T, b *tab) {
		b.set("#view-to", "")
		b.press("#view-to", "11312026")
		b.expect("#budget", "To is not a whole date")
	})

	run("counts-shared-tables-as-spend", func(t *testing.T, b *tab) {
		cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by region", "--rho", "0.001")
		b.refreshUntil("(shared tables)\t", "count by region")
		if usage := cluster.Run("usage", "visits"); !strings.Contains(usage, "(shared tables)") {
			t.Errorf("the command shows\n%s", usage)
		}
		change(t, client.SharingChange{Drop: []string{"count by region"}})
	})

	run("saves-only-the-bounds-that-were-typed", func(t *testing.T, b *tab) {
		change(t, client.SharingChange{Percent: new(uint32(0)), Forbid: []string{"diagnosis"}})
		b.write("#bound [name=forbidden]", "payer")
		b.submit("#bound", "Saved")
		if now := sharing(t); now.Percent != 0 || !slices.Equal(now.Forbidden, []string{"diagnosis", "payer"}) {
			t.Errorf("the shared tables are now %+v", now)
		}
		b.write("#bound [name=percent]", "30")
		change(t, client.SharingChange{Percent: new(uint32(5))})
		b.submit("#bound", "Nothing was saved")
		if now := sharing(t); now.Percent != 5 {
			t.Errorf("the percent is now %d", now.Percent)
		}
		change(t, client.SharingChange{Percent: new(uint32(0))}) // or demand could buy what the tests below spend
	})

	run("follows-a-load", func(_ *testing.T, b *tab) {
		cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 2, Rows: 200, Seed: 2})
		b.refreshUntil("Who spent 2024-01-01 to 2024-01-12")
	})

	clustertest.Must(t, cluster.Admin.UnlockEarly(t.Context(), "visits", days, 1))
	spend := func(t *testing.T, analyst *client.Client, condition string, day client.Day, cost client.Rho) {
		_, err := analyst.Query(t.Context(), client.JobRequest{SQL: "SELECT COUNT(*) FROM visits" + condition, From: day, To: day, Rho: json.Number(cost.String())})
		clustertest.Must(t, err)
	}

	run("marks-a-list-that-is-cut", func(t *testing.T, b *tab) {
		for age := 1; age <= 12; age++ {
			spend(t, cluster.Admin, fmt.Sprint(" WHERE age = ", age), days.Last, client.Rho(age)*1e8)
		}
		b.refreshUntil("The list is cut here")
		if shown := cluster.Run("budget", "visits"); !strings.Contains(shown, "the list is cut here") {
			t.Errorf("the command shows\n%s", shown)
		}
	})

	run("compares-spend-and-share-of-one-day", func(t *testing.T, b *tab) {
		credential, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "greedy", Roles: []string{"analyst"}})
		clustertest.Must(t, err)
		budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
		clustertest.Must(t, err)
		share := budget.EqualShare // which no analyst's spend has lowered yet
		spend(t, cluster.Admin, "", days.First, share/5*2)
		spend(t, cluster.Admin.WithToken(credential.Token), "", days.First+1, share/10*19)
		b.refreshUntil("Your share used\n40%", "on 2024-01-01, where you used most of it")
		if shown := cluster.Run("budget", "visits"); !strings.Contains(shown, fmt.Sprintf("on 2024-01-01, where an equal share is %s.", share)) {
			t.Errorf("the command shows\n%s", shown)
		}
	})

	run("has-a-word-for-a-source", func(t *testing.T, b *tab) {
		credential, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "north", Roles: []string{"source"}, Dataset: "visits", Source: "north"})
		clustertest.Must(t, err)
		b.signOut()
		b.signIn(credential.Token)
		b.expect("#page", "The console has no page for")
	})
}
