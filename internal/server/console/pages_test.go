package console_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/audit"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// markup would throw, and so fail the test, if a page ever took it for HTML.
const markup = `=<img src=x onerror="throw 1">`

func TestPages(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 4})
	declared := *synth.Schema()
	declared.Columns = slices.Clone(declared.Columns)
	payer := &declared.Columns[declared.Index("payer")]
	payer.Values = append(slices.Clone(payer.Values), markup)
	days := cluster.LoadVisits(&declared, synth.Spec{From: client.Date(2024, 1, 1), Days: 1096, Rows: 400_000, Seed: 1})

	addUser := func(name, role string) string {
		credential, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{role}})
		clustertest.Must(t, err)
		return credential.Token
	}
	analyst := addUser("epidemiology", "analyst")
	clustertest.Must(t, cluster.Admin.UnlockEarly(t.Context(), "visits", client.Range{First: days.First, Last: days.Last - 730}, 0.8))
	clustertest.Must(t, cluster.Admin.UnlockEarly(t.Context(), "visits", client.Range{First: days.First, Last: days.Last - 365}, 0.6))
	clustertest.Must(t, cluster.Admin.UnlockEarly(t.Context(), "visits", days, 0.45))
	for i, team := range []string{"cardiology", "finance", "oncology", "quality", "surveillance"} {
		member := cluster.Admin.WithToken(addUser(team, "analyst"))
		for j, width := range []client.Day{1095, 700, 365, 180, 90, 30} {
			last := days.Last - min(client.Day(i*j*23), 1095-width)
			_, err := member.Query(t.Context(), client.JobRequest{
				SQL: "SELECT COUNT(*) FROM visits", From: last - width, To: last, Rho: json.Number(fmt.Sprintf("0.0%02d", 8+4*i+j)), Reuse: new(false),
			})
			clustertest.Must(t, err)
		}
		for _, condition := range []string{"facility IN ('F01%[1]d', 'F10%[1]d')", "age BETWEEN 1%[1]d AND 2%[1]d"}[:2-i%2] {
			_, err := member.Query(t.Context(), client.JobRequest{
				SQL: "SELECT COUNT(*) FROM visits WHERE " + fmt.Sprintf(condition, i), From: days.First, To: days.First + 300, Rho: json.Number(fmt.Sprint("0.01", i)),
			})
			clustertest.Must(t, err)
		}
	}

	b := openTab(t, chromium, cluster.Node(1).URL)
	b.signIn("wrong")
	b.expect("[role=alert]", "token is not known")
	b.screenshot("sign-in")

	b.signIn(analyst)
	checkAnswers(b)
	checkWaitsAndRefusals(b)
	b.click(`nav [href="#/budget"]`)
	b.expect("#budget", "Your share used", "1,096")
	if shown := b.text("body"); strings.Contains(shown, "cardiology") || strings.Contains(shown, "Cluster") {
		t.Errorf("an analyst is shown:\n%s", shown)
	}
	b.signOut()

	b.signIn(addUser("privacy-office", "auditor"))
	b.expect("#budget", "2024-01-01 to 2026-12-31", "surveillance", "The first runs out", "Unlocked and free")
	b.expect("#slices", "The base", "facility", "F014, F104", "14 to 20")
	b.screenshot("budget")
	b.do(chromedp.Evaluate[chromedp.Void](`void document.querySelector("#slices").scrollIntoView({ block: "center" })`))
	b.screenshot("slices")
	checkDaysInView(b)
	export := b.download("#audit", "visits-audit.jsonl")
	report, err := audit.Verify(strings.NewReader(export), audit.Options{Earlier: strings.NewReader(export)})
	if clustertest.Must(t, err); !report.Valid || report.Jobs < 30 {
		t.Errorf("the audit has %d jobs and the problems %v", report.Jobs, report.Problems)
	}
	b.signOut()

	b.signIn(addUser("अनिल", "steward"))
	checkStewardsControls(b, cluster)
	checkSharedTables(b)
	b.signOut()

	b.signIn(analyst)
	checkFreeOffer(b, cluster.Through(1), days)
	b.signOut()

	b.signIn(analyst)
	b.signOut()

	b.signIn(addUser("dashboard", "monitor"))
	b.expect("#cluster", "3 of 3")
	b.signOut()

	b.signIn(addUser("on-call", "operator"))
	b.expect("#cluster", "3 of 3", "4 of 4", "catalog")
	cluster.Kill(3)
	b.expect("#cluster", "2 of 3", "3 down", "4 of 4", "node 3 is down – start it")
	b.screenshot("cluster")
	cluster.Kill(2)
	b.expect("#cluster", "No majority", "4 of 4 shards grant no budget")
	cluster.Kill(1)
	b.expect("#banner", "does not answer", cluster.Node(2).URL, cluster.Node(3).URL)
	b.screenshot("silent")
	cluster.Restart(1)
	b.await(`document.querySelector("#banner").innerText === "" && document.querySelector("#cluster table")`)
}

func checkDaysInView(b *tab) {
	b.set("#view-from", "2024-01-01")
	b.set("#view-to", "2024-01-04")
	b.expect("#budget", "Who spent 2024-01-01 to 2024-01-04", "As of")
	b.await(`document.querySelector(".u-over")?.clientWidth > 0`)
	// Of four days, the second has the part from a quarter to a half.
	b.do(chromedp.Evaluate[chromedp.Void](`{ const over = document.querySelector(".u-over"), box = over.getBoundingClientRect();
		for (const type of ["mouseenter", "mousemove"]) over.dispatchEvent(new MouseEvent(type, { clientX: box.left + 0.47 * box.width, clientY: box.top + 9 })); }`))
	b.expect(".u-legend", "2024-01-02")
	b.click("#days summary")
	b.expect("#days", "2024-01-04", "Locked (ρ)")
}

