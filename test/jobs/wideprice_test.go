package jobs

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// startWithShare returns a cluster whose visits have a day's cap of rho 0.01, half of it for wide charges, and the last 100 of their 200 days.
func startWithShare(t *testing.T) (*clustertest.Cluster, day.Range) {
	cluster := clustertest.Start(t, clustertest.Options{Shards: 2})
	visits := synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: privacy.One}, schema.Immediate
	visits.Unit.Protect, visits.Unit.DaysPerYear, visits.Unit.Burst, visits.Unit.PatientShare = "", 100, 8, 0.5
	return cluster, last(100, cluster.LoadVisits(visits, synth.Spec{From: day.Date(2024, 1, 1), Days: 200, Rows: 4000, Seed: 1}))
}

func countPatients(days day.Range, rho json.Number) client.JobRequest {
	return client.JobRequest{SQL: "SELECT COUNT(DISTINCT patient_id) FROM visits", From: days.First, To: days.Last, Rho: rho}
}

func TestAWideJobIsQuotedChargedAndReusedLikeItsDailyTwin(t *testing.T) {
	cluster, days := startWithShare(t)
	wide := countPatients(days, "0.004")
	wide.SQL = "SELECT sex, COUNT(DISTINCT patient_id) FROM visits WHERE sex IS NOT NULL GROUP BY sex"
	daily := wide
	daily.Daily = true
	quote, dailyQuote := quoteOf(t, cluster.Admin, wide), quoteOf(t, cluster.Admin, daily)
	around := quote.Price.Wide
	if around == nil || around.From != days.First-364 || around.To != days.Last+364 || 25*quote.Cost > quote.DailyCost || quote.DailyCost != dailyQuote.Cost {
		t.Fatalf("the quote is %+v, with %+v", quote, around)
	}
	if dailyQuote.Price.Wide != nil || *dailyQuote.Errors[0].Error != *quote.Errors[0].Error {
		t.Errorf("the daily quote is %+v", dailyQuote)
	}
	flags := []string{"quote", wide.SQL, "--from", days.First.String(), "--to", days.Last.String(), "--rho", "0.004"}
	wantPrinted(t, cluster.Run(flags...), "Wide "+apitypes.DescribeCharge(around.Cost, around.From, around.To), "the daily price would take ρ = 0.004")
	wantPrinted(t, cluster.Run(append(flags, "--daily")...), "Cost ρ = 0.004 on each of 100 days")

	// A limit on the cost is one on what a day pays.
	wide.MaxCost, daily.MaxCost = quote.Cost, quote.Cost
	submit(t, cluster.Admin, "too-dear", daily, http.StatusConflict)
	first := submit(t, cluster.Admin, "wide", wide, http.StatusOK)
	if again := submit(t, cluster.Admin, "wide", wide, http.StatusOK); string(again.Body) != string(first.Body) {
		t.Error("a retry has other bytes")
	}
	daily.MaxCost = 0
	submit(t, cluster.Admin, "wide", daily, http.StatusConflict)
	excerpt := wide
	excerpt.SQL += " ORDER BY sex DESC"
	for i, request := range []client.JobRequest{wide, daily, excerpt} {
		if job, err := cluster.Admin.Run(t.Context(), fmt.Sprint("free", i), request, nil); err != nil || !job.Reused {
			t.Errorf("%+v gets %+v, with %v", request, job, err)
		}
	}
	wantSpent(t, cluster, days, quote.Cost.String())
	wantSpent(t, cluster, day.Range{First: days.First - 100, Last: days.First - 1}, around.Cost.String())
	wantPrinted(t, cluster.Run("jobs", "get", "wide"), "a wide charge is ρ = "+around.Cost.String(), "of the patient share")

	// An excerpt is no less accurate than it asks, however little its own wide charge would be.
	excerpt.Rho, excerpt.MaxCost = "0.005", 0
	if quoteOf(t, cluster.Admin, excerpt).Reused {
		t.Error("a more accurate excerpt is free")
	}
}

