package jobs

import (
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

func TestAWaitingJobIsCancelledExpiresOrRuns(t *testing.T) {
	cluster, days := start(t, 3, 70, schema.Paced)
	admin, large := cluster.Admin, count(days, "0.8")
	impatient := large
	impatient.Patience = new(1.0)
	for _, id := range []string{"cancelled", "runs"} {
		submit(t, admin, id, large, http.StatusAccepted)
	}
	sent := time.Now()
	if job, err := admin.Submit(t.Context(), "expires", impatient, 0); err != nil || job.State != client.Waiting && time.Since(sent) < time.Second {
		t.Fatalf("within its patience, the job is %+v, %v", job, err)
	}
	clustertest.Await(t, func() error { // a busy node may make no offer in time
		quote := quoteOf(t, admin, large)
		if quote.RunsNow || quote.Reason.Code != "budget_locked" {
			t.Fatalf("the quote is %+v", quote)
		}
		if quote.Offer == nil || quote.Offer.Rho == 0 {
			return fmt.Errorf("the offer is %+v", quote.Offer)
		}
		return nil
	})
	want := func(state apitypes.State) func(*client.Job, error) {
		return func(job *client.Job, err error) {
			t.Helper()
			if err != nil || job.State != state {
				t.Fatalf("want %s, got %+v, %v", state, job, err)
			}
		}
	}
	want(client.Cancelled)(admin.Cancel(t.Context(), "cancelled"))
	want(client.Expired)(admin.Job(t.Context(), "expires", time.Minute))
	wantSpent(t, cluster, days, "0")

	cluster.Kill(1)
	clustertest.Must(t, admin.UnlockEarly(t.Context(), "visits", days, 1))
	want(client.Answered)(admin.Job(t.Context(), "runs", time.Minute))
	want(client.Answered)(admin.Cancel(t.Context(), "runs"))
	submit(t, admin, "cancelled", large, http.StatusGone)
	wantSpent(t, cluster, days, "0.8")

	list, err := admin.Jobs(t.Context(), "", 10)
	clustertest.Must(t, err)
	var states []apitypes.State
	for _, job := range list.Jobs {
		states = append(states, job.State)
	}
	if !slices.Equal(states, []apitypes.State{client.Expired, client.Answered, client.Cancelled}) {
		t.Fatalf("the list is %+v", list)
	}
}

func TestAnotherAnalystReusesAnAnswerButCannotSeeTheJob(t *testing.T) {
	cluster, days := start(t, 2, 40, schema.Paced)
	credential, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "second", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	second, request := cluster.Admin.WithToken(credential.Token), count(days, "0.001")
	request.Reuse = nil
	first, err := cluster.Admin.Run(t.Context(), "first", request, nil)
	clustertest.Must(t, err)
	if _, err := second.Job(t.Context(), "first", 0); !apitypes.HasCode(err, "unknown_job") {
		t.Fatalf("reading another's job gave %v", err)
	}
	again, err := second.Run(t.Context(), "again", request, nil)
	if err != nil || !again.Reused || again.Charged != 0 || !slices.EqualFunc(again.Rows, first.Rows, slices.Equal) {
		t.Fatalf("got %s, %v after %s", again.Raw, err, first.Raw)
	}
	wantSpent(t, cluster, days, "0.001")
}

func TestAWaitingJobEndsWhenItsTokenExpires(t *testing.T) {
	cluster, days := start(t, 2, 40, schema.Paced)
	admin := cluster.Admin
	for life := 2 * time.Second; ; life *= 2 { // until the job arrives while the token lasts
		brief, err := admin.AddToken(t.Context(), "admin", client.NewToken{Expires: time.Now().Add(life)})
		if err == nil {
			_, err = admin.WithToken(brief.Token).Submit(t.Context(), "waits", count(days, "0.8"), 0)
		}
		if !apitypes.HasCode(err, "bad_expiry") && !apitypes.HasCode(err, "token_expired") {
			clustertest.Must(t, err)
			time.Sleep(time.Until(brief.Expires))
			break
		}
	}
	clustertest.Must(t, admin.UnlockEarly(t.Context(), "visits", days, 1))
	if job, err := admin.Job(t.Context(), "waits", time.Minute); err != nil || job.State != client.Cancelled {
		t.Fatalf("got %+v, %v", job, err)
	}
	wantSpent(t, cluster, days, "0")
}
