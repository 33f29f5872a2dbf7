package operations

import (
	"errors"
	"net/http"
	"testing"
	"time"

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
	once, err := client.New(client.Config{URLs: []string{cluster.Node(1).URL}, Token: cluster.AdminToken, RetryFor: -1})
	must(t, err)
	defer once.Close()

	// Most of the cap, of which little is unlocked yet.
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1.3"}
	replies := make(chan client.Reply, 1)
	go func() {
		reply, _ := once.SubmitRaw(t.Context(), "large", request, 50*time.Second) // a broken connection leaves status 0
		replies <- reply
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
	if reply := <-replies; reply.Status != http.StatusAccepted {
		t.Errorf("the client got %d %s", reply.Status, reply.Body)
	}
	must(t, isWaiting())
}
