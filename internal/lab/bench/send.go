package bench

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	retryPause = 20 * time.Millisecond
	pollWait   = 10 * time.Second
	// maxSubmitting keeps a stalled cluster from using up this machine's sockets.
	// A job that has to wait for one is still timed from when it was due.
	maxSubmitting = 8000
)

func (o *outcome) answered() bool { return o.reply.Status == http.StatusOK }

func (o *outcome) due() time.Duration { return time.Duration(o.At * float64(time.Second)) }

// send starts each job when it is due, and waits for all of them. A sender that
// has finished one job takes the next, which spares growing a new stack.
func (r *replay) send(ctx context.Context) error {
	start := r.StartAt
	if start.IsZero() {
		start = time.Now()
	}
	var grower errgroup.Group
	if r.Grow {
		grower.Go(func() error { return r.grow(ctx, start) })
	}
	var senders sync.WaitGroup
	idle, submitting := make(chan *outcome), make(chan struct{}, maxSubmitting)
	for i := range r.outcomes {
		o := &r.outcomes[i]
		if early := time.Until(start.Add(o.due())); early > 0 {
			select {
			case <-time.After(early):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			break
		}
		if r.Wait == 0 {
			submitting <- struct{}{}
		}
		select {
		case idle <- o:
		default:
			senders.Go(func() {
				for next := o; next != nil; next = <-idle {
					r.sendOne(ctx, next, start.Add(next.due()), func() { <-submitting })
				}
			})
		}
	}
	close(idle)
	senders.Wait()
	return cmp.Or(grower.Wait(), ctx.Err())
}

// sendOne follows a job to its end. Like any client it tries another node when
// the outcome is unknown, but it takes 429 for the refusal that it is.
func (r *replay) sendOne(ctx context.Context, o *outcome, due time.Time, submitted func()) {
	r.growth.await(o.request.To)
	analyst, deadline := r.analysts[o.Analyst], due.Add(r.Timeout)
	if r.Wait > 0 {
		o.reply, _ = analyst.SubmitQueueing(ctx, o.id, o.request, r.Wait) // no reply is counted as status 0
		o.took = time.Since(due)
		return
	}
	submitted = sync.OnceFunc(submitted)
	defer submitted()
	for wait, failures := time.Duration(0), 0; ; {
		reply, err := analyst.SubmitRaw(ctx, o.id, o.request, wait)
		o.reply, o.took = reply, time.Since(due)
		unknown := err != nil || reply.Status >= http.StatusInternalServerError
		if !unknown && reply.Status != http.StatusAccepted || !time.Now().Before(deadline) || ctx.Err() != nil {
			return
		}
		if !unknown {
			submitted()
			o.waited, wait = true, min(pollWait, time.Until(deadline))
		} else if failures++; failures > 1 {
			time.Sleep(retryPause)
		}
	}
}
