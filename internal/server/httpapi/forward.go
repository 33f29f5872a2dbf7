package httpapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"

	"ration/internal/apitypes"
)

// A node that has its hands full with a busy shard passes jobs to another node, without
// planning them, and relays the reply. If that fails it runs the job itself, which is safe,
// since to the ledger that is a retry. Its replies also say that it is busy, so that a client
// which knows other nodes can spare it even that.

// A Forwarder reaches another node's ServeForwarded.
type Forwarder interface {
	// Busy reports whether this node should pass jobs on. It is quick.
	Busy() bool
	Forward(ctx context.Context, request []byte) (reply []byte, err error)
}

// A larger request or reply stays with the node that took it, whose admission counts its memory.
const maxForwardedRequestBytes, maxForwardedReplyBytes = 4 << 10, 256 << 10

// A forwarded request is the job's ID, the query string, the Authorization header and the body,
// with a line break after all but the last. A reply is its status, in two bytes, and its body.
const forwardedFields, statusBytes = 4, 2

type forwardedKey struct{}

var errNotForwarded = errors.New("the job cannot be served for another node")

func (s *Server) isBusy() bool { return s.Forwarder != nil && s.Forwarder.Busy() }

// forward reports whether another node has served the call. Otherwise the body is left to be read.
func (s *Server) forward(c *call, id string) (served bool, err error) {
	r := c.request
	if !s.isBusy() || c.ctx.Value(forwardedKey{}) != nil || r.ContentLength < 0 || r.ContentLength > maxForwardedRequestBytes {
		return false, nil
	}
	body, err := c.readBody(maxForwardedRequestBytes)
	if err != nil {
		return false, err
	}
	fields := [forwardedFields][]byte{[]byte(id), []byte(r.URL.RawQuery), []byte(r.Header.Get("Authorization")), body}
	reply, err := s.Forwarder.Forward(c.ctx, bytes.Join(fields[:], []byte("\n")))
	if err != nil || len(reply) < statusBytes {
		c.body, c.jobMayLive = body, true
		return false, nil
	}
	c.trail.sql = sqlIn(body)
	return true, c.reply(apitypes.Reply{Status: int(binary.BigEndian.Uint16(reply)), Body: reply[statusBytes:]})
}

// ServeForwarded serves a job that another node has passed on, as if its client had sent it here.
func (s *Server) ServeForwarded(ctx context.Context, forwarded []byte) (reply []byte, err error) {
	// The HTTP server outlives a bug in a request, and so must this.
	defer func() {
		if recover() != nil {
			reply, err = nil, errNotForwarded
		}
	}()
	fields := bytes.SplitN(forwarded, []byte("\n"), forwardedFields)
	if len(fields) != forwardedFields {
		return nil, errNotForwarded
	}
	id, query, authorization, body := string(fields[0]), string(fields[1]), string(fields[2]), fields[3]
	request := &http.Request{
		Method: http.MethodPut, URL: &url.URL{Path: "/v1/jobs/" + id, RawQuery: query},
		Header: http.Header{"Authorization": {authorization}},
		Body:   io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
	}
	recorder := &replyRecorder{header: http.Header{}}
	s.ServeHTTP(recorder, request.WithContext(context.WithValue(ctx, forwardedKey{}, true)))
	if !recorder.isRelayable {
		return nil, errNotForwarded
	}
	return recorder.reply, nil
}

type replyRecorder struct {
	header      http.Header
	reply       []byte
	isRelayable bool
}

func (r *replyRecorder) Header() http.Header { return r.header }

// WriteHeader leaves a job to the first node after a 503, since a client that reaches only
// that one could never get past a node which is cut off.
func (r *replyRecorder) WriteHeader(status int) {
	r.reply, r.isRelayable = binary.BigEndian.AppendUint16(nil, uint16(status)), status != http.StatusServiceUnavailable
}

func (r *replyRecorder) Write(data []byte) (int, error) {
	r.isRelayable = r.isRelayable && len(r.reply)+len(data) <= maxForwardedReplyBytes
	if r.isRelayable {
		r.reply = append(r.reply, data...)
	}
	return len(data), nil
}
