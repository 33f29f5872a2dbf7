package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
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
func (c lateAnswers) storeAnAnswer(name string) {
	request := client.JobRequest{SQL: countSQL, From: c.days.First, To: c.days.Last, Rho: "0.001", Reuse: new(false)}
	for id := 1; id <= 2; id++ {
		clustertest.Await(c.t, func() error {
			if reply, err := c.Through(id).SubmitRaw(c.t.Context(), name, request, 0); reply.Status != http.StatusOK {
				return fmt.Errorf("%d %s: %w", reply.Status, reply.Body, err)
			}
			return nil
		})
	}
}

// wantRemovalRefused waits until the one reason is that some answers would be lost.
func (c lateAnswers) wantRemovalRefused(id string, answers int) {
	clustertest.Await(c.t, func() error {
		output, err := c.Command("cluster", "remove", id, "--wait", "0s").CombinedOutput()
		if err == nil {
			c.t.Fatalf("the removal gave %s", output)
		}
		if !bytes.Contains(output, fmt.Appendf(nil, "because %d stored answers are on no other", answers)) || !bytes.Contains(output, []byte(`"--lose answers"`)) {
			return fmt.Errorf("the removal gave %s", output)
		}
		return nil
	})
}

// Three of four nodes keep each stripe, so with node 4 away every answer has all of its copies on the other three.
func TestAnswersOnLateDisksAreCountedUntilThoseAreBack(t *testing.T) {
	t.Parallel()
	c := startLateAnswers(t)
	c.Kill(4)
	c.storeAnAnswer("first")
	c.swapDisks()
	c.storeAnAnswer("second")
	c.storeAnAnswer("third")
	c.swapDisks()
	c.Restart(4)
	awaitProblem(t, c.Admin, "some stored answers have lost every copy: 2, charged")
	c.Run("cluster", "drain", "1")
	c.wantRemovalRefused("1", 2)
	c.swapDisks()
	c.AwaitHealthy()
	c.Run("cluster", "remove", "1", "--wait", "2m")
}

func TestNodesThatLostNoAnswerWithTheirDisksCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := startLateAnswers(t)
	c.swapDisks()
	c.storeAnAnswer("job")
	c.Kill(1)
	c.Run("cluster", "drain", "1")
	c.Run("cluster", "remove", "1", "--wait", "2m")
}

func TestASilentNodeIsNotRemovedWhenTheOtherCopyIsGone(t *testing.T) {
	for name, harm := range map[string]func(before, after []byte) []byte{
		"an older copy": func(before, _ []byte) []byte { return before },
		"a torn end":    func(_, after []byte) []byte { return after[:len(after)-1] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := lateAnswers{Cluster: clustertest.Start(t, clustertest.Options{}), t: t}
			c.days = c.LoadVisits(synth.Schema(), synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100})
			c.storeAnAnswer("earlier")
			c.AwaitHealthy()
			path := filepath.Join(c.Node(1).Dir, "answers", "0000000001.answers")
			var before []byte
			clustertest.Await(t, func() (err error) {
				before, err = os.ReadFile(path)
				return err
			})
			c.Kill(3)
			c.storeAnAnswer("job")
			c.Kill(1)
			c.Kill(2)
			after, err := os.ReadFile(path)
			must(t, err)
			must(t, os.WriteFile(path, harm(before, after), 0o600))
			c.Restart(1)
			c.Restart(3)
			c.Run("cluster", "add", "--dir", c.Dir, "--replace", "2")
			c.Restart(4)
			awaitProblem(t, c.Through(1), "nodes [2] are silent, and may have the only copies of 1 answers")
			c.wantRemovalRefused("2", 1)
			c.Restart(2)
			c.Run("cluster", "remove", "2", "--wait", "2m")
			c.Run("cluster", "add", "--dir", c.Dir, "--replace", "1")
			c.Restart(5)
			c.Run("cluster", "remove", "1", "--wait", "2m")
			c.AwaitHealthy()
		})
	}
}

func TestAnAcknowledgementEndsTheWaitForADamagedOnlyCopy(t *testing.T) {
	t.Parallel()
	c := lateAnswers{Cluster: clustertest.Start(t, clustertest.Options{}), t: t}
	c.days = c.LoadVisits(synth.Schema(), synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100})
	c.storeAnAnswer("job")
	file := func(id int) string { return filepath.Join(c.Node(id).Dir, "answers", "0000000001.answers") }
	for id := 1; id <= 3; id++ {
		clustertest.Await(t, func() error {
			if data, err := os.ReadFile(file(id)); len(data) == 0 {
				return fmt.Errorf("node %d has no copy: %w", id, err)
			}
			return nil
		})
	}
	for id := 1; id <= 3; id++ { // so that no write is under way, and none is repeated from memory
		c.Stop(id)
		c.Restart(id)
	}
	c.AwaitHealthy()
	for id := 1; id <= 3; id++ {
		c.Signal(id, syscall.SIGSTOP)
	}
	for id := 1; id <= 3; id++ {
		must(t, os.Remove(file(id)))
	}
	for id := 1; id <= 3; id++ {
		c.Signal(id, syscall.SIGCONT)
	}
	wantUnavailable(t, c.Cluster, 1, client.JobRequest{SQL: countSQL, From: c.days.First, To: c.days.Last, Rho: "0.001", Reuse: new(false)})
	awaitProblem(t, c.Admin, "some stored answers have lost every copy: 1, charged")
	c.Run("cluster", "acknowledge")
	c.AwaitHealthy()
}
