package console_test

import (
	"testing"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestAViewIsSavedFromTheQueryPage(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: client.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	b := openTab(t, chromium, cluster.Node(1).URL)
	b.signIn(cluster.AdminToken)
	b.expect("#price", "Cost")

	for _, key := range []string{"sex", "payer"} { // the same words must then be another question
		b.set("#sql", "-- a cohort\nCREATE OR REPLACE VIEW chosen AS SELECT "+key+" AS kind FROM visits")
		b.expect("#price", "is free")
		b.click("#run")
		b.expect("#result", "Saved the view chosen")
		b.set("#sql", "SELECT kind, COUNT(*) FROM chosen GROUP BY kind")
		b.expect("#price", "Cost")
		b.run()
		b.expect("#result", map[string]string{"sex": "X", "payer": "medicaid"}[key])
	}
}
