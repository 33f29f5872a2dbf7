package jobs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
	"ration/internal/trim"
)

// A ledger can be spent only once, so the trials lie side by side: each ward either has one
// patient, who is seen on 150 days of the year, or nobody. One table of counts tries them all.
const wards, visitDays = 4000, 150

var year = day.Range{First: day.Date(2025, 1, 1), Last: day.Date(2025, 12, 31)}

func loadFrequentPatients(t *testing.T, cluster *clustertest.Cluster, name, protection string) {
	limit, folder := synth.Schema().Cap, t.TempDir()
	declared := fmt.Appendf(nil, "name: %s\ncap: {epsilon: %g, delta: %g}\nunlock: immediate\nunit: {column: patient_id, rows_per_day: 1, %s}\n"+
		"day: {column: visit_date, zone: UTC}\ncolumns: {ward: {type: integer, min: 1, max: %d}}\n", name, limit.Epsilon, limit.Delta, protection, wards)
	visits := bytes.NewBufferString("patient_id,visit_date,ward\n")
	for ward := 1; ward <= wards; ward += 2 {
		for visit := range visitDays {
			fmt.Fprintf(visits, "%d,%s,%[1]d\n", ward, year.First+day.Day(visit*(year.Len()-1)/(visitDays-1)))
		}
	}
	clustertest.Must(t, os.WriteFile(filepath.Join(folder, "schema.yaml"), declared, 0o600))
	clustertest.Must(t, os.WriteFile(filepath.Join(folder, "visits.csv"), visits.Bytes(), 0o600))
	cluster.Run("dataset", "create", filepath.Join(folder, "schema.yaml"))
	// In a dataset's first weeks most patients earn a little less, and these are to have every day that they can.
	cluster.Run("load", name, filepath.Join(folder, "visits.csv"), "--from", (year.First - 30).String(), "--to", year.Last.String(), "--max-loss", "90%")
}

// rightGuesses pays for one table, and returns the share of wards in which the best guess of presence is right.
func rightGuesses(t *testing.T, cluster *clustertest.Cluster, name string, cost privacy.Rho, keptDays int) float64 {
	job, err := cluster.Admin.Query(t.Context(), client.JobRequest{
		SQL: "SELECT ward, COUNT(*) FROM " + name + " GROUP BY ward", From: year.First, To: year.Last, Rho: json.Number(cost.String()), Reuse: new(false),
	})
	clustertest.Must(t, err)
	right := 0
	for i, row := range job.Rows {
		count, err := row[1].(json.Number).Float64()
		clustertest.Must(t, err)
		if present := i%2 == 0; present == (count > float64(keptDays)/2) {
			right++
		}
	}
	return float64(right) / wards
}

// bestGuess is how often anybody can be right about a Gaussian count that loses rho.
func bestGuess(rho float64) float64 { return (1 + math.Erf(math.Sqrt(rho)/2)) / 2 }

func TestAPatientSeen150DaysAYearIsHiddenAsTheCapSays(t *testing.T) {
	const analysts = 100 // with many more, one share would not pay for the running time of so large a table
	// Five standard deviations, for a false alarm in one run in 3 million.
	tolerance := 5 * math.Sqrt(0.25/wards)
	cluster, demo := clustertest.Start(t, clustertest.Options{}), synth.Schema()
	demo.Unit.DaysPerYear = synth.DaysPerYear
	limit, perYear := demo.Cap.Rho, demo.Unit.DaysPerYear
	loadFrequentPatients(t, cluster, "patients", fmt.Sprint("days_per_year: ", perYear))

	share := demo.DayCap() / analysts
	modest := rightGuesses(t, cluster, "patients", share, perYear)
	everybody := rightGuesses(t, cluster, "patients", demo.DayCap()-share, perYear)
	if modest > bestGuess(limit.Float64()/analysts)+tolerance {
		t.Errorf("one analyst's share tells presence %v of the time", modest)
	}
	// The price is no higher than it must be, so the guess also comes close to the bound.
	if bound := bestGuess(limit.Float64()); math.Abs(everybody-bound) > tolerance {
		t.Errorf("the whole cap tells presence %v of the time, and its bound is %v", everybody, bound)
	}
	_, err := cluster.Admin.Query(t.Context(), client.JobRequest{SQL: "SELECT COUNT(*) FROM patients", From: year.Last, To: year.Last, Rho: "0.00001"})
	if err == nil {
		t.Error("the cap was not spent")
	}

	loadFrequentPatients(t, cluster, "days", "protect: day")
	unprotected := rightGuesses(t, cluster, "days", limit/analysts, visitDays)
	if unprotected < 0.99 {
		t.Errorf("under a patient-day's cap the same guess is right only %v of the time, so it shows nothing above", unprotected)
	}
	t.Logf("right guesses: %v with one share, %v with the rest of the cap, %v with one share of a patient-day's cap", modest, everybody, unprotected)
}

func TestNoLoaderPassesAPatientsDaysThroughAnyNode(t *testing.T) {
	c := &clinic{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 4, Replicas: 1}), t: t}
	c.Run("dataset", "create", c.file(strings.Replace(schemaOf("immediate", firstColumns), "protect: day", "days_per_year: 3, burst: 2", 1)))
	c.Run(c.load("id,date,code\nP01,2025-01-01,A\nP02,2025-06-01,A\n", year)...)
	for node := 1; node <= 4; node++ {
		// Each bucket has one copy, so most nodes must ask another. Only two of this patient's three days fit.
		loader := c.Through(node)
		ticket, err := loader.BeginLoad(t.Context(), "clinic", client.LoadRequest{From: &year.First, To: &year.Last, Append: true, IDRules: schema.OneFormIDRules, SendsAllRows: true})
		clustertest.Must(t, err)
		request := client.CommitRequest{Clamps: make([]trim.Clamps, year.Len())}
		for first := year.First; first <= year.Last; first += apitypes.MaxUploadDays {
			var body []byte
			for of := first; of <= min(first+apitypes.MaxUploadDays-1, year.Last); of++ {
				rows := column.Rows{Codes: make([][]uint32, 1)}
				if (of-year.First)%180 == 0 {
					rows = column.Rows{Patients: []uint64{7}, Codes: [][]uint32{{0}}}
				}
				body, err = ingest.AppendDay(body, rows)
				clustertest.Must(t, err)
			}
			reply, err := loader.UploadDays(t.Context(), "clinic", ticket.ID, first, body)
			clustertest.Must(t, err)
			request.Parts = append(request.Parts, reply.Part)
		}
		if commit, err := loader.CommitLoad(t.Context(), "clinic", ticket.ID, request); err != nil || commit.Outcome.Counts.BeyondDays != 1 {
			t.Errorf("node %d gave %+v, %v", node, commit.Outcome, err)
		}
	}
	c.Run(c.load("id,date,code,cost\nP01,2025-05-01,B,5\nP01,2025-12-01,B,7\n", year, "--append")...)
	c.expect("SELECT COUNT(*) FROM clinic", year, "[[5]]")
}
