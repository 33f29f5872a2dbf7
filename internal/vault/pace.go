package vault

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Many nodes that load rows can give a store more calls than it can serve. The records' writes then queue behind those, and that
// stops jobs and the loads themselves. So each node has only a few bulk calls under way, and fewer when they begin to queue,
// as TCP does with packets. journal/swamping-the-vault.md has the figures.

const (
	// All nodes together begin with firstCalls at once, and a node does so again after it has made none for restTime.
	// Together they add at most mostAddedCalls in a round trip, and each at most one.
	firstCalls, mostAddedCalls = 200, 30
	mostCallsOfNode            = 64
	restTime                   = 10 * time.Second
	// A call has queued if it takes mostQueueing longer than the quickest, beside the time for its bytes.
	mostQueueing        = 300 * time.Millisecond
	pacedBytesPerSecond = 8 << 20
	// The quickest call is forgotten by a second in every forgettingSeconds, in case the store has moved further away.
	forgettingSeconds = 1000
)

// A pacer bounds the calls that are under way. It is safe for concurrent use.
type pacer struct {
	nodes func() int

	mutex    sync.Mutex
	running  int
	waiting  []chan struct{} // in order; closing one counts it as running
	limit    float64
	quickest time.Duration
	// cutAt is when the limit was last lowered, or zero since a rest. Calls that began before it say nothing of the new limit.
	cutAt, endedAt time.Time
}

func (p *pacer) enter(ctx context.Context) error {
	p.mutex.Lock()
	if p.running == 0 && time.Since(p.endedAt) > restTime {
		p.limit, p.cutAt = min(max(1, firstCalls/float64(p.nodes())), mostCallsOfNode), time.Time{}
	}
	turn := make(chan struct{})
	p.waiting = append(p.waiting, turn)
	p.admit()
	p.mutex.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if place := slices.Index(p.waiting, turn); place >= 0 {
		p.waiting = slices.Delete(p.waiting, place, place+1)
	} else {
		p.running--
		p.admit()
	}
	return ctx.Err()
}

func (p *pacer) admit() {
	for ; len(p.waiting) > 0 && p.running < int(p.limit); p.waiting = p.waiting[1:] {
		close(p.waiting[0])
		p.running++
	}
}

func (p *pacer) leave(began time.Time, sizeBytes int, hasFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	took, now := time.Since(began), time.Now()
	if !p.endedAt.IsZero() {
		p.quickest += now.Sub(p.endedAt) / forgettingSeconds
	}
	if !hasFailed && (p.quickest == 0 || took < p.quickest) {
		p.quickest = max(took, 1)
	}
	hasQueued := took > p.quickest+mostQueueing+time.Duration(sizeBytes)*time.Second/pacedBytesPerSecond
	switch isNew := !began.Before(p.cutAt); {
	case (hasQueued || hasFailed) && isNew:
		p.limit, p.cutAt = max(1, p.limit/2), now
	case !isNew || len(p.waiting) == 0:
	default:
		p.limit = min(mostCallsOfNode, p.limit+min(1, mostAddedCalls/float64(p.nodes()))/p.limit)
	}
	p.running, p.endedAt = p.running-1, now
	p.admit()
}

// pacedTries lets a long task pass a store's request to slow down.
const pacedTries = 3

func (p *pacer) call(ctx context.Context, call func() (sizeBytes int, _ error)) error {
	return repeat(ctx, pacedTries, func() error {
		if err := p.enter(ctx); err != nil {
			return err
		}
		began := time.Now()
		sizeBytes, err := call()
		p.leave(began, sizeBytes, err != nil && !IsLost(err) && ctx.Err() != context.Canceled)
		return err
	})
}

type paced struct {
	Link
	pacer *pacer
}

// Paced returns a Link for a node's bulk files, whose calls wait while the store is busy. Nodes counts those that share the vault.
func Paced(link Link, nodes func() int) Link { return paced{link, &pacer{nodes: nodes}} }

func (p paced) Put(ctx context.Context, name string, data []byte) error {
	if name == WriteProbe {
		return p.Link.Put(ctx, name, data)
	}
	return p.pacer.call(ctx, func() (int, error) { return len(data), p.Link.Put(ctx, name, data) })
}

func (p paced) Get(ctx context.Context, name string) (data []byte, tag Tag, _ error) {
	err := p.pacer.call(ctx, func() (_ int, err error) {
		data, tag, err = p.Link.Get(ctx, name)
		return len(data), err
	})
	return data, tag, err
}

func (p paced) Delete(ctx context.Context, name string) error {
	return p.pacer.call(ctx, func() (int, error) { return 0, p.Link.Delete(ctx, name) })
}
