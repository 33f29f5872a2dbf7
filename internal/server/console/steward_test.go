package console_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestTheStewardsForms(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	run := func(name string, test func(b *tab, g *gateway, analyst string)) {
		t.Run(name, func(t *testing.T) {
			_, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
			clustertest.Must(t, err)
			g := startGateway(t, cluster.Node(1).URL)
			b := openTab(t, chromium, g.url)
			b.signIn(cluster.AdminToken)
			b.click(`nav [href="#/budget"]`)
			b.set("#shares [name=analyst]", name)
			test(b, g, name)
		})
	}
	forbid := func(analyst string) { cluster.Run("dataset", "policy", "visits", "--limit", analyst+"=0") }
	wantForbidden := func(t *testing.T, analyst string) {
		t.Helper()
		policy, err := cluster.Admin.Policy(t.Context(), "visits")
		clustertest.Must(t, err)
		if limit, limited := policy.Limits[analyst]; !limited || limit != 0 {
			t.Errorf("the limits are %v", policy.Limits)
		}
	}

	run("read-no-number-as-another", func(b *tab, _ *gateway, _ string) {
		b.write("#shares [name=limit]", "0,01")
		b.submit("#shares", "Limit must be a number")
		b.write("#shares [name=limit]", "0.01")
		b.write("#shares [name=weight]", "1/2")
		b.submit("#shares", "Weight must be a number")
		b.set("#unlock [name=from]", "2024-01-01")
		b.set("#unlock [name=to]", "2024-01-01")
		b.write("#unlock [name=percent]", "7,5")
		b.submit("#unlock", "must be a number from 0.01 to 100")
	})

	run("offer-no-revoked-user", func(b *tab, _ *gateway, analyst string) {
		cluster.Run("user", "revoke", analyst)
		b.do(chromedp.Reload())
		b.await(`((names) => names.includes("admin") && !names.includes("` + analyst + `"))([...document.querySelectorAll("#shares option")].map((option) => option.value))`)
	})

	run("save-once-on-a-double-click", func(b *tab, _ *gateway, _ string) {
		b.write("#shares [name=weight]", "2")
		b.doubleClick("#shares button", func() { b.expect("#shares", "Saved") })
		b.expect("#shares", "Saved")
	})

	run("save-only-what-was-typed", func(b *tab, _ *gateway, analyst string) {
		forbid(analyst)
		b.write("#shares [name=weight]", "0.5")
		b.submit("#shares", "Saved", analyst+"\t0.5\t0")
		wantForbidden(b.t, analyst)
	})

	run("replace-no-unseen-limit", func(b *tab, _ *gateway, analyst string) {
		b.write("#shares [name=limit]", "0.5")
		forbid(analyst)
		b.submit("#shares", "Nothing was saved", analyst+"\t1\t0")
		wantForbidden(b.t, analyst)
		b.submit("#shares", "Saved", analyst+"\t1\t0.5")
	})

	for _, method := range []string{"GET", "PATCH"} {
		run("outlast-a-stall-in-"+strings.ToLower(method), func(b *tab, g *gateway, analyst string) {
			b.write("#shares [name=weight]", "3")
			g.fail(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/catalog" || r.Method == http.MethodPatch {
					g.mend()
				}
				noMajority(w, r)
			}, method)
			b.submit("#shares", "Saved", analyst+"\t3")
		})
	}

	run("undo-nothing-by-coming-late", func(b *tab, g *gateway, analyst string) {
		g.fail(hangUp, "PATCH")
		b.write("#shares [name=limit]", "0.5")
		b.submit("#shares", "may have been made")
		forbid(analyst)
		if status := g.deliverLate("PATCH"); status != http.StatusConflict {
			b.t.Errorf("the late change got %d", status)
		}
		wantForbidden(b.t, analyst)
	})
}
