package console_test

import (
	"net/http"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestAStewardSeesTheBudgetWithoutTheCatalog(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	g := startGateway(t, cluster.Node(1).URL)
	g.fail(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/policy") {
			replyWith(http.StatusServiceUnavailable, `{"state": "unavailable", "reason": {"code": "catalog_unavailable", "message": "no catalog"}}`)(w, r)
			return
		}
		g.node.ServeHTTP(w, r)
	}, http.MethodGet)
	b := openTab(t, chromium, g.url)
	b.signIn(cluster.AdminToken)
	b.click(`nav [href="#/budget"]`)
	b.expect("main", "Each day's budget", "no catalog")
	g.mend()
	b.click("#refresh")
	b.expect("#shares", "Limit")
}
