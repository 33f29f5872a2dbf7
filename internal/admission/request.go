package admission

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ration/internal/catalog"
)

// Strangers is the user that all callers without a valid token count as.
const Strangers uint32 = 0

// Absentees is the user that the cluster's own care of stored answers counts as. No user has so high an ID.
const Absentees uint32 = 1<<32 - 1

// Builders is the user that the building of slabs counts as.
const Builders = Absentees - 1

// latecomers is the user that all jobs count as which have waited long for the cluster's window.
const latecomers = Builders - 1

// longWorkers is the user that those with long work count as, while their next queries are first planned.
const longWorkers = latecomers - 1

// bodyCopies is how many times its size a body takes while it is decoded.
const bodyCopies = 4

const refusalDelay = 250 * time.Millisecond

// ErrDeadline ends a request that has outlasted its wait and its Arrival.Timeout.
var ErrDeadline = &Error{"deadline_passed",
	"This request has passed its deadline, and its work was ended. Retry a job with the same ID."}

// caller is what a context says of its work.
type caller struct {
	user       uint32
	queueUntil time.Time // zero if it may queue for as long as the context lasts
	request    *Request  // nil if no request is open for it
}

type callerKey struct{}

// For returns a context whose work counts against a user, apart from any request.
func For(ctx context.Context, user uint32) context.Context {
	return context.WithValue(ctx, callerKey{}, &caller{user: user})
}

// UserOf returns the user whom a context's work counts against.
func UserOf(ctx context.Context) uint32 { return callerOf(ctx).user }

func callerOf(ctx context.Context) caller {
	if found, ok := ctx.Value(callerKey{}).(*caller); ok {
		return *found
	}
	return caller{user: Strangers}
}

// whileQueueing returns a context that ends with a refusal once its caller may queue no longer, and the least time has passed.
func whileQueueing(ctx context.Context, least time.Duration, refusal *Error) (context.Context, context.CancelFunc) {
	if until := callerOf(ctx).queueUntil; !until.IsZero() {
		return context.WithTimeoutCause(ctx, max(least, time.Until(until)), refusal)
	}
	return context.WithCancel(ctx)
}

// account is what a node remembers of one user.
type account struct {
	share *share
	large *semaphore.Weighted // see TakeForScan

	mutex         sync.Mutex
	pace, storage allowance
	open          map[*Request]struct{}
}

// Arrival describes a request, before its body is read.
type Arrival struct {
	User uint32
	// Token is what authenticated the user. If it is given, its revocation ends the request.
	Token string
	// Bearer is the user as the token was accepted. If it is given too, a change of their access also ends the request.
	Bearer *catalog.User
	// CatalogVersion is at least that of the view which accepted the token.
	CatalogVersion uint64
	// Wait is how long the caller has offered to wait.
	Wait time.Duration
	// Timeout replaces WorkTimeout, if it is not zero.
	Timeout time.Duration
	// Connection, if it is not nil, is kept open for the request.
	Connection *Connection
}

// Request is an open request.
type Request struct {
	arrival    Arrival
	controller *Controller
	account    *account
	caller     caller
	cancel     context.CancelCauseFunc
	deadline   *time.Timer
	expiry     *time.Timer // nil if its token never expires
	prepaid    int64       // the pace that Reserve has counted for the reply
	received   int64       // what Receiving has counted
	outlives   bool        // it is from Outlive
	memory     *int64      // how much of Memory it has taken and still holds, with the work that outlives it; guarded by that pool

	allotments []*Allotment // guarded by the account's mutex
}

// Keep counts bytes that an open request keeps while it waits, among its user's open requests.
// It returns nil if they leave no room.
func (c *Controller) Keep(ctx context.Context, bytes int) *Allotment {
	return c.open.TryTake(ctx, int64(bytes))
}

// Enter opens a request, and waits until its user's pace allows it. The context
// that it returns ends with Leave, at the deadline, or when the token is revoked or expires,
// and its cause says which.
func (c *Controller) Enter(ctx context.Context, arrival Arrival) (context.Context, *Request, error) {
	allotment := c.open.tryTake(arrival.User, connectionBytes)
	if allotment == nil {
		// Even a refusal waits, or its caller would come straight back.
		return nil, nil, cmp.Or(Sleep(ctx, refusalDelay), error(ErrTooManyOpen))
	}
	now, queueing := time.Now(), max(arrival.Wait, LeastQueueing)
	r := &Request{arrival: arrival, controller: c, account: c.accountOf(arrival.User), allotments: []*Allotment{allotment}, memory: new(int64)}
	r.caller = caller{user: arrival.User, queueUntil: now.Add(queueing), request: r}
	ctx, r.cancel = context.WithCancelCause(context.WithValue(ctx, callerKey{}, &r.caller))
	if arrival.Timeout == 0 {
		arrival.Timeout = WorkTimeout
	}
	r.deadline = time.AfterFunc(arrival.Wait+arrival.Timeout, func() { r.cancel(ErrDeadline) })
	if bearer := arrival.Bearer; bearer != nil && !bearer.Until.IsZero() {
		r.expiry = time.AfterFunc(time.Until(bearer.Until), func() { r.cancel(bearer.Expiry()) })
	}
	arrival.Connection.begin(arrival.User)

	r.account.mutex.Lock()
	r.account.open[r] = struct{}{}
	r.account.mutex.Unlock()

	err := r.Revoked(c.view.Load()) // a revocation just before may have found no request to end
	if err == nil {
		err = r.account.awaitPace(ctx, c.paceOf(1))
	}
	if err == nil {
		err = r.account.share.admit(ctx, paceParts*c.paceOf(1))
	}
	if err != nil {
		r.Leave()
		return nil, nil, err
	}
	return ctx, r, nil
}

