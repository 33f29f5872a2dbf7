package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"path"
	"slices"
	"time"
)

const (
	defaultRetryFor = 30 * time.Second
	defaultTimeout  = 10 * time.Second
	idleTimeout     = time.Minute // less than a node's
	firstPause      = 10 * time.Millisecond
	longestPause    = time.Second
)

var dialer = &net.Dialer{Timeout: 3 * time.Second}

// A sender gets a request to the cluster: it picks a node, retries and hedges. It knows no endpoint but /readyz.
// Its fields never change once it is in use. A copy with another token, or with fewer nodes, shares the connections.
type sender struct {
	nodes           *nodes
	copies, retries *budget // of second copies while a node is silent, and of retries after a pause
	transport       *http.Transport
	authorization   []string
	retryFor        time.Duration // negative for no retries, and never zero
}

// request is one API call. It may reach the cluster more than once, so it must
// be safe to repeat.
type request struct {
	method string
	path   string // not escaped
	query  url.Values
	// body is sent as JSON, or as it is if it is a []byte.
	body any
	// timeout bounds the wait for a reply from one node, and then each silence within it. Zero means defaultTimeout.
	timeout time.Duration
	// watch is set for a request that may take the node minutes. Its timeout starts again
	// whenever more of its body is taken, or this path shows that the node is at work on it.
	watch string
	// sink, if set, receives a successful reply's body as it arrives. Once it
	// has, a broken connection is not retried.
	sink io.Writer
	// hedgeAfter, if set, is when an unanswered attempt may also go to a second
	// node. call sets it for every GET.
	hedgeAfter time.Duration
	// changesViews is set for a job's text that is CREATE VIEW or DROP VIEW.
	changesViews bool
	// hedges counts the copies of the request that went before this one.
	hedges int
	// arrival, if set, learns when each part of the reply's body came.
	arrival *arrival
	// isJob marks a request for /v1/jobs/{id}, the hot path.
	isJob bool
	// delivery, if set, learns whether the request may have reached a node.
	delivery *delivery
	// finishBy is how long a job that is finishing is asked for, even beyond RetryFor.
	finishBy time.Time

	// Set by send, from body.
	encoded     []byte
	contentType []string
}

// download copies a successful reply's body to w.
func (s *sender) download(ctx context.Context, r request, w io.Writer) error {
	r.sink = w
	reply, err := s.send(ctx, r)
	if err != nil {
		return err
	}
	return reply.Err()
}

// ErrCutShort means that a download failed after a part of it was written.
var ErrCutShort = errors.New("the download was cut short")

// send tries the nodes in turn until one gives a definite reply. When time is
// up it returns the last reply that any node gave, which says more than a
// connection error does.
func (s *sender) send(ctx context.Context, r request) (_ Reply, err error) {
	if r.encoded, r.contentType, err = encodeBody(r.body); err != nil {
		return Reply{}, err
	}
	attempt := s.attempt
	if r.hedgeAfter > 0 && (s.nodes.count() > 1 || r.isJob && s.retryFor > 0) {
		attempt = s.hedgedAttempt
	}
	var last Reply
	var giveUp time.Time
	var hopeless error // that no retry can mend
	var tried []*node
	if r.hedges == 0 {
		s.retries.earn()
	}
	pauses, began := backoff{budget: s.retries, pause: firstPause}, time.Now()
	for attempts := 1; ; attempts++ {
		node, attemptedAt := s.nodes.pickUntried(tried), time.Now()
		reply, err := attempt(ctx, node, r)
		switch {
		case err == nil && r.isDefinite(reply):
			pauses.succeeded()
			return reply, nil
		case ctx.Err() != nil:
			return Reply{}, context.Cause(ctx)
		case errors.Is(err, ErrCutShort):
			return Reply{}, err
		case err == nil:
			last = reply
			if r.isJob && reply.Status == http.StatusTooManyRequests {
				r = r.offeringToQueue()
			}
		}
		if err == nil && isFinishing(reply) && time.Now().Before(r.finishBy) {
			giveUp = time.Time{} // the cluster is well, and the answer is paid for
		} else if giveUp.IsZero() || err == nil && r.wasAtWork(began, attemptedAt) {
			giveUp = time.Now().Add(s.retryFor)
		}
		if remedy := remedyFor(err); remedy != "" {
			hopeless = fmt.Errorf("%w; %s", err, remedy)
		}
		// One node with a bad certificate is passed over, as long as another replies.
		if hopeless != nil && last.Status == 0 && attempts >= s.nodes.count() {
			return Reply{}, hopeless
		}
		if !slices.Contains(tried, node) {
			tried = append(tried, node)
		}
		// Waiting for silent nodes may have used up the time, while others are well.
		mayAskAnother := err != nil && len(tried) < s.nodes.count() && s.retryFor > 0
		if !giveUp.IsZero() && !time.Now().Before(giveUp) && !mayAskAnother {
			if last.Status != 0 {
				return last, nil
			}
			return Reply{}, fmt.Errorf("no node answered: %w", err)
		}
		if err != nil && attempts < s.nodes.count() {
			continue // another node may be well; only a busy or lost cluster earns a pause
		}
		if err := pauses.wait(ctx, giveUp); err != nil {
			return Reply{}, err
		}
	}
}

