package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/segment"
	"ration/internal/testing/clustertest"
)

// strandedAnswer is a cluster whose nodes 1 to 3 are replaced and dead. They gave up their
// replicas and blocks, but not the one stored answer.
type strandedAnswer struct {
	*clustertest.Cluster
	request client.JobRequest
	body    []byte
}

func strandAnAnswer(t *testing.T) strandedAnswer {
	s := strandedAnswer{Cluster: clustertest.Start(t, clustertest.Options{})}
	spec := synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100}
	days := s.LoadVisits(synth.Schema(), spec)
	s.request = client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "0.01"}
	s.body = s.submit(t, 1).Body
	old := s.AwaitMerged(1)
	s.LoadMore("visits", spec)
	awaitDeletion(t, old) // which shows that the answer is stored, and cannot be computed again

	// A folder in the place of a new node's first file of answers keeps it from taking any.
	var obstacles []string
	for id := 4; id <= 6; id++ {
		s.Run("cluster", "add", "--dir", s.Dir)
		obstacles = append(obstacles, filepath.Join(s.Dir, "data", fmt.Sprint("node", id), "answers", "0000000001.answers"))
		must(t, os.MkdirAll(obstacles[id-4], 0o700))
		s.Restart(id)
	}
	for id := 1; id <= 3; id++ {
		s.Run("cluster", "drain", fmt.Sprint(id))
	}
	clustertest.Await(t, func() error {
		status, err := s.Through(4).Status(t.Context())
		if err != nil || slices.ContainsFunc(status.Problems, func(p string) bool { return !strings.Contains(p, "answers") }) {
			return fmt.Errorf("%q, %w", status.Problems, err)
		}
		return nil
	})
	for id := 1; id <= 3; id++ {
		s.Kill(id)
	}
	for _, obstacle := range obstacles {
		must(t, os.Remove(obstacle))
	}
	awaitProblem(t, s.Through(4), "nodes [1 2 3] are silent, and may have the only copies")
	return s
}

func (s strandedAnswer) submit(t *testing.T, through int) client.Reply {
	reply, err := s.Through(through).SubmitRaw(t.Context(), "job", s.request, 0)
	must(t, err)
	return reply
}

// wantUnavailable submits a job without the retries that a 503 would cause.
func wantUnavailable(t *testing.T, cluster *clustertest.Cluster, through int, request client.JobRequest) {
	t.Helper()
	impatient, err := client.New(client.Config{URLs: []string{cluster.Node(through).URL}, Token: cluster.AdminToken, RetryFor: -1})
	must(t, err)
	defer impatient.Close()
	reply, err := impatient.SubmitRaw(t.Context(), "job", request, 0)
	if reply.Status == http.StatusOK {
		t.Fatalf("the job got %s, %v", reply.Body, err)
	}
}

func awaitDeletion(t *testing.T, paths []string) {
	clustertest.Await(t, func() error {
		for _, path := range paths {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s is still there", path)
			}
		}
		return nil
	})
}

func TestSilentNodesAreNotRemovedWithTheLastCopiesOfAnAnswer(t *testing.T) {
	s := strandAnAnswer(t)
	if output, err := s.Command("cluster", "remove", "1", "--wait", "1s").CombinedOutput(); err == nil || !bytes.Contains(output, []byte("--lose answers")) {
		t.Fatalf("the removal gave %s", output)
	}
	s.Restart(1)
	s.Restart(2)
	for id := 1; id <= 3; id++ {
		s.Run("cluster", "remove", fmt.Sprint(id))
	}
	if again := s.submit(t, 4); again.Status != http.StatusOK || !bytes.Equal(again.Body, s.body) {
		t.Errorf("the answer was %s, and is %s", s.body, again.Body)
	}
}

