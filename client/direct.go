package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// Jobs bypass http.Transport, which hands each request to one goroutine and its
// reply to another. Here the caller writes and reads its own connection, which
// takes much less CPU (journal/http.md). Large and streamed bodies need what
// the Transport adds, and stay on it.

// maxDirectBytes keeps a request within a socket's buffer, so that a node that
// refuses it unread can't break the write and hide its reason.
const maxDirectBytes = 32 << 10

// connection is an HTTP/1.1 connection that one request at a time owns.
type connection struct {
	net.Conn
	reader    *bufio.Reader
	message   []byte // reused for each request
	idleSince time.Time
}

// pool holds a node's idle connections, the longest idle first.
type pool struct {
	mutex sync.Mutex
	idle  []*connection
}

// take returns the connection used last, or nil.
func (p *pool) take() (idle *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 && time.Since(p.idle[last].idleSince) < idleTimeout {
		idle, p.idle = p.idle[last], p.idle[:last]
	}
	return idle
}

func (p *pool) put(idle *connection) {
	idle.idleSince = time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, idle)
	for idle.idleSince.Sub(p.idle[0].idleSince) >= idleTimeout {
		p.idle[0].Close()
		p.idle = p.idle[1:]
	}
}

func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, idle := range p.idle {
		idle.Close()
	}
	p.idle = nil
}

// exchangeDirect sends a request whose path needs no escaping.
func (s *sender) exchangeDirect(ctx context.Context, node *node, r request) (Reply, error) {
	deadline := time.Now().Add(r.timeout)
	if idle := node.pool.take(); idle != nil {
		reply, err := s.exchangeOn(ctx, idle, deadline, node, r)
		if err == nil || ctx.Err() != nil || !time.Now().Before(deadline) {
			return reply, err
		}
		node.pool.close() // the node has most likely restarted, which ended the others too
	}
	fresh, err := s.dial(ctx, node)
	if err != nil {
		// A dial sees the deadline pass just before ctx does, and that is not the node's fault.
		if end, set := ctx.Deadline(); set && !time.Now().Before(end) {
			<-ctx.Done()
		}
		return Reply{}, err
	}
	return s.exchangeOn(ctx, &connection{Conn: fresh, reader: bufio.NewReader(fresh)}, deadline, node, r)
}

func (s *sender) dial(ctx context.Context, node *node) (net.Conn, error) {
	address := net.JoinHostPort(node.url.Hostname(), cmp.Or(node.url.Port(), node.url.Scheme))
	socket, err := s.transport.DialContext(ctx, "tcp", address)
	if err != nil || node.url.Scheme != "https" {
		return socket, err
	}
	config := s.transport.TLSClientConfig.Clone()
	config.ServerName = cmp.Or(config.ServerName, node.url.Hostname())
	// A busy node queues handshakes, so one gets longer than the dial, as it does in the Transport.
	ctx, cancel := context.WithTimeout(ctx, s.transport.TLSHandshakeTimeout)
	defer cancel()
	secured := tls.Client(socket, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return secured, nil
}

// exchangeOn returns conn to the pool only if the whole reply was read from it,
// so that no request can be given another's reply.
func (s *sender) exchangeOn(ctx context.Context, conn *connection, deadline time.Time, node *node, r request) (Reply, error) {
	reusable := false
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	defer func() {
		if stop() && reusable {
			node.pool.put(conn)
		} else {
			conn.Close()
		}
	}()

	conn.message = conn.message[:0]
	for _, part := range [...]string{
		r.method, " ", node.url.EscapedPath(), r.path, "?", r.query.Encode(), " HTTP/1.1\r\nHost: ", node.url.Host,
		"\r\nAuthorization: ", s.authorization[0],
		"\r\nContent-Type: application/json\r\nContent-Length: ", strconv.Itoa(len(r.encoded)), "\r\n\r\n",
	} {
		conn.message = append(conn.message, part...)
	}
	conn.message = append(conn.message, r.encoded...)
	if err := conn.SetDeadline(deadline); err != nil {
		return Reply{}, err
	}
	if err := r.delivery.begin(ctx); err != nil {
		return Reply{}, err
	}
	if _, err := conn.Write(conn.message); err != nil {
		return Reply{}, err
	}
	//nolint:bodyclose // readReply drains the body, and otherwise the connection is closed
	response, err := readFinalResponse(conn.reader)
	if err != nil {
		return Reply{}, err
	}
	node.heed(response.Header)
	if response.ContentLength < 0 || response.ContentLength > int64(conn.reader.Buffered()) {
		response.Body = io.NopCloser(steadyBody{response.Body, conn, r.timeout})
	}
	reply, err := readReply(response, r.arrival)
	reusable = err == nil && !response.Close && response.StatusCode >= http.StatusOK && conn.reader.Buffered() == 0
	return reply, err
}

// readFinalResponse passes over interim replies, such as a proxy's 103 Early Hints.
func readFinalResponse(reader *bufio.Reader) (*http.Response, error) {
	for {
		response, err := http.ReadResponse(reader, nil)
		if err != nil || response.StatusCode >= http.StatusOK || response.StatusCode == http.StatusSwitchingProtocols {
			return response, err
		}
	}
}

// steadyBody lets a body take any time, as long as it keeps coming.
type steadyBody struct {
	body    io.Reader
	conn    net.Conn
	silence time.Duration
}

func (b steadyBody) Read(data []byte) (int, error) {
	if err := b.conn.SetDeadline(time.Now().Add(b.silence)); err != nil {
		return 0, err
	}
	return b.body.Read(data[:min(len(data), stepBytes)])
}
