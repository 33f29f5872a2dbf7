package pgwire

import "sync"

// waiters counts the sessions of this node that wait for each job, since a user's connections share the job of a query.
type waiters struct {
	mutex  sync.Mutex
	counts map[awaitedJob]int
}

type awaitedJob struct{ user, id string }

// add returns the job's count after the change.
func (w *waiters) add(job awaitedJob, change int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.counts == nil {
		w.counts = map[awaitedJob]int{}
	}
	count := w.counts[job] + change
	if w.counts[job] = count; count == 0 {
		delete(w.counts, job)
	}
	return count
}
