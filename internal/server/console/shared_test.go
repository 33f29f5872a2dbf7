package console_test

import (
	"errors"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func checkSharedTables(b *tab) {
	b.expect("#shared", "No shared table is declared")
	declare := func(name, place, outcome string) {
		b.set("#declare [name=shared]", name)
		b.set("#declare [name=rho]", "0.05")
		b.set("#declare [name=days]", "7")
		b.submitFor("#declare", place, outcome)
	}
	declare("count by nothing", "#declare", `no column "nothing"`)
	b.expect("#declare [role=alert]", `no column "nothing"`)
	declare("count by sex", "#shared", "count by sex")
	b.expect("#shared", "count by sex", "declared")
	b.await(`/count by sex\tdeclared\t0.05\t7\t/.test(document.querySelector("#shared").innerText) || document.querySelector("#shared button").click()`)
	b.set("#declare [name=rho]", "0.001")
	b.submitFor("#declare", "#shared", "0.001", "from now on; 0.05 a day so far")
	b.click("#shared td button")
	b.await(`!document.querySelector("#shared td button")`)
	declare("count by region", "#shared", "count by region")

	b.set("#bound [name=percent]", "50")
	b.set("#bound [name=forbidden]", "diagnosis, payer")
	b.submitFor("#bound", "#shared", "50% of each day", "none with diagnosis, payer")
	b.set("#bound [name=forbidden]", "payer")
	b.submitFor("#bound", "#shared", "none with payer.")
	b.do(chromedp.Evaluate[chromedp.Void](`void document.querySelector("#shared").scrollIntoView()`))
	b.screenshot("shared")
}

func checkFreeOffer(b *tab, node *client.Client, days client.Range) {
	request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE region = 'R03'", From: days.Last - 6, To: days.Last, Error: "100"}
	clustertest.Await(b.t, func() error {
		quote, err := node.Quote(b.t.Context(), request)
		if err == nil && !quote.FromSharedTables {
			return errors.New("the shared table is not bought yet")
		}
		return err
	})
	b.click(`nav [href="#/query"]`)
	b.set("#sql", request.SQL)
	b.set("#from", request.From.String())
	b.set("#to", request.To.String())
	b.set("#kind", "error")
	b.set("#amount", "10")
	b.expect("#price", "Take it free, at error")
	b.click("#price .notice button")
	b.expect("#price", "shared tables answer it")
	b.click("#run")
	b.expect("#result", "worked out from shared tables")
}
