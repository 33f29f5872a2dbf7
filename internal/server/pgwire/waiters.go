package pgwire

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// Waiters counts the sessions of this node that wait for each job, since a user's connections share the job of a query.
type Waiters struct {
	catalog   *catalog.Catalog
	transport *transport.Transport

	mutex  sync.Mutex
	counts map[awaitedJob]int
}

// NewWaiters returns those of a node, which also answer the other nodes.
func NewWaiters(known *catalog.Catalog, network *transport.Transport) *Waiters {
	w := &Waiters{catalog: known, transport: network}
	network.Serve(transport.Waiters, w.serve)
	return w
}

// IsAwaited reports whether a session of any node within reach waits for a job. A node that is stopping says yes.
func (w *Waiters) IsAwaited(ctx context.Context, user, id string) bool {
	job := awaitedJob{User: user, ID: id}
	return w.add(job, 0) > 0 || w.isAwaitedElsewhere(ctx, job) || ctx.Err() != nil
}

type awaitedJob struct {
	User, ID string
	// GivenUp counts the sessions that have lately cancelled the job, in place of those that wait for it.
	GivenUp bool
}

// giveUp notes that a session is about to cancel a job, since it found no other that waits.
func (w *Waiters) giveUp(job awaitedJob) {
	job.GivenUp = true
	w.add(job, 1)
	time.AfterFunc(time.Minute, func() { w.add(job, -1) })
}

// wasGivenUp reports whether a session of any node has lately cancelled a job.
func (s *session) wasGivenUp(id string) bool {
	job := awaitedJob{User: s.user.Name, ID: id, GivenUp: true}
	return s.Waiters.add(job, 0) > 0 || s.Waiters.isAwaitedElsewhere(s.request.ctx, job)
}

// add returns the job's count after the change.
func (w *Waiters) add(job awaitedJob, change int) int {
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

// serve tells another node, with any byte, that a session here waits for a job.
func (w *Waiters) serve(_ context.Context, _ transport.NodeID, question []byte) ([]byte, error) {
	var job awaitedJob
	if err := json.Unmarshal(question, &job); err != nil || w.add(job, 0) == 0 {
		return nil, err
	}
	return []byte{1}, nil
}

// isAwaitedElsewhere reports whether a session of another node waits for a job. A session asks only once it has left, so
// the last of several finds none. A node that does not answer counts as none, since a cancelled job costs nothing.
func (w *Waiters) isAwaitedElsewhere(ctx context.Context, job awaitedJob) bool {
	const patience = 2 * time.Second
	view := w.catalog.View()
	if !view.Allows(catalog.Release050) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	question, _ := json.Marshal(job) // it has only texts
	var calls sync.WaitGroup
	var found atomic.Bool
	for node := range view.Peers() {
		if node != w.transport.Self() && w.transport.Up(node) {
			calls.Go(func() {
				if reply, err := w.transport.Call(ctx, node, transport.Waiters, question); err == nil && len(reply) > 0 {
					found.Store(true)
					cancel()
				}
			})
		}
	}
	calls.Wait()
	return found.Load()
}