func checkStewardsControls(b *tab, cluster *clustertest.Cluster) {
	b.set("#shares [name=analyst]", "finance")
	b.set("#shares [name=weight]", "2")
	b.set("#shares [name=limit]", "0.02")
	b.submit("#shares", "Saved for finance", "finance\t2\t0.02")
	b.set("#unlock [name=from]", "2026-12-31")
	b.set("#unlock [name=to]", "2026-12-31")
	b.set("#unlock [name=percent]", "100")
	b.submit("#unlock", "At least 100% of the cap is open on 2026-12-31")
	b.screenshot("steward")
	last := client.Date(2026, 12, 31)
	balances, err := cluster.Admin.Budget(b.t.Context(), "visits", client.Range{First: last, Last: last})
	clustertest.Must(b.t, err)
	if block := balances.Blocks[0]; block.Unlocked != block.Cap {
		b.t.Errorf("the day is %+v", block)
	}
}

func checkAnswers(b *tab) {
	b.expect("#price", "on each of 7 days", "2026-12-25 to 2026-12-31", "± 100", "runs now")
	b.click("#dry-run")
	b.expect("#dummy", "dummy data")

	b.set("#sql", "SELECT payer, COUNT(*) AS visits FROM visits GROUP BY payer")
	b.run()
	b.expect("#answer", "95% interval", "medicare", markup, "Charged ρ = ", "of your share", "charged on all rows")
	b.do(chromedp.WaitVisible(chromedp.CSS("#answer canvas")))
	b.expect("#price", "free: an earlier answer")
	b.screenshot("bars")
	if file := b.download("#csv", "*.csv"); !strings.HasPrefix(file, `"payer","visits","visits_low","visits_high"`) || !strings.Contains(file, "\n\"'=<img") {
		b.t.Errorf("the CSV is\n%s", file)
	}

	b.set("#sql", "SELECT date_trunc('week', visit_date) AS week,\n       CASE WHEN age < 18 THEN 'child' WHEN age < 65 THEN 'adult' ELSE 'senior' END AS band,\n"+
		"       COUNT(*) AS visits\nFROM visits WHERE visit_type = 'emergency' GROUP BY week, band")
	b.set("#from", "2025-01-06")
	b.set("#to", "2026-12-27")
	b.set("#amount", "15")
	b.run()
	b.expect("#answer .u-legend", "Day", "child", "senior")
	b.expect("#price", "visit_type emergency", "of a day's cap", "GROUP BY visit_type")
	b.screenshot("query")

	for name, c := range map[string]struct{ sql, want string }{
		"lines":      {"SELECT date_trunc('week', visit_date), region, COUNT(*) FROM visits GROUP BY 1, 2", "2 of 2: R07 to R12"},
		"many-bars":  {"SELECT diagnosis, SUM(age) FROM visits GROUP BY 1", "9 of 9"},
		"unselected": {"SELECT date_trunc('year', visit_date), COUNT(*) FROM visits GROUP BY 1, sex", "Select every column of GROUP BY"},
	} {
		b.set("#amount", "5000")
		b.set("#sql", c.sql)
		b.run()
		b.expect("#answer", c.sql, c.want)
		b.screenshot(name)
	}
}

func checkWaitsAndRefusals(b *tab) {
	b.set("#sql", "SELECT * FROM visits")
	b.expect("#sql-problem", "Show me where")
	b.set("#sql", "SELECT COUNT(*) FROM labs")
	b.expect("#sql-problem", "FROM must name a dataset: visits")
	b.set("#sql", "SELECT AVG(age) FROM visits")
	b.expect("#amount-problem", "fill in Least group")
	b.set("#size", "100000")
	b.expect("#price", "avg: ± 5,000", "more like this one")
	b.set("#size", "")
	b.set("#sql", "SELECT SUM(age) FROM visits WHERE facility = 'F001'")
	b.set("#amount", "1")
	b.expectOffer("Accept ± ")
	b.do(chromedp.Evaluate[chromedp.Void](`void scrollTo(0, 0)`))
	b.screenshot("offer")
	b.click("#price .notice button")
	b.expect("#price", "runs now")
	b.set("#amount", "")
	b.expect("#amount-problem", "Amount must be a number above 0")

	const large = "SELECT COUNT(*) FROM visits -- " + markup
	b.set("#sql", large)
	b.set("#from", "2026-12-27")
	b.set("#kind", "rho")
	b.set("#amount", "0.9")
	b.expectOffer("ρ = 0.9 on 1 day", "instead")
	b.run()
	b.expect("#waiting", "2026-12-27", "Cancel job")
	b.screenshot("waiting")

	b.click(`nav [href="#/jobs"]`)
	b.expect("#jobs tbody tr:first-child", "waiting", large, "Cancel")
	b.screenshot("jobs")
	b.do(chromedp.EmulateViewport(400, 800))
	b.await(`document.querySelector("#jobs td.wide").clientWidth > 150 && document.documentElement.scrollWidth <= innerWidth`)
	b.do(chromedp.EmulateViewport(1280, 900))
	b.click("#jobs tbody button")
	b.expect("#jobs tbody tr:first-child", "cancelled")
	b.click("#jobs tbody tr:last-child a")
	b.expect("#answer", "GROUP BY payer", "medicare")
}
