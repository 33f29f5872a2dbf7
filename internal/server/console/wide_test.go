package console_test

import (
	"testing"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestAWideChargeShowsInThePriceAndTheBudget(t *testing.T) {
	chromium := findChromium(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	visits := synth.Schema()
	visits.Unit.DaysPerYear, visits.Unit.Burst, visits.Unit.Protect, visits.Unit.PatientShare = 104, 8, "", 0.5
	cluster.LoadVisits(visits, synth.Spec{From: client.Date(2024, 1, 1), Days: 100, Rows: 1000, Seed: 1})
	b := openTab(t, chromium, cluster.Node(1).URL)
	b.signIn(cluster.AdminToken)
	b.set("#from", "2024-01-01")
	b.set("#sql", "SELECT COUNT(DISTINCT patient_id) FROM visits")
	b.expect("#price", "Wide", "2023-01-02 to 2025-04-08")
	b.click("#daily")
	b.await(`document.querySelector("#daily")?.checked && !document.querySelector("#price").textContent.includes("2023-01-02")`)
	b.click("#daily")
	b.expect("#price", "2023-01-02 to 2025-04-08")
	b.run()
	b.expect("#result", "a wide charge", "2023-01-02 to 2025-04-08")
	b.click(`nav [href="#/budget"]`)
	b.expect("#budget", "Patient share used", "days up to a year later are charged too")
}
