// Package pgwire serves jobs over PostgreSQL's protocol, for psql, pandas and other database clients.
//
// A connection is a session (session.go). A session turns each statement into a command
// (command.go), which knows its columns before it runs. Only a job's command can charge (job.go).
package pgwire

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"ration/internal/admission"
	"ration/internal/server/door"
	"ration/internal/server/door/signon"
	"ration/internal/server/pipeline"
	"ration/internal/server/securitylog"
)

// Server serves one node's sessions.
type Server struct {
	door.Checks
	SignOn  *signon.Service
	Jobs    *pipeline.Service
	Waiters *Waiters
	// TLS is nil on a node that listens only on loopback.
	TLS         *tls.Config
	Logger      *slog.Logger
	SecurityLog *securitylog.Log
	// Refused is told of each session that ends for its token or its role.
	Refused func(token string, from net.Addr)

	sessions sync.Map // from a cancelKey to its *session
}

// acceptPause follows a failure to accept, such as for want of file descriptors.
const acceptPause = 50 * time.Millisecond

// Serve takes connections from a listener of admission's. It returns once ctx and all sessions have ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptPause)
		default:
			sessions.Go(func() { s.serve(ctx, socket) })
		}
	}
}

func (s *Server) serve(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	lifetime, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(door.FinishTimeout, end)
		time.AfterFunc(door.FinishTimeout+door.ReplyTimeout, func() { _ = socket.Close() })
	})()
	defer func() {
		if bug := recover(); bug != nil {
			s.Logger.Error("a PostgreSQL connection failed", "panic", bug, "stack", string(debug.Stack()))
		}
	}()
	c := &session{Server: s, running: ctx, lifetime: lifetime, wire: wire{socket: socket}, statements: map[string]*statement{}, portals: map[string]*portal{}}
	c.counted, _ = socket.(*admission.Connection)
	defer c.close()
	err := c.start()
	for err == nil {
		err = c.serveMessage()
	}
	if !errors.Is(err, errGone) {
		c.report(err, "FATAL")
		c.flush()
	}
}
