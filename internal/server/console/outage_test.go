package console_test

import (
	"net/http"
	"net/http/httptest"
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
	f.await(`document.querySelector("#unknown") || document.querySelector("#run").click()`)
	f.expect("#unknown", "outcome is unknown")
	return strings.Fields(f.text("#unknown h2"))[1]
}

// sendAndLoseTheNode is sendInVain at a node that answers nothing once it has the job.
func (f *form) sendAndLoseTheNode(g *gateway) string {
	g.fail(func(w http.ResponseWriter, r *http.Request) {
		g.fail(hangUp, "PUT", "GET", "POST")
		hangUp(w, r)
	}, "PUT")
	return f.sendInVain()
}

// submitFromAProgram leaves a job waiting with the question that askTooMuch has for the last day.
func (f *form) submitFromAProgram(id string) {
	day := client.Date(2024, 1, 10)
	_, err := f.cluster.Admin.WithToken(f.token).Submit(f.t.Context(), id, client.JobRequest{SQL: oldPatients, From: day, To: day, Rho: "0.8"}, 0)
	clustertest.Must(f.t, err)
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

const freeQuote = `{"cost":1,"from":"2024-01-04","to":"2024-01-10","errors":[],"reused":true,"runs_now":true}`

// failTheList answers for the list of jobs alone.
func (g *gateway) failTheList(failure http.HandlerFunc) { g.failPath("/v1/jobs", failure) }

func (g *gateway) failPath(path string, failure http.HandlerFunc) {
	g.fail(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path {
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
		id := f.sendAndLoseTheNode(g)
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

	for name, retype := range map[string]func(*tab){
		"the-same-form": func(*tab) {},
		"another-spelling-and-cost": func(other *tab) {
			other.set("#amount", "50")
			other.do(chromedp.Evaluate[chromedp.Void](`{ document.querySelector("#sql").value += "; -- again"; document.querySelector("#sql").oninput(); }`))
		},
	} {
		run("pays-once-at-a-typed-url-for-"+name, func(f *form, g *gateway) {
			id := f.sendAndLoseTheNode(g)
			f.expect("#banner", id)
			other := openTab(f.t, chromium, url)
			other.signIn(f.token)
			retype(other)
			other.run()
			other.expect("#answer", "Charged", id)

			g.mend()
			g.deliverLate("PUT")
			f.expect("#answer", id)
			f.wantJobs(client.Answered)
		})
	}

	run("offers-an-unseen-answer-at-a-typed-url", func(f *form, g *gateway) {
		id := f.sendAndLoseTheNode(g)
		g.deliverLate("PUT")
		f.awaitJobs(client.Answered)
		other := openTab(f.t, chromium, url)
		other.signIn(f.token)
		other.set("#amount", "50")
		other.expect("#price", "± 50", "Buy nothing", id)
		other.run()
		other.expect("#replaced", "answered already")
		f.wantJobs(client.Answered)

		other.click("#again")
		other.run()
		f.awaitJobs(client.Answered, client.Answered)
	})

	run("loses-to-a-job-that-arrives-first", func(f *form, g *gateway) {
		id := f.sendAndLoseTheNode(g)
		next := startGateway(f.t, url)
		next.fail(func(w http.ResponseWriter, r *http.Request) {
			g.deliverLate("PUT")
			next.node.ServeHTTP(w, r)
		}, "PUT")
		other := openTab(f.t, chromium, next.url)
		other.signIn(f.token)
		other.set("#amount", "50")
		other.await(`/came first|Charged/.test(document.querySelector("#result").innerText) || document.querySelector("#run").click()`)
		other.expect("#result", id)
		f.wantJobs(client.Answered)
	})

	run("leaves-other-questions-waiting-at-another-node", func(f *form, g *gateway) {
		f.leaveAJobWaiting()
		g.fail(hangUp, "GET", "POST")
		f.click(`nav [href="#/jobs"]`)
		other := f.followTheLinkTo(chromium, url)
		other.click(`nav [href="#/query"]`)
		other.run()
		other.expect("#answer", "Charged")
		f.awaitJobs(client.Waiting, client.Answered)
		other.set("#sql", strings.ToLower(oldPatients))
		other.expect("#price", "Cancel your earlier job")
	})

	run("runs-while-an-id-cannot-be-looked-up", func(f *form, g *gateway) {
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/v1/jobs/") && f.compareJobs(nil) == nil {
				noMajority(w, r)
			} else {
				g.node.ServeHTTP(w, r)
			}
		}, "GET")
		f.set("#amount", "50")
		f.expect("#price", "can't all be read")
		f.run()
		f.expect("#answer", "Charged")
	})

	run("shows-the-next-user-no-job", func(f *form, g *gateway) {
		id := f.sendAndLoseTheNode(g)
		f.expect("#banner", id)
		f.signOut()
		if strings.Contains(f.text("body"), id) {
			f.t.Errorf("the page shows:\n%s", f.text("body"))
		}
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
		f.submitFromAProgram("early")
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
		g.fail(replyWith(http.StatusOK, freeQuote), "POST")
		f.set("#amount", "50")
		f.expect("#price", "free")
		g.mend()
		f.click("#run")
		f.expect("#result", "Nothing was sent")
		f.wantJobs()
	})

	run("pays-nothing-if-a-free-price-ends-after-the-last-quote", func(f *form, g *gateway) {
		g.fail(replyWith(http.StatusOK, freeQuote), "POST")
		f.set("#amount", "50")
		f.expect("#price", "free")
		f.click("#run")
		f.await(`document.querySelector("#answer, #refused") !== null`)
		f.wantJobs("refused")
		f.expect("#refused", "Nothing was charged")
		g.mend()
		f.set("#amount", "40")
		f.expect("#price", "± 40")
		f.run()
		f.expect("#answer", "Charged")
	})

	run("never-waits-for-a-connections-job", func(f *form, g *gateway) {
		var looks, waits atomic.Int32
		g.failPath("/v1/jobs/pg-job", func(w http.ResponseWriter, r *http.Request) {
			if wait := r.URL.Query().Get("wait"); wait != "" && wait != "0" {
				waits.Add(1)
			}
			message := map[bool]string{false: "Queued.", true: "Still queued."}[looks.Add(1) > 2]
			replyWith(http.StatusAccepted, `{"id":"pg-job","state":"waiting","reason":{"code":"no_connection","message":"`+message+`"}}`)(w, r)
		})
		f.await(`Boolean(location.hash = "#/jobs/pg-job")`)
		f.expect("#waiting", "Still queued.")
		if waits.Load() > 0 {
			f.t.Error("the page waited for the job, which lets it be charged")
		}
	})

	run("pays-nothing-for-keys-that-are-held", func(f *form, _ *gateway) {
		press := func(repeat string) string {
			return `document.querySelector("#sql").dispatchEvent(new KeyboardEvent("keydown", { key: "Enter", ctrlKey: true, repeat: ` + repeat + ` }))`
		}
		f.await(`!document.querySelector("#run").disabled && ` + press("true"))
		if shown := f.text("#result"); shown != "" {
			f.t.Errorf("a key that repeats gave %q", shown)
		}
		f.await(`/Charged/.test(document.querySelector("#result").innerText) || !` + press("false"))
	})

	run("pays-nothing-if-the-answer-on-offer-is-abandoned", func(f *form, g *gateway) {
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			id, isJob := strings.CutPrefix(r.URL.Path, "/v1/jobs/")
			switch {
			case !isJob || !strings.HasSuffix(id, "-1"):
				g.node.ServeHTTP(w, r)
			case r.Method == "GET":
				replyWith(http.StatusServiceUnavailable, `{"state":"unavailable","reason":{"code":"answer_unavailable","message":"No copy."}}`)(w, r)
			default:
				replyWith(http.StatusGone, `{"id":"`+id+`","state":"abandoned"}`)(w, r)
			}
		}, "GET", "DELETE")
		f.set("#amount", "50")
		f.expect("#price", "± 50", "Buy nothing")
		f.await(`/has no answer|Charged/.test(document.querySelector("#result").innerText) || document.querySelector("#run").click()`)
		f.wantJobs()
		f.run()
		f.expect("#answer", "Charged")
	})

	run("keeps-an-earlier-job-whose-charge-is-taken-back", func(f *form, g *gateway) {
		f.leaveAJobWaiting()
		id := strings.Fields(f.text("#waiting h2"))[1]
		g.failPath("/v1/jobs/"+id, replyWith(http.StatusServiceUnavailable, `{"state":"unavailable","reason":{"code":"finishing","message":"Finishing."}}`))
		f.set("#amount", "0.8")
		f.expect("#price", "ρ = 0.8", "Buy nothing")
		if price := f.text("#price"); strings.Contains(price, "got already") {
			f.t.Errorf("the price says: %s", price)
		}
		f.run()
		f.await(`/on the way|no answer after all/.test(document.querySelector("#result").innerText)`)
		g.mend()
		f.wantJobs(client.Waiting)
		f.expect("#waiting", id)
	})

	run("prices-behind-a-balancer-with-a-node-cut-off", func(f *form, g *gateway) {
		// Three nodes in turn give each price's list to the same one.
		var cutOff atomic.Bool
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/quote" {
				cutOff.Store(true)
			}
			if r.URL.Path == "/v1/jobs" && cutOff.Swap(false) {
				noMajority(w, r)
			} else {
				g.node.ServeHTTP(w, r)
			}
		}, "GET", "POST")
		f.set("#amount", "50")
		f.expect("#price", "± 50")
		f.run()
		f.expect("#answer", "Charged")
	})

	run("sends-no-lost-job-again-at-a-price-that-was-free", func(f *form, g *gateway) {
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == "PUT" {
				hangUp(w, r)
			}
			replyWith(http.StatusOK, freeQuote)(w, r)
		}, "POST", "PUT")
		f.set("#amount", "50")
		f.expect("#price", "free")
		f.sendInVain()
		f.expect("#price", "free", "Run sends your job")
		g.mend()
		f.click("#run")
		f.expect("#result", "Nothing was sent")
		f.wantJobs()
	})

	run("opens-while-the-datasets-cannot-be-listed", func(f *form, g *gateway) {
		g.failPath("/v1/datasets", noMajority)
		f.click(`nav [href="#/jobs"]`)
		f.expect("#jobs", "no jobs yet")
		f.click(`nav [href="#/query"]`)
		f.run()
		f.expect("#answer", "Charged")
	})

	run("an-unfinished-cancel-spares-a-later-job", func(f *form, g *gateway) {
		f.askTooMuch()
		g.fail(noMajority, "PUT", "DELETE")
		f.sendInVain()
		f.click("#cancel")
		f.expect("#cancelling", "not yet known to be cancelled")
		other := &form{tab: openTab(f.t, chromium, url), cluster: cluster}
		other.signIn(f.token)
		other.expect("#price", "Cost")
		other.leaveAJobWaiting()
		g.mend()
		f.expect("#cancelling", "was sent separately")
		f.wantJobs(client.Waiting)
		f.click("#cancel")
		f.awaitJobs(client.Cancelled)
	})

	run("an-unfinished-cancel-ends-its-own-late-job", func(f *form, g *gateway) {
		f.askTooMuch()
		g.fail(noMajority, "PUT", "DELETE")
		f.sendInVain()
		f.click("#cancel")
		f.expect("#cancelling", "not yet known to be cancelled")
		if status := g.deliverLate("PUT"); status != http.StatusAccepted {
			f.t.Errorf("the job got %d", status)
		}
		g.mend()
		f.awaitJobs(client.Cancelled)
	})

	run("prices-behind-a-balancer-with-two-nodes-cut-off", func(f *form, g *gateway) {
		var cutOff atomic.Int32 // of the next nodes in turn
		g.fail(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/quote" {
				cutOff.Store(2)
			}
			if r.URL.Path == "/v1/jobs" && cutOff.Add(-1) >= 0 {
				noMajority(w, r)
			} else {
				g.node.ServeHTTP(w, r)
			}
		}, "GET", "POST")
		f.set("#amount", "50")
		f.expect("#price", "± 50")
	})

	run("offers-to-sign-out-without-a-majority", func(f *form, g *gateway) {
		g.failPath("/v1/me", replyWith(http.StatusServiceUnavailable, `{"reason":{"code":"no_majority","message":"Retry with the same ID, later."}}`))
		f.do(chromedp.Reload())
		f.expect("#page", "Retry, later.")
		f.signOut()
	})

	run("cancels-a-job-that-is-on-its-way", func(f *form, g *gateway) {
		g.fail(noMajority, "PUT")
		id := f.sendInVain()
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
		clustertest.Await(f.t, func() error {
			f.do(chromedp.Evaluate[chromedp.Void](`document.querySelector("#run").click()`))
			return g.hasFailedOne()
		})
		g.mend()
		f.set("#from", "2024-01-09")
		f.run()
		g.deliverLate("PUT")
		f.awaitJobs(client.Answered, client.Answered)
		f.expect("#answer", "2024-01-09 to 2024-01-10")
	})

	run("sends-nothing-until-the-waiting-jobs-are-listed", func(f *form, g *gateway) {
		f.set("#from", "2024-01-10")
		f.askTooMuch()
		f.expect("#price", "on 1 day")
		g.failTheList(noMajority)
		f.submitFromAProgram("early")
		f.await(`/Nothing was sent|waiting/.test(document.querySelector("#result").innerText) || /No majority/.test(document.querySelector("#price").innerText) || document.querySelector("#run").click()`)
		f.wantJobs(client.Waiting)
		g.mend()
		f.expect("#price", "Cancel your earlier job early")
	})

	run("reads-no-history", func(f *form, g *gateway) {
		f.run()
		f.expect("#price", "Ask again")
		g.failTheList(func(w http.ResponseWriter, r *http.Request) {
			reply := httptest.NewRecorder()
			g.node.ServeHTTP(reply, r)
			if strings.Contains(reply.Body.String(), "answered") {
				f.t.Errorf("the page read %s", reply.Body)
			}
			replyWith(reply.Code, reply.Body.String())(w, r)
		})
		f.set("#amount", "50")
		f.expect("#price", "± 50")
	})
}
