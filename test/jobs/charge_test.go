package jobs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestFirstJobsOnFortyShardsAreChargedOnceAndSurviveKillingEveryNode(t *testing.T) {
	cluster, days := start(t, 40, 1100, schema.Paced)
	jobs := map[string]client.JobRequest{"week": count(last(7, days), "0.0001"), "years": count(last(1095, days), "0.002")}
	answers := map[string][]byte{}
	for id, request := range jobs {
		answers[id] = submit(t, cluster.Admin, id, request, http.StatusOK).Body
	}
	for id := 1; id <= 3; id++ {
		cluster.Kill(id)
	}
	for id := 1; id <= 3; id++ {
		cluster.Restart(id)
	}
	for node := 1; node <= 3; node++ {
		cluster.AwaitServing(node)
		for id, request := range jobs {
			fetched, err := cluster.Through(node).Job(t.Context(), id, 0)
			clustertest.Must(t, err)
			if retried := submit(t, cluster.Through(node), id, request, http.StatusOK).Body; !bytes.Equal(retried, answers[id]) || !bytes.Equal(fetched.Raw, retried) {
				t.Fatalf("node %d gave\n%s\n%s\nafter\n%s", node, retried, fetched.Raw, answers[id])
			}
		}
	}
	wantSpent(t, cluster, day.Range{First: days.First, Last: days.First + 4}, "0")
	wantSpent(t, cluster, day.Range{First: days.First + 5, Last: days.Last - 7}, "0.002")
	wantSpent(t, cluster, last(7, days), "0.0021")
}

func TestRoomForThreeAnswersThreeOfSixteen(t *testing.T) {
	cluster, days := start(t, 4, 120, schema.Immediate)
	replies := make([]client.Reply, 16)
	var senders sync.WaitGroup
	for i := range replies {
		through, asked := cluster.Through(1+i%3), day.Range{First: days.First, Last: days.Last - day.Day(i%4*day.RunDays)}
		senders.Go(func() {
			replies[i], _ = through.SubmitRaw(t.Context(), fmt.Sprint("job", i), count(asked, "0.3"), time.Minute)
		})
	}
	senders.Wait()
	answered := 0
	for _, reply := range replies {
		if reply.Status == http.StatusOK {
			answered++
		} else if !bytes.Contains(reply.Body, []byte(`"code":"budget_exhausted"`)) {
			t.Errorf("got %d %s", reply.Status, reply.Body)
		}
	}
	if answered != 3 {
		t.Errorf("%d jobs were answered", answered)
	}
	wantSpent(t, cluster, day.Range{First: days.First, Last: days.First + 30}, "0.9")
}

func TestCostsAreExactAndNeverFree(t *testing.T) {
	cluster, days := start(t, 2, 60, schema.Immediate)
	for i, rho := range []json.Number{"0", "-1", "1e9"} {
		submit(t, cluster.Admin, fmt.Sprint("bad", i), count(days, rho), http.StatusBadRequest)
	}
	week, firstDay := last(7, days), day.Range{First: days.First, Last: days.First}
	if reply, _ := cluster.Admin.SubmitRaw(t.Context(), "tiny", count(firstDay, "1e-30"), 0); reply.Status == http.StatusOK {
		wantSpent(t, cluster, firstDay, "0.000000000001")
	} else {
		wantSpent(t, cluster, firstDay, "0")
	}

	submit(t, cluster.Admin, "tenth", count(week, "0.1"), http.StatusOK)
	submit(t, cluster.Admin, "rest", count(week, "0.9"), http.StatusOK)
	submit(t, cluster.Admin, "rest", count(week, "9e-1"), http.StatusOK)
	submit(t, cluster.Admin, "rest", count(last(50, days), "0.9"), http.StatusConflict)
	if _, refusal := refusalWithOffer(t, cluster.Admin, count(last(50, days), "1e-5")); !strings.Contains(refusal.Message, week.First.String()) {
		t.Errorf("the refusal names no day: %v", refusal)
	}
	submit(t, cluster.Admin, "future", count(day.Range{First: days.Last, Last: days.Last + 1}, "0.1"), http.StatusUnprocessableEntity)
	wantSpent(t, cluster, week, "1")
	wantSpent(t, cluster, day.Range{First: days.First + 1, Last: week.First - 1}, "0")
}
