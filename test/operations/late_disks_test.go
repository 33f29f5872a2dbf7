package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// lateAnswers is a cluster whose nodes 1 to 3 have disks for their answers alone, so that they keep their votes.
type lateAnswers struct {
	*clustertest.Cluster
	t    *testing.T
	days day.Range
}

func startLateAnswers(t *testing.T) lateAnswers {
	c := lateAnswers{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 4}), t: t}
	c.days = c.LoadVisits(synth.Schema(), synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100})
	c.AwaitHealthy()
	return c
}

// swapDisks restarts the nodes together, each on the other of its two folders of answers.
func (c lateAnswers) swapDisks() {
	for id := 1; id <= 3; id++ {
		c.Kill(id)
	}
	for id := 1; id <= 3; id++ {
		dir := c.Node(id).Dir
		must(c.t, os.MkdirAll(dir+".answers", 0o700))
		swap(c.t, filepath.Join(dir, "answers"), dir+".answers")
		c.Restart(id)
	}
}

// storeAnAnswer retries a job through a second node, which waits for the stored answer.
func (c lateAnswers) storeAnAnswer() {
	request := client.JobRequest{SQL: countSQL, From: c.days.First, To: c.days.Last, Rho: "0.01"}
	for id := 1; id <= 2; id++ {
		clustertest.Await(c.t, func() error {
			if reply, err := c.Through(id).SubmitRaw(c.t.Context(), "job", request, 0); reply.Status != http.StatusOK {
				return fmt.Errorf("%d %s: %w", reply.Status, reply.Body, err)
			}
			return nil
		})
	}
}

func (c lateAnswers) wantRemovalRefused() {
	c.AwaitHealthy()
	c.Run("cluster", "drain", "1")
	c.AwaitHealthy()
	output, err := c.Command("cluster", "remove", "1", "--wait", "1s").CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("--lose answers")) {
		c.t.Fatalf("the removal gave %s", output)
	}
}

func TestANodeIsNotRemovedWhileItsDiskIsLateASecondTime(t *testing.T) {
	c := startLateAnswers(t)
	c.swapDisks()
	c.storeAnAnswer()
	c.AwaitHealthy()
	c.swapDisks()
	c.wantRemovalRefused()
}

func TestANodeIsNotRemovedWithoutADiskThatTookAnswersForAMoment(t *testing.T) {
	c := startLateAnswers(t)
	c.Kill(4) // so that the cluster does not settle
	c.swapDisks()
	c.storeAnAnswer()
	c.swapDisks()
	c.Restart(4)
	c.wantRemovalRefused()
}
