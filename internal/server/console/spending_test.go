package console_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestTheFormPaysOnceAndKeepsAQueryForItsOwner(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	_, err := cluster.Admin.ChangePolicy(t.Context(), "visits", client.PolicyChange{Reuse: new("off")})
	clustertest.Must(t, err)
	addAnalyst := func(name string) string {
		credential, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
		clustertest.Must(t, err)
		return credential.Token
	}
	token := addAnalyst("first")
	wantJobs := func(want ...apitypes.State) {
		t.Helper()
		list, err := cluster.Admin.WithToken(token).Jobs(t.Context(), "", 10)
		clustertest.Must(t, err)
		var states []apitypes.State
		for _, job := range slices.Backward(list.Jobs) {
			states = append(states, job.State)
		}
		if !slices.Equal(states, want) {
			t.Fatalf("the jobs are %v, want %v", states, want)
		}
	}
	b := openTab(t, chromium, cluster.Node(1).URL)
	b.signIn(token)

	b.click("#run")
	b.expect("#price", "Ask again") // by now the form has been priced again
	b.do(chromedp.Evaluate[chromedp.Void](`document.querySelector("#run").click()`))
	b.expect("#answer", "Charged")
	wantJobs(client.Answered)

	const query = "SELECT COUNT(*) FROM visits WHERE age > 90"
	b.set("#sql", query)
	b.set("#kind", "rho")
	b.set("#amount", "0.9")
	b.expect("#price", "ρ = 0.9", "instead")
	b.click("#run")
	b.expect("#waiting", "Cancel job")
	b.click("#price .notice button")
	b.expect("#price", "runs now")
	b.click("#run")
	b.expect("#answer", "age > 90")
	wantJobs(client.Answered, client.Cancelled, client.Answered)

	shownQuery := func() string {
		b.expect("#price", "Cost")
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.querySelector("#sql").value`))
		clustertest.Must(t, err)
		return text + b.text("body")
	}
	replaceToken := func() {
		credential, err := cluster.Admin.AddToken(t.Context(), "first", client.NewToken{Replace: true})
		clustertest.Must(t, err)
		token = credential.Token
		b.set("#amount", "0.001")
		b.expect("form", "Sign in", "revoked")
	}
	replaceToken()
	b.signIn(token)
	if shown := shownQuery(); !strings.HasPrefix(shown, query) {
		t.Errorf("the owner is shown:\n%s", shown)
	}
	replaceToken()
	b.signIn(addAnalyst("second"))
	if shown := shownQuery(); strings.Contains(shown, "age > 90") {
		t.Errorf("the next user is shown:\n%s", shown)
	}
}
