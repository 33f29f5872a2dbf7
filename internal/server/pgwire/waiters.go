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
	// givenUp has the jobs that sessions have lately cancelled, and when each began to look for other sessions.
	givenUp sync.Map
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
}

// waitersQuestion asks a node whether a session waits for a job.
type waitersQuestion struct {
	awaitedJob
	// GivenUpFor, unless it is 0, asks instead whether one gave the job up at least so long ago.
	GivenUpFor time.Duration
}

// giveUp notes that a session is about to cancel a job, since it has found no other that waited when it left.
func (w *Waiters) giveUp(job awaitedJob, leftAt time.Time) {
	w.givenUp.Store(job, leftAt)
	time.AfterFunc(time.Minute, func() { w.givenUp.CompareAndDelete(job, leftAt) })
}

// wasGivenUpBefore reports whether a job was cancelled by a session that had left before this one joined, and so could not know of it.
func (s *session) wasGivenUpBefore(id string, joinedAt time.Time) bool {
	asked := waitersQuestion{awaitedJob{s.user.Name, id}, max(1, time.Since(joinedAt))}
	return s.Waiters.affirms(asked) || s.Waiters.othersAffirm(s.request.ctx, asked)
}

func (w *Waiters) affirms(asked waitersQuestion) bool {
	if asked.GivenUpFor == 0 {
		return w.add(asked.awaitedJob, 0) > 0
	}
	leftAt, isGivenUp := w.givenUp.Load(asked.awaitedJob)
	return isGivenUp && time.Since(leftAt.(time.Time)) >= asked.GivenUpFor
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

// serve says yes to another node with any byte.
func (w *Waiters) serve(_ context.Context, _ transport.NodeID, question []byte) ([]byte, error) {
	var asked waitersQuestion
	if err := json.Unmarshal(question, &asked); err != nil || !w.affirms(asked) {
		return nil, err
	}
	return []byte{1}, nil
}

// isAwaitedElsewhere reports whether a session of another node waits for a job. A session asks only once it has left, so
// the last of several finds none. A node that does not answer counts as none, since a cancelled job costs nothing.
func (w *Waiters) isAwaitedElsewhere(ctx context.Context, job awaitedJob) bool {
	return w.othersAffirm(ctx, waitersQuestion{awaitedJob: job})
}

func (w *Waiters) othersAffirm(ctx context.Context, asked waitersQuestion) bool {
	const patience = 2 * time.Second
	view := w.catalog.View()
	if !view.Allows(catalog.Release050) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	question, _ := json.Marshal(asked) // no field can fail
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
