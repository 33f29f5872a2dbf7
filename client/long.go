package client

import (
	"context"
	"io"
	"net/http"
	"time"

	"ration/internal/apitypes"
)

const (
	// longestRequest is the most that a node gives one step of a load.
	longestRequest = 30 * time.Minute
	longSilence    = 15 * time.Second
	// Behind a balancer a probe may reach any node, so one that misses is soon repeated.
	probeInterval, missedProbeInterval = 2 * time.Second, 25 * time.Millisecond
)

// watchLong calls alive at each sign that a node is still at work on a request, until it is stopped.
func (s *sender) watchLong(ctx context.Context, node *node, path string, outgoing *http.Request, alive func()) (stop func()) {
	ctx, stop = context.WithTimeout(ctx, longestRequest)
	if outgoing.Body != nil {
		outgoing.Body = watchedBody{outgoing.Body, alive}
	}
	go func() {
		for pause := probeInterval; sleep(ctx, pause) == nil; {
			var activity apitypes.LoadActivity
			reply, err := s.exchange(ctx, node, request{method: http.MethodGet, path: path, timeout: longSilence / 3})
			pause = probeInterval
			switch {
			case err != nil || reply.Err() != nil || decode(reply.Body, &activity) != nil:
			case activity.Steps > 0:
				alive()
			default:
				pause = missedProbeInterval
			}
		}
	}()
	return stop
}

// wasAtWork reports whether a node's refusal has come after long work on a request. The cluster was then not unavailable
// meanwhile, so the time for retries starts again. Otherwise two short stalls, minutes apart, would end a large load.
func (r request) wasAtWork(firstAttempt, lastAttempt time.Time) bool {
	return r.watch != "" && time.Since(lastAttempt) > longSilence && time.Since(firstAttempt) < longestRequest
}

type watchedBody struct {
	io.ReadCloser
	taken func()
}

func (b watchedBody) Read(data []byte) (int, error) {
	b.taken()
	return b.ReadCloser.Read(data)
}
