package client

import (
	"context"
	"io"
	"net/http"
	"time"
)

const (
	// longestRequest is the most that a node gives one step of a load.
	longestRequest = 30 * time.Minute
	longSilence    = 15 * time.Second
	probeInterval  = 2 * time.Second
)

// watchLong calls alive at each sign that a node is still at work on a request, until it is stopped.
func (c *Client) watchLong(ctx context.Context, node *node, outgoing *http.Request, alive func()) (stop func()) {
	ctx, stop = context.WithTimeout(ctx, longestRequest)
	if outgoing.Body != nil {
		outgoing.Body = watchedBody{outgoing.Body, alive}
	}
	go func() {
		for sleep(ctx, probeInterval) == nil {
			reply, err := c.exchange(ctx, node, request{method: http.MethodGet, path: "/healthz", timeout: defaultTimeout})
			if err == nil && reply.Status < http.StatusInternalServerError {
				alive()
			}
		}
	}()
	return stop
}

type watchedBody struct {
	io.ReadCloser
	taken func()
}

func (b watchedBody) Read(data []byte) (int, error) {
	b.taken()
	return b.ReadCloser.Read(data)
}
