package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestAMemberPaysFromAProjectUntilItEnds(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 100, Seed: 1})
	cluster.Run("project", "create", "statins", "--dataset", "visits", "--from", "2024-01-01", "--to", "2024-12-31", "--part", "0.5",
		"--members", "admin", "--approval", "IRB 7", "--ends", "30d")
	b := openTab(t, chromium, cluster.Node(1).URL)
	b.signIn(cluster.AdminToken)
	b.await(`document.querySelector("#project")?.length === 2 && document.querySelector("#project").offsetParent !== null`)
	b.set("#project", "statins")
	b.expect("#price", "of the reserve of statins")
	b.run()
	b.expect("#result", "of the reserve of statins")

	b.set("#sql", "CREATE VIEW ours AS SELECT * FROM visits")
	b.expect("#price", "Saving or dropping")
	b.click("#run")
	b.expect("#result", "Saved the view")
	cluster.Run("query", "DROP VIEW ours", "--project", "statins")
	b.set("#sql", "SELECT COUNT(*) FROM visits")

	b.click(`a[href="#/budget"]`)
	b.expect(".figures", "is reserved for projects")
	b.await(`/Left\s*(50|4\d(\.\d)?)%/.test(document.querySelector(".figures").innerText)`)
	b.expect("#budget .u-legend", "Reserved for projects")

	// This is what a link to another node has.
	b.do(chromedp.Evaluate[chromedp.Void](`{ const { draft } = JSON.parse(sessionStorage.getItem("ration-work"));
		location.hash = "#/query//" + encodeURIComponent(JSON.stringify({ ...draft, amount: "70" })); }`))
	b.await(`document.querySelector("#amount")?.value === "70" && document.querySelector("#project").value === "statins"`)
	cluster.Run("project", "end", "statins")
	b.set("#amount", "50")
	b.expect("#price", "The project statins ended")
}
