package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"ration/internal/apitypes"
)

const (
	// hedgeAfter is how long past its wait a job or a read may go unanswered
	// before it is also sent to another node.
	hedgeAfter = 700 * time.Millisecond
	// silentAfter is how long a node must have served nobody for that.
	silentAfter = 500 * time.Millisecond
	// probeLead is how long before either of those a node is asked whether it is only at work.
	probeLead = 200 * time.Millisecond
	// balancedAfter is how much longer a job waits if there is no other URL. The one
	// may be a load balancer's, which gives a new connection to another node.
	balancedAfter = 5 * time.Second
	// stalledAfter is how long a reply that has begun must have stood still.
	stalledAfter = 5 * time.Second
	// refusalsApart is how long one copy's refusal waits for the replies to the others.
	refusalsApart = 3 * time.Second
)

// hedgedAttempt is attempt, helped by the other nodes if the first has fallen
// silent, as a paused or cut-off one does. The others are asked as a cluster
// of their own, so they retry and hedge too.
func (s *sender) hedgedAttempt(ctx context.Context, first *node, r request) (Reply, error) {
	first = s.inPlaceOf(ctx, first)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	delay := r.hedgeAfter
	if s.nodes.count() == 1 {
		delay += balancedAfter
	}
	if r.hedges == 0 {
		s.copies.earn()
	}
	began, won := time.Now(), make(chan Reply, 1)
	r.arrival = new(arrival)
	timer := time.AfterFunc(delay-probeLead, func() {
		for !s.needsCopy(ctx, first, r, delay, began) {
			if sleep(ctx, probeLead/2) != nil {
				return
			}
		}
		others, again := *s, r
		others.nodes, again.hedges = s.nodes.besides(first), r.hedges+1
		if reply, err := others.send(ctx, again); err == nil && r.isDefinite(reply) {
			won <- reply
			r.delivery.awaitOthers(ctx, reply)
			cancel()
		}
	})

	reply, err := s.attempt(ctx, first, r)
	if !timer.Stop() && err == nil {
		r.delivery.awaitOthers(ctx, reply)
	}
	switch {
	case len(won) == 0:
	case err != nil:
		first.failed()
		return <-won, nil
	case !r.isDefinite(reply) || r.delivery.leavesOpen(reply):
		return <-won, nil
	}
	return reply, err
}

// needsCopy reports whether a request that began at some time should now go to another node too. While no node
// serves, as in an election, a copy may only add to the backlog, so each waits twice as long as the last.
func (s *sender) needsCopy(ctx context.Context, asked *node, r request, delay time.Duration, began time.Time) bool {
	if r.arrival.isUnderWay() {
		return false
	}
	if s.nodes.count() > 1 && asked.quietFor() >= silentAfter-probeLead && asked.isProbed.CompareAndSwap(false, true) {
		go s.probe(ctx, asked)
	}
	waited := time.Since(began)
	return waited >= delay && asked.isSilent() && (waited >= delay<<r.hedges || len(s.nodes.serving()) > 0) && s.copies.take()
}

// probe tells a node that is at work from one that is lost. Among many nodes, or with long jobs, most have served nobody lately.
func (s *sender) probe(ctx context.Context, asked *node) {
	defer asked.isProbed.Store(false)
	if s.isInTouch(ctx, asked) {
		asked.servedAt.Store(time.Now().UnixNano())
	} else {
		_ = sleep(ctx, silentAfter)
	}
}

// isInTouch reports whether a node says that it is ready, and reaches the others.
func (s *sender) isInTouch(ctx context.Context, asked *node) bool {
	var readiness apitypes.Readiness
	reply, err := s.exchange(ctx, asked, request{method: http.MethodGet, path: "/readyz", timeout: defaultTimeout})
	return err == nil && reply.Status == http.StatusOK && decode(reply.Body, &readiness) == nil && readiness.InTouch
}

// inPlaceOf returns a node that serves, in place of a shunned one whose turn has come. That is asked whether it is
// ready, and if so gets the request of its next turn. Otherwise each lost node would hold a job up every few seconds.
func (s *sender) inPlaceOf(ctx context.Context, picked *node) *node {
	if !picked.shunned.isOn() || s.nodes.count() == 1 || picked.wasReady.Swap(false) {
		return picked
	}
	other := s.nodes.besides(picked).first
	if other.isSilent() {
		return picked
	}
	go func() { picked.wasReady.Store(s.isInTouch(context.WithoutCancel(ctx), picked)) }()
	return other
}

// arrival is when a part of a reply last came, in Unix nanoseconds. A second copy of a long
// answer would only share the line with the first.
type arrival struct{ last atomic.Int64 }

func (a *arrival) Write(part []byte) (int, error) {
	if a != nil {
		a.last.Store(time.Now().UnixNano())
	}
	return len(part), nil
}

func (a *arrival) isUnderWay() bool { return time.Since(time.Unix(0, a.last.Load())) < stalledAfter }

// awaitOthers gives a node that was only slow the time to refuse its copy too, or to answer it.
func (d *delivery) awaitOthers(ctx context.Context, reply Reply) {
	for waited := time.Duration(0); waited < refusalsApart && d.leavesOpen(reply) && sleep(ctx, firstPause) == nil; {
		waited += firstPause
	}
}
