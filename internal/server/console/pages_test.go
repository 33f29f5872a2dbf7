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
	b.expect("#budget", "2024-01-01 to 2026-12-31", "surveillance", "Runs out", "Unlocked and free")
	b.screenshot("budget")
	report, err := audit.Verify(strings.NewReader(b.download("#audit", "visits-audit.jsonl")), audit.Options{})
	if clustertest.Must(t, err); !report.Valid || report.Jobs < 30 {
		t.Errorf("the audit has %d jobs and the problems %v", report.Jobs, report.Problems)
	}
	b.signOut()

	b.signIn(addUser("on-call", "operator"))
	b.expect("#cluster", "3 of 3", "4 of 4", "catalog")
	cluster.Kill(3)
	b.expect("#cluster", "2 of 3", "3 down", "4 of 4")
	b.screenshot("cluster")
}

func checkAnswers(b *tab) {
	b.expect("#price", "on each of 7 days", "2026-12-25 to 2026-12-31", "± 100", "runs now")
	b.click("#dry-run")
	b.expect("#dummy", "dummy data")

	b.set("#sql", "SELECT payer, COUNT(*) AS visits FROM visits GROUP BY payer")
	b.click("#run")
	b.expect("#answer", "95% interval", "medicare", markup, "Charged ρ = ")
	b.do(chromedp.WaitVisible(chromedp.CSS("#answer canvas")))
	b.screenshot("bars")
	if file := b.download("#csv", "*.csv"); !strings.HasPrefix(file, `"payer","visits","visits_low","visits_high"`) || !strings.Contains(file, "\n\"'=<img") {
		b.t.Errorf("the CSV is\n%s", file)
	}

	b.set("#sql", "SELECT date_trunc('week', visit_date) AS week,\n       CASE WHEN age < 18 THEN 'child' WHEN age < 65 THEN 'adult' ELSE 'senior' END AS band,\n"+
		"       COUNT(*) AS visits\nFROM visits WHERE visit_type = 'emergency' GROUP BY week, band")
	b.set("#from", "2025-01-06")
	b.set("#to", "2026-12-27")
	b.set("#amount", "15")
	b.click("#run")
	b.expect("#answer .u-legend", "Day", "child", "senior")
	b.screenshot("query")
}

func checkWaitsAndRefusals(b *tab) {
	b.set("#sql", "SELECT * FROM visits")
	b.expect("#price [role=alert]", "Show me where")

	const large = "SELECT COUNT(*) FROM visits -- " + markup
	b.set("#sql", large)
	b.set("#from", "2026-12-27")
	b.set("#kind", "rho")
	b.set("#amount", "0.9")
	b.expect("#price", "ρ = 0.9 on 1 day", "instead")
	b.click("#run")
	b.expect("#waiting", "2026-12-27", "Cancel job")
	b.screenshot("waiting")

	b.click(`nav [href="#/jobs"]`)
	b.expect("#jobs tbody tr:first-child", "waiting", large, "Cancel")
	b.screenshot("jobs")
	b.click("#jobs tbody button")
	b.expect("#jobs tbody tr:first-child", "cancelled")
	b.click("#jobs tbody tr:last-child a")
	b.expect("#answer", "GROUP BY payer", "medicare")
}
