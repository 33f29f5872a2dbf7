package faults

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

// The storm's faults are soon undone. These last, under the same traffic.

var outage = flag.Duration("outage", 20*time.Second, "how long the lasting faults last, at least")

// throughOutage repeats some work for as long as an outage lasts.
func throughOutage(work func()) {
	for end := time.Now().Add(*outage); time.Now().Before(end); time.Sleep(time.Second) {
		work()
	}
}

// underCrowd runs the storm's traffic beside harm, and then finishes the scene.
func (s *scene) underCrowd(harm func()) {
	crowd, err := traffic.NewCrowd(s.t.Context(), s.Session)
	clustertest.Must(s.t, err)
	s.beside(func(ctx context.Context) { crowd.Run(ctx, 30) }, harm)
	s.awaitHealthy()
	clustertest.Must(s.t, crowd.Tally(s.t.Context()))
	s.finish()
}

func (s *scene) beside(background func(context.Context), work func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { background(ctx) })
	work()
}

// during records a fault on some nodes, which harm begins and which lasts until work is done.
func (s *scene) during(name string, nodes []int, harm func(...int) (heal func()), work func()) {
	defer s.note(record.Event{Kind: record.Fault, Start: s.now(), Name: name, Nodes: nodes})
	defer harm(nodes...)()
	work()
}

// lockedJob loads a paced dataset, and has a job wait there that is too large for any advance.
func (s *scene) lockedJob(node int) (*traffic.Dataset, *traffic.Job) {
	dataset, err := s.NewDataset(s.t.Context(), traffic.LargestCap, "paced", s.days)
	clustertest.Must(s.t, err)
	return dataset, s.waitingJob(0, node, record.Request{Dataset: dataset.Name, Days: s.days, Cost: traffic.LargestCap / 100 * 28})
}

func (s *scene) waitingJob(analyst, node int, request record.Request) *traffic.Job {
	request.PatienceSeconds = 3600
	job := s.NewJob(analyst, request)
	s.persist(func() record.Event { return job.Put(node, 0) }, http.StatusAccepted)
	return job
}

// persist asks until a reply has some status, for as long as promise 5 allows.
func (s *scene) persist(ask func() record.Event, status int) {
	s.t.Helper()
	clustertest.Must(s.t, traffic.Persist(s.t.Context(), func() error {
		if reply := ask(); reply.Status != status {
			return fmt.Errorf("node %d replied %d, not %d: %s%s", reply.Node, reply.Status, status, reply.Body, reply.Error)
		}
		return nil
	}))
}

func (s *scene) unlock(dataset *traffic.Dataset, days client.Range, fraction float64) {
	ctx := s.t.Context()
	clustertest.Must(s.t, traffic.Persist(ctx, func() error { return s.Admin.UnlockEarly(ctx, dataset.Name, days, fraction) }))
}

func TestWaitingJobsRunThroughAMinoritysOutage(t *testing.T) {
	t.Parallel()
	s := newScene(t, 5, 2, 5)
	scheduler := int(s.newestShard().Leader)
	minority := []int{scheduler, s.Others(scheduler)[0]}
	majority := s.Others(minority...)
	s.underCrowd(func() {
		dataset, job := s.lockedJob(scheduler)
		s.during("split", minority, s.Split, func() {
			throughOutage(func() {
				s.unlock(dataset, s.days, 0.4)
				for _, node := range majority {
					s.persist(func() record.Event { return job.Get(node, time.Second) }, http.StatusOK)
				}
				time.Sleep(*outage / 20)
				dataset, job = s.lockedJob(majority[0])
			})
		})
	})
}

// A commit or a change that is caught in one of these is retried elsewhere, and others follow
// it, before its first copy is let go.
func TestOutagesThatSplitARequestFromItsRetryApplyNothingTwice(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3, 2, 3)
	harms := map[string]func(...int) func(){
		"isolate": s.Split,
		"deaf":    func(nodes ...int) func() { return s.Cut(s.Others(nodes...), nodes) },
		"pause": func(nodes ...int) func() {
			s.Signal(syscall.SIGSTOP, nodes...)
			return func() { s.Signal(syscall.SIGCONT, nodes...) }
		},
	}
	s.underCrowd(func() {
		for name, harm := range harms {
			for _, node := range s.Others() {
				s.during(name, []int{node}, harm, func() { time.Sleep(*outage / 11) })
				s.awaitHealthy()
			}
		}
	})
}

func TestRemovalsDuringAnOutageLoseNothing(t *testing.T) {
	t.Parallel()
	s := newSceneWithSpares(t, 5, 2, 3, 2)
	s.underCrowd(func() {
		s.answerMany(300, 1)
		start, old := s.now(), s.Others()[:2]
		added, speedUp := s.replace(old...)
		s.removeDuring(old, func() {
			cut := func(nodes ...int) func() {
				healOut, healIn := s.Cut(nodes, added), s.Cut(added, nodes)
				return func() { healOut(); healIn(); speedUp() }
			}
			s.during("cut from their replacements", old, cut, func() { time.Sleep(*outage / 4) })
		})
		s.RecordLayout(start, s.awaitHealthy())
	})
}

func TestAWideJobThatRanksFirstRunsUnderAStreamOfNarrowOnes(t *testing.T) {
	s := newScene(t, 3, 40, 3)
	dataset, wide := s.lockedJob(1)
	week := traffic.Last(3, s.days) // on one shard
	narrow := record.Request{Dataset: dataset.Name, Days: week, Cost: record.LeastCost}
	rival := narrow
	rival.Cost = traffic.LargestCap / 100 * 30
	for analyst := 1; analyst < traffic.Analysts; analyst++ {
		s.waitingJob(analyst, 1+analyst%3, rival)
	}

	nodes := slices.Clone(s.Others())
	s.beside(func(ctx context.Context) {
		var clients sync.WaitGroup
		defer clients.Wait()
		for i := 0; traffic.Sleep(ctx, 20*time.Millisecond); i++ {
			job := s.NewJob(1+i%(traffic.Analysts-1), narrow)
			clients.Go(func() { job.Put(nodes[i%len(nodes)], 0) })
		}
	}, func() {
		// Only one of the large jobs fits. Opening the newest days last makes them all fit at once.
		s.unlock(dataset, client.Range{First: s.days.First, Last: week.First - 1}, 0.5)
		s.unlock(dataset, week, 0.5)
		s.persist(func() record.Event { return wide.Get(2, time.Second) }, http.StatusOK)
	})
	s.finish()
}