func TestAWideJobThatANeighbourBlocksIsOfferedWhatRuns(t *testing.T) {
	cluster, days := startWithShare(t)
	neighbour := day.Range{First: days.First - 50, Last: days.First - 50}
	submit(t, cluster.Admin, "fills", count(neighbour, "0.00999"), http.StatusOK)
	for i, request := range []client.JobRequest{countPatients(days, "0.002"), {SQL: countPatients(days, "").SQL, From: days.First, To: days.Last, Error: "30"}} {
		request.Reuse = new(false)
		var refusal *client.Error
		clustertest.Await(t, func() error { // a busy node may make only a part of the offer in time
			if _, refusal = refusalWithOffer(t, cluster.Admin, request); refusal.Offer.Rho == 0 || refusal.Offer.Daily == 0 {
				return fmt.Errorf("the offer is %+v", refusal.Offer)
			}
			return nil
		})
		wantPrinted(t, refusal.Message, neighbour.First.String(), "daily")
		coarser, daily := request, request
		daily.Daily = true
		if job, err := cluster.Admin.Run(t.Context(), fmt.Sprint("daily", i), daily, nil); err != nil || job.Charged != refusal.Offer.Daily {
			t.Errorf("the daily price of %v gets %+v, with %v", refusal.Offer.Daily, job, err)
		}
		if coarser.Error = refusal.Offer.Error; request.Rho != "" {
			coarser.Rho = json.Number(refusal.Offer.Rho.String())
		}
		// The neighbour has rho 0.00001 left.
		if quote := quoteOf(t, cluster.Admin, coarser); !quote.RunsNow || quote.Price.Wide == nil || quote.Price.Wide.Cost < privacy.One/100_000/100*90 {
			t.Errorf("the offer %+v has the quote %+v", refusal.Offer, quote)
		}
	}
}

// The room that is left is less than the refused job would pay for its time alone.
func TestAWideJobThatIsFarTooDearIsOfferedMostOfWhatFits(t *testing.T) {
	cluster, days := startWithShare(t)
	submit(t, cluster.Admin, "fills", count(day.Range{First: days.Last, Last: days.Last}, "0.009999"), http.StatusOK)
	request := countPatients(days, "0.009")
	clustertest.Await(t, func() error { // a busy node may make only a part of the offer in time
		_, refusal := refusalWithOffer(t, cluster.Admin, request)
		if refusal.Offer.Rho == 0 {
			return fmt.Errorf("the offer is %+v", refusal.Offer)
		}
		if quote := quoteOf(t, cluster.Admin, countPatients(days, json.Number(refusal.Offer.Rho.String()))); !quote.RunsNow || quote.Cost < privacy.One/1_000_000/100*70 {
			t.Errorf("the offer %+v has the quote %+v", refusal.Offer, quote)
		}
		return nil
	})
}

func TestAWaitingJobKeepsItsTermsThroughLoadsAndUpdates(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Shards: 2})
	visits := synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: 100 * privacy.One}, schema.Paced
	visits.Unit.Protect, visits.Unit.DaysPerYear, visits.Unit.Burst, visits.Unit.PatientShare = "", 24, 3, 1
	spec := synth.Spec{From: day.Date(2024, 1, 1), Days: 200, Rows: 4000, Seed: 1}
	days := cluster.LoadVisits(visits, spec)
	if dataset, err := cluster.Admin.Dataset(t.Context(), "visits"); err != nil || dataset.Engine != apitypes.EngineLanes {
		t.Fatalf("the dataset's engine is %q, with %v", dataset.Engine, err)
	}
	request := countPatients(days, "90")
	quote := quoteOf(t, cluster.Admin, request)
	submit(t, cluster.Admin, "waits", request, http.StatusAccepted)

	spec.From, spec.Days = days.Last+1, 400
	cluster.LoadMore("visits", spec)
	region := &visits.Columns[visits.Index("region")]
	region.Values = append(slices.Clip(region.Values), "R99")
	_, err := cluster.Admin.UpdateDataset(t.Context(), schema.Of(visits))
	clustertest.Must(t, err)
	cluster.Run("dataset", "unlock", "visits", "--from", days.First.String(), "--to", (days.Last + 400).String(), "--fraction", "1")
	job, err := cluster.Admin.Run(t.Context(), "waits", request, nil)
	if err != nil || quote.Price.Wide == nil || job.Charged != quote.Cost {
		t.Fatalf("the job is %+v, with %v, and its quote was %+v", job, err, quote)
	}
	request.Rho, request.Reuse = "7", new(false)
	fresh, err := cluster.Admin.Query(t.Context(), request)
	clustertest.Must(t, err)
	var waited, later int
	_, _ = fmt.Sscan(fmt.Sprint(job.Rows[0][0], " ", fresh.Rows[0][0]), &waited, &later)
	if waited < 100 || max(waited-later, later-waited) > 2 { // over nine deviations
		t.Errorf("the job that waited counts %d patients, and a later one %d", waited, later)
	}
}
