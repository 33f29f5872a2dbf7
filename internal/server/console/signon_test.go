package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/oidctest"
)

func TestSingleSignOn(t *testing.T) {
	chromium := findChromium(t)
	cluster, provider := clustertest.Start(t, clustertest.Options{Nodes: 1}), oidctest.Start(t)
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 1, Rows: 100, Seed: 1})
	cluster.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=research")
	cluster.Run("dataset", "access", "visits", "--column", "diagnosis", "--group", "clinicians")
	provider.Visitor.Store(new(provider.Claims("ada", "research")))
	url := cluster.Node(1).URL
	b := openTab(t, chromium, url, provider.URL)

	b.do(chromedp.Navigate(url + "/?code=anothers&state=anothers"))
	b.expect("form", "was not started in this tab")

	b.click("#sign-on")
	b.expect("#account", "sso:ada@example.org", "Copy token")
	b.await(`location.search === ""`)
	b.await(`((text) => text.includes("facility") && !text.includes("diagnosis"))(document.body.textContent)`)
	b.signOut()
	b.expect("#sign-on", "single sign-on")

	// The first code is used up by the wrong guess, so the tab fetches another.
	provider.WantsOrigin.Store(new(true))
	b.click("#sign-on")
	b.expect("#account", "sso:ada@example.org")
	if sent := provider.Redemptions.Load(); sent != 3 {
		t.Errorf("the provider was sent %d codes for two sign-ons", sent)
	}
}
