package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// sendInVain clicks Run, and returns the ID that the page gives for the job whose outcome is unknown.
func (f *form) sendInVain() string {
	f.click("#run")
	f.expect("#unknown", "outcome is unknown")
	return strings.Fields(f.text("#unknown h2"))[1]
}

// followTheLinkTo signs in, in a new tab, at what the banner's links would lead to at this node.
func (f *form) followTheLinkTo(chromium, url string) *tab {
	var link string
	clustertest.Await(f.t, func() (err error) {
		link, err = chromedp.Run(f.ctx, chromedp.Evaluate[string](`document.querySelector("#banner a").hash`))
		return err
	})
	other := openTab(f.t, chromium, url)
	other.do(chromedp.Evaluate[chromedp.Void](`{ location.hash = "` + link + `"; location.reload(); }`))
	other.await(`performance.getEntriesByType("navigation")[0].type === "reload"`)
	other.signIn(f.token)
	return other
}

// failTheList answers for the list of jobs alone.
func (g *gateway) failTheList(failure http.HandlerFunc) {
	g.fail(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/jobs" {
			failure(w, r)
		} else {
			g.node.ServeHTTP(w, r)
		}
	}, "GET")
}

func TestOutages(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	_, err := cluster.Admin.ChangePolicy(t.Context(), "visits", client.PolicyChange{Reuse: new("off")})
	clustertest.Must(t, err)
	url := cluster.Node(1).URL
	run := func(name string, test func(*form, *gateway)) {
		t.Run(name, func(t *testing.T) {
			g := startGateway(t, url)
			f := &form{tab: openTab(t, chromium, g.url), cluster: cluster}
			f.signInAs(name)
			f.await(`sessionStorage.getItem("ration-nodes") && !document.querySelector("#run").disabled`)
			test(f, g)
		})
	}

	run("sends-nothing-when-the-node-is-back", func(f *form, g *gateway) {
		g.fail(hangUp, "PUT", "GET", "POST")
		id := f.sendInVain()
		g.mend()
		f.expect("#unknown", "has not reached the cluster")
		f.set("#amount", "50")
		f.click(`nav [href="#/jobs"]`)
		f.expect("#jobs", "no jobs yet")
		f.click(`nav [href="#/query"]`)
		f.expect("#unknown", id, "has not reached the cluster")
		f.wantJobs()

		f.set("#amount", "100")
		f.run()
		f.expect("#answer", id)
		g.deliverLate("PUT")
		f.wantJobs(client.Answered)
	})

	run("pays-once-at-another-node", func(f *form, g *gateway) {
		g.fail(hangUp, "PUT", "GET", "POST")
		id := f.sendInVain()
		f.expect("#banner", id)
		other := f.followTheLinkTo(chromium, url)
		other.expect("#price", "Cancel your earlier job "+id)
		other.run()
		other.expect("#answer", "Charged")

		g.mend()
		if status := g.deliverLate("PUT"); status != http.StatusGone {
			f.t.Errorf("the first job got %d", status)
		}
		f.expect("#cancelled", id)
	})

	run("tells-another-node-of-a-job-that-was-waiting", func(f *form, g *gateway) {
		f.leaveAJobWaiting()
		id := strings.Fields(f.text("#waiting h2"))[1]
		g.fail(hangUp, "GET", "POST")
		f.click(`nav [href="#/jobs"]`)
		f.await(`document.querySelector("#banner a").hash.startsWith("#/query/` + id + `;")`)
	})

	run("cancels-no-other-question-at-another-node", func(f *form, g *gateway) {
		f.leaveAJobWaiting()
		g.fail(hangUp, "GET", "POST")
		f.click(`nav [href="#/jobs"]`)
		next := startGateway(f.t, url)
		next.failTheList(noMajority)
		other := f.followTheLinkTo(chromium, next.url)
		other.expect("#price", "can't be listed")
		other.run()
		other.expect("#answer", "Charged")
		f.awaitJobs(client.Waiting, client.Answered)
		other.set("#sql", strings.ToLower(oldPatients))
		other.expect("#price", "Cancel your earlier job")
	})

	for name, failure := range map[string]http.HandlerFunc{
		"refusal":       replyWith(http.StatusBadRequest, `{"state":"refused","reason":{"code":"day_not_loaded","message":"Not loaded."}}`),
		"gateways-410":  replyWith(http.StatusGone, `{"message":"gone"}`),
		"gateways-page": replyWith(http.StatusOK, `<html>Please sign in</html>`),
	} {
		run("takes-no-verdict-from-a-"+name, func(f *form, g *gateway) {
			g.fail(failure, "PUT")
			id := f.sendInVain()
			g.deliverLate("PUT")
			f.expect("#answer", id, "Charged")
		})
	}

	run("retries-the-cancellation-and-not-the-job", func(f *form, g *gateway) {
		f.leaveAJobWaiting()
		g.fail(noMajority, "PUT", "DELETE")
		f.click("#cancel")
		f.expect("#cancelling", "not yet known to be cancelled")
		f.click(`nav [href="#/jobs"]`)
		f.expect("#jobs", "waiting")
		g.mend()
		f.awaitJobs(client.Cancelled)
	})

	run("hands-a-cancellation-to-another-node", func(f *form, g *gateway) {
		f.leaveAJobWaiting()
		g.fail(hangUp, "GET", "POST", "DELETE")
		f.click("#cancel")
		f.expect("#cancelling", "not yet known to be cancelled")
		f.followTheLinkTo(chromium, url)
		f.awaitJobs(client.Cancelled)
	})

	run("finds-a-waiting-job-on-a-later-page", func(f *form, g *gateway) {
		day := client.Date(2024, 1, 10)
		_, err := cluster.Admin.WithToken(f.token).Submit(f.t.Context(), "early", client.JobRequest{SQL: oldPatients, From: day, To: day, Rho: "0.8"}, 0)
		clustertest.Must(f.t, err)
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/jobs" && r.FormValue("before") == "" {
				replyWith(http.StatusOK, `{"jobs":[],"next":"0"}`)(w, r)
			} else {
				g.node.ServeHTTP(w, r)
			}
		}, "GET")
		f.set("#from", "2024-01-10")
		f.askTooMuch()
		f.expect("#price", "on 1 day")
		f.await(`document.querySelector("#price").innerText.includes("Cancel your earlier job early") || document.querySelector("#run").click()`)
		f.wantJobs(client.Waiting)
	})

	run("names-its-jobs-after-a-reload", func(f *form, g *gateway) {
		g.fail(noMajority, "PUT")
		id := f.sendInVain()
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/v1/") {
				noMajority(w, r)
			} else {
				g.node.ServeHTTP(w, r)
			}
		}, "GET", "PUT")
		f.do(chromedp.Reload())
		f.expect("#page", id, "another node")

		// The link is not followed, so that the tab can be asked what it has kept.
		f.do(chromedp.Evaluate[chromedp.Void](`{ addEventListener("click", (event) => event.preventDefault()); }`))
		f.click("#page a")
		f.await(`!sessionStorage.getItem("ration-token")`)
	})

	run("pays-nothing-at-a-price-that-was-free", func(f *form, g *gateway) {
		g.fail(replyWith(http.StatusOK, `{"cost":1,"from":"2024-01-04","to":"2024-01-10","errors":[],"reused":true,"runs_now":true}`), "POST")
		f.set("#amount", "50")
		f.expect("#price", "free")
		g.mend()
		f.click("#run")
		f.expect("#result", "Nothing was sent")
		f.wantJobs()
	})

	run("cancels-a-job-that-is-on-its-way", func(f *form, g *gateway) {
		g.fail(noMajority, "PUT")
		id := f.sendInVain()
		f.await(`document.querySelector("#unknown a").hash.startsWith("#/query/` + id + `;")`)
		f.click("#cancel")
		f.expect("#cancelled", id)
		if status := g.deliverLate("PUT"); status != http.StatusGone {
			f.t.Errorf("the job got %d", status)
		}
	})

	run("outlasts-a-reply-that-stops-halfway", func(f *form, g *gateway) {
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			replyWith(http.StatusOK, `{"id":`)(w, r)
			_ = http.NewResponseController(w).Flush() // the page fails either way
			<-r.Context().Done()
		}, "PUT")
		id := f.sendInVain()
		g.deliverLate("PUT")
		f.expect("#answer", id)
	})

	run("shows-no-slow-answer-for-other-days", func(f *form, g *gateway) {
		g.fail(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, "PUT")
		f.click("#run")
		clustertest.Await(f.t, g.hasFailedOne)
		g.mend()
		f.set("#from", "2024-01-09")
		f.run()
		g.deliverLate("PUT")
		f.awaitJobs(client.Answered, client.Answered)
		f.expect("#answer", "2024-01-09 to 2024-01-10")
	})

	// The rest show bugs that are still open. The README lists them under its known issues.
	run("known-pays-twice-at-a-typed-url", func(f *form, g *gateway) {
		g.fail(hangUp, "PUT", "GET", "POST")
		f.sendInVain()
		other := openTab(f.t, chromium, url)
		other.signIn(f.token)
		other.run()
		other.expect("#answer", "Charged")
		if g.deliverLate("PUT") == http.StatusServiceUnavailable {
			f.t.Skip("the node was too busy for the first job, so the bug did not show this time")
		}
		f.awaitJobs(client.Answered, client.Answered)
		f.t.Skip("KNOWN BUG: one question was paid for at both nodes")
	})

	run("known-misses-a-job-in-a-slow-list", func(f *form, g *gateway) {
		day := client.Date(2024, 1, 10)
		_, err := cluster.Admin.WithToken(f.token).Submit(f.t.Context(), "early", client.JobRequest{SQL: oldPatients, From: day, To: day, Rho: "0.8"}, 0)
		clustertest.Must(f.t, err)
		g.failTheList(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		f.set("#from", "2024-01-10")
		f.askTooMuch()
		f.expect("#price", "on 1 day")
		f.run()
		f.awaitJobs(client.Waiting, client.Waiting)
		f.t.Skip("KNOWN BUG: two jobs wait to pay for one question")
	})

	run("known-reads-every-job-at-each-edit", func(f *form, g *gateway) {
		var reads atomic.Int32 // of the oldest page
		g.failTheList(func(w http.ResponseWriter, r *http.Request) {
			if r.FormValue("before") == "" {
				replyWith(http.StatusOK, `{"jobs":[],"next":"0"}`)(w, r)
			} else {
				reads.Add(1)
				replyWith(http.StatusOK, `{"jobs":[{"id":"old","state":"answered"}]}`)(w, r)
			}
		})
		f.set("#kind", "rho")
		for digit := 1; digit <= 9; digit++ {
			amount := fmt.Sprint("0.01", digit)
			f.set("#amount", amount)
			f.expect("#price", "ρ = "+amount)
			if reads.Load() > 1 {
				f.t.Skip("KNOWN BUG: an edit reads the oldest jobs again")
			}
		}
		f.t.Error("the bug has gone, so take it out of the README's known issues")
	})
}
