package load

import (
	"context"
	"sync"
	"time"

	"ration/internal/apitypes"
)

const (
	// A load is overdue once it has been overtaken this often, and for this long.
	overdueAttempts, overdueTime = 3, 5 * time.Second
	// turnInterval is between its requests for a turn, and between the tries of a load that waits.
	turnInterval = time.Second
)

// askForTurn has the dataset's other loads wait, until the result is called.
func (l *loader) askForTurn(ctx context.Context) (stop func()) {
	l.isOverdue = true
	request := l.request()
	request.Overdue = true
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for again := true; again; again = pause(ctx, turnInterval) {
			_, _ = l.cluster.BeginLoad(ctx, l.dataset, request) // a failure costs a try at most
		}
	})
	return func() {
		cancel()
		asking.Wait()
	}
}

// beginInTurn takes a ticket once no other load is overdue.
func (l *loader) beginInTurn(ctx context.Context) (apitypes.LoadTicket, error) {
	for {
		l.started = time.Now()
		ticket, err := l.cluster.BeginLoad(ctx, l.dataset, l.request())
		if err != nil || !ticket.Wait || l.isOverdue || l.options.DryRun {
			return ticket, err
		}
		if l.options.Progress(Waiting, 0, 0); !pause(ctx, turnInterval) {
			return ticket, ctx.Err()
		}
	}
}

// pause reports whether the time passed before the context ended.
func pause(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
		return true
	case <-ctx.Done():
		return false
	}
}
