package console_test

import (
	"errors"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func checkTables(b *tab) {
	b.expect("#tables", "No table is declared")
	declare := func(name string) {
		b.set("#declare [name=table]", name)
		b.set("#declare [name=rho]", "0.05")
		b.set("#declare [name=days]", "7")
		b.click("#declare button")
	}
	declare("count by nothing")
	b.expect("#declare [role=alert]", `no column "nothing"`)
	declare("count by sex")
	b.expect("#tables", "count by sex", "declared")
	b.click("#tables td button")
	b.await(`!document.querySelector("#tables td button")`)
	declare("count by region")
	b.expect("#tables", "count by region")

	b.set("#bound [name=percent]", "50")
	b.set("#bound [name=forbidden]", "diagnosis, payer")
	b.click("#bound button")
	b.expect("#tables", "50% of each day", "none with diagnosis, payer")
	b.set("#bound [name=forbidden]", "payer")
	b.click("#bound button")
	b.expect("#tables", "none with payer.")
	b.do(chromedp.Evaluate[chromedp.Void](`void document.querySelector("#tables").scrollIntoView()`))
	b.screenshot("tables")
}

func checkFreeOffer(b *tab, node *client.Client, days client.Range) {
	request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE region = 'R03'", From: days.Last - 6, To: days.Last, Error: "100"}
	clustertest.Await(b.t, func() error {
		quote, err := node.Quote(b.t.Context(), request)
		if err == nil && !quote.FromTables {
			return errors.New("the table is not bought yet")
		}
		return err
	})
	b.click(`nav [href="#/query"]`)
	b.set("#sql", request.SQL)
	b.set("#from", request.From.String())
	b.set("#to", request.To.String())
	b.set("#kind", "error")
	b.set("#amount", "10")
	b.expect("#price", "Take it free, to within")
	b.click("#price .notice button")
	b.expect("#price", "shared tables answer it")
	b.click("#run")
	b.expect("#result", "added up from shared tables")
}
