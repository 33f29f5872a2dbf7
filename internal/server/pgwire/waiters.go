package pgwire

import (
	"context"
	"encoding/json"
	"slices"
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
	// deserting has, for each job that is yet to be cancelled, the context of the one call that tries.
	deserting sync.Map
}

// NewWaiters returns those of a node, which also answer the other nodes.
func NewWaiters(known *catalog.Catalog, network *transport.Transport) *Waiters {
	w := &Waiters{catalog: known, transport: network, counts: map[awaitedJob]int{}}
	network.Serve(transport.Waiters, w.serve)
	return w
}

// awaitedJob is also what a node asks the others about, as JSON.
type awaitedJob struct {
	User, ID string
}

// add returns the job's count after the change.
func (w *Waiters) add(job awaitedJob, change int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := w.counts[job] + change
	if w.counts[job] = count; count == 0 {
		delete(w.counts, job)
	}
	return count
}

// serve replies with any byte if a session waits for the job.
func (w *Waiters) serve(_ context.Context, _ transport.NodeID, question []byte) ([]byte, error) {
	var asked awaitedJob
	if err := json.Unmarshal(question, &asked); err != nil || w.add(asked, 0) == 0 {
		return nil, err
	}
	return []byte{1}, nil
}

// presence says whether any session waits for a job.
type presence int

const (
	unknown presence = iota // some node has not answered
	nobody
	somebody
)

// whoWaits asks every node that has not been given up as lost. A session asks only once it has left, so the last of several finds nobody.
func (w *Waiters) whoWaits(ctx context.Context, job awaitedJob) presence {
	const patience = 2 * time.Second
	others := slices.DeleteFunc(w.catalog.View().NodesIn(catalog.Active, catalog.Draining), func(node catalog.Node) bool { return node.ID == w.transport.Self() })
	switch {
	case w.add(job, 0) > 0:
		return somebody
	case slices.ContainsFunc(others, func(node catalog.Node) bool { return !w.transport.Up(node.ID) }):
		return unknown
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	question, _ := json.Marshal(job) // no field can fail
	var calls sync.WaitGroup
	var found, missed atomic.Bool
	for _, node := range others {
		calls.Go(func() {
			if reply, err := w.transport.Call(ctx, node.ID, transport.Waiters, question); err != nil {
				missed.Store(true)
			} else if len(reply) > 0 {
				found.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	switch {
	case found.Load():
		return somebody
	case missed.Load():
		return unknown
	}
	return nobody
}
