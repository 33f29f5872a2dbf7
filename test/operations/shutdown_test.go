package operations

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestAStoppingNodeTellsAWaitingClientWhereItsJobStands(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := cluster.LoadVisits(synth.Schema(), synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100})
	_, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "ada", Roles: []string{"analyst"}})
	must(t, err)

	// Most of the cap, of which little is unlocked yet.
	body, err := json.Marshal(client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1.3"})
	must(t, err)
	// One request both submits and waits, so it is open once the job exists. The client would send two.
	url := cluster.Node(1).URL + "/v1/jobs/large?wait=50"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, bytes.NewReader(body))
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
	request.Header.Set("Content-Type", "application/json")
	statuses := make(chan string, 1)
	go func() {
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			defer response.Body.Close()
			_, err = io.Copy(io.Discard, response.Body)
		}
		if err != nil {
			statuses <- err.Error()
			return
		}
		statuses <- response.Status
	}()
	isWaiting := func() error {
		job, err := cluster.Through(2).Job(t.Context(), "large", 0)
		if err == nil && job.State != apitypes.Waiting {
			err = errors.New(string(job.State))
		}
		return err
	}
	clustertest.Await(t, isWaiting)
	cluster.Stop(1)
	if status := <-statuses; status != "202 Accepted" {
		t.Errorf("the client got %s", status)
	}
	must(t, isWaiting())
}
