package pipeline

import (
	"container/heap"
	"context"
	"runtime"
	"sync"
	"time"

	"ration/internal/query"
	"ration/internal/server/shardrpc"
)

const (
	// A burst may queue for longestQueueing. A queue that lasts longer than that
	// is an overload, which waiting does not cure: jobs then get shedAfter to
	// reach the front, so the rest are refused while they hold little memory.
	longestQueueing = time.Second
	shedAfter       = 50 * time.Millisecond
	maxQueued       = 2000

	// A job takes one of the node's slots, and more for a large result or, while
	// it scans, for a wide range. Otherwise wide jobs, which are the last to
	// finish, would come to hold every slot.
	cellsPerSlot = 10_000
	daysPerSlot  = 32
)

var errOverloaded = shardrpc.ErrOverloaded

// admission bounds the jobs that a node works on at once. The rest queue by
// analyst, and the analyst who has been given the least work goes next, so a
// flood delays and sheds only the flooder's own jobs.
type admission struct {
	mutex    sync.Mutex
	capacity int
	free     int // below zero while a heavy job has more than was left
	queued   int
	lines    map[uint32]*line // of the analysts with jobs queued
	order    lineHeap
	// served is the work of the line last served. A new line starts there, so
	// idleness earns no credit.
	served int64
	// busySince is when a job last got a turn without queueing.
	busySince time.Time
}

type line struct {
	analyst uint32
	served  int64
	index   int
	tickets []*ticket
}

type ticket struct {
	slots    int
	work     int64
	admitted chan struct{}
	left     bool // it gave up, or was admitted
}

// slotsAmong returns a node's slots in a cluster of this many. Most jobs meet at
// one home, so the cluster's total is bounded as well as each node's.
func slotsAmong(nodes int) int {
	return runtime.GOMAXPROCS(0) * min(max(800/max(nodes, 1), 4), 80)
}

func newAdmission(slots int) *admission {
	return &admission{capacity: slots, free: slots, lines: map[uint32]*line{}}
}

// turn is the slots that one job has. Only the job's goroutine uses it.
type turn struct {
	admission        *admission
	slots, scanSlots int // scanSlots are among slots
}

// admit waits for a job's turn, which the caller must end.
func (a *admission) admit(ctx context.Context, analyst uint32, plan *query.Plan) (*turn, error) {
	t := &turn{admission: a, scanSlots: min(plan.Days.Len()/daysPerSlot, a.capacity/8)}
	t.slots = 1 + plan.Cells/cellsPerSlot + t.scanSlots
	// Work is in days scanned. A hundred cells cost about as much as a day, and
	// the rest of a job as much as ten.
	return t, a.enter(ctx, analyst, t.slots, int64(plan.Days.Len()+plan.Cells/100+10))
}

func (t *turn) scanned() { t.giveBack(t.scanSlots) }

// end may be called again.
func (t *turn) end() { t.giveBack(t.slots) }

func (t *turn) giveBack(slots int) {
	if slots > 0 {
		t.admission.leave(slots)
		t.slots, t.scanSlots = t.slots-slots, 0
	}
}

// enter takes slots, which leave must give back.
func (a *admission) enter(ctx context.Context, analyst uint32, slots int, work int64) error {
	a.mutex.Lock()
	if a.free > 0 {
		a.free, a.busySince = a.free-slots, time.Now()
		a.mutex.Unlock()
		return nil
	}
	queue := a.lines[analyst]
	if queue != nil && a.queued >= maxQueued && len(queue.tickets) >= maxQueued/len(a.lines) {
		a.mutex.Unlock()
		return errOverloaded
	}
	if queue == nil {
		queue = &line{analyst: analyst, served: a.served}
		a.lines[analyst] = queue
		heap.Push(&a.order, queue)
	}
	own := &ticket{slots: slots, work: work, admitted: make(chan struct{})}
	queue.tickets = append(queue.tickets, own)
	a.queued++
	patience := max(shedAfter, longestQueueing-time.Since(a.busySince))
	a.mutex.Unlock()

	select {
	case <-own.admitted:
		return nil
	case <-ctx.Done():
	case <-time.After(patience):
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if own.left {
		return nil
	}
	own.left = true
	a.queued--
	a.trim(queue)
	return errOverloaded
}

func (a *admission) leave(slots int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.free += slots; a.free > 0 && len(a.order) > 0; {
		queue := a.order[0]
		next := queue.tickets[0]
		next.left = true
		close(next.admitted)
		a.free, a.queued, a.served = a.free-next.slots, a.queued-1, queue.served
		queue.served += next.work
		heap.Fix(&a.order, 0)
		a.trim(queue)
	}
}

// trim keeps a live ticket at the front of a line, or drops the line.
func (a *admission) trim(queue *line) {
	for len(queue.tickets) > 0 && queue.tickets[0].left {
		queue.tickets = queue.tickets[1:]
	}
	if len(queue.tickets) == 0 {
		delete(a.lines, queue.analyst)
		heap.Remove(&a.order, queue.index)
	}
}

type lineHeap []*line

func (h lineHeap) Len() int           { return len(h) }
func (h lineHeap) Less(i, j int) bool { return h[i].served < h[j].served }
func (h lineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}
func (h *lineHeap) Push(item any) {
	item.(*line).index = len(*h)
	*h = append(*h, item.(*line))
}
func (h *lineHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