var (
	jsonType   = []string{"application/json"}
	binaryType = []string{"application/octet-stream"}
)

func encodeBody(body any) (data []byte, contentType []string, err error) {
	switch body := body.(type) {
	case nil:
		return nil, nil, nil
	case []byte:
		return body, binaryType, nil
	default:
		data, err = json.Marshal(body)
		return data, jsonType, err
	}
}

// attempt asks one node once, and notes how it fared.
func (s *sender) attempt(ctx context.Context, node *node, r request) (Reply, error) {
	r.timeout = cmp.Or(r.timeout, defaultTimeout)
	exchange := s.exchange
	if r.isJob && len(r.encoded) <= maxDirectBytes {
		exchange = s.exchangeDirect
	}
	node.open.Add(1)
	reply, err := exchange(ctx, node, r)
	node.open.Add(-1)
	if err != nil {
		if ctx.Err() == nil {
			node.failed()
		}
		return Reply{}, fmt.Errorf("%s: %w", node.url, err)
	}
	if r.isJob && namesAnother(reply.Body, path.Base(r.path)) {
		reply.Body = nil // so it counts as a gateway's own
	}
	r.delivery.heard(reply)
	if reply.Status < http.StatusInternalServerError || isFinishing(reply) {
		node.served()
	}
	return reply, nil
}

func (s *sender) exchange(ctx context.Context, node *node, r request) (Reply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(r.timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	target := *node.url
	target.Path += r.path
	target.RawQuery = r.query.Encode()
	outgoing := &http.Request{Method: r.method, URL: &target, Header: http.Header{"Authorization": s.authorization}}
	if len(r.encoded) > 0 {
		outgoing.Header["Content-Type"] = r.contentType
		outgoing.Body, outgoing.ContentLength = io.NopCloser(bytes.NewReader(r.encoded)), int64(len(r.encoded))
	}
	stopWatching := func() {}
	if r.watch != "" {
		stopWatching = s.watchLong(ctx, node, r.watch, outgoing, func() { timer.Reset(r.timeout) })
	}
	if r.delivery != nil {
		attempt := ctx
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
			if r.delivery.begin(attempt) != nil {
				_ = got.Conn.Close()
			}
		}})
	}
	// RoundTrip follows no redirect and uses no proxy, so the token goes to the configured nodes only.
	response, err := s.transport.RoundTrip(outgoing.WithContext(ctx))
	stopWatching()
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	node.heed(response.Header)
	response.Body = io.NopCloser(timedBody{response.Body, timer, r.timeout})

	if r.sink != nil && response.StatusCode == http.StatusOK {
		if _, err := io.Copy(r.sink, response.Body); err != nil {
			return Reply{}, fmt.Errorf("%w: %w", ErrCutShort, err)
		}
		return Reply{Status: response.StatusCode}, nil
	}
	return readReply(response, r.arrival)
}

// timedBody runs a timer only while it waits for more of a body.
type timedBody struct {
	body    io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (b timedBody) Read(data []byte) (int, error) {
	b.timer.Reset(b.timeout)
	defer b.timer.Stop()
	return b.body.Read(data[:min(len(data), stepBytes)])
}

// stepBytes bounds one read of a body, since a read from a chunked one waits to fill its buffer.
const stepBytes = 64 << 10

func readReply(response *http.Response, arrival *arrival) (Reply, error) {
	const largestPresize = 1 << 20
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), largestPresize)+bytes.MinRead))
	if _, err := buffer.ReadFrom(io.TeeReader(response.Body, arrival)); err != nil {
		return Reply{}, err
	}
	return Reply{Status: response.StatusCode, Body: buffer.Bytes()}, nil
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