// Sleep returns an error if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Revoked returns why the request's token is no longer valid, or nil. Ask it
// last of all before replying.
func (r *Request) Revoked(view *catalog.View) error {
	if r.arrival.Token == "" || view == nil || view.Version < r.arrival.CatalogVersion {
		return nil // an older view may not have the token yet
	}
	err := view.StillAccepts(r.arrival.Token, r.arrival.Bearer, time.Now())
	if r.outlives && (errors.Is(err, catalog.ErrAccessChanged) || errors.Is(err, catalog.ErrSignOnExpired)) {
		return nil // a scan that was cut short would be run again
	}
	return err
}

// Receiving counts more bytes of the request's body. It fails with ErrTooManyOpen.
// One body counts as no more than its user may have, so that any which a route allows can come alone.
func (r *Request) Receiving(ctx context.Context, bytes int64) error {
	const mostTakes = largestTakeParts / 2
	r.slow(bytes / requestBytesPerPace)
	largest := r.controller.open.LargestTake()
	counted := min(bodyCopies*bytes, largest, mostTakes*largest-r.received)
	r.received += counted
	return r.controller.Grow(ctx, counted)
}

// Expanded counts bytes that the context's request has gained since it was received, as from its views, against its user's pace.
func Expanded(ctx context.Context, bytes int) {
	if r := callerOf(ctx).request; r != nil && bytes >= requestBytesPerPace {
		r.slow(int64(bytes / requestBytesPerPace))
	}
}

// Streaming waits until the user's pace allows more bytes of a long reply.
func (r *Request) Streaming(ctx context.Context, bytes int) error {
	if delay := r.slow(1 + int64(bytes/streamBytesPerPace)); delay > 0 {
		return Sleep(ctx, delay)
	}
	return context.Cause(ctx)
}

// Faulty notes that the request is refused for what it says.
func (r *Request) Faulty() { r.slow(faultPace) }

// Replying counts a reply against the user until Leave, in place of what was
// reserved to make it. So a client that reads slowly holds up only its own user.
func (r *Request) Replying(ctx context.Context, bytes int) {
	var reply *Allotment
	if bytes > connectionBytes/2 {
		reply = r.controller.Memory.Count(ctx, int64(bytes))
		r.slow(max(0, int64(bytes/replyBytesPerPace)-r.prepaid))
	}
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	for _, allotment := range r.allotments {
		if allotment.pool != r.controller.open {
			allotment.Release()
		}
	}
	if reply != nil {
		r.allotments = append(r.allotments, reply)
	}
}

// Leave closes the request, and releases all that it keeps.
func (r *Request) Leave() {
	if r.deadline != nil {
		r.deadline.Stop()
	}
	if r.expiry != nil {
		r.expiry.Stop()
	}
	r.cancel(context.Canceled)
	r.arrival.Connection.end()
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	delete(r.account.open, r)
	for _, allotment := range r.allotments {
		allotment.Release()
	}
	r.allotments = nil
}

// keep hands an allotment to the context's request, which has it until it replies. If
// none is open, the allotment is released.
func keep(ctx context.Context, allotment *Allotment) {
	r := callerOf(ctx).request
	if r == nil {
		allotment.Release()
		return
	}
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	if r.allotments == nil {
		allotment.Release()
		return
	}
	r.allotments = append(r.allotments, allotment)
}

// Reserve waits for the memory to make a reply, which the context's request has
// until it replies. Half of it counts against the user's pace beforehand, so that
// many large replies are not made at once.
func (c *Controller) Reserve(ctx context.Context, bytes int64) error {
	allotment, err := c.Memory.Take(ctx, bytes)
	if err != nil {
		return err
	}
	keep(ctx, allotment)
	r, requests := callerOf(ctx).request, bytes/2/replyBytesPerPace
	if r == nil || r.outlives || requests == 0 {
		return nil
	}
	r.prepaid += requests
	if delay := r.slow(requests); delay > 0 {
		return Sleep(ctx, delay)
	}
	return nil
}

// Grow counts memory that the context's request has for as long as it is open,
// such as a large plan. It fails with ErrTooManyOpen.
func (c *Controller) Grow(ctx context.Context, bytes int64) error {
	if bytes <= connectionBytes/2 {
		return nil
	}
	allotment := c.open.TryTake(ctx, bytes)
	if allotment == nil {
		return ErrTooManyOpen
	}
	keep(ctx, allotment)
	return nil
}

// Outlive returns a context for work that the request in ctx has begun, and that
// goes on if its caller leaves. It ends with parent, or when the request's token is revoked.
// Call end when the work is done.
//
// It has no deadline. An analyst can make a job as slow as they like, and a scan that
// was cut short would be run again, which shows its time twice for one charge.
func (c *Controller) Outlive(ctx, parent context.Context) (_ context.Context, end func()) {
	from := callerOf(ctx)
	r := &Request{controller: c, account: c.accountOf(from.user), outlives: true, allotments: []*Allotment{}}
	r.caller = caller{user: from.user, request: r}
	if from.request != nil {
		r.memory = from.request.memory
		r.arrival = Arrival{Token: from.request.arrival.Token, Bearer: from.request.arrival.Bearer, CatalogVersion: from.request.arrival.CatalogVersion}
	}
	ctx, r.cancel = context.WithCancelCause(context.WithValue(parent, callerKey{}, &r.caller))
	r.account.mutex.Lock()
	r.account.open[r] = struct{}{}
	r.account.mutex.Unlock()
	return ctx, r.Leave
}
