package admission

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

const (
	// leastScansPerCore gives a window its least width, as if that many scans shared each core of a group's holders.
	leastScansPerCore = 12
	// leastScanPerHolder keeps the usher's calls to about a thousand a second. A plain scan that takes less for
	// each core of a group's holders needs no place, since the cluster could answer more of those.
	leastScanPerHolder = 2 * time.Millisecond
	// leastWaitForPlace is how long a job may queue, even if its caller offers less. Just under the peak, a chance burst makes a queue of over a second.
	leastWaitForPlace = 3 * time.Second
	// A job asks so many ushers in turn, if they fail. It then goes ahead without a place.
	mostUshers = 3
	// A place lapses after placeLease, unless its job renews it. A charged job does that after each renewalTime.
	placeLease, renewalTime = 3 * time.Second, time.Second
)

// Network is what a ClusterWindow needs of a *transport.Transport.
type Network interface {
	Silent(transport.NodeID) bool
	Call(ctx context.Context, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error)
	Serve(transport.Kind, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error))
}

// A ClusterWindow bounds the cohort jobs and long plain scans that all nodes together have under way on a dataset. Each such job scans on one holder
// of every group, so the nodes' own windows would let hundreds queue on the slowest group, all of them charged.
//
// One node, the usher, gives out the places. They only pace work: no answer or charge rests on them, so nodes may disagree about
// the usher, and a job that reaches none goes ahead. journal/cluster-window.md argues why they tell nothing of the rows.
type ClusterWindow struct {
	network Network
	view    func() *catalog.View
	cores   int
}

// NewClusterWindow returns a node's way into the window, and has the node serve as an usher to whoever asks.
func NewClusterWindow(network Network, view func() *catalog.View, cores *Cores) *ClusterWindow {
	network.Serve(transport.Place, newUsher().serve)
	return &ClusterWindow{network, view, cores.Count()}
}

// A placeCall is the payload of each call to an usher, in the fixed layout of package binary. Any reply but an empty one means that the window is full.
type placeCall struct {
	Verb          placeVerb
	Dataset, User uint32
	Ticket        uint64
	LeastWidth    int64
	// Queue is the most scans for each core that the job's own met, or unknownQueue.
	Queue int64
	// Length is not sent by release 6, whose ushers ignore it.
	Length Length
}

// A Demand is what a job asks of a dataset's holders.
type Demand struct {
	Dataset uint32
	// Holders is how many nodes hold each group, or 0 if the dataset has no window.
	Holders int
	// Time estimates the job's scans on one holder.
	Time     time.Duration
	IsCohort bool
}

// Bounds reports whether a job needs a place.
func (w *ClusterWindow) Bounds(job Demand) bool {
	return job.Holders > 0 && (job.IsCohort || job.Time >= leastScanPerHolder*time.Duration(job.Holders*w.cores))
}

type placeVerb uint8

const (
	takeIfFree placeVerb = iota + 1
	takeInTurn
	renew
	leave
)

const unknownQueue = -1

// A Place is one job's in the cluster's window. It is safe for concurrent use, and a nil one does nothing.
type Place struct {
	network Network
	usher   transport.NodeID
	call    placeCall
	taken   time.Time

	queue   atomic.Int64
	hasLeft atomic.Bool
}

// TryEnter takes a place for the context's user if one is free.
// It returns no place, though the window is not full, if no usher answers.
func (w *ClusterWindow) TryEnter(ctx context.Context, job Demand) (_ *Place, isFull bool) {
	return w.take(ctx, takeIfFree, job)
}

// Enter is TryEnter for a job that waits its turn. It fails with the context's cause, or with ErrClusterFull once the context may queue no longer.
func (w *ClusterWindow) Enter(ctx context.Context, job Demand) (*Place, error) {
	ctx, cancel := whileQueueing(ctx, leastWaitForPlace, ErrClusterFull)
	defer cancel()
	if place, _ := w.take(ctx, takeInTurn, job); place != nil {
		return place, nil
	}
	return nil, context.Cause(ctx)
}

// take asks the active nodes that are not silent, from the last one down.
func (w *ClusterWindow) take(ctx context.Context, verb placeVerb, job Demand) (_ *Place, isFull bool) {
	call := placeCall{
		Dataset: job.Dataset, User: UserOf(ctx), Ticket: rand.Uint64(), LeastWidth: int64(leastScansPerCore * job.Holders * w.cores), Length: LengthOf(job.Time),
	}
	asked := 0
	for _, node := range slices.Backward(w.view().Nodes) {
		if node.State != catalog.Active || w.network.Silent(node.ID) {
			continue
		}
		place := &Place{network: w.network, usher: node.ID, call: call}
		place.queue.Store(unknownQueue)
		reply, err := place.send(ctx, verb)
		switch asked++; {
		case err == nil && len(reply) > 0:
			return nil, true
		case err == nil:
			place.taken = time.Now()
			return place, false
		case ctx.Err() != nil:
			place.Leave() // which may have been given just now
			return nil, false
		case asked == mostUshers:
			return nil, false
		}
	}
	return nil, false
}

func (p *Place) send(ctx context.Context, verb placeVerb) ([]byte, error) {
	call := p.call
	call.Verb, call.Queue = verb, p.queue.Load()
	payload, err := binary.Append(nil, binary.BigEndian, call)
	if err != nil {
		return nil, err
	}
	return p.network.Call(ctx, p.usher, transport.Place, payload)
}

// tell needs no reply, since a place that hears nothing lapses.
func (p *Place) tell(verb placeVerb) {
	ctx, cancel := context.WithTimeout(context.Background(), renewalTime)
	defer cancel()
	_, _ = p.send(ctx, verb)
}

type placeKey struct{}

// HasLapsed is for a place that has not been kept yet. It is true of a nil one.
func (p *Place) HasLapsed() bool { return p == nil || time.Since(p.taken) >= placeLease }

// Keep renews the place until Leave, and returns a context for the job's scans. It is called after the job's
// charge. So jobs that wait for a shard without a leader keep no others out for longer than a lease.
func (p *Place) Keep(ctx context.Context) context.Context {
	if p == nil {
		return ctx
	}
	time.AfterFunc(renewalTime-time.Since(p.taken), p.renew)
	return context.WithValue(ctx, placeKey{}, p)
}

func (p *Place) renew() {
	if !p.hasLeft.Load() {
		time.AfterFunc(renewalTime, p.renew)
		p.tell(renew)
	}
}

// NoteQueue says how many scans for each core the context's job has met, on the node that had most. Only the job's own goroutine may call it.
func NoteQueue(ctx context.Context, scansPerCore int64) {
	if p, hasPlace := ctx.Value(placeKey{}).(*Place); hasPlace {
		p.queue.Store(max(p.queue.Load(), scansPerCore))
	}
}

// Leave gives the place back, without waiting. It may be called again.
func (p *Place) Leave() {
	if p != nil && !p.hasLeft.Swap(true) {
		go p.tell(leave)
	}
}
