package pipeline

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// A stage is a part of a job's time. A scan's time tells a little about rows, so only
// operators may see these.
type stage int

const (
	stageQueue  stage = iota // for a place in the window, and for memory
	stagePlan                // parsing, planning and pricing
	stageLedger              // until the home has committed the job
	stageScan
	stageNoise // drawing it, and evaluating the query's expressions
	stageRest  // waiting for budget or for another node, reading a stored answer, and signing
	stageStore // after the reply
	stages
)

var stageNames = [stages]string{"queue", "plan", "ledger", "scan", "noise", "rest", "store"}

// stopwatch divides a request's time among the stages. The request's work may go on
// after it has been replied to, so it is safe for concurrent use.
type stopwatch struct {
	start time.Time
	last  atomic.Int64 // the end of the last lap, since start
	times [stageStore]atomic.Int64
}

func newStopwatch() *stopwatch { return &stopwatch{start: time.Now()} }

// lap gives a stage the time since the last lap, and returns the time since the start.
func (w *stopwatch) lap(ended stage) time.Duration {
	now := time.Since(w.start)
	w.times[ended].Add(int64(now) - w.last.Swap(int64(now)))
	return now
}

const (
	// slowJobsKept is how many of a period's slowest submissions a node remembers.
	slowJobsKept = 20
	slowPeriod   = 10 * time.Minute
)

// slowJobs has the slowest submissions of this period and of the one before, slowest first.
type slowJobs struct {
	mutex   sync.Mutex
	periods [2][]apitypes.SlowJob
	since   time.Time
}

// noteTimes ends a submission's stopwatch.
func (s *Service) noteTimes(clock *stopwatch, user *catalog.User, id string) {
	total := clock.lap(stageRest).Seconds()
	var seconds [stageStore]float64
	for each := range seconds {
		seconds[each] = time.Duration(clock.times[each].Load()).Seconds()
		if seconds[each] > 0 {
			s.metrics.stages[each].Observe(seconds[each])
		}
	}
	s.slow.mutex.Lock()
	defer s.slow.mutex.Unlock()
	if clock.start.Sub(s.slow.since) > slowPeriod {
		s.slow.periods, s.slow.since = [2][]apitypes.SlowJob{nil, s.slow.periods[0]}, clock.start
	}
	kept := s.slow.periods[0]
	if len(kept) == slowJobsKept && total <= kept[slowJobsKept-1].Seconds {
		return
	}
	slow := apitypes.SlowJob{Analyst: user.Name, ID: id, Started: clock.start.UTC(), Seconds: total, Stages: map[string]float64{}}
	for each, spent := range seconds {
		slow.Stages[stageNames[each]] = spent
	}
	kept = slowestFirst(append(kept, slow))
	s.slow.periods[0] = kept[:min(len(kept), slowJobsKept)]
}

// SlowJobs returns this node's slowest recent submissions, slowest first.
func (s *Service) SlowJobs() []apitypes.SlowJob {
	s.slow.mutex.Lock()
	defer s.slow.mutex.Unlock()
	return slowestFirst(slices.Concat(s.slow.periods[:]...))
}

func slowestFirst(jobs []apitypes.SlowJob) []apitypes.SlowJob {
	slices.SortFunc(jobs, func(a, b apitypes.SlowJob) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return jobs
}