func TestALostAnswerIsReportedUntilAStewardAcknowledgesIt(t *testing.T) {
	s := strandAnAnswer(t)
	s.Run("cluster", "remove", "1", "--lose", "answers")
	s.Run("cluster", "remove", "2", "--lose", "answers")
	if output, err := s.Command("cluster", "remove", "3", "--wait", "1s").CombinedOutput(); err == nil {
		t.Fatalf("the last holder was removed without an order: %s", output)
	}
	s.Run("cluster", "remove", "3", "--lose", "answers")
	wantUnavailable(t, s.Cluster, 4, s.request)
	awaitProblem(t, s.Through(5), "some stored answers have lost every copy")
	s.Stop(4)
	s.Restart(4)
	awaitProblem(t, s.Through(4), "some stored answers have lost every copy")
	s.Run("cluster", "acknowledge")
	wantUnavailable(t, s.Cluster, 4, s.request)
	s.Run("status", "--wait", "2m")
}

func TestALostDayIsNamedAndChargesNothingUntilItIsLoadedAgain(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4, Replicas: 3})
	spec := synth.Spec{From: day.Date(2026, 1, 1), Days: 70, Rows: 400}
	days := cluster.LoadVisits(synth.Schema(), spec)
	cluster.AwaitHealthy()
	bystander := 0
	for id := 1; id <= 4; id++ {
		cluster.AwaitMerged(id)
	}
	for id := 1; id <= 4; id++ {
		paths := slices.DeleteFunc(cluster.RowFiles(id, "*.segment"), func(path string) bool {
			data, _ := os.ReadFile(path) // a failure leaves no segment
			opened, err := segment.Open(data)
			return err != nil || opened.Bucket.First != 0 || !opened.Days.Contains(days.First)
		})
		if len(paths) == 0 {
			bystander = id
			continue
		}
		cluster.Kill(id)
		must(t, os.Remove(paths[0]))
	}
	for id := 1; id <= 4; id++ {
		if id != bystander {
			cluster.Restart(id)
		}
	}
	awaitProblem(t, cluster.Through(bystander), "every copy of visits from 2026-01-01 to "+days.First.Run().Days().Last.String()+" is lost")
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "0.01"}
	wantUnavailable(t, cluster, bystander, request)
	budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
	if must(t, err); budget.Blocks[0].Spent != 0 {
		t.Fatalf("a job on a lost day spent %s", budget.Blocks[0].Spent)
	}
	cluster.LoadMore("visits", spec)
	cluster.Run("cluster", "drain", "1")
	cluster.Run("cluster", "remove", "1")
	if reply, err := cluster.Admin.SubmitRaw(t.Context(), "job", request, time.Minute); reply.Status != http.StatusOK {
		t.Errorf("after the reload the job got %d %s, %v", reply.Status, reply.Body, err)
	}
}

func TestAChargeOnLostRowsIsAbandonedAndHoldsNothingUp(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4, Replicas: 3})
	spec := synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100}
	days := cluster.LoadVisits(synth.Schema(), spec)
	cluster.AwaitHealthy()
	obstacle := func(id int) string { return filepath.Join(cluster.Node(id).Dir, "answers", "0000000001.answers") }
	for id := 1; id <= 4; id++ {
		must(t, os.Mkdir(obstacle(id), 0o700))
	}
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "0.01"}
	clustertest.Await(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = cluster.Admin.SubmitRaw(ctx, "job", request, 0) // no answer leaves before it is stored
		budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
		if err == nil && budget.Blocks[0].Spent == 0 {
			err = errors.New("the job is not charged")
		}
		return err
	})
	for id := 1; id <= 4; id++ {
		cluster.Kill(id)
	}
	for id := 1; id <= 4; id++ {
		must(t, errors.Join(os.Remove(obstacle(id)), os.RemoveAll(filepath.Join(cluster.Node(id).Dir, "blocks"))))
		cluster.Restart(id)
	}
	awaitProblem(t, cluster.Admin, "load those days again")
	cluster.LoadMore("visits", spec)
	cluster.Run("cluster", "drain", "1")
	cluster.Run("cluster", "remove", "1")

	awaitProblem(t, cluster.Admin, "ration abandon")
	cluster.Run("abandon")
	cluster.AwaitHealthy()
	if reply, err := cluster.Admin.SubmitRaw(t.Context(), "job", request, 0); reply.Status != http.StatusGone {
		t.Errorf("the job gets %d %s, %v", reply.Status, reply.Body, err)
	}
}
