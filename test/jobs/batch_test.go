package jobs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestEachJobOfABatchHasItsOwnOutcome(t *testing.T) {
	cluster, days := start(t, 3, 90, schema.Paced)
	small, large, rows := count(days, "0.001"), count(last(7, days), "0.01"), count(days, "0.001")
	large.SQL, rows.SQL = "SELECT diagnosis, region, COUNT(*) FROM visits GROUP BY 1, 2", "SELECT * FROM visits"
	submit(t, cluster.Admin, "taken", count(last(1, days), "0.001"), http.StatusOK)
	jobs := []client.NamedJob{
		{ID: "small", JobRequest: small}, {ID: "small", JobRequest: small}, {ID: "large", JobRequest: large},
		{ID: "waits", JobRequest: count(last(1, days), "0.9")}, {ID: "never", JobRequest: count(days, "2")},
		{ID: "rows", JobRequest: rows}, {ID: "a b", JobRequest: small}, {ID: "taken", JobRequest: small},
	}
	replies, err := cluster.Through(1).SubmitMany(t.Context(), jobs, 0)
	clustertest.Must(t, err)
	for i, want := range []int{200, 200, 200, 202, 422, 400, 400, 409} {
		if replies[i].Status != want || !json.Valid(replies[i].Body) {
			t.Fatalf("%s got %d, not %d: %.300s", jobs[i].ID, replies[i].Status, want, replies[i].Body)
		}
		if want == http.StatusOK && !bytes.Equal(submit(t, cluster.Through(2), jobs[i].ID, jobs[i].JobRequest, want).Body, replies[i].Body) {
			t.Errorf("%s has other bytes when it is retried alone", jobs[i].ID)
		}
	}
	wantSpent(t, cluster, client.Range{First: days.First, Last: days.Last - 7}, "0.001")
}

func TestMoreJobsThanABatchTakesAreEachChargedOnce(t *testing.T) {
	cluster, days := start(t, 3, 90, schema.Immediate)
	jobs := make([]client.NamedJob, apitypes.MaxBatchJobs+200)
	for i := range jobs {
		jobs[i] = client.NamedJob{ID: fmt.Sprint(i), JobRequest: count(days, "0.0001")}
	}
	for range 2 {
		clustertest.Await(t, func() error {
			replies, err := cluster.Admin.SubmitMany(t.Context(), jobs, time.Minute)
			if i := slices.IndexFunc(replies, func(reply client.Reply) bool { return reply.Status != http.StatusOK }); i >= 0 {
				return errors.Join(err, fmt.Errorf("job %d got %d: %s", i, replies[i].Status, replies[i].Body))
			}
			return err
		})
	}
	wantSpent(t, cluster, days, "0.12")

	answers, err := cluster.Admin.QueryAll(t.Context(), []client.JobRequest{count(days, "0.01"), count(days, "2"), count(days, "0.02")})
	if _, failed := errors.AsType[*client.JobError](err); !failed || answers[1] != nil || answers[0].Charged*2 != answers[2].Charged {
		t.Errorf("got %v, %v", answers, err)
	}
	wantSpent(t, cluster, days, "0.15")
}
