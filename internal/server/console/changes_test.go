package console_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

const topThree = "SELECT payer, COUNT(*) FROM visits GROUP BY payer ORDER BY 2 DESC LIMIT 3"

// runUntil clicks Run until the result shows a text, since a busy machine may fail a try.
func (f *form) runUntil(text string) {
	f.t.Helper()
	f.await(fmt.Sprintf(`((shown) => shown.includes(%q) || /^$|can't be read/.test(shown) && document.querySelector("#run").click())(document.querySelector("#result").innerText)`, text))
}

// In these tests something changes elsewhere while an analyst's tab is open.
func TestChangesUnderAnOpenTab(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	declared := *synth.Schema()
	cluster.LoadVisits(&declared, synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	_, err := cluster.Admin.ChangePolicy(t.Context(), "visits", client.PolicyChange{Reuse: new("off")})
	clustertest.Must(t, err)
	url := cluster.Node(1).URL
	run := func(name string, test func(*form, *gateway)) {
		t.Run(name, func(t *testing.T) {
			g := startGateway(t, url)
			f := &form{tab: openTab(t, chromium, g.url), cluster: cluster}
			f.signInAs(name)
			test(f, g)
		})
	}
	addPayers := func(t *testing.T) {
		declared.Columns = slices.Clone(declared.Columns)
		addValues(&declared.Columns[declared.Index("payer")], 6)
		if _, err := cluster.Admin.UpdateDataset(t.Context(), schema.Of(&declared)); err != nil {
			t.Error(err)
		}
	}
	priceTopThree := func(f *form) {
		f.set("#sql", topThree)
		f.expect("#price", "Noisy values pick the rows")
	}

	run("sends-nothing-at-a-new-price", func(f *form, _ *gateway) {
		priceTopThree(f)
		addPayers(f.t)
		f.runUntil("the price has changed")
		f.wantJobs()
		f.run()
		f.expect("#answer", "Charged")
	})

	run("pays-nothing-if-the-price-rises-on-the-way", func(f *form, g *gateway) {
		priceTopThree(f)
		var once sync.Once
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			once.Do(func() { addPayers(f.t) })
			g.node.ServeHTTP(w, r)
		}, "PUT")
		f.sendInVain()
		if status := g.deliverLate("PUT"); status != http.StatusConflict {
			f.t.Errorf("the job got %d", status)
		}
		f.wantJobs()
	})

	run("says-at-sign-out-that-a-job-is-not-cancelled", func(f *form, g *gateway) {
		f.leaveAJobWaiting()
		g.fail(noMajority, "DELETE")
		f.click("#cancel")
		f.expect("#cancelling", "not yet known to be cancelled")
		f.signOut()
		f.expect("[role=alert]", "not cancelled", "may still be charged")
		f.replaceToken() // which cancels it
	})

	run("says-that-an-earlier-answer-is-less-accurate", func(f *form, _ *gateway) {
		f.run()
		f.expect("#answer", "Charged")
		other := openTab(f.t, chromium, url)
		other.signIn(f.token)
		other.set("#amount", "30")
		other.expect("#price", "Buy nothing", "asked at ± 100, and not at ± 30")
		other.run()
		other.expect("#replaced", "asked at ± 100, and not at ± 30")
	})

	run("takes-the-form-to-another-node", func(f *form, g *gateway) {
		const sql = "SELECT COUNT(*) FROM visits WHERE age % 10 = 4 / 2 -- #1"
		f.set("#sql", sql)
		f.expect("#price", "Cost")
		g.fail(noMajority, "PUT")
		f.sendInVain()
		f.do(chromedp.Evaluate[chromedp.Void](`{ addEventListener("click", (event) => event.preventDefault()); }`))
		f.click("#unknown a")
		link, err := chromedp.Run(f.ctx, chromedp.Evaluate[[]string](`((a) => [a.origin, a.href])(document.querySelector("#unknown a"))`))
		clustertest.Must(f.t, err)
		other := openTab(f.t, chromium, link[0])
		other.do(chromedp.Evaluate[chromedp.Void](fmt.Sprintf("void (location = %q)", link[1])))
		other.signIn(f.token)
		other.await(fmt.Sprintf(`document.querySelector("#sql").value === %q && location.hash === "#/query"`, sql))
	})

	for name, provoke := range map[string]string{
		"download": `document.querySelector("#csv").click()`, "focus": `dispatchEvent(new Event("focus"))`, "pause": "0",
		// It takes the card's name away, so that the check which follows a pause can't find it.
		"new-chart": `(field.id = "", field.querySelector("select").dispatchEvent(new Event("change")))`,
	} {
		run("reads-an-answer-again-at-a-"+name, func(f *form, _ *gateway) {
			column := map[string]string{"download": "sex", "focus": "region", "pause": "sex", "new-chart": "region"}[name]
			f.set("#sql", "SELECT "+column+", COUNT(*), COUNT(*) FILTER (WHERE age > 50) AS older FROM visits GROUP BY 1")
			f.run()
			f.expect("#price", "Ask again")
			_, err := cluster.Admin.SetAccess(f.t.Context(), "visits", client.Rule{Column: column})
			clustertest.Must(f.t, err)
			f.onceVisible("#answer", provoke)
			f.expect("#withheld", "no longer readable")
			if saved, _ := os.ReadDir(f.downloads); len(saved) > 0 {
				f.t.Errorf("it saved %v", saved)
			}
			_, err = cluster.Admin.SetAccess(f.t.Context(), "visits", client.Rule{Column: column, Everyone: true})
			clustertest.Must(f.t, err)
		})
	}

	run("says-that-an-answer-is-no-longer-readable", func(f *form, _ *gateway) {
		f.set("#sql", oldPatients)
		f.run()
		f.expect("#answer", "age > 90")
		f.expect("#price", "Ask again")
		link, err := chromedp.Run(f.ctx, chromedp.Evaluate[string](`document.querySelector("#answer a").hash`))
		clustertest.Must(f.t, err)
		_, err = cluster.Admin.SetAccess(f.t.Context(), "visits", client.Rule{Column: "age"})
		clustertest.Must(f.t, err)
		f.set("#amount", "50")
		f.expect("#withheld", "Answered, and no longer readable")
		f.await(`!document.querySelector("#csv")`)
		f.do(chromedp.Evaluate[chromedp.Void](`void (location.hash = "` + link + `")`))
		f.expect("#jobs #withheld", "Answered, and no longer readable")
		if shown := f.text("#jobs"); strings.Contains(shown, "unknown") {
			f.t.Errorf("the page shows:\n%s", shown)
		}
	})
}

func addValues(column *schema.Column, count int) {
	column.Values = slices.Clone(column.Values)
	for range count {
		column.Values = append(column.Values, fmt.Sprint("plan", len(column.Values)))
	}
}
