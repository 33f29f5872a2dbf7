package console_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

const oldPatients = "SELECT COUNT(*) FROM visits WHERE age > 90"

// form is a tab in which a new analyst has signed in.
type form struct {
	*tab
	cluster     *clustertest.Cluster
	name, token string
}

func (f *form) signInAs(name string) {
	credential, err := f.cluster.Admin.AddUser(f.t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
	clustertest.Must(f.t, err)
	f.name, f.token = name, credential.Token
	f.signIn(f.token)
	f.expect("#price", "Cost")
}

// compareJobs compares the analyst's jobs, oldest first.
func (f *form) compareJobs(want []apitypes.State) error {
	list, err := f.cluster.Admin.WithToken(f.token).Jobs(f.t.Context(), "", 100)
	if err != nil {
		return err
	}
	var states []apitypes.State
	for _, job := range slices.Backward(list.Jobs) {
		states = append(states, job.State)
	}
	if !slices.Equal(states, want) {
		return fmt.Errorf("the jobs are %v, want %v", states, want)
	}
	return nil
}

func (f *form) wantJobs(want ...apitypes.State) {
	f.t.Helper()
	clustertest.Must(f.t, f.compareJobs(want))
}

func (f *form) awaitJobs(want ...apitypes.State) {
	f.t.Helper()
	clustertest.Await(f.t, func() error { return f.compareJobs(want) })
}

// askTooMuch fills in a job that has to wait.
func (f *form) askTooMuch() {
	f.set("#sql", oldPatients)
	f.set("#kind", "rho")
	f.set("#amount", "0.9")
	f.expectOffer("ρ = 0.9", "instead")
}

func (f *form) leaveAJobWaiting() {
	f.askTooMuch()
	f.run()
	f.expect("#waiting", "Cancel job")
}

func (f *form) replaceToken() {
	credential, err := f.cluster.Admin.AddToken(f.t.Context(), f.name, client.NewToken{Replace: true})
	clustertest.Must(f.t, err)
	f.token = credential.Token
}

// everything returns all that the page shows, its fields and the tab's storage included.
func (f *form) everything() string {
	text, err := chromedp.Run(f.ctx, chromedp.Evaluate[string](
		`document.body.textContent + document.querySelector("#sql")?.value + JSON.stringify(sessionStorage)`))
	clustertest.Must(f.t, err)
	return text
}

func TestTheForm(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	_, err := cluster.Admin.ChangePolicy(t.Context(), "visits", client.PolicyChange{Reuse: new("off")})
	clustertest.Must(t, err)
	url := cluster.Node(1).URL
	run := func(name string, test func(*form)) {
		t.Run(name, func(t *testing.T) {
			f := &form{tab: openTab(t, chromium, url), cluster: cluster}
			f.signInAs(name)
			test(f)
		})
	}

	run("prices-no-impossible-date", func(f *form) {
		f.set("#to", "")
		f.set("#sql", oldPatients+" AND visit_date <= DATE '2024-01-09'")
		f.expect("#price", "to 2024-01-09")
		f.press("#to", "11312026")
		f.expect("#to-problem", "not a whole date")
		f.await(`document.querySelector("#run").disabled`)
	})

	run("shows-a-waiting-query-and-spares-it-after-a-reload", func(f *form) {
		f.leaveAJobWaiting()
		f.expect("#waiting", oldPatients)
		f.set("#amount", "0.8")
		f.click("#replace")
		f.do(chromedp.Reload())
		f.expect("#price", "ρ = 0.8", "Cancel your earlier job")
		f.await(`!document.querySelector("#replace").checked`)
	})

	run("lists-every-value-and-knows-no-strange-job", func(f *form) {
		f.await(`document.querySelector("#query").textContent.includes("F199, F200")`)
		f.do(chromedp.Evaluate[chromedp.Void](`location.hash = "#/jobs/strange"`))
		f.expect("#jobs", "You have no job with this ID.")
		f.do(chromedp.Evaluate[chromedp.Void](`location.hash = "#/jobs/" + encodeURIComponent("no id")`))
		f.expect("#jobs", "Job no id", "You have no job with this ID.")
	})

	run("says-that-a-former-analysts-job-is-cancelled", func(f *form) {
		f.leaveAJobWaiting()
		_, err := cluster.Admin.ChangeUser(f.t.Context(), f.name, client.UserChange{Roles: []string{"auditor"}})
		clustertest.Must(f.t, err)
		f.await(`/cancelled/.test(document.querySelector("#query").textContent) && !document.querySelector("#waiting, #unknown")`)
	})

	run("pays-once", func(f *form) {
		f.run()
		for range 2 {
			f.expect("#price", "Ask again") // by now the form has been priced again
			f.do(chromedp.Evaluate[chromedp.Void](`document.querySelector("#run").click()`))
			f.expect("#answer", "Charged")
			f.wantJobs(client.Answered)
			f.do(chromedp.Reload())
		}
	})

	for name, meanwhile := range map[string]func(*form) []apitypes.State{
		"nothing": func(*form) []apitypes.State { return nil },
		"a-reload": func(f *form) []apitypes.State {
			f.do(chromedp.Reload())
			f.expect("#waiting", "Cancel job")
			return nil
		},
		"a-respelling": func(f *form) []apitypes.State {
			f.set("#sql", "select count( * )\nfrom visits where age>90; -- again\n")
			return nil
		},
		"another-query": func(f *form) []apitypes.State {
			f.set("#sql", "SELECT COUNT(*) FROM visits")
			f.set("#amount", "0.0001")
			f.run()
			f.expect("#answer", "Charged")
			f.askTooMuch()
			return []apitypes.State{client.Answered}
		},
		"signing-out": func(f *form) []apitypes.State {
			f.signOut()
			f.signIn(f.token)
			f.askTooMuch()
			return nil
		},
	} {
		run("replaces-after-"+name, func(f *form) {
			f.leaveAJobWaiting()
			between := meanwhile(f)
			f.set("#amount", "0.0001")
			f.expect("#price", "runs now", "Cancel your earlier job")
			f.run()
			f.expect("#answer", "90")
			f.expect("#replaced", "Cancelled your earlier job")
			f.wantJobs(slices.Concat([]apitypes.State{client.Cancelled}, between, []apitypes.State{client.Answered})...)
		})
	}

	run("keeps-a-job-on-other-days-or-when-told", func(f *form) {
		f.leaveAJobWaiting()
		f.set("#from", "2024-01-09")
		f.expect("#price", "2 days")
		f.run()
		f.expect("#waiting", "2024-01-09")
		f.set("#amount", "0.0001")
		f.expect("#price", "runs now")
		f.click("#replace")
		f.set("#amount", "0.0002")
		f.expect("#price", "ρ = 0.0002")
		f.run()
		f.expect("#answer", "Charged")
		f.wantJobs(client.Waiting, client.Waiting, client.Answered)
	})

	run("sends-a-refused-run-only-when-told", func(f *form) {
		f.set("#sql", oldPatients)
		f.do(chromedp.WaitVisible(chromedp.CSS("#run:not(:disabled)")))
		f.replaceToken()
		f.click("#run")
		f.expect("form", "Sign in", "revoked")
		f.signIn(f.token)
		f.expect("#price", "Cost")
		f.wantJobs()
		f.run()
		f.expect("#answer", "age > 90")
		f.wantJobs(client.Answered)

		f.expect("#price", "Ask again")
		f.replaceToken()
		f.set("#amount", "50")
		f.expect("form", "Sign in", "revoked")
		f.signInAs("after-a-revocation")
		if shown := f.everything(); strings.Contains(shown, "age > 90") {
			f.t.Errorf("the next user is shown:\n%s", shown)
		}
	})

	run("leaves-nothing-behind-the-back-button", func(f *form) {
		f.set("#sql", oldPatients)
		f.run()
		f.expect("#answer", "age > 90")
		f.expect("#price", "Ask again") // Chromium keeps no page that is left while it reads a reply
		f.do(chromedp.Evaluate[chromedp.Void](`{ addEventListener("pageshow", (event) => { window.broughtBack = event.persisted; }); }`),
			chromedp.Navigate(url+"/healthz"), chromedp.Navigate(url))
		f.signOut()
		f.signInAs("after-signing-out")
		f.do(chromedp.Evaluate[chromedp.Void](`history.go(-2)`))
		f.await(`window.broughtBack`)
		f.expect("#account", f.name)
		f.expect("#price", "Cost")
		if shown := f.everything(); strings.Contains(shown, "age > 90") {
			f.t.Errorf("the next user is shown:\n%s", shown)
		}
	})

	run("reads-no-number-as-another", func(f *form) {
		f.set("#kind", "rho")
		for _, text := range []string{"0,01", "1/100", "0.0.1", "0x1", "1 0", "1e999"} {
			f.write("#amount", "0.001")
			f.expect("#price", "ρ = 0.001")
			f.write("#amount", text)
			f.expect("#amount-problem", "digits and a point")
			f.await(`document.querySelector("#run").disabled`)
		}
		f.set("#kind", "error")
		f.write("#amount", "1e2")
		f.expect("#price", "± 100")
		f.write("#size", "1,5")
		f.expect("#size-problem", "whole number")
	})

	run("says-that-an-answer-is-old", func(f *form) {
		f.set("#from", "2024-01-01")
		f.set("#to", "2024-01-01")
		f.leaveAJobWaiting()
		f.set("#sql", "SELECT COUNT(*) FROM visits")
		f.set("#amount", "0.0001")
		f.run()
		first := client.Date(2024, 1, 1)
		clustertest.Must(f.t, cluster.Admin.UnlockEarly(f.t.Context(), "visits", client.Range{First: first, Last: first}, 1))
		f.awaitJobs(client.Answered, client.Answered)
		f.set("#sql", oldPatients)
		f.set("#amount", "0.9")
		f.expect("#price", "Buy nothing, and show the answer that your earlier job")
		f.run()
		f.expect("#replaced", "answered already")
		f.wantJobs(client.Answered, client.Answered)
	})

	run("cancels-and-lists-once-at-a-double-click", func(f *form) {
		const jobs, page = 54, 50
		analyst := cluster.Admin.WithToken(f.token)
		for i := range jobs {
			day := client.Date(2024, 1, 2)
			_, err := analyst.Submit(f.t.Context(), fmt.Sprint("job-", i), client.JobRequest{SQL: oldPatients, From: day, To: day, Rho: "0.9"}, 0)
			clustertest.Must(f.t, err)
		}
		f.click(`nav [href="#/jobs"]`)
		f.doubleClick("#jobs .card > div > button", func() {})
		f.await(fmt.Sprintf(`document.querySelectorAll("#jobs tbody tr").length === %d`, jobs))
		f.doubleClick(fmt.Sprintf("#jobs tbody tr:nth-child(%d) button", page+1), func() { f.expect("#jobs", "cancelled") })
		f.click("#jobs tbody tr:first-child button")
		f.expect("#jobs tbody tr:first-child", "cancelled")
		want := slices.Repeat([]apitypes.State{client.Waiting}, jobs)
		want[jobs-page-1], want[jobs-1] = client.Cancelled, client.Cancelled
		f.wantJobs(want...)
		f.await(fmt.Sprintf(`document.querySelectorAll("#jobs tbody tr").length === %d`, jobs))
		f.replaceToken() // which cancels the rest
	})

	run("lists-the-days-that-paid", func(f *form) {
		const paid = "2024-01-05 to 2024-01-06"
		f.set("#sql", "SELECT COUNT(*) FROM visits WHERE visit_date BETWEEN '2024-01-05' AND '2024-01-06'")
		f.run()
		f.expect("#answer", paid)
		f.click(`nav [href="#/jobs"]`)
		f.expect("#jobs", paid)
		command := cluster.Command("jobs")
		command.Env = append(command.Env, "RATION_TOKEN="+f.token)
		if list, err := command.Output(); err != nil || !strings.Contains(string(list), paid) {
			f.t.Errorf("the command lists\n%s%v", list, err)
		}
	})

	run("sees-a-job-that-came-after-the-price", func(f *form) {
		f.set("#from", "2024-01-10")
		f.askTooMuch()
		f.expect("#price", "on 1 day")
		f.submitFromAProgram("elsewhere")
		f.click("#run")
		f.expect("#price", "Cancel your earlier job elsewhere")
		f.wantJobs(client.Waiting)
		f.run()
		f.wantJobs(client.Cancelled, client.Waiting)
	})

	run("takes-the-offer", func(f *form) {
		f.leaveAJobWaiting()
		f.do(chromedp.Reload())
		f.expectOffer("instead")
		f.click("#price .notice button")
		f.expect("#price", "runs now", "most or all of what is open to you")
		f.run()
		f.expect("#answer", "age > 90")
		f.wantJobs(client.Cancelled, client.Answered)
	})
}
