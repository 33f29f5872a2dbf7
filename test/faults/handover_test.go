package faults

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/testing/clustertest"
	"ration/test/faults/traffic"
)

// answerMany gets answers through every node, and replaces their rows so that none can be
// computed again. The end of the scene reads them all.
func (s *scene) answerMany(count, generation int) {
	var clients errgroup.Group
	clients.SetLimit(16)
	nodes := s.Others()
	for i := range count {
		job := s.job(i%traffic.Analysts, traffic.Last(1+i%7, s.days))
		clients.Go(func() error {
			return traffic.Persist(s.t.Context(), func() error {
				if reply := job.Put(nodes[i%len(nodes)], time.Second); reply.Status != http.StatusOK {
					return fmt.Errorf("got %d: %s%s", reply.Status, reply.Body, reply.Error)
				}
				return nil
			})
		})
	}
	clustertest.Must(s.t, errors.Join(clients.Wait(), s.Load(s.t.Context(), s.dataset, s.days, generation)))
	s.awaitHealthy()
}

// replace adds a node in the place of each of some, behind links so slow that a hand-over takes a while.
func (s *scene) replace(old ...int) (added []int, speedUp func()) {
	var undo []func()
	for _, node := range old {
		replacement, err := s.Add(node)
		clustertest.Must(s.t, err)
		added, undo = append(added, replacement), append(undo, s.Slow(replacement, 30*time.Millisecond))
	}
	s.UseNodes(s.Others(old...))
	return added, func() {
		for _, each := range undo {
			each()
		}
	}
}

// awaitOnlyAnswersLeft waits until the replicas and blocks have moved.
func (s *scene) awaitOnlyAnswersLeft() {
	clustertest.Await(s.t, func() error {
		status, err := s.Admin.Status(s.t.Context())
		if slices.ContainsFunc(status.Problems, func(problem string) bool { return !strings.Contains(problem, "answers") }) {
			return fmt.Errorf("the problems are %q", status.Problems)
		}
		return err
	})
}

// wantNoRemoval asks one node to remove another, for longer than it takes to give that up as silent.
func (s *scene) wantNoRemoval(node, through int) {
	operator, err := client.New(client.Config{URLs: s.URLs[through-1 : through], Token: s.Token})
	clustertest.Must(s.t, err)
	defer operator.Close()
	for range 3 {
		if _, err := operator.SetNodeState(s.t.Context(), uint32(node), "removed"); err == nil {
			s.t.Fatalf("node %d was removed with answers that no other node has", node)
		}
		time.Sleep(time.Second)
	}
}

// removeDuring removes nodes while something else happens to them.
func (s *scene) removeDuring(nodes []int, harm func()) {
	var harming sync.WaitGroup
	harming.Go(harm)
	for _, node := range nodes {
		clustertest.Must(s.t, s.Remove(node))
	}
	harming.Wait()
}

func TestNoMixOfReplacementsCutsAndLostDisksLosesAnAnswer(t *testing.T) {
	s := newSceneWithSpares(t, 4, 2, 3, 6)
	start := s.now()
	s.answerMany(2000, 1)

	// Every node is replaced, and the old ones are cut off from the new when only their answers are left.
	old := s.Others()
	mends := []func(){s.RefuseAnswers(5), s.RefuseAnswers(6), s.RefuseAnswers(7), s.RefuseAnswers(8)}
	added, speedUp := s.replace(old...)
	s.awaitOnlyAnswersLeft()
	healOut, healIn := s.Cut(old, added), s.Cut(added, old)
	for _, mend := range mends {
		mend()
	}
	s.wantNoRemoval(old[0], added[0])
	s.removeDuring(old, func() {
		healOut()
		healIn()
		speedUp()
	})
	s.RecordLayout(start, s.awaitHealthy())
	s.answerMany(300, 2)

	// A disk is lost in the middle of a replacement, and the leaving node then dies.
	start = s.now()
	_, speedUp = s.replace(added[0])
	s.Kill(added[1])
	s.Empty(added[1])
	s.Restart(added[1])
	speedUp()
	s.awaitHealthy()
	s.Discard(added[0])
	clustertest.Must(t, s.Remove(added[0]))

	// A dead node is replaced while another is cut off.
	s.Discard(added[2])
	others := s.Others(added[3])
	_, speedUp = s.replace(added[2])
	healOut = s.Cut(added[3:], others)
	s.removeDuring(added[2:3], func() {
		time.Sleep(2 * time.Second)
		healOut()
		speedUp()
	})
	s.RecordLayout(start, s.awaitHealthy())
	s.finish()
}
